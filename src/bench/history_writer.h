#pragma once

#include <fmt/format.h>

#include "bench/phase.h"
#include "common/local_file.h"

namespace reckon::bench {

// Buffers one worker's history, as JSON Lines. Writers on different threads may share a file.
class HistoryWriter {
 public:
  explicit HistoryWriter(OutputFile& file) : file_(file) {}

  // The key must need no JSON escapes.
  Result<void> append_record(const Completion& completion);

  Result<void> flush_records();

 private:
  OutputFile& file_;
  fmt::memory_buffer buffer_;
};

}  // namespace reckon::bench
