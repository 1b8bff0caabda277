#pragma once

#include <filesystem>
#include <optional>

#include "disk/disk_descriptor.h"

namespace reckon {

// The limit of the btrfs subvolume that contains a directory, which statvfs(2) does not show.
class BtrfsQuota {
 public:
  explicit BtrfsQuota(const DiskDescriptor& directory);

  // Returns nothing on another file system, without a limit, and before Linux 5.9. Blocks.
  std::optional<uint64_t> read_limit_bytes() const;
  // Returns whether a limit may apply that read_limit_bytes() does not show: the exclusive one, or
  // that of any higher group, because only root can list the members of a group.
  bool has_indirect_limit() const;

 private:
  // The subvolume's quota group in sysfs. Empty on another file system.
  std::filesystem::path group_path_;
};

}  // namespace reckon
