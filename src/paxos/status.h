#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/witness.h"

namespace reckon::paxos {

// A learner has restarted, and does not vote until it has recovered.
enum class ReplicaRole : uint8_t { Learner = 0, Follower = 1, Leader = 2 };

struct Status {
  ReplicaRole role = ReplicaRole::Learner;
  std::optional<MonitorId> leader;
  Ballot promised_ballot;
  uint64_t applied_index = 0;
  // On the leader, the voting monitors that answer it and can write, including itself. Otherwise
  // empty.
  std::vector<MonitorId> quorum;
  // What a recovery or an election waits for, as a sentence for the operator; otherwise empty.
  std::string waiting_for;
  bool is_disk_stalled = false;
  // This monitor votes, hears a leader, and has applied every commit that the leader has announced.
  bool is_current = false;
};

}  // namespace reckon::paxos
