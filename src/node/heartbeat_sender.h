#pragma once

#include "node/map_follower.h"
#include "node/monitor_client.h"
#include "rpc/key_denial_tracker.h"

namespace reckon {

// Sends a heartbeat to one monitor at each interval, and watches that monitor for new epochs.
//
// It moves to the next monitor after an interval in which the current one granted no lease. A late
// reply from an earlier monitor still counts, so an unnecessary move costs nothing.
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
                  const MonitorClient& monitors, const MapFollower& maps, Handler& handler);

  // Sends a heartbeat now, and the next one an interval later.
  void restart_heartbeats();

 private:
  const Address& get_monitor_address() const;
  // A node moves when the network or the monitors are slow, and must not then wait for a handshake.
  Task<void> maintain_standby_connections();
  void send_heartbeat();
  void handle_failure(const Address& address, const Error& error);
  void watch_map();

  const NodeOptions& options_;
  Scheduler& scheduler_;
  Messenger& messenger_;
  const MonitorClient& monitors_;
  const MapFollower& maps_;
  Handler& handler_;
  size_t monitor_index_;
  // These describe the current interval.
  bool has_received_lease_ = false;
  size_t failure_count_ = 0;
  MonotonicTime next_warning_time_;
  // The monitors with a WatchMapRequest in flight.
  std::set<Address> watched_monitors_;
  KeyDenialTracker key_denials_;
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace reckon
