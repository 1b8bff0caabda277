#include "monitor/pools/autoscale_policy.h"

#include <algorithm>
#include <bit>
#include <numbers>

#include "common/units.h"
#include "map/split_rules.h"
#include "monitor/liveness/busy_latency.h"

namespace reckon {
namespace {

constexpr size_t kFullPgsPerNode = 32;

// A smaller pool splits only under kHighLoad, whatever its share of the data or load.
constexpr uint64_t kMinSplitSizeBytes = 64 * kMiB;
constexpr uint64_t kMinSplitRecordCount = 2000;
constexpr uint64_t kMinRecordsPerPg = 2;

// A transfer of this size costs about as much as a request.
constexpr double kBytesPerRequest = 32 * kKiB;
// In requests per second.
constexpr double kMinSplitLoad = 100;
constexpr double kHighLoad = 10'000;
// A pool that has all the load gets this fraction of the full count: 12 to 24 replicas per node.
constexpr double kLoadFraction = 1.0 / 8;
// A pool that fills this fraction of the disks gets the full count, whatever the other pools have.
constexpr double kCapacityFraction = 1.0 / 4;

// Pgs never merge, and a share of the data or load may be temporary. It therefore adds pgs only
// while all pools together have at most this many times the full count.
constexpr uint64_t kDataShareBudget = 3;
constexpr uint64_t kLoadShareBudget = 16;

// With this mean, one node in 3,000 has no replica.
constexpr uint64_t kSpreadReplicasPerNode = 8;
// A disk writes this in well under a second.
constexpr uint64_t kMaxSpreadBytesPerNode = 16 * kMiB;
constexpr uint64_t kExtrapolatedRoundCount = 10;

double compute_load(const PoolActivity& activity) {
  return static_cast<double>(activity.requests_per_second) +
         static_cast<double>(activity.bytes_per_second) / kBytesPerRequest;
}

double compute_share(double part, double total) {
  return total > 0 ? std::min(1.0, part / total) : 0;
}

// Rounds to the power of two with the nearest logarithm.
uint64_t round_pg_count(double count) {
  return std::bit_floor(static_cast<uint64_t>(count * std::numbers::sqrt2));
}

}  // namespace

uint32_t compute_full_pg_count(size_t node_count) {
  return std::min<size_t>(std::bit_ceil(kFullPgsPerNode * std::max<size_t>(node_count, 2)),
                          kMaxPgCount);
}

uint32_t compute_initial_pg_count(size_t pool_count) {
  // The count halves whenever the pool count doubles, from 32 pools on.
  const size_t count = std::bit_floor(size_t{32} * kMaxInitialPgCount / (pool_count + 1));
  return std::clamp<size_t>(count, 1, kMaxInitialPgCount);
}

PgCountDecision decide_pg_count(uint32_t pg_count, uint32_t replica_count, const PoolActivity& pool,
                                const ClusterActivity& cluster) {
  const uint64_t record_count = pool.record_count / replica_count;
  const double load = compute_load(pool);
  if (pool.size_bytes / replica_count < kMinSplitSizeBytes && record_count < kMinSplitRecordCount &&
      load < kHighLoad) {
    return {pg_count};
  }
  const uint64_t full_count = compute_full_pg_count(cluster.node_count);
  const auto scale_count = [&](double fraction) {
    return std::min(round_pg_count(static_cast<double>(full_count) * fraction),
                    std::bit_floor(record_count / kMinRecordsPerPg));
  };
  const auto limit_count = [&](uint64_t count, uint64_t budget) {
    const uint64_t max_total = std::min<uint64_t>(budget, kMaxPgCount);
    const uint64_t other_count = cluster.pg_count - pg_count;
    return std::min(count, std::bit_floor(max_total - std::min(max_total, other_count)));
  };

  const auto size_bytes = static_cast<double>(pool.size_bytes);
  const uint64_t count_for_capacity = scale_count(
      compute_share(size_bytes, kCapacityFraction * static_cast<double>(cluster.capacity_bytes)));
  const uint64_t count_for_data =
      scale_count(std::max(compute_share(size_bytes, static_cast<double>(cluster.total.size_bytes)),
                           compute_share(static_cast<double>(pool.record_count),
                                         static_cast<double>(cluster.total.record_count))));
  const uint64_t count_for_load =
      load < kMinSplitLoad
          ? 0
          : scale_count(kLoadFraction * compute_share(load, compute_load(cluster.total)));

  const uint64_t count = std::max({uint64_t{pg_count}, limit_count(count_for_capacity, kMaxPgCount),
                                   limit_count(count_for_data, kDataShareBudget * full_count),
                                   limit_count(count_for_load, kLoadShareBudget * full_count)});
  return {static_cast<uint32_t>(count), count < std::max(count_for_capacity, count_for_load)};
}

uint32_t compute_spread_pg_count(uint32_t pg_count, uint32_t replica_count,
                                 const PoolActivity& pool, size_t node_count) {
  if (node_count < kMinPacedNodeCount || pg_count > kMaxInitialPgCount ||
      pool.size_bytes > kMaxSpreadBytesPerNode * node_count) {
    return 0;
  }
  return std::bit_ceil(kSpreadReplicasPerNode * node_count / replica_count);
}

PoolActivity extrapolate_activity(PoolActivity current, const PoolActivity& previous) {
  if (compute_load(current) < kMinSplitLoad) return current;
  for (const auto field : {&PoolActivity::size_bytes, &PoolActivity::record_count}) {
    current.*field +=
        kExtrapolatedRoundCount * (current.*field - std::min(current.*field, previous.*field));
  }
  return current;
}

}  // namespace reckon
