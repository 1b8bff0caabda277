#pragma once

#include <chrono>
#include <filesystem>
#include <mutex>

#include "disk/disk_descriptor.h"

namespace reckon {

// Infers a quota that statvfs(2) does not show: the size of the directory at the last EDQUOT,
// plus what trial allocations have obtained since.
class DirectoryQuota {
 public:
  explicit DirectoryQuota(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Returns UINT64_MAX until a write has exceeded the quota. Blocks, and is thread-safe.
  uint64_t measure_available_bytes();

 private:
  void probe_higher_limit(uint64_t used_bytes);

  std::filesystem::path directory_;
  std::mutex mutex_;
  uint64_t error_count_ = count_quota_errors();
  std::optional<uint64_t> limit_bytes_;
  std::chrono::steady_clock::time_point next_probe_time_;
};

}  // namespace reckon
