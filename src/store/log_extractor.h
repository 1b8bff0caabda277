#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <optional>
#include <set>

#include "store/index/split_table.h"
#include "store/shard_extractor.h"

namespace reckon {

// Reads the objects of one pool from the logs of stores whose indexes are unusable, and changes no
// file. Compaction removes tombstones, and the last entries of a log are undecided, so the result
// can include deleted objects and writes that were never acknowledged. All methods block.
class LogExtractor {
 public:
  explicit LogExtractor(PoolId pool) : pool_(pool) {}

  // Scans the log in `file_system`, which must outlive this object. Returns where records are
  // unreadable, or where nothing shows that none is missing.
  Result<std::set<LogPosition>> add_log(FileSystem& file_system);

  // These three follow the last add_log().

  // Returns the stored keys whose highest version is not a tombstone, in the order of their
  // records.
  std::vector<std::string> list_keys();
  // Returns the highest version of `key`. Fails with Corrupt unless the logs have an intact copy of
  // it, or k shards.
  Result<StoredObject> read_object(const std::string& key);
  // Returns whether tails of different activations wrote `key`, and no log shows which is later.
  bool is_ambiguous(const std::string& key);

 private:
  struct Log {
    Log(FileSystem& file_system, uint64_t salt)
        : codec(salt), reader(file_system, segments, codec) {}

    RecordCodec codec;
    SegmentTable::Segments segments;
    BatchReader reader;
  };

  struct Record {
    Log* log = nullptr;
    LogPosition position;

    friend auto operator<=>(const Record&, const Record&) = default;
  };

  struct Version {
    Sequence sequence = 0;
    // Distinguishes a discarded entry from the committed one with its sequence number.
    size_t info_hash = 0;
    bool exists = false;
    // A crash may have torn a copy, so its original remains as a fallback. So does the replica that
    // a locator has replaced.
    std::vector<Record> records;
    // ObjectInfo::get_version().
    ObjectVersion client_version{};
    // Set if a locator or a shard shows that the version is coded.
    std::optional<ShardId> stripe;
  };

  struct Write {
    PgId pg;
    // Empty for an entry that changed no object.
    std::string key;
    Version version;

    size_t compute_hash() const;
  };

  // Consecutive entries whose log shows neither their commit nor their removal.
  struct Tail {
    // The activation or peering attempt that has logged them, if known.
    std::optional<ActivationId> activation;
    std::vector<Write> writes;
  };

  // What any log shows to have committed.
  struct PgHistory {
    absl::btree_map<Sequence, size_t> write_hashes;
    // See Activation::start_after.
    std::map<ActivationId, Sequence> activation_starts;
  };

  // A put at or after a sequence number for which another tail has another write.
  struct ConflictingPut {
    const Tail* tail;
    const Write* write;
  };

  class EntryReplayer;

  static Version make_version(const ObjectInfo& info);
  void add_version(Write write);
  void add_coded_versions();
  // Returns false for a write of a sibling's key.
  bool has_effect(const Write& write) const;
  // Replaces each tail of a pg that any log shows to have split by one for each descendant.
  void split_tails(std::vector<Tail>& tails) const;
  bool is_discarded(const Write& write, std::optional<ActivationId> activation);
  void resolve_undecided_writes();
  void resolve_conflict(const std::string& key, const std::vector<ConflictingPut>& puts);

  PoolId pool_;
  std::deque<Log> logs_;
  SplitTable splits_;
  ShardExtractor shards_;
  bool has_new_shards_ = false;
  std::map<std::string, Version> versions_;
  std::map<PgId, PgHistory> histories_;
  std::vector<Tail> undecided_tails_;
  std::set<std::string> ambiguous_keys_;
};

}  // namespace reckon
