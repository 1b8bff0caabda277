#include "store/index_rebuild.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "store/index/damage_marker.h"
#include "store/index/rocksdb_cursor.h"
#include "store/index/rocksdb_database.h"
#include "store/index/rocksdb_index.h"
#include "store/maintenance/checkpoint.h"

namespace reckon {
namespace {

constexpr std::string_view kNewDirectoryName = "index-rebuilt";

class IndexRebuild {
 public:
  // `state` has an empty index.
  IndexRebuild(RocksDbDatabase& damaged, Checkpoint checkpoint, StoreState& state)
      : damaged_(damaged), checkpoint_(std::move(checkpoint)), state_(state) {}

  Result<void> copy_index() {
    RECKON_RETURN_IF_ERROR(visit_rows(IndexKey(IndexTable::Requests),
                                      [&](std::string_view key, std::string_view value) {
                                        state_.index->put_value(key, value);
                                      }));
    const Result<void> objects_copied = visit_rows(
        IndexKey(IndexTable::Objects), std::bind_front(&IndexRebuild::copy_object_row, this));
    if (!has_error_code(objects_copied, ErrorCode::Corrupt)) RECKON_RETURN_IF_ERROR(objects_copied);
    for (const auto& [pg, expected] : checkpoint_.objects.pgs) {
      if (!objects_copied || !is_complete(pg, expected, {})) {
        RECKON_RETURN_IF_ERROR(copy_remaining_rows(pg, expected));
      }
      state_.objects.set_purge_floor(pg, expected.purge_floor);
    }
    for (const auto& [pg, key] : checkpoint_.objects.corrupt_keys) {
      if (state_.objects.find_row(pg, key)) state_.objects.mark_corrupt(pg, key);
    }
    checkpoint_.objects = state_.objects.get_state();
    checkpoint_.live_bytes = list_live_bytes(state_.segments);
    state_.index->put_value(IndexKey(IndexTable::Checkpoint), encode_stored(checkpoint_).view());
    return write_changes();
  }

  uint64_t get_lost_count() const { return lost_count_; }

 private:
  using RowVisitor = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

  // Returns Corrupt at the first unreadable row.
  Result<void> visit_rows(std::string_view prefix, RowVisitor visit_row) {
    rocksdb::Status status;
    RocksDbCursor cursor(*damaged_.get_handle(), prefix, CursorMode::Blocking,
                         [&](const rocksdb::Status& error) { status = error; });
    for (cursor.seek_key(prefix); cursor.has_row(); cursor.advance_key()) {
      if (!cursor.get_value().empty()) visit_row(cursor.get_key(), cursor.get_value());
      if (state_.index->get_change_count() >= state_.options.checkpoint_interval_changes) {
        RECKON_RETURN_IF_ERROR(write_changes());
      }
    }
    return damaged_.check_status(status);
  }

  // Never returns Corrupt, because a failure of the new index says nothing about the old one.
  Result<void> write_changes() {
    const Result<void> written =
        state_.index->get_status().and_then([&] { return state_.index->begin_checkpoint()(); });
    if (!written) {
      return make_error(ErrorCode::IoError, "cannot write the rebuilt index: {}",
                        written.error().message);
    }
    state_.index->finish_checkpoint();
    return {};
  }

  void copy_object_row(std::string_view row_key, std::string_view value) {
    const auto [pool, key] = parse_object_row_key(row_key);
    const ObjectRow row = decode_object_row(value);
    const auto pg = checkpoint_.objects.pgs.find(PgId{pool, row.pg_index});
    if (pg != checkpoint_.objects.pgs.end() && pg->second.generation == row.generation) {
      state_.objects.insert_version(pg->first, {std::string(key), row.info}, row.location);
    }
  }

  // Looks up each object row that the sequence table names.
  Result<void> copy_remaining_rows(PgId pg, const IndexedPg& expected) {
    std::vector<SequenceRow> missing_rows;
    RECKON_RETURN_IF_ERROR(visit_rows(IndexKey(IndexTable::Sequences, expected.generation),
                                      [&](std::string_view row_key, std::string_view value) {
                                        SequenceRow row = SequenceRow::parse_row(row_key, value);
                                        if (!has_version(pg, row)) {
                                          missing_rows.push_back(std::move(row));
                                        }
                                      }));
    VersionDigest lost;
    for (const SequenceRow& row : missing_rows) {
      RECKON_RETURN_IF_ERROR(copy_version(pg, row));
      if (has_version(pg, row)) continue;
      lost += VersionDigest::from_version(row.key, row.sequence);
      checkpoint_.replicas.replicas.at(pg).claims.remove(
          SequenceRange{row.sequence - 1, row.sequence});
    }
    lost_count_ += lost.version_count;
    if (is_complete(pg, expected, lost)) return {};
    return make_error(ErrorCode::Corrupt, "the index rows of pg {} do not match their digest", pg);
  }

