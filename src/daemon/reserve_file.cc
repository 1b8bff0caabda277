#include "daemon/reserve_file.h"

#include <spdlog/spdlog.h>

#include "common/result.h"

namespace reckon {
namespace {

constexpr const char* kFileName = "reserve";
// Less than the free space at which a store accepts puts, so that puts cannot use it up.
constexpr uint64_t kFileSize = 4 * kMiB;
constexpr Duration kUpdateInterval = 2s;

}  // namespace

ReserveFile::ReserveFile(Scheduler& scheduler, FileSystem& file_system)
    : file_system_(file_system), timer_(scheduler) {
  handle_timer();
}

void ReserveFile::handle_timer() {
  if (const Result<void> updated = update_file(); !updated) {
    spdlog::warn("cannot update the disk space reserve: {}", updated.error().message);
  }
  timer_.start(kUpdateInterval, [this] { handle_timer(); });
}

Result<void> ReserveFile::update_file() {
  const Result<DiskSpace> space = file_system_.get_space();
  RECKON_RETURN_IF_ERROR(space);
  if (space->available_bytes < kFileSize / 4) {
    has_allocated_file_ = false;
    const Result<void> removed = file_system_.remove_file(kFileName);
    if (removed) spdlog::warn("the disk is full; released the reserve of {} bytes", kFileSize);
    return has_error_code(removed, ErrorCode::NotFound) ? Result<void>() : removed;
  }
  if (has_allocated_file_ || space->available_bytes < 4 * kFileSize) return {};
  const auto file = file_system_.open_file(kFileName, OpenMode::CreateIfAbsent);
  RECKON_RETURN_IF_ERROR(file);
  RECKON_RETURN_IF_ERROR((*file)->resize(kFileSize));
  has_allocated_file_ = true;
  return {};
}

}  // namespace reckon
