#include "store/open_store.h"

#include <spdlog/spdlog.h>

#include "common/result.h"
#include "store/index/damage_marker.h"
#include "store/index/memory_index.h"
#include "store/index/rocksdb_index.h"
#include "store/index_rebuild.h"
#include "store/local_store.h"
#include "store/log_replay.h"

namespace reckon {
namespace {

// One failed read does not prove that a store is beyond repair.
constexpr int kRepairAttemptCount = 2;

Result<std::unique_ptr<Store>> start_store(Scheduler& scheduler,
                                           std::unique_ptr<StoreState> state) {
  const auto log_end = replay_log(*state);
  RECKON_RETURN_IF_ERROR(log_end);
  state->replicas.load_uncommitted_rows();
  RECKON_RETURN_IF_ERROR(state->index->finish_start_up());
  return create_local_store(scheduler, std::move(state), *log_end);
}

Result<std::unique_ptr<Store>> load_store(Scheduler& scheduler, FileSystem& file_system,
                                          const StoreOptions& options) {
  const auto identity = load_identity(scheduler, file_system, options);
  RECKON_RETURN_IF_ERROR(identity);
  auto index = options.index_kind == IndexKind::RocksDb
                   ? open_rocksdb_index(scheduler, file_system,
                                        options.directory / kIndexDirectoryName, options.rocksdb)
                   : open_memory_index(file_system);
  RECKON_RETURN_IF_ERROR(index);
  return start_store(scheduler, std::make_unique<StoreState>(scheduler, file_system, options,
                                                             *identity, std::move(*index)));
}

Result<std::unique_ptr<Store>> load_store_with_unsaved_index(Scheduler& scheduler,
                                                             FileSystem& file_system,
                                                             const StoreOptions& options,
                                                             const StoreIdentity& identity) {
  auto index = rebuild_index_in_memory(scheduler, file_system, options, identity);
  RECKON_RETURN_IF_ERROR(index);
  const Result<DiskSpace> space = file_system.get_space();
  RECKON_RETURN_IF_ERROR(space);
  auto state = std::make_unique<StoreState>(scheduler, file_system, options, identity,
                                            std::move(index->index));
  state->rebuild_source_segments = std::move(index->source_segments);
  state->has_unsaved_repairs = true;
  state->rebuild_space_bytes =
      space->available_bytes + state->index->get_size().buffered_bytes + options.min_segment_bytes;
  return start_store(scheduler, std::move(state));
}

Result<std::unique_ptr<Store>> repair_store(Scheduler& scheduler, FileSystem& file_system,
                                            const StoreOptions& options) {
  if (options.index_kind != IndexKind::RocksDb) return load_store(scheduler, file_system, options);
  const auto identity = load_identity(scheduler, file_system, options);
  RECKON_RETURN_IF_ERROR(identity);
  Result<void> rebuilt = rebuild_index(scheduler, file_system, options, *identity);
  // An index in memory waits for more free space than the disk has now, which it may never get if
  // the shortage has already ended.
  if (has_error_code(rebuilt, ErrorCode::NoSpace)) {
    rebuilt = rebuild_index(scheduler, file_system, options, *identity);
  }
  if (has_error_code(rebuilt, ErrorCode::NoSpace)) {
    spdlog::warn("{}; keeping the rebuilt index in memory", rebuilt.error().message);
    return load_store_with_unsaved_index(scheduler, file_system, options, *identity);
  }
  RECKON_RETURN_IF_ERROR(rebuilt);
  auto store = load_store(scheduler, file_system, options);
  // The rebuild has just read everything, so a further failure of the index is one of the disk.
  if (!store && has_damage_marker(file_system)) store.error().code = ErrorCode::IoError;
  return store;
}

Result<std::unique_ptr<Store>> load_or_repair_store(Scheduler& scheduler, FileSystem& file_system,
                                                    const StoreOptions& options) {
  // A full disk may have no room for the marker, so Corrupt starts a repair without one too.
  if (!options.is_index_damaged && !has_damage_marker(file_system)) {
    auto store = load_store(scheduler, file_system, options);
    if (!has_error_code(store, ErrorCode::Corrupt)) return store;
  }
  for (int attempt_number = 1;; ++attempt_number) {
    auto store = repair_store(scheduler, file_system, options);
    if (!has_error_code(store, ErrorCode::Corrupt) || attempt_number == kRepairAttemptCount) {
      return store;
    }
  }
}

}  // namespace

Result<std::unique_ptr<Store>> open_store(Scheduler& scheduler, FileSystem& file_system,
                                          const StoreOptions& options) {
  auto store = load_or_repair_store(scheduler, file_system, options);
  if (!has_error_code(store, ErrorCode::NoSpace)) return store;
  // The first replay has saved a LogRepair, with which the second needs no checkpoint.
  return load_or_repair_store(scheduler, file_system, options);
}

}  // namespace reckon
