#include "store/maintenance/checkpoint.h"

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "store/index/index_key.h"
#include "store/store_files.h"

namespace reckon {
namespace {

Result<void> report_unsaved_index(FileSystem& file_system, uint64_t required_bytes) {
  const Result<DiskSpace> space = file_system.get_space();
  RECKON_RETURN_IF_ERROR(space);
  if (space->available_bytes >= required_bytes) {
    return make_error(ErrorCode::Corrupt, "the disk now has room to replace the damaged index");
  }
  return make_error(ErrorCode::NoSpace, "saving the rebuilt index needs {} free bytes, but has {}",
                    required_bytes, space->available_bytes);
}

}  // namespace

std::map<SegmentNumber, uint64_t> list_live_bytes(const SegmentTable& segments) {
  std::map<SegmentNumber, uint64_t> live_bytes;
  for (const auto& [number, segment] : segments.get_segments()) {
    if (segment.live_bytes > 0) live_bytes[number] = segment.live_bytes;
  }
  return live_bytes;
}

SegmentNumber find_first_replayed_segment(const StoreState& state, LogPosition position) {
  std::set<SegmentNumber> numbers = state.replicas.list_pinned_segments();
  numbers.insert(position.segment);
  return *numbers.begin();
}

Index::BlockingWork begin_checkpoint(StoreState& state, LogPosition position) {
  if (state.rebuild_space_bytes) {
    return std::bind_front(report_unsaved_index, std::ref(state.file_system),
                           *state.rebuild_space_bytes);
  }
  Checkpoint checkpoint{.position = position,
                        .live_bytes = list_live_bytes(state.segments),
                        .objects = state.objects.get_state(),
                        .replicas = state.replicas.save_state(),
                        .scrub = state.scrub,
                        .has_verified_rows = true,
                        .relocation_segment_count = state.segments.get_relocation_segment_count(),
                        .locations = state.locations.save_state(),
                        .shards = state.shards.get_state()};
  state.index->put_value(IndexKey(IndexTable::Checkpoint), encode_stored(checkpoint).view());
  return state.index->begin_checkpoint();
}

Checkpointer::Checkpointer(Scheduler& scheduler, StoreState& state, SegmentLog& log)
    : scheduler_(scheduler),
      state_(state),
      log_(log),
      task_(scheduler, [this] { return write_checkpoint(); }) {
  if (state.has_unsaved_repairs) request_checkpoint();
}

void Checkpointer::check_interval() {
  const LogLength length = log_.get_length();
  const uint64_t byte_count = length.byte_count - checkpoint_length_.byte_count;
  const uint64_t change_count =
      length.record_count - checkpoint_length_.record_count + state_.index->get_change_count();
  if (byte_count < state_.options.checkpoint_interval_bytes &&
      change_count < state_.options.checkpoint_interval_changes) {
    return;
  }
  if (is_writing_index_) log_.set_paused(true);
  request_checkpoint();
}

std::vector<std::pair<SegmentNumber, Segment>> Checkpointer::list_reclaimable_segments() const {
  const std::set<SegmentNumber> pinned = state_.replicas.list_pinned_segments();
  std::vector<std::pair<SegmentNumber, Segment>> segments;
  for (const auto& [number, segment] : state_.segments.get_segments()) {
    const bool is_complete = is_relocation_segment(number)
                                 ? number != state_.open_relocation_segment
                                 : number < log_.get_active_segment();
    if (is_complete && !pinned.contains(number)) segments.emplace_back(number, segment);
  }
  return segments;
}

Future<> Checkpointer::wait_for_checkpoint() {
  Future<> finished;
  waiters_.emplace_back(finished.get_callback());
  if (!is_running_) request_checkpoint();
  return finished;
}

std::vector<SegmentNumber> Checkpointer::list_unused_segments() const {
  std::vector<SegmentNumber> numbers;
  for (const auto& [number, segment] : list_reclaimable_segments()) {
    if (segment.live_bytes == 0) numbers.push_back(number);
  }
  return numbers;
}

bool Checkpointer::is_removable_early(SegmentNumber number) const {
  if (captured_relocation_segments_.contains(number) ||
      state_.unsaved_relocation_segments.contains(number) ||
      state_.rebuild_source_segments.contains(number)) {
    return false;
  }
  return is_relocation_segment(number) ? state_.first_replayed_segment > 0
                                       : number < state_.first_replayed_segment;
}

Task<void> Checkpointer::remove_segments_early(std::vector<SegmentNumber>& unused_segments) {
  const auto is_removable = std::bind_front(&Checkpointer::is_removable_early, this);
  std::vector<SegmentNumber> numbers;
  std::ranges::copy_if(unused_segments, std::back_inserter(numbers), is_removable);
  if (numbers.empty()) co_return;
  RECKON_COUNT_EVENT("store_segments_removed_early");
  std::erase_if(unused_segments, is_removable);
  co_await state_.segments.remove_segments(std::move(numbers));
}

Task<void> Checkpointer::write_checkpoint() {
  is_running_ = true;
  std::vector<SegmentNumber> unused_segments = list_unused_segments();
  captured_relocation_segments_ = std::exchange(state_.unsaved_relocation_segments, {});
  checkpoint_length_ = log_.get_length();
  const LogPosition position = log_.end_batch();
  const SegmentNumber first_replayed_segment = find_first_replayed_segment(state_, position);
  const auto write_index =
      std::make_shared<Index::BlockingWork>(begin_checkpoint(state_, position));
  co_await log_.sync_records();

  is_writing_index_ = true;
  while (true) {
    const Result<void> written =
        co_await compute_in_background(scheduler_, [write_index] { return (*write_index)(); });
    if (written) break;
    // Deletes must proceed on a full disk. Puts are refused, so the index stays bounded.
    is_writing_index_ = false;
    log_.set_paused(false);
    state_.segments.request_space_measurement();
    if (written.error().code == ErrorCode::NoSpace) co_await remove_segments_early(unused_segments);
    co_await wait_for_space_or_stop(scheduler_, written.error());
    std::vector<SegmentNumber> later_segments = list_unused_segments();
    if (std::ranges::any_of(later_segments,
                            std::bind_front(&Checkpointer::is_removable_early, this))) {
      co_await log_.sync_records();
      co_await remove_segments_early(later_segments);
    }
  }
  state_.first_replayed_segment = first_replayed_segment;
  is_writing_index_ = false;
  log_.set_paused(false);
  state_.index->finish_checkpoint();
  ++state_.statistics.checkpoint_count;
  // Freeing the captured rows takes milliseconds.
  scheduler_.run_in_background([write_index] { *write_index = nullptr; }, [] {});

  if (!unused_segments.empty()) {
    // `node extract` of an earlier release takes the old records in a reused file for damage.
    const bool keeps_spares = co_await has_feature_level(
        scheduler_, state_.file_system, state_.feature_level, kRelease05FeatureLevel);
    co_await state_.segments.remove_segments(std::move(unused_segments), keeps_spares);
  }
  is_running_ = false;
  for (Callback<>& on_finished : std::exchange(waiters_, {})) on_finished();
}

}  // namespace reckon
