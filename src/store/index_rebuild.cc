#include "store/index_rebuild.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "runtime/numbered_files.h"
#include "store/index/damage_marker.h"
#include "store/index/rocksdb_cursor.h"
#include "store/index/rocksdb_database.h"
#include "store/index/rocksdb_index.h"
#include "store/log/version_search.h"
#include "store/maintenance/checkpoint.h"
#include "store/quarantine_files.h"
#include "store/shard_rebuild.h"

namespace reckon {
namespace {

constexpr std::string_view kNewDirectoryName = "index-rebuilt";

enum class IndexMedium : uint8_t { Disk, Memory };

class IndexRebuild {
 public:
  // `state` has an empty index.
  IndexRebuild(RocksDbDatabase& damaged, Checkpoint checkpoint, StoreState& state,
               IndexMedium medium)
      : damaged_(damaged), checkpoint_(std::move(checkpoint)), state_(state), medium_(medium) {}

  Result<void> copy_index() {
    state_.objects.restore_generations(checkpoint_.objects);
    state_.shards.restore_generations(checkpoint_.shards);
    RECKON_RETURN_IF_ERROR(visit_rows(IndexKey(IndexTable::Requests),
                                      [&](std::string_view key, std::string_view value) {
                                        state_.index->put_value(key, value);
                                      }));
    const Result<void> objects_copied = visit_rows(
        IndexKey(IndexTable::Objects), std::bind_front(&IndexRebuild::copy_object_row, this));
    if (!has_error_code(objects_copied, ErrorCode::Corrupt)) RECKON_RETURN_IF_ERROR(objects_copied);
    for (const auto& [id, expected] : checkpoint_.objects.list_totals()) {
      if (!objects_copied || !is_complete(id.pg, *expected, {})) {
        RECKON_RETURN_IF_ERROR(copy_remaining_rows(id.pg, *expected));
      } else if (!checkpoint_.has_verified_rows) {
        RECKON_RETURN_IF_ERROR(check_sequence_rows(id.pg, *expected));
      }
    }
    RECKON_RETURN_IF_ERROR(copy_shard_rows());
    if (!missing_versions_.empty() || !list_incomplete_shard_sets(state_, checkpoint_).empty()) {
      RECKON_RETURN_IF_ERROR(restore_missing_versions());
    }
    for (const auto& [pg, expected] : checkpoint_.objects.pgs) {
      state_.objects.set_purge_floor(pg, expected.purge_floor);
    }
    state_.objects.set_unlisted_corruption(checkpoint_.objects.has_unlisted_corruption);
    for (const auto& [pg, key] : checkpoint_.objects.corrupt_keys) {
      if (state_.objects.find_row(pg, key)) state_.objects.mark_corrupt(pg, key);
    }
    checkpoint_.objects = state_.objects.get_state();
    checkpoint_.shards = state_.shards.get_state();
    checkpoint_.locations.clear();
    checkpoint_.live_bytes = list_live_bytes(state_.segments);
    state_.index->put_value(IndexKey(IndexTable::Checkpoint), encode_stored(checkpoint_).view());
    return write_changes();
  }

  uint64_t get_lost_count() const { return missing_versions_.size(); }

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
    if (medium_ == IndexMedium::Memory) return {};
    const Result<void> written =
        state_.index->get_status().and_then([&] { return state_.index->begin_checkpoint()(); });
    if (!written) {
      return make_error(
          has_error_code(written, ErrorCode::NoSpace) ? ErrorCode::NoSpace : ErrorCode::IoError,
          "cannot write the rebuilt index: {}", written.error().message);
    }
    state_.index->finish_checkpoint();
    return {};
  }

  void copy_object_row(std::string_view row_key, std::string_view value) {
    const auto [pool, key] = parse_object_row_key(row_key);
    state_.objects.restore_row(pool, key, decode_object_row(value));
  }

  // Copies the rows of each set and source up to its first unreadable one.
  Result<void> copy_shard_rows() {
    for (const auto& set : checkpoint_.shards.list_totals()) {
      const Result<void> visited =
          visit_rows(IndexKey(IndexTable::Shards, set.first.generation),
                     [&](std::string_view row_key, std::string_view value) {
                       const ShardRowEntry entry = ShardRowEntry::parse_row(row_key, value);
                       state_.shards.restore_row(set.first, entry.version, entry.row);
                     });
      if (!has_error_code(visited, ErrorCode::Corrupt)) RECKON_RETURN_IF_ERROR(visited);
    }
    return {};
  }

