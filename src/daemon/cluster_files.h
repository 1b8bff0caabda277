#pragma once

#include <filesystem>

#include "runtime/transport.h"

namespace reckon {

// Creates a cluster whose monitors are at `monitor_addresses`, by writing into `directory`:
//   admin.toml, node.toml, monitor.toml   the monitor addresses and a new key for each role
//   monitor-ID/                           the initial state of each monitor
// Fails with AlreadyExists, and changes nothing, if any of these exists.
Result<void> create_cluster_files(const std::filesystem::path& directory,
                                  const std::vector<Address>& monitor_addresses);

// Creates `directory` and its parents if they are absent, and returns its canonical path.
Result<std::filesystem::path> ensure_directory(const std::filesystem::path& directory);

}  // namespace reckon
