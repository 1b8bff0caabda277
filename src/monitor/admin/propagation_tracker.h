#pragma once

#include "protocol/access_messages.h"

namespace reckon {

// Returns no text unless `request` is a periodic poll. The gateways of release 0.2 on one host
// share a name.
std::string get_gateway_name(const GetDirectoryRequest& request);

// One leader's knowledge of which keys each node has, and which directory each gateway has.
// Performs no I/O.
class PropagationTracker {
 public:
  // `gateway_names` are those that earlier leaders recorded.
  PropagationTracker(const std::set<std::string>& gateway_names, MonotonicTime start_time);

  void record_heartbeat(NodeId id, BootId boot_id, uint64_t key_version, MonotonicTime time);
  void record_poll(const GetDirectoryRequest& request, MonotonicTime time);
  void remove_gateway(const std::string& name) { gateways_.erase(name); }
  // Removes the gateways whose last poll was before `time`.
  void remove_silent_gateways(MonotonicTime time);

  std::set<std::string> list_gateway_names() const;
  bool has_node_confirmed(NodeId id, BootId boot_id, uint64_t key_version) const;
  // Counts the nodes in `report.unconfirmed` that have sent no recent heartbeat.
  size_t count_silent_nodes(const PropagationReport& report, MonotonicTime time) const;
  // Adds the gateways that lack `report.version`. `report` already has the nodes.
  void add_gateways(PropagationReport& report, MonotonicTime time) const;

 private:
  struct NodeState {
    BootId boot_id;
    uint64_t key_version = 0;
    MonotonicTime heartbeat_time;
  };

  struct GatewayState {
    uint64_t directory_version = 0;
    MonotonicTime poll_time;
  };

  std::map<NodeId, NodeState> nodes_;
  std::map<std::string, GatewayState> gateways_;
  // When a node last resumed its heartbeats. Until then it may have extended a gateway's lease.
  MonotonicTime node_return_time_;
};

}  // namespace reckon
