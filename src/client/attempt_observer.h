#pragma once

#include "client/attempts/attempt_policy.h"
#include "client/client_session.h"

namespace reckon {

// Connects one operation with what its client knows: collects the Observations for a decision, and
// passes the results of attempts to the window, the budget and the node health. It sends nothing.
class AttemptObserver {
 public:
  AttemptObserver(ClientSession& session, const AttemptHistory& history, MonotonicTime time)
      : session_(session), history_(history), time_(time) {}

  // `nodes` are the targets of `pg`, best first. For a first attempt, the result ends at the first
  // target that no other can beat.
  Observations observe(const ReplicaSet& nodes, PgId pg) const;

  // Returns whether the fault was not yet known.
  bool record_fault(const Observations& observations, const AttemptTarget& target,
                    AttemptFault fault) const;
  void record_reply(const Attempt& attempt, const ReplyHeader& header) const;
  void record_call_error(const Attempt& attempt, ErrorCode code) const;
  // `size_bytes` is that of the data in the request and the reply.
  void record_success(const Attempt& attempt, size_t size_bytes) const;

 private:
  Medium find_medium(const NodeInfo& node) const;
  TargetRank rank_target(const AttemptTarget& target, PgId pg, bool is_congested) const;
  void record_latency(const Attempt& attempt, Duration latency, bool is_answered) const;

  ClientSession& session_;
  const AttemptHistory& history_;
  const MonotonicTime time_;
  ClientContext& context_ = session_.context;
  NodeHealth& health_ = context_.node_health;
  AttemptWindow& window_ = context_.get_window(history_.channel);
};

}  // namespace reckon
