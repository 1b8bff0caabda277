#pragma once

#include "store/index/object_index.h"
#include "store/index/shard_index.h"

namespace reckon {

// Relates a record of the log that has an object or a shard to its index row.
class RecordRows {
 public:
  RecordRows(ObjectIndex& objects, ShardIndex& shards) : objects_(objects), shards_(shards) {}

  // Returns the pg or shard set of `record`, or the descendant that has its key after a split.
  PgId resolve_pg(LogRecord& record) const;
  // Returns the key of the row that `record` changes, if any.
  std::optional<IndexKey> find_row_key(LogRecord& record) const;
  // Calls `on_ready`, possibly inside this call, when check_liveness() will not wait for the disk.
  void prefetch_liveness(LocatedRecord& located, Callback<> on_ready);
  // Returns whether a visible row refers to the record.
  bool check_liveness(LocatedRecord& located);
  // Puts the row of a live record in the cache of the index. Its header must have been verified.
  void cache_row(LocatedRecord& located);
  // Makes the row of the live record `original` refer to its copy at `location`.
  void move_row(LocatedRecord& original, const RecordLocation& location);
  // Has no effect unless a visible row refers to the record's position. A lookup.
  void mark_corrupt(LocatedRecord& located);

 private:
  ObjectIndex& objects_;
  ShardIndex& shards_;
};

}  // namespace reckon
