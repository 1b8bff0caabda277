#include "store/compactor.h"

#include "common/event_counter.h"

namespace reckon {
namespace {

constexpr Duration kCheckInterval = 50ms;
// Unless the store is full, garbage may reach this fraction of the live bytes plus this many of the
// smallest segments.
constexpr uint64_t kGarbageDivisor = 5;
constexpr uint64_t kToleratedSegmentCount = 2;
// Each byte that other callers append allows this many bytes to be scanned at full speed, so that
// compaction keeps up with any write rate. Without credit, each step waits for the disk.
constexpr uint64_t kScanRatio = 6;
constexpr uint64_t kMaxCreditBytes = 256 * kMiB;
// These bound the time for which one step occupies the loop.
constexpr uint64_t kStepSize = kMiB;
constexpr size_t kMaxStepRecordCount = 256;

// The gain must exceed the padding that the copies add, or compaction would never end.
bool is_worth_compacting(const Segment& segment) {
  return segment.live_bytes + segment.size_bytes / 16 + 3 * kSectorSize < segment.size_bytes;
}

}  // namespace

Compactor::Compactor(Scheduler& scheduler, StoreState& state, SegmentLog& log,
                     Checkpointer& checkpointer, Scrubber& scrubber)
    : scheduler_(scheduler),
      state_(state),
      log_(log),
      checkpointer_(checkpointer),
      scrubber_(scrubber),
      task_(scheduler, [this] { return compact_segments(); }),
      removal_task_(scheduler, [this] { return remove_unused_segments(); }) {}

Task<void> Compactor::compact_segments() {
  credit_bytes_ = 0;
  credited_log_bytes_ = count_foreground_bytes();
  while (const auto number = choose_segment()) co_await compact_segment(*number);
  const SegmentNumber active_segment = log_.get_active_segment();
  co_await sleep_for(scheduler_, kCheckInterval);
  // A segment becomes reclaimable only when its last write completes.
  if (log_.get_write_delay() > 0s || log_.get_active_segment() > active_segment) request_check();
}

Task<void> Compactor::remove_unused_segments() {
  co_await checkpointer_.wait_for_checkpoint();
  // A log that has shrunk would otherwise keep two large segments until writes fill them.
  while (!state_.segments.get_usage().is_full &&
         state_.segments.is_oversized(log_.get_active_segment())) {
    RECKON_COUNT_EVENT("store_oversized_segment_ended");
    log_.end_segment();
    co_await log_.sync_records();
    request_check();
  }
}

std::optional<SegmentNumber> Compactor::choose_segment() {
  std::optional<SegmentNumber> emptiest;
  double lowest_utilization = 1;
  uint64_t garbage_bytes = 0;
  uint64_t unused_bytes = 0;
  for (const auto& [number, segment] : checkpointer_.list_reclaimable_segments()) {
    if (segment.live_bytes == 0) {
      unused_bytes += segment.size_bytes;
      damaged_segments_.erase(number);
    } else if (is_worth_compacting(segment) && !damaged_segments_.contains(number)) {
      garbage_bytes += segment.size_bytes - segment.live_bytes;
      const double utilization = static_cast<double>(segment.live_bytes) / segment.size_bytes;
      if (utilization < lowest_utilization) {
        lowest_utilization = utilization;
        emptiest = number;
      }
    }
  }

  const StoreUsage usage = state_.segments.get_usage();
  const uint64_t tolerated_bytes =
      usage.is_full ? 0
                    : usage.live_bytes / kGarbageDivisor +
                          kToleratedSegmentCount * state_.options.min_segment_bytes;
  if (unused_bytes > tolerated_bytes / kGarbageDivisor) removal_task_.request_run();
  if (garbage_bytes <= tolerated_bytes) return std::nullopt;
  // Copies that do not fit would block the log, and with it the deletions that free space.
  if (get_live_bytes(*emptiest) > state_.segments.get_available_disk_bytes()) {
    RECKON_COUNT_EVENT("store_compaction_lacked_space");
    request_check();
    return std::nullopt;
  }
  return emptiest;
}

Task<void> Compactor::compact_segment(SegmentNumber number) {
  const uint64_t segment_size = state_.segments.get_segments().at(number).size_bytes;
  LogPosition position{number, 0};
  uint64_t step_size = kStepSize;
  while (position.offset + kRecordPrefixSize < segment_size && get_live_bytes(number) > 0) {
    const uint64_t read_size = std::min(step_size, segment_size - position.offset);
    const Result<Bytes> contents = co_await log_.read_range(position, read_size);
    if (!contents || contents->size() < read_size) break;
    ScanResult scan = scan_records(*contents, position, segment_size);
    co_await prefetch_rows(scan.records);
    for (LocatedRecord& record : scan.records) {
      relocate_if_live(record, contents->slice(record.location.position.offset - position.offset));
    }
    co_await pace_step(scan.end_offset - position.offset);
    position.offset = scan.end_offset;
    step_size = std::max(scan.required_size + kRecordPrefixSize, kStepSize);
  }

  ++state_.statistics.compacted_segment_count;
  RECKON_COUNT_EVENT("store_segment_compacted");
  if (get_live_bytes(number) > 0) {
    RECKON_COUNT_EVENT("store_damaged_segment_kept");
    damaged_segments_.insert(number);
    // Only the index knows the keys of records whose headers are corrupt.
    scrubber_.request_scrub();
  }
  // The reserve has room for the copies of one segment.
  if (state_.segments.get_usage().is_full) co_await checkpointer_.wait_for_checkpoint();
}

Task<void> Compactor::pace_step(uint64_t scanned_bytes) {
  const uint64_t log_bytes = count_foreground_bytes();
  credit_bytes_ += kScanRatio * (log_bytes - std::exchange(credited_log_bytes_, log_bytes));
  credit_bytes_ = std::min(credit_bytes_ - std::min(credit_bytes_, scanned_bytes), kMaxCreditBytes);
  if (credit_bytes_ == 0) {
    co_await log_.sync_records();
  } else {
    log_.request_write();
    co_await sleep_for(scheduler_, 0s);
  }
}

uint64_t Compactor::count_foreground_bytes() const {
  return log_.get_length().byte_count - state_.statistics.relocated_bytes;
}

Compactor::ScanResult Compactor::scan_records(const Bytes& contents, LogPosition start,
                                              uint64_t segment_size) const {
  ScanResult scan{.end_offset = start.offset};
  uint64_t& offset = scan.end_offset;
  const uint64_t contents_end = start.offset + contents.size();
  while (offset + kRecordPrefixSize <= contents_end && scan.records.size() < kMaxStepRecordCount) {
    const LogPosition position{start.segment, offset};
    const Bytes input = contents.slice(offset - start.offset);
    const auto location = state_.codec.decode_location(input.view(), position);
    if (location && offset + location->get_size() <= segment_size &&
        location->get_size() > input.size()) {
      scan.required_size = location->get_size();
      break;
    }
    auto record = state_.codec.decode_header(input, position);
    if (!record || record->location.get_size() > input.size()) {
      ++offset;
      offset += state_.codec.find_next_prefix(input.view().substr(1), {start.segment, offset});
      continue;
    }
    const LogPosition next = record->get_next_position();
    offset = next.segment == start.segment ? next.offset : segment_size;
    const StoredObject* const object = find_record_object(record->record);
    if (object != nullptr && object->info.exists()) scan.records.push_back(std::move(*record));
  }
  return scan;
}

Future<> Compactor::prefetch_rows(std::vector<LocatedRecord>& records) {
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

void Compactor::relocate_if_live(LocatedRecord& record, const Bytes& contents) {
  const PgId pg = *find_record_pg(record.record);
  StoredObject& object = *find_record_object(record.record);
  if (!state_.objects.check_liveness(pg, object.key, record.location)) return;
  object.data = contents.slice(record.location.header_size, record.location.data_size);
  if (!RecordCodec::verify_blocks(contents.view(), 0, object.data.view())) {
    return state_.objects.mark_corrupt(pg, object.key);
  }
  LogRecord copy = log_record::InsertCopy{pg, std::move(object)};
  const RecordLocation location = log_.append_relocation(copy);
  state_.replicas.apply_record(std::move(copy), location);
  state_.statistics.relocated_bytes += location.get_size();
}

uint64_t Compactor::get_live_bytes(SegmentNumber number) const {
  const SegmentTable::Segments& segments = state_.segments.get_segments();
  const auto position = segments.find(number);
  return position == segments.end() ? 0 : position->second.live_bytes;
}

}  // namespace reckon
