#include "store/maintenance/space_budget.h"

namespace reckon {
namespace {

// Of the object data. It leaves slack for the files that the index writes while it merges.
constexpr uint64_t kLimitPercent = 148;
// Further slack for the padding of the writes in flight, which a percentage of a tiny store lacks.
constexpr uint64_t kPaddingSlackBytes = 4 * File::kSectorSize;
// The thresholds lie whole margins below the limit. A margin is this fraction of the live bytes,
// which is about three segments, and at least this many of the smallest segments.
constexpr uint64_t kMarginDivisor = 32;
constexpr uint64_t kMinMarginSegmentCount = 2;
constexpr uint64_t kCompactionMarginCount = 4;
// Whatever the limit, garbage may reach this fraction of the live bytes. For tiny objects it may
// reach this size for each, which covers the commit record and the summary of its first write.
constexpr uint64_t kGarbageDivisor = 6;
constexpr uint64_t kGarbageBytesPerObject = 160;
constexpr uint64_t kColdStoreGarbageDivisor = 32;
// A full store merges its index once this fraction of it is unmerged.
constexpr uint64_t kUnmergedDivisor = 16;

}  // namespace

SpaceBudget compute_space_budget(const StoreState& state) {
  const StoreUsage usage = state.segments.get_usage();
  const SpaceLimits limits = state.segments.get_limits();
  const ObjectIndex::State& objects = state.objects.get_state();
  const ShardIndex::State& shards = state.shards.get_state();
  const uint64_t min_margin = kMinMarginSegmentCount * state.options.min_segment_bytes;
  const uint64_t margin = std::max(usage.live_bytes / kMarginDivisor, min_margin);
  const uint64_t record_garbage =
      (objects.object_count + shards.row_count) * kGarbageBytesPerObject;
  const uint64_t tolerated_garbage =
      min_margin + std::max(usage.live_bytes / kGarbageDivisor, record_garbage);

  const uint64_t lowest_limit = usage.live_bytes + state.index->get_disk_bytes() +
                                tolerated_garbage + kCompactionMarginCount * margin;
  const uint64_t data_limit = (objects.data_bytes + shards.data_bytes) * kLimitPercent / 100;
  const uint64_t preferred_limit =
      std::min(data_limit - std::min(data_limit, kPaddingSlackBytes), limits.usable_bytes);
  const uint64_t limit = std::max(preferred_limit, lowest_limit);
  // Pending entries are not garbage, and a throttle that they triggered would keep them pending.
  const uint64_t pending_bytes = state.replicas.count_pending_bytes();

  SpaceBudget budget{.admission_bytes = limit - 2 * margin};
  budget.cold_garbage_bytes = std::max({usage.live_bytes / kColdStoreGarbageDivisor, record_garbage,
                                        state.options.min_segment_bytes});
  budget.throttle_bytes = budget.admission_bytes + pending_bytes;
  // The reserve of a full store has room for the copies of one segment.
  if (usage.is_full) {
    const IndexSize index = state.index->get_size();
    budget.admission_bytes = std::min(budget.admission_bytes, limits.deletion_limit_bytes);
    budget.throttle_bytes = std::min(budget.throttle_bytes, limits.deletion_limit_bytes);
    budget.is_index_merge_due = index.unmerged_bytes > index.disk_bytes / kUnmergedDivisor;
    return budget;
  }
  budget.compaction_bytes = limit - kCompactionMarginCount * margin;
  // Pending entries take disk space, so they leave less room for copies.
  budget.removal_wait_bytes = limit - margin;
  budget.removal_batch_bytes = margin;
  budget.min_garbage_bytes = tolerated_garbage / 2;
  // One removal frees a little more than a margin.
  budget.spare_limits = {.max_spare_bytes = 2 * margin, .max_total_bytes = budget.admission_bytes};
  // A small store may exceed the preferred limit, but spares must not be the cause.
  if (budget.compaction_bytes < preferred_limit) {
    budget.spare_limits.max_total_bytes = std::min(budget.admission_bytes, preferred_limit);
  }
  return budget;
}

}  // namespace reckon
