#pragma once

#include "daemon/run_daemon.h"
#include "protocol/mount_point.h"

namespace reckon {

// Returns the mount point of `arguments.directory`, which need not exist. Fails with
// InvalidArgument if `arguments.mount_point` names another one.
Result<MountPoint> find_mount_point(const DaemonArguments& arguments);

// Fails with InvalidArgument if `directory` has no state of a daemon of `role`, which is "node" or
// "monitor", and either has that of the other role or has a file that the daemon would overwrite.
Result<void> check_directory_contents(std::string_view role, const std::string& directory);

}  // namespace reckon
