#pragma once

#include <map>

#include "client/attempts/monitor_connection.h"
#include "client/attempts/node_health.h"
#include "runtime/scheduler.h"

namespace reckon {

// Chooses the server that a client asks when the targets of an operation do not answer, for a newer
// map and as a relay, and remembers the relays that work. It sends nothing itself.
class RelayTable {
 public:
  // Monitors are asked only when no suitable node has answered for this long.
  static constexpr Duration kMonitorDelay = NodeHealth::kMinOutageDuration;

  struct Query {
    // When the caller began to wait for a reply.
    MonotonicTime start_time;
    // A server that has not answered a poll within this time is passed over.
    Duration poll_timeout{};
    // The unreachable node that the server should reach, if any.
    std::optional<NodeId> target;
    std::span<const Destination> excluded_servers;
  };

  RelayTable(Scheduler& scheduler, Transport& transport, NodeHealth& health,
             MonitorConnection::UseCounts& monitor_use_counts,
             const std::vector<Address>& configured_monitors);

  // Prefers the node that answered last, then the monitors in turn, then any other node.
  Destination select_server(const ClusterMap& map, const Query& query, MonotonicTime time);
  // Returns whether no node has answered this client's requests for kMonitorDelay.
  bool is_cut_off(MonotonicTime time) const;
  bool has_recently_replied(const Destination& server, MonotonicTime time);
  MonotonicTime get_last_poll_time() const { return last_poll_time_; }
  MonotonicTime get_last_poll_reply_time() const { return last_poll_reply_time_; }

  void record_poll(const Destination& server, MonotonicTime time);
  // `is_current` is false if the server has lost contact with the monitors, or has no map.
  void record_poll_reply(const Destination& server, bool is_current, MonotonicTime time);
  void record_ping(const Destination& relay, MonotonicTime time);
  // Records that `relay` has reached `target`, or knows that it is down.
  void record_ping_reply(const Destination& relay, NodeId target, bool has_reached_target,
                         MonotonicTime time);
  // Records that a ping through `relay` has failed.
  void record_ping_failure(const Destination& relay) {
    if (!relay.server_id.get_node_id()) has_monitor_ping_failed_ = true;
  }

  // Returns the relay that carries the attempts to `target` until that replies directly, or null.
  // The result is valid until the next call that is not const.
  const Destination* find_relay(NodeId target);
  // Returns whether any relay has been in use recently.
  bool has_relays() const { return !relays_.empty(); }
  // Keeps the relays in use.
  void record_relayed_send();
  // Has no effect if another relay has replaced `relay`.
  void remove_relay(NodeId target, const Destination& relay);

 private:
  struct ServerState {
    MonotonicTime last_reply_time = MonotonicTime::min();
    MonotonicTime last_poll_time = MonotonicTime::min();
    // Of the first poll or ping since the last one that was answered.
    MonotonicTime unanswered_poll_time = MonotonicTime::min();
    MonotonicTime unanswered_ping_time = MonotonicTime::min();
    MonotonicTime outdated_map_time = MonotonicTime::min();
  };

  MonotonicTime get_last_reply_time(const Destination& server);
  bool is_suitable(const Destination& server, const Query& query, MonotonicTime time);
  std::optional<Destination> find_responsive_node(const ClusterMap& map, const Query& query,
                                                  MonotonicTime time);
  std::optional<Destination> select_monitor(const ClusterMap& map, const Query& query,
                                            MonotonicTime time);
  Destination select_any_node(const ClusterMap& map, const Query& query, MonotonicTime time);

  Transport& transport_;
  NodeHealth& health_;
  MonitorConnection::UseCounts& monitor_use_counts_;
  const std::vector<Address>& configured_monitors_;
  const uint32_t first_monitor_index_;
  uint32_t node_cursor_;
  // Since the last selection of a relay.
  bool has_monitor_ping_failed_ = false;
  MonotonicTime last_poll_time_ = MonotonicTime::min();
  MonotonicTime last_poll_reply_time_ = MonotonicTime::min();
  // Only the servers that have been asked.
  absl::flat_hash_map<Destination, ServerState> servers_;
  absl::flat_hash_map<NodeId, Destination> relays_;
  std::map<Address, std::unique_ptr<MonitorConnection>> monitor_connections_;
  Timer idle_timer_;
};

}  // namespace reckon
