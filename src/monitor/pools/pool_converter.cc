#include "monitor/pools/pool_converter.h"

#include "map/movement.h"
#include "map/placement.h"
#include "map/replica_count_change.h"
#include "protocol/holder_release.h"
#include "protocol/redundancy.h"
#include "protocol/seal_quorum.h"

namespace reckon {
namespace {

constexpr Duration kConversionPollInterval = 250ms;

void convert_next_slice(PoolInfo& pool) {
  if (uint16_t& slices = pool.conversion.value().pending_slices; slices != 0) {
    slices &= slices - 1;
  } else {
    pool.conversion.reset();
  }
}

bool has_pg_moved(const ClusterMap& map, PgId pg, const PgRecord& record) {
  return are_all_members_lost(map, record.writable) ||
         (record.writable.members == get_members(map, compute_replica_set(map, pg)) &&
          !has_holder_awaiting_release(map, record));
}

// Returns whether every write of the pg, past or future, survives the loss of any `replica_count` -
// 1 stores. A store that is down counts, as it does when it fails after the change.
bool has_replica_count(const ClusterMap& map, const PgRecord& record, const SlotTable* table,
                       uint32_t replica_count) {
  const auto is_present = [&](const auto& holder) {
    return !is_store_lost(map, holder.node_id, holder.store_id);
  };
  const auto is_intact = [&](const Slot& slot) {
    return slot.is_complete && std::ranges::all_of(slot.holders, is_present);
  };
  return record.writable.members.size() == replica_count &&
         count_copies(record, {{kWholeHistory}}, is_present) >= replica_count &&
         (table == nullptr || std::cmp_greater_equal(std::ranges::count_if(table->slots, is_intact),
                                                     get_min_shard_count(*table, replica_count)));
}

}  // namespace

PoolConverter::PoolConverter(const MonitorContext& context, EditQueue& edits,
                             CommitConfirmer& confirmer, const LivenessService& liveness)
    : context_(context), edits_(edits), confirmer_(confirmer), liveness_(liveness) {
  tasks_.spawn(run_conversions());
}

Task<void> PoolConverter::run_conversions() {
  while (true) {
    co_await sleep_for(context_.scheduler, kConversionPollInterval);
    const MapPointer map = context_.state.get_map();
    for (const PoolInfo& pool : map->get_pools()) {
      if (pool.phase != PoolPhase::Active) continue;
      if (pool.conversion) co_await advance_failure_domain(pool);
      if (pool.replica_change) co_await advance_replica_count(pool);
    }
  }
}

template <typename Function>
Task<bool> PoolConverter::check_all_pgs(const PoolInfo& pool, Function condition) const {
  bool holds = true;
  const auto check_pg = [&](PgId pg, const PgRecord& record) {
    holds = holds && condition(*context_.state.get_map(), pg, record);
  };
  co_await context_.scan_pg_records(std::span(&pool, 1), check_pg, ScanPriority::Background);
  co_return holds;
}

Task<void> PoolConverter::advance_failure_domain(PoolInfo pool) {
  const auto is_settled = [&](const ClusterMap& map, PgId pg, const PgRecord& record) {
    return get_failure_domain(pool, pg) != pool.failure_domain || has_pg_moved(map, pg, record);
  };
  if (has_full_node() || !co_await check_all_pgs(pool, is_settled)) co_return;
  co_await commit_step(pool, convert_next_slice);
}

Task<void> PoolConverter::advance_replica_count(PoolInfo pool) {
  const uint32_t count = get_step_replica_count(pool);
  const bool adds_replicas = count_finished_slices(pool) < DomainConversion::kSliceCount &&
                             count == std::max(pool.replica_count, pool.replica_change->next_count);
  if (adds_replicas && (has_full_node() || count_eligible_hosts(*context_.state.get_map(),
                                                                Eligibility::UpAndIn) < count)) {
    co_return;
  }
  const auto is_settled = [&](const ClusterMap& map, PgId pg, const PgRecord& record) {
    return get_replica_count(pool, pg) != count ||
           has_replica_count(map, record, context_.state.get_slot_tables().find_table(pg), count);
  };
  if (!co_await check_all_pgs(pool, is_settled)) co_return;
  // A released store deletes its copy, so no cold start may lose the target that permits it.
  if (!co_await confirmer_.confirm_commits()) co_return;
  co_await commit_step(pool, advance_replica_change);
}

Task<void> PoolConverter::commit_step(const PoolInfo& pool, void (*take_step)(PoolInfo&)) {
  std::ignore = co_await edits_.commit_edit([&](StateDraft& draft) -> Result<void> {
    Result<PoolInfo> current = draft.get_map().get_pool(pool.id);
    RECKON_RETURN_IF_ERROR(current);
    if (!have_same_pgs(*current, pool) || !have_same_placement(*current, pool)) return {};
    take_step(*current);
    return draft.edit_map().update_pool(*current);
  });
}

bool PoolConverter::has_full_node() const {
  const ClusterMap& map = *context_.state.get_map();
  return std::ranges::any_of(map.get_nodes(), [&](const NodeInfo& node) {
    const FailureDetector::Heartbeat* const heartbeat =
        liveness_.get_detector().find_heartbeat(node.id);
    return heartbeat != nullptr && heartbeat->report.usage.is_full &&
           map.is_eligible(node.id, Eligibility::UpAndIn);
  });
}

}  // namespace reckon
