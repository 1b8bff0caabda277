#pragma once

#include <chrono>
#include <filesystem>
#include <mutex>

#include "disk/btrfs_quota.h"
#include "disk/disk_descriptor.h"

namespace reckon {

// A quota that statvfs(2) does not show. That of a btrfs subvolume is known in advance. Any other,
// or the share that other directories leave, is inferred: the size of the directory at the last
// EDQUOT, plus what trial allocations have obtained since.
class DirectoryQuota {
 public:
  explicit DirectoryQuota(const DiskDescriptor& directory)
      : directory_(directory.get_stable_path()), btrfs_quota_(directory) {}

  // Returns UINT64_MAX while no quota is known. Blocks, and is thread-safe.
  uint64_t measure_available_bytes();

 private:
  uint64_t measure_subvolume_bytes() const;
  uint64_t infer_available_bytes();
  void probe_higher_limit(uint64_t used_bytes);

  std::filesystem::path directory_;
  BtrfsQuota btrfs_quota_;
  std::mutex mutex_;
  uint64_t error_count_ = count_quota_errors();
  std::optional<uint64_t> limit_bytes_;
  bool has_probe_failed_ = false;
  std::chrono::steady_clock::time_point next_probe_time_;
};

}  // namespace reckon
