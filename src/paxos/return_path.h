#pragma once

#include "paxos/context.h"

namespace reckon::paxos {

// Tests whether this monitor can call the monitors that call it.
//
// A follower needs its own connection to the leader, to fetch the log and to pass on the requests
// of storage nodes. So it refuses a leader or candidate that it cannot call. A link that works in
// one direction then fails in both, which elections handle. A refusal equals a lost message, so
// safety does not depend on this class.
class ReturnPathChecker {
 public:
  explicit ReturnPathChecker(Context& context) : context_(context) {}

  // Fails if the last ping of monitor `id` was unanswered, and starts the next ping if it is due.
  Result<void> check_return_path(MonitorId id, const Address& address);

 private:
  struct Path {
    bool is_broken = false;
    MonotonicTime next_ping_time = MonotonicTime::min();
  };

  Context& context_;
  // A replaced process shares its id with a member.
  std::map<std::pair<MonitorId, Address>, Path> paths_;
  LifetimeGuard guard_;
};

}  // namespace reckon::paxos
