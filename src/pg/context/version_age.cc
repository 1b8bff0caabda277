#include "pg/context/version_age.h"

namespace reckon {
namespace {

// Returns a time that is not before the write of `info`.
ExpiryTime get_latest_write_time(const ObjectInfo& info, const PoolInfo* pool) {
  if (info.write_time) return *info.write_time;
  if (pool == nullptr || !pool->lifecycle) return kExpiryClockStart;
  return ExpiryTime(ExpiryTime::duration(pool->lifecycle->first_cluster_time_seconds));
}

}  // namespace

VersionAge measure_version_age(PgContext& context, PgId pg, const ObjectInfo& info) {
  using std::chrono::seconds;
  const Duration observed_age = context.get_observed_age(pg, info.get_version());
  const ExpiryClockReading reading =
      context.services.get_expiry_clock().value_or(ExpiryClockReading());
  const ExpiryTime write_time = get_latest_write_time(info, context.map->find_pool(pg.pool));
  VersionAge age{.wall_age = std::chrono::floor<seconds>(context.scheduler.get_wall_time()) -
                             std::chrono::ceil<seconds>(info.modified_time),
                 .cluster_age = reading.get_age(write_time),
                 .is_proven = reading.request_time >= context.scheduler.get_time() - observed_age};
  // An object from before feature level 3 counts as written when its pool first had rules.
  const bool can_use_observation = info.write_time || write_time == kExpiryClockStart;
  if (can_use_observation && observed_age >= age.cluster_age) {
    age.cluster_age = std::chrono::floor<seconds>(observed_age);
    age.is_proven = true;
  }
  return age;
}

}  // namespace reckon
