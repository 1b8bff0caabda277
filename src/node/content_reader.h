#pragma once

#include "common/admission_counter.h"
#include "pg/host/pg_host.h"
#include "protocol/large_object.h"

namespace reckon {

// Reads the chunks that a manifest references, for ReadRequest::content_range.
class ContentReader {
 public:
  // Passes `head`, which has a manifest of `pg`, to `on_done`, possibly inside the call. Sets its
  // `content` to `range` unless that exceeds a limit or a chunk is unreadable. The pieces may have
  // a DeferredCheck.
  void add_content(PgHost& host, PgId pg, uint64_t key_hash, ByteRange range, ReadResult head,
                   Callback<ReadResult> on_done);

 private:
  Task<ByteChain> read_chunks(PgHost& host, PgId pg, std::vector<ChunkRange> chunks,
                              uint64_t size_bytes);

  // Bounds the memory of the reads in progress.
  AdmissionCounter admission_{{.max_request_count = 1024, .max_bytes = 64 * kMiB}};
  TaskScope tasks_;
};

}  // namespace reckon
