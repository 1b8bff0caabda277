#include "monitor/pools/domain_converter.h"

#include "map/placement.h"
#include "protocol/holder_release.h"
#include "protocol/seal_quorum.h"

namespace reckon {
namespace {

constexpr Duration kConversionPollInterval = 250ms;

// `pool` is the version whose converted pgs have moved.
Result<void> convert_next_slice(MapEditor& map, const PoolInfo& pool) {
  Result<PoolInfo> current = map.get_pool(pool.id);
  RECKON_RETURN_IF_ERROR(current);
  if (!have_same_placement(*current, pool)) return {};
  if (uint16_t& slices = current->conversion->pending_slices; slices != 0) {
    slices &= slices - 1;
  } else {
    current->conversion.reset();
  }
  return map.update_pool(*current);
}

}  // namespace

DomainConverter::DomainConverter(const MonitorContext& context, EditQueue& edits,
                                 const LivenessService& liveness)
    : context_(context), edits_(edits), liveness_(liveness) {
  tasks_.spawn(run_conversions());
}

Task<void> DomainConverter::run_conversions() {
  while (true) {
    co_await sleep_for(context_.scheduler, kConversionPollInterval);
    const MapPointer map = context_.state.get_map();
    for (const PoolInfo& pool : map->get_pools()) {
      if (!pool.conversion || pool.phase != PoolPhase::Active || has_full_node(*map)) continue;
      if (!co_await have_converted_pgs_moved(pool)) continue;
      // If the edit fails, the next round repeats it.
      std::ignore = co_await edits_.commit_edit(
          [&](StateDraft& draft) { return convert_next_slice(draft.edit_map(), pool); });
    }
  }
}

bool DomainConverter::has_full_node(const ClusterMap& map) const {
  return std::ranges::any_of(map.get_nodes(), [&](const NodeInfo& node) {
    const FailureDetector::Heartbeat* const heartbeat =
        liveness_.get_detector().find_heartbeat(node.id);
    return heartbeat != nullptr && heartbeat->report.usage.is_full &&
           map.is_eligible(node.id, Eligibility::UpAndIn);
  });
}

Task<bool> DomainConverter::have_converted_pgs_moved(PoolInfo pool) const {
  bool have_moved = true;
  const auto check_pg = [&](PgId pg, const PgRecord& record) {
    const ClusterMap& map = *context_.state.get_map();
    if (!have_moved || get_failure_domain(pool, pg) != pool.failure_domain ||
        are_all_members_lost(map, record.writable)) {
      return;
    }
    have_moved = record.writable.members == get_members(map, compute_replica_set(map, pg)) &&
                 !has_holder_awaiting_release(map, record);
  };
  co_await context_.scan_pg_records(std::span(&pool, 1), check_pg, ScanPriority::Background);
  co_return have_moved;
}

}  // namespace reckon
