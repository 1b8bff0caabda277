#include "client/operation.h"

#include <absl/algorithm/container.h>

#include "common/event_counter.h"

namespace reckon {
namespace {

// With fewer mutations in flight at a node, their timeout is no sign of overload.
constexpr uint64_t kMinOverloadMutationCount = 6;
// Bounds how long a send that has timed out keeps its operation in memory.
constexpr Duration kMaxLateReplyTimeout = 8s;

// Returns whether `code` proves that one send had no effect.
bool is_refusal(ErrorCode code) {
  switch (code) {
    case ErrorCode::AccessDenied:
    case ErrorCode::ConnectFailed:
    case ErrorCode::Corrupt:
    case ErrorCode::InvalidArgument:
    case ErrorCode::NoSpace:
    case ErrorCode::NotPgOwner:
    case ErrorCode::Overloaded:
    case ErrorCode::PoolNotFound:
    case ErrorCode::RequestExpired:
    case ErrorCode::Unavailable:
      return true;
    default:
      return false;
  }
}

Duration get_reply_delay(const ClientContext& context, RequestKind kind, Channel channel) {
  if (channel == Channel::Bulk) return context.options.bulk_hedge_delay;
  return kind == RequestKind::Read ? context.hedge_delay.get_delay()
                                   : context.options.mutation_poll_delay;
}

}  // namespace

Operation::Operation(ClientSession& session, RequestKind kind, PgId pg, CallOptions options)
    : session_(&session),
      kind_(kind),
      pg_(pg),
      send_options_{session.context.options.send_timeout, options.channel},
      reply_delay_(get_reply_delay(session.context, kind, options.channel)),
      schedule_(session.context, options.timeout),
      timer_(session.context.scheduler) {}

void Operation::start() {
  self_ = this;
  ensure_send(get_start_time());
}

void Operation::handle_map_change() {
  const MonotonicTime time = session_->context.scheduler.get_time();
  if (!self_ || is_last_error_final(time)) return;
  failed_nodes_.clear();
  window_waiter_.unlink();
  ensure_send(time);
}

void Operation::cancel() {
  const MonotonicTime time = session_->context.scheduler.get_time();
  window_waiter_.unlink();
  for (const Send& send : sends_in_flight_) {
    get_send_windows(send.node).release_send(kind_, send.window_entries,
                                             /*is_latency_sample=*/false, time);
  }
  session_ = nullptr;
  mark_finished();
}

void Operation::mark_finished() {
  timer_.cancel();
  window_waiter_.unlink();
  self_.reset();
}

bool Operation::handle_reply(uint32_t send_number, NodeId node, const ReplyHeader& header) {
  if (session_ == nullptr) return false;
  MapTracker& map_tracker = session_->map_tracker;
  const MonotonicTime time = session_->context.scheduler.get_time();
  const std::optional<Send> send = remove_send(send_number);
  session_->context.node_health.record_reply(node, time);
  if (send) release_answered_send(*send, header, time);

  // The map update must not make this operation send again before its reply is evaluated.
  boost::intrusive_ptr<Operation> self = std::exchange(self_, nullptr);
  map_tracker.handle_header(header, time);
  self_ = std::move(self);
  if (!self_) return false;

  if (!header.error && !map_tracker.get_fatal_error()) {
    if (kind_ == RequestKind::Read && send_options_.channel == Channel::Data) {
      session_->context.hedge_delay.record_latency(time - get_start_time());
    }
    mark_finished();
    return true;
  }
  // A timeout has already counted as the failure of its send.
  if (header.error && send) record_failure(node, *header.error);
  if (!fail_if_final(time)) ensure_send(time);
  return false;
}

void Operation::release_answered_send(const Send& send, const ReplyHeader& header,
                                      MonotonicTime time) {
  NodeSendWindows& windows = get_send_windows(send.node);
  if (header.error && header.error->code == ErrorCode::Overloaded &&
      send_options_.channel == Channel::Data) {
    windows.get_window(kind_).record_overload(time);
  }
  // A mutation that fails late has waited for a failover, not in a queue.
  const bool is_latency_sample = kind_ == RequestKind::Read || !header.error;
  windows.release_send(kind_, send.window_entries, is_latency_sample, time);
}

void Operation::handle_call_error(uint32_t send_number, const Error& error) {
  if (session_ == nullptr) return;
  const MonotonicTime time = session_->context.scheduler.get_time();
  const std::optional<Send> send = remove_send(send_number);
  if (!send) return;
  const NodeId node = send->node;
  const bool is_latency_sample = error.code == ErrorCode::Timeout && has_timed_out_in_queue(*send);
  get_send_windows(node).release_send(kind_, send->window_entries, is_latency_sample, time);
  if (!self_) return;
  session_->context.node_health.mark_suspect(node, time);
  if (error.code == ErrorCode::Timeout) send_options_.timeout *= 2;
  record_failure(node, {error.code, fmt::format("storage node {}: {}", node, error.message)});
  if (!fail_if_final(time)) ensure_send(time);
}

// Only a queue delays a read for that long. A mutation may be waiting for a failed replica, unless
// it is one of many and the node has answered nothing else either.
bool Operation::has_timed_out_in_queue(const Send& send) const {
  if (kind_ == RequestKind::Read) return true;
  const SendWindow::Send& entry = send.window_entries.mutation_entry;
  return entry.queued_count >= kMinOverloadMutationCount &&
         !session_->context.node_health.has_replied_since(send.node, entry.time);
}

std::optional<Operation::Send> Operation::remove_send(uint32_t send_number) {
  auto* const send = std::ranges::find(sends_in_flight_, send_number, &Send::number);
  if (send == sends_in_flight_.end()) return std::nullopt;
  const Send removed_send = *send;
  sends_in_flight_.erase(send);
  return removed_send;
}

void Operation::record_failure(NodeId node, const Error& error) {
  if (is_refusal(error.code)) --unrefused_send_count_;
  if (error.code == ErrorCode::NotPgOwner) ++session_->context.counters.rejection_count;
  if (error.code == ErrorCode::Corrupt && !absl::c_linear_search(corrupt_nodes_, node)) {
    corrupt_nodes_.push_back(node);
  }
  failed_nodes_.push_back(node);
  last_error_ = error;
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

bool Operation::is_awaiting_admission() const {
  return send_count_ == 0 && last_error_ && last_error_->code == ErrorCode::Overloaded;
}

bool Operation::fail_if_final(MonotonicTime time) {
  const MapTracker& map_tracker = session_->map_tracker;
  Error error;
  if (map_tracker.get_fatal_error()) {
    error = *map_tracker.get_fatal_error();
  } else if (map_tracker.get_routing_map()->get_map()->find_pool(pg_.pool) == nullptr &&
             (kind_ == RequestKind::Read || sends_in_flight_.empty())) {
    // A mutation first waits for its sends, whose refusal lets the router resolve the name again.
    error = {ErrorCode::PoolNotFound, fmt::format("the pool with id {} was deleted", pg_.pool)};
  } else if (is_last_error_final(time)) {
    error = *last_error_;
  } else if (time >= schedule_.get_deadline()) {
    error = schedule_.make_timeout_error(last_error_);
  } else if (is_awaiting_admission() && time >= schedule_.get_admission_deadline()) {
    RECKON_COUNT_EVENT("client_operation_shed");
    error = {ErrorCode::Unavailable,
             fmt::format("not sent within {} ms: {}", (time - get_start_time()) / 1ms,
                         last_error_->message)};
  } else {
    return false;
  }
  if (kind_ == RequestKind::Mutation && may_have_executed()) {
    RECKON_COUNT_EVENT("client_outcome_unknown");
    error = {ErrorCode::OutcomeUnknown,
             fmt::format("the write to pg {} may have been applied: {}", pg_, error.message)};
  }
  mark_finished();
  report_error(std::move(error));
  return true;
}

void Operation::start_timer(Duration delay) {
  timer_.start(delay, [this] { handle_timer(); });
}

void Operation::handle_timer() {
  const boost::intrusive_ptr<Operation> self = self_;
  const MonotonicTime time = session_->context.scheduler.get_time();
  if (fail_if_final(time)) return;
  failed_nodes_.clear();
  const ReplicaSet targets = get_current_targets();
  if (const Send* send = find_in_flight_send(targets)) {
    return handle_overdue_send(send->node, targets, time);
  }
  ensure_send(time);
}

void Operation::handle_overdue_send(NodeId node, const ReplicaSet& targets, MonotonicTime time) {
  ClientContext& context = session_->context;
  const bool is_silent = !context.node_health.has_replied_since(node, time - reply_delay_ / 2);
  if (is_silent) context.node_health.mark_suspect(node, time);
  // At the onset of an overload, the first late reply may come only after seconds of further sends.
  SendWindow& window = get_send_windows(node).get_window(kind_);
  if (context.poll_throttle.are_all_nodes_slow(time) && !window.is_limited(time) &&
      send_options_.channel == Channel::Data &&
      time - last_send_time_ >= NodeSendWindows::kMaxQueueDelay) {
    RECKON_COUNT_EVENT("client_window_limited_before_reply");
    window.record_overload(time);
  }

  HedgeBudget& budget = is_silent ? context.silent_node_budget : context.slow_node_budget;
  const std::optional<NodeId> target = select_target(targets, time);
  if (target && budget.try_spend_credit(time)) {
    ++context.counters.hedge_count;
    return send_to_node(*target, time);
  }
  // A node that answers other requests is probably busy. For a read, an early poll would add the
  // load that the budget has just refused.
  const bool should_poll = (is_silent && kind_ == RequestKind::Mutation) ||
                           time - get_start_time() >= context.options.poll_timeout / 2;
  if (should_poll &&
      (!window.is_limited(time) || context.slow_node_budget.try_spend_credit(time))) {
    session_->map_tracker.poll_map();
  }
  Duration delay = std::max(schedule_.get_next_delay(), reply_delay_);
  // Thousands of operations may wait for a busy node, and their timers must not saturate the loop.
  if (!is_silent || context.poll_throttle.are_all_nodes_slow(time)) {
    delay = std::max(delay, std::min(time - get_start_time(), context.options.max_retry_delay));
  }
  start_timer(std::min(delay, schedule_.get_deadline() - time));
}

ReplicaSet Operation::get_current_targets() const {
  return get_targets(*session_->map_tracker.get_routing_map());
}

const Operation::Send* Operation::find_in_flight_send(const ReplicaSet& targets) const {
  const ClusterMap& map = *session_->map_tracker.get_routing_map()->get_map();
  const Send* latest_send = nullptr;
  for (const Send& send : sends_in_flight_) {
    if (absl::c_linear_search(targets, send.node) &&
        map.get_liveness(send.node).boot_id == send.boot_id) {
      latest_send = &send;
    }
  }
  return latest_send;
}

void Operation::ensure_send(MonotonicTime time) {
  if (time >= schedule_.get_deadline()) return start_timer(0s);
  const ReplicaSet targets = get_current_targets();
  if (find_in_flight_send(targets) != nullptr) return;

  ClientContext& context = session_->context;
  const bool was_shed = !failed_nodes_.empty() && last_error_->code == ErrorCode::Overloaded;
  const std::optional<NodeId> target = select_target(targets, time);
  if (target && (!was_shed || context.slow_node_budget.try_spend_credit(time))) {
    if (send_count_ > 0) ++context.counters.retry_count;
    return send_to_node(*target, time);
  }
  if (targets.empty()) {
    last_error_ = {ErrorCode::Unavailable, fmt::format("no storage node is up for pg {}", pg_)};
  }
  if (!targets.empty() && failed_nodes_.empty()) return wait_for_send_window(targets[0], time);
  if (!was_shed) session_->map_tracker.poll_map();
  // A node holds a request while its pg peers. A further delay could outlast the peering.
  const bool was_held = !was_shed && !failed_nodes_.empty() &&
                        time - last_send_time_ >= context.options.failover_retry_delay;
  start_timer(was_held ? 0s : schedule_.get_next_delay());
}

void Operation::wait_for_send_window(NodeId node, MonotonicTime time) {
  ClientContext& context = session_->context;
  const ClientCoreOptions& options = context.options;
  // Requests to a failed node close its window too, and no reply then brings the newer map.
  if (!context.node_health.has_replied_since(node, time - options.poll_timeout) &&
      !context.poll_throttle.are_all_nodes_slow(time)) {
    session_->map_tracker.poll_map();
  }
  if (!last_error_) {
    last_error_ = {ErrorCode::Overloaded, fmt::format("storage node {} is overloaded", node)};
  }
  get_send_windows(node).find_closed_window(kind_, time)->add_waiter(window_waiter_, [this] {
    ensure_send(session_->context.scheduler.get_time());
  });
  // The timer covers the deadlines, the other targets and a limit that expires without a reply.
  const MonotonicTime deadline =
      is_awaiting_admission() ? schedule_.get_admission_deadline() : schedule_.get_deadline();
  const Duration delay = std::clamp(3 * (time - get_start_time()), options.failover_retry_delay,
                                    options.max_retry_delay);
  start_timer(std::min(delay, std::max(deadline, time) - time));
}

std::optional<NodeId> Operation::select_target(const ReplicaSet& targets,
                                               MonotonicTime time) const {
  std::optional<NodeId> suspect_target;
  for (size_t index = 0; index < targets.size(); ++index) {
    // Successive sends start from successive targets, so that retries reach each of them.
    const NodeId node = targets[(send_count_ + index) % targets.size()];
    if (absl::c_linear_search(failed_nodes_, node) || find_in_flight_send({node}) != nullptr)
      continue;
    if (get_send_windows(node).find_closed_window(kind_, time) != nullptr) continue;
    if (session_->context.node_health.try_select_node(node, time)) return node;
    if (!suspect_target) suspect_target = node;
  }
  return suspect_target;
}

void Operation::send_to_node(NodeId node, MonotonicTime time) {
  const ClusterMap& map = *session_->map_tracker.get_routing_map()->get_map();
  window_waiter_.unlink();
  sends_in_flight_.push_back({++send_count_, node, map.get_liveness(node).boot_id});
  if (send_options_.channel == Channel::Data) {
    NodeSendWindows& windows = get_send_windows(node);
    sends_in_flight_.back().window_entries = windows.record_send(kind_, time);
    // A timeout in the queue of an overloaded node would waste the reply and add a duplicate.
    send_options_.timeout = std::max(
        send_options_.timeout, session_->context.options.send_timeout +
                                   windows.get_window(kind_).get_remaining_limit_duration(time));
  }
  send_options_.late_reply_timeout =
      std::min(schedule_.get_deadline() - time - send_options_.timeout, kMaxLateReplyTimeout);
  send_request({node, map.find_node(node)->address}, time);
  ++unrefused_send_count_;
  last_send_time_ = time;
  start_timer(std::min(reply_delay_, schedule_.get_deadline() - time));
}

}  // namespace reckon
