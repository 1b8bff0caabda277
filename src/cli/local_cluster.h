#pragma once

// The local cluster operations that need both the launcher and the monitors.

#include "cli/local_layout.h"

namespace reckon {

struct LocalClusterShape {
  uint32_t monitor_count = 3;
  uint32_t node_count = 6;
  // The default is 3, or `zone_count` if that is higher.
  std::optional<uint32_t> rack_count;
  // 0 means no zones.
  uint32_t zone_count = 0;
  // The default depends on `node_count`.
  std::optional<uint32_t> pg_count;
  uint32_t base_port = 7100;
};

// Creates a cluster of `shape` unless `directory` has one, starts the processes that are not
// running, and waits until every pg serves. `overrides` are saved for later starts.
Result<LocalLayout> start_local_cluster(const std::filesystem::path& directory,
                                        const LocalClusterShape& shape,
                                        const std::vector<std::string>& overrides,
                                        Duration timeout);

// Starts a new node and waits until it is in the map. `overrides` are not saved. The default
// `zone` is that of the rack, as start_local_cluster() would assign it.
Result<NodeId> add_local_node(const std::filesystem::path& directory, const std::string& rack,
                              const std::optional<std::string>& zone,
                              const std::vector<std::string>& overrides, Duration timeout);

}  // namespace reckon
