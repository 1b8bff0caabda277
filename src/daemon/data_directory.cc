#include "daemon/data_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "disk/disk_descriptor.h"

namespace reckon {
namespace {

namespace fs = std::filesystem;

Result<fs::path> resolve_path(const std::string& path) {
  std::error_code error;
  fs::path resolved = fs::weakly_canonical(fs::current_path() / path, error);
  if (error) return make_file_error(error.value(), "realpath", path);
  return resolved;
}

// Unlike a comparison of device numbers, this detects bind mounts too.
bool is_mount_root(const fs::path& path) {
  struct statx status{};
  return ::statx(AT_FDCWD, path.c_str(), 0, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

}  // namespace

Result<MountPoint> find_mount_point(const DaemonArguments& arguments) {
  Result<fs::path> path = resolve_path(arguments.directory);
  RECKON_RETURN_IF_ERROR(path);
  while (path->has_relative_path() && !is_mount_root(*path)) path = path->parent_path();
  if (!arguments.mount_point) return MountPoint{.path = *path};
  if (resolve_path(*arguments.mount_point) != *path) {
    return make_error(
        ErrorCode::InvalidArgument,
        "the data directory is not on the disk at {:?}, but on {:?}; mount that disk, "
        "or correct --mount-point",
        *arguments.mount_point, path->native());
  }
  return MountPoint{.path = *path, .is_explicit = true};
}

}  // namespace reckon
