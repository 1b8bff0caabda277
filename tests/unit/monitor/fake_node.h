#pragma once

#include "map/map_history.h"
#include "protocol/rebuild.h"
#include "rpc/leader_connection.h"
#include "simulation/runtime/simulation.h"

namespace reckon {

// A process that speaks a storage node's protocol with the monitors, and has no pgs.
class FakeNode {
 public:
  FakeNode(SimulatedProcess& process, RegisterNodeRequest registration,
           std::vector<Address> monitor_addresses);

  bool has_lease() const { return process_.get_time() < lease_expiry_; }
  BootId get_boot_id() const { return boot_id_; }
  const RegisterNodeRequest& get_registration() const { return registration_; }
  const std::optional<Error>& get_registration_error() const { return registration_error_; }
  const MapHistory& get_history() const { return history_; }
  const AccessKeySet& get_access_keys() const { return access_keys_; }

  // Sent with every heartbeat.
  NodeReport report;
  ClusterTime cluster_time;
  // If false, the node persists no commit stamp.
  bool is_witness = true;
  // If set, replaces the summary of every replica.
  std::optional<ReplicaSummary> replica_summary;
  // If set, the node never changes monitors.
  std::optional<size_t> fixed_monitor_index;

 private:
  Task<void> register_process();
  Task<void> send_heartbeats();
  void handle_reply(const HeartbeatReply& reply, MonotonicTime send_time);

  SimulatedProcess& process_;
  RegisterNodeRequest registration_;
  std::vector<Address> monitor_addresses_;
  LeaderConnection leader_;
  std::optional<Error> registration_error_;
  BootId boot_id_;
  MapHistory history_;
  AccessKeySet access_keys_;
  MonotonicTime lease_expiry_ = MonotonicTime::min();
  TaskScope tasks_;
};

}  // namespace reckon
