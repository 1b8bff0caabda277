#include "disk/directory_quota.h"

#include <sys/stat.h>

namespace reckon {
namespace {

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

uint64_t DirectoryQuota::measure_available_bytes() {
  const std::lock_guard lock(mutex_);
  const uint64_t error_count = count_quota_errors();
  const bool has_new_error = std::exchange(error_count_, error_count) != error_count;
  if (!has_new_error && !limit_bytes_) return UINT64_MAX;
  const uint64_t used_bytes = measure_directory_bytes(directory_);
  limit_bytes_ = has_new_error ? used_bytes : std::max(*limit_bytes_, used_bytes);
  return *limit_bytes_ - used_bytes;
}

}  // namespace reckon
