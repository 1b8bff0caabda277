#include "store/log_replay.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "store/index/index_key.h"
#include "store/index_verification.h"
#include "store/log/batch_reader.h"
#include "store/log/last_sector.h"
#include "store/log/repair_file.h"
#include "store/maintenance/checkpoint.h"
#include "store/quarantine_files.h"

namespace reckon {
namespace {

// Replay reads this far ahead, and looks up the keys of those changes in parallel.
constexpr size_t kMaxQueuedChangeCount = 32768;
constexpr uint64_t kMaxQueuedBytes = 32 * kMiB;

// Files are created in order, so a gap means that the index is older than the log or that a file
// was removed. Truncating there could discard most of the store.
Result<void> check_no_gap(const SegmentTable& segments, SegmentNumber last_segment) {
  if (segments.find_file(last_segment) != nullptr ||
      segments.get_last_log_segment() <= last_segment) {
    return {};
  }
  return make_error(ErrorCode::Corrupt, "the index needs segment {}, which is missing",
                    last_segment);
}

class LogReplay {
 public:
  explicit LogReplay(StoreState& state)
      : state_(state), reader_(state.file_system, state.segments.get_segments(), state.codec) {}

  Result<LogEnd> replay_log() {
    RECKON_RETURN_IF_ERROR(load_checkpoint());
    RECKON_RETURN_IF_ERROR(replay_batches());
    RECKON_RETURN_IF_ERROR(check_no_gap(state_.segments, end_.position.segment));
    if (reader_.has_found_corruption() || !corrupt_records_.empty()) {
      RECKON_RETURN_IF_ERROR(record_damage());
    }
    RECKON_RETURN_IF_ERROR(summarize_last_batches());
    // On a full disk, the migration uses the space that the truncation frees.
    RECKON_RETURN_IF_ERROR(state_.segments.truncate_log(end_.position));
    RECKON_RETURN_IF_ERROR(upgrade_identity(state_.file_system, state_.identity));
    if (end_.position.offset % File::kSectorSize != 0) RECKON_RETURN_IF_ERROR(pad_log());
    RECKON_RETURN_IF_ERROR(state_.segments.preallocate_last_segment(end_.position));
    state_.segments.detect_retained_files();
    detect_missing_records();
    return end_;
  }

 private:
  Result<void> load_checkpoint() {
    const std::string_view value = state_.index->find_value(IndexKey(IndexTable::Checkpoint));
    if (value.empty()) return {};
    auto checkpoint = decode_stored<Checkpoint>(value);
    RECKON_RETURN_IF_ERROR(checkpoint);
    if (!checkpoint->has_verified_rows && state_.options.index_kind == IndexKind::RocksDb) {
      RECKON_RETURN_IF_ERROR(verify_index_rows(*state_.index, *checkpoint));
    }

    for (const auto& [number, byte_count] : checkpoint->live_bytes) {
      state_.segments.add_live_bytes(number, byte_count);
    }
    state_.segments.raise_relocation_segment_count(checkpoint->relocation_segment_count);
    state_.locations.restore_state(checkpoint->locations);
    state_.objects.restore_state(std::move(checkpoint->objects));
    state_.shards.restore_state(std::move(checkpoint->shards));
    state_.scrub = std::move(checkpoint->scrub);
    for (auto& [position, saved] : checkpoint->replicas.entries) {
      auto record = reader_.read_record(position);
      RECKON_RETURN_IF_ERROR(record);
      if (LogEntry* const entry = *record ? find_record_entry((*record)->record) : nullptr) {
        saved.entry = std::move(*entry);
      } else if (saved.entry.object.info.exists()) {
        corrupt_records_.push_back({saved, {position}});
      }
    }
    state_.replicas.restore_state(checkpoint->replicas);
    end_.position = summarized_end_ = checkpoint->position;
    state_.first_replayed_segment = find_first_replayed_segment(state_, end_.position);
    return {};
  }

  Result<void> replay_batches() {
    RECKON_RETURN_IF_ERROR(state_.index->get_status());
    const auto repairs = load_log_repairs(state_.file_system, end_.position);
    RECKON_RETURN_IF_ERROR(repairs);
    while (true) {
      RECKON_RETURN_IF_ERROR(state_.index->get_status());
      if (repairs->contains(end_.position)) {
        apply_queued_changes();
        repeat_repair(repairs->at(end_.position));
        continue;
      }
      auto batch = reader_.recover_batch(end_.position);
      RECKON_RETURN_IF_ERROR(batch);
      if (!*batch) break;
      queue_batch(std::move(**batch));
      if (queued_changes_.size() >= kMaxQueuedChangeCount || queued_bytes_ >= kMaxQueuedBytes) {
        apply_queued_changes();
      }
    }
    apply_queued_changes();
    return state_.index->get_status();
  }

  void queue_batch(ReplayedBatch batch) {
    for (const size_t index : batch.corrupt_indexes) {
      corrupt_records_.push_back(batch.changes[index]);
    }
    for (LocatedRecord& change : batch.changes) {
      ++end_.length.record_count;
      end_.length.byte_count += change.location.get_size();
      queued_bytes_ += change.location.get_size();
      queued_changes_.push_back(std::move(change));
    }
    end_.position = batch.end;
    summarized_end_ = std::max(summarized_end_, batch.summarized_end);
  }

