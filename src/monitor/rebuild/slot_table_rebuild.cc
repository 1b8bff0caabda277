#include "monitor/rebuild/slot_table_rebuild.h"

namespace reckon {
namespace {

// No store has id 0, and no node this one.
constexpr SlotHolder kAbsentHolder{NodeId{kMaxNodeId.value + 1}, StoreId{}};

}  // namespace

SlotTable rebuild_slot_table(const ClusterMap& map, const PoolInfo& pool,
                             std::vector<ReportedShardSet> sets, std::span<const NodeId> targets) {
  SlotTable table{.profile = pool.coding->profile};
  table.slots.resize(table.profile.get_slot_count());
  // Which holder was current is unknown. The one with the most shards needs the least repair.
  std::ranges::sort(sets, std::greater(), &ReportedShardSet::shard_count);
  for (const ReportedShardSet& set : sets) {
    if (set.slot < table.slots.size()) table.slots[set.slot].holders.push_back(set.holder);
  }
  for (Slot& slot : table.slots) {
    if (slot.holders.empty()) slot.holders.push_back(kAbsentHolder);
  }
  table = assign_slots(map, pool.failure_domain, table, targets).value_or(table);
  for (Slot& slot : table.slots) {
    if (slot.holders.size() > 1) std::erase(slot.holders, kAbsentHolder);
  }
  // Members and holders keep the highest version that they have seen.
  table.version = map.get_epoch().value;
  return table;
}

bool lacks_shards(ErasureProfile profile, std::span<const ReportedShardSet> sets,
                  uint64_t locator_count) {
  std::map<uint32_t, uint64_t> counts_by_slot;
  for (const ReportedShardSet& set : sets) counts_by_slot[set.slot] += set.shard_count;
  uint64_t usable_count = 0;
  for (const auto& [slot, count] : counts_by_slot) usable_count += std::min(count, locator_count);
  return usable_count < locator_count * profile.data_count;
}

}  // namespace reckon
