#pragma once

#include "daemon/run_daemon.h"
#include "protocol/mount_point.h"

namespace reckon {

// Returns the mount point of `arguments.directory`, which need not exist. Fails with
// InvalidArgument if `arguments.mount_point` names another one.
Result<MountPoint> find_mount_point(const DaemonArguments& arguments);

}  // namespace reckon
