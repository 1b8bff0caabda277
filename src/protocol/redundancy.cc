#include "protocol/redundancy.h"

#include <algorithm>

namespace reckon {
namespace {

std::vector<NodeId> list_needed_holders(const ClusterMap& map, const PgRecord& record,
                                        RangeSet unreachable) {
  for (const Holder& holder : record.holders) {
    if (is_store_up(map, holder.node_id, holder.store_id)) {
      unreachable.remove(get_held_ranges(record, holder));
    }
  }
  std::vector<NodeId> node_ids;
  for (const Holder& holder : record.holders) {
    if (is_store_down(map, holder.node_id, holder.store_id) &&
        !unreachable.get_intersection(get_held_ranges(record, holder)).is_empty()) {
      node_ids.push_back(holder.node_id);
    }
  }
  return node_ids;
}

void assess_slots(Redundancy& redundancy, const ClusterMap& map, const SlotTable& table) {
  const auto is_up = [&](const SlotHolder& holder) {
    return is_store_up(map, holder.node_id, holder.store_id);
  };
  const auto readable_count = std::ranges::count_if(table.slots, [&](const Slot& slot) {
    return slot.is_complete && std::ranges::all_of(slot.holders, is_up);
  });
  redundancy.spare_slot_count = static_cast<int>(readable_count) - table.profile.data_count;
  if (readable_count >= table.profile.data_count) return;
  for (const Slot& slot : table.slots) {
    for (const auto& [node_id, store_id] : slot.holders) {
      if (is_store_down(map, node_id, store_id) &&
          std::ranges::count(redundancy.needed_nodes, node_id) == 0) {
        redundancy.needed_nodes.push_back(node_id);
      }
    }
  }
}

}  // namespace

Redundancy assess_redundancy(const ClusterMap& map, const PgRecord& record, const RangeSet& ranges,
                             const SlotTable* slot_table) {
  Redundancy redundancy;
  redundancy.copy_count = count_copies(record, ranges, [&](const Holder& holder) {
    return is_store_up(map, holder.node_id, holder.store_id);
  });
  if (redundancy.copy_count == 0)
    redundancy.needed_nodes = list_needed_holders(map, record, ranges);
  if (slot_table != nullptr) assess_slots(redundancy, map, *slot_table);
  return redundancy;
}

RangeSet get_held_ranges(const PgRecord& record, const Holder& holder) {
  RangeSet ranges = holder.ranges;
  if (record.writable.find_member(holder.store_id) != nullptr) {
    ranges.add({record.writable.start_after, kWholeHistory.through});
  }
  return ranges;
}

size_t count_copies(const PgRecord& record, const RangeSet& ranges,
                    absl::FunctionRef<bool(const Holder&)> is_counted) {
  std::vector<RangeSet> copies;
  copies.reserve(record.holders.size());
  for (const Holder& holder : record.holders) {
    if (is_counted(holder)) copies.push_back(get_held_ranges(record, holder));
  }
  return count_fewest_copies(ranges, copies);
}

size_t count_fewest_copies(const RangeSet& ranges, std::span<const RangeSet> copies) {
  size_t fewest_count = copies.size();
  const auto count_after = [&](Sequence after) {
    const SequenceRange write{after, after + 1};
    if (write.is_empty() || !ranges.contains(write)) return;
    const auto has_write = [&](const RangeSet& copy) { return copy.contains(write); };
    fewest_count = std::min<size_t>(fewest_count, std::ranges::count_if(copies, has_write));
  };
  // The count can fall only at the start of a part of `ranges`, or after the end of a copy's range.
  for (const SequenceRange range : ranges.ranges) count_after(range.after);
  for (const RangeSet& copy : copies) {
    for (const SequenceRange range : copy.ranges) count_after(range.through);
  }
  return fewest_count;
}

}  // namespace reckon
