#include "daemon/quarantine.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "pg/former_stores.h"
#include "runtime/background.h"
#include "store/open_store.h"

namespace reckon {
namespace {

constexpr std::string_view kDirectoryName = "quarantine";

std::error_code move_entries(const std::filesystem::path& source, std::string_view prefix,
                             const std::filesystem::path& destination) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(source, error)) {
    const std::string name = entry.path().filename();
    if (!error && name.starts_with(prefix)) rename(entry.path(), destination / name, error);
  }
  return error;
}

}  // namespace

Result<void> quarantine_store(FileSystem& file_system, const std::filesystem::path& directory) {
  RECKON_COUNT_EVENT("store_quarantined");
  const std::filesystem::path destination =
      directory / kDirectoryName /
      std::to_string(std::chrono::system_clock::now().time_since_epoch().count());
  std::error_code error;
  create_directories(destination, error);
  // Segments without an identity are a damaged store too, so the next start resumes after a crash.
  for (const std::string_view prefix : kStoreFilePrefixes) {
    if (!error) error = move_entries(directory, prefix, destination);
    RECKON_RETURN_IF_ERROR(file_system.sync_directory());
  }
  if (error) {
    return make_error(ErrorCode::IoError, "cannot move the damaged store to {}: {}",
                      destination.string(), error.message());
  }
  spdlog::error("moved the damaged store to {}; a new one copies the objects from other nodes",
                destination.string());
  return {};
}

Task<void> remove_redundant_quarantine(Scheduler& scheduler, const StorageNode& node,
                                       std::filesystem::path directory) {
  directory /= kDirectoryName;
  std::error_code error;
  if (!exists(directory, error)) co_return;
  while (node.get_pg_host() == nullptr) co_await sleep_for(scheduler, 1s);
  co_await wait_until_former_stores_are_redundant(node.get_pg_host()->get_context());
  const Future<std::error_code> removal = compute_in_background(scheduler, [directory] {
    std::error_code removal_error;
    remove_all(directory, removal_error);
    return removal_error;
  });
  error = co_await removal;
  if (error) {
    spdlog::warn("cannot remove {}: {}", directory.string(), error.message());
  } else {
    spdlog::info("removed {}, because other nodes hold its data", directory.string());
  }
}

}  // namespace reckon
