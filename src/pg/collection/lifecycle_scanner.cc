#include "pg/collection/lifecycle_scanner.h"

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "pg/context/version_age.h"
#include "protocol/large_object.h"
#include "protocol/lifecycle.h"

namespace reckon {
namespace {

constexpr size_t kMaxLifecycleBatchCount = 8;
// A scan pauses after each step, so that it takes at most a tenth of the loop's time.
constexpr int kLifecyclePauseFactor = 9;
// A step also seems long if the process was paused during it.
constexpr Duration kMaxLifecyclePause = 100ms;

// Returns disjoint prefixes of stored keys that contain everything that `lifecycle` can delete.
std::vector<std::string> list_scanned_prefixes(const PoolLifecycle& lifecycle) {
  std::set<std::string> prefixes;
  for (const LifecycleAction& action : lifecycle.actions) {
    if (action.object_days > 0) prefixes.insert(make_object_key(action.prefix));
    if (action.upload_days > 0) prefixes.emplace(1, static_cast<char>(KeySpace::Upload));
  }
  std::vector<std::string> disjoint;
  for (const std::string& prefix : prefixes) {
    if (disjoint.empty() || !prefix.starts_with(disjoint.back())) disjoint.push_back(prefix);
  }
  return disjoint;
}

std::optional<uint32_t> find_min_days(const PoolLifecycle& lifecycle, std::string_view name,
                                      uint32_t LifecycleAction::* days) {
  std::optional<uint32_t> min_days;
  for (const LifecycleAction& action : lifecycle.actions) {
    if (action.*days == 0 || !name.starts_with(action.prefix)) continue;
    min_days = std::min(action.*days, min_days.value_or(UINT32_MAX));
  }
  return min_days;
}

}  // namespace

LifecycleScanner::LifecycleScanner(PgHost& host, ExpiryService& service)
    : host_(host),
      context_(host.get_context()),
      service_(service),
      batches_(kMaxLifecycleBatchCount) {
  periodic_task_.spawn(scan_periodically());
}

Task<void> LifecycleScanner::scan_periodically() {
  Scheduler& scheduler = context_.scheduler;
  while (true) {
    co_await sleep_for(scheduler, context_.options.lifecycle_scan_interval);
    const MapPointer map = context_.map;
    for (const PoolInfo& pool : map->get_pools()) {
      if (!pool.lifecycle || pool.lifecycle->actions.empty()) continue;
      const std::vector<std::string> prefixes = list_scanned_prefixes(*pool.lifecycle);
      for (const std::string& prefix : prefixes) co_await scan_prefix(pool, prefix);
    }
    co_await batches_.wait_until_idle();
  }
}

Task<void> LifecycleScanner::scan_prefix(const PoolInfo& pool, std::string stored_prefix) {
  RECKON_COUNT_EVENT("pg_lifecycle_prefix_scanned");
  Scheduler& scheduler = context_.scheduler;
  const uint64_t lifecycle_version = pool.lifecycle->version;
  KeyScanRequest request{pool.id, {stored_prefix, stored_prefix}};
  while (true) {
    const PoolInfo* const current_pool = context_.map->find_pool(pool.id);
    if (current_pool == nullptr || current_pool->lifecycle != pool.lifecycle) break;
    const MonotonicTime start_time = scheduler.get_time();
    KeyScan scan = co_await context_.store.scan_keys(request);
    const Duration pause = kLifecyclePauseFactor * (scheduler.get_time() - start_time);

    std::vector<std::vector<ExpiredVersion>> batches;
    for (IndexedObject& row : scan.objects) {
      if (!service_.should_scan_pg(row.pg)) continue;
      const std::optional<Lifetime> lifetime = co_await find_elapsed_lifetime(pool, row);
      if (!lifetime) continue;
      if (batches.empty() || batches.back().size() == ExpiryService::kBatchSize)
        batches.emplace_back();
      batches.back().push_back({row.pg, std::move(row.key), row.info.get_version(), *lifetime});
    }
    for (std::vector<ExpiredVersion>& batch : batches) {
      co_await batches_.start_task(delete_batch(std::move(batch), lifecycle_version));
    }
    if (!scan.next_key) break;
    request.range.start_key = std::move(*scan.next_key);
    co_await sleep_for(scheduler, std::min(pause, kMaxLifecyclePause));
  }
}

Task<std::optional<Lifetime>> LifecycleScanner::find_elapsed_lifetime(const PoolInfo& pool,
                                                                      const IndexedObject& row) {
  std::optional<uint32_t> day_count;
  if (get_key_space(row.key) == KeySpace::Object) {
    day_count = find_min_days(*pool.lifecycle, std::string_view(row.key).substr(1),
                              &LifecycleAction::object_days);
  } else if (row.info.tag == kMultipartTag) {
    const Future<Result<StoredObject>> read;
    host_.read_verified_object(row.pg, row.key, {},
                               make_deferred_callback(context_.scheduler, read));
    const StoredObject stored = (co_await read).value_or(StoredObject());
    if (const Result<UploadMarker> marker = decode_stored<UploadMarker>(stored.data)) {
      day_count =
          find_min_days(*pool.lifecycle, marker->object_name, &LifecycleAction::upload_days);
    }
  }
  if (!day_count) co_return std::nullopt;
  const WallTime modified_time = row.info.modified_time;
  const Lifetime lifetime =
      get_rule_expiry_time(modified_time, *day_count, context_.options.lifecycle_day) -
      std::chrono::ceil<std::chrono::seconds>(modified_time);
  if (measure_remaining_lifetime(context_, row.pg, row.info, lifetime) > 0s) co_return std::nullopt;
  co_return lifetime;
}

Task<void> LifecycleScanner::delete_batch(std::vector<ExpiredVersion> versions,
                                          uint64_t lifecycle_version) {
  std::ignore = co_await service_.delete_versions(std::move(versions), lifecycle_version);
}

}  // namespace reckon
