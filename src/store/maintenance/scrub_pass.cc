#include "store/maintenance/scrub_pass.h"

#include "common/event_counter.h"
#include "store/maintenance/segment_reader.h"
#include "store/read/shard_reader.h"

namespace reckon {
namespace {

// At most 128 MiB, or 125,000 records or rows, per second, which takes about a tenth of the loop.
constexpr Duration kDelayPerRecord = 8us;
constexpr Duration kDelayPerMebibyte = 7812us;
// A read of one record counts as this many records of a sequential read.
constexpr size_t kRandomReadRecordCount = 32;
constexpr Duration kRepairPollInterval = 100ms;

}  // namespace

Task<void> ScrubPass::scrub_records() {
  co_await scrub_segments();
  const auto visit_object_rows = std::bind_front(&ScrubPass::scrub_object_rows, this);
  co_await state_.objects.verify_rows(visit_object_rows);
  for (const PgId pg : state_.replicas.list_pgs()) co_await verify_sequence_rows(pg);
  const auto& sets = state_.shards.get_state().sets;
  for (auto position = sets.begin(); position != sets.end();) {
    const PgId set = position->first;
    const auto visit_shard_rows = std::bind_front(&ScrubPass::scrub_shard_rows, this, set);
    co_await state_.shards.verify_rows(set, visit_shard_rows);
    position = sets.upper_bound(set);
  }
}

// A later segment has only new records, and copies that compaction has just verified.
Task<void> ScrubPass::scrub_segments() {
  ScrubProgress& progress = state_.scrub;
  std::vector<SegmentNumber> numbers;
  for (const auto& [number, segment] : state_.segments.get_segments()) {
    if (number >= progress.next_segment && segment.live_bytes > 0) numbers.push_back(number);
  }
  for (const SegmentNumber number : numbers) {
    if (!co_await scrub_segment(number)) {
      RECKON_COUNT_EVENT("store_scrub_missed_records");
      progress.damaged_segments.insert(number);
    }
    progress.next_segment = number + 1;
  }
}

Task<bool> ScrubPass::scrub_segment(SegmentNumber number) {
  const bool is_active = !is_relocation_segment(number) && number >= log_.get_active_segment();
  const LogPosition log_end = is_active ? log_.end_batch() : LogPosition();
  const bool is_last = is_active && log_end.segment == number;
  const LogPosition end =
      is_last ? log_end : LogPosition{number, state_.segments.get_size_bytes(number)};
  // The live bytes from `next` to `end`, and those before `next` that were not found.
  struct Remainder {
    LogPosition next;
    uint64_t live_bytes = 0;
  };
  const auto remainder =
      std::make_shared<Remainder>(LogPosition{number, 0}, state_.segments.get_live_bytes(number));
  state_.locations.set_change_listener([remainder, end](const RecordLocation& location, int sign) {
    if (location.position >= remainder->next && location.position < end) {
      remainder->live_bytes += sign * location.get_size();
    }
  });
  if (is_active && !log_.is_out_of_space()) co_await log_.sync_records();

  SegmentReader reader(state_, log_, number, end.offset, ReadSource::Disk);
  while (!reader.is_finished() && remainder->live_bytes > 0) {
    const uint64_t start_offset = reader.get_position().offset;
    std::vector<LocatedRecord> records = co_await reader.read_step();
    for (LocatedRecord& record : records) {
      const RecordLocation& location = record.location;
      const bool is_live = state_.rows.check_liveness(record);
      remainder->next.offset = location.position.offset + location.get_size();
      if (!is_live) continue;
      remainder->live_bytes -= location.get_size();
      std::optional<Bytes> contents = reader.find_contents(location);
      if (!contents) contents = co_await reader.read_contents(location);
      if (verify_record_data(*contents, location)) {
        state_.statistics.scrubbed_bytes += location.data_size;
      } else {
        co_await wait_for_mark_capacity();
        state_.rows.cache_row(record);
        state_.rows.mark_corrupt(record);
      }
    }
    co_await pause_after_reads(records.size(), reader.get_position().offset - start_offset);
  }
  state_.locations.set_change_listener(nullptr);
  co_return remainder->live_bytes == 0;
}

bool ScrubPass::is_in_damaged_segment(const RecordLocation& location) const {
  return state_.scrub.damaged_segments.contains(location.position.segment);
}

Task<void> ScrubPass::scrub_object_rows(const std::vector<ObjectRowEntry>& entries) {
  for (const auto& [pg, key, row] : entries) {
    // A read marks a placeholder or a disputed version, whose mark may have been displaced.
    if (row.is_placeholder()
            ? row.lacks_space
            : !row.has_record() || !(row.info.is_disputed || is_in_damaged_segment(row.location))) {
      continue;
    }
    co_await wait_for_mark_capacity();
    const Future<> prefetch;
    state_.objects.prefetch_row(pg, key, prefetch.get_callback());
    co_await prefetch;
    const Future<Result<StoredObject>> read;
    reader_.read_from_log(pg, key, {}, ReadSource::Disk, read.get_callback());
    std::ignore = co_await read;
    co_await pause_after_reads(kRandomReadRecordCount, row.location.get_size());
  }
  co_await pause_after_reads(entries.size(), 0);
}

Task<void> ScrubPass::scrub_shard_rows(PgId set, const ShardIndex::RowScan& scan) {
  for (const ShardRowEntry& entry : scan.entries) {
    if (entry.row.is_corrupt || !is_in_damaged_segment(entry.row.location)) continue;
    std::ignore = co_await read_stored_shard(state_, log_, set, entry.get_id());
    co_await pause_after_reads(kRandomReadRecordCount, entry.row.location.get_size());
  }
  co_await pause_after_reads(scan.entries.size(), 0);
}

// Also reads the gaps between the ranges of the digests, which must have no row.
Task<void> ScrubPass::verify_sequence_rows(PgId pg) {
  constexpr Sequence kLastSequence = std::numeric_limits<Sequence>::max();
  const auto& pgs = state_.objects.get_state().pgs;
  for (Sequence after = 0; after != kLastSequence && pgs.contains(pg);) {
    const std::vector<RangeDigest>& digests = pgs.at(pg).range_digests.ranges;
    const auto next = std::ranges::upper_bound(
        digests, after, {}, [](const RangeDigest& digest) { return digest.range.through; });
    const bool is_last = next == digests.end();
    const SequenceRange range{after, is_last ? kLastSequence : next->range.through};
    const size_t row_count = is_last ? 0 : next->digest.version_count;
    co_await state_.objects.list_verified_sequences(pg, range);
    co_await pause_after_reads(row_count, 0);
    after = range.through;
  }
}

Task<void> ScrubPass::wait_for_mark_capacity() {
  while (!state_.objects.can_mark_corrupt()) co_await sleep_for(scheduler_, kRepairPollInterval);
}

Task<void> ScrubPass::pause_after_reads(size_t record_count, uint64_t byte_count) {
  return sleep_for(scheduler_, std::max<Duration>(kDelayPerRecord * record_count,
                                                  kDelayPerMebibyte * byte_count / kMiB));
}

}  // namespace reckon
