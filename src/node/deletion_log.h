#pragma once

#include <map>
#include <string>

#include "common/units.h"

namespace reckon {

// Logs who has deleted many objects, through any interface. One record sums up the deletions of an
// access key in a pool that this node has executed, with the longest prefix that their names share.
class DeletionLog {
 public:
  // A record is written after this time without a deletion, or at this age.
  static constexpr Duration kIdleTimeout = 2s;
  static constexpr Duration kMaxRecordAge = 60s;
  // A node of a large cluster executes only a few of thousands of deletions.
  static constexpr uint64_t kMinObjectCount = 2;

  void record_deletion(const std::string& key_name, const std::string& pool_name,
                       std::string_view object_name, MonotonicTime time);
  // Call this several times a second.
  void write_due_records(MonotonicTime time);

 private:
  struct Record {
    std::string prefix;
    MonotonicTime start_time;
    MonotonicTime last_deletion_time;
    uint64_t object_count = 0;
  };

  // By the names of the key and of the pool.
  std::map<std::pair<std::string, std::string>, Record> records_;
};

}  // namespace reckon
