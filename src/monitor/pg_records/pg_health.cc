#include "monitor/pg_records/pg_health.h"

#include "map/placement.h"
#include "protocol/holder_release.h"
#include "protocol/redundancy.h"
#include "protocol/seal_quorum.h"

namespace reckon {
namespace {

constexpr size_t kMaxExampleCount = 5;

void assess_seal_quorum(PgAvailability& availability, const ClusterMap& map,
                        const Activation& activation) {
  if (has_up_seal_quorum(map, activation)) return;
  availability.is_blocked = true;
  for (const Member& member : activation.members) {
    if (is_store_down(map, member.node_id, member.store_id)) {
      availability.needed_nodes.insert(member.node_id);
    }
  }
}

bool is_recovery_complete(const PgRecord& record) {
  return record.holders.size() == record.writable.members.size() &&
         std::ranges::all_of(record.holders, [&](const Holder& holder) {
           return holder.ranges.get_prefix_end() >= record.writable.start_after;
         });
}

// The substitute of a slow node copies no history, so such a pg has no data to move.
bool awaits_only_slow_nodes(const ClusterMap& map, PgId pg, const PgRecord& record) {
  const ReplicaSet target_set = compute_target_set(map, pg);
  const auto is_slow = [&](NodeId id) { return map.get_liveness(id).is_slow; };
  const auto is_copying = [&](const Holder& holder) {
    return std::ranges::count(target_set, holder.node_id) > 0 &&
           record.writable.find_member(holder.store_id) != nullptr &&
           holder.ranges.get_prefix_end() < record.writable.start_after;
  };
  return std::ranges::any_of(target_set, is_slow) &&
         std::ranges::none_of(record.holders, is_copying) &&
         !has_holder_awaiting_release(map, record);
}

// If the slots are only incomplete, as after a rebuild of the monitors, their shards may all exist.
bool are_slots_blocked(const ClusterMap& map, const SlotTable& table,
                       const Redundancy& redundancy) {
  if (redundancy.spare_slot_count >= 0) return false;
  const auto is_up = [&](const SlotHolder& holder) {
    return is_store_up(map, holder.node_id, holder.store_id);
  };
  const auto has_up_holders = [&](const Slot& slot) {
    return std::ranges::all_of(slot.holders, is_up);
  };
  return !redundancy.needed_nodes.empty() ||
         std::ranges::count_if(table.slots, has_up_holders) < table.profile.data_count;
}

void add_slots_to_summary(PgSummary& summary, const ClusterMap& map, const PoolInfo& pool,
                          const SlotTable& table, int spare_count) {
  summary.min_spare_slot_count =
      std::min(spare_count, summary.min_spare_slot_count.value_or(spare_count));
  summary.misplaced_pg_count += !is_within_domain_limits(map, pool.failure_domain, table);
}

}  // namespace

PgAvailability assess_availability(const ClusterMap& map, const PgRecord& record,
                                   const SlotTable* slot_table) {
  PgAvailability availability;
  const Activation& activation = record.writable;
  if (activation.members.empty()) return availability;
  assess_seal_quorum(availability, map, activation);
  const Redundancy redundancy = assess_redundancy(map, record, {{kWholeHistory}}, slot_table);
  availability.copy_count = redundancy.copy_count;
  availability.spare_slot_count = redundancy.spare_slot_count;
  availability.is_blocked |=
      redundancy.copy_count == 0 ||
      (slot_table != nullptr && are_slots_blocked(map, *slot_table, redundancy));
  availability.needed_nodes.insert(redundancy.needed_nodes.begin(), redundancy.needed_nodes.end());
  return availability;
}

std::set<NodeId> list_unresponsive_members(
    std::span<const Member> members, absl::FunctionRef<const NodeReport*(NodeId)> find_report) {
  std::set<NodeId> node_ids;
  for (const Member& member : members) {
    const NodeReport* const report = find_report(member.node_id);
    if (report == nullptr) continue;
    if (report->is_disk_stalled) node_ids.insert(member.node_id);
    for (const Member& peer : members) {
      const auto link = report->link_faults.find(peer.node_id);
      if (link == report->link_faults.end()) continue;
      const LinkFault fault = link->second;
      if (fault == LinkFault::RelayedByNode || fault == LinkFault::RelayedByMonitor) continue;
      node_ids.insert(fault == LinkFault::SenderIsolated ? member.node_id : peer.node_id);
    }
  }
  return node_ids;
}

void add_pg_to_summary(PgSummary& summary, const ClusterMap& map, PgId pg, const PgRecord& record,
                       PgObservation observation, const SlotTable* slot_table) {
  const PoolInfo& pool = *map.find_pool(pg.pool);
  if (pool.phase == PoolPhase::Fencing) return;
  PgAvailability availability = assess_availability(map, record, slot_table);
  // Such an activation serves reads although a member reports a stalled disk.
  const bool lacks_space =
      record.read_only && record.read_only->lacks_space && !observation.is_peering;
  availability.is_blocked |= !observation.unresponsive_members.empty() && !lacks_space;
  availability.needed_nodes.merge(observation.unresponsive_members);
  // An uncompared slot is no spare one, but is no evidence for the alert at 0 either. A new leader
  // has no comparison of any slot while the primary copies the history.
  if (availability.spare_slot_count > 0) {
    availability.spare_slot_count =
        std::max(*availability.spare_slot_count - observation.uncompared_slot_count, 1);
  }
  const uint32_t replica_count = get_replica_count(pool, pg);
  const uint32_t copy_count = availability.copy_count.value_or(replica_count);
  const PgState state = [&] {
    const size_t member_count = compute_replica_set(map, pg).size();
    if (availability.is_blocked || member_count == 0) return PgState::Blocked;
    if (member_count < replica_count || lacks_space || observation.gets_full_member)
      return PgState::ReadOnly;
    if (observation.is_peering) return PgState::Peering;
    // A higher count is not promised until every pg has it.
    if (copy_count < std::min(replica_count, pool.replica_count) ||
        observation.has_irreparable_object) {
      return PgState::Degraded;
    }
    if (observation.uncompared_slot_count > 0) return PgState::Degraded;
    if (availability.spare_slot_count) {
      if (availability.spare_slot_count < slot_table->profile.parity_count)
        return PgState::Degraded;
      if (!std::ranges::all_of(slot_table->slots, &Slot::is_verified)) return PgState::Recovering;
    }
    return is_recovery_complete(record) || awaits_only_slow_nodes(map, pg, record)
               ? PgState::Healthy
               : PgState::Recovering;
  }();

  if (++summary.counts[state] <= kMaxExampleCount && state >= PgState::Peering) {
    summary.examples[state].push_back(pg);
  }
  summary.min_copy_count = std::min(copy_count, summary.min_copy_count.value_or(copy_count));
  summary.needed_nodes.merge(availability.needed_nodes);
  if (availability.spare_slot_count) {
    add_slots_to_summary(summary, map, pool, *slot_table, *availability.spare_slot_count);
  }
}

bool has_enough_hosts(const ClusterMap& map, const std::set<NodeId>& excluded_nodes) {
  return count_writable_pools(map, excluded_nodes) == map.get_pools().size();
}

size_t count_writable_pools(const ClusterMap& map, const std::set<NodeId>& excluded_nodes) {
  return count_writable_pools_among(map, [&](NodeId id) {
    const NodeLiveness liveness = map.get_liveness(id);
    return liveness.is_up && liveness.is_in && !excluded_nodes.contains(id);
  });
}

size_t count_writable_pools_among(const ClusterMap& map,
                                  absl::FunctionRef<bool(NodeId)> is_usable) {
  std::set<std::pair<std::string_view, std::string_view>> hosts;
  for (const NodeInfo& node : map.get_nodes()) {
    if (node.weight > 0 && is_usable(node.id)) hosts.emplace(node.rack, node.host);
    if (hosts.size() == kMaxReplicaCount) break;
  }
  return std::ranges::count_if(map.get_pools(), [&](const PoolInfo& pool) {
    return get_max_replica_count(pool) <= hosts.size();
  });
}

bool holds_unreachable_data(const ClusterMap& map, const PgRecord& record, const Holder& holder) {
  RangeSet unreachable = get_held_ranges(record, holder);
  // The record may omit some of its ranges.
  if (holder.ranges.ranges.size() == kMaxHolderRangeCount) {
    unreachable.add({0, holder.ranges.ranges[1].after});
  }
  // A log that its node has retained may have the history that no holder claims.
  RangeSet unclaimed;
  unclaimed.add({0, record.writable.find_member(holder.store_id) ? record.writable.start_after
                                                                 : holder.last_activation_end});
  for (const Holder& other : record.holders) unclaimed.remove(other.ranges);
  unreachable.add(unclaimed);
  return !unreachable.is_empty() && assess_redundancy(map, record, unreachable).copy_count == 0;
}

bool has_unreachable_shards(const ClusterMap& map, const PgRecord& record, const SlotTable& table) {
  // No locator commits before the first writable activation.
  return !record.writable.members.empty() &&
         assess_redundancy(map, record, {}, &table).spare_slot_count < 0;
}

std::vector<SlotHolder> list_slot_holders(const SlotTable* table) {
  std::vector<SlotHolder> holders;
  if (table == nullptr) return holders;
  holders.reserve(table->slots.size());
  for (const Slot& slot : table->slots)
    std::ranges::copy(slot.holders, std::back_inserter(holders));
  return holders;
}

bool is_holder_among(const ClusterMap& map, const Holder& holder,
                     const std::set<NodeId>& node_ids) {
  if (!node_ids.contains(holder.node_id)) return false;
  const NodeInfo* const node = map.find_node(holder.node_id);
  return node != nullptr && node->store_id == holder.store_id;
}

bool has_holder_among(const ClusterMap& map, const PgRecord& record,
                      const std::set<NodeId>& node_ids) {
  return std::ranges::any_of(
      record.holders, [&](const Holder& holder) { return is_holder_among(map, holder, node_ids); });
}

}  // namespace reckon
