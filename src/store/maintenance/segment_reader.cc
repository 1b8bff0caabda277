#include "store/maintenance/segment_reader.h"

namespace reckon {
namespace {

// After a large record, a step reads only the next headers, and then the data if it is live.
constexpr uint64_t kLargeRecordSize = 256 * kKiB;
constexpr uint64_t kHeaderReadSize = 16 * kKiB;

}  // namespace

Task<std::vector<LocatedRecord>> SegmentReader::read_step() {
  window_offset_ = position_.offset;
  const uint64_t read_size = std::min(next_read_size_, end_offset_ - window_offset_);
  window_ = (co_await log_.read_range(position_, read_size, source_)).value_or(Bytes());
  // A file is shorter than its segment if its preallocation or a write has failed.
  if (window_.size() < read_size) end_offset_ = window_offset_ + window_.size();
  std::vector<LocatedRecord> records = scan_headers();
  co_await prefetch_liveness(state_.rows, records);
  co_return records;
}

std::vector<LocatedRecord> SegmentReader::scan_headers() {
  std::vector<LocatedRecord> records;
  uint64_t& offset = position_.offset;
  bool has_large_record = false;
  uint64_t next_header_size = 0;
  while (offset + kRecordPrefixSize <= window_offset_ + window_.size() &&
         records.size() < kMaxStepRecordCount) {
    const Bytes input = window_.slice(offset - window_offset_);
    const auto location = state_.codec.decode_location(input.view(), position_);
    const bool is_within_segment = location && offset + location->get_size() <= end_offset_;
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
    offset = next.segment == position_.segment ? next.offset : end_offset_;
    has_large_record |= record->location.data_size >= kLargeRecordSize;
    const StoredObject* const object = find_record_object(record->record);
    if (object != nullptr && object->info.exists()) records.push_back(std::move(*record));
  }
  // The next window has room for about kMaxStepRecordCount records, so that little is read twice.
  const uint64_t fitted_size =
      records.empty() ? kStepSize
                      : (offset - window_offset_) * kMaxStepRecordCount / records.size();
  next_read_size_ = std::max(
      next_header_size, std::clamp(has_large_record ? 0 : fitted_size, kHeaderReadSize, kStepSize));
  return records;
}

std::optional<Bytes> SegmentReader::find_contents(const RecordLocation& location) const {
  Bytes contents = window_.slice(location.position.offset - window_offset_, location.get_size());
  if (contents.size() < location.get_size()) return std::nullopt;
  return contents;
}

Task<Bytes> SegmentReader::read_contents(RecordLocation location) {
  const Future<Result<Bytes>> read =
      log_.read_range(location.position, location.get_size(), source_);
  co_return (co_await read).value_or(Bytes());
}

std::optional<Bytes> verify_record_data(const Bytes& contents, const RecordLocation& location) {
  Bytes data = contents.slice(location.header_size, location.data_size);
  if (contents.size() < location.get_size() ||
      !RecordCodec::verify_blocks(contents.view(), 0, data.view())) {
    return std::nullopt;
  }
  return data;
}

}  // namespace reckon
