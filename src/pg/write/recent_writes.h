#pragma once

#include <vector>

#include "protocol/client_messages.h"
#include "runtime/scheduler.h"

namespace reckon {

// What a primary knows about the requests behind the last writes of its activation, for a
// FenceConflict. Forgetting a key is safe: a gateway then refuses a write that it cannot order.
class RecentWrites {
 public:
  struct Entry {
    uint64_t key_hash = 0;
    // Of the key's latest write.
    ObjectVersion version{};
    // No recorded write of the key began later.
    MonotonicTime start_time;
    // The latest start time by which the primary has ordered a write of the key.
    MonotonicTime order_time;
    // See FenceConflict.
    Sequence overwrite_sequence = 0;
    std::optional<ReadStamp> overwrite_stamp;
    // When the put `overwrite_sequence` reached the primary.
    MonotonicTime overwrite_time;
  };

  // `mutation` is applied as `sequence` at `time`, and is ordered by `order_time`.
  void record_write(const Mutation& mutation, Sequence sequence, MonotonicTime time,
                    MonotonicTime order_time);
  // Returns null unless `version` is the latest recorded write of its key.
  const Entry* find_entry(ObjectVersion version) const;

 private:
  Entry& update_entry(const std::string& key, Sequence sequence, MonotonicTime start_time,
                      MonotonicTime order_time);

  // By ascending `version`.
  std::vector<Entry> entries_;
};

}  // namespace reckon
