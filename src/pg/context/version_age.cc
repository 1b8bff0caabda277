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
  const Duration observed_age =
      context.get_observed_age(pg, get_write_sequence(info.get_version()));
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

Duration measure_min_write_age(PgContext& context, const Replica& replica, const ObjectInfo& info) {
  const Sequence sequence = info.sequence != 0 ? get_write_sequence(info.get_last_write())
                                               : replica.get_max_purge_floor();
  Duration age = replica.get_min_write_age(sequence);
  // The other bounds survive a restart.
  if (const auto restored = context.restored_commit_times.find(replica.get_pg());
      restored != context.restored_commit_times.end() && replica.precedes_process(sequence)) {
    age = std::max(age, restored->second.get_min_age(sequence, context.scheduler.get_time()));
  }
  if (sequence <= replica.get_record().compared_floor) {
    age = std::max(age, context.options.min_tombstone_age);
  }
  const std::optional<ExpiryClockReading> reading = context.services.get_expiry_clock();
  if (!reading || !info.write_time || !info.edit_delay) return age;
  // The expiry clock can go back, so only a reading from after the append of those times counts.
  const Sequence appended = get_write_sequence(info.get_version());
  if (!replica.precedes_process(appended) &&
      reading->request_time <= context.scheduler.get_time() - replica.get_min_write_age(appended)) {
    return age;
  }
  return std::max<Duration>(
      age, reading->get_age(*info.write_time + *info.edit_delay) - kExpiryClockMargin);
}

}  // namespace reckon
