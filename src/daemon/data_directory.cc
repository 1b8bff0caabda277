#include "daemon/data_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <regex>

#include "daemon/reserve_file.h"
#include "disk/disk_descriptor.h"
#include "store/quarantine_files.h"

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

// Returns MountPoint::root, or no text without /proc.
std::string find_mount_root(const fs::path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &status) != 0) return {};
  // Each line starts with the mount id, the parent's id, the device and the root.
  std::ifstream mounts("/proc/self/mountinfo");
  std::string root;
  std::string ignored;
  for (uint64_t id = 0; std::getline(mounts >> id >> ignored >> ignored >> root, ignored);) {
    if (id == status.stx_mnt_id) return root;
  }
  return {};
}

// Returns the role of the daemon whose state `path` is, or nothing if the name does not show it.
std::string_view identify_owner(const fs::path& path) {
  static const std::regex node_pattern(
      R"(store-identity(-copy|\.tmp)?|cluster-map|(segment|feature-level)-\d{12})");
  static const std::regex monitor_pattern("paxos-(log|snapshot)");
  const std::string name = path.filename();
  // A crash may have interrupted the replacement of a store.
  if (name == kQuarantineDirectoryName && is_directory(path)) {
    for (const fs::path& store : fs::directory_iterator(path)) {
      if (exists(store / "store-identity")) return "node";
    }
  }
  if (std::regex_match(name, node_pattern)) return "node";
  return std::regex_match(name, monitor_pattern) ? "monitor" : "";
}

bool is_reserve_file(const fs::path& path) {
  if (!is_regular_file(path) || file_size(path) > ReserveFile::kFileSize) return false;
  std::ifstream file(path);
  return std::all_of(std::istreambuf_iterator(file), {}, [](char byte) { return byte == 0; });
}

// A daemon creates its reserve and status files before it has any state.
bool is_conflicting_file(std::string_view role, const fs::path& path) {
  constexpr uint64_t kMaxStatusFileSize = 300;
  const std::string name = path.filename();
  if (name == ReserveFile::kFileName) return !is_reserve_file(path);
  if (name == "pid" || name == "metrics-address") {
    return !is_regular_file(path) || file_size(path) > kMaxStatusFileSize;
  }
  return role == "node" &&
         (is_store_file_name(name) || name == kQuarantineDirectoryName || name == "witness");
}

}  // namespace

Result<void> check_directory_contents(std::string_view role, const std::string& directory) {
  Result<void> result;
  try {
    for (const fs::path& path : fs::directory_iterator(directory)) {
      if (identify_owner(path) == role) return {};
    }
    for (const fs::path& path : fs::directory_iterator(directory)) {
      if (const std::string_view owner = identify_owner(path); !owner.empty()) {
        return make_error(ErrorCode::InvalidArgument,
                          "data directory {} belongs to a {}; give this {} a directory of its own",
                          directory, owner, role);
      }
      if (!is_conflicting_file(role, path)) continue;
      result = make_error(ErrorCode::InvalidArgument,
                          "a new {} would overwrite {}; move that, or use an empty directory", role,
                          path.native());
    }
  } catch (const fs::filesystem_error& error) {
    return make_file_error(error.code().value(), "readdir", error.path1().native());
  }
  return result;
}

Result<MountPoint> find_mount_point(const DaemonArguments& arguments) {
  Result<fs::path> path = resolve_path(arguments.directory);
  RECKON_RETURN_IF_ERROR(path);
  while (path->has_relative_path() && !is_mount_root(*path)) path = path->parent_path();
  if (!arguments.mount_point) return MountPoint{.path = *path, .root = find_mount_root(*path)};
  if (resolve_path(*arguments.mount_point) != *path) {
    return make_error(
        ErrorCode::InvalidArgument,
        "the data directory is not on the disk at {:?}, but on {:?}; mount that disk, "
        "or correct --mount-point",
        *arguments.mount_point, path->native());
  }
  return MountPoint{.path = *path, .is_explicit = true, .root = find_mount_root(*path)};
}

}  // namespace reckon
