#pragma once

#include <chrono>
#include <filesystem>
#include <mutex>

#include "disk/btrfs_quota.h"
#include "disk/disk_descriptor.h"

namespace reckon {

// A quota that statvfs(2) does not show. That of a btrfs subvolume is known in advance. Any other,
// or the share that other directories leave, is inferred: the size of the directory at the last
// EDQUOT, plus what trial allocations have obtained since. If btrfs shows that such a limit may
// apply, a trial allocation meets it before any write does.
class DirectoryQuota {
 public:
  explicit DirectoryQuota(const DiskDescriptor& directory)
      : directory_(directory.get_stable_path()), btrfs_quota_(directory) {}

  // Returns `disk_available_bytes` while no quota is known. Blocks, and is thread-safe.
  uint64_t measure_available_bytes(uint64_t disk_available_bytes);

 private:
  uint64_t measure_subvolume_bytes() const;
  uint64_t infer_available_bytes(uint64_t known_available_bytes);
  // Returns whether an unknown limit leaves less room than the store's reserve will soon need.
  bool probe_unknown_limit(uint64_t known_available_bytes);
  void probe_higher_limit(uint64_t used_bytes);

  std::filesystem::path directory_;
  BtrfsQuota btrfs_quota_;
  std::mutex mutex_;
  uint64_t error_count_ = count_quota_errors();
  std::optional<uint64_t> limit_bytes_;
  bool has_probe_failed_ = false;
  std::chrono::steady_clock::time_point next_probe_time_;
  bool has_indirect_limit_ = false;
  std::chrono::steady_clock::time_point next_limit_check_time_;
  // The size of the directory from which probe_unknown_limit() allocates again.
  uint64_t next_probe_bytes_ = 0;
};

}  // namespace reckon
