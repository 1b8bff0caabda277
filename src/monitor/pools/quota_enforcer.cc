#include "monitor/pools/quota_enforcer.h"

#include "map/feature_level.h"
#include "map/pg_layout.h"
#include "monitor/node_caller.h"
#include "monitor/state/names.h"

namespace reckon {
namespace {

// A node that has failed is marked down before it misses this many samples.
constexpr size_t kStaleSampleCount = 2;
// Keys, metadata and manifests may take as much as the quota, and at least this.
constexpr uint64_t kMinOverheadLimitBytes = 16 * kMiB;
// The committed samples of a pool's pgs may be off by this fraction of its quota in total.
constexpr uint64_t kCommitToleranceDivisor = 1000;
constexpr size_t kMaxSamplesPerCommit = 1024;
// A pg whose history is moving, or whose chunks await collection, takes up to three samples.
constexpr int kMaxFirstMeasurementSampleCount = 5;

std::optional<PgUsage> find_pg_usage(const PgUsageTable& table, PgId pg) {
  if (!table.contains(pg.pool) || !table.at(pg.pool).contains(pg.index)) return std::nullopt;
  return table.at(pg.pool).at(pg.index);
}

uint64_t compute_usage_difference(const PgUsage& left, const PgUsage& right) {
  const auto get_difference = [&](uint64_t PgUsage::* field) {
    return std::max(left.*field, right.*field) - std::min(left.*field, right.*field);
  };
  return std::max({get_difference(&PgUsage::size_bytes), get_difference(&PgUsage::overhead_bytes),
                   get_difference(&PgUsage::uncollected_bytes)});
}

}  // namespace

bool QuotaEnforcer::PoolUsage::has_reached_quota(const PoolInfo& pool) const {
  // Pgs without a sample can keep a pool full, but cannot make it full.
  const double share = pool.has_reached_quota ? coverage : 1;
  return pool.quota_bytes > 0 &&
         (size_bytes >= share * static_cast<double>(pool.quota_bytes) ||
          overhead_bytes >=
              share * static_cast<double>(std::max(pool.quota_bytes, kMinOverheadLimitBytes)));
}

QuotaEnforcer::QuotaEnforcer(const MonitorContext& context, ChangeExecutor& changes)
    : context_(context), changes_(changes) {
  tasks_.spawn(enforce_quotas());
}

std::vector<std::string> QuotaEnforcer::list_warnings() const {
  std::set<NodeId> node_ids;
  for (const auto& [id, count] : missed_sample_counts_) {
    if (count >= kStaleSampleCount) node_ids.insert(id);
  }
  if (node_ids.empty()) return {};
  return {fmt::format("quotas may be stale: the monitor leader gets no usage report from {}",
                      format_node_ids(node_ids))};
}

Task<Result<void>> QuotaEnforcer::measure_pool(PoolId id) {
  Scheduler& scheduler = context_.scheduler;
  const Duration interval = context_.options.quota_interval;
  while (true) {
    const MapPointer map = context_.state.get_map();
    const PoolInfo* const pool = map->find_pool(id);
    if (pool == nullptr || pool->quota_bytes > 0 ||
        map->get_feature_level() < kRelease05FeatureLevel) {
      co_return {};
    }
    const auto [pending, is_new] =
        pending_pools_.try_emplace(id, PendingPool{scheduler.get_time()});
    // The samples must outlast the commit of the quota.
    pending->second.expiry_time = scheduler.get_time() + 2 * interval;
    if (is_new) {
      std::ignore = co_await measure_usage(map);
      continue;
    }
    const std::optional<PgId> pg = find_unmeasured_pg(*pool);
    if (!pg) co_return {};
    if (scheduler.get_time() >=
        pending->second.start_time + kMaxFirstMeasurementSampleCount * interval) {
      co_return make_error(ErrorCode::Unavailable,
                           "pool {:?} got no quota, because no node reports the size of pg {}; "
                           "start its nodes (see `reckon status`)",
                           pool->name, *pg);
    }
    co_await sleep_for(scheduler, interval / 10);
  }
}

std::optional<PgId> QuotaEnforcer::find_unmeasured_pg(const PoolInfo& pool) const {
  for (const PgId pg : list_pg_ids(pool)) {
    const PgRecord* const record = context_.state.get_pg_records().find_record(pg);
    if (record != nullptr && !record->writable.members.empty() && !find_pg_usage(pg_usage_, pg)) {
      return pg;
    }
  }
  return std::nullopt;
}

Task<void> QuotaEnforcer::enforce_quotas() {
  while (true) {
    co_await sleep_for(context_.scheduler, context_.options.quota_interval);
    const MapPointer map = context_.state.get_map();
    std::erase_if(pending_pools_, [&](const auto& entry) {
      return entry.second.expiry_time < context_.scheduler.get_time();
    });
    const auto lacks_quota = [&](const auto& entry) {
      return !has_quota(*map, entry.first) && !pending_pools_.contains(entry.first);
    };
    std::erase_if(pg_usage_, lacks_quota);
    std::erase_if(histories_, lacks_quota);
    if (pending_pools_.empty() && std::ranges::none_of(map->get_pools(), &PoolInfo::quota_bytes)) {
      missed_sample_counts_.clear();
      continue;
    }
    std::map<PoolId, PoolUsage> usage_by_pool = co_await measure_usage(map);
    for (auto& [id, usage] : usage_by_pool) {
      const PoolInfo* const pool = context_.state.get_map()->find_pool(id);
      if (pool == nullptr) continue;
      limit_uncollected_bytes(*pool, usage);
      if (pool->has_reached_quota != usage.has_reached_quota(*pool)) {
        co_await update_pool(*pool, usage);
      }
    }
    if (PgUsageTable samples = select_changed_samples();
        !samples.empty() && context_.has_space_for_periodic_commits()) {
      std::ignore = co_await context_.commit_command(std::move(samples));
    }
  }
}

PgUsageTable QuotaEnforcer::select_changed_samples() const {
  const ClusterMap& map = *context_.state.get_map();
  const PgUsageTable& committed = context_.state.get_pg_usage();
  std::vector<std::pair<uint64_t, PgId>> differences;
  for (const auto& [id, samples] : pg_usage_) {
    if (!has_quota(map, id)) continue;
    const PoolInfo& pool = *map.find_pool(id);
    const uint64_t tolerance = pool.quota_bytes / kCommitToleranceDivisor / get_pg_count(pool);
    for (const auto& [index, usage] : samples) {
      const std::optional<PgUsage> last = find_pg_usage(committed, {id, index});
      const uint64_t difference = compute_usage_difference(usage, last.value_or(PgUsage()));
      if (!last || difference > tolerance) differences.emplace_back(difference, PgId{id, index});
    }
  }
  if (differences.size() > kMaxSamplesPerCommit) {
    std::ranges::nth_element(differences, differences.begin() + kMaxSamplesPerCommit,
                             std::greater());
    differences.resize(kMaxSamplesPerCommit);
  }
  PgUsageTable changes;
  for (const auto& [difference, pg] : differences) {
    changes[pg.pool][pg.index] = pg_usage_.at(pg.pool).at(pg.index);
  }
  return changes;
}

// Each activation exempts the chunks that it finds, so without this limit, a pool whose members
// keep changing could fill the disks of all pools.
void QuotaEnforcer::limit_uncollected_bytes(const PoolInfo& pool, PoolUsage& usage) {
  UsageHistory& history = histories_[pool.id];
  const double stored_bytes = usage.size_bytes + usage.uncollected_bytes;
  const double written_bytes =
      std::max(0.0, stored_bytes - std::exchange(history.stored_bytes, stored_bytes));
  history.peak_bytes =
      std::min(stored_bytes, std::max(history.peak_bytes, history.live_bytes + written_bytes));
  history.live_bytes = std::min(usage.size_bytes, history.live_bytes + written_bytes);
  const auto quota_bytes = static_cast<double>(pool.quota_bytes);
  const double limit_bytes = std::max(history.peak_bytes, quota_bytes) + quota_bytes;
  usage.size_bytes += std::max(0.0, usage.uncollected_bytes - limit_bytes);
}

Task<void> QuotaEnforcer::update_pool(PoolInfo pool, PoolUsage usage) {
  std::string description =
      fmt::format("pool {} {} its quota", describe_pool(*context_.state.get_map(), pool.id),
                  pool.has_reached_quota ? "is below" : "has reached");
  const auto edit = [&](StateDraft& draft) -> Result<void> {
    Result<PoolInfo> current_pool = draft.get_map().get_pool(pool.id);
    RECKON_RETURN_IF_ERROR(current_pool);
    current_pool->has_reached_quota = usage.has_reached_quota(*current_pool);
    return draft.edit_map().update_pool(*current_pool);
  };
  std::ignore =
      co_await changes_.commit_edit({changes_.generate_change_id()}, std::move(description), edit);
}

Task<std::map<PoolId, QuotaEnforcer::PoolUsage>> QuotaEnforcer::measure_usage(MapPointer map) {
  if (pg_usage_.empty()) pg_usage_ = context_.state.get_pg_usage();
  const auto replies = co_await collect_samples(map);
  map = context_.state.get_map();
  split_usage_samples(pg_usage_, *map);
  std::map<PgId, PgUsage> lower_bounds;
  for (const SamplePgUsageRequest::Reply& samples : replies) {
    for (const auto& [pg, usage] : samples) {
      const PoolInfo* const pool = map->find_pool(pg.pool);
      if (pool == nullptr || !has_pg(*pool, pg)) continue;
      (usage.is_lower_bound ? lower_bounds[pg] : pg_usage_[pg.pool][pg.index]) = usage;
    }
  }
  std::map<PoolId, PoolUsage> totals;
  for (const PoolInfo& pool : map->get_pools()) {
    if (!pg_usage_.contains(pool.id)) continue;
    PoolUsage& total = totals[pool.id];
    total.coverage = static_cast<double>(pg_usage_.at(pool.id).size()) / get_pg_count(pool);
    for (const auto& [index, usage] : pg_usage_.at(pool.id)) {
      total.size_bytes += static_cast<double>(usage.size_bytes - usage.uncollected_bytes);
      total.uncollected_bytes += static_cast<double>(usage.uncollected_bytes);
      total.overhead_bytes += static_cast<double>(usage.overhead_bytes);
    }
  }
  // The writes of a lower bound may have replaced those of the last sample. Until the holders have
  // failed to tell, the larger counts. Then both do, because all of the writes may have new keys.
  for (const auto& [pg, bound] : lower_bounds) {
    const PoolInfo* const pool = map->find_pool(pg.pool);
    if (pool == nullptr) continue;
    const std::optional<PgUsage> sample = find_pg_usage(pg_usage_, pg);
    const PgUsage last = sample.value_or(PgUsage());
    PoolUsage& total = totals.try_emplace(pg.pool, PoolUsage{.coverage = 0}).first->second;
    if (!sample) total.coverage += 1.0 / get_pg_count(*pool);
    const PgUsage overlap = bound.lacks_holder ? PgUsage() : last;
    total.size_bytes +=
        static_cast<double>(bound.size_bytes - std::min(bound.size_bytes, overlap.size_bytes));
    total.overhead_bytes += static_cast<double>(
        bound.overhead_bytes - std::min(bound.overhead_bytes, overlap.overhead_bytes));
  }
  co_return totals;
}

Task<std::vector<SamplePgUsageRequest::Reply>> QuotaEnforcer::collect_samples(MapPointer map) {
  SamplePgUsageRequest request;
  for (const auto& [id, pending] : pending_pools_) request.pending_pools.insert(id);
  TaskScope scope;
  std::map<NodeId, Future<Result<SamplePgUsageRequest::Reply>>> calls;
  for (const NodeInfo& node : map->get_nodes()) {
    if (!map->get_liveness(node.id).is_up) continue;
    calls[node.id] = start_task(scope, call_node(context_, {node.id, node.address}, request,
                                                 {context_.options.quota_interval}));
  }
  std::vector<SamplePgUsageRequest::Reply> replies;
  std::map<NodeId, size_t> missed_counts;
  for (const auto& [node_id, call] : calls) {
    Result<SamplePgUsageRequest::Reply> samples = co_await call;
    if (!samples) {
      missed_counts[node_id] = missed_sample_counts_[node_id] + 1;
      continue;
    }
    replies.push_back(std::move(*samples));
  }
  missed_sample_counts_ = std::move(missed_counts);
  co_return replies;
}

}  // namespace reckon
