#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "client/attempts/attempt_list.h"
#include "client/attempts/relayed_call.h"
#include "client/execution_tracker.h"
#include "client/map_tracker.h"

namespace reckon {

// The identity and map of one logical client.
struct ClientSession {
  ClientContext& context;
  MapTracker map_tracker;
  const uint64_t client_id = context.scheduler.generate_random();
  uint64_t last_request_number = 0;
};

// One request, from its first attempt to its result.
//
// While no attempt is pending, the first one to each target waits for the window. When an attempt
// is refused or overdue, the operation backs off, waits for the budget, and takes its next path:
// another target, or else another server, which it asks for a newer map and for a path to an
// unreachable target. Earlier attempts stay valid.
//
// It owns itself until it has finished, and its calls keep it alive, because a late reply may carry
// a map update that the node will not repeat.
class Operation : public boost::intrusive_ref_counter<Operation, boost::thread_unsafe_counter>,
                  public boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  virtual ~Operation() = default;

  // Neither reports a result inside the call.
  void start();
  void handle_map_change();

  // Drops the operation without a result, because its session is being destroyed.
  void cancel();

 protected:
  // `request_size_bytes` is the size of the data that each attempt sends. With
  // `options.waits_for_transfer`, the timeout restarts while an attempt's connection transfers
  // data, or while the operation waits in the window behind such an attempt.
  Operation(ClientSession& session, RequestKind kind, PgId pg, CallOptions options,
            size_t request_size_bytes = 0);

  // Returns the nodes that can serve the request, best first.
  virtual ReplicaSet get_targets(const RoutingMap& map) const = 0;
  // Calls send_message().
  virtual void send_request(Attempt& attempt) = 0;
  virtual void report_error(Error error) = 0;
  // Returns an error if the caller has a better use for the time than further attempts.
  virtual std::optional<Error> find_early_error(MonotonicTime /*time*/) const {
    return std::nullopt;
  }

  // Passes the body of the first successful reply to `operation->report_success()`.
  template <typename Derived, typename Request>
  static void send_message(Derived* operation, Attempt& attempt, Request& request) {
    request.header.map_stamp = operation->session_->map_tracker.get_stamp();
    request.header.client_id = operation->session_->client_id;
    request.header.remaining_time = std::chrono::ceil<std::chrono::milliseconds>(
        operation->schedule_.get_deadline() - attempt.send_time);
    auto on_reply = [operation = boost::intrusive_ptr(operation),
                     number = attempt.number](Result<typename Request::Reply> reply) {
      if (!reply) return operation->handle_call_error(number, reply.error());
      if (operation->handle_reply(number, reply->header, Derived::get_data_size(reply->body))) {
        operation->report_success(std::move(reply->body));
      }
    };
    Messenger& messenger = operation->session_->context.messenger;
    const CallOptions options = operation->make_call_options();
    if (attempt.is_datagram) {
      return operation->get_context().datagrams.call(
          operation->get_map(), attempt.node,
          operation->session_->map_tracker.get_cluster_time(attempt.send_time), request,
          options.timeout, std::move(on_reply));
    }
    attempt.connection = attempt.relay ? call_through_relay(messenger, *attempt.relay, attempt.node,
                                                            request.header.map_stamp.epoch, request,
                                                            options, std::move(on_reply))
                                       : messenger.call(operation->get_destination(attempt.node),
                                                        request, options, std::move(on_reply));
  }

  ClientSession& get_session() const { return *session_; }
  PgId get_pg() const { return pg_; }
  MonotonicTime get_start_time() const { return schedule_.get_start_time(); }
  Duration get_remaining_time() const { return schedule_.get_remaining_time(); }
  const std::optional<Error>& get_last_error() const { return last_error_; }
  // Whether `attempt` is on Channel::Data, behind requests that have no reply yet.
  bool is_pipelined(const Attempt& attempt) const;
  // No further attempt is a datagram.
  void require_connection() { needs_connection_ = true; }
  // False if every attempt so far is known to have had no effect.
  bool may_have_executed() const { return executions_.may_have_executed(); }

 private:
  // From the best target to the worst.
  enum class TargetState : uint8_t { Ready, NeedsConnection, Substitute, Slow, Relayed, Suspect };

  // The results of attempts. Returns whether the reply is the result of the operation.
  bool handle_reply(uint32_t number, const ReplyHeader& header, size_t data_size_bytes);
  void handle_call_error(uint32_t number, const Error& error);
  Attempt finish_attempt(uint32_t number);
  void record_reply(const Attempt& attempt, const ReplyHeader& header, MonotonicTime time);
  static bool is_peering_error(const std::optional<Error>& error);
  // Returns whether `attempt` is late only because of its own target or path.
  bool is_isolated_delay(const Attempt& attempt, MonotonicTime time) const;
  // `attempt` has taken until `time`, or longer unless `is_answered`.
  void record_host_speed(const Attempt& attempt, bool is_answered, MonotonicTime time);
  void record_success(const Attempt& attempt, size_t data_size_bytes, MonotonicTime time);
  void handle_failure(const Attempt& attempt, const Error& error, Duration min_retry_delay,
                      MonotonicTime time);

  // The end of the operation.
  bool is_last_error_final(MonotonicTime time) const;
  std::optional<Error> find_final_error(MonotonicTime time) const;
  static Error make_backlog_error();
  // Returns whether the operation has failed for good.
  bool fail_if_final(MonotonicTime time);
  void fail_operation(Error error);
  void mark_finished();

