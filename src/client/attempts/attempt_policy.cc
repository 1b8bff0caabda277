#include "client/attempts/attempt_policy.h"

namespace reckon {
namespace {

using durations::kFaultTimeout;
using durations::kMaxTimeout;
using durations::kStep;

// In congestion, a link counts as broken after this many unanswered datagrams of one operation.
constexpr int kMinBrokenLinkLossCount = 3;

// The attempts of an operation on the current path to one target.
struct PathAttempts {
  const Attempt* latest = nullptr;
  const Attempt* oldest_pending = nullptr;
  const Attempt* latest_pending = nullptr;
  int pending_count = 0;
  // The age of `oldest_pending`.
  Duration silence{};
};

struct Policy {
  const AttemptHistory& history;
  const Observations& observed;
  const MonotonicTime time = observed.time;
  const Duration age = time - history.first_send_time;

  // A relay replaces the direct link and the previous relay. An outage has dropped the datagrams.
  PathAttempts find_attempts(const AttemptTarget& target) const {
    PathAttempts found;
    for (const Attempt& attempt : history.attempts) {
      if (attempt.path.node != target.path.node || attempt.path.boot_id != target.path.boot_id ||
          (target.path.relay_id != 0 && attempt.path.relay_id != target.path.relay_id) ||
          (attempt.is_datagram() && attempt.is_pending &&
           attempt.send_time < observed.outage_end_time)) {
        continue;
      }
      found.latest = &attempt;
      if (!attempt.is_pending) continue;
      ++found.pending_count;
      found.latest_pending = &attempt;
      if (found.oldest_pending == nullptr) found.oldest_pending = &attempt;
      found.silence = time - found.oldest_pending->send_time;
    }
    return found;
  }

  // Returns whether an attempt to a target may still be answered. In congestion the budget would
  // repeat a lost datagram only near its deadline, so it counts as dropped and passes the window.
  bool awaits_reply() const {
    return std::ranges::any_of(observed.targets, [&](const AttemptTarget& target) {
      const Attempt* const attempt = find_attempts(target).latest_pending;
      return attempt != nullptr &&
             !(attempt->is_datagram() && observed.is_congested && !observed.is_cut_off &&
               time - attempt->send_time >= observed.send_timeout);
    });
  }

  // Returns whether the delays are due to a fault, around which P9 leaves no time for long steps.
  bool is_urgent() const {
    return history.channel == Channel::Data && !observed.is_congested &&
           (observed.has_broken_link || (age >= kMaxTimeout && age < durations::kServiceBound &&
                                         observed.answered_send_time > time - kMaxTimeout));
  }

  // In congestion, a further attempt would only delay the others.
  MonotonicTime get_overdue_time(const Attempt& attempt) const {
    if (attempt.payer == Payer::Nobody && observed.targets.size() == 1) return attempt.send_time;
    const bool may_be_large = history.kind == RequestKind::Read || history.channel == Channel::Bulk;
    Duration timeout = kMaxTimeout;
    if (!observed.is_congested && !(may_be_large && observed.is_budget_overdrawn)) {
      timeout = std::min(
          observed.reply_timeout + (attempt.opens_connection() ? observed.connect_timeout : 0s),
          is_urgent() ? kFaultTimeout : kMaxTimeout);
    }
    return attempt.send_time +
           std::min(timeout, attempt.payer == Payer::Budget ? kStep : observed.send_timeout);
  }

  // Doubles with the age of the operation, which is `history.first_send_time` to `start_time`.
  Duration get_backoff(MonotonicTime start_time) const {
    const Duration elapsed = start_time - history.first_send_time;
    const Duration delay =
        std::clamp(elapsed, durations::kMinRetryDelay, durations::get_max_retry_delay(elapsed));
    return scale_by_jitter(is_urgent() && !was_overloaded() ? std::min(delay, kFaultTimeout)
                                                            : delay);
  }

  Duration scale_by_jitter(Duration delay) const {
    return std::chrono::ceil<Duration>(history.jitter * delay);
  }

  // Returns whether neither a node nor a monitor answers.
  bool is_isolated() const {
    return observed.is_cut_off && observed.poll_reply_time <= time - durations::kOutage;
  }

  bool was_overloaded() const {
    return history.last_failure && history.last_failure->code == ErrorCode::Overloaded;
  }

