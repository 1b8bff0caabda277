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
// For the padding of the repairs, and the checkpoint that removes a repaired segment.
constexpr uint64_t kRepairMarginBytes = 512 * kKiB;
// A verified segment is read twice, and each pass credits writers with a part of its garbage.
constexpr uint64_t kVerifiedPassCount = 2;
// The pause after the compaction of a cold segment, as a multiple of its duration.
constexpr int kColdPauseFactor = 3;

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
  required_bytes += rank.first + File::kSectorSize;
  if (source_segment_) required_bytes += state_.segments.get_live_bytes(*source_segment_);
  for (const auto& [other, intact_bytes] : damaged_segments_) {
    const uint64_t live_bytes = state_.segments.get_live_bytes(other);
    if (std::pair(live_bytes, other) < rank && live_bytes > intact_bytes) {
      required_bytes += live_bytes - intact_bytes + File::kSectorSize;
    }
  }
  return required_bytes <= state_.segments.get_limits().available_disk_bytes;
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
  state_.segments.set_spare_limits(budget.spare_limits);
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
  if (is_compaction_due) {
    co_await compact_segment(*survey.emptiest);
    co_return true;
  }
  if (cold_timer_.is_running()) co_return false;
  if (survey.garbage_bytes > budget.cold_garbage_bytes) {
    if (co_await reclaim_cold_segment()) co_return true;
  }
  if (!std::exchange(has_compacted_cold_segment_, false) || survey.unused_bytes == 0) {
    co_return false;
  }
  co_await wait_for_removal();
  co_return true;
}

Task<bool> Compactor::reclaim_cold_segment() {
  auto segments = checkpointer_.list_reclaimable_segments();
  std::erase_if(segments, [&](const auto& entry) {
    return entry.second.live_bytes == 0 || entry.second.is_retained ||
           is_awaiting_repair(entry.first) || !has_room_for_copies(entry.first);
  });
  const MonotonicTime start_time = scheduler_.get_time();
  const std::optional<SegmentNumber> number = cold_segments_.select_segment(segments, start_time);
  Duration pause = ColdSegments::kMinStableTime / 4;
  if (number) {
    RECKON_COUNT_EVENT("store_cold_segment_selected");
    co_await compact_segment(*number);
    has_compacted_cold_segment_ = true;
    pause = kColdPauseFactor * (scheduler_.get_time() - start_time);
  }
  if (cold_segments_.has_candidates()) schedule_cold_check(pause);
  co_return number.has_value();
}

