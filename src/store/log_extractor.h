#pragma once

#include <deque>

#include "store/log/batch_reader.h"

namespace reckon {

// Reads the objects of one pool from the logs of stores whose indexes are unusable, and changes no
// file. Only an index knows which entries committed and which tombstones compaction has removed, so
// the result can include deleted objects and writes that were never acknowledged. All methods
// block.
class LogExtractor {
 public:
  explicit LogExtractor(PoolId pool) : pool_(pool) {}

  // Scans the log in `file_system`, which must outlive this object.
  Result<void> add_log(FileSystem& file_system);

  // Returns the stored keys whose highest version is not a tombstone, in the order of their
  // records.
  std::vector<std::string> list_keys() const;
  // Returns the highest version of `key`. Fails with Corrupt if no log has an intact copy of it.
  Result<StoredObject> read_object(const std::string& key);

 private:
  struct Log {
    Log(FileSystem& file_system, uint64_t salt)
        : codec(salt), reader(file_system, segments, codec) {}

    RecordCodec codec;
    SegmentTable::Segments segments;
    BatchReader reader;
  };

  struct Record {
    Log* log;
    LogPosition position;
    // Distinguishes a discarded entry from the committed one with its sequence number.
    size_t info_hash;

    friend auto operator<=>(const Record&, const Record&) = default;
  };

  struct Version {
    Sequence sequence = 0;
    bool exists = false;
    // Copies, which are always of a committed version, then at most one entry for each log.
    std::vector<Record> records;
  };

  void add_record(Log& log, LocatedRecord& located);

  PoolId pool_;
  std::deque<Log> logs_;
  std::map<std::string, Version> versions_;
};

}  // namespace reckon