  // A hot key fills the links of all its members, and the monitors learn last of the fullest. The
  // other nodes' replies refill the budget, so that does not protect these links.
  Duration get_pg_queue_time() const {
    Duration queue_time{};
    for (const AttemptTarget& target : observed.targets) {
      queue_time = std::max(queue_time, target.queue_time);
    }
    return queue_time > kFaultTimeout ? queue_time : 0s;
  }

  bool may_have_queue(const AttemptTarget& target) const {
    return get_pg_queue_time() > 0s ||
           (target.is_slow && !observed.has_broken_link && age < observed.send_timeout);
  }

  // Returns the silence after which a broken link explains it better than a queue does. A full
  // queue drops several attempts in a row, and a connection or a relay would add to it.
  Duration get_broken_link_silence(const AttemptTarget& target, const Attempt& attempt) const {
    if (!observed.is_congested && !may_have_queue(target))
      return attempt.is_datagram() ? kStep : 0s;
    return (history.is_large() ? durations::kOutage : kMaxTimeout) + 4 * target.queue_time;
  }

  // Returns whether `attempt` is a read of a blocked pg, which a member that answers is holding.
  // Another member would only hold it too.
  bool is_held(const Attempt& attempt) const {
    return history.kind == RequestKind::Read && age >= kStep && history.last_failure &&
           history.last_failure->code == ErrorCode::Unavailable &&
           std::ranges::any_of(observed.targets, [&](const AttemptTarget& target) {
             return target.path.node == attempt.path.node &&
                    target.last_reply_time >= attempt.send_time - kStep;
           });
  }

  // Returns when the operation takes its next step, unless a reply arrives.
  MonotonicTime get_step_time() const {
    if (awaits_reply()) {
      const Attempt& attempt = history.attempts.back();
      const MonotonicTime overdue_time = get_overdue_time(attempt);
      if (time >= overdue_time && is_held(attempt)) return attempt.send_time + kStep;
      const auto has_queue = [&](const AttemptTarget& target) { return may_have_queue(target); };
      if (time < overdue_time || !std::ranges::all_of(observed.targets, has_queue)) {
        return overdue_time;
      }
      const AttemptTarget& best =
          *std::ranges::min_element(observed.targets, {}, &AttemptTarget::queue_time);
      return attempt.send_time + std::max(kMaxTimeout, best.queue_time);
    }
    if (!history.last_failure) return time;
    const AttemptHistory::Failure& failure = *history.last_failure;
    // A node holds a request while its pg peers. A further delay could outlast the peering.
    const bool was_held = !was_overloaded() && failure.latency >= durations::kFailoverRetryDelay;
    return failure.time +
           std::max({failure.min_retry_delay, was_held ? 0s : get_backoff(failure.time),
                     scale_by_jitter(std::min(get_pg_queue_time(), observed.send_timeout))});
  }

  // The interval between repetitions doubles. An open connection loses no request, so a repetition
  // on it helps only if the node has dropped the request, or shows that the link has broken.
  bool is_repetition_due(const AttemptTarget& target, const PathAttempts& attempts) const {
    const Attempt& attempt = *attempts.latest;
    const Duration interval = time - attempt.probe_time;
    if (attempt.path.relay_id != target.path.relay_id) {
      // The direct link works again, and no ping would replace a former relay that has failed.
      return !history.is_large() || interval >= observed.send_timeout;
    }
    if (attempt.is_datagram()) {
      return interval >=
             (target.is_slow ? kMaxTimeout : std::min(attempts.silence / 2, kMaxTimeout));
    }
    return interval >= observed.send_timeout + (attempts.silence - interval) &&
           !target.is_stalled && target.accepts_repetition;
  }

  // Returns the best target without an attempt, or else the one with the oldest, or null.
  const AttemptTarget* select_target() const {
    const AttemptTarget* best_target = nullptr;
    std::tuple<uint32_t, TargetRank, Duration> best_rank;
    for (const AttemptTarget& target : observed.targets) {
      const PathAttempts attempts = find_attempts(target);
      const Attempt* const latest = attempts.latest;
      if (latest && latest->is_pending && !is_repetition_due(target, attempts)) continue;
      const std::tuple rank(latest ? latest->number : 0, target.rank, target.rank_offset);
      if (best_target && rank >= best_rank) continue;
      best_target = &target;
      best_rank = rank;
    }
    return best_target;
  }