// A cold segment can wait, and would compete with a scrub for the disk.
void Compactor::schedule_cold_check(Duration delay) {
  cold_timer_.start(delay, [this] {
    if (scrubber_.is_running()) return schedule_cold_check(ColdSegments::kMinStableTime);
    request_check();
  });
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
  std::erase_if(damaged_segments_, [&](const auto& entry) {
    return state_.segments.get_live_bytes(entry.first) == 0;
  });
  SegmentSurvey survey;
  std::pair<bool, double> lowest_rank(true, 1);
  const bool has_room_for_second_log =
      state_.segments.get_limits().available_disk_bytes > get_used_bytes();
  for (const auto& [number, segment] : checkpointer_.list_reclaimable_segments()) {
    if (segment.live_bytes == 0) {
      survey.unused_bytes += segment.size_bytes;
    } else if (exceeds_garbage_threshold(segment) && !is_awaiting_repair(number) &&
               (!segment.is_retained || has_room_for_second_log)) {
      survey.garbage_bytes += segment.size_bytes - segment.live_bytes;
      const std::pair rank(prefers_intact_segment_ && damaged_segments_.contains(number),
                           static_cast<double>(segment.live_bytes) / segment.size_bytes);
      if (rank < lowest_rank && has_room_for_copies(number)) {
        lowest_rank = rank;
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
  if (!survey.emptiest) {
    RECKON_COUNT_EVENT("store_compaction_lacked_space");
    request_check();
    return false;
  }
  return true;
}

// Copies that do not fit would block the log, and with it the deletions that free space.
bool Compactor::has_room_for_copies(SegmentNumber number) const {
  return state_.segments.get_live_bytes(number) <=
         state_.segments.get_limits().available_disk_bytes;
}

bool Compactor::is_awaiting_repair(SegmentNumber number) const {
  const auto position = damaged_segments_.find(number);
  return position != damaged_segments_.end() &&
         state_.segments.get_live_bytes(number) > position->second;
}

void Compactor::record_damage(SegmentNumber number, uint64_t intact_bytes) {
  RECKON_COUNT_EVENT("store_damaged_segment_kept");
  // Further copies would exceed `intact_bytes`.
  relocation_log_.end_segment(number);
  // Only the index knows the keys of records whose headers are corrupt.
  if (damaged_segments_.insert_or_assign(number, intact_bytes).second) scrubber_.request_scrub();
}

Task<bool> Compactor::verify_segment(SegmentNumber number) {
  RecordRelocator verifier(scheduler_, state_, log_, /*relocation_log=*/nullptr, number,
                           RecordRelocator::Mode::VerifyOnly);
  while (!verifier.is_finished()) {
    update_throttle(co_await verifier.relocate_next_records() / kVerifiedPassCount);
    co_await sleep_for(scheduler_, 0s);
  }
  const bool is_intact = !verifier.has_found_corrupt_data() &&
                         state_.segments.get_live_bytes(number) <= verifier.get_intact_bytes();
  if (is_intact) {
    damaged_segments_.erase(number);
  } else {
    record_damage(number, verifier.get_intact_bytes());
  }
  prefers_intact_segment_ = !is_intact;
  co_return is_intact;
}

Task<void> Compactor::compact_segment(SegmentNumber number) {
  // The copies from a damaged segment free nothing until its repair, which needs space too and may
  // never come. So they must not fill the store, and must not accumulate.
  const bool needs_verification =
      !damaged_segments_.empty() || get_used_bytes() + state_.segments.get_live_bytes(number) >
                                        state_.segments.get_limits().usable_bytes;
  if (needs_verification) {
    const bool is_intact = co_await verify_segment(number);
    if (!is_intact || !has_room_for_copies(number)) co_return;
  }
  source_segment_ = number;
  const bool has_own_segment = co_await relocation_log_.open_segment(number);
  RecordRelocator relocator(scheduler_, state_, log_, has_own_segment ? &relocation_log_ : nullptr,
                            number, RecordRelocator::Mode::Copy);
  while (!relocator.is_finished()) {
    const uint64_t garbage_bytes = co_await relocator.relocate_next_records();
    update_throttle(needs_verification ? garbage_bytes / kVerifiedPassCount : garbage_bytes);
    // Other writers share the log, and wait behind the copies of at most two writes.
    if (!has_own_segment && log_.count_unrequested_bytes() >= kMinCopyWriteSize) {
      const auto previous_sync = std::exchange(last_step_sync_, log_.sync_records());
      if (previous_sync) co_await *previous_sync;
    }
    co_await sleep_for(scheduler_, 0s);
  }
  const bool is_complete = co_await relocator.finish_relocation();
  relocation_log_.close_segment();
  source_segment_.reset();
  if (!is_complete) co_return;

  has_compacted_ = true;
  ++state_.statistics.compacted_segment_count;
  RECKON_COUNT_EVENT("store_segment_compacted");
  if (state_.segments.get_live_bytes(number) > 0) record_damage(number, /*intact_bytes=*/0);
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
  state_.segments.set_spare_limits(budget.spare_limits);
  is_reserve_exhausted_ = state_.segments.get_limits().is_deletion_reserve_exhausted();
  if (used_bytes <= budget.throttle_bytes) return throttle_.stop_throttling();
  // After many deletions the use is far above the budget, and writers must still proceed.
  const uint64_t min_burst_bytes = state_.segments.choose_segment_size() / 2;
  throttle_.limit_credit(std::max(budget.removal_wait_bytes, used_bytes + min_burst_bytes) -
                         used_bytes);
  throttle_.add_credit(freed_bytes * kWriterSharePercent / 100);
}

}  // namespace reckon
