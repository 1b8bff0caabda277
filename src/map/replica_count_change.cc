#include "map/replica_count_change.h"

#include <bit>

#include "map/movement.h"
#include "map/pg_layout.h"

namespace reckon {
namespace {

void begin_replica_change(PoolInfo& pool, uint32_t target_count) {
  pool.replica_change.reset();
  if (target_count == pool.replica_count) return;
  pool.replica_change = {.target_count = target_count,
                         .next_count = target_count > pool.replica_count ? pool.replica_count + 1
                                                                         : pool.replica_count - 1};
}

bool is_change_reversed(const PoolInfo& pool) {
  const ReplicaCountChange& change = pool.replica_change.value();
  return change.next_count > pool.replica_count ? change.target_count <= pool.replica_count
                                                : change.target_count >= pool.replica_count;
}

}  // namespace

Result<void> set_target_replica_count(MapEditor& map, PoolInfo& pool, uint32_t target_count) {
  if (target_count == get_target_replica_count(pool)) return {};
  if (target_count < 1 || target_count > kMaxReplicaCount) {
    return make_error(ErrorCode::InvalidArgument, "replica count is {}; it must be from 1 to {}",
                      target_count, kMaxReplicaCount);
  }
  const size_t host_count = count_eligible_hosts(*map.build_map(), Eligibility::In);
  if (target_count > pool.replica_count && target_count > host_count) {
    return make_error(ErrorCode::InvalidArgument,
                      "pool {:?} cannot have {} replicas on {} hosts; add nodes first", pool.name,
                      target_count, host_count);
  }
  RECKON_RETURN_IF_ERROR(
      map.check_can_require_client_level(kRelease05FeatureLevel, "a change of the replica count"));
  RECKON_RETURN_IF_ERROR(map.raise_min_client_level(kRelease05FeatureLevel));
  if (pool.replica_change) {
    pool.replica_change->target_count = target_count;
  } else {
    begin_replica_change(pool, target_count);
  }
  return {};
}

uint32_t get_step_replica_count(const PoolInfo& pool) {
  return is_change_reversed(pool) ? pool.replica_count : pool.replica_change.value().next_count;
}

int count_finished_slices(const PoolInfo& pool) {
  const int changed_count = std::popcount(pool.replica_change.value().changed_slices);
  return is_change_reversed(pool) ? DomainConversion::kSliceCount - changed_count : changed_count;
}

void advance_replica_change(PoolInfo& pool) {
  ReplicaCountChange& change = pool.replica_change.value();
  if (count_finished_slices(pool) == DomainConversion::kSliceCount) {
    pool.replica_count = get_step_replica_count(pool);
    begin_replica_change(pool, change.target_count);
  } else if (is_change_reversed(pool)) {
    change.changed_slices >>= 1;
  } else {
    change.changed_slices = change.changed_slices << 1 | 1;
  }
}

}  // namespace reckon
