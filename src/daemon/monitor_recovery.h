#pragma once

#include "daemon/run_daemon.h"
#include "monitor/rebuild/monitor_rebuild.h"

namespace reckon {

struct MonitorRecoveryArguments {
  DaemonArguments daemon;
  // The directories of further monitors, or copies of them.
  std::vector<std::string> survivor_directories;
  std::vector<uint32_t> lost_node_ids;
  // Configuration files whose keys the survivors may predate.
  std::vector<std::string> node_config_paths;
  std::vector<std::string> admin_config_paths;
  // Its monitor, lost nodes and keys are set from the fields above.
  RebuildOptions options;
};

// Runs rebuild_monitor() on real directories and sockets. Blocks.
Result<RebuildSummary> run_monitor_recovery(const MonitorRecoveryArguments& arguments);

}  // namespace reckon