  // Only the repeated loss of datagrams while later requests are answered causes a connection.
  // Congestion or the end of a cut-off must not make all clients open one.
  Medium select_medium(const AttemptTarget& target, const PathAttempts& attempts) const {
    const Attempt* const latest = attempts.latest_pending;
    const bool is_isolated_loss = latest && latest->is_datagram() &&
                                  latest->send_time < observed.answered_send_time &&
                                  latest->send_time - attempts.oldest_pending->send_time >=
                                      get_broken_link_silence(target, *latest);
    return target.medium == Medium::Datagram && is_isolated_loss ? Medium::NewConnection
                                                                 : target.medium;
  }

  AttemptAction make_send(const AttemptTarget& target, Payer payer) const {
    const PathAttempts attempts = find_attempts(target);
    const Attempt* const pending = attempts.latest_pending;
    if (pending && !pending->is_datagram() && pending->path.relay_id == target.path.relay_id &&
        history.is_large()) {
      return {AttemptAction::Kind::Probe, payer, time, &target, pending->medium, pending->number};
    }
    const Attempt attempt{target.path, select_medium(target, attempts), payer, time};
    return {AttemptAction::Kind::Send, payer, get_overdue_time(attempt), &target, attempt.medium};
  }

  // Returns the target that needs a new path and is the first to be due for a ping, or null.
  const AttemptTarget* select_ping_target() const {
    const AttemptTarget* best_target = nullptr;
    for (const AttemptTarget& target : observed.targets) {
      const Duration silence = find_attempts(target).silence;
      // A relay that delivers refusals needs no replacement.
      const bool needs_path = target.path.relay_id != 0 ? silence >= kStep : target.is_unreachable;
      if (needs_path && silence >= 4 * target.queue_time &&
          (!best_target || target.next_ping_time < best_target->next_ping_time)) {
        best_target = &target;
      }
    }
    return best_target;
  }

  // A relay may lead into a minority, which refuses requests but never has a newer map. So queries
  // and attempts take turns.
  bool is_query_next(const AttemptTarget& target) const {
    if (history.attempts.empty()) return false;
    const bool is_hedge = find_attempts(target).latest == nullptr;
    return !history.has_queried_since_attempt &&
           (observed.is_cut_off || observed.uses_relays || !(is_hedge || was_overloaded()));
  }

  // Returns a poll or a ping, or else the wait for one.
  AttemptAction decide_query() const {
    const AttemptTarget* target = select_ping_target();
    // An answer to an isolated client may end a cut-off, which a datagram tests sooner than a ping.
    if (target && target->medium == Medium::Datagram && is_isolated()) target = nullptr;
    if (target && time >= target->next_ping_time) {
      const bool may_connect =
          age >= observed.send_timeout || !(observed.is_congested || may_have_queue(*target));
      return {may_connect ? AttemptAction::Kind::ConnectAndPing : AttemptAction::Kind::Ping,
              Payer::Budget, time, target};
    }
    const auto add_backoff = [&](MonotonicTime start_time) {
      return start_time + std::max(get_backoff(start_time), durations::kMinPollInterval);
    };
    MonotonicTime poll_time =
        history.has_queried_since_attempt ? add_backoff(history.query_time) : time;
    if (time >= poll_time) {
      if (observed.is_poll_due) return {AttemptAction::Kind::Poll, Payer::Budget, time};
      poll_time = add_backoff(time);
    }
    return {.wake_time = target ? std::min(poll_time, target->next_ping_time) : poll_time};
  }

  // Returns the wait for `step_time`, or a poll during it. Only a reply renews `queue_time`, which
  // has no bound, so it would otherwise hide the failure of a target.
  AttemptAction decide_wait(MonotonicTime step_time) const {
    if (!awaits_reply()) return {.wake_time = step_time};
    MonotonicTime poll_time =
        std::max(history.attempts.back().send_time + durations::kOutage,
                 std::max(history.query_time, observed.poll_reply_time) + kMaxTimeout);
    if (time >= poll_time) {
      if (observed.is_poll_due) return {AttemptAction::Kind::Poll, Payer::Budget, time};
      poll_time = time + durations::kMinPollInterval;
    }
    return {.wake_time = std::min(step_time, poll_time)};
  }

  // A path that the operation has not tried is a first attempt, which passes the window.
  bool is_first_attempt(const AttemptTarget& target) const {
    // Another member is no more reachable than the last one.
    if (history.kind == RequestKind::Read && history.last_failure && observed.is_cut_off) {
      return false;
    }
    const auto was_dropped = [&](const AttemptTarget& other) {
      return find_attempts(other).silence > 0s;
    };
    return !awaits_reply() && (find_attempts(target).latest == nullptr ||
                               std::ranges::any_of(observed.targets, was_dropped));
  }

