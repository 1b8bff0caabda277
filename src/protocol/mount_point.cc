#include "protocol/mount_point.h"

#include "common/result.h"

namespace reckon {

Result<void> check_mount_point(const MountPoint& current, const std::string& recorded_path) {
  const std::string prefix = current.path.ends_with('/') ? current.path : current.path + '/';
  if (current.is_explicit || current.path == recorded_path || !recorded_path.starts_with(prefix)) {
    return {};
  }
  return make_error(
      ErrorCode::InvalidArgument,
      "the data directory is not on the disk at {0:?}, as it was before, but on {1:?}; "
      "mount that disk, or pass --mount-point {1:?} if the directory was moved",
      recorded_path, current.path);
}

Result<void> check_mount_root(const MountPoint& current, const MountPoint& recorded) {
  if (current.path != recorded.path) return check_mount_point(current, recorded.path);
  if (current.is_explicit || recorded.root.empty() || current.root.size() <= recorded.root.size() ||
      (recorded.root != "/" && !current.root.ends_with(recorded.root))) {
    return {};
  }
  return make_error(ErrorCode::InvalidArgument,
                    "the mount at {0:?} shows {1:?} of its file system, and no longer {2:?}; mount "
                    "the disk behind it, or pass --mount-point {0:?} if the directory was moved",
                    current.path, current.root, recorded.root);
}

}  // namespace reckon
