#include "store/open_store.h"

#include "common/result.h"
#include "store/index/damage_marker.h"
#include "store/index/memory_index.h"
#include "store/index/rocksdb_index.h"
#include "store/index_rebuild.h"
#include "store/local_store.h"
#include "store/log_replay.h"

namespace reckon {
namespace {

Result<std::unique_ptr<Store>> load_store(Scheduler& scheduler, FileSystem& file_system,
                                          const StoreOptions& options) {
  const auto identity = load_identity(scheduler, file_system, options);
  RECKON_RETURN_IF_ERROR(identity);
  if (has_damage_marker(file_system)) {
    RECKON_RETURN_IF_ERROR(rebuild_index(scheduler, file_system, options));
  }
  auto index = options.index_kind == IndexKind::RocksDb
                   ? open_rocksdb_index(scheduler, file_system,
                                        options.directory / kIndexDirectoryName, options.rocksdb)
                   : open_memory_index(file_system);
  RECKON_RETURN_IF_ERROR(index);
  auto state =
      std::make_unique<StoreState>(scheduler, file_system, options, *identity, std::move(*index));
  const auto log_end = replay_log(*state);
  RECKON_RETURN_IF_ERROR(log_end);
  state->replicas.load_uncommitted_rows();
  RECKON_RETURN_IF_ERROR(state->index->finish_start_up());
  return create_local_store(scheduler, std::move(state), *log_end);
}

}  // namespace

Result<std::unique_ptr<Store>> open_store(Scheduler& scheduler, FileSystem& file_system,
                                          const StoreOptions& options) {
  const bool was_marked = has_damage_marker(file_system);
  auto store = load_store(scheduler, file_system, options);
  if (!store && !was_marked && has_damage_marker(file_system)) {
    return load_store(scheduler, file_system, options);
  }
  return store;
}

}  // namespace reckon
