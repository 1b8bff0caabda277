#include "pg/write/write_admission.h"

#include "common/event_counter.h"
#include "pg/write/write_times.h"
#include "store/space_policy.h"

namespace reckon {
namespace {

// Returns whether `mutation` turns an open upload, whose chunks already count toward the quota,
// into an object.
bool is_completion(const Mutation& mutation) {
  const auto removes_marker = [&](const Condition& condition) {
    return !condition.key.empty() && get_key_space(condition.key) == KeySpace::Upload &&
           (condition.kind == ConditionKind::Present ||
            condition.kind == ConditionKind::HasVersion) &&
           std::ranges::any_of(mutation.companions, [&](const StoredObject& companion) {
             return companion.key == condition.key && !companion.info.exists();
           });
  };
  return mutation.object.info.kind == ObjectKind::Manifest &&
         std::ranges::any_of(mutation.conditions, removes_marker);
}

}  // namespace

Result<void> WriteAdmission::check_request(const Submission& submission) const {
  if (submission.check_access) RECKON_RETURN_IF_ERROR(submission.check_access());
  const Mutation& mutation = submission.mutation;
  const ClusterTime now = node_.services.get_cluster_time();
  const ClusterTime creation_time = mutation.request_id.creation_time;
  if (creation_time < node_.store.get_request_floor() || creation_time > now + kRequestLifetime) {
    RECKON_COUNT_EVENT("pg_request_expired");
    return make_error(ErrorCode::RequestExpired,
                      "the request has creation_time={} s, but cluster_time={} s",
                      creation_time.time_since_epoch().count(), now.time_since_epoch().count());
  }
  // The floor lags after a pause or a step of the cluster time. Only after a step does a repetition
  // of this request have a recent `start_time`.
  if (std::max(creation_time, mutation.start_time) < now - kRequestLifetime) {
    return make_error(ErrorCode::Unavailable,
                      "the request seems older than {} s at cluster_time={} s",
                      kRequestLifetime.count(), now.time_since_epoch().count());
  }
  if (mutation.lifetime && node_.scheduler.get_wall_time() >
                               WallTime::max() - *mutation.lifetime - 2 * kMaxWallClockLead) {
    return make_error(ErrorCode::InvalidArgument,
                      "a lifetime of {} s ends after the year 2261 by the wall clock of node {}",
                      mutation.lifetime->count(), node_.self.node_id);
  }
  if (!node_.services.get_expiry_clock() &&
      (can_expire(mutation.object) || std::ranges::any_of(mutation.companions, can_expire))) {
    RECKON_COUNT_EVENT("pg_expiry_clock_unknown");
    return make_error(ErrorCode::Unavailable, "node {} has not yet read the monitors' expiry clock",
                      node_.self.node_id);
  }
  if (mutation.lifecycle_version != 0) {
    const std::optional<PoolLifecycle>& lifecycle =
        node_.map->find_pool(context_.get_pg().pool)->lifecycle;
    const bool is_current = lifecycle && lifecycle->version == mutation.lifecycle_version;
    if (!is_current || !node_.services.has_monitor_lease()) {
      RECKON_COUNT_EVENT("pg_lifecycle_deletion_refused");
      return make_error(ErrorCode::Unavailable, "lifecycle_version={} may have been replaced",
                        mutation.lifecycle_version);
    }
  }
  return {};
}

Result<void> WriteAdmission::check_space(const Mutation& mutation) const {
  // A node's rewrite of a version adds no object, and that of a dispute corrects reads.
  if (!mutation.has_put() || !mutation.object.info.is_client_write()) return {};
  if (const PoolInfo& pool = *node_.map->find_pool(context_.get_pg().pool);
      pool.has_reached_quota && !is_completion(mutation)) {
    return make_error(ErrorCode::NoSpace,
                      "put refused: pool {0:?} has reached its quota of {1} bytes; delete objects, "
                      "or raise it with `reckon pool set {0} --quota`",
                      pool.name, pool.quota_bytes);
  }
  if (const std::optional<NodeId> full_member = replicator_.find_full_member()) {
    RECKON_COUNT_EVENT("pg_put_refused_when_full");
    return make_error(
        ErrorCode::NoSpace,
        "put refused: the disk of storage node {} is full; delete objects or add nodes",
        *full_member);
  }
  return {};
}

// The tombstone of an absent key fences puts that are in flight, and space may return before they
// arrive. So a full store takes it too, up to a limit.
Result<void> WriteAdmission::admit_tombstone(const Submission& submission, Sequence sequence) {
  const StoredObject& object = submission.mutation.object;
  if (object.info.exists()) return {};
  const std::optional<NodeId> full_member = replicator_.find_full_member();
  if (!full_member || submission.get_latest_version(context_).sequence != 0) return {};
  std::erase_if(reserve_tombstones_, [&](Sequence tombstone) {
    return tombstone <= context_.replica.get_max_purge_floor();
  });
  if (reserve_tombstones_.size() == kMaxReserveTombstoneCount) {
    return make_error(ErrorCode::NoSpace,
                      "the key is absent, and the full disk of storage node {} cannot record its "
                      "deletion; delete objects or add nodes",
                      *full_member);
  }
  reserve_tombstones_.push_back(sequence);
  return {};
}

}  // namespace reckon