  // Succeeds without effect if the object row is unreadable.
  Result<void> copy_version(PgId pg, const SequenceRow& row) {
    const IndexKey row_key = make_object_row_key(pg.pool, row.key);
    const Result<std::string> value = damaged_.read_value(row_key);
    if (!has_error_code(value, ErrorCode::Corrupt)) RECKON_RETURN_IF_ERROR(value);
    if (value && !value->empty()) {
      copy_object_row(row_key, *value);
    } else if (row.is_tombstone) {
      state_.objects.insert_version(pg, {row.key, {.sequence = row.sequence}}, {});
    }
    return {};
  }

  bool has_version(PgId pg, const SequenceRow& row) {
    const std::optional<ObjectRow> copy = state_.objects.find_row(pg, row.key);
    return copy && copy->info.sequence == row.sequence;
  }

  // Returns whether the copied versions and those in `digest` are the ones that `expected` counts.
  bool is_complete(PgId pg, const IndexedPg& expected, VersionDigest digest) const {
    if (!checkpoint_.objects.has_digests) {
      digest += state_.objects.get_contents(pg).digest;
      return digest.version_count == expected.object_count;
    }
    const auto& copied_pgs = state_.objects.get_state().pgs;
    if (copied_pgs.contains(pg)) digest += copied_pgs.at(pg).range_digests.sum_digests();
    return digest == expected.range_digests.sum_digests();
  }

  RocksDbDatabase& damaged_;
  Checkpoint checkpoint_;
  StoreState& state_;
  uint64_t lost_count_ = 0;
};

Result<void> write_new_index(Scheduler& scheduler, FileSystem& file_system,
                             const StoreOptions& options) {
  RocksDbDatabase damaged(file_system, options.directory / kIndexDirectoryName, options.rocksdb);
  RECKON_RETURN_IF_ERROR(damaged.open_read_only());
  const auto value = damaged.read_value(IndexKey(IndexTable::Checkpoint));
  RECKON_RETURN_IF_ERROR(value);
  // Without a checkpoint the new index is empty too, and replay starts at the first segment.
  if (value->empty()) return {};
  Result<Checkpoint> checkpoint = decode_stored<Checkpoint>(*value);
  RECKON_RETURN_IF_ERROR(checkpoint);

  auto index = open_rocksdb_index(scheduler, file_system, options.directory / kNewDirectoryName,
                                  options.rocksdb);
  RECKON_RETURN_IF_ERROR(index);
  StoreState state(scheduler, file_system, options, StoreIdentity(), std::move(*index));
  IndexRebuild rebuild(damaged, std::move(*checkpoint), state);
  RECKON_RETURN_IF_ERROR(rebuild.copy_index());
  spdlog::warn("rebuilt the index with {} objects; other nodes must supply {} more",
               state.objects.get_state().object_count, rebuild.get_lost_count());
  return {};
}

Result<void> check_error(const std::error_code& error, std::string_view operation,
                         const std::filesystem::path& path) {
  if (!error) return {};
  return make_error(ErrorCode::IoError, "cannot {} {}: {}", operation, path.string(),
                    error.message());
}

}  // namespace

Result<void> rebuild_index(Scheduler& scheduler, FileSystem& file_system,
                           const StoreOptions& options) {
  const std::filesystem::path path = options.directory / kIndexDirectoryName;
  const std::filesystem::path new_path = options.directory / kNewDirectoryName;
  std::error_code error;
  remove_all(new_path, error);
  if (!error) create_directory(new_path, error);
  RECKON_RETURN_IF_ERROR(check_error(error, "create", new_path));

  const Result<void> replaced = write_new_index(scheduler, file_system, options).and_then([&] {
    if (::renameat2(AT_FDCWD, new_path.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) != 0) {
      return check_error({errno, std::generic_category()}, "replace", path);
    }
    return Result<void>();
  });
  RECKON_RETURN_IF_ERROR(file_system.sync_directory());
  remove_all(new_path, error);
  RECKON_RETURN_IF_ERROR(replaced);
  RECKON_RETURN_IF_ERROR(check_error(error, "remove", new_path));
  RECKON_COUNT_EVENT("store_index_rebuilt");
  return remove_damage_marker(file_system);
}

}  // namespace reckon
