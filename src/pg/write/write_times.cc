#include "pg/write/write_times.h"

#include "map/feature_level.h"

namespace reckon {
namespace {

// Conditional reads and backups need an object's time to increase, although the previous primary's
// clock may have been ahead. It increases by at most the elapsed time, so that lead does not grow.
WallTime choose_modified_time(const ActivationContext& context, Sequence initial_end,
                              const Submission& submission) {
  const WallTime time = context.node.reference_clock.get_time();
  if (get_key_space(submission.mutation.object.key) != KeySpace::Object) return time;
  const ObjectInfo previous = submission.get_latest_version(context);
  if (previous.modified_time > time + kMaxWallClockLead) return time;
  // The resolution of HTTP dates.
  constexpr Duration kMaxIncrement = 1s;
  const Sequence sequence = get_write_sequence(previous.get_version());
  const bool is_age_unknown = sequence <= initial_end && previous.modified_time > time;
  const Duration age = is_age_unknown ? kMaxIncrement : context.replica.get_min_age(sequence);
  return std::max(time, previous.modified_time + std::min(age, kMaxIncrement));
}

void set_missing_times(PgContext& node, StoredObject& object) {
  ObjectInfo& info = object.info;
  if (info.modified_time == WallTime()) info.modified_time = node.reference_clock.get_time();
  const bool needs_order_time = get_key_space(object.key) == KeySpace::Object &&
                                node.map->get_feature_level() >= kRelease05FeatureLevel;
  if (!can_expire(object)) info.write_time.reset();
  const bool is_new_version = info.original_version == ObjectVersion{};
  if (is_new_version) info.edit_delay.reset();
  const std::optional<ExpiryClockReading> reading = node.services.get_expiry_clock();
  if (!reading || !(can_expire(object) || needs_order_time)) return;
  const ExpiryTime time = reading->get_upper_bound(node.scheduler.get_time());
  if (!info.write_time) info.write_time = time;
  if (needs_order_time && is_new_version) {
    info.edit_delay = time - std::min(time, *info.write_time);
  }
}

}  // namespace

void set_write_times(const ActivationContext& context, Sequence initial_end,
                     Submission& submission) {
  Mutation& mutation = submission.mutation;
  ObjectInfo& info = mutation.object.info;
  // A locator keeps the times of its record, even those that are unset.
  if (info.is_coded()) return;
  if (mutation.lifetime || info.modified_time == WallTime()) {
    info.modified_time = choose_modified_time(context, initial_end, submission);
  } else if (!info.write_time && submission.replaces_known_version()) {
    // An edit that omits `write_time` must not restart the age of the object.
    info.write_time = submission.get_latest_version(context).write_time;
  }
  if (mutation.lifetime) info.expiry_time = info.modified_time + *mutation.lifetime;
  set_missing_times(context.node, mutation.object);
  for (StoredObject& companion : mutation.companions) set_missing_times(context.node, companion);
}

}  // namespace reckon
