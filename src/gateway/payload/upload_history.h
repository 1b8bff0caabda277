#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>
#include <optional>

#include "protocol/object_version.h"
#include "runtime/scheduler.h"

namespace reckon::gateway {

// The requests that wrote the latest versions through this gateway. Thread-safe.
class UploadHistory {
 public:
  // A hash of the pool and key, and a version.
  using VersionId = std::pair<size_t, ObjectVersion>;

  struct Writer {
    uint64_t connection_id = 0;
    // The request, and those whose versions it follows, had arrived by this time.
    MonotonicTime arrival_time;
    // Otherwise the next request of its connection arrived after those had begun.
    bool had_pipelined_input = false;
    bool may_follow_later_write = false;
    // It was a streaming upload, and the client had closed the connection before the response.
    bool was_closed = false;
  };

  void add_writer(VersionId version, Writer writer);
  std::optional<Writer> find_writer(VersionId version) const;

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<VersionId, Writer> writers_;
  // The keys of `writers_`, oldest first.
  std::deque<VersionId> versions_;
};

}  // namespace reckon::gateway
