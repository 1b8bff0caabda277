#pragma once

#include "monitor/monitor_context.h"
#include "monitor/relay_messages.h"
#include "protocol/cluster_clock.h"

namespace reckon {

// A follower's copy of the leader's cluster time. A follower to which no node sends heartbeats
// would otherwise give new clients a time at which their requests have expired.
class LeaderClock {
 public:
  explicit LeaderClock(const MonitorContext& context)
      : context_(context), clock_(context.scheduler) {
    tasks_.spawn(poll_leader());
  }

  ClusterTime get_time() const { return clock_.get_time(); }

 private:
  static constexpr Duration kPollInterval = 200ms;

  Task<void> poll_leader() {
    while (true) {
      co_await sleep_for(context_.scheduler, kPollInterval);
      const Address leader = context_.get_remote_leader_address();
      if (leader.empty()) continue;
      const auto reply =
          co_await context_.messenger.call(leader, RelayRequest{}, {.channel = Channel::Control});
      if (reply) clock_.advance_time(reply->cluster_time);
    }
  }

  const MonitorContext& context_;
  ClusterClock clock_;
  TaskScope tasks_;
};

}  // namespace reckon
