#pragma once

// While a daemon's disk is not mounted, its data directory resolves to the parent file system. The
// monitors record the mount point of each daemon in order to tell that from an empty disk.

#include "common/ids.h"
#include "runtime/transport.h"

namespace reckon {

struct MountPoint {
  // The canonical path of the mount that contains the data directory.
  std::string path;
  // The operator named it with --mount-point.
  bool is_explicit = false;
  // The directory of its file system that the mount shows: "/", except for a bind mount.
  std::string root;
};

// Fails with InvalidArgument if `current` is a proper ancestor of `recorded_path` and not explicit.
Result<void> check_mount_point(const MountPoint& current, const std::string& recorded_path);

// Behind a bind mount, as in a container, an absent disk leaves the path as it was, and prefixes
// the root with the disk's mount point. Fails with InvalidArgument in that case, unless `current`
// is explicit, and if check_mount_point() fails.
Result<void> check_mount_root(const MountPoint& current, const MountPoint& recorded);

// Checks and records the mount point of a monitor, and records its zone. For the leader.
struct RegisterMonitorRequest {
  static constexpr MessageType kType{509};
  using Reply = Epoch;

  MonitorId id;
  MountPoint mount_point;
  std::string zone;
};

}  // namespace reckon
