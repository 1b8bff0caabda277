#include "daemon/quarantine.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "disk/disk_descriptor.h"
#include "pg/context/former_stores.h"
#include "runtime/background.h"
#include "runtime/backoff.h"
#include "store/open_store.h"
#include "store/quarantine_files.h"

namespace reckon {

Result<std::unique_ptr<Store>> open_or_replace_store(Scheduler& scheduler, FileSystem& file_system,
                                                     const StoreOptions& options) {
  RECKON_RETURN_IF_ERROR(finish_store_moves(options.directory));
  auto store = open_store(scheduler, file_system, options);
  if (!has_error_code(store, ErrorCode::Corrupt)) return store;
  spdlog::error("the store cannot be repaired: {}", resolve_stable_paths(store.error().message));
  const Result<std::string> name = quarantine_store(options.directory);
  RECKON_RETURN_IF_ERROR(name);
  RECKON_COUNT_EVENT("store_quarantined");
  spdlog::error("moved the damaged store to {}; a new one copies the objects from other nodes",
                resolve_stable_paths(options.directory / kQuarantineDirectoryName / *name));
  return open_store(scheduler, file_system, options);
}

Task<void> remove_redundant_quarantine(Scheduler& scheduler, StorageNode& node,
                                       FileSystem& file_system, std::filesystem::path directory) {
  const std::string path = resolve_stable_paths(directory / kQuarantineDirectoryName);
  if (const auto entries = list_quarantine_entries(directory); !entries || entries->empty())
    co_return;
  spdlog::warn(
      "{} stays until every pg of this node has all its copies; if the disk has no room for them, "
      "drain this node and then cancel the drain; if some pgs remain blocked, see "
      "`reckon node restore --help`",
      path);
  while (node.get_pg_host() == nullptr) co_await sleep_for(scheduler, 1s);
  Backoff backoff(1s, 1min);
  while (true) {
    co_await wait_until_former_stores_are_redundant(node.get_pg_host()->get_context());
    const Future<Result<void>> removal =
        compute_in_background(scheduler, [&file_system, directory] {
          // The listing fails if the data directory was replaced, after which the node changes
          // nothing.
          return file_system.list_files().and_then(
              [&](const auto& /*names*/) { return remove_quarantine_entries(directory); });
        });
    const Result<void> removed = co_await removal;
    if (removed) break;
    spdlog::warn("cannot remove {}: {}; retrying until it succeeds", path, removed.error().message);
    co_await sleep_for(scheduler, backoff.get_next_delay(scheduler));
  }
  node.record_quarantine_removal();
  spdlog::info("removed {}, because every pg of this node has all its copies", path);
}

}  // namespace reckon
