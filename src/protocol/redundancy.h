#pragma once

// What the monitors' records imply about the copies and shards of a pg. Pure. Every function
// assumes that a store has what the records say.

#include <absl/functional/function_ref.h>

#include <limits>

#include "protocol/pg_record.h"
#include "protocol/slot_table.h"

namespace reckon {

// Every sequence number, including those that the writable activation has yet to assign.
inline constexpr SequenceRange kWholeHistory{0, std::numeric_limits<Sequence>::max()};

struct Redundancy {
  // The fewest holders that are up and have any one of the assessed sequence numbers.
  uint32_t copy_count = 0;
  // With a slot table: the complete slots whose holders are all up, minus k. It is a lower bound
  // for each record, because the other slots may have some of their shards.
  std::optional<int> spare_slot_count;
  // The nodes that are down but not lost, and whose return could make more data readable.
  std::vector<NodeId> needed_nodes;

  // Returns how many more stores can fail, whichever they are, with all data still readable.
  // Negative if some data may be unreadable now.
  int get_tolerated_failure_count() const {
    const int spare_copy_count = static_cast<int>(copy_count) - 1;
    return std::min(spare_copy_count, spare_slot_count.value_or(spare_copy_count));
  }
};

// Assesses the writes in `ranges` and, unless `slot_table` is null, the pg's shards.
Redundancy assess_redundancy(const ClusterMap& map, const PgRecord& record,
                             const RangeSet& ranges = {{kWholeHistory}},
                             const SlotTable* slot_table = nullptr);

// Returns the ranges that `holder` has reported and, for a member of the writable activation, all
// entries of that activation.
RangeSet get_held_ranges(const PgRecord& record, const Holder& holder);

// Returns the fewest holders that satisfy `is_counted` and have any one part of `ranges`.
size_t count_copies(const PgRecord& record, const RangeSet& ranges,
                    absl::FunctionRef<bool(const Holder&)> is_counted);

// Returns the fewest elements of `copies` that contain any one part of `ranges`.
size_t count_fewest_copies(const RangeSet& ranges, std::span<const RangeSet> copies);

}  // namespace reckon
