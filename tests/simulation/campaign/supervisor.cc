#include "simulation/campaign/supervisor.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "common/event_counter.h"

namespace reckon::simulation {

void Supervisor::allow_restart(SimulatedServer& server) {
  --prevention_counts_[&server];
  restart_if_stopped(server);
}

void Supervisor::restart_stopped_servers() {
  for (SimulatedServer* server : cluster_.get_servers()) restart_if_stopped(*server);
}

void Supervisor::restart_if_stopped(SimulatedServer& server) {
  if (server.is_running() || prevention_counts_[&server] > 0) return;
  if (const std::optional<Error>& error = server.get_process().get_stop_error()) {
    if (error->code == ErrorCode::Corrupt && server.is_damaged()) {
      RECKON_COUNT_EVENT("simulator_corrupt_disk_replaced");
      server.wipe_disk();
    } else {
      RECKON_ASSERT(absl::StrContains(error->message, "injected sync failure") ||
                        absl::StrContains(error->message, "removed from the cluster") ||
                        error->code == ErrorCode::NoSpace,
                    "{} stopped: {}", server.get_name(), error->message);
    }
  }
  spdlog::info("start {}", server.get_name());
  server.start();
}

}  // namespace reckon::simulation