  // The digests of an index of release 0.1 were computed from its object rows, so only a readable
  // sequence row can show that one of those is outdated.
  Result<void> check_sequence_rows(PgId pg, const IndexedPg& expected) {
    bool has_all_versions = true;
    const Result<void> visited =
        visit_rows(IndexKey(IndexTable::Sequences, expected.generation),
                   [&](std::string_view row_key, std::string_view value) {
                     has_all_versions &= has_version(pg, SequenceRow::parse_row(row_key, value));
                   });
    if (!has_error_code(visited, ErrorCode::Corrupt)) RECKON_RETURN_IF_ERROR(visited);
    if (has_all_versions) return {};
    return make_error(ErrorCode::Corrupt, "the index has outdated rows of pg {}", pg);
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
      RECKON_RETURN_IF_ERROR(copy_version({pg, expected.generation}, row));
      if (has_version(pg, row)) continue;
      lost += VersionDigest::from_version(row.key, row.sequence);
      missing_versions_.insert({pg, row.key, row.sequence, expected.generation});
    }
    if (is_complete(pg, expected, lost)) return {};
    return make_error(ErrorCode::Corrupt, "the index rows of pg {} do not match their digest", pg);
  }

  // Leaves the versions that the log lacks in `missing_versions_`, and removes their claims.
  Result<void> restore_missing_versions() {
    RECKON_RETURN_IF_ERROR(state_.segments.open_files());
    // Only these segments have live bytes for which no copied row accounts.
    std::set<SegmentNumber>& segments = state_.rebuild_source_segments;
    for (const auto& [number, live_bytes] : checkpoint_.live_bytes) {
      if (state_.segments.get_live_bytes(number) < live_bytes) segments.insert(number);
    }
    const Result<bool> lacks_shards = restore_shard_rows(state_, checkpoint_, segments);
    RECKON_RETURN_IF_ERROR(lacks_shards);
    BatchReader reader(state_.file_system, state_.segments.get_segments(), state_.codec);
    const auto found =
        find_logged_versions(reader, segments, checkpoint_.position, missing_versions_);
    RECKON_RETURN_IF_ERROR(found);
    for (const auto& [id, logged] : *found) {
      // A placeholder has no record, so one with its sequence number may be a discarded entry.
      const IndexedPg& totals = *checkpoint_.objects.find_totals({id.pg, id.generation});
      if (totals.placeholders.contains(get_range(id))) continue;
      RECKON_COUNT_EVENT("store_index_row_restored");
      state_.objects.restore_row(id.pg.pool, id.key,
                                 {id.pg.index, id.generation, logged.info, logged.location});
      missing_versions_.erase(id);
    }
    for (const VersionId& id : missing_versions_) {
      const std::optional<PgId> pg =
          state_.objects.find_row_pg(id.pg.pool, id.key, {id.pg.index, id.generation});
      if (!pg) continue;
      ReplicaTable::SavedReplica& replica = checkpoint_.replicas.replicas.at(*pg);
      if (replica.claims.contains(get_range(id))) replica.lost_versions.add(get_range(id));
      replica.claims.remove(get_range(id));
    }
    // Without checkpoints, none of `segments` is removed.
    if ((missing_versions_.empty() && !*lacks_shards) || medium_ == IndexMedium::Memory) return {};
    return retain_log(state_.options.directory, state_.identity.store_id.value);
  }

  static SequenceRange get_range(const VersionId& id) { return {id.sequence - 1, id.sequence}; }

  // Succeeds without effect if the object row is unreadable.
  Result<void> copy_version(SourceId id, const SequenceRow& row) {
    const IndexKey row_key = make_object_row_key(id.pg.pool, row.key);
    const Result<std::string> value = damaged_.read_value(row_key);
    if (!has_error_code(value, ErrorCode::Corrupt)) RECKON_RETURN_IF_ERROR(value);
    if (value && !value->empty()) {
      copy_object_row(row_key, *value);
    } else if (row.is_tombstone) {
      state_.objects.restore_row(id.pg.pool, row.key,
                                 {id.pg.index, id.generation, {.sequence = row.sequence}});
    }
    return {};
  }

  bool has_version(PgId pg, const SequenceRow& row) {
    const std::optional<ObjectRow> copy = state_.objects.find_any_row(pg.pool, row.key);
    return copy && copy->pg_index == pg.index && copy->info.sequence == row.sequence;
  }

