#pragma once

#include "node/hot_object_detector.h"
#include "pg/host/pg_host.h"
#include "protocol/cache_messages.h"

namespace reckon {

// A member's part in serving hot objects: it refers their readers to cache nodes, and gives those
// the data. Not thread-safe.
class HotObjectReferrer {
 public:
  // What mark_hot_object() needs of a ReadRequest, which its execution consumes.
  struct Read {
    uint64_t key_hash = 0;
    uint64_t client_id = 0;
    // Of the object's content.
    ByteRange range;
    bool accepts_cache_nodes = false;
  };

  // `pg_host` is null until the node has a map, and must outlive this object.
  HotObjectReferrer(const HotObjectOptions& options, Messenger& messenger, PgHost* const& pg_host);

  static Read describe_read(const ReadRequest& request, uint64_t key_hash);

  // Counts `read`. If its object is hot, sets `result.is_hot`, and possibly
  // `result.cache_node_count`, which replaces the data of an inline object.
  void mark_hot_object(PgId pg, const Read& read, ReadResult& result);

 private:
  void handle_fill(CacheFillRequest request, Responder<ReadResult> responder);

  const uint64_t max_object_size_bytes_;
  HotObjectDetector detector_;
  PgHost* const& pg_host_;
};

}  // namespace reckon
