#pragma once

#include "protocol/gateway_messages.h"

namespace reckon::gateway {

// Decides until when a gateway may grant access from its copy of the directory. The leader's
// confirmation starts a lease. Storage nodes extend it while they have had no leader either, since
// no change can then commit, so that S3 outlasts an outage of the monitors. Performs no I/O.
class DirectoryLease {
 public:
  // The leader has answered a poll that was sent at `send_time`.
  void record_confirmation(MonotonicTime send_time) {
    confirmation_time_ = std::max(confirmation_time_, send_time);
    expiry_time_ = std::max(expiry_time_, send_time + kDirectoryLeaseDuration);
  }

  // Of the nodes that were asked at `send_time`, the last had contact with a leader at
  // `leader_time`.
  void record_node_answers(MonotonicTime send_time, MonotonicTime leader_time) {
    leader_time_ = std::max(leader_time_, leader_time);
    const bool has_missed_leader = leader_time_ >= confirmation_time_ + kDirectoryLeaseDuration;
    if (has_missed_leader || leader_time_ > send_time - kMinLeaderOutage) return;
    expiry_time_ = std::max(expiry_time_, send_time + kDirectoryLeaseDuration);
  }

  bool is_valid(MonotonicTime time) const { return time < expiry_time_; }
  MonotonicTime get_confirmation_time() const { return confirmation_time_; }

 private:
  MonotonicTime confirmation_time_;
  MonotonicTime leader_time_;
  MonotonicTime expiry_time_;
};

}  // namespace reckon::gateway
