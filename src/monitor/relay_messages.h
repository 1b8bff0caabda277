#pragma once

#include <map>

#include "protocol/monitor_messages.h"

namespace reckon {

struct RelayedHeartbeat {
  BootId boot_id;
  Epoch applied_epoch;
  NodeReport report;
  uint64_t access_key_version = 0;
};

// What one monitor has recently learned about its storage nodes, for the leader. Fails with
// NotLeader on any other monitor.
struct RelayRequest {
  static constexpr MessageType kType{500};
  struct Reply {
    ClusterTime cluster_time;
    ReadLease lease;
    // The processes that get `lease`.
    std::map<NodeId, BootId> lease_holders;
    // All as in HeartbeatReply.
    std::set<NodeId> absent_peers;
    std::vector<SlowNode> slow_nodes;
    std::optional<ClusterTime> expiry_time;
    // The relaying monitor passes on `lease` only with keys of at least this version.
    uint64_t access_key_version = 0;
    // Feature level 5. The processes that get the epoch of `lease`, with a duration of 0.
    std::map<NodeId, BootId> confirmed_processes;
    // As in HeartbeatReply.
    bool suspects_partition = false;
  };

  ClusterTime cluster_time;
  std::multimap<NodeId, RelayedHeartbeat> heartbeats;
  // Processes whose connection has closed and that no longer listen on their address.
  std::map<NodeId, BootId> exited_processes;
};

}  // namespace reckon