  AttemptAction decide_action() const {
    if (find_transfer(history, observed)) return {.wake_time = time + observed.reply_timeout};
    const AttemptTarget* const target = select_target();
    if (target && is_first_attempt(*target)) {
      const bool have_failed = std::ranges::all_of(observed.targets, &AttemptTarget::has_failed);
      return make_send(*target, have_failed ? Payer::Nobody : Payer::Window);
    }
    if (const MonotonicTime step_time = get_step_time(); time < step_time) {
      return decide_wait(step_time);
    }
    // While no server answers, the monitors get the budget, and the nodes one transmission a
    // second. At the end of the cut-off a node answers sooner than the overloaded monitors.
    if (is_isolated()) {
      const MonotonicTime node_time = observed.last_send_time + kMaxTimeout;
      if (time >= node_time && target && target->medium == Medium::Datagram) {
        return make_send(*target, Payer::Nobody);
      }
      if (observed.is_monitor_due) return decide_query();
      if (time < node_time) return {.wake_time = node_time};
    }
    if (!target || is_query_next(*target)) {
      const AttemptAction query = decide_query();
      if (!target || query.kind != AttemptAction::Kind::Wait) return query;
    }
    return make_send(*target, Payer::Budget);
  }
};

}  // namespace

AttemptAction decide_next_action(const AttemptHistory& history, const Observations& observations) {
  return Policy{history, observations}.decide_action();
}

AttemptFault diagnose_link(const AttemptHistory& history, const Observations& observations,
                           const AttemptTarget& target) {
  const Policy policy{history, observations};
  const PathAttempts attempts = policy.find_attempts(target);
  const Attempt* const attempt = attempts.latest_pending;
  // A node that answers other requests is busy, or the request waits for its pg.
  if (!attempt || attempt->is_relayed() || find_transfer(history, observations) ||
      policy.time < policy.get_overdue_time(*attempts.oldest_pending) ||
      target.last_reply_time >= policy.time - observations.reply_timeout / 2) {
    return AttemptFault::None;
  }
  // Nothing acknowledges a datagram, and a mutation often waits for another member.
  const bool is_lost = attempt->is_datagram()
                           ? history.kind == RequestKind::Read || observations.is_cut_off ||
                                 attempts.silence >= kStep
                           : target.is_stalled;
  if (!is_lost) return AttemptFault::Silent;
  // A full queue drops single datagrams, and the connection to a relay would add to it.
  if (attempt->is_datagram() && observations.is_congested && !observations.is_cut_off &&
      attempts.pending_count < kMinBrokenLinkLossCount) {
    return AttemptFault::PacketLost;
  }
  return attempts.silence >= policy.get_broken_link_silence(target, *attempt)
             ? AttemptFault::Unreachable
             : AttemptFault::PacketLost;
}

PermitUse decide_permit_use(const AttemptHistory& history, const Observations& observations) {
  const Policy policy{history, observations};
  if (find_transfer(history, observations)) return PermitUse::Keep;
  if (!policy.awaits_reply()) return PermitUse::Release;
  const Attempt& attempt = history.attempts.back();
  if (attempt.payer == Payer::Window && policy.time < policy.get_overdue_time(attempt)) {
    return PermitUse::Keep;
  }
  const Duration age = policy.time - history.window_send_time;
  if (history.window_send_time < observations.answered_send_time ||
      (age >= observations.send_timeout && !policy.is_isolated())) {
    return PermitUse::Release;
  }
  return age >= observations.max_silence ? PermitUse::KeepAndShrinkWindow : PermitUse::Keep;
}

const Attempt* find_transfer(const AttemptHistory& history, const Observations& observations) {
  const auto attempt = std::ranges::find_if(history.attempts, [&](const Attempt& item) {
    const auto is_target = [&](const AttemptTarget& target) {
      return target.path.node == item.path.node;
    };
    return item.is_pending && item.is_transferring &&
           std::ranges::any_of(observations.targets, is_target);
  });
  return attempt == history.attempts.end() ? nullptr : &*attempt;
}

const Attempt* find_pending_attempt(const AttemptHistory& history, const Observations& observations,
                                    const AttemptTarget& target) {
  return Policy{history, observations}.find_attempts(target).latest_pending;
}

}  // namespace reckon