  void apply_queued_changes() {
    std::vector<std::string> row_keys;
    for (auto& [record, location] : queued_changes_) {
      if (const auto row_key = state_.rows.find_row_key(record)) row_keys.emplace_back(*row_key);
    }
    state_.index->load_values(std::move(row_keys));
    for (auto& [record, location] : queued_changes_) {
      state_.replicas.apply_record(std::move(record), location);
    }
    queued_changes_.clear();
    queued_bytes_ = 0;
  }

  // Ends with a checkpoint, because truncating the log removes the evidence of the damage.
  // After NoSpace, the index is unusable, but the next replay succeeds.
  Result<void> record_damage() {
    RECKON_RETURN_IF_ERROR(upgrade_identity(state_.file_system, state_.identity));
    LogRepair repair{end_.position,
                     std::max(end_.position.segment, state_.segments.get_last_log_segment()) + 1,
                     reader_.is_known_durable(end_.position)};
    for (const LocatedRecord& record : corrupt_records_) {
      repair.corrupt_records.insert(record.location.position);
    }
    if (repair.is_truncation) {
      RECKON_COUNT_EVENT("store_log_truncated");
      spdlog::error(
          "the changes at offset {} of segment {} are lost; other nodes must supply the later "
          "writes of every pg",
          end_.position.offset, end_.position.segment);
      // The records after the damage may be the only copies, so their segments stay unchanged.
      end_.position = {repair.next_segment, 0};
    }
    apply_repair(repair);
    if (repair.is_truncation || has_truncated_pg()) {
      RECKON_RETURN_IF_ERROR(write_repair_files(
          state_.file_system, state_.segments, repair.position,
          [&] { return retain_log(state_.options.directory, state_.identity.store_id.value); }));
    }
    Result<void> written = write_checkpoint();
    if (has_error_code(written, ErrorCode::NoSpace)) {
      RECKON_RETURN_IF_ERROR(
          write_repair_files(state_.file_system, state_.segments, repair.position,
                             [&] { return save_log_repair(state_.file_system, repair); }));
    }
    return written;
  }

  void apply_repair(const LogRepair& repair) {
    if (repair.is_truncation) state_.replicas.mark_all_truncated();
    for (LocatedRecord& record : std::exchange(corrupt_records_, {})) {
      if (!repair.corrupt_records.contains(record.location.position)) {
        corrupt_records_.push_back(std::move(record));
        continue;
      }
      RECKON_COUNT_EVENT("store_corrupt_data_replayed");
      state_.rows.mark_corrupt(record);
    }
    state_.replicas.remove_unreadable_entries(repair.corrupt_records);
  }

  void repeat_repair(const LogRepair& repair) {
    RECKON_COUNT_EVENT("store_log_repair_repeated");
    apply_repair(repair);
    reader_.forget_corruption();
    end_.position = summarized_end_ = {repair.next_segment, 0};
    state_.has_unsaved_repairs = true;
  }

  // Only a scan of the index finds the keys of such records.
  void detect_missing_records() {
    for (const auto& [number, segment] : state_.segments.get_segments()) {
      if (segment.size_bytes >= segment.live_bytes) continue;
      spdlog::error("segment {} is missing or truncated: size_bytes={} live_bytes={}", number,
                    segment.size_bytes, segment.live_bytes);
      state_.objects.set_unlisted_corruption(true);
    }
  }

  bool has_truncated_pg() const {
    return std::ranges::any_of(state_.replicas.list_pgs(), [&](PgId pg) {
      return state_.replicas.get_replica(pg).state.is_truncated();
    });
  }

  Result<void> pad_log() {
    const Result<LogPosition> end =
        pad_last_sector(state_.file_system, state_.codec, end_.position);
    RECKON_RETURN_IF_ERROR(end);
    end_.summaries.push_back(summarize_batch(std::exchange(end_.position, *end), *end, {}));
    return {};
  }

  Result<void> write_checkpoint() {
    RECKON_RETURN_IF_ERROR(begin_checkpoint(state_, end_.position)());
    state_.index->finish_checkpoint();
    end_.length = {};
    summarized_end_ = end_.position;
    return {};
  }

  Result<void> summarize_last_batches() {
    while (summarized_end_ < end_.position) {
      auto batch = reader_.read_batch(summarized_end_);
      RECKON_RETURN_IF_ERROR(batch);
      if (!*batch) return make_error(ErrorCode::IoError, "the log changed during replay");
      end_.summaries.push_back(
          summarize_batch(summarized_end_, (*batch)->end, std::move((*batch)->changes)));
      summarized_end_ = (*batch)->end;
    }
    return {};
  }

  StoreState& state_;
  BatchReader reader_;
  LogEnd end_;
  // The batches before this position have summaries or precede the checkpoint.
  LogPosition summarized_end_;
  // Without data. Of their locations, only the positions are set.
  std::vector<LocatedRecord> corrupt_records_;
  // They precede `end_.position`, and have not been applied.
  std::vector<LocatedRecord> queued_changes_;
  uint64_t queued_bytes_ = 0;
};

}  // namespace

Result<LogEnd> replay_log(StoreState& state) {
  RECKON_RETURN_IF_ERROR(finish_sector_padding(state.file_system));
  RECKON_RETURN_IF_ERROR(state.segments.open_files());
  return LogReplay(state).replay_log();
}

}  // namespace reckon
