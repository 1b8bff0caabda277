#pragma once

// How many pgs an autoscaled pool should have. Pure. journal/autoscaling.md explains the constants.

#include "protocol/pool_activity.h"

namespace reckon {

struct ClusterActivity {
  // The nodes that are in.
  size_t node_count = 0;
  uint64_t capacity_bytes = 0;
  // Summed over all pools, at their target counts.
  uint64_t pg_count = 0;
  // Summed over all pools.
  PoolActivity total;
};

struct PgCountDecision {
  // A power of two, and at least the pool's current count.
  uint32_t pg_count = 0;
  // The pool's load needs more, but the cluster has too many pgs.
  bool is_limited = false;

  friend bool operator==(const PgCountDecision&, const PgCountDecision&) = default;
};

// Returns the pg count that balances a pool with all the data of `node_count` nodes.
uint32_t compute_full_pg_count(size_t node_count);

// Returns the pg count of a new autoscaled pool in a cluster that has `pool_count` others.
uint32_t compute_initial_pg_count(size_t pool_count);

// `pg_count` is the pool's target count, and `pool` its activity on all nodes.
PgCountDecision decide_pg_count(uint32_t pg_count, uint32_t replica_count, const PoolActivity& pool,
                                const ClusterActivity& cluster);

// Returns the count that puts a pool on every node, if the pool is new and its data is still cheap
// to move. Otherwise returns 0.
uint32_t compute_spread_pg_count(uint32_t pg_count, uint32_t replica_count,
                                 const PoolActivity& pool, size_t node_count);

// Returns `current` after ten times the growth since `previous`, if its load can explain that.
PoolActivity extrapolate_activity(PoolActivity current, const PoolActivity& previous);

}  // namespace reckon
