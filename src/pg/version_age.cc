#include "pg/version_age.h"

namespace reckon {
namespace {

// Returns a time that is not before the write of `info`.
ClusterTime get_latest_write_time(const ObjectInfo& info, const PoolInfo* pool) {
  if (info.write_time) return *info.write_time;
  if (pool == nullptr || !pool->lifecycle) return ClusterTime::max();
  return ClusterTime(ClusterTime::duration(pool->lifecycle->first_cluster_time_seconds));
}

}  // namespace

std::chrono::seconds measure_remaining_lifetime(PgContext& context, PoolId pool,
                                                const ObjectInfo& info, Lifetime lifetime) {
  using std::chrono::seconds;
  context.update_age_meter();
  const VersionAge age{.wall_age = std::chrono::floor<seconds>(context.scheduler.get_wall_time()) -
                                   std::chrono::ceil<seconds>(info.modified_time),
                       .cluster_age = context.age_meter.get_age(
                           get_latest_write_time(info, context.map->find_pool(pool)))};
  return get_remaining_lifetime(lifetime, age);
}

void save_cluster_time(Store& store) {
  // A write that finds no free block makes the pgs read-only.
  if (!store.get_usage().is_full) store.sync_changes([] {});
}

}  // namespace reckon
