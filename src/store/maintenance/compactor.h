#pragma once

#include "store/log/relocation_log.h"
#include "store/log/write_throttle.h"
#include "store/maintenance/checkpoint.h"
#include "store/maintenance/cold_segments.h"
#include "store/maintenance/scrubber.h"
#include "store/maintenance/space_budget.h"

namespace reckon {

// Keeps the store within its SpaceBudget. Relocates the live records of the emptiest
// segments, has checkpoints remove those segments, and throttles writers if it falls behind.
class Compactor {
 public:
  Compactor(Scheduler& scheduler, StoreState& state, SegmentLog& log, Checkpointer& checkpointer,
            Scrubber& scrubber, WriteThrottle& throttle);

  // Call after a change that may have left garbage. Checks are rate-limited unless the log grows.
  void request_check();
  bool is_over_budget() const { return admission_bytes_ && get_used_bytes() > *admission_bytes_; }
  // Returns the space to charge for a record beyond its size. Once deletes have used up their
  // reserve, that is the worst case for its padding, summary and index rows.
  uint64_t get_record_overhead_bytes() const {
    return is_reserve_exhausted_ ? File::kSectorSize : 0;
  }
  // Returns whether corrupt records keep the segment, and copies of its live records fit on the
  // disk.
  bool can_repair_segment(SegmentNumber number) const;

 private:
  struct SegmentSurvey {
    // Among the segments that are worth compacting, and whose copies fit on the disk.
    std::optional<SegmentNumber> emptiest;
    uint64_t garbage_bytes = 0;
    // The size of the segments that await removal.
    uint64_t unused_bytes = 0;
  };

  Task<void> run_check();
  // Returns false if there was nothing to do.
  Task<bool> reclaim_space();
  // Returns false if there was nothing to do.
  Task<bool> reclaim_cold_segment();
  void schedule_cold_check(Duration delay);
  // Waits for a checkpoint to remove the unused segments.
  Task<void> wait_for_removal();
  Task<void> merge_index();
  SegmentSurvey survey_segments();
  bool should_compact(const SegmentSurvey& survey, const SpaceBudget& budget);
  bool has_room_for_copies(SegmentNumber number) const;
  // Returns whether the segment certainly still has one of the corrupt records that were found.
  bool is_awaiting_repair(SegmentNumber number) const;
  void record_damage(SegmentNumber number, uint64_t intact_bytes);
  // Reads the live records of the segment, and returns whether all are intact.
  Task<bool> verify_segment(SegmentNumber number);
  Task<void> compact_segment(SegmentNumber number);
  Task<void> remove_unused_segments();
  // Starts or stops throttling, and gives writers their share of `freed_bytes`.
  void update_throttle(uint64_t freed_bytes);
  uint64_t get_used_bytes() const { return state_.segments.get_usage().used_bytes; }

  Scheduler& scheduler_;
  StoreState& state_;
  SegmentLog& log_;
  RelocationLog relocation_log_;
  Checkpointer& checkpointer_;
  Scrubber& scrubber_;
  WriteThrottle& throttle_;
  // Segments in which corrupt records were found, which stay until they are replaced. The value is
  // an upper bound on the size of the other live records.
  std::map<SegmentNumber, uint64_t> damaged_segments_;
  // Set after a failed verification, so that repeated ones cannot starve the intact segments.
  bool prefers_intact_segment_ = false;
  // The segment whose records are being copied.
  std::optional<SegmentNumber> source_segment_;
  // From the last budget. Unset if there is too little garbage to reclaim.
  std::optional<uint64_t> admission_bytes_;
  // SpaceLimits::is_deletion_reserve_exhausted() at the last update.
  bool is_reserve_exhausted_ = false;
  // Whether a segment was compacted since the last wait_for_removal().
  bool has_compacted_ = false;
  // StoreStatistics::checkpoint_count at the last merge. Only a checkpoint justifies another.
  std::optional<uint64_t> merged_checkpoint_count_;
  // The disk use at the last request_check().
  uint64_t last_used_bytes_ = 0;
  // Ends the pause between two checks.
  Future<> check_due_;
  // Completes when the copies of the last step are durable.
  std::optional<Future<>> last_step_sync_;
  ColdSegments cold_segments_;
  // While it runs, no cold segment is sought.
  Timer cold_timer_{scheduler_};
  // Whether a cold segment was compacted that may still await its removal.
  bool has_compacted_cold_segment_ = false;
  LifetimeGuard guard_;
  OnDemandTask task_;
  OnDemandTask removal_task_;
};

}  // namespace reckon
