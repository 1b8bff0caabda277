#pragma once

#include <map>

#include "map/cluster_map.h"
#include "rpc/messenger.h"

namespace reckon {

// Finds out why a storage node does not answer this server, and routes calls around a broken link.
// The monitors act on list_faults().
//
// After a failed call it pings the node until any reply arrives directly. If TCP shows that packets
// are lost, which a busy or paused process does not cause, it also pings through other nodes and
// the monitors, and the first that succeeds becomes the relay. See journal/partial-partitions.md.
//
// Congestion also loses packets, so the rounds of a link back off, and all links share one budget
// for them. See journal/server-congestion.md.
class LinkProber final : private CallRouter {
 public:
  LinkProber(Scheduler& scheduler, Messenger& messenger);
  ~LinkProber() override;

  // Ignores a `map` that is older than an earlier one.
  void advance_map(const MapPointer& map);
  // Forgets the state of the link, until another call fails.
  void remove_link(NodeId id);

  std::map<NodeId, LinkFault> list_faults() const;

 private:
  struct Link {
    BootId boot_id;
    bool is_blocked = false;
    bool has_searched = false;
    // Empty until the first round of probes has a result.
    std::optional<LinkFault> fault;
    std::optional<Destination> relay;
    // The connection of the last direct ping.
    ConnectionId connection;
    // The position in the sequence of relay candidates.
    uint64_t candidate_index = 0;
    // These describe the current round.
    bool has_relay_answered = false;
    size_t answered_monitor_count = 0;
    TaskScope probes;
    TaskScope task;
  };

  const Destination& route_frame(const Destination& destination, Frame& frame,
                                 const CallOptions& options) override;
  void handle_failed_call(const FailedCall& call) override;
  void handle_reply(ConnectionId connection) override;

  // A reply on `connection` will show that the link works.
  void watch_connection(NodeId id, Link& link, ConnectionId connection);
  Task<void> probe_link(NodeId id, Duration delay);
  Task<void> wait_for_next_round(NodeId id, MonotonicTime earliest_time);
  // Charges one round to the budget, unless it is exhausted or `earliest_time` has not come.
  bool try_start_round(MonotonicTime earliest_time);
  bool needs_probes(NodeId id, const Link& link) const;
  Future<Result<PingRequest::Reply>> ping_directly(NodeId id, Link& link);
  Task<void> search_relay(NodeId id);
  Task<void> ask_relay_candidates(NodeId id);
  bool try_start_wide_search(NodeId id);
  Task<bool> wait_for_relay(NodeId id, Duration timeout);
  const NodeInfo& get_candidate(uint64_t index) const;
  void ping_through_connected_servers(NodeId id, Link& link);
  void ping_through_nodes(NodeId id, Link& link, size_t count);
  Task<void> ping_through_relay(NodeId id, Destination relay);
  Task<void> ping_monitor(NodeId id, Destination monitor);
  std::optional<LinkFault> classify_isolation(const Link& link) const;
  Destination get_destination(NodeId id) const { return {id, map_->find_node(id)->address}; }

  Scheduler& scheduler_;
  Messenger& messenger_;
  MapPointer map_;
  // When the repeated rounds so far would have begun at the maximum sustained rate.
  MonotonicTime budget_time_;
  // The same for the searches beyond the connected nodes.
  MonotonicTime wide_search_time_ = MonotonicTime::min();
  // Every search starts here, so that the searches of one process share their connections.
  std::optional<uint32_t> first_candidate_index_;
  absl::flat_hash_map<ConnectionId, NodeId> pinged_nodes_;
  std::map<NodeId, Link> links_;
};

}  // namespace reckon
