#pragma once

#include "monitor/rebuild/monitor_rebuild.h"
#include "simulation/cluster/simulated_server.h"

namespace reckon::simulation {

// Starts `reckon monitor recover` on the machine of the stopped `monitor`, whose options it uses.
// Without `restored_keys`, it keeps the test keys of the admin and the clients valid. The caller
// ends the process.
inline Future<Result<RebuildSummary>> start_rebuild(SimulatedMonitor& monitor,
                                                    RebuildOptions options) {
  options.monitor = monitor.get_options();
  if (options.restored_keys.empty()) {
    options.restored_keys = {make_test_key(Role::Admin), make_test_key(Role::Client)};
  }
  SimulatedProcess& process = monitor.start_offline_process();
  return start_task(process.create_object<TaskScope>(),
                    rebuild_monitor(std::move(options), process, process.get_transport(),
                                    process.get_file_system(), {}));
}

}  // namespace reckon::simulation
