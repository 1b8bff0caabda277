#pragma once

#include "simulation/checks/call_observer.h"
#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// Records which process has sent heartbeats with each boot id.
class BootRecorder {
 public:
  explicit BootRecorder(Simulation& simulation) {
    simulation.get_network().add_frame_observer([this](const SentFrame& sent) {
      if (const auto heartbeat = decode_message<HeartbeatRequest>(sent)) {
        processes_[{heartbeat->node_id, heartbeat->boot_id}] = &sent.source->get_process();
      }
    });
  }

  // Returns whether the process that `member` names has never stopped.
  bool has_run_continuously(const Member& member) const {
    const auto process = processes_.find({member.node_id, member.boot_id});
    return process != processes_.end() && process->second->is_running();
  }

 private:
  std::map<std::pair<NodeId, BootId>, const SimulatedProcess*> processes_;
};

}  // namespace reckon::simulation
