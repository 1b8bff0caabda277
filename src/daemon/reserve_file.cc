#include "daemon/reserve_file.h"

#include <spdlog/spdlog.h>

#include "common/result.h"
#include "runtime/background.h"

namespace reckon {
namespace {

constexpr Duration kUpdateInterval = 2s;

}  // namespace

Result<void> ReserveFile::update_file(FileSystem& file_system) {
  const Result<DiskSpace> space = file_system.get_space();
  RECKON_RETURN_IF_ERROR(space);
  if (space->available_bytes < kFileSize / 4) {
    const Result<void> removed = file_system.remove_file(kFileName);
    if (removed) spdlog::warn("the disk is full; released the reserve of {} bytes", kFileSize);
    return has_error_code(removed, ErrorCode::NotFound) ? Result<void>() : removed;
  }
  if (space->available_bytes < 4 * kFileSize) return {};
  const auto file = file_system.open_file(kFileName, OpenMode::CreateIfAbsent);
  RECKON_RETURN_IF_ERROR(file);
  return (*file)->get_size() == kFileSize ? Result<void>() : (*file)->resize(kFileSize);
}

ReserveFile::ReserveFile(Scheduler& scheduler, FileSystem& file_system)
    : scheduler_(scheduler), file_system_(file_system), timer_(scheduler) {
  finish_update(update_file(file_system));
}

void ReserveFile::finish_update(const Result<void>& updated) {
  if (!updated) spdlog::warn("cannot update the disk space reserve: {}", updated.error().message);
  timer_.start(kUpdateInterval, [this] {
    compute_in_background(
        scheduler_, [&file_system = file_system_] { return update_file(file_system); },
        guard_.bind([this](const Result<void>& result) { finish_update(result); }));
  });
}

}  // namespace reckon
