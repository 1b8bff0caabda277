#include "monitor/pools/split_pacing.h"

#include <absl/algorithm/container.h>

#include "map/placement.h"
#include "monitor/pg_records/pg_health.h"
#include "protocol/redundancy.h"

namespace reckon {

std::string_view describe_split_obstacle(SplitObstacle obstacle) {
  switch (obstacle) {
    case SplitObstacle::Unavailable:
      return "is blocked or read-only";
    case SplitObstacle::Degraded:
      return "has too few copies or shards on nodes that are up";
    case SplitObstacle::MovingData:
      return "is moving data";
    default:
      return "is on a full node";
  }
}

bool is_moving_data(const ClusterMap& map, PgId pg, const PgRecord& record,
                    const SlotTable* slot_table) {
  const auto is_up = [&](const auto& holder) {
    return is_store_up(map, holder.node_id, holder.store_id);
  };
  const auto is_slot_moving = [&](const Slot& slot) {
    return slot.holders.size() > 1 && absl::c_all_of(slot.holders, is_up);
  };
  if (slot_table != nullptr && absl::c_any_of(slot_table->slots, is_slot_moving)) return true;
  const ReplicaSet members = compute_replica_set(map, pg);
  // A former substitute has too little data to matter, and a slow node is expected to return.
  return absl::c_any_of(record.holders, [&](const Holder& holder) {
    return !absl::c_linear_search(members, holder.node_id) && is_up(holder) &&
           !map.get_liveness(holder.node_id).is_slow &&
           get_held_ranges(record, holder).get_prefix_end() > 0;
  });
}

std::optional<SplitObstacle> find_split_obstacle(const ClusterMap& map, PgId pg,
                                                 const PgRecord& record,
                                                 const SlotTable* slot_table,
                                                 absl::FunctionRef<bool(NodeId)> is_full) {
  const uint32_t replica_count = get_replica_count(map, pg);
  const ReplicaSet members = compute_replica_set(map, pg);
  const PgAvailability availability = assess_availability(map, record, slot_table);
  if (availability.is_blocked || members.size() < replica_count) return SplitObstacle::Unavailable;
  const auto is_on_full_node = [&](const auto& holder) { return is_full(holder.node_id); };
  if (absl::c_any_of(members, is_full) || absl::c_any_of(record.holders, is_on_full_node) ||
      absl::c_any_of(list_slot_holders(slot_table), is_on_full_node)) {
    return SplitObstacle::FullNode;
  }
  if (availability.copy_count.value_or(replica_count) + 1 < replica_count ||
      availability.spare_slot_count.value_or(1) < 1) {
    return SplitObstacle::Degraded;
  }
  if (is_moving_data(map, pg, record, slot_table)) return SplitObstacle::MovingData;
  return std::nullopt;
}

}  // namespace reckon
