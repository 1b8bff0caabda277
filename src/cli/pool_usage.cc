#include "cli/pool_usage.h"

#include <ranges>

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
  // A primary that measures a former member's history reports no `coded_bytes`.
  std::map<PgId, ReplicaUsage> best_coded_replicas;
  std::map<PgId, uint64_t> pending_encode_bytes;
  std::set<PgId> complete_pgs;
  std::map<PgId, Sequence> watermarks;
  for (const auto& [node_id, reply] : replies) {
    if (!reply) continue;
    for (const auto& [pg, replica] : *reply) {
      if (!replica.may_be_incomplete) complete_pgs.insert(pg);
      watermarks[pg] = std::max(watermarks[pg], replica.committed);
      if (replica.claimed_count > best_replicas[pg].claimed_count) best_replicas[pg] = replica;
      pending_encode_bytes[pg] = std::max(pending_encode_bytes[pg], replica.pending_encode_bytes);
      if ((replica.coded_bytes > 0 || !replica.may_be_incomplete) &&
          replica.claimed_count > best_coded_replicas[pg].claimed_count) {
        best_coded_replicas[pg] = replica;
      }
    }
  }

  const auto has_answered = [&](NodeId node_id) { return replies.at(node_id).has_value(); };
  const bool has_silent_node = !std::ranges::all_of(std::views::keys(replies), has_answered);
  // A pg that needs a node that is down, or a former disk of one, is blocked.
  const Result<ClusterStatus> status = admin.call_leader(GetStatusRequest{});
  const bool may_lack_holder =
      has_silent_node || !status || status->pgs.get_count(PgState::Blocked) > 0;
  // A node that is behind or ahead of `map` in a split reports the data of these under another id.
  std::set<PgId> renamed_pgs;
  for (const PgId pg : std::views::keys(watermarks)) {
    const PoolInfo* const pool = map.find_pool(pg.pool);
    if (pool == nullptr || has_pg(*pool, pg)) continue;
    for (const PgId other : list_overlapping_pgs(*pool, pg)) renamed_pgs.insert(other);
  }
  std::map<PoolId, PoolUsage> usage_by_pool;
  for (const PoolInfo& pool : map.get_pools()) {
    for (const PgId pg : list_pg_ids(pool)) {
      const bool may_lack_writes = may_lack_holder || renamed_pgs.contains(pg) ||
                                   best_replicas[pg].claimed_count < watermarks[pg];
      if (std::ranges::none_of(compute_replica_set(map, pg), has_answered) ||
          (may_lack_writes && !complete_pgs.contains(pg))) {
        usage_by_pool.erase(pool.id);
        break;
      }
      const ReplicaUsage& replica = best_replicas[pg];
      const uint64_t content_bytes = replica.usage.size_bytes + replica.upload_bytes;
      const uint64_t coded_bytes = std::min(best_coded_replicas[pg].coded_bytes, content_bytes);
      PoolUsage& usage = usage_by_pool[pool.id];
      usage.objects += replica.usage;
      usage.upload_bytes += replica.upload_bytes;
      usage.coded_bytes += coded_bytes;
      // Only an active primary knows that nothing is left to encode.
      usage.pending_encode_bytes += pool.coding && !complete_pgs.contains(pg)
                                        ? content_bytes - coded_bytes
                                        : pending_encode_bytes[pg];
    }
  }
  return usage_by_pool;
}

}  // namespace reckon
