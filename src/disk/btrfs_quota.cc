#include "disk/btrfs_quota.h"

#include <fmt/format.h>
#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <sys/ioctl.h>

#include <fstream>
#include <span>

namespace reckon {
namespace {

// Returns 0 if the file is absent, as for a limit that is not set.
uint64_t read_byte_count(const std::filesystem::path& path) {
  uint64_t byte_count = 0;
  std::ifstream(path) >> byte_count;
  return byte_count;
}

}  // namespace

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
  // max_exclusive does not limit the size of the files, because a snapshot may share their blocks.
  const uint64_t limit_bytes = read_byte_count(group_path_ / "max_referenced");
  if (limit_bytes == 0) return std::nullopt;
  return limit_bytes;
}

bool BtrfsQuota::has_indirect_limit() const {
  if (group_path_.empty()) return false;
  if (read_byte_count(group_path_ / "max_exclusive") > 0) return true;
  std::error_code error;
  for (std::filesystem::directory_iterator group(group_path_.parent_path(), error);
       !error && group != end(group); group.increment(error)) {
    if (group->path().filename().native().starts_with("0_")) continue;
    for (const char* name : {"max_referenced", "max_exclusive"}) {
      if (read_byte_count(group->path() / name) > 0) return true;
    }
  }
  return false;
}

}  // namespace reckon
