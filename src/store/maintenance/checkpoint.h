#pragma once

#include "store/log/segment_log.h"
#include "store/store_state.h"

namespace reckon {

// The value of the row in IndexTable::Checkpoint.
struct Checkpoint {
  static constexpr size_t kVersion1FieldCount = 5;
  // The index reflects exactly the records before this position.
  LogPosition position;
  std::map<SegmentNumber, uint64_t> live_bytes;
  ObjectIndex::State objects;
  ReplicaTable::State replicas;
  ScrubProgress scrub;
  // False if release 0.1 or 0.2 wrote the checkpoint, also after a downgrade. See
  // verify_index_rows().
  bool has_verified_rows = false;
  // See SegmentTable::get_relocation_segment_count().
  uint64_t relocation_segment_count = 0;
  // These two need feature level 5.
  LocationTable::State locations;
  ShardIndex::State shards;
};

std::map<SegmentNumber, uint64_t> list_live_bytes(const SegmentTable& segments);

// Returns the first segment that a replay reads after a checkpoint of `state` at `position`.
SegmentNumber find_first_replayed_segment(const StoreState& state, LogPosition position);

// Captures `state`, which reflects the log up to `position`. The log must be durable up to there
// before the returned function is called. See Index::begin_checkpoint().
Index::BlockingWork begin_checkpoint(StoreState& state, LogPosition position);

// Writes checkpoints, and removes the segments that a checkpoint has made unnecessary.
class Checkpointer {
 public:
  Checkpointer(Scheduler& scheduler, StoreState& state, SegmentLog& log);

  // Starts a checkpoint if a checkpoint interval has passed. If the preceding one is still being
  // written, pauses the log instead, which bounds memory use and replay time.
  void check_interval();
  void request_checkpoint() { task_.request_run(); }
  bool is_running() const { return is_running_; }
  // Requests a checkpoint unless one is running, and completes once it has removed its unused
  // segments.
  Future<> wait_for_checkpoint();

  // Returns the complete segments that hold no pending or staged entry.
  std::vector<std::pair<SegmentNumber, Segment>> list_reclaimable_segments() const;

 private:
  std::vector<SegmentNumber> list_unused_segments() const;
  Task<void> write_checkpoint();
  // Returns whether a start from the last checkpoint would not need the unused segment `number`.
  bool is_removable_early(SegmentNumber number) const;
  // Frees space while a checkpoint does not fit. Removes such segments of `unused_segments` from
  // the disk and from that list. The changes that emptied them must be durable.
  Task<void> remove_segments_early(std::vector<SegmentNumber>& unused_segments);

  Scheduler& scheduler_;
  StoreState& state_;
  SegmentLog& log_;
  // The length of the log when the last checkpoint began.
  LogLength checkpoint_length_;
  // StoreState::unsaved_relocation_segments when the running checkpoint began.
  std::set<SegmentNumber> captured_relocation_segments_;
  bool is_running_ = false;
  bool is_writing_index_ = false;
  std::vector<Callback<>> waiters_;
  OnDemandTask task_;
};

}  // namespace reckon
