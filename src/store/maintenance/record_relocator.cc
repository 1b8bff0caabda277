#include "store/maintenance/record_relocator.h"

namespace reckon {
namespace {

// Bounds the memory for the copies of tiny objects.
constexpr size_t kMaxWriteRecordCount = 4096;

}  // namespace

RecordRelocator::RecordRelocator(Scheduler& scheduler, StoreState& state, SegmentLog& log,
                                 RelocationLog* relocation_log, SegmentNumber number, Mode mode)
    : scheduler_(scheduler),
      state_(state),
      log_(log),
      relocation_log_(relocation_log),
      mode_(mode),
      number_(number),
      reader_(state, log, number, state.segments.get_size_bytes(number), ReadSource::PageCache),
      uncharged_padding_bytes_(relocation_log == nullptr ? 0 : File::kSectorSize) {}

bool RecordRelocator::is_finished() const {
  return has_failed_write_ || reader_.is_finished() || state_.segments.get_live_bytes(number_) == 0;
}

Task<uint64_t> RecordRelocator::relocate_next_records() {
  const uint64_t start_offset = reader_.get_position().offset;
  std::vector<LocatedRecord> records = co_await reader_.read_step();
  uint64_t garbage_bytes = reader_.get_position().offset - start_offset;
  for (LocatedRecord& record : records) {
    std::optional<Bytes> contents = reader_.find_contents(record.location);
    if (!contents && state_.rows.check_liveness(record)) {
      contents = co_await reader_.read_contents(record.location);
    }
    if (contents) garbage_bytes -= relocate_if_live(record, *contents);
  }
  if (relocation_log_ != nullptr &&
      (relocation_log_->is_buffer_full() || pending_copies_.size() >= kMaxWriteRecordCount)) {
    co_await start_write();
  }
  const uint64_t offset_bytes = std::min(garbage_bytes, uncharged_padding_bytes_);
  uncharged_padding_bytes_ -= offset_bytes;
  co_return garbage_bytes - offset_bytes;
}

Task<bool> RecordRelocator::finish_relocation() {
  co_await start_write();
  co_return last_write_ ? co_await *last_write_ : !has_failed_write_;
}

Task<void> RecordRelocator::start_write() {
  if (const auto write = std::exchange(last_write_, {})) has_failed_write_ = !co_await *write;
  if (has_failed_write_ || pending_copies_.empty()) co_return;
  last_write_ = start_task(tasks_, write_copies(std::exchange(pending_copies_, {})));
}

Task<bool> RecordRelocator::write_copies(std::vector<PendingCopy> copies) {
  if (!co_await relocation_log_->write_records()) co_return false;
  constexpr size_t kStepCount = SegmentReader::kMaxStepRecordCount;
  for (size_t index = 0; index < copies.size(); index += kStepCount) {
    if (index > 0) co_await sleep_for(scheduler_, 0s);
    const auto step = std::span(copies).subspan(index, std::min(kStepCount, copies.size() - index));
    co_await prefetch_liveness(state_.rows, step | std::views::transform(&PendingCopy::original));
    for (auto& [original, location] : step) {
      if (!state_.rows.check_liveness(original)) continue;
      state_.rows.move_row(original, location);
      state_.unsaved_relocation_segments.insert({number_, location.position.segment});
    }
  }
  co_return true;
}

uint64_t RecordRelocator::relocate_if_live(LocatedRecord& record, const Bytes& contents) {
  if (!state_.rows.check_liveness(record)) return 0;
  const std::optional<Bytes> data = verify_record_data(contents, record.location);
  if (!data) {
    state_.rows.cache_row(record);
    state_.rows.mark_corrupt(record);
    has_found_corrupt_data_ = true;
    return 0;
  }
  intact_bytes_ += record.location.get_size();
  if (mode_ == Mode::VerifyOnly) return record.location.get_size();
  const PgId original_pg = *find_record_pg(record.record);
  // The replay of a copy with the id of a split pg would create that pg again.
  const PgId pg = state_.rows.resolve_pg(record.record);
  if (auto* const shard = std::get_if<log_record::InsertShard>(&record.record)) {
    shard->pg = pg;
  } else {
    record.record = log_record::InsertCopy{pg, std::move(*find_record_object(record.record))};
  }
  StoredObject& object = *find_record_object(record.record);
  RecordLocation location;
  if (relocation_log_ == nullptr) {
    object.data = *data;
    location = log_.append_relocation(record.record);
    state_.rows.move_row(record, location);
  } else {
    location = relocation_log_->append_record(record.record, data->view());
    object.metadata = {};
    // If the child is dropped meanwhile, only the original id leads to a row that has not migrated.
    if (auto* const shard = std::get_if<log_record::InsertShard>(&record.record)) {
      shard->pg = original_pg;
    }
    pending_copies_.push_back({std::move(record), location});
  }
  state_.statistics.relocated_bytes += location.get_size();
  return location.get_size();
}

}  // namespace reckon
