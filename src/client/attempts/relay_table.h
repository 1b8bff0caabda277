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
  struct Relay {
    Destination server;
    // Above 0, and never reused.
    uint32_t id = 0;
    MonotonicTime found_time;
  };

  struct Query {
    // When the caller began to wait for a reply.
    MonotonicTime start_time;
    // A server that has not answered a poll within this time is passed over.
    Duration poll_timeout{};
    // The unreachable node that the server should reach, if any.
    std::optional<NodeId> target;
  };

  RelayTable(Scheduler& scheduler, Transport& transport, NodeHealth& health,
             MonitorConnection::UseCounts& monitor_use_counts,
             const std::vector<Address>& configured_monitors);

  // Prefers the node that answered last, then after durations::kOutage the monitors in turn, then
  // any other node.
  Destination select_server(const ClusterMap& map, const Query& query, MonotonicTime time);
  // Returns the next monitor that has not been polled for durations::kMonitorPollInterval.
  std::optional<Destination> find_due_monitor(const ClusterMap& map, MonotonicTime time);
  // Returns whether no node has answered this client's requests for durations::kOutage.
  bool is_cut_off(MonotonicTime time) const;
  bool has_recently_replied(const Destination& server, MonotonicTime time);
  MonotonicTime get_last_poll_time() const { return last_poll_time_; }
  MonotonicTime get_last_poll_reply_time() const { return last_poll_reply_time_; }

  void record_poll(const Destination& server, MonotonicTime time);
  // `is_current` is false if the server has lost contact with the monitors, or has no map.
  void record_poll_reply(const Destination& server, bool is_current, MonotonicTime time);
  // `relay` is no candidate again until it answers.
  void record_ping(const Destination& relay, NodeId target, MonotonicTime time);
  // Records that `relay` has answered a ping, and remains a candidate.
  void record_ping_reply(const Destination& relay, MonotonicTime time);
  // Records that a ping through `relay` has failed.
  void record_ping_failure(const Destination& relay) {
    if (!relay.server_id.get_node_id()) has_monitor_ping_failed_ = true;
  }

  // Returns the relay that carries the attempts to `target` until that replies directly, or null.
  // The result is valid until the next call that is not const.
  const Relay* find_relay(NodeId target);
  // Records that a ping at `send_time` has reached `target` through `server`. Returns whether that
  // becomes a new relay. An answer of `target` or a relay from after `send_time` takes precedence.
  bool add_relay(NodeId target, const Destination& server, MonotonicTime send_time,
                 MonotonicTime time);
  // Returns whether any relay has been in use recently.
  bool has_relays() const { return !relays_.empty(); }
  // Keeps the relays in use.
  void record_relayed_send();
  // Has no effect if another relay has replaced that with `relay_id`.
  void remove_relay(NodeId target, uint32_t relay_id);

  // The operations that wait for one target share its pings.
  MonotonicTime get_next_ping_time(NodeId target) const;
  void delay_next_ping(NodeId target, MonotonicTime time) { next_ping_times_[target] = time; }

 private:
  struct ServerState {
    MonotonicTime last_reply_time = MonotonicTime::min();
    MonotonicTime last_poll_time = MonotonicTime::min();
    // Of the first poll or ping since the last one that was answered.
    MonotonicTime unanswered_poll_time = MonotonicTime::min();
    MonotonicTime unanswered_ping_time = MonotonicTime::min();
    NodeId pinged_target;
    MonotonicTime outdated_map_time = MonotonicTime::min();
  };

  MonotonicTime get_last_reply_time(const Destination& server);
  bool is_suitable(const Destination& server, const Query& query, MonotonicTime time);
  std::optional<Destination> find_responsive_node(const ClusterMap& map, const Query& query,
                                                  MonotonicTime time);
  std::vector<Destination> list_monitors(const ClusterMap& map) const;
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
  absl::flat_hash_map<NodeId, Relay> relays_;
  uint32_t last_relay_id_ = 0;
  absl::flat_hash_map<NodeId, MonotonicTime> next_ping_times_;
  std::map<Address, std::unique_ptr<MonitorConnection>> monitor_connections_;
  Timer idle_timer_;
};

}  // namespace reckon
