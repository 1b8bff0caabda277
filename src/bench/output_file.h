#pragma once

#include <cstdio>
#include <memory>

#include "common/result.h"

namespace reckon::bench {

// A file that several threads may append to.
class OutputFile {
 public:
  // Replaces any existing content.
  static Result<OutputFile> create(const std::string& path);

  // Appends `data` in one piece, and flushes it.
  Result<void> append_data(std::string_view data) const;

 private:
  OutputFile(std::string path, std::FILE* file)
      : path_(std::move(path)), file_(file, std::fclose) {}

  std::string path_;
  std::shared_ptr<std::FILE> file_;
};

}  // namespace reckon::bench
