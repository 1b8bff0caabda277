// The results of an Operation. operation_attempts.cc decides what it sends.

#include "client/operation.h"

#include "common/event_counter.h"

namespace reckon {
namespace {

constexpr std::chrono::milliseconds kMaxReportedDelay = 2s;

}  // namespace

Operation::Operation(ClientSession& session, RequestKind kind, PgId pg, CallOptions options,
                     size_t request_size_bytes)
    : session_(&session),
      kind_(kind),
      pg_(pg),
      channel_(options.channel),
      request_size_bytes_(request_size_bytes),
      send_timeout_(session.context.options.send_timeout),
      schedule_(session.context, options.timeout),
      transfer_timeout_(options.waits_for_transfer ? schedule_.get_deadline() - get_start_time()
                                                   : 0s),
      timer_(session.context.scheduler),
      permit_(get_window(), kind, get_start_time(), schedule_.get_deadline() - get_start_time()) {}

void Operation::start() {
  self_ = this;
  if (!try_start_first_attempt(get_start_time())) start_timer(0s, get_start_time());
}

void Operation::handle_map_change() {
  const MonotonicTime time = get_context().scheduler.get_time();
  if (!self_ || permit_.is_waiting() || is_last_error_final(time)) return;
  if (!try_start_first_attempt(time) && find_early_error(time)) start_timer(0s, time);
}

void Operation::cancel() {
  for (const Attempt& attempt : attempts_.get_attempts()) {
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

bool Operation::is_pipelined(const Attempt& attempt) const {
  return channel_ == Channel::Data && !attempt.relay && !attempt.is_datagram &&
         get_context().node_health.get_in_flight_count(attempt.node) > 1;
}

Attempt Operation::finish_attempt(uint32_t number) {
  Attempt& attempt = attempts_.get_attempt(number);
  attempt.is_pending = false;
  if (channel_ == Channel::Data && !attempt.relay) {
    --get_context().node_health.get_in_flight_count(attempt.node);
  }
  return attempt;
}

bool Operation::handle_reply(uint32_t number, const ReplyHeader& header, size_t data_size_bytes) {
  if (session_ == nullptr) return false;
  MapTracker& map_tracker = session_->map_tracker;
  const MonotonicTime time = get_context().scheduler.get_time();
  const Attempt attempt = finish_attempt(number);
  record_reply(attempt, header, time);

  // The map update must not make this operation send again before its reply is evaluated.
  boost::intrusive_ptr<Operation> self = std::exchange(self_, nullptr);
  map_tracker.handle_header(header, time);
  self_ = std::move(self);
  if (!self_) {
    if (!header.error && attempts_.get_total_count() > 1) {
      get_context().budget.record_duplicate_reply(request_size_bytes_ + data_size_bytes);
    }
    return false;
  }
  if (const std::optional<Error>& error =
          header.error ? header.error : map_tracker.get_fatal_error()) {
    const bool is_overloaded = error->code == ErrorCode::Overloaded;
    const auto reported_delay =
        std::clamp<std::chrono::milliseconds>(header.queue_delay, 0s, kMaxReportedDelay);
    handle_failure(attempt, *error, is_overloaded ? reported_delay : 0s, time);
    return false;
  }
  record_success(attempt, data_size_bytes, time);
  mark_finished();
  return true;
}

void Operation::record_reply(const Attempt& attempt, const ReplyHeader& header,
                             MonotonicTime time) {
  if (attempt.relay) {
    get_context().record_relayed_answer(attempt.send_time, time);
  } else {
    // A node that refuses a mutation may have held the earlier attempts during a failover.
    if (kind_ == RequestKind::Read || !header.error ||
        header.error->code == ErrorCode::Overloaded) {
      get_context().node_health.record_delivery(attempt.node, attempt.send_time, time);
    }
    get_context().node_health.record_reply(attempt.node, time);
  }
  if (attempt.is_datagram) {
    --unanswered_datagram_count_;
  } else if (!attempt.relay && channel_ == Channel::Data) {
    get_context().datagrams.record_connection_reply(attempt.node, attempt.send_time);
  }
  // Any other refusal may have waited for a failover, which is no queue.
  if (!header.error) {
    // Nor is the wait for peering. A smaller window would only make the pgs peer one by one (P9).
    Attempt served_attempt = attempt;
    served_attempt.send_time +=
        std::clamp(header.peering_delay, 0ms,
                   std::chrono::floor<std::chrono::milliseconds>(time - attempt.send_time));
    record_host_speed(served_attempt, /*is_answered=*/true, time);
    if (!is_isolated_delay(served_attempt, time)) {
      get_window().record_reply(kind_, time - served_attempt.send_time, attempt.opens_connection,
                                time, header.sync_latency);
    }
  } else if (header.error->code == ErrorCode::Overloaded) {
    get_window().record_overload(kind_, time);
  } else if (is_peering_error(header.error) && get_context().has_spare_capacity(time)) {
    // The failover explains the recent delays, and refusals alone would never open the window.
    get_window().restore_initial_limits();
  }
  get_context().record_answer(attempt.send_time, time);
}

bool Operation::is_peering_error(const std::optional<Error>& error) {
  return error && (error->code == ErrorCode::Unavailable || error->code == ErrorCode::Sealed);
}

void Operation::record_host_speed(const Attempt& attempt, bool is_answered, MonotonicTime time) {
  // The latency of a mutation depends on every member.
  if (kind_ != RequestKind::Read || attempt.relay) return;
  const bool is_slow =
      get_window().is_slow_read(time - attempt.send_time, attempt.opens_connection);
  const NodeInfo* const node = get_map().find_node(attempt.node);
  if (node != nullptr && (is_slow || is_answered)) {
    get_context().node_health.record_host_speed(*node, is_slow, time);
  }
}

// A few slow machines would otherwise keep every client from hedging. The latency of a mutation
// always counts, because no other node can take its load.
bool Operation::is_isolated_delay(const Attempt& attempt, MonotonicTime time) const {
  return kind_ == RequestKind::Read && channel_ == Channel::Data &&
         get_context().node_health.is_overtaken(attempt.send_time) &&
         time - attempt.send_time > get_window().get_timeout(kind_, attempt.opens_connection);
}

void Operation::record_success(const Attempt& attempt, size_t data_size_bytes, MonotonicTime time) {
  AttemptBudget& budget = get_context().budget;
  const bool has_spare_capacity = get_context().has_spare_capacity(time);
  if (attempt.relay && has_spare_capacity && channel_ == Channel::Data)
    close_bypassed_connections();
  // In congestion, a pending attempt will be answered too.
  if (attempt.cost > 0 && (has_spare_capacity || !attempts_.has_pending_attempt())) {
    budget.record_useful_send(attempt.cost);
  }
  budget.record_success(request_size_bytes_ + data_size_bytes,
                        has_spare_capacity && get_window().has_low_queue_delay(kind_, time));
}

void Operation::handle_call_error(uint32_t number, const Error& error) {
  if (session_ == nullptr) return;
  const MonotonicTime time = get_context().scheduler.get_time();
  const Attempt attempt = finish_attempt(number);
  if (!self_) return;
  if (attempt.relay) {
    get_context().relays.remove_relay(attempt.node, *attempt.relay);
  } else if (attempt.is_datagram && error.code != ErrorCode::Timeout) {
    if (time - attempt.send_time <= datagram::DatagramClient::kMaxRefusalDelay)
      require_connection();
  } else if (attempt.boot_id == get_map().get_liveness(attempt.node).boot_id) {
    const bool is_unreachable =
        error.code == ErrorCode::ConnectFailed || error.code == ErrorCode::ConnectionLost;
    get_context().node_health.mark_silent(attempt.node, is_unreachable, time);
  }
  if (error.code == ErrorCode::Timeout) send_timeout_ = schedule_.double_timeout(send_timeout_);
  handle_failure(attempt,
                 {error.code, fmt::format("storage node {}: {}", attempt.node, error.message)}, 0s,
                 time);
}

void Operation::handle_failure(const Attempt& attempt, const Error& error, Duration min_retry_delay,
                               MonotonicTime time) {
  executions_.record_failure(error.code);
  if (error.code == ErrorCode::NotPgOwner) ++get_context().counters.rejection_count;
  if (error.code == ErrorCode::Corrupt && !absl::c_linear_search(corrupt_nodes_, attempt.node)) {
    corrupt_nodes_.push_back(attempt.node);
  }
  last_error_ = error;
  if (fail_if_final(time) || permit_.is_waiting() || try_start_first_attempt(time) ||
      attempts_.has_pending_attempt(get_current_targets(), get_map()) ||
      budget_waiter_.is_linked()) {
    return;
  }
  if (const Duration delay = draw_congestion_delay(); delay > 0s) {
    return start_timer(std::max(min_retry_delay, delay), time);
  }
  // A node holds a request while its pg peers. A further delay could outlast the peering.
  const bool was_held = error.code != ErrorCode::Overloaded &&
                        time - attempt.send_time >= get_context().options.failover_retry_delay;
  start_timer(was_held ? 0s : std::max(min_retry_delay, get_retry_delay(time)), time);
}

bool Operation::is_last_error_final(MonotonicTime time) const {
  if (!last_error_) return false;
  switch (last_error_->code) {
    case ErrorCode::Corrupt:
      return kind_ == RequestKind::Read &&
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

std::optional<Error> Operation::find_final_error(MonotonicTime time) const {
  if (session_->map_tracker.get_fatal_error()) return session_->map_tracker.get_fatal_error();
  // A mutation first waits for its attempts, whose refusal lets the router resolve the name again.
  if (get_map().find_pool(pg_.pool) == nullptr &&
      (kind_ == RequestKind::Read || !attempts_.has_pending_attempt())) {
    return Error{ErrorCode::PoolNotFound, fmt::format("the pool with id {} was deleted", pg_.pool)};
  }
  if (is_last_error_final(time)) return last_error_;
  if (time < schedule_.get_deadline()) {
    // The refusal of a pending attempt may still allow a new request id.
    const bool awaits_refusal = kind_ == RequestKind::Mutation &&
                                attempts_.has_pending_attempt(get_current_targets(), get_map());
    return awaits_refusal ? std::nullopt : find_early_error(time);
  }
  return schedule_.make_timeout_error(permit_.is_waiting() && !last_error_ ? make_backlog_error()
                                                                           : last_error_);
}

bool Operation::fail_if_final(MonotonicTime time) {
  const std::optional<Error> error = find_final_error(time);
  if (error) fail_operation(*error);
  return error.has_value();
}

Error Operation::make_backlog_error() {
  RECKON_COUNT_EVENT("client_operation_shed");
  return {ErrorCode::Unavailable,
          "the request was not sent, because the cluster or this client is overloaded"};
}

void Operation::fail_operation(Error error) {
  if (kind_ == RequestKind::Mutation && may_have_executed()) {
    RECKON_COUNT_EVENT("client_outcome_unknown");
    error = {ErrorCode::OutcomeUnknown,
             fmt::format("the write to pg {} may have been applied: {}", pg_, error.message)};
  }
  mark_finished();
  report_error(std::move(error));
}

const ClusterMap& Operation::get_map() const {
  return *session_->map_tracker.get_routing_map()->get_map();
}

ReplicaSet Operation::get_current_targets() const {
  return get_targets(*session_->map_tracker.get_routing_map());
}

Destination Operation::get_destination(NodeId node) const {
  return {node, get_map().find_node(node)->address};
}

}  // namespace reckon