  // First attempts. Returns false, with no effect, unless one is due.
  bool try_start_first_attempt(MonotonicTime time);
  // The same for an operation whose datagrams were lost in an outage.
  bool try_restart_after_outage(MonotonicTime time);
  // The same for an operation whose datagrams were lost in congestion.
  bool try_repeat_in_window(MonotonicTime time);
  // Returns whether `node` is silent on every known path, although the client is served quickly.
  bool has_failed_alone(NodeId node, MonotonicTime time) const;
  void wait_for_permit(MonotonicTime time);
  void handle_permit();
  void send_first_attempt(const ReplicaSet& targets, MonotonicTime time);

  // Further attempts.
  void handle_timer();
  void extend_deadline_during_transfer(MonotonicTime time);
  // Returns false if the latest attempt is still being transferred.
  bool mark_overdue_attempts(MonotonicTime time);
  void close_dead_connections(MonotonicTime time);
  // Closes the stalled connections of the pending attempts, after a relay has served the request.
  void close_bypassed_connections();
  // Returns how long `node` has left this operation unanswered.
  Duration get_silence_duration(NodeId node, MonotonicTime time) const;
  // Returns whether a broken link explains the silence of `node` better than a queue does.
  bool may_be_broken_link(NodeId node, MonotonicTime time) const;
  // Returns the longest time by which the queue on the link of a target extends the wait for it.
  Duration get_max_timeout_extension() const;
  // Returns whether a queue at `node` may explain its late replies.
  bool may_have_queue(NodeId node, MonotonicTime time) const;
  // Returns whether the attempts to all targets together have taken the send timeout.
  bool is_past_send_timeout(MonotonicTime time) const;
  // Returns whether the operation uses short timeouts and delays to meet the bound of P9.
  bool is_urgent(MonotonicTime time) const;
  Duration get_retry_delay(MonotonicTime time);
  // Returns the least delay after a failed attempt, so that retries do not fill a target's link.
  Duration draw_congestion_delay() const;
  void release_overdue_permit(MonotonicTime time);
  void take_next_path();
  std::optional<NodeId> find_timed_out_target(const ReplicaSet& targets, MonotonicTime time);
  // Asks for a newer map, and for a path to one of `targets`. Returns whether it has sent anything.
  bool ask_another_server(const ReplicaSet& targets, MonotonicTime time);
  bool should_check_primary(const Destination& server, const ReplicaSet& targets,
                            MonotonicTime time) const;
  void ping_target(const Destination& relay, NodeId target);
  void handle_ping_reply(const Destination& relay, NodeId target, MonotonicTime send_time,
                         const Result<PingRequest::Reply>& reply);

  ClientContext& get_context() const { return session_->context; }
  AttemptWindow& get_window() const { return get_context().get_window(channel_); }
  const ClusterMap& get_map() const;
  ReplicaSet get_current_targets() const;
  Destination get_destination(NodeId node) const;
  // Returns the best of `targets` that has no pending attempt on its current path.
  std::optional<NodeId> select_target(const ReplicaSet& targets, MonotonicTime time) const;
  TargetState classify_target(NodeId node, MonotonicTime time) const;
  Duration get_avoidable_queue_time(NodeId node) const;
  // Ranks the targets that have the same state.
  Duration draw_queue_time(NodeId node) const;
  bool can_send_datagram(NodeId node, MonotonicTime time) const;
  bool is_connected(NodeId node, MonotonicTime time) const;
  // Returns how long a reply may take before it is overdue.
  Duration get_reply_timeout(bool opens_connection, MonotonicTime time) const;
  // Returns how much longer the pending attempts may be queued, if every target is a slow node.
  Duration get_remaining_queue_time(MonotonicTime time) const;
  CallOptions make_call_options() const;
  // Also starts the timer. The budget pays unless `is_first`.
  void send_attempt(NodeId node, bool is_first, MonotonicTime time);
  // The timer fires by the deadline at the latest.
  void start_timer(Duration delay, MonotonicTime time);

  // Null after cancel().
  ClientSession* session_;
  // Null once the operation has finished.
  boost::intrusive_ptr<Operation> self_;
  const RequestKind kind_;
  const PgId pg_;
  const Channel channel_;
  const size_t request_size_bytes_;
  Duration send_timeout_;
  RetrySchedule schedule_;
  // The timeout that a transfer restarts, or 0.
  const Duration transfer_timeout_;
  Timer timer_;
  AttemptWindow::Permit permit_;
  // Of the attempt that holds `permit_`.
  MonotonicTime first_attempt_time_;
  // Of the first attempt to any target. The end of an outage resets it.
  std::optional<MonotonicTime> first_send_time_;
  bool has_reported_silence_ = false;
  AttemptBudget::Waiter budget_waiter_;

  AttemptList attempts_;
  bool needs_connection_ =
      channel_ != Channel::Data || request_size_bytes_ > datagram::kMaxDataSize;
  uint32_t unanswered_datagram_count_ = 0;
  // The relays that have an unanswered ping of this operation.
  std::vector<Destination> pinged_relays_;
  uint32_t ping_count_ = 0;
  MonotonicTime last_ping_time_ = MonotonicTime::min();
  bool has_asked_last_ = false;
  ExecutionTracker executions_;
  ReplicaSet corrupt_nodes_;
  std::optional<Error> last_error_;
};

}  // namespace reckon
