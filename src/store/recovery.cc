#include "store/recovery.h"

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "common/event_counter.h"
#include "store/checkpoint.h"
#include "store/index_key.h"

namespace reckon {
namespace {

constexpr size_t kReadSize = kMiB;

struct Batch {
  // Ends with the EndBatch record.
  std::vector<LocatedRecord> records;
  // The records whose data is invalid. It is left empty.
  std::vector<size_t> corrupt_indexes;

  LogPosition get_end() const { return records.back().get_next_position(); }
};

// Reads the log sequentially, with blocking calls.
class BatchReader {
 public:
  explicit BatchReader(const StoreState& state) : state_(state) {}

  // Returns no records if any header in the batch at `position` is invalid.
  Result<Batch> read_batch(LogPosition position) {
    Batch batch;
    do {
      const Result<Bytes> contents = read_record_contents(position);
      RECKON_RETURN_IF_ERROR(contents);
      auto record = state_.codec.decode_record(*contents, position);
      if (!record) {
        record = state_.codec.decode_header(*contents, position);
        batch.corrupt_indexes.push_back(batch.records.size());
      }
      if (!record) {
        if (!batch.records.empty()) RECKON_COUNT_EVENT("store_incomplete_batch_discarded");
        return Batch();
      }
      position = batch.records.emplace_back(std::move(*record)).get_next_position();
    } while (!std::holds_alternative<log_record::EndBatch>(batch.records.back().record));
    return batch;
  }

  // Returns the unverified bytes of the record at `position`, or none if its sizes are invalid.
  Result<Bytes> read_record_contents(LogPosition position) {
    const auto prefix = read_range(position, kRecordPrefixSize);
    RECKON_RETURN_IF_ERROR(prefix);
    const auto location = RecordCodec::decode_location(*prefix, position);
    if (!location) return Bytes();
    // A copy, because a pending entry would otherwise keep the whole window in memory.
    return read_range(position, location->get_size()).map(Bytes::copy_from);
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
    const Bytes contents = reader.read_record_contents(location.position).value_or(Bytes());
    auto record = state.codec.decode_record(contents, location.position);
    LogEntry* const entry = record ? find_record_entry(record->record) : nullptr;
    if (entry == nullptr) return std::nullopt;
    return std::move(*entry);
  };
  return ReplayStart{checkpoint->position,
                     state.replicas.restore_state(checkpoint->replicas, read_entry)};
}

// Returns the sequence number through which `record` leaves its pg no pending entry.
Sequence get_resolved_end(const LogRecord& record) {
  if (const auto* commit = std::get_if<log_record::CommitEntries>(&record)) return commit->through;
  const bool resolves_all = std::holds_alternative<log_record::DiscardPending>(record) ||
                            std::holds_alternative<log_record::InstallStage>(record) ||
                            std::holds_alternative<log_record::DropPg>(record);
  return resolves_all ? std::numeric_limits<Sequence>::max() : 0;
}

// Returns how far replay may go from the batch at `start`, which has corrupt data. Such data is not
// a torn write if another batch follows, because batches are written one at a time. It also must
// not belong to an entry that is still pending or staged there, which peering would copy.
Result<LogPosition> find_replay_limit(BatchReader& reader, LogPosition start) {
  LogPosition limit = start;
  std::map<PgId, Sequence> last_corrupt_entries;
  for (LogPosition position = start;;) {
    const Result<Batch> batch = reader.read_batch(position);
    RECKON_RETURN_IF_ERROR(batch);
    if (batch->records.empty()) return limit;
    for (size_t index = 0; index < batch->records.size(); ++index) {
      const LogRecord& record = batch->records[index].record;
      std::erase_if(last_corrupt_entries, [&](const auto& entry) {
        return find_record_pg(record) == entry.first && get_resolved_end(record) >= entry.second;
      });
      if (!std::ranges::binary_search(batch->corrupt_indexes, index)) continue;
      if (std::holds_alternative<log_record::StageEntry>(record)) return limit;
      if (const auto* append = std::get_if<log_record::AppendEntry>(&record)) {
        last_corrupt_entries[append->pg] = append->entry.get_sequence();
      }
    }
    position = batch->get_end();
    if (batch->corrupt_indexes.empty() && last_corrupt_entries.empty()) limit = position;
  }
}

// Schedules the repair of those of `records` that are still the current version of their key.
void mark_corrupt_records(ObjectIndex& objects, std::vector<LocatedRecord> records) {
  for (auto& [record, location] : records) {
    RECKON_COUNT_EVENT("store_corrupt_data_replayed");
    const PgId pg = *find_record_pg(record);
    const std::string& key = find_record_object(record)->key;
    const auto row = objects.find_row(pg, key);
    if (row && row->location == location) objects.mark_corrupt(pg, key);
  }
}

Result<LogEnd> replay_log(StoreState& state, BatchReader& reader, const ReplayStart& start) {
  LogEnd end{start.position};
  std::optional<LogPosition> limit;
  std::vector<LocatedRecord> corrupt_records;
  while (true) {
    RECKON_RETURN_IF_ERROR(state.index->get_status());
    Result<Batch> batch = reader.read_batch(end.position);
    RECKON_RETURN_IF_ERROR(batch);
    if (!batch->corrupt_indexes.empty() && !limit) {
      const Result<LogPosition> found_limit = find_replay_limit(reader, end.position);
      RECKON_RETURN_IF_ERROR(found_limit);
      limit = *found_limit;
    }
    if (batch->records.empty() || end.position == limit) break;
    for (const size_t index : batch->corrupt_indexes) {
      corrupt_records.push_back(batch->records[index]);
    }
    end.position = batch->get_end();
    batch->records.pop_back();
    for (auto& [record, location] : batch->records) {
      ++end.length.record_count;
      end.length.byte_count += location.get_size();
      const auto pg = find_record_pg(record);
      if (pg && start.damaged_pgs.contains(*pg)) continue;
      state.replicas.apply_record(std::move(record), location);
    }
  }
  mark_corrupt_records(state.objects, std::move(corrupt_records));
  return end;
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
