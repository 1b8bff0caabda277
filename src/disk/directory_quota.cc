#include "disk/directory_quota.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

#include "common/units.h"

namespace reckon {
namespace {

constexpr std::chrono::seconds kQuotaProbeInterval{10};
// A probe finds the limit to within this fraction of the directory's size.
constexpr uint64_t kQuotaStepDivisor = 64;
// It looks this far ahead: twice a store's reserve, and more than is written between two probes.
constexpr uint64_t kMaxProbeDivisor = 4;
constexpr uint64_t kProbeMarginBytes = kGiB;
// Above the reserve of the smallest store.
constexpr uint64_t kMinProbeRoomBytes = 16 * kMiB;
// Replaces kProbeMarginBytes before the first error, when other writers may need the room.
constexpr uint64_t kEarlyProbeMarginBytes = 64 * kMiB;

// Returns 0 or an errno. The file has no name, so closing it frees its blocks, also after a crash.
int try_allocate_bytes(const std::filesystem::path& directory, uint64_t size_bytes) {
  const int number = ::open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, S_IWUSR);
  if (number < 0) return errno;
  const FileDescriptor file(number);
  return ::fallocate(file.get(), /*mode=*/0, /*offset=*/0, size_bytes) == 0 ? 0 : errno;
}

uint64_t compute_step_bytes(uint64_t used_bytes) {
  return std::max<uint64_t>(used_bytes / kQuotaStepDivisor, kMiB);
}

// Skips a file that is removed meanwhile, and counts one with several links once.
uint64_t measure_directory_bytes(const std::filesystem::path& directory) {
  uint64_t byte_count = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error);
       !error && entry != end(entry); entry.increment(error)) {
    struct stat status{};
    if (::lstat(entry->path().c_str(), &status) == 0 && status.st_nlink > 0) {
      byte_count += status.st_blocks * S_BLKSIZE / status.st_nlink;
    }
  }
  return byte_count;
}

}  // namespace

uint64_t DirectoryQuota::measure_available_bytes(uint64_t disk_available_bytes) {
  const uint64_t known_bytes = std::min(disk_available_bytes, measure_subvolume_bytes());
  return std::min(known_bytes, infer_available_bytes(known_bytes));
}

// Ignores the kernel's count of the used bytes, which includes removed files for up to 30 s.
uint64_t DirectoryQuota::measure_subvolume_bytes() const {
  const std::optional<uint64_t> limit_bytes = btrfs_quota_.read_limit_bytes();
  if (!limit_bytes) return UINT64_MAX;
  return *limit_bytes - std::min(*limit_bytes, measure_directory_bytes(directory_));
}

uint64_t DirectoryQuota::infer_available_bytes(uint64_t known_available_bytes) {
  const std::lock_guard lock(mutex_);
  const uint64_t error_count = count_quota_errors();
  const bool has_new_error = std::exchange(error_count_, error_count) != error_count;
  if (!has_new_error && !limit_bytes_) {
    if (!probe_unknown_limit(known_available_bytes)) return UINT64_MAX;
    limit_bytes_ = 0;
  }
  const uint64_t used_bytes = measure_directory_bytes(directory_);
  const auto now = std::chrono::steady_clock::now();
  if (has_new_error) {
    limit_bytes_ = used_bytes;
    next_probe_time_ = now + kQuotaProbeInterval;
  } else if (used_bytes > *limit_bytes_ || now >= next_probe_time_) {
    limit_bytes_ = std::max(*limit_bytes_, used_bytes);
    probe_higher_limit(used_bytes);
  }
  return *limit_bytes_ - used_bytes;
}

bool DirectoryQuota::probe_unknown_limit(uint64_t known_available_bytes) {
  if (const auto now = std::chrono::steady_clock::now(); now >= next_limit_check_time_) {
    has_indirect_limit_ = btrfs_quota_.has_indirect_limit();
    next_limit_check_time_ = now + kQuotaProbeInterval;
  }
  if (!has_indirect_limit_) return false;
  const uint64_t used_bytes = measure_directory_bytes(directory_);
  if (used_bytes < next_probe_bytes_) return false;
  // The allocation must not fill the disk.
  const uint64_t size_bytes =
      std::min(used_bytes / kMaxProbeDivisor + kEarlyProbeMarginBytes, known_available_bytes / 2);
  next_probe_bytes_ = used_bytes + compute_step_bytes(used_bytes);
  const int error_number = try_allocate_bytes(directory_, size_bytes);
  // See probe_higher_limit().
  error_count_ = count_quota_errors();
  return error_number == EDQUOT;
}

void DirectoryQuota::probe_higher_limit(uint64_t used_bytes) {
  const uint64_t step_bytes = compute_step_bytes(used_bytes);
  const uint64_t max_bytes = used_bytes / kMaxProbeDivisor + kProbeMarginBytes;
  uint64_t available_bytes = *limit_bytes_ - used_bytes;
  if (available_bytes + step_bytes >= max_bytes) return;
  // A probe at the limit can fail concurrent writes, so it waits until the store is nearly full.
  if (has_probe_failed_ && available_bytes > used_bytes / kMaxProbeDivisor + kMinProbeRoomBytes) {
    return;
  }
  // Doubles the increment until an allocation fails, and then halves it.
  has_probe_failed_ = false;
  for (uint64_t increment = step_bytes; increment >= step_bytes && available_bytes < max_bytes;
       increment = has_probe_failed_ ? increment / 2 : increment * 2) {
    const uint64_t size_bytes = std::min(available_bytes + increment, max_bytes);
    if (try_allocate_bytes(directory_, size_bytes) == 0) {
      available_bytes = size_bytes;
    } else {
      has_probe_failed_ = true;
    }
  }
  limit_bytes_ = used_bytes + available_bytes;
  if (has_probe_failed_) next_probe_time_ = std::chrono::steady_clock::now() + kQuotaProbeInterval;
  // A write that the probe has made fail is repeated, and says nothing about the limit.
  error_count_ = count_quota_errors();
}

}  // namespace reckon
