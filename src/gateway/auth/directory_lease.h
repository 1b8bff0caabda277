#pragma once

#include "protocol/gateway_messages.h"

namespace reckon::gateway {

// What the storage nodes that were asked at `send_time` know about the monitor leader.
struct NodeAnswers {
  MonotonicTime send_time;
  // The lower and the upper bound on the latest contact of any of them with a leader.
  MonotonicTime leader_time;
  MonotonicTime max_leader_time;
  // More than half of the nodes that are in have answered.
  bool is_majority = false;
};

// Decides until when a gateway may grant access from its copy of the directory. The leader's
// confirmation starts a lease. A majority of the storage nodes extends it while they have had no
// leader either, so that S3 outlasts an outage of the monitors. Performs no I/O.
class DirectoryLease {
 public:
  // The leader has answered a poll that was sent at `send_time`.
  void record_confirmation(MonotonicTime send_time) {
    confirmation_time_ = std::max(confirmation_time_, send_time);
    expiry_time_ = std::max(expiry_time_, send_time + kDirectoryLeaseDuration);
  }

  void record_node_answers(const NodeAnswers& answers) {
    leader_time_ = std::max(leader_time_, answers.leader_time);
    // The other nodes may have a leader.
    if (!answers.is_majority) return;
    const bool has_missed_leader = leader_time_ >= confirmation_time_ + kDirectoryLeaseDuration;
    if (has_missed_leader || leader_time_ > answers.send_time - kMinLeaderOutage) return;
    // A leader that outlasted the lease may have reported this gateway as inactive.
    if (!is_valid(answers.send_time) && !is_valid(answers.max_leader_time + kMinLeaderOutage)) {
      return;
    }
    expiry_time_ = std::max(expiry_time_, answers.send_time + kDirectoryLeaseDuration);
  }

  bool is_valid(MonotonicTime time) const { return time < expiry_time_; }
  MonotonicTime get_confirmation_time() const { return confirmation_time_; }

 private:
  MonotonicTime confirmation_time_;
  MonotonicTime leader_time_;
  MonotonicTime expiry_time_;
};

}  // namespace reckon::gateway
