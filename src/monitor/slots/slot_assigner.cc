#include "monitor/slots/slot_assigner.h"

namespace reckon {
namespace {

// The tables of one batch take about 50 kB of the log.
constexpr size_t kAssignmentBatchSize = 256;
constexpr Duration kMinAssignmentPause = 20ms;
// A batch also seems long if the process was paused during it.
constexpr Duration kMaxAssignmentPause = 100ms;

std::vector<PoolId> list_coded_pools(const ClusterMap& map) {
  std::vector<PoolId> ids;
  for (const PoolInfo& pool : map.get_pools()) {
    if (pool.coding && pool.phase != PoolPhase::Fencing) ids.push_back(pool.id);
  }
  return ids;
}

bool have_same_slot_targets(const ClusterMap& left, const ClusterMap& right) {
  const std::vector<PoolId> pools = list_coded_pools(left);
  if (pools != list_coded_pools(right)) return false;
  return pools.empty() ||
         (left.get_shared_topology() == right.get_shared_topology() &&
          std::ranges::all_of(left.get_nodes(), [&](const NodeInfo& node) {
            return left.get_liveness(node.id).is_in == right.get_liveness(node.id).is_in;
          }));
}

// Returns the pgs that splits have added to the coded pools since `previous`.
std::vector<PgId> list_new_coded_pgs(const ClusterMap& previous, const ClusterMap& current) {
  std::vector<PgId> pgs;
  for (const PoolId id : list_coded_pools(current)) {
    const PoolInfo& pool = *current.find_pool(id);
    const PoolInfo* const previous_pool = previous.find_pool(id);
    if (previous_pool == nullptr || have_same_pgs(*previous_pool, pool)) continue;
    std::ranges::copy_if(list_pg_ids(pool), std::back_inserter(pgs),
                         [&](PgId pg) { return !has_pg(*previous_pool, pg); });
  }
  return pgs;
}

}  // namespace

SlotAssigner::SlotAssigner(const MonitorContext& context,
                           absl::AnyInvocable<void(PgId)> on_committed)
    : context_(context), on_committed_(std::move(on_committed)) {
  tasks_.spawn(assign_continuously());
}

Task<void> SlotAssigner::assign_continuously() {
  Duration pause = kMaxAssignmentPause;
  while (true) {
    co_await sleep_for(context_.scheduler, pause);
    const MonotonicTime start_time = context_.scheduler.get_time();
    follow_map();
    const std::vector<SlotAssignment> batch = compute_next_batch();
    pause =
        unvisited_pgs_.empty() && updated_pgs_.empty()
            ? kMaxAssignmentPause
            : std::clamp<Duration>(9 * (context_.scheduler.get_time() - start_time),
                                   batch.empty() ? 1ms : kMinAssignmentPause, kMaxAssignmentPause);
    if (batch.empty()) continue;
    RECKON_COUNT_EVENT("monitor_slots_assigned");
    const bool is_committed = (co_await context_.commit_command(batch)).has_value();
    for (const SlotAssignment& assignment : batch) {
      if (is_committed) {
        on_committed_(assignment.pg);
      } else {
        reassign_pg(assignment.pg);
      }
    }
  }
}

void SlotAssigner::follow_map() {
  const MapPointer& map = context_.state.get_map();
  if (std::exchange(followed_map_, map) == map) return;
  const std::vector<PgId> new_pgs =
      target_map_ ? list_new_coded_pgs(*target_map_, *map) : std::vector<PgId>();
  const bool has_same_targets = target_map_ && have_same_slot_targets(*target_map_, *map);
  if (has_same_targets && new_pgs.empty()) return;
  placers_.clear();
  target_map_ = map;
  updated_pgs_.insert(new_pgs.begin(), new_pgs.end());
  if (has_same_targets) return;
  // An interrupted scan continues where it was, so that frequent changes starve no pg.
  const PgId next_pg = unvisited_pgs_.empty() ? PgId{} : unvisited_pgs_.front();
  unvisited_pgs_.clear();
  for (const PoolId id : list_coded_pools(*map)) {
    std::ranges::copy(list_pg_ids(*map->find_pool(id)), std::back_inserter(unvisited_pgs_));
  }
  std::ranges::sort(unvisited_pgs_);
  std::ranges::rotate(unvisited_pgs_, std::ranges::lower_bound(unvisited_pgs_, next_pg));
}

std::vector<SlotAssignment> SlotAssigner::compute_next_batch() {
  std::set<PgId> pgs;
  while (!updated_pgs_.empty() && pgs.size() < kAssignmentBatchSize / 2) {
    pgs.insert(updated_pgs_.extract(updated_pgs_.begin()));
  }
  for (; !unvisited_pgs_.empty() && pgs.size() < kAssignmentBatchSize; unvisited_pgs_.pop_front()) {
    pgs.insert(unvisited_pgs_.front());
  }
  std::vector<SlotAssignment> batch;
  for (const PgId pg : pgs) {
    if (std::optional<SlotTable> table = compute_next_table(pg)) {
      batch.push_back({pg, std::move(*table)});
    }
  }
  return batch;
}

std::optional<SlotTable> SlotAssigner::compute_next_table(PgId pg) {
  const ClusterMap& map = *target_map_;
  const PoolInfo* const pool = map.find_pool(pg.pool);
  if (pool == nullptr || !pool->coding || !has_pg(*pool, pg)) return std::nullopt;
  const ErasureProfile profile = pool->coding->profile;
  const SlotTargets targets = placers_.try_emplace(pool->id, map, pool->failure_domain, profile)
                                  .first->second.compute_targets(pg);
  if (const SlotTable* const table = context_.state.get_slot_tables().find_table(pg)) {
    return assign_slots(map, pool->failure_domain, *table, targets);
  }
  if (targets.size() < profile.get_slot_count()) return std::nullopt;
  return create_slot_table(map, profile, targets);
}

}  // namespace reckon
