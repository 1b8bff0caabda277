#include "disk/btrfs_quota.h"

#include <fmt/format.h>
#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <sys/ioctl.h>

#include <fstream>
#include <span>

namespace reckon {

BtrfsQuota::BtrfsQuota(const DiskDescriptor& directory) {
  btrfs_ioctl_fs_info_args file_system{};
  // This form of the lookup returns only the id of the subvolume, and needs no privilege.
  btrfs_ioctl_ino_lookup_args subvolume{.objectid = BTRFS_FIRST_FREE_OBJECTID};
  if (::ioctl(directory.get_number(), BTRFS_IOC_FS_INFO, &file_system) != 0 ||
      ::ioctl(directory.get_number(), BTRFS_IOC_INO_LOOKUP, &subvolume) != 0) {
    return;
  }
  const auto join_bytes = [&](size_t offset, size_t count) {
    return fmt::join(std::span(file_system.fsid).subspan(offset, count), "");
  };
  group_path_ = fmt::format("/sys/fs/btrfs/{:02x}-{:02x}-{:02x}-{:02x}-{:02x}/qgroups/0_{}",
                            join_bytes(0, 4), join_bytes(4, 2), join_bytes(6, 2), join_bytes(8, 2),
                            join_bytes(10, 6), subvolume.treeid);
}

std::optional<uint64_t> BtrfsQuota::read_limit_bytes() const {
  if (group_path_.empty()) return std::nullopt;
  uint64_t limit_bytes = 0;
  // max_exclusive does not limit the size of the files, because a snapshot may share their blocks.
  std::ifstream(group_path_ / "max_referenced") >> limit_bytes;
  if (limit_bytes == 0) return std::nullopt;
  return limit_bytes;
}

}  // namespace reckon
