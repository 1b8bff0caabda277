#pragma once

// What an operation does next. These functions are pure. See journal/attempt-policy.md.

#include "client/attempts/attempt_history.h"
#include "map/map_types.h"

namespace reckon {

// From the best target of a read to the worst.
enum class TargetRank : uint8_t { Ready, NeedsConnection, Substitute, Slow, Relayed, Suspect };

// What the client knows about a node that can serve the request.
struct AttemptTarget {
  // The path that the next attempt would take.
  NodePath path;
  Medium medium = Medium::Connection;
  TargetRank rank = TargetRank::Ready;
  // Orders the targets of one rank, lowest first.
  Duration rank_offset{};
  // The delay that the queue on its link explains.
  Duration queue_time{};
  bool is_slow = false;
  // It is silent on every known path, although the client is served quickly.
  bool has_failed = false;
  bool is_unreachable = false;
  // False while it is silent and has just been sent another repetition.
  bool accepts_repetition = true;
  // TCP is connecting or retransmitting for the operation's latest pending attempt to it.
  bool is_stalled = false;
  MonotonicTime last_reply_time = MonotonicTime::min();
  MonotonicTime next_ping_time = MonotonicTime::min();
};

// What the client knows at `time`, from all its operations.
struct Observations {
  MonotonicTime time;
  // In the order of preference.
  absl::InlinedVector<AttemptTarget, kMaxReplicaCount> targets;
  // The longest latency that recent replies suggest, and what a new connection adds to it.
  Duration reply_timeout{};
  Duration connect_timeout{};
  Duration send_timeout = durations::kOutage;
  // AttemptWindow::get_max_silence().
  Duration max_silence = durations::kStep;
  // Replies show a queue or losses, so a late one is no sign of a fault.
  bool is_congested = false;
  // No node has answered for durations::kOutage.
  bool is_cut_off = false;
  // A relay has just answered promptly, which congestion cannot explain.
  bool has_broken_link = false;
  bool uses_relays = false;
  // Large replies have recently been transferred twice.
  bool is_budget_overdrawn = false;
  bool is_poll_due = true;
  // Only in a cut-off: some monitor has not been polled for durations::kMonitorPollInterval.
  bool is_monitor_due = false;
  // The latest send time of a transmission that was answered promptly. An earlier one is late
  // because of its own path or target.
  MonotonicTime answered_send_time = MonotonicTime::min();
  // Of the last transmission to any node.
  MonotonicTime last_send_time = MonotonicTime::min();
  MonotonicTime outage_end_time = MonotonicTime::min();
  MonotonicTime poll_reply_time = MonotonicTime::min();
};

struct AttemptAction {
  enum class Kind : uint8_t {
    Wait,
    // Send the request to `target`. Earlier attempts stay valid.
    Send,
    // Send a ping behind `attempt`, on its connection. It stalls if the link has broken.
    Probe,
    // Ask another server for a newer map.
    Poll,
    // Ask another server for a path to `target`. The second kind may open a connection for that.
    Ping,
    ConnectAndPing,
  };

  Kind kind = Kind::Wait;
  Payer payer = Payer::Nobody;
  // When to decide again after Wait or Send. Any event may cause an earlier decision.
  MonotonicTime wake_time;
  const AttemptTarget* target = nullptr;
  Medium medium = Medium::Connection;
  uint32_t attempt_number = 0;
};

AttemptAction decide_next_action(const AttemptHistory& history, const Observations& observations);

// What an overdue attempt shows about the direct link to its node. Each implies the earlier ones.
enum class AttemptFault : uint8_t { None, Silent, PacketLost, Unreachable };

AttemptFault diagnose_link(const AttemptHistory& history, const Observations& observations,
                           const AttemptTarget& target);

// While nothing is answered, attempts stay in the window and hold back the other operations.
enum class PermitUse : uint8_t { Keep, KeepAndShrinkWindow, Release };

PermitUse decide_permit_use(const AttemptHistory& history, const Observations& observations);

// Returns the oldest attempt to a target whose transfer makes progress, or null.
const Attempt* find_transfer(const AttemptHistory& history, const Observations& observations);

// Returns the latest pending attempt on the current path to `target`, or null.
const Attempt* find_pending_attempt(const AttemptHistory& history, const Observations& observations,
                                    const AttemptTarget& target);

}  // namespace reckon
