#pragma once

#include "monitor/liveness/congestion_detector.h"
#include "monitor/monitor_context.h"
#include "monitor/relay_messages.h"
#include "monitor/state/expiry_clock.h"

namespace reckon {

// Answers the heartbeats of storage nodes, on every monitor. It relays them to the leader in
// batches, and reports the nodes whose processes have exited.
class HeartbeatService {
 public:
  // Passes a request to this monitor's LivenessService, or fails with NotLeader.
  using LocalLeader = Callback<RelayRequest, Callback<Result<RelayRequest::Reply>>>;

  HeartbeatService(const MonitorContext& context, LocalLeader local_leader);

  // The latest that a heartbeat or the leader has shown to this monitor.
  ClusterTime get_cluster_time() const { return clock_.get_time(); }
  ExpiryClock& get_expiry_clock() { return expiry_clock_; }

 private:
  struct PendingHeartbeat {
    // Without its report.
    HeartbeatRequest request;
    Responder<HeartbeatReply> responder;
  };

  Task<void> exchange_time_with_leader();
  void handle_heartbeat(HeartbeatRequest request, Responder<HeartbeatReply> responder);
  // `path` is the connection of the monitor that sent `request`, or 0 for this one.
  void handle_relay(RelayRequest request, ConnectionId path,
                    Callback<Result<RelayRequest::Reply>> on_done);
  Task<void> handle_disconnect(ConnectionId connection);

  void record_link_delay(Duration delay);
  void schedule_batch();
  Task<void> relay_batch(RelayRequest request, std::vector<PendingHeartbeat> heartbeats);
  Future<Result<RelayRequest::Reply>> send_to_leader(RelayRequest request);
  HeartbeatReply make_reply(const HeartbeatRequest& request);
  void add_access_keys(const HeartbeatRequest& request, HeartbeatReply& reply);

  const MonitorContext& context_;
  LocalLeader local_leader_;
  ClusterClock clock_;
  ExpiryClock expiry_clock_{context_, clock_};
  RelayRequest batch_;
  std::vector<PendingHeartbeat> batch_heartbeats_;
  // The process that last sent a heartbeat on each connection.
  absl::flat_hash_map<ConnectionId, std::pair<NodeId, BootId>> senders_;
  Duration max_link_delay_{};
  MonotonicTime max_link_delay_expiry_time_ = MonotonicTime::min();
  // Until then, nodes that have just started wait for their first set of keys.
  MonotonicTime next_key_set_time_ = MonotonicTime::min();
  CongestionDetector congestion_;
  Timer batch_timer_;
  TaskScope tasks_;
};

}  // namespace reckon
