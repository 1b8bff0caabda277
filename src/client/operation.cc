#include "client/operation.h"

#include <absl/algorithm/container.h>

#include "common/event_counter.h"

namespace reckon {
namespace {

// A reply is awaited for this multiple of the send timeout.
constexpr int kCallTimeoutFactor = 5;
// A mutation waits in about this many queues in turn, where a read waits in one.
constexpr int kMutationTimeoutFactor = 2;
constexpr std::chrono::milliseconds kMaxReportedDelay = 2s;

}  // namespace

Operation::Operation(ClientSession& session, RequestKind kind, PgId pg, CallOptions options)
    : session_(&session),
      kind_(kind),
      pg_(pg),
      send_options_{.channel = options.channel},
      send_timeout_(session.context.options.send_timeout),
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
  ensure_send(time);
}

void Operation::cancel() {
  session_ = nullptr;
  mark_finished();
}

void Operation::mark_finished() {
  timer_.cancel();
  release_permits();
  self_.reset();
}

SendWindow* Operation::find_node_window(NodeId node) const {
  if (send_options_.channel == Channel::Bulk) return nullptr;
  return &session_->context.node_health.get_windows(node).get_window(kind_);
}

bool Operation::is_pipelined() const {
  const NodeId node = sends_in_flight_.back().node;
  return send_options_.channel == Channel::Data &&
         session_->context.node_health.get_windows(node).get_in_flight_count() >
             (permit_node_ == node ? 1 : 0);
}

Duration Operation::get_reply_timeout() const {
  const Duration timeout = get_policy().get_timeout();
  // The estimate may date from an earlier outage, and must not keep the client from polling.
  const Duration max_timeout =
      send_count_ > 1 ? session_->context.options.max_retry_delay : send_timeout_;
  if (kind_ == RequestKind::Read || send_options_.channel == Channel::Bulk) {
    return std::min(timeout, max_timeout);
  }
  return std::max(session_->context.options.mutation_poll_delay,
                  std::min(kMutationTimeoutFactor * timeout, max_timeout));
}

bool Operation::handle_reply(uint32_t send_number, NodeId node, const ReplyHeader& header) {
  if (session_ == nullptr) return false;
  MapTracker& map_tracker = session_->map_tracker;
  const MonotonicTime time = session_->context.scheduler.get_time();
  session_->context.node_health.record_reply(node, time);
  record_reply_delay(remove_send(send_number), header, time);

  // The map update must not make this operation send again before its reply is evaluated.
  boost::intrusive_ptr<Operation> self = std::exchange(self_, nullptr);
  map_tracker.handle_header(header, time);
  self_ = std::move(self);
  if (!self_) return false;

  if (!header.error && !map_tracker.get_fatal_error()) {
    mark_finished();
    return true;
  }
  if (header.error) record_failure(node, *header.error);
  if (!fail_if_final(time)) ensure_send(time);
  return false;
}

void Operation::record_reply_delay(const Send& send, const ReplyHeader& header,
                                   MonotonicTime time) {
  if (send.needs_handshake) get_policy().record_stall(time);
  reported_queue_delay_ =
      std::clamp<std::chrono::milliseconds>(header.queue_delay, 0s, kMaxReportedDelay);
  SendWindow::Sample sample{send.time, time, reported_queue_delay_};
  if (header.error && header.error->code == ErrorCode::Overloaded) {
    sample.reported_delay = Duration::max();
  } else if (header.error) {
    // Any other error is late because it has waited for a failover, not in a queue.
    if (!get_policy().get_window(kind_).is_prompt(sample)) {
      if (SendWindow* const window = find_node_window(send.node)) window->record_held_refusal();
      return get_policy().get_window(kind_).record_held_refusal();
    }
  }
  if (SendWindow* const window = find_node_window(send.node)) window->record_sample(sample);
  get_policy().record_reply(kind_, sample,
                            kind_ == RequestKind::Read || send_options_.channel == Channel::Bulk);
}

void Operation::handle_call_error(uint32_t send_number, const Error& error) {
  if (!self_) return;
  const MonotonicTime time = session_->context.scheduler.get_time();
  const NodeId node = remove_send(send_number).node;
  session_->context.node_health.mark_suspect(node, time);
  if (error.code == ErrorCode::Timeout) send_timeout_ *= 2;
  record_failure(node, {error.code, fmt::format("storage node {}: {}", node, error.message)});
  if (!fail_if_final(time)) ensure_send(time);
}

Operation::Send Operation::remove_send(uint32_t send_number) {
  auto* const send = std::ranges::find(sends_in_flight_, send_number, &Send::number);
  RECKON_ASSERT(send != sends_in_flight_.end(), "send {} has two results", send_number);
  const Send removed_send = *send;
  sends_in_flight_.erase(send);
  return removed_send;
}

