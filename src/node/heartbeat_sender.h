#pragma once

#include "node/map_follower.h"
#include "node/monitor_client.h"
#include "rpc/key_denial_tracker.h"

namespace reckon {

// Sends a heartbeat to one monitor at each interval, and watches that monitor for new epochs.
//
// It moves to the next monitor after an interval in which the current one did not reach the leader.
// A late reply from an earlier monitor still counts, so an unnecessary move costs nothing. The
// node's other requests to the leader follow the path of its heartbeats.
//
// A new leader answers before its followers do, so an election moves most nodes to it. Each node of
// a large cluster therefore moves on to its preferred monitor, or to a fallback until that works.
class HeartbeatSender {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;

    virtual HeartbeatRequest build_heartbeat() = 0;
    virtual void handle_heartbeat_reply(const HeartbeatReply& reply, MonotonicTime send_time) = 0;
    virtual void handle_watch_reply(const WatchMapRequest::Reply& reply) = 0;
  };

  HeartbeatSender(const NodeOptions& options, Scheduler& scheduler, Messenger& messenger,
                  MonitorClient& monitors, const MapFollower& maps, Handler& handler);

  // Sends a heartbeat now, and the next one an interval later.
  void restart_heartbeats();
  // Keeps the node running even if a majority of the monitors denies its key.
  void record_key_acceptance() { is_key_accepted_ = true; }

 private:
  const Address& get_monitor_address() const;
  // A node moves when the network or the monitors are slow, and must not then wait for a handshake.
  Task<void> maintain_standby_connections();
  Task<void> move_to_preferred_monitor();
  // Returns false if the node already uses that monitor, or if the probe fails.
  Task<bool> try_move_to_monitor(size_t index);
  // Returns nothing unless the node should move.
  std::optional<size_t> find_preferred_index() const;
  // Sends an additional heartbeat, and returns whether it has reached the leader without delay.
  Task<bool> probe_monitor(Address address);
  bool is_stalled(const Address& address) const;
  void select_next_monitor();
  void record_leader_contact(const Address& address);
  HeartbeatRequest build_heartbeat();
  void send_heartbeat();
  void handle_failure(const Address& address, const Error& error);
  void ping_random_nodes();
  void watch_map();

  const NodeOptions& options_;
  Scheduler& scheduler_;
  Messenger& messenger_;
  MonitorClient& monitors_;
  const MapFollower& maps_;
  Handler& handler_;
  size_t monitor_index_;
  // Of the last reply from a leader.
  MonitorId leader_id_;
  // The connection of the last heartbeat to each monitor.
  std::map<Address, ConnectionId> connections_;
  // The current monitor has reached the leader since it was selected.
  bool is_monitor_confirmed_ = false;
  // These describe the current interval.
  bool has_reached_leader_ = false;
  size_t failure_count_ = 0;
  MonotonicTime next_warning_time_;
  MonotonicTime next_ping_time_ = MonotonicTime::min();
  // The monitors with a WatchMapRequest in flight.
  std::set<Address> watched_monitors_;
  KeyDenialTracker key_denials_;
  bool is_key_accepted_ = false;
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace reckon
