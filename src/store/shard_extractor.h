#pragma once

#include "protocol/shard.h"
#include "store/log/batch_reader.h"

namespace reckon {

// Restores coded records from the shards in scanned logs, for LogExtractor. All methods block.
class ShardExtractor {
 public:
  struct CodedVersion {
    PgId pg;
    // Of the first shard found.
    ShardHeader header;
    // The logs have k of its shards, and none shows their erasure.
    bool is_live = false;
  };

  // Takes a record of a shard set, as BatchReader::scan_segment() visits it. `reader` must outlive
  // this object.
  void add_record(const LocatedRecord& located, BatchReader& reader);

  std::vector<CodedVersion> list_versions() const;
  // Returns the record as it was first written. Fails with Corrupt unless the logs have k intact
  // shards of it.
  Result<StoredObject> decode_record(const std::string& key, ShardId id) const;

 private:
  struct ShardRecord {
    SlotIndex slot = 0;
    BatchReader* reader = nullptr;
    LogPosition position;
  };

  struct Stripe {
    // Of the first shard found.
    PgId pg;
    ShardHeader header;
    std::vector<ShardRecord> records;
  };

  // By stored key, because the shards of one stripe may have the ids of a pg and of its
  // descendants.
  std::map<std::pair<std::string, ShardId>, Stripe> stripes_;
  std::multimap<ShardId, PgId> erasures_;
};

}  // namespace reckon
