#include "store/maintenance/record_relocator.h"

namespace reckon {
namespace {

// These bound the time for which one step occupies the loop.
constexpr uint64_t kStepSize = kMiB;
constexpr size_t kMaxStepRecordCount = 256;
// Bounds the memory for the copies of tiny objects.
constexpr size_t kMaxWriteRecordCount = 4096;
// After a large record, a step reads only the next headers, and then the data if it is live.
constexpr uint64_t kLargeRecordSize = 256 * kKiB;
constexpr uint64_t kHeaderReadSize = 16 * kKiB;

}  // namespace

RecordRelocator::RecordRelocator(Scheduler& scheduler, StoreState& state, SegmentLog& log,
                                 RelocationLog* relocation_log, SegmentNumber number, Mode mode)
    : scheduler_(scheduler),
      state_(state),
      log_(log),
      relocation_log_(relocation_log),
      mode_(mode),
      position_{number, 0},
      segment_size_(state.segments.get_size_bytes(number)),
      next_read_size_(kStepSize),
      uncharged_padding_bytes_(relocation_log == nullptr ? 0 : File::kSectorSize) {}

bool RecordRelocator::is_finished() const {
  return has_failed_write_ || position_.offset + kRecordPrefixSize >= segment_size_ ||
         state_.segments.get_live_bytes(position_.segment) == 0;
}

Future<> RecordRelocator::prefetch_rows(auto&& records) {
  Future<> prefetched;
  const auto count_down = [remaining_count = std::make_shared<size_t>(records.size() + 1),
                           on_done = prefetched.get_callback()] {
    if (--*remaining_count == 0) on_done();
  };
  for (auto& [record, location] : records) {
    const PgId pg = *find_record_pg(record);
    const std::string& key = find_record_object(record)->key;
    if (state_.objects.has_location(pg, key, location).has_value()) {
      count_down();
    } else {
      state_.objects.prefetch_row(pg, key, count_down);
    }
  }
  count_down();
  return prefetched;
}

Task<uint64_t> RecordRelocator::relocate_next_records() {
  const uint64_t start_offset = position_.offset;
  const uint64_t read_size = std::min(next_read_size_, segment_size_ - start_offset);
  const Bytes window = (co_await log_.read_range(position_, read_size)).value_or(Bytes());
  // A file is shorter than its segment if its preallocation or a write has failed.
  if (window.size() < read_size) segment_size_ = start_offset + window.size();
  std::vector<LocatedRecord> records = scan_headers(window);
  co_await prefetch_rows(records);

  uint64_t garbage_bytes = position_.offset - start_offset;
  for (LocatedRecord& record : records) {
    const RecordLocation location = record.location;
    Bytes contents = window.slice(location.position.offset - start_offset);
    if (contents.size() < location.get_size() && is_live(record)) {
      contents =
          (co_await log_.read_range(location.position, location.get_size())).value_or(Bytes());
    }
    garbage_bytes -= relocate_if_live(record, contents);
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
  for (size_t index = 0; index < copies.size(); index += kMaxStepRecordCount) {
    if (index > 0) co_await sleep_for(scheduler_, 0s);
    const auto step =
        std::span(copies).subspan(index, std::min(kMaxStepRecordCount, copies.size() - index));
    co_await prefetch_rows(step | std::views::transform(&PendingCopy::original));
    for (auto& [original, location] : step) {
      if (!is_live(original)) continue;
      apply_copy(std::move(original), location);
      state_.unsaved_relocation_segments.insert({position_.segment, location.position.segment});
    }
  }
  co_return true;
}

std::vector<LocatedRecord> RecordRelocator::scan_headers(const Bytes& window) {
  std::vector<LocatedRecord> records;
  const uint64_t start_offset = position_.offset;
  uint64_t& offset = position_.offset;
  next_read_size_ = kStepSize;
  uint64_t next_header_size = 0;
  while (offset + kRecordPrefixSize <= start_offset + window.size() &&
         records.size() < kMaxStepRecordCount) {
    const Bytes input = window.slice(offset - start_offset);
    const auto location = state_.codec.decode_location(input.view(), position_);
    const bool is_within_segment = location && offset + location->get_size() <= segment_size_;
    if (is_within_segment && location->header_size > input.size()) {
      next_header_size = location->header_size;
      break;
    }
    auto record = is_within_segment ? state_.codec.decode_header(input, position_) : std::nullopt;
    if (!record) {
      ++offset;
      offset += state_.codec.find_next_prefix(input.view().substr(1), position_);
      continue;
    }
    const LogPosition next = record->get_next_position();
    offset = next.segment == position_.segment ? next.offset : segment_size_;
    if (record->location.data_size >= kLargeRecordSize) next_read_size_ = kHeaderReadSize;
    const StoredObject* const object = find_record_object(record->record);
    if (object != nullptr && object->info.exists()) records.push_back(std::move(*record));
  }
  // The next window has room for about kMaxStepRecordCount records, so that little is read twice.
  if (next_read_size_ == kStepSize && !records.empty()) {
    next_read_size_ = std::clamp((offset - start_offset) * kMaxStepRecordCount / records.size(),
                                 kHeaderReadSize, kStepSize);
  }
  next_read_size_ = std::max(next_read_size_, next_header_size);
  return records;
}

bool RecordRelocator::is_live(LocatedRecord& record) {
  return state_.objects.check_liveness(*find_record_pg(record.record),
                                       find_record_object(record.record)->key, record.location);
}

void RecordRelocator::apply_copy(LocatedRecord original, const RecordLocation& location) {
  state_.objects.cache_row(*find_record_pg(original.record), *find_record_object(original.record),
                           original.location);
  state_.replicas.apply_record(std::move(original.record), location);
}

uint64_t RecordRelocator::relocate_if_live(LocatedRecord& record, const Bytes& contents) {
  if (!is_live(record)) return 0;
  const PgId pg = *find_record_pg(record.record);
  StoredObject& object = *find_record_object(record.record);
  object.data = contents.slice(record.location.header_size, record.location.data_size);
  if (contents.size() < record.location.get_size() ||
      !RecordCodec::verify_blocks(contents.view(), 0, object.data.view())) {
    state_.objects.mark_corrupt(pg, object.key);
    has_found_corrupt_data_ = true;
    return 0;
  }
  intact_bytes_ += record.location.get_size();
  if (mode_ == Mode::VerifyOnly) return record.location.get_size();
  LogRecord copy = log_record::InsertCopy{pg, std::move(object)};
  RecordLocation location;
  if (relocation_log_ == nullptr) {
    location = log_.append_relocation(copy);
    apply_copy({std::move(copy), record.location}, location);
  } else {
    StoredObject& copied = *find_record_object(copy);
    const Bytes data = std::exchange(copied.data, {});
    location = relocation_log_->append_record(copy, data.view());
    copied.metadata = {};
    pending_copies_.push_back({{std::move(copy), record.location}, location});
  }
  state_.statistics.relocated_bytes += location.get_size();
  return location.get_size();
}

}  // namespace reckon
