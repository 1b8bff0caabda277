// What an Operation sends, when, and on which path. operation.cc handles the results.

#include "client/operation.h"
#include "common/event_counter.h"

namespace reckon {
namespace {

// A reply is awaited for this multiple of the send timeout.
constexpr int kCallTimeoutFactor = 5;
// A client that reads from each node less often than this mostly finds its connections closed.
constexpr Duration kMinSparseReadInterval = 1s;
// Bounds the reply timeout of a client with a broken link, whose latency estimates include the
// effects of the fault. No connection shows as stalled before TCP's minimum timeout of 200 ms.
constexpr Duration kBrokenLinkTimeout = 250ms;
// The bound of P9.
constexpr Duration kMaxServiceDelay = 5s;

// Returns whether datagrams were lost twice while later requests had timely answers. Congestion or
// the end of a cut-off causes no such loss, and must not make all clients open connections.
bool is_repeated_isolated_loss(const Attempt* attempt, const NodeHealth& health) {
  return attempt != nullptr && attempt->follows_isolated_loss &&
         health.is_overtaken(attempt->send_time);
}

// Returns the silence that the queue on the link of `node` explains. A full queue drops several
// attempts in a row.
Duration get_expected_silence(const NodeHealth& health, NodeId node) {
  return 4 * health.get_timeout_extension(node);
}

bool is_pending_datagram(const Attempt& attempt) {
  return attempt.is_datagram && attempt.is_pending;
}

// A full link causes these too, since it starves some connections and their handshakes.
bool is_connection_error(ErrorCode code) {
  return code == ErrorCode::ConnectFailed || code == ErrorCode::ConnectionLost ||
         code == ErrorCode::Timeout;
}

}  // namespace

bool Operation::try_start_first_attempt(MonotonicTime time) {
  const ReplicaSet targets = get_current_targets();
  if (attempts_.has_pending_attempt(targets, get_map())) return false;
  permit_.release();
  const auto is_new = [&](NodeId node) { return !attempts_.has_attempted(node, get_map()); };
  if (time >= schedule_.get_deadline() || std::ranges::none_of(targets, is_new)) return false;
  // Another member is no more reachable than the last one.
  if (kind_ == RequestKind::Read && last_error_ && get_context().relays.is_cut_off(time))
    return false;

  budget_waiter_.unlink();
  // Attempts to a failed node would leave the window at once.
  const auto is_faulty = [&](NodeId node) { return has_failed_alone(node, time); };
  if (permit_.try_acquire() || std::ranges::all_of(targets, is_faulty)) {
    send_first_attempt(targets, time);
  } else {
    wait_for_permit(time);
  }
  return true;
}

// These are the oldest operations. In the queue of the budget they would wait for the whole
// backlog.
bool Operation::try_restart_after_outage(MonotonicTime time) {
  const NodeHealth& health = get_context().node_health;
  if (!attempts_.discard_datagrams(health.get_outage_end_time())) return false;
  first_send_time_.reset();
  return try_start_first_attempt(time);
}

// In congestion the budget allows two transmissions a second, most of them polls and pings, so a
// few lost datagrams would wait until their deadlines. In the window, a repetition takes the place
// of a newer operation and adds no load.
bool Operation::try_repeat_in_window(MonotonicTime time) {
  const ClientContext& context = get_context();
  if (permit_.is_granted() || context.has_spare_capacity(time) || context.relays.is_cut_off(time))
    return false;
  const auto is_lost_or_finished = [&](const Attempt& attempt) {
    return time - attempt.send_time >= context.options.send_timeout &&
           (attempt.is_datagram || !attempt.is_pending);
  };
  if (!attempts_.has_pending_attempt() ||
      !std::ranges::all_of(attempts_.get_attempts(), is_lost_or_finished))
    return false;
  const ReplicaSet targets = get_current_targets();
  if (!select_target(targets, time)) return false;
  RECKON_COUNT_EVENT("client_datagram_repeated_in_window");
  if (permit_.try_acquire()) {
    send_first_attempt(targets, time);
  } else {
    wait_for_permit(time);
  }
  return true;
}

void Operation::wait_for_permit(MonotonicTime time) {
  permit_.wait_for_grant([this] { handle_permit(); });
  start_timer(get_context().options.max_retry_delay, time);
}

bool Operation::has_failed_alone(NodeId node, MonotonicTime time) const {
  ClientContext& context = get_context();
  return context.node_health.is_faulty(node) && context.has_spare_capacity(time) &&
         !context.relays.find_relay(node);
}

void Operation::handle_permit() {
  const boost::intrusive_ptr<Operation> self = self_;
  const MonotonicTime time = get_context().scheduler.get_time();
  if (fail_if_final(time)) return;
  const Duration remaining_time = schedule_.get_deadline() - time;
  // Otherwise a client that is cut off would send every operation just before its deadline.
  const bool is_cut_off = get_context().relays.is_cut_off(time);
  const Duration expected_latency =
      is_cut_off ? get_context().options.send_timeout
                 : get_window().get_timeout(kind_, /*opens_connection=*/false);
  // Without a recent queue, the estimate may be from a fault that has ended (P9).
  if ((is_cut_off || !get_window().has_low_queue_delay(kind_, time)) &&
      remaining_time < expected_latency && remaining_time < time - get_start_time()) {
    return fail_operation(schedule_.make_timeout_error(make_backlog_error()));
  }
  send_first_attempt(get_current_targets(), time);
}

void Operation::send_first_attempt(const ReplicaSet& targets, MonotonicTime time) {
  const std::optional<NodeId> target = select_target(targets, time);
  if (!target) {
    permit_.release();
    return start_timer(0s, time);
  }
  first_attempt_time_ = time;
  send_attempt(*target, /*is_first=*/true, time);

  ClientContext& context = get_context();
  if (!context.node_health.is_silent(*target)) return;
  if (!context.relays.find_relay(*target)) {
    if (!has_failed_alone(*target, time)) return;
    permit_.release();
    if (targets.size() == 1) start_timer(0s, time);
  } else if (context.budget.is_available(time) &&
             context.node_health.try_select_node(*target, time)) {
    // A direct reply ends the use of the relay.
    session_->map_tracker.poll_server(get_destination(*target));
  }
}

void Operation::start_timer(Duration delay, MonotonicTime time) {
  // AccessDenied becomes final at that time, even if the operation waits for the budget.
  if (last_error_ && last_error_->code == ErrorCode::AccessDenied) {
    delay = std::min(delay, schedule_.get_propagation_end() - time);
  }
  timer_.start(std::min(delay, schedule_.get_deadline() - time), [this] { handle_timer(); });
}

void Operation::handle_timer() {
  const boost::intrusive_ptr<Operation> self = self_;
  ClientContext& context = get_context();
  const MonotonicTime time = context.scheduler.get_time();
  extend_deadline_during_transfer(time);
  if (fail_if_final(time)) return;
  if (permit_.is_waiting()) return start_timer(context.options.max_retry_delay, time);
  if (try_restart_after_outage(time)) return;
  // Congestion may have begun since the timer started.
  const Duration early_time = first_attempt_time_ + get_reply_timeout(false, time) - time;
  if (permit_.is_granted() && early_time > 0s) return start_timer(early_time, time);
  if (!mark_overdue_attempts(time)) {
    return start_timer(get_window().get_timeout(kind_, /*opens_connection=*/false), time);
  }
  close_dead_connections(time);
  release_overdue_permit(time);
  if (const Duration delay = get_remaining_queue_time(time); delay > 0s) {
    return start_timer(delay, time);
  }
  if (!budget_waiter_.is_linked()) {
    if (context.budget.is_available(time)) return take_next_path();
    context.budget.add_waiter(budget_waiter_, [this] { take_next_path(); });
  }
  if (try_repeat_in_window(time)) return;
  start_timer(permit_.is_granted() ? schedule_.get_next_delay() : context.options.max_retry_delay,
              time);
}

// The chunks of a window share the link, so each may have to wait for all the others.
void Operation::extend_deadline_during_transfer(MonotonicTime time) {
  // After a node's refusal, the link is not what delays the operation.
  if (transfer_timeout_ == 0s || (last_error_ && !is_connection_error(last_error_->code))) return;
  const ClientContext& context = get_context();
  const auto is_transferring = [&](const Attempt& attempt) {
    return attempt.is_pending && !attempt.is_datagram &&
           context.messenger.get_transport().is_transferring(attempt.connection);
  };
  if (std::ranges::any_of(attempts_.get_attempts(), is_transferring)) {
    get_window().record_transfer(time);
  } else if (!permit_.is_waiting() || !get_window().is_delayed_by_transfer(time)) {
    return;
  }
  const auto chunk_count = static_cast<int64_t>(context.options.chunk_window);
  schedule_.extend_deadline(
      std::min(time + transfer_timeout_, get_start_time() + chunk_count * transfer_timeout_));
}

bool Operation::mark_overdue_attempts(MonotonicTime time) {
  NodeHealth& health = get_context().node_health;
  const Transport& transport = get_context().messenger.get_transport();
  const Duration timeout = get_window().get_timeout(kind_, /*opens_connection=*/false);
  for (const NodeId node : get_current_targets()) {
    const Attempt* const attempt = attempts_.find_pending_attempt(node, get_map());
    if (attempt == nullptr) continue;
    if (transport.is_transferring(attempt->connection)) return false;
    // The interval between the datagrams to one node doubles.
    const Duration silence_duration = get_silence_duration(node, time);
    const Duration age = time - attempt->send_time;
    attempts_.get_attempt(attempt->number).is_presumed_lost =
        attempt->is_datagram &&
        age >= (health.is_slow(node) ? AttemptWindow::kMaxTimeout
                                     : std::min(silence_duration / 2, AttemptWindow::kMaxTimeout));
    // A node that answers other requests is busy, or the request waits for its pg.
    if (attempt->relay || health.get_last_reply_time(node) >= time - timeout / 2) continue;
    record_host_speed(*attempt, /*is_answered=*/false, time);
    // Nothing acknowledges a datagram, and a mutation often waits for another member.
    const bool is_stalled = attempt->is_datagram
                                ? kind_ == RequestKind::Read ||
                                      get_context().relays.is_cut_off(time) ||
                                      silence_duration >= AttemptBudget::kFloorInterval
                                : transport.is_stalled(attempt->connection);
    health.mark_silent(node, is_stalled && may_be_broken_link(node, time), time);
    if (is_stalled) health.mark_packet_lost(node);
  }
  return true;
}

// A firewall or NAT may drop the packets of one connection, and pass those of a new one. A relay
// does not replace a bulk connection, because the replies to small requests show a working link.
void Operation::close_dead_connections(MonotonicTime time) {
  ClientContext& context = get_context();
  if (channel_ != Channel::Bulk || !context.has_spare_capacity(time)) return;
  Transport& transport = context.messenger.get_transport();
  for (const Attempt& attempt : attempts_.get_attempts()) {
    if (attempt.is_pending && context.node_health.is_overtaken(attempt.send_time) &&
        transport.get_stall_duration(attempt.connection) >=
            AttemptWindow::kMaxTimeout + get_expected_silence(context.node_health, attempt.node)) {
      RECKON_COUNT_EVENT("client_dead_connection_closed");
      transport.close(attempt.connection);
    }
  }
}

// If a firewall has forgotten such a connection, it would cost the client a path for another 30 s.
void Operation::close_bypassed_connections() {
  Transport& transport = get_context().messenger.get_transport();
  for (const Attempt& attempt : attempts_.get_attempts()) {
    if (attempt.is_pending && transport.get_stall_duration(attempt.connection) > 0s) {
      RECKON_COUNT_EVENT("client_bypassed_connection_closed");
      transport.close(attempt.connection);
    }
  }
}

Duration Operation::get_silence_duration(NodeId node, MonotonicTime time) const {
  const Attempt* const attempt = attempts_.find_oldest_pending_attempt(node, get_map());
  return attempt == nullptr ? 0s : time - attempt->send_time;
}

// A connection or a relay would add to a queue.
bool Operation::may_be_broken_link(NodeId node, MonotonicTime time) const {
  const ClientContext& context = get_context();
  if (context.has_spare_capacity(time) && !may_have_queue(node, time)) return true;
  // P9 has no time for a whole send timeout at each successive primary.
  const Duration timeout = is_past_send_timeout(time) ? std::min(context.options.send_timeout,
                                                                 AttemptBudget::kFloorInterval)
                                                      : context.options.send_timeout;
  return get_silence_duration(node, time) >=
         timeout + get_expected_silence(context.node_health, node);
}

Duration Operation::get_max_timeout_extension() const {
  Duration extension{};
  for (const NodeId node : get_current_targets()) {
    extension = std::max(extension, get_context().node_health.get_timeout_extension(node));
  }
  return extension;
}

// A hot key fills the links of all its members, and the monitors learn last of the fullest.
// Heartbeats are late during a partition too, so they then list nodes with a short link delay.
bool Operation::may_have_queue(NodeId node, MonotonicTime time) const {
  const NodeHealth& health = get_context().node_health;
  if (get_max_timeout_extension() > kBrokenLinkTimeout) return true;
  return health.is_slow(node) && !get_context().has_broken_link(time) &&
         !is_past_send_timeout(time);
}

bool Operation::is_past_send_timeout(MonotonicTime time) const {
  return time - first_send_time_.value_or(time) >= get_context().options.send_timeout;
}

// The back-off and the latency estimates have grown in the faults so far. The servers answer
// promptly, and P9 leaves no time for several further steps of a second each.
bool Operation::is_urgent(MonotonicTime time) const {
  const ClientContext& context = get_context();
  // A wait in the window is no sign of a fault.
  const Duration age = time - first_send_time_.value_or(time);
  return channel_ == Channel::Data && age >= AttemptWindow::kMaxTimeout && age < kMaxServiceDelay &&
         context.has_spare_capacity(time) &&
         context.node_health.is_overtaken(time - AttemptWindow::kMaxTimeout);
}

Duration Operation::get_retry_delay(MonotonicTime time) {
  const Duration delay = schedule_.get_next_delay();
  const bool was_overloaded = last_error_ && last_error_->code == ErrorCode::Overloaded;
  return is_urgent(time) && !was_overloaded ? std::min(delay, kBrokenLinkTimeout) : delay;
}

// The other nodes' replies refill the budget, so it does not limit the retries for one hot pg,
// whose peering needs the same links.
Duration Operation::draw_congestion_delay() const {
  const Duration extension = get_max_timeout_extension();
  if (extension <= kBrokenLinkTimeout) return 0s;
  return apply_jitter(get_context().scheduler,
                      std::min(extension, get_context().options.send_timeout));
}

// While nothing is answered, the attempts stay in the window and hold back the other operations.
void Operation::release_overdue_permit(MonotonicTime time) {
  if (!permit_.is_granted()) return;
  if (!get_context().node_health.is_overtaken(first_attempt_time_)) {
    const Duration age = time - first_attempt_time_;
    if (age >= AttemptBudget::kFloorInterval && !std::exchange(has_reported_silence_, true)) {
      get_window().record_silence(kind_, time);
    }
    if (age < send_timeout_) return;
  }
  permit_.release();
}

void Operation::take_next_path() {
  ClientContext& context = get_context();
  const MonotonicTime time = context.scheduler.get_time();
  if (time >= schedule_.get_deadline()) return start_timer(0s, time);
  if (try_restart_after_outage(time)) return;
  const ReplicaSet targets = get_current_targets();
  if (targets.empty()) {
    last_error_ = {ErrorCode::Unavailable, fmt::format("no storage node is up for pg {}", pg_)};
  }
  std::optional<NodeId> target = select_target(targets, time);
  const bool is_new_path = target && !attempts_.has_attempted(*target, get_map());
  const bool is_relayed = target && context.relays.find_relay(*target);
  const bool was_overloaded = last_error_ && last_error_->code == ErrorCode::Overloaded;
  const bool is_cut_off = context.relays.is_cut_off(time);
  const bool needs_server =
      is_cut_off || context.relays.has_relays() || !(is_new_path || was_overloaded);
  // With credit for only one transmission, targets and other servers take turns. While no server
  // answers, the monitors need every turn.
  const bool needs_every_turn =
      is_cut_off && attempts_.get_total_count() > 0 &&
      (context.relays.get_last_poll_reply_time() < attempts_.get_attempts().back().send_time);
  // A relay may lead to a node in a minority, which refuses requests but never has a newer map.
  const bool was_unavailable = is_peering_error(last_error_);
  const bool asks_first =
      needs_server && (is_relayed ? was_unavailable && !has_asked_last_
                                  : !target || needs_every_turn || !has_asked_last_);
  has_asked_last_ = asks_first && ask_another_server(is_relayed ? ReplicaSet() : targets, time);
  // Where relays are needed, repeated datagrams would use up the credit that their pings need.
  const bool awaits_relay = !pinged_relays_.empty() && context.relays.has_relays() && target &&
                            attempts_.find_attempt(*target, get_map(), is_pending_datagram);
  // At the end of an outage the monitors are overloaded, and a datagram is answered sooner.
  const bool shares_turn =
      needs_every_turn && target && can_send_datagram(*target, time) &&
      context.node_health.get_last_send_time() <= time - AttemptBudget::kFloorInterval;
  if (!has_asked_last_ || shares_turn || (context.budget.has_credit(time) && !awaits_relay)) {
    if (!target) target = find_timed_out_target(targets, time);
    if (target) return send_attempt(*target, /*is_first=*/false, time);
  } else if (target && was_unavailable && !context.node_health.is_silent(*target)) {
    // handle_failure() has already backed off, so the retry waits only for the budget.
    return start_timer(0s, time);
  }
  const Duration delay = std::max(get_retry_delay(time), context.options.min_poll_interval);
  // While some server answers, the candidates for a relay are tried without the full back-off.
  const bool is_searching =
      context.has_spare_capacity(time) &&
      context.relays.get_last_poll_reply_time() > time - AttemptWindow::kMaxTimeout &&
      std::ranges::any_of(targets, [&](NodeId node) {
        return context.node_health.is_unreachable(node) && !context.relays.find_relay(node);
      });
  start_timer(is_searching ? std::min(delay, kBrokenLinkTimeout) : delay, time);
}

// An open connection loses no request. A repetition helps only if the node has dropped it, or shows
// that the link has broken since the request was delivered.
std::optional<NodeId> Operation::find_timed_out_target(const ReplicaSet& targets,
                                                       MonotonicTime time) {
  for (const NodeId node : targets) {
    const Attempt* const attempt = attempts_.find_pending_attempt(node, get_map());
    if (time - attempt->send_time < send_timeout_ ||
        get_context().messenger.get_transport().is_stalled(attempt->connection) ||
        !get_context().node_health.try_select_node(node, time)) {
      continue;
    }
    send_timeout_ = schedule_.double_timeout(send_timeout_);
    return node;
  }
  return std::nullopt;
}

bool Operation::ask_another_server(const ReplicaSet& targets, MonotonicTime time) {
  ClientContext& context = get_context();
  ReplicaSet unreachable_targets;
  std::ranges::copy_if(targets, std::back_inserter(unreachable_targets), [&](NodeId node) {
    // The relay has delivered a refusal, so a ping would only use up the credit for the poll.
    if (is_peering_error(last_error_) && context.relays.find_relay(node) &&
        get_silence_duration(node, time) < AttemptBudget::kFloorInterval) {
      return false;
    }
    return context.node_health.is_unreachable(node) &&
           get_silence_duration(node, time) >= get_expected_silence(context.node_health, node) &&
           (!may_have_queue(node, time) || last_ping_time_ <= time - AttemptWindow::kMaxTimeout);
  });
  std::optional<NodeId> target;
  if (!unreachable_targets.empty()) {
    target = unreachable_targets[ping_count_++ % unreachable_targets.size()];
  }
  MapTracker& map_tracker = session_->map_tracker;
  const bool is_poll_due = map_tracker.is_poll_due(time);
  if (!target && !is_poll_due) return false;

  const Destination server = context.relays.select_server(
      get_map(), {get_start_time(), map_tracker.get_poll_timeout(), target, pinged_relays_}, time);
  // A ping needs a connection to the relay, so the first lost datagrams do not cause one.
  if (target && server.server_id.get_node_id() &&
      time - get_start_time() < AttemptBudget::kFloorInterval && can_send_datagram(*target, time) &&
      !context.messenger.get_transport().is_connected(server, Channel::Data)) {
    if (!is_poll_due) return false;
    target.reset();
  }
  if (!target && should_check_primary(server, targets, time)) {
    ping_target(server, targets.front());
  } else if (!target) {
    map_tracker.poll_server(server);
  } else if (context.relays.has_recently_replied(server, time)) {
    ping_target(server, *target);
    // Pings may use up all credit, but only a poll shows that the relay's map is outdated.
    if (is_poll_due &&
        (context.budget.has_credit(time) ||
         context.relays.get_last_poll_time() <= time - AttemptBudget::kFloorInterval)) {
      map_tracker.poll_server(server);
    }
  } else {
    map_tracker.poll_server(server, [operation = boost::intrusive_ptr(this), server, target] {
      if (operation->self_) operation->ping_target(server, *target);
    });
  }
  // The responsive nodes have failed as relays, but still learn when `target` is marked down.
  if (target && context.has_spare_capacity(time) &&
      (!server.server_id.get_node_id() || !context.relays.has_recently_replied(server, time)) &&
      context.relays.get_last_poll_reply_time() <= time - AttemptBudget::kFloorInterval) {
    const Destination responsive_server = context.relays.select_server(
        get_map(), {get_start_time(), map_tracker.get_poll_timeout()}, time);
    if (context.relays.has_recently_replied(responsive_server, time)) {
      map_tracker.poll_server(responsive_server);
    }
  }
  return true;
}

// After congestion, a client takes a silent primary for unreachable only after the send timeout.
// The servers need 2 s more to mark it down, from the first call to it (P9). So one ping replaces
// an earlier poll. It opens no connection, and its success selects no relay.
bool Operation::should_check_primary(const Destination& server, const ReplicaSet& targets,
                                     MonotonicTime time) const {
  if (kind_ != RequestKind::Mutation || targets.empty() || last_ping_time_ >= get_start_time())
    return false;
  ClientContext& context = get_context();
  const NodeId primary = targets.front();
  return context.node_health.is_silent(primary) && !may_have_queue(primary, time) &&
         get_silence_duration(primary, time) >= AttemptWindow::kMaxTimeout &&
         server.server_id.get_node_id().value_or(primary) != primary &&
         context.messenger.get_transport().is_connected(server, Channel::Data);
}

// The request follows only on a path that works, because a relay that fails after it has forwarded
// a mutation leaves the outcome unknown.
void Operation::ping_target(const Destination& relay, NodeId target) {
  ClientContext& context = get_context();
  const MonotonicTime time = context.scheduler.get_time();
  if (!context.budget.has_credit(time) || !absl::c_linear_search(get_current_targets(), target))
    return;
  RECKON_COUNT_EVENT("client_target_pinged");
  context.budget.record_send(1, time);
  // After a mere check of a failed primary, `relay` must remain a candidate for its successor.
  if (context.node_health.is_unreachable(target)) {
    context.relays.record_ping(relay, time);
    pinged_relays_.push_back(relay);
  }
  last_ping_time_ = time;
  call_through_relay(context.messenger, relay, target, get_map().get_epoch(), PingRequest{},
                     {context.options.send_timeout},
                     [operation = boost::intrusive_ptr(this), relay, target,
                      time](const Result<PingRequest::Reply>& reply) {
                       operation->handle_ping_reply(relay, target, time, reply);
                     });
}

void Operation::handle_ping_reply(const Destination& relay, NodeId target, MonotonicTime send_time,
                                  const Result<PingRequest::Reply>& reply) {
  if (session_ == nullptr) return;
  ClientContext& context = get_context();
  const MonotonicTime time = context.scheduler.get_time();
  std::erase(pinged_relays_, relay);
  if (context.record_answer(send_time, time)) context.budget.refund_credit(reply ? 2 : 0.5);
  // A node fails its waiting calls when it has found a relay of its own, so it is asked again.
  const std::optional<NodeId> relay_node = relay.server_id.get_node_id();
  if (relay_node && has_error_code(reply, ErrorCode::ConnectionLost) &&
      context.messenger.get_transport().is_connected(relay, Channel::Data)) {
    context.node_health.record_reply(*relay_node, time);
    context.relays.record_ping_reply(relay, target, /*has_reached_target=*/false, time);
    if (self_ && is_past_send_timeout(time) && time - send_time >= kBrokenLinkTimeout &&
        pinged_relays_.empty()) {
      ping_target(relay, target);
    }
  }
  if (!reply && reply.error().code != ErrorCode::Unavailable) {
    context.relays.record_ping_failure(relay);
    // The back-off is for silence. After a relay's answer, only the budget delays the next path.
    if (self_ && !permit_.is_waiting() && reply.error().code != ErrorCode::Timeout &&
        context.has_spare_capacity(time) &&
        context.messenger.get_transport().is_connected(relay, Channel::Data)) {
      start_timer(AttemptBudget::kShortFloorInterval, time);
    }
    return;
  }
  context.relays.record_ping_reply(relay, target, reply.has_value(), time);
  if (!self_ || permit_.is_waiting() || time >= schedule_.get_deadline()) return;
  release_overdue_permit(time);
  const ReplicaSet targets = get_current_targets();
  if (!reply) {
    // The relay has a newer map.
    if (absl::c_linear_search(targets, target)) session_->map_tracker.poll_server(relay);
  } else if (absl::c_linear_search(targets, target) && context.relays.find_relay(target) &&
             select_target({target}, time)) {
    RECKON_COUNT_EVENT("client_relay_found");
    budget_waiter_.unlink();
    send_attempt(target, /*is_first=*/false, time);
  }
}

std::optional<NodeId> Operation::select_target(const ReplicaSet& targets,
                                               MonotonicTime time) const {
  // A target that has not been attempted has the rank 0, and so precedes the others.
  using Rank = std::tuple<uint32_t, TargetState, Duration>;
  std::optional<NodeId> best_target;
  Rank best_rank;
  for (const NodeId node : targets) {
    const Destination* const relay = get_context().relays.find_relay(node);
    const auto is_on_path = [&](const Attempt& attempt) {
      return relay ? attempt.relay == *relay : !attempt.relay;
    };
    const Attempt* const attempt = attempts_.find_attempt(node, get_map(), is_on_path);
    if (attempt != nullptr && attempt->is_pending && !attempt->is_presumed_lost) continue;
    const Rank rank{attempt ? attempt->number : 0, classify_target(node, time),
                    draw_queue_time(node)};
    if (best_target && rank >= best_rank) continue;
    best_target = node;
    best_rank = rank;
    if (rank == Rank{0, TargetState::Ready, 0s}) break;
  }
  return best_target;
}

// A few large reads fill another link long before a heartbeat reports its queue.
Duration Operation::get_avoidable_queue_time(NodeId node) const {
  const ClientContext& context = get_context();
  return context.datagrams.expects_small_read() ? context.node_health.get_timeout_extension(node)
                                                : 0s;
}

// Without the random factor, all clients would move a hot key to the same member.
Duration Operation::draw_queue_time(NodeId node) const {
  const Duration limit = get_avoidable_queue_time(node);
  return limit > 0s ? Duration(get_context().scheduler.generate_random() % limit.count()) : 0s;
}

Operation::TargetState Operation::classify_target(NodeId node, MonotonicTime time) const {
  ClientContext& context = get_context();
  if (kind_ == RequestKind::Mutation) return TargetState::Ready;
  if (context.relays.find_relay(node)) return TargetState::Relayed;
  // A queue explains the silence of a node, which is therefore no worse than the others with one.
  if (get_avoidable_queue_time(node) > 0s) return TargetState::Slow;
  if (!context.node_health.try_select_node(node, time)) return TargetState::Suspect;
  // A connection costs as much as several reads, which outweighs caching a key on each member.
  const bool avoids_connections =
      context.read_interval * std::ssize(get_map().get_nodes()) >= kMinSparseReadInterval ||
      !context.has_spare_capacity(time);
  if (!avoids_connections) return TargetState::Ready;
  if (context.node_health.is_diverted(node, session_->client_id + pg_.index) ||
      context.node_health.is_host_slow(*get_map().find_node(node), time))
    return TargetState::Slow;
  if (session_->map_tracker.get_routing_map()->is_substitute(pg_, node)) {
    return TargetState::Substitute;
  }
  return can_send_datagram(node, time) || is_connected(node, time) ? TargetState::Ready
                                                                   : TargetState::NeedsConnection;
}

bool Operation::can_send_datagram(NodeId node, MonotonicTime time) const {
  ClientContext& context = get_context();
  if (needs_connection_ || !context.datagrams.is_usable(get_map(), node, kind_, time)) return false;
  // After a refused datagram, a mutation could no longer correct the time in its request id.
  if (kind_ == RequestKind::Mutation && !session_->map_tracker.is_cluster_time_recent(time)) {
    return false;
  }
  if (unanswered_datagram_count_ > 0 && !context.datagrams.has_received_reply()) return false;
  const Attempt* const datagram = attempts_.find_attempt(node, get_map(), is_pending_datagram);
  if (is_repeated_isolated_loss(datagram, context.node_health)) return false;
  return !context.messenger.get_transport().is_connected(get_destination(node), channel_);
}

bool Operation::is_connected(NodeId node, MonotonicTime time) const {
  // The first condition saves a busy client the lookup.
  return (channel_ == Channel::Data && !get_context().datagrams.was_used_last(node) &&
          get_context().node_health.get_last_reply_time(node) >=
              time - get_context().options.hedge_delay) ||
         get_context().messenger.get_transport().is_connected(get_destination(node), channel_);
}

// In congestion, a further attempt would only delay the others.
Duration Operation::get_reply_timeout(bool opens_connection, MonotonicTime time) const {
  const bool may_be_large = kind_ == RequestKind::Read || channel_ == Channel::Bulk;
  const bool is_congested = !get_context().has_spare_capacity(time) ||
                            (may_be_large && get_context().budget.is_overdrawn());
  if (is_congested) return AttemptWindow::kMaxTimeout;
  const Duration timeout = get_window().get_timeout(kind_, opens_connection);
  const bool is_bounded =
      is_urgent(time) || (channel_ == Channel::Data && get_context().has_broken_link(time));
  return is_bounded ? std::min(timeout, kBrokenLinkTimeout) : timeout;
}

// The other nodes' replies refill the budget, so it does not protect the members of one hot key.
Duration Operation::get_remaining_queue_time(MonotonicTime time) const {
  const NodeHealth& health = get_context().node_health;
  const ReplicaSet targets = get_current_targets();
  if (!attempts_.has_pending_attempt(targets, get_map())) return 0s;
  Duration extension = Duration::max();
  for (const NodeId node : targets) {
    if (!may_have_queue(node, time)) return 0s;
    extension = std::min(extension, health.get_timeout_extension(node));
  }
  return attempts_.get_attempts().back().send_time +
         std::max(AttemptWindow::kMaxTimeout, extension) - time;
}

CallOptions Operation::make_call_options() const {
  return {.timeout = kCallTimeoutFactor * send_timeout_,
          .channel = channel_,
          .waits_for_transfer = transfer_timeout_ > 0s};
}

void Operation::send_attempt(NodeId node, bool is_first, MonotonicTime time) {
  ClientContext& context = get_context();
  if (attempts_.get_total_count() > 0) {
    const bool is_hedge = !is_first && !attempts_.has_attempted(node, get_map());
    ++(is_hedge ? context.counters.hedge_count : context.counters.retry_count);
  }
  const bool is_datagram = can_send_datagram(node, time);
  Attempt& attempt = attempts_.add_attempt(node, get_map());
  attempt.send_time = time;
  first_send_time_ = first_send_time_.value_or(time);
  if (const Destination* const relay = context.relays.find_relay(node)) {
    attempt.relay = *relay;
    context.relays.record_relayed_send();
  } else {
    attempt.is_datagram = is_datagram;
    attempt.opens_connection = !is_datagram && !is_connected(node, time);
    if (is_datagram) {
      ++unanswered_datagram_count_;
      // A mutation also waits for a failover, in which its primary answers nobody.
      const Duration silence_duration = get_silence_duration(node, time);
      attempt.follows_isolated_loss = silence_duration >= AttemptBudget::kFloorInterval &&
                                      context.node_health.is_overtaken(time - silence_duration) &&
                                      may_be_broken_link(node, time);
    }
    if (attempt.opens_connection && !needs_connection_) {
      context.datagrams.prepare_datagrams(get_map(), node,
                                          session_->map_tracker.get_cluster_time(time), time);
    } else if (!is_datagram && unanswered_datagram_count_ > 0) {
      context.datagrams.renew_ticket(get_destination(node), time);
    }
    context.node_health.record_send(time);
    if (channel_ == Channel::Data) ++context.node_health.get_in_flight_count(node);
  }
  if (!is_first) {
    attempt.cost = AttemptBudget::get_cost(request_size_bytes_, attempt.opens_connection);
    context.budget.record_send(attempt.cost, time);
  }
  send_request(attempt);
  executions_.record_send();

  const Duration timeout = get_reply_timeout(attempt.opens_connection, time);
  start_timer(std::min(timeout, is_first ? send_timeout_ : AttemptBudget::kFloorInterval), time);
}

}  // namespace reckon
