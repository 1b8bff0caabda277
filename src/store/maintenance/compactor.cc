#include "store/maintenance/compactor.h"

#include "common/event_counter.h"
#include "store/maintenance/record_relocator.h"

namespace reckon {
namespace {

constexpr Duration kCheckInterval = 50ms;
// Throttled writers may use this much of the space that compaction frees, so disk use falls.
constexpr uint64_t kWriterSharePercent = 75;
// Fewer copies wait for the next write or checkpoint, because the padding of a write is garbage.
constexpr uint64_t kMinCopyWriteSize = 64 * File::kSectorSize;
// For the zero fill of the log, and the checkpoint that removes a repaired segment.
constexpr uint64_t kRepairMarginBytes = 512 * kKiB;

// The gain must exceed the padding that the copies add, or compaction would never end.
bool exceeds_garbage_threshold(const Segment& segment) {
  return segment.live_bytes + segment.size_bytes / 16 + File::kSectorSize < segment.size_bytes;
}

}  // namespace

Compactor::Compactor(Scheduler& scheduler, StoreState& state, SegmentLog& log,
                     Checkpointer& checkpointer, Scrubber& scrubber, WriteThrottle& throttle)
    : scheduler_(scheduler),
      state_(state),
      log_(log),
      relocation_log_(scheduler, state),
      checkpointer_(checkpointer),
      scrubber_(scrubber),
      throttle_(throttle),
      task_(scheduler, [this] { return run_check(); }),
      removal_task_(scheduler, [this] { return remove_unused_segments(); }) {}

void Compactor::request_check() {
  task_.request_run();
  const uint64_t used_bytes = get_used_bytes();
  if (std::exchange(last_used_bytes_, used_bytes) == used_bytes) return;
  scheduler_.defer(guard_.bind([this] {
    update_throttle(/*freed_bytes=*/0);
    check_due_.get_callback()();
  }));
}

// The segments with fewer live bytes come first. Repairs in all of them at once could take the free
// space before any is empty.
bool Compactor::can_repair_segment(SegmentNumber number) const {
  if (!damaged_segments_.contains(number)) return false;
  const std::pair rank(state_.segments.get_live_bytes(number), number);
  uint64_t required_bytes = std::min(state_.options.min_segment_bytes, kRepairMarginBytes);
  for (const SegmentNumber other : damaged_segments_) {
    const uint64_t live_bytes = state_.segments.get_live_bytes(other);
    if (std::pair(live_bytes, other) <= rank) required_bytes += live_bytes + File::kSectorSize;
  }
  return required_bytes <= state_.segments.get_available_disk_bytes();
}

Task<void> Compactor::run_check() {
  while (co_await reclaim_space()) {
  }
  const SegmentNumber active_segment = log_.get_active_segment();
  check_due_ = {};
  Timer timer(scheduler_);
  timer.start(kCheckInterval, check_due_.get_callback());
  // Throttling is useless while nothing can be reclaimed.
  throttle_.stop_throttling();
  co_await check_due_;
  // A segment becomes reclaimable only when its last write completes.
  if (log_.get_write_delay() > 0s || log_.get_active_segment() > active_segment) request_check();
}

Task<bool> Compactor::reclaim_space() {
  const SpaceBudget budget = compute_space_budget(state_);
  const SegmentSurvey survey = survey_segments();
  removal_task_.request_run();
  admission_bytes_ = budget.admission_bytes;
  if (budget.is_index_merge_due && merged_checkpoint_count_ != state_.statistics.checkpoint_count) {
    co_await merge_index();
    co_return true;
  }
  // Compaction itself stops at `min_garbage_bytes`, which must not admit a burst of overwrites.
  if (survey.garbage_bytes + survey.unused_bytes <= budget.min_garbage_bytes / 2) {
    admission_bytes_.reset();
  }

  const bool is_compaction_due = should_compact(survey, budget);
  // The checkpoint that removes segments first adds its own file.
  const uint64_t checkpoint_bytes = state_.index->get_size().buffered_bytes;
  const bool needs_removal =
      is_compaction_due
          ? get_used_bytes() + checkpoint_bytes + state_.segments.get_live_bytes(*survey.emptiest) >
                budget.removal_wait_bytes
          : get_used_bytes() > budget.throttle_bytes;
  if (needs_removal && survey.unused_bytes > 0) {
    co_await wait_for_removal();
    co_return true;
  }
  if (is_compaction_due) co_await compact_segment(*survey.emptiest);
  co_return is_compaction_due;
}

Task<void> Compactor::wait_for_removal() {
  update_throttle(/*freed_bytes=*/0);
  const uint64_t initial_bytes = get_used_bytes();
  co_await checkpointer_.wait_for_checkpoint();
  // Segments that deletions emptied earn no credit from compaction.
  if (!std::exchange(has_compacted_, false)) {
    update_throttle(initial_bytes - std::min(initial_bytes, get_used_bytes()));
  }
}

Task<void> Compactor::merge_index() {
  RECKON_COUNT_EVENT("store_index_merged");
  update_throttle(/*freed_bytes=*/0);
  const Future<Result<void>> merge = compute_in_background(scheduler_, state_.index->begin_merge());
  const Result<void> merged = co_await merge;
  if (!merged) co_await wait_for_space_or_stop(scheduler_, merged.error());
  merged_checkpoint_count_ = state_.statistics.checkpoint_count;
  state_.segments.request_space_measurement();
}

Compactor::SegmentSurvey Compactor::survey_segments() {
  std::erase_if(damaged_segments_,
                [&](SegmentNumber number) { return state_.segments.get_live_bytes(number) == 0; });
  SegmentSurvey survey;
  double lowest_utilization = 1;
  const bool has_room_for_second_log =
      state_.segments.get_available_disk_bytes() > get_used_bytes();
  for (const auto& [number, segment] : checkpointer_.list_reclaimable_segments()) {
    if (segment.live_bytes == 0) {
      survey.unused_bytes += segment.size_bytes;
    } else if (exceeds_garbage_threshold(segment) && !damaged_segments_.contains(number) &&
               (!segment.is_retained || has_room_for_second_log)) {
      survey.garbage_bytes += segment.size_bytes - segment.live_bytes;
      const double utilization = static_cast<double>(segment.live_bytes) / segment.size_bytes;
      if (utilization < lowest_utilization) {
        lowest_utilization = utilization;
        survey.emptiest = number;
      }
    }
  }
  return survey;
}

bool Compactor::should_compact(const SegmentSurvey& survey, const SpaceBudget& budget) {
  if (get_used_bytes() - survey.unused_bytes <= budget.compaction_bytes ||
      survey.garbage_bytes <= budget.min_garbage_bytes) {
    return false;
  }
  // Copies that do not fit would block the log, and with it the deletions that free space.
  const uint64_t live_bytes = state_.segments.get_live_bytes(*survey.emptiest);
  // The copies from a damaged segment free nothing until its repair, which needs the log too.
  const uint64_t repair_bytes = damaged_segments_.empty() ? 0 : get_used_bytes() / 32;
  if (live_bytes + repair_bytes > state_.segments.get_available_disk_bytes()) {
    RECKON_COUNT_EVENT("store_compaction_lacked_space");
    request_check();
    return false;
  }
  return true;
}

Task<void> Compactor::compact_segment(SegmentNumber number) {
  const bool has_own_segment = co_await relocation_log_.open_segment(number);
  RecordRelocator relocator(scheduler_, state_, log_, has_own_segment ? &relocation_log_ : nullptr,
                            number);
  while (!relocator.is_finished()) {
    update_throttle(co_await relocator.relocate_next_records());
    // Other writers share the log, and wait behind the copies of at most two writes.
    if (!has_own_segment && log_.count_unrequested_bytes() >= kMinCopyWriteSize) {
      const auto previous_sync = std::exchange(last_step_sync_, log_.sync_records());
      if (previous_sync) co_await *previous_sync;
    }
    co_await sleep_for(scheduler_, 0s);
  }
  const bool is_complete = co_await relocator.finish_relocation();
  relocation_log_.close_segment();
  if (!is_complete) co_return;

  has_compacted_ = true;
  ++state_.statistics.compacted_segment_count;
  RECKON_COUNT_EVENT("store_segment_compacted");
  if (state_.segments.get_live_bytes(number) > 0) {
    RECKON_COUNT_EVENT("store_damaged_segment_kept");
    damaged_segments_.insert(number);
    // Only the index knows the keys of records whose headers are corrupt.
    scrubber_.request_scrub();
  }
}

Task<void> Compactor::remove_unused_segments() {
  while (survey_segments().unused_bytes > compute_space_budget(state_).removal_batch_bytes) {
    co_await checkpointer_.wait_for_checkpoint();
  }
  // A log that has shrunk would otherwise keep two large segments until writes fill them.
  while (!state_.segments.get_usage().is_full &&
         state_.segments.is_oversized(log_.get_active_segment())) {
    RECKON_COUNT_EVENT("store_oversized_segment_ended");
    log_.end_segment();
    co_await log_.sync_records();
    request_check();
  }
}

void Compactor::update_throttle(uint64_t freed_bytes) {
  const SpaceBudget budget = compute_space_budget(state_);
  const uint64_t used_bytes = get_used_bytes();
  is_reserve_exhausted_ = used_bytes > state_.segments.get_deletion_limit_bytes();
  if (used_bytes <= budget.throttle_bytes) return throttle_.stop_throttling();
  // After many deletions the use is far above the budget, and writers must still proceed.
  const uint64_t min_burst_bytes = state_.segments.choose_segment_size() / 2;
  throttle_.limit_credit(std::max(budget.removal_wait_bytes, used_bytes + min_burst_bytes) -
                         used_bytes);
  throttle_.add_credit(freed_bytes * kWriterSharePercent / 100);
}

}  // namespace reckon