  // Returns whether the copied versions and those in `digest` are the ones that `expected` counts.
  bool is_complete(PgId pg, const IndexedPg& expected, VersionDigest digest) const {
    if (!checkpoint_.objects.has_digests) {
      digest += state_.objects.get_contents(pg).digest;
      return digest.version_count == expected.object_count;
    }
    const IndexedPg& copied = *state_.objects.get_state().find_totals({pg, expected.generation});
    digest += copied.range_digests.sum_digests();
    return digest == expected.range_digests.sum_digests();
  }

  RocksDbDatabase& damaged_;
  Checkpoint checkpoint_;
  StoreState& state_;
  IndexMedium medium_;
  std::set<VersionId> missing_versions_;
};

// Returns an empty value for an index without a checkpoint, if the log is complete without one.
Result<std::string> read_checkpoint_row(RocksDbDatabase& damaged, FileSystem& file_system,
                                        const std::filesystem::path& directory) {
  if (std::error_code error; exists(directory / "CURRENT", error) || error) {
    RECKON_RETURN_IF_ERROR(damaged.open_read_only());
  }
  Result<std::string> value = damaged.read_value(IndexKey(IndexTable::Checkpoint));
  if (!value || !value->empty()) return value;
  const auto segments = list_file_numbers(file_system, kSegmentFilePrefix);
  RECKON_RETURN_IF_ERROR(segments);
  if (segments->empty() || segments->front() == LogPosition().segment) return value;
  return make_error(ErrorCode::Corrupt,
                    "the index has no checkpoint, and the log starts at segment {}",
                    segments->front());
}

Result<RebuiltIndex> build_new_index(Scheduler& scheduler, FileSystem& file_system,
                                     const StoreOptions& options, const StoreIdentity& identity,
                                     IndexMedium medium) {
  const std::filesystem::path path = options.directory / kIndexDirectoryName;
  RocksDbDatabase damaged(file_system, path, options.rocksdb);
  const auto value = read_checkpoint_row(damaged, file_system, path);
  RECKON_RETURN_IF_ERROR(value);
  auto index = open_rocksdb_index(scheduler, file_system, options.directory / kNewDirectoryName,
                                  options.rocksdb);
  RECKON_RETURN_IF_ERROR(index);
  // Without a checkpoint the new index is empty too, and replay starts at the first segment.
  if (value->empty()) return RebuiltIndex{std::move(*index)};
  Result<Checkpoint> checkpoint = decode_stored<Checkpoint>(*value);
  RECKON_RETURN_IF_ERROR(checkpoint);

  StoreState state(scheduler, file_system, options, identity, std::move(*index));
  IndexRebuild rebuild(damaged, std::move(*checkpoint), state, medium);
  RECKON_RETURN_IF_ERROR(rebuild.copy_index());
  spdlog::warn("rebuilt the index with {} objects; other nodes must supply {} more",
               state.objects.get_state().object_count, rebuild.get_lost_count());
  return RebuiltIndex{std::move(state.index), std::move(state.rebuild_source_segments)};
}

Result<void> check_error(const std::error_code& error, std::string_view operation,
                         const std::filesystem::path& path) {
  if (!error) return {};
  const bool is_full = error.value() == ENOSPC || error.value() == EDQUOT;
  return make_error(is_full ? ErrorCode::NoSpace : ErrorCode::IoError, "cannot {} {}: {}",
                    operation, path.string(), error.message());
}

}  // namespace

Result<void> rebuild_index(Scheduler& scheduler, FileSystem& file_system,
                           const StoreOptions& options, const StoreIdentity& identity) {
  const std::filesystem::path path = options.directory / kIndexDirectoryName;
  const std::filesystem::path new_path = options.directory / kNewDirectoryName;
  std::error_code error;
  remove_all(new_path, error);
  if (!error) create_directory(path, error);
  if (!error) create_directory(new_path, error);
  RECKON_RETURN_IF_ERROR(check_error(error, "create", new_path));

  // The new index is closed before its directory is renamed.
  const Result<void> built = upgrade_identity(file_system, identity).and_then([&] {
    return build_new_index(scheduler, file_system, options, identity, IndexMedium::Disk)
        .map([](const auto& /*index*/) {});
  });
  const Result<void> replaced = built.and_then([&] {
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

Result<RebuiltIndex> rebuild_index_in_memory(Scheduler& scheduler, FileSystem& file_system,
                                             const StoreOptions& options,
                                             const StoreIdentity& identity) {
  RECKON_COUNT_EVENT("store_index_rebuilt_in_memory");
  return build_new_index(scheduler, file_system, options, identity, IndexMedium::Memory);
}

}  // namespace reckon
