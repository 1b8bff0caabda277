#include "store/log/batch_reader.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "runtime/file_salvage.h"

namespace reckon {
namespace {

constexpr size_t kReadSize = kMiB;
// The search of a segment ends after this many bytes without a record, so that start-up does not
// read gigabytes of preallocated space.
constexpr uint64_t kMaxGapSize = 16 * kMiB;

}  // namespace

Result<std::optional<ReplayedBatch>> BatchReader::recover_batch(LogPosition start) {
  auto batch = read_batch(start);
  if (!batch || (*batch && (*batch)->corrupt_indexes.empty())) return batch;

  if (summaries_.empty()) RECKON_RETURN_IF_ERROR(collect_summaries(start));
  if (!is_known_durable(start)) return std::nullopt;
  spdlog::warn("the batch at offset {} of segment {} is corrupt", start.offset, start.segment);
  const auto summary = summaries_.find(start);
  if (summary == summaries_.end()) return batch;
  return restore_batch(summary->second);
}

bool BatchReader::is_known_durable(LogPosition start) const {
  return summaries_.lower_bound(start) != summaries_.end();
}

Result<std::optional<ReplayedBatch>> BatchReader::read_batch(LogPosition start) {
  for (ReplayedBatch batch{.end = start};;) {
    const Result<Bytes> contents = read_record_contents(batch.end);
    RECKON_RETURN_IF_ERROR(contents);
    auto record = codec_.decode_record(*contents, batch.end);
    if (!record) {
      record = codec_.decode_header(*contents, batch.end);
      batch.corrupt_indexes.push_back(batch.changes.size());
    }
    if (!record) {
      if (batch.end > start) RECKON_COUNT_EVENT("store_incomplete_batch_found");
      return std::nullopt;
    }
    batch.end = record->get_next_position();
    if (std::holds_alternative<log_record::EndBatch>(record->record)) return batch;
    if (const auto* summary = std::get_if<log_record::BatchSummary>(&record->record)) {
      batch.summarized_end = summary->end;
    } else {
      batch.changes.push_back(std::move(*record));
    }
  }
}

Result<ReplayedBatch> BatchReader::restore_batch(const log_record::BatchSummary& summary) {
  RECKON_COUNT_EVENT("store_batch_restored");
  auto changes = decode_stored<std::vector<LocatedRecord>>(summary.changes);
  RECKON_RETURN_IF_ERROR(changes);
  ReplayedBatch batch{.changes = std::move(*changes), .end = summary.end};
  for (size_t index = 0; index < batch.changes.size(); ++index) {
    LocatedRecord& change = batch.changes[index];
    const StoredObject* const object = find_record_object(change.record);
    auto original = read_record(change.location.position);
    RECKON_RETURN_IF_ERROR(original);
    if (*original) {
      change = std::move(**original);
    } else if (object != nullptr && object->info.exists()) {
      batch.corrupt_indexes.push_back(index);
    }
  }
  return batch;
}

Result<void> BatchReader::collect_summaries(LogPosition first_batch) {
  const auto add_summary = [&](const LocatedRecord& located) {
    const auto* const summary = std::get_if<log_record::BatchSummary>(&located.record);
    if (summary != nullptr && summary->start >= first_batch) summaries_[summary->start] = *summary;
  };
  for (const auto& [number, segment] : segments_) {
    if (number < first_batch.segment || is_relocation_segment(number)) continue;
    RECKON_RETURN_IF_ERROR(scan_segment(std::max(first_batch, {number, 0}), add_summary));
  }
  return {};
}

Result<void> BatchReader::scan_segment(LogPosition position,
                                       absl::FunctionRef<void(LocatedRecord&)> visit_record) {
  for (uint64_t gap_start = position.offset; position.offset - gap_start < kMaxGapSize;) {
    const auto window = read_window(position, kRecordPrefixSize);
    RECKON_RETURN_IF_ERROR(window);
    if (window->size() < kRecordPrefixSize) break;
    position.offset += codec_.find_next_prefix(*window, position);

    const Result<Bytes> contents = read_record_contents(position);
    RECKON_RETURN_IF_ERROR(contents);
    auto record = codec_.decode_header(*contents, position);
    position.offset += record ? record->location.get_size() : 1;
    if (!record) continue;
    gap_start = position.offset;
    visit_record(*record);
  }
  return {};
}

Result<std::optional<LocatedRecord>> BatchReader::read_record(LogPosition position) {
  const Result<Bytes> contents = read_record_contents(position);
  RECKON_RETURN_IF_ERROR(contents);
  return codec_.decode_record(*contents, position);
}

Result<Bytes> BatchReader::read_record_contents(LogPosition position) {
  const auto prefix = read_window(position, kRecordPrefixSize);
  RECKON_RETURN_IF_ERROR(prefix);
  const auto location = codec_.decode_location(*prefix, position);
  if (!location) return Bytes();
  const auto window = read_window(position, location->get_size());
  RECKON_RETURN_IF_ERROR(window);
  // A copy, because a pending entry would otherwise keep the whole window in memory.
  return Bytes::copy_from(window->substr(0, location->get_size()));
}

Result<std::string_view> BatchReader::read_window(LogPosition position, size_t min_size) {
  if (position.segment != window_start_.segment || position.offset < window_start_.offset ||
      position.offset + min_size > window_start_.offset + window_.size()) {
    const auto segment = segments_.find(position.segment);
    if (segment == segments_.end() || !segment->second.file) return std::string_view();
    auto window = salvage_range(file_system_, *segment->second.file, position.offset,
                                std::max(min_size, kReadSize));
    RECKON_RETURN_IF_ERROR(window);
    window_ = std::move(*window);
    window_start_ = position;
  }
  return window_.view().substr(position.offset - window_start_.offset);
}

}  // namespace reckon
