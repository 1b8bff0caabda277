#include "cli/pool_usage.h"

#include "map/placement.h"
#include "protocol/admin_messages.h"
#include "protocol/scrub_messages.h"

namespace reckon {

uint64_t PoolUsage::compute_stored_bytes(const PoolInfo& pool) const {
  const uint64_t content_bytes = std::max(objects.size_bytes + upload_bytes, coded_bytes);
  const uint64_t replicated_bytes = (content_bytes - coded_bytes) * pool.replica_count;
  if (!pool.coding) return replicated_bytes;
  const ErasureProfile profile = pool.coding->profile;
  return replicated_bytes + coded_bytes * profile.get_slot_count() / profile.data_count;
}

std::map<PoolId, PoolUsage> fetch_pool_usage(AdminConnection& admin, const ClusterMap& map) {
  const auto replies = admin.call_up_nodes(map, ListReplicaUsageRequest{});
  std::map<PgId, ReplicaUsage> best_replicas;
  std::map<PgId, ReplicaUsage> coding_reports;
  std::set<PgId> complete_pgs;
  std::map<PgId, Sequence> watermarks;
  for (const auto& [node_id, reply] : replies) {
    if (!reply) continue;
    for (const auto& [pg, replica] : *reply) {
      if (!replica.may_be_incomplete) complete_pgs.insert(pg);
      watermarks[pg] = std::max(watermarks[pg], replica.committed);
      if (replica.claimed_count > best_replicas[pg].claimed_count) best_replicas[pg] = replica;
      if (replica.coded_bytes + replica.pending_encode_bytes > 0) coding_reports[pg] = replica;
    }
  }

  const auto has_answered = [&](NodeId node_id) { return replies.at(node_id).has_value(); };
  const bool has_silent_node = std::ranges::any_of(map.get_nodes(), [&](const NodeInfo& node) {
    return !replies.contains(node.id) || !has_answered(node.id);
  });
  // The holders of a blocked pg may be up on other disks.
  const Result<ClusterStatus> status = admin.call_leader(GetStatusRequest{});
  const bool may_lack_holder =
      has_silent_node || !status || status->pgs.get_count(PgState::Blocked) > 0;
  std::map<PoolId, PoolUsage> usage_by_pool;
  for (const PoolInfo& pool : map.get_pools()) {
    for (const PgId pg : list_pg_ids(pool)) {
      const bool may_lack_writes =
          may_lack_holder || best_replicas[pg].claimed_count < watermarks[pg];
      if (std::ranges::none_of(compute_replica_set(map, pg), has_answered) ||
          (may_lack_writes && !complete_pgs.contains(pg))) {
        usage_by_pool.erase(pool.id);
        break;
      }
      usage_by_pool[pool.id].objects += best_replicas[pg].usage;
      usage_by_pool[pool.id].upload_bytes += best_replicas[pg].upload_bytes;
      usage_by_pool[pool.id].coded_bytes += coding_reports[pg].coded_bytes;
      usage_by_pool[pool.id].pending_encode_bytes += coding_reports[pg].pending_encode_bytes;
    }
  }
  return usage_by_pool;
}

}  // namespace reckon
