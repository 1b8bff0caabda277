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
  handle_stop_error(server);
  if (server.is_running() || prevention_counts_[&server] > 0) return;
  spdlog::info("start {}", server.get_name());
  server.start();
  handle_stop_error(server);
}

void Supervisor::handle_stop_error(SimulatedServer& server) {
  const std::optional<Error>& error = server.get_process().get_stop_error();
  if (!error || !failed_processes_.insert(&server.get_process()).second) return;
  const bool is_foreign = absl::StrContains(error->message, "belongs to cluster");
  if ((error->code == ErrorCode::Corrupt || is_foreign) && server.is_damaged()) {
    RECKON_COUNT_EVENT("simulator_corrupt_disk_replaced");
    return server.wipe_disk();
  }
  const bool is_expected = error->code == ErrorCode::NoSpace ||
                           absl::StrContains(error->message, "injected sync failure") ||
                           absl::StrContains(error->message, "injected disk outage") ||
                           absl::StrContains(error->message, "removed from the cluster");
  RECKON_ASSERT(is_expected, "{} stopped: {}", server.get_name(), error->message);
}

}  // namespace reckon::simulation