void Operation::record_failure(NodeId node, const Error& error) {
  executions_.record_failure(error.code);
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
  } else if (is_waiting_for_permit() && time >= get_admission_deadline()) {
    RECKON_COUNT_EVENT("client_operation_shed");
    get_policy().record_shed(time);
    error = {
        ErrorCode::Unavailable,
        fmt::format(
            "not sent to storage node {} within {} ms: the cluster or this client is overloaded",
            *permit_node_, (time - get_start_time()) / 1ms)};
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

void Operation::start_timer(Duration delay, MonotonicTime time) {
  timer_.start(std::min(delay, schedule_.get_deadline() - time), [this] { handle_timer(); });
}

void Operation::handle_timer() {
  const boost::intrusive_ptr<Operation> self = self_;
  const MonotonicTime time = session_->context.scheduler.get_time();
  if (fail_if_final(time)) return;
  if (is_waiting_for_permit()) return continue_permit_wait(time);
  failed_nodes_.clear();
  mark_timed_out_sends(time);
  const ReplicaSet targets = get_current_targets();
  if (const Send* send = find_in_flight_send(targets))
    return handle_overdue_send(*send, targets, time);
  ensure_send(time);
}

void Operation::mark_timed_out_sends(MonotonicTime time) {
  for (Send& send : sends_in_flight_) {
    if (send.has_timed_out || time - send.time < send_timeout_) continue;
    send.has_timed_out = true;
    if (get_policy().record_silence(kind_, {send.time, time})) get_policy().record_stall(time);
    if (permit_node_ == send.node) release_permits();
  }
}

void Operation::handle_overdue_send(const Send& send, const ReplicaSet& targets,
                                    MonotonicTime time) {
  ClientContext& context = session_->context;
  SenderPolicy& policy = get_policy();
  const Duration reply_timeout = get_reply_timeout();
  const Duration age = time - send.time;
  const bool is_silent =
      !context.node_health.has_replied_since(send.node, time - reply_timeout / 2);
  // At the onset of an overload, the first late reply may follow seconds of further sends.
  if (age >= context.options.poll_timeout / 2 &&
      !context.node_health.has_any_replied_since(send.time)) {
    policy.record_silence(kind_, {send.time, time});
  }
  // The estimate may have grown since the timer started.
  if (age >= reply_timeout) {
    if (is_silent) context.node_health.mark_suspect(send.node, time);
    const std::optional<NodeId> target = select_target(targets, time);
    if (target && policy.try_start_extra_send(time)) {
      ++context.counters.hedge_count;
      return send_to_node(*target, time);
    }
    // An open connection loses no request, so this only helps if the node has dropped it.
    if (send.has_timed_out && context.node_health.try_select_node(send.node, time) &&
        policy.try_start_extra_send(time)) {
      ++context.counters.retry_count;
      send_timeout_ *= 2;
      return send_to_node(send.node, time);
    }
    // A node that answers other requests is probably busy, and its replies carry any newer map.
    if ((is_silent && kind_ == RequestKind::Mutation) ||
        time - get_start_time() >= context.options.poll_timeout / 2) {
      session_->map_tracker.poll_map();
    }
  }
  Duration delay = std::max(schedule_.get_next_delay(), reply_timeout);
  // Thousands of operations may wait for a busy node, and their timers must not saturate the loop.
  if (!is_silent || policy.get_window(kind_).is_limited(time)) {
    delay = std::max(delay, std::min(time - get_start_time(), context.options.max_retry_delay));
  }
  if (age < reply_timeout) delay = reply_timeout - age;
  start_timer(send.has_timed_out ? delay : std::min(delay, send_timeout_ - age), time);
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
  if (time >= schedule_.get_deadline()) return start_timer(0s, time);
  const ReplicaSet targets = get_current_targets();
  if (is_waiting_for_permit() && absl::c_linear_search(targets, *permit_node_)) return;
  if (find_in_flight_send(targets) != nullptr) {
    if (permit_node_ && find_in_flight_send({*permit_node_}) == nullptr) release_permits();
    return;
  }
  release_permits();

  const bool was_shed = !failed_nodes_.empty() && last_error_->code == ErrorCode::Overloaded;
  const std::optional<NodeId> target = select_target(targets, time);
  if (target && (!was_shed || get_policy().try_start_extra_send(time))) {
    permit_node_ = target;
    return send_with_permits(time);
  }
  if (targets.empty()) {
    last_error_ = {ErrorCode::Unavailable, fmt::format("no storage node is up for pg {}", pg_)};
  }
  if (!was_shed) session_->map_tracker.poll_map();
  // A node holds a request while its pg peers. A further delay could outlast the peering.
  const bool was_held = !was_shed && !failed_nodes_.empty() &&
                        time - last_send_time_ >= session_->context.options.failover_retry_delay;
  const Duration min_delay = was_shed ? reported_queue_delay_ : 0s;
  start_timer(was_held ? 0s : std::max(min_delay, schedule_.get_next_delay()), time);
}

std::optional<NodeId> Operation::select_target(const ReplicaSet& targets,
                                               MonotonicTime time) const {
  std::optional<NodeId> best_target;
  TargetState best_state = TargetState::Suspect;
  for (size_t index = 0; index < targets.size() && best_state != TargetState::Ready; ++index) {
    // Successive sends start from successive targets, so that retries reach each of them.
    const NodeId node = targets[(send_count_ + index) % targets.size()];
    if (absl::c_linear_search(failed_nodes_, node) || find_in_flight_send({node}) != nullptr) {
      continue;
    }
    const TargetState state = classify_target(node, time);
    if (best_target && state >= best_state) continue;
    best_target = node;
    best_state = state;
  }
  return best_target;
}

Operation::TargetState Operation::classify_target(NodeId node, MonotonicTime time) const {
  if (!session_->context.node_health.try_select_node(node, time)) return TargetState::Suspect;
  const SendWindow* const window = find_node_window(node);
  if (window != nullptr && !window->is_open(time)) return TargetState::WindowClosed;
  // A handshake costs as much as many reads, so an overloaded client avoids it.
  if (get_policy().get_window(kind_).is_limited(time) && !is_connected(node))
    return TargetState::NeedsHandshake;
  return window != nullptr && window->is_limited(time) ? TargetState::RecentlyLate
                                                       : TargetState::Ready;
}

Destination Operation::get_destination(NodeId node) const {
  return {node, session_->map_tracker.get_routing_map()->get_map()->find_node(node)->address};
}

bool Operation::is_connected(NodeId node) const {
  return session_->context.messenger.get_transport().is_connected(get_destination(node),
                                                                  send_options_.channel);
}

void Operation::send_with_permits(MonotonicTime time) {
  // A mutation passes the read window too, or else writes would displace reads in an overload.
  SenderPolicy& policy = get_policy();
  auto& [mutation_permit, read_permit, node_permit] = permits_;
  if (kind_ == RequestKind::Mutation &&
      !acquire_permit(mutation_permit, policy.get_window(kind_), time))
    return;
  const bool has_waited = read_permit.is_granted();
  if (!acquire_permit(read_permit, policy.get_window(RequestKind::Read), time)) return;
  if (has_waited && !node_permit.is_granted()) {
    permit_node_ = select_target(get_current_targets(), time).value_or(*permit_node_);
  }
  SendWindow* const node_window = find_node_window(*permit_node_);
  if (node_window != nullptr && !acquire_permit(node_permit, *node_window, time)) return;
  if (send_count_ > 0) ++session_->context.counters.retry_count;
  send_to_node(*permit_node_, time);
}

bool Operation::acquire_permit(SendPermit& permit, SendWindow& window, MonotonicTime time) {
  if (permit.is_granted() || permit.try_acquire(window, time)) return true;
  permit.wait_for_grant(window, /*is_first=*/send_count_ > 0, [this] {
    const boost::intrusive_ptr<Operation> self = self_;
    const MonotonicTime grant_time = session_->context.scheduler.get_time();
    if (!fail_if_final(grant_time)) send_with_permits(grant_time);
  });
  continue_permit_wait(time);
  return false;
}

void Operation::continue_permit_wait(MonotonicTime time) {
  const ClientCoreOptions& options = session_->context.options;
  // Requests to a failed node close its window too, and no reply then brings the newer map.
  if (session_->context.node_health.is_suspect(*permit_node_, time))
    session_->map_tracker.poll_map();
  const Duration delay = std::clamp(3 * (time - get_start_time()), options.failover_retry_delay,
                                    options.max_retry_delay);
  start_timer(std::min(delay, get_admission_deadline() - time), time);
}

MonotonicTime Operation::get_admission_deadline() const {
  const MonotonicTime deadline = schedule_.get_deadline();
  if (send_count_ > 0) return deadline;
  // Once operations fail anyway, a long backlog only delays the end of the overload.
  const bool is_shedding = get_policy().get_last_shed_time() >= get_start_time();
  const Duration max_wait = (deadline - get_start_time()) / (is_shedding ? 4 : 3);
  return std::min(
      std::max(get_start_time(), get_policy().get_last_stall_time() + max_wait) + max_wait,
      deadline - std::min(get_policy().get_timeout(), max_wait / 2));
}

void Operation::release_permits() {
  for (SendPermit& permit : permits_) permit.release();
  permit_node_.reset();
}

void Operation::send_to_node(NodeId node, MonotonicTime time) {
  const ClusterMap& map = *session_->map_tracker.get_routing_map()->get_map();
  const bool needs_handshake =
      !session_->context.node_health.has_replied_since(node, time - get_reply_timeout()) &&
      !is_connected(node);
  if (needs_handshake) get_policy().record_stall(time);
  sends_in_flight_.push_back(
      {++send_count_, node, map.get_liveness(node).boot_id, time, needs_handshake});
  send_options_.timeout = kCallTimeoutFactor * send_timeout_;
  send_request(get_destination(node), time);
  executions_.record_send();
  last_send_time_ = time;
  start_timer(std::min(get_reply_timeout(), send_timeout_), time);
}

}  // namespace reckon
