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

}  // namespace reckon
