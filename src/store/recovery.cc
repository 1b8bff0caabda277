#include "store/recovery.h"

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "common/event_counter.h"
#include "store/checkpoint.h"
#include "store/index_key.h"

namespace reckon {
namespace {

constexpr size_t kReadSize = kMiB;

// Reads the log sequentially, with blocking calls.
class BatchReader {
 public:
  explicit BatchReader(const StoreState& state) : state_(state) {}

  // Returns the records of the batch at `position`, or none if any of them is invalid.
  Result<std::vector<LocatedRecord>> read_batch(LogPosition position) {
    std::vector<LocatedRecord> records;
    do {
      auto record = read_record(position);
      RECKON_RETURN_IF_ERROR(record);
      if (!*record) {
        if (!records.empty()) RECKON_COUNT_EVENT("store_incomplete_batch_discarded");
        return std::vector<LocatedRecord>();
      }
      position = records.emplace_back(std::move(**record)).get_next_position();
    } while (!std::holds_alternative<log_record::EndBatch>(records.back().record));
    return records;
  }

  // Returns nothing if there is no valid record at `position`.
  Result<std::optional<LocatedRecord>> read_record(LogPosition position) {
    const auto prefix = read_range(position, kRecordPrefixSize);
    RECKON_RETURN_IF_ERROR(prefix);
    const auto location = RecordCodec::decode_location(*prefix, position);
    if (!location) return std::nullopt;
    const auto contents = read_range(position, location->get_size());
    RECKON_RETURN_IF_ERROR(contents);
    // A copy, because a pending entry would otherwise keep the whole window in memory.
    return state_.codec.decode_record(Bytes::copy_from(*contents), position);
  }

 private:
  Result<std::string_view> read_range(LogPosition position, size_t size) {
    if (position.segment != window_start_.segment || position.offset < window_start_.offset ||
        position.offset + size > window_start_.offset + window_.size()) {
      File* const file = state_.segments.find_file(position.segment);
      if (file == nullptr) return std::string_view();
      auto window = file->read(position.offset, std::max(size, kReadSize));
      RECKON_RETURN_IF_ERROR(window);
      window_ = std::move(*window);
      window_start_ = position;
    }
    return window_.view().substr(position.offset - window_start_.offset, size);
  }

  const StoreState& state_;
  LogPosition window_start_;
  Bytes window_;
};

struct ReplayStart {
  LogPosition position;
  // These stay at the checkpoint, less their unreadable entries.
  std::set<PgId> damaged_pgs;
};

Result<ReplayStart> load_checkpoint(StoreState& state, BatchReader& reader) {
  const std::string_view value = state.index->find_value(IndexKey(IndexTable::Checkpoint));
  if (value.empty()) return ReplayStart();
  auto checkpoint = decode<Checkpoint>(value);
  RECKON_RETURN_IF_ERROR(checkpoint);

  for (const auto& [number, byte_count] : checkpoint->live_bytes) {
    state.segments.add_live_bytes(number, byte_count);
  }
  state.objects.restore_state(std::move(checkpoint->objects));
  state.scrub = std::move(checkpoint->scrub);
  const auto read_entry = [&](const RecordLocation& location) -> std::optional<LogEntry> {
    auto record = reader.read_record(location.position).value_or(std::nullopt);
    LogEntry* const entry = record ? find_record_entry(record->record) : nullptr;
    if (entry == nullptr) return std::nullopt;
    return std::move(*entry);
  };
  return ReplayStart{checkpoint->position,
                     state.replicas.restore_state(checkpoint->replicas, read_entry)};
}

Result<LogEnd> replay_log(StoreState& state, BatchReader& reader, const ReplayStart& start) {
  LogEnd end{start.position};
  while (true) {
    RECKON_RETURN_IF_ERROR(state.index->get_status());
    auto batch = reader.read_batch(end.position);
    RECKON_RETURN_IF_ERROR(batch);
    if (batch->empty()) return end;
    end.position = batch->back().get_next_position();
    batch->pop_back();
    for (auto& [record, location] : *batch) {
      ++end.length.record_count;
      end.length.byte_count += location.get_size();
      const auto pg = find_record_pg(record);
      if (pg && start.damaged_pgs.contains(*pg)) continue;
      state.replicas.apply_record(std::move(record), location);
    }
  }
}

// Files are created in order, so a gap means that the index is older than the log or that a file
// was removed. Truncating there could discard most of the store.
Result<void> check_no_gap(const SegmentTable& segments, SegmentNumber last_segment) {
  const SegmentTable::Segments& table = segments.get_segments();
  if (segments.find_file(last_segment) != nullptr ||
      table.upper_bound(last_segment) == table.end()) {
    return {};
  }
  return make_error(ErrorCode::Corrupt, "the index needs segment {}, which is missing",
                    last_segment);
}

}  // namespace

Result<LogEnd> recover_state(StoreState& state) {
  RECKON_RETURN_IF_ERROR(state.segments.open_files());
  BatchReader reader(state);
  const auto start = load_checkpoint(state, reader);
  RECKON_RETURN_IF_ERROR(start);
  auto end = replay_log(state, reader, *start);
  RECKON_RETURN_IF_ERROR(end);
  RECKON_RETURN_IF_ERROR(check_no_gap(state.segments, end->position.segment));
  RECKON_RETURN_IF_ERROR(state.segments.truncate_log(end->position));
  if (start->damaged_pgs.empty()) return end;

  for (const PgId pg : start->damaged_pgs) {
    RECKON_COUNT_EVENT("store_pg_rolled_back");
    spdlog::warn("pg {} has an unreadable entry and is rolled back to the last checkpoint", pg);
  }
  // The next replay must neither apply the skipped records nor skip the new ones.
  RECKON_RETURN_IF_ERROR(begin_checkpoint(state, end->position)());
  state.index->finish_checkpoint();
  return LogEnd{end->position};
}

}  // namespace reckon
