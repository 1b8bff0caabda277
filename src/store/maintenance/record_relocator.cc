#include "store/maintenance/record_relocator.h"

namespace reckon {
namespace {

// These bound the time for which one step occupies the loop.
constexpr uint64_t kStepSize = kMiB;
constexpr size_t kMaxStepRecordCount = 256;
// After a large record, a step reads only the next headers, and then the data if it is live.
constexpr uint64_t kLargeRecordSize = 256 * kKiB;
constexpr uint64_t kHeaderReadSize = 16 * kKiB;

}  // namespace

RecordRelocator::RecordRelocator(StoreState& state, SegmentLog& log, SegmentNumber number)
    : state_(state),
      log_(log),
      position_{number, 0},
      segment_size_(state.segments.get_segments().at(number).size_bytes),
      next_read_size_(kStepSize) {}

bool RecordRelocator::is_finished() const {
  return position_.offset + kRecordPrefixSize >= segment_size_ ||
         state_.segments.get_live_bytes(position_.segment) == 0;
}

Task<uint64_t> RecordRelocator::relocate_next_records() {
  const uint64_t start_offset = position_.offset;
  const uint64_t read_size = std::min(next_read_size_, segment_size_ - start_offset);
  const Bytes window = (co_await log_.read_range(position_, read_size)).value_or(Bytes());
  if (window.size() < read_size) {
    position_.offset = segment_size_;
    co_return 0;
  }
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
  co_return garbage_bytes;
}

std::vector<LocatedRecord> RecordRelocator::scan_headers(const Bytes& window) {
  std::vector<LocatedRecord> records;
  const uint64_t start_offset = position_.offset;
  uint64_t& offset = position_.offset;
  next_read_size_ = kStepSize;
  while (offset + kRecordPrefixSize <= start_offset + window.size() &&
         records.size() < kMaxStepRecordCount) {
    const Bytes input = window.slice(offset - start_offset);
    const auto location = state_.codec.decode_location(input.view(), position_);
    const bool is_within_segment = location && offset + location->get_size() <= segment_size_;
    if (is_within_segment && location->header_size > input.size()) {
      next_read_size_ = std::max<uint64_t>(location->header_size, kStepSize);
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
  return records;
}

Future<> RecordRelocator::prefetch_rows(std::vector<LocatedRecord>& records) {
  Future<> prefetched;
  const auto count_down = [remaining_count = std::make_shared<size_t>(records.size() + 1),
                           on_done = prefetched.get_callback()] {
    if (--*remaining_count == 0) on_done();
  };
  for (auto& [record, location] : records) {
    state_.objects.prefetch_row(*find_record_pg(record), find_record_object(record)->key,
                                count_down);
  }
  count_down();
  return prefetched;
}

bool RecordRelocator::is_live(LocatedRecord& record) {
  return state_.objects.check_liveness(*find_record_pg(record.record),
                                       find_record_object(record.record)->key, record.location);
}

uint64_t RecordRelocator::relocate_if_live(LocatedRecord& record, const Bytes& contents) {
  if (!is_live(record)) return 0;
  const PgId pg = *find_record_pg(record.record);
  StoredObject& object = *find_record_object(record.record);
  object.data = contents.slice(record.location.header_size, record.location.data_size);
  if (contents.size() < record.location.get_size() ||
      !RecordCodec::verify_blocks(contents.view(), 0, object.data.view())) {
    state_.objects.mark_corrupt(pg, object.key);
    return 0;
  }
  LogRecord copy = log_record::InsertCopy{pg, std::move(object)};
  const RecordLocation location = log_.append_relocation(copy);
  state_.replicas.apply_record(std::move(copy), location);
  state_.statistics.relocated_bytes += location.get_size();
  return location.get_size();
}

}  // namespace reckon
