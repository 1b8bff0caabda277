#include "monitor/pools/pool_splitter.h"

#include "map/split_rules.h"
#include "monitor/liveness/busy_latency.h"

namespace reckon {
namespace {

// A node then receives about six upper children at a time, each half as large as its other pgs.
constexpr uint32_t kMovingChildrenPerNode = 2;
constexpr uint32_t kMinSplitWindow = 4;
// The children of a batch peer at once, mostly over new connections. Beside client traffic, that
// burst ends before any report shows it.
constexpr uint32_t kNodesPerPacedParent = 2;
// Bounds what a bulk load writes before its pool has spread, and so the copies that are not paced.
constexpr Duration kMaxSpreadDuration = 10s;

bool needs_split(const PoolInfo& pool) {
  return pool.split_depth < pool.target_split_depth && pool.phase == PoolPhase::Active;
}

}  // namespace

PoolSplitter::PoolSplitter(const MonitorContext& context, EditQueue& edits,
                           CommitConfirmer& confirmer, const ReturnConfirmer& returns,
                           const LivenessService& liveness)
    : context_(context), edits_(edits), confirmer_(confirmer, returns), liveness_(liveness) {
  tasks_.spawn(run_splits());
}

void PoolSplitter::spread_pool(PoolId id, uint32_t pg_count) {
  const MonotonicTime now = context_.scheduler.get_time();
  if (now >= spread_.deadline) spread_ = {id, pg_count, now + kMaxSpreadDuration};
}

Task<void> PoolSplitter::run_splits() {
  for (MonotonicTime sample_time = context_.scheduler.get_time();;) {
    // A store may have split in an epoch that a cold start has lost, so this never waits for the
    // health of a pool.
    co_await finish_batches();
    if (co_await begin_spreading_batch()) continue;
    co_await sleep_for(context_.scheduler, context_.options.split.batch_interval);
    const MonotonicTime now = context_.scheduler.get_time();
    update_window(now - std::exchange(sample_time, now));
    if (window_.can_begin_batch()) co_await begin_batches();
  }
}

void PoolSplitter::update_window(Duration elapsed) {
  const ClusterMap& map = *context_.state.get_map();
  std::erase_if(progress_, [&](const auto& entry) {
    const PoolInfo* const pool = map.find_pool(entry.first);
    return pool == nullptr || (!needs_split(*pool) && entry.second.moving_children.empty());
  });
  if (progress_.empty() && std::ranges::none_of(map.get_pools(), needs_split)) {
    window_ = {};
    return;
  }
  SplitWindow::Sample sample{.node_count = map.get_nodes().size()};
  sample.latency = measure_busy_node_latency(map, liveness_.get_detector());
  for (auto& [id, progress] : progress_) {
    sample.moving_child_count += progress.moving_children.size();
    std::erase_if(progress.moving_children, [&](PgId pg) {
      const PgRecord* const record = context_.state.get_pg_records().find_record(pg);
      return record == nullptr ||
             !is_moving_data(map, pg, *record, context_.state.get_slot_tables().find_table(pg));
    });
  }
  window_.record_sample(sample, elapsed);
}

// An upper child that splits again before it has peered gets no copy on its own nodes.
Task<bool> PoolSplitter::begin_spreading_batch() {
  if (context_.scheduler.get_time() >= spread_.deadline) co_return false;
  const MapPointer map = context_.state.get_map();
  const PoolInfo* const pool = map->find_pool(spread_.pool);
  if (pool == nullptr || !needs_split(*pool) || pool->split_cursor < pool->split_limit ||
      get_pg_count(*pool) >= spread_.pg_count) {
    co_return false;
  }
  std::vector<PoolInfo> batches{*pool};
  batches[0].split_limit = find_split_limit(*map, *pool, context_.options.split.max_batch_size,
                                            /*waits_for_data=*/false);
  if (batches[0].split_limit == pool->split_cursor) co_return false;
  RECKON_COUNT_EVENT("monitor_spreading_batch");
  co_return co_await commit_limits(std::move(batches));
}

Task<void> PoolSplitter::begin_batches() {
  const MapPointer map = context_.state.get_map();
  const size_t pool_count = std::ranges::count_if(map->get_pools(), needs_split);
  if (pool_count == 0 || !check_can_split_pgs(MapEditor(map))) co_return;
  uint32_t window = std::max<uint32_t>(
      kMinSplitWindow, kMovingChildrenPerNode * map->get_nodes().size() / pool_count);
  uint32_t max_batch_size = context_.options.split.max_batch_size;
  if (const std::optional<uint32_t> limit = window_.get_limit()) {
    window = std::clamp<uint32_t>(*limit / pool_count, 1, window);
    max_batch_size = std::clamp<uint32_t>(
        map->get_nodes().size() / kNodesPerPacedParent / pool_count, 1, max_batch_size);
  }
  std::vector<PoolInfo> batches;
  size_t parent_count = 0;
  for (const PoolInfo& pool : map->get_pools()) {
    if (!needs_split(pool) || pool.split_cursor < pool.split_limit) continue;
    const uint32_t limit = select_split_limit(*map, pool, window, max_batch_size);
    if (limit > pool.split_cursor) batches.emplace_back(pool).split_limit = limit;
    parent_count += limit - pool.split_cursor;
  }
  if (batches.empty()) co_return;
  window_.record_batch(parent_count);
  // If an edit fails, the next round repeats it.
  co_await commit_limits(std::move(batches));
}

Task<bool> PoolSplitter::commit_limits(std::vector<PoolInfo> batches) {
  const Result<Epoch> epoch = co_await edits_.commit_edit([&](StateDraft& draft) -> Result<void> {
    std::vector<PoolInfo> pools;
    for (const PoolInfo& batch : batches) {
      Result<PoolInfo> pool = draft.get_map().get_pool(batch.id);
      if (!pool || !needs_split(*pool) || !have_same_pgs(*pool, batch)) continue;
      pool->split_limit = std::max(pool->split_limit, batch.split_limit);
      pools.push_back(std::move(*pool));
    }
    return draft.edit_map().update_pools(pools);
  });
  co_return epoch.has_value();
}

Task<void> PoolSplitter::finish_batches() {
  std::vector<PoolInfo> batches;
  std::ranges::copy_if(context_.state.get_map()->get_pools(), std::back_inserter(batches),
                       [](const PoolInfo& pool) { return pool.split_cursor < pool.split_limit; });
  if (batches.empty()) co_return;
  // A store cannot undo a split, so no cold start may release the monitors from the limit.
  if (!co_await confirmer_.confirm_commits()) {
    RECKON_COUNT_EVENT("monitor_split_limit_unconfirmed");
    co_return;
  }
  std::ignore = co_await edits_.commit_edit([&](StateDraft& draft) -> Result<void> {
    std::vector<PoolInfo> pools;
    for (const PoolInfo& batch : batches) {
      Result<PoolInfo> pool = draft.get_map().get_pool(batch.id);
      if (!pool || !have_same_pgs(*pool, batch) || pool->split_limit != batch.split_limit) continue;
      RECKON_COUNT_EVENT("monitor_split_cursor_advanced");
      for (uint32_t prefix = pool->split_cursor; prefix < pool->split_limit; ++prefix) {
        progress_[pool->id].moving_children.push_back(
            PgId::make(pool->id, prefix, pool->split_depth).get_upper_child());
      }
      advance_split_cursor(*pool);
      pools.push_back(std::move(*pool));
    }
    return draft.edit_map().update_pools(pools);
  });
}

uint32_t PoolSplitter::select_split_limit(const ClusterMap& map, const PoolInfo& pool,
                                          uint32_t window, uint32_t max_batch_size) {
  PoolProgress& progress = progress_[pool.id];
  progress.obstacle.reset();
  // Every batch costs two epochs, so none begins for a few parents.
  if (progress.moving_children.size() > window / 2) return pool.split_cursor;
  const uint32_t batch_size =
      std::min<uint32_t>(window - progress.moving_children.size(), max_batch_size);
  return find_split_limit(map, pool, batch_size, /*waits_for_data=*/true);
}

uint32_t PoolSplitter::find_split_limit(const ClusterMap& map, const PoolInfo& pool,
                                        uint32_t batch_size, bool waits_for_data) {
  const PgRecordTable& records = context_.state.get_pg_records();
  const SlotTableSet& tables = context_.state.get_slot_tables();
  PoolProgress& progress = progress_[pool.id];
  const auto is_full = [&](NodeId id) {
    const auto* const heartbeat = liveness_.get_detector().find_heartbeat(id);
    return heartbeat != nullptr && heartbeat->report.usage.is_full && map.get_liveness(id).is_up;
  };
  const uint32_t max_limit = std::min(get_completed_pg_count(pool), pool.split_cursor + batch_size);
  for (uint32_t prefix = pool.split_cursor; prefix < max_limit; ++prefix) {
    const PgId pg = PgId::make(pool.id, prefix, pool.split_depth);
    progress.obstacle =
        find_split_obstacle(map, pg, *records.find_record(pg), tables.find_table(pg), is_full);
    if (!waits_for_data && progress.obstacle == SplitObstacle::MovingData)
      progress.obstacle.reset();
    if (progress.obstacle) return prefix;
  }
  return max_limit;
}

std::vector<std::string> PoolSplitter::describe_progress() const {
  constexpr size_t kMaxLineCount = 10;
  std::vector<std::string> lines;
  for (const PoolInfo& pool : context_.state.get_map()->get_pools()) {
    if (!needs_split(pool)) continue;
    if (lines.size() == kMaxLineCount) {
      lines.emplace_back("more pools are splitting; see `reckon pool list`");
      break;
    }
    std::string& line =
        lines.emplace_back(fmt::format("pool {:?} is splitting, and has {} of {} pgs", pool.name,
                                       get_pg_count(pool), get_target_pg_count(pool)));
    if (window_.is_late()) {
      line += "; that waits while the latency of the nodes is high";
      continue;
    }
    const auto progress = progress_.find(pool.id);
    if (progress == progress_.end()) continue;
    if (const std::optional<SplitObstacle> obstacle = progress->second.obstacle) {
      line += fmt::format("; that waits while pg {} {}",
                          PgId::make(pool.id, pool.split_cursor, pool.split_depth),
                          describe_split_obstacle(*obstacle));
    }
  }
  return lines;
}

}  // namespace reckon
