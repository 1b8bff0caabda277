#include "monitor/pools/pool_fence.h"

#include <algorithm>

#include "monitor/state/pg_record_table.h"

namespace reckon {

PgFence assess_pg_fence(const ClusterMap& map, const PgRecord& record,
                        const PhasePredicate& has_applied_phase) {
  const auto has_sealed = [&](const Member& member) {
    const NodeInfo* const node = map.find_node(member.node_id);
    // A later process on the same store proves that the member has exited. One on another store
    // does not.
    return node != nullptr && node->store_id == member.store_id &&
           (map.get_liveness(node->id).boot_id != member.boot_id || has_applied_phase(node->id));
  };
  const auto is_lost = [&](const Member& member) {
    return is_store_lost(map, member.node_id, member.store_id);
  };

  // A write, and a read without a lease, each need every member. A read-only activation has sealed
  // the writable one, and serves only under leases.
  const std::vector<Member>& members = record.writable.members;
  PgFence fence{.is_sealed = record.read_only || std::ranges::any_of(members, has_sealed) ||
                             std::ranges::all_of(members, is_lost),
                .unsealed_members = list_unsealed_members(record, {})};
  std::erase_if(fence.unsealed_members, has_sealed);
  return fence;
}

}  // namespace reckon
