#include "client/operation.h"

#include <absl/algorithm/container.h>

#include "common/event_counter.h"

namespace reckon {
namespace {

// More than the metadata and the usual map update of a reply.
constexpr size_t kMaxReplyOverheadSize = 32 * kKiB;

double draw_jitter(Scheduler& scheduler) { return apply_jitter(scheduler, 1s) / 1.0s; }

}  // namespace

Operation::Operation(ClientSession& session, RequestKind kind, KeyLocation location,
                     CallOptions options, size_t size_bytes)
    : session_(&session),
      location_(location),
      schedule_(session.context, options.timeout),
      transfer_timeout_(options.waits_for_transfer ? schedule_.get_deadline() - get_start_time()
                                                   : 0s),
      history_{.kind = kind,
               .channel = options.channel,
               .size_bytes = size_bytes,
               .allows_datagrams = options.channel == Channel::Data,
               .first_send_time = get_start_time()},
      timer_(session.context.scheduler),
      permit_(get_window(), kind, get_start_time(), schedule_.get_deadline() - get_start_time(),
              size_bytes) {}

void Operation::start() {
  self_ = this;
  const MonotonicTime time = get_start_time();
  time < schedule_.get_deadline() ? run_actions(time, Payer::Nobody) : start_timer(time, time);
}

void Operation::handle_path_change() {
  if (self_ && !permit_.is_waiting()) timer_.start(0s, [this] { resume(); });
}

void Operation::cancel() {
  for (const Attempt& attempt : history_.attempts) {
    if (attempt.is_pending) finish_attempt(attempt.number);
  }
  session_ = nullptr;
  mark_finished();
}

void Operation::mark_finished() {
  timer_.cancel();
  permit_.release();
  budget_waiter_.unlink();
  self_.reset();
}

void Operation::resume(Payer granted) {
  const boost::intrusive_ptr<Operation> self = self_;
  const MonotonicTime time = session_->context.scheduler.get_time();
  record_transfers(time);
  if (std::optional<Error> error = find_final_error(time, granted)) {
    if (history_.kind == RequestKind::Mutation && may_have_executed()) {
      RECKON_COUNT_EVENT("client_outcome_unknown");
      error = {ErrorCode::OutcomeUnknown, "the write may have been applied: " + error->message};
    }
    cancel_transfers();
    mark_finished();
    return report_error(std::move(*error));
  }
  if (permit_.is_waiting()) return start_timer(time + durations::kMaxTimeout, time);
  run_actions(time, granted);
}

void Operation::run_actions(MonotonicTime time, Payer granted) {
  while (true) {
    const Observations observations = observe(time);
    const AttemptAction action = decide_next_action(history_, observations);
    if (permit_.is_granted() && action.payer != Payer::Window) {
      const PermitUse use = decide_permit_use(history_, observations);
      if (use == PermitUse::Release || granted == Payer::Window) permit_.release();
      if (use == PermitUse::KeepAndShrinkWindow && !std::exchange(has_shrunk_window_, true)) {
        get_window().record_silence(history_.kind, time);
      }
    }
    if (!try_pay(action.payer, granted, time)) {
      const Duration age = time - history_.first_send_time;
      return start_timer(time + (permit_.is_granted() ? durations::get_max_retry_delay(age)
                                                      : durations::kMaxTimeout),
                         time);
    }
    switch (action.kind) {
      case AttemptAction::Kind::Send:
        send_attempt(action, time);
        [[fallthrough]];
      case AttemptAction::Kind::Wait:
        return start_timer(action.wake_time, time);
      case AttemptAction::Kind::Probe:
        send_probe(action.attempt_number, time);
        break;
      default:
        send_query(action, time);
    }
  }
}

Observations Operation::observe(MonotonicTime time) {
  const AttemptObserver observer(*session_, history_, time);
  PgId pg;
  const ReplicaSet nodes = get_current_targets(&pg);
  Observations observations = observer.observe(nodes, pg);
  if (history_.attempts.empty()) return observations;
  if (const Attempt* const kept = find_transfer(history_, observations))
    cancel_transfers(kept->connection);
  bool is_outdated = false;
  for (const AttemptTarget& target : observations.targets) {
    is_outdated |=
        observer.record_fault(observations, target, diagnose_link(history_, observations, target));
    // A firewall or NAT may drop the packets of one connection, and pass those of a new one. No
    // relay replaces a bulk connection, because the replies to small requests show a working link.
    if (history_.channel == Channel::Bulk && !observations.is_congested &&
        history_.attempts.front().send_time < observations.answered_send_time) {
      close_stalled_connections(durations::kMaxTimeout + 4 * target.queue_time);
    }
  }
  if (is_outdated) observations = observer.observe(nodes, pg);
  return observations;
}

bool Operation::try_pay(Payer payer, Payer granted, MonotonicTime time) {
  if (payer == Payer::Budget) {
    AttemptBudget& budget = session_->context.budget;
    if (granted == Payer::Budget ? budget.has_credit(time) : budget.is_available(time)) return true;
    if (!budget_waiter_.is_linked()) {
      budget.add_waiter(budget_waiter_, [this] { resume(Payer::Budget); });
    }
    return false;
  }
  budget_waiter_.unlink();
  if (payer == Payer::Nobody || permit_.is_granted() || permit_.try_acquire()) return true;
  permit_.wait_for_grant([this] { resume(Payer::Window); });
  return false;
}

void Operation::send_attempt(const AttemptAction& action, MonotonicTime time) {
  ClientContext& context = session_->context;
  const NodeId node = action.target->path.node;
  const auto is_to_node = [&](const Attempt& other) { return other.path.node == node; };
  const bool is_new_node = std::ranges::none_of(history_.attempts, is_to_node);
  const bool follows_datagram = std::ranges::any_of(history_.attempts, &Attempt::is_datagram);
  if (history_.attempt_count > 0) {
    ++(action.payer == Payer::Budget && is_new_node ? context.counters.hedge_count
                                                    : context.counters.retry_count);
  }
  Attempt& attempt = history_.add_attempt({action.target->path, action.medium, action.payer, time});
  if (action.payer == Payer::Budget) {
    context.budget.record_send(
        AttemptBudget::get_cost(history_.size_bytes, attempt.opens_connection()), time);
  }
  if (!attempt.is_relayed()) {
    const ClusterMap& map = session_->get_map();
    if (attempt.opens_connection() && history_.allows_datagrams) {
      context.datagrams.prepare_datagrams(map, node, session_->map_tracker.get_cluster_time(time),
                                          time);
    } else if (!attempt.is_datagram() && follows_datagram) {
      context.datagrams.renew_ticket({node, map.find_node(node)->address}, time);
    }
    context.node_health.record_send(time);
    if (history_.kind == RequestKind::Read || !is_new_node) {
      context.node_health.try_select_node(node, time);
    }
    if (history_.channel == Channel::Data) ++context.node_health.get_in_flight_count(node);
  }
  send_request(attempt);
  executions_.record_send();
  if (attempt.is_relayed()) session_->relay_search.test_direct_link(node);
}

void Operation::send_probe(uint32_t number, MonotonicTime time) {
  RECKON_COUNT_EVENT("client_large_request_probed");
  Attempt& attempt = history_.get_attempt(number);
  attempt.probe_time = time;
  session_->context.budget.record_send(1, time);
  call_node(attempt, PingRequest{}, [](const Result<PingRequest::Reply>& /*reply*/) {});
}

void Operation::send_query(const AttemptAction& action, MonotonicTime time) {
  history_.query_time = time;
  history_.has_queried_since_attempt = true;
  history_.jitter = draw_jitter(session_->context.scheduler);
  if (action.kind == AttemptAction::Kind::Poll)
    return session_->map_tracker.poll_next_server(get_start_time());
  session_->relay_search.search_relay(action.target->path.node, get_start_time(),
                                      action.kind == AttemptAction::Kind::ConnectAndPing);
}

void Operation::close_stalled_connections(Duration duration) {
  ClientContext& context = session_->context;
  for (const Attempt& attempt : history_.attempts) {
    if (attempt.is_pending &&
        context.messenger.get_transport().get_stall_duration(attempt.connection) > duration) {
      context.close_dead_connection(attempt.connection,
                                    session_->get_map().find_node(attempt.path.node));
    }
  }
}

// Closing a connection discards what its server has queued. One with other calls stays open.
void Operation::cancel_transfers(ConnectionId kept_connection) {
  if (history_.kind != RequestKind::Read) return;
  Messenger& messenger = session_->context.messenger;
  for (Attempt& attempt : history_.attempts) {
    if (!attempt.is_pending || attempt.connection == kept_connection ||
        messenger.count_pending_calls(attempt.connection) != 1) {
      continue;
    }
    const size_t reply_size = messenger.get_transport().get_partial_frame_size(attempt.connection);
    if (!history_.is_large() && reply_size < kMinBulkSize) continue;
    RECKON_COUNT_EVENT("client_transfer_cancelled");
    attempt.is_cancelled = true;
    messenger.get_transport().close(attempt.connection);
  }
}

// The chunks of a window share the link, so each may have to wait for all the others.
void Operation::record_transfers(MonotonicTime time) {
  const ClientContext& context = session_->context;
  for (Attempt& attempt : history_.attempts) {
    attempt.is_transferring =
        attempt.is_pending && context.messenger.get_transport().is_transferring(attempt.connection);
  }
  // After a node's refusal, the link is not what delays the operation. A full link causes the other
  // errors too, since it starves some connections and their handshakes.
  if (transfer_timeout_ == 0s ||
      (last_error_ && !is_unanswered(Result<void>(tl::unexpected(*last_error_))))) {
    return;
  }
  if (history_.channel == Channel::Data) {
    const auto receives_chunks = [&](const Attempt& attempt) {
      return attempt.is_transferring &&
             context.messenger.get_transport().get_partial_frame_size(attempt.connection) >
                 context.options.chunk_size + kMaxReplyOverheadSize;
    };
    if (std::ranges::none_of(history_.attempts, receives_chunks)) return;
  } else if (std::ranges::any_of(history_.attempts, &Attempt::is_transferring)) {
    get_window().record_transfer(time);
  } else if (!permit_.is_waiting() || !get_window().is_delayed_by_transfer(time)) {
    return;
  }
  const auto chunk_count = static_cast<int64_t>(context.options.chunk_window);
  schedule_.extend_deadline(
      std::min(time + transfer_timeout_, get_start_time() + chunk_count * transfer_timeout_));
}

void Operation::start_timer(MonotonicTime wake_time, MonotonicTime time) {
  // AccessDenied becomes final at that time, even if the operation waits for the budget.
  if (last_error_ && last_error_->code == ErrorCode::AccessDenied) {
    wake_time = std::min(wake_time, schedule_.get_propagation_end());
  }
  timer_.start(std::min(wake_time, schedule_.get_deadline()) - time, [this] { resume(); });
}

bool Operation::is_pipelined(const Attempt& attempt) const {
  return history_.channel == Channel::Data && !attempt.is_relayed() && !attempt.is_datagram() &&
         session_->context.node_health.get_in_flight_count(attempt.path.node) > 1;
}

Attempt Operation::finish_attempt(uint32_t number) {
  Attempt& attempt = history_.get_attempt(number);
  attempt.is_pending = false;
  if (history_.channel == Channel::Data && !attempt.is_relayed()) {
    --session_->context.node_health.get_in_flight_count(attempt.path.node);
  }
  return attempt;
}

bool Operation::handle_reply(uint32_t number, const ReplyHeader& header, size_t data_size_bytes) {
  if (session_ == nullptr) return false;
  ClientContext& context = session_->context;
  const MonotonicTime time = context.scheduler.get_time();
  const AttemptObserver observer(*session_, history_, time);
  const Attempt attempt = finish_attempt(number);
  const size_t size_bytes =
      history_.kind == RequestKind::Read ? data_size_bytes : history_.size_bytes;
  observer.record_reply(attempt, header);
  session_->map_tracker.handle_header(header, time);
  if (!self_) {
    if (!header.error && history_.attempt_count > 1) {
      // One of the two attempts has been charged the expected size.
      context.budget.record_duplicate_reply(size_bytes - std::min(size_bytes, history_.size_bytes));
    }
    return false;
  }
  if (const std::optional<Error>& error =
          header.error ? header.error : session_->map_tracker.get_fatal_error()) {
    const Duration retry_delay = std::clamp(
        header.queue_delay, 0ms, std::chrono::ceil<std::chrono::milliseconds>(durations::kOutage));
    handle_failure(attempt, *error, error->code == ErrorCode::Overloaded ? retry_delay : 0s, time);
    return false;
  }
  // If a firewall has forgotten a bypassed connection, it would cost a path for another 30 s.
  if (history_.attempt_count > 1 && history_.channel == Channel::Data &&
      context.has_spare_capacity(time)) {
    close_stalled_connections(attempt.is_relayed() ? 0s : durations::kStep);
  }
  observer.record_success(attempt, size_bytes);
  cancel_transfers();
  mark_finished();
  return true;
}

void Operation::handle_call_error(uint32_t number, const Error& error) {
  if (session_ == nullptr) return;
  const MonotonicTime time = session_->context.scheduler.get_time();
  const Attempt attempt = finish_attempt(number);
  if (!self_ || attempt.is_cancelled) return;
  AttemptObserver(*session_, history_, time).record_call_error(attempt, error.code);
  if (attempt.is_datagram() && error.code != ErrorCode::Timeout &&
      time - attempt.send_time <= datagram::DatagramClient::kMaxRefusalDelay) {
    require_connection();
  }
  handle_failure(attempt,
                 {error.code, fmt::format("storage node {}: {}", attempt.path.node, error.message)},
                 0s, time);
}

void Operation::handle_failure(const Attempt& attempt, Error error, Duration min_retry_delay,
                               MonotonicTime time) {
  const NodeId node = attempt.path.node;
  executions_.record_failure(error.code);
  if (error.code == ErrorCode::NotPgOwner) ++session_->context.counters.rejection_count;
  if (error.code == ErrorCode::Corrupt && !absl::c_linear_search(corrupt_nodes_, node)) {
    corrupt_nodes_.push_back(node);
  }
  history_.last_failure = {error.code, time, time - attempt.send_time, min_retry_delay};
  history_.jitter = draw_jitter(session_->context.scheduler);
  last_error_ = std::move(error);
  resume();
}

bool Operation::is_last_error_final(MonotonicTime time) const {
  switch (last_error_->code) {
    case ErrorCode::Corrupt:
      return history_.kind == RequestKind::Read &&
             std::ranges::all_of(get_current_targets(), [&](NodeId node) {
               return absl::c_linear_search(corrupt_nodes_, node);
             });
    case ErrorCode::RequestExpired:
      // A younger request was refused by a node whose cluster time is off, which is temporary.
      return may_have_executed() && time - get_start_time() >= kRequestLifetime / 2;
    default:
      return schedule_.is_permanent_error(*last_error_);
  }
}

std::optional<Error> Operation::find_final_error(MonotonicTime time, Payer granted) const {
  if (session_->map_tracker.get_fatal_error()) return session_->map_tracker.get_fatal_error();
  // The refusal of a pending mutation may still allow a new request id, or a new pool of that name.
  const bool awaits_refusal =
      history_.kind == RequestKind::Mutation && history_.has_pending_attempt();
  if (session_->get_map().find_pool(location_.pool) == nullptr && !awaits_refusal) {
    return Error{ErrorCode::PoolNotFound,
                 fmt::format("the pool with id {} was deleted", location_.pool)};
  }
  if (last_error_ && is_last_error_final(time)) return last_error_;
  const Duration remaining_time = schedule_.get_deadline() - time;
  const bool is_shed = granted == Payer::Window && remaining_time < time - get_start_time() &&
                       remaining_time < session_->context.get_expected_latency(
                                            history_.kind, history_.channel, time);
  if (remaining_time > 0s && !is_shed) {
    const ReplicaSet targets = awaits_refusal ? get_current_targets() : ReplicaSet();
    const auto is_pending_at_target = [&](const Attempt& attempt) {
      return attempt.is_pending && absl::c_linear_search(targets, attempt.path.node);
    };
    if (std::ranges::any_of(history_.attempts, is_pending_at_target)) return std::nullopt;
    return find_early_error(time);
  }
  if (is_shed || (permit_.is_waiting() && !last_error_)) {
    RECKON_COUNT_EVENT("client_operation_shed");
    return schedule_.make_timeout_error(
        Error{ErrorCode::Unavailable,
              "the request was not sent, because the cluster or this client is overloaded"});
  }
  PgId pg{location_.pool};
  if (!get_current_targets(&pg).empty()) return schedule_.make_timeout_error(last_error_);
  return schedule_.make_timeout_error(
      Error{ErrorCode::Unavailable, fmt::format("no storage node is up for pg {}", pg)});
}

ReplicaSet Operation::get_current_targets(PgId* pg) const {
  const RoutingMap& map = *session_->map_tracker.get_routing_map();
  const PoolInfo* const pool = map.get_map()->find_pool(location_.pool);
  if (pool == nullptr) return {};
  const PgId current_pg = get_pg(*pool, location_.key_hash);
  if (pg != nullptr) *pg = current_pg;
  return get_targets(map, current_pg);
}

}  // namespace reckon
