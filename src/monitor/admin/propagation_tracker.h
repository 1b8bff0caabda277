#pragma once

#include "monitor/relay_messages.h"
#include "monitor/state/node_table.h"
#include "protocol/access_messages.h"

namespace reckon {

// Returns no text unless `request` is a periodic poll. The gateways of release 0.2 on one host
// share a name, and those of release 0.3 may.
std::string get_gateway_name(const GetDirectoryRequest& request);

// One leader's knowledge of which keys each node has, and which directory each gateway has.
// Performs no I/O. Each `extension_time` is the last time at which storage nodes can have extended
// a gateway's lease.
class PropagationTracker {
 public:
  // `gateway_names` are those that earlier leaders recorded.
  PropagationTracker(const std::set<std::string>& gateway_names, MonotonicTime start_time);

  // `has_leader` is whether the node would tell a gateway that it has a leader.
  void record_heartbeat(NodeId id, const RelayedHeartbeat& heartbeat, bool has_leader,
                        MonotonicTime time);
  void record_poll(const GetDirectoryRequest& request, MonotonicTime time);
  // Returns false if `name` is unknown.
  bool remove_gateway(const std::string& name) { return gateways_.erase(name) > 0; }
  // Removes the gateways whose lease had expired by `time`.
  void remove_expired_gateways(MonotonicTime time, MonotonicTime extension_time);

  std::set<std::string> list_gateway_names() const;
  bool has_node_confirmed(NodeId id, BootId boot_id, uint64_t key_version) const;
  // Returns the last time, up to `time`, at which the node may have had no leader.
  MonotonicTime get_outage_time(NodeId id, MonotonicTime time) const;
  // Returns whether a gateway may be serving on a lease that storage nodes have extended.
  bool has_extended_lease(MonotonicTime time, MonotonicTime extension_time) const;
  // Adds the gateways that lack `report.version`.
  void add_gateways(PropagationReport& report, MonotonicTime time,
                    MonotonicTime extension_time) const;

 private:
  struct NodeState {
    BootId boot_id;
    uint64_t key_version = 0;
    // Of the last heartbeat with `has_leader`.
    std::optional<MonotonicTime> contact_time;
    // Of the first such heartbeat after an outage.
    MonotonicTime return_time;
  };

  // Distinguishes the processes of one name.
  struct Sender {
    uint64_t connection = 0;
    // Set if a monitor of release 0.3 forwarded the poll without its connection. Each version may
    // then come from another process.
    std::optional<uint64_t> directory_version;

    friend auto operator<=>(const Sender&, const Sender&) = default;
  };

  struct Poll {
    uint64_t directory_version = 0;
    MonotonicTime time;
  };

  NodeTable<NodeState> nodes_;
  // The last polls by name and sender. The default sender also stands for the polls to earlier
  // leaders.
  std::map<std::string, std::map<Sender, Poll>> gateways_;
};

}  // namespace reckon
