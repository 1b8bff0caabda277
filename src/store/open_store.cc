#include "store/open_store.h"

#include "common/result.h"
#include "store/index/memory_index.h"
#include "store/index/rocksdb_index.h"
#include "store/local_store.h"
#include "store/log_replay.h"

namespace reckon {
namespace {

Result<std::unique_ptr<Store>> load_store(Scheduler& scheduler, FileSystem& file_system,
                                          const StoreOptions& options) {
  const auto identity = load_identity(scheduler, file_system, options);
  RECKON_RETURN_IF_ERROR(identity);
  auto index = options.index_kind == IndexKind::RocksDb
                   ? open_rocksdb_index(scheduler, file_system, options.directory / "index")
                   : open_memory_index(file_system);
  RECKON_RETURN_IF_ERROR(index);
  auto state =
      std::make_unique<StoreState>(scheduler, file_system, options, *identity, std::move(*index));
  const auto log_end = replay_log(*state);
  RECKON_RETURN_IF_ERROR(log_end);
  return create_local_store(scheduler, std::move(state), *log_end);
}

}  // namespace

Result<std::unique_ptr<Store>> open_store(Scheduler& scheduler, FileSystem& file_system,
                                          const StoreOptions& options) {
  auto store = load_store(scheduler, file_system, options);
  if (!has_error_code(store, ErrorCode::Corrupt)) return store;
  return make_error(ErrorCode::Corrupt,
                    "the store is damaged: {}; move the data directory away and restart the node, "
                    "which then copies its objects from the other holders",
                    store.error().message);
}

}  // namespace reckon
