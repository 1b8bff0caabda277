#pragma once

#include <absl/container/flat_hash_set.h>

#include "node/map_follower.h"
#include "protocol/cluster_clock.h"

namespace reckon {

// Builds the headers of replies to clients, which is how clients learn of new epochs.
class ReplyHeaderBuilder {
 public:
  ReplyHeaderBuilder(Duration resend_interval, Scheduler& scheduler, const MapFollower& maps,
                     const ClusterClock& clock);

  void set_slow_nodes(std::vector<SlowNode> nodes) { slow_nodes_ = std::move(nodes); }
  // Call this with Store::get_write_delay() in each heartbeat interval.
  void record_write_delay(Duration delay);

  // Has no map update. Its stamp is zero until the node has joined.
  ReplyHeader build_bare_header() const;

  // Attaches the update from the map of `request`, unless this client was sent an update to the
  // current epoch on `connection` within the resend interval. That update precedes this reply on
  // the connection, so a client with many requests in flight receives one copy.
  ReplyHeader build_header(const RequestHeader& request, ConnectionId connection);

 private:
  Duration resend_interval_;
  const MapFollower& maps_;
  const ClusterClock& clock_;
  std::vector<SlowNode> slow_nodes_;
  // A decaying maximum of the write delays.
  std::chrono::milliseconds sync_latency_{};
  // The connections and client ids that were sent an update to `recipients_epoch_`.
  absl::flat_hash_set<std::pair<ConnectionId, uint64_t>> recipients_;
  Epoch recipients_epoch_;
  Timer expiry_timer_;
};

}  // namespace reckon
