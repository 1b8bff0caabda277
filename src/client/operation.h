#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "client/attempt_observer.h"
#include "client/attempts/relayed_call.h"
#include "client/execution_tracker.h"

namespace reckon {

// What an operation is about. Its pg follows from the current map.
struct KeyLocation {
  PoolId pool;
  uint64_t key_hash = 0;
};

// One request, from its first attempt to its result. It carries out what decide_next_action()
// returns, after each event and at each wake time.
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
  void handle_path_change();

  // Drops the operation without a result, because its session is being destroyed.
  void cancel();

 protected:
  // `size_bytes` is AttemptHistory::size_bytes. With `options.waits_for_transfer`, the timeout
  // restarts while an attempt's connection transfers data, or while the operation waits in the
  // window behind such an attempt. On Channel::Data, only a reply of several chunks counts.
  Operation(ClientSession& session, RequestKind kind, KeyLocation location, CallOptions options,
            size_t size_bytes = 0);

  // Returns the nodes that can serve the request, best first.
  virtual ReplicaSet get_targets(const RoutingMap& map, PgId pg) const = 0;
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
    attempt.connection =
        operation->call_node(attempt, request,
                             [operation = boost::intrusive_ptr(operation),
                              number = attempt.number](Result<typename Request::Reply> reply) {
                               if (!reply)
                                 return operation->handle_call_error(number, reply.error());
                               if (operation->handle_reply(number, reply->header,
                                                           operation->get_data_size(reply->body))) {
                                 operation->report_success(std::move(reply->body));
                               }
                             });
  }

  ClientSession& get_session() const { return *session_; }
  KeyLocation get_location() const { return location_; }
  MonotonicTime get_start_time() const { return schedule_.get_start_time(); }
  Duration get_remaining_time() const { return schedule_.get_remaining_time(); }
  const std::optional<Error>& get_last_error() const { return last_error_; }
  // Whether `attempt` is on Channel::Data, behind requests that have no reply yet.
  bool is_pipelined(const Attempt& attempt) const;
  bool is_transferring() const {
    return std::ranges::any_of(history_.attempts, &Attempt::is_transferring);
  }
  bool is_waiting_for_window() const { return permit_.is_waiting(); }
  // No further attempt is a datagram.
  void require_connection() { history_.allows_datagrams = false; }
  // False if every attempt so far is known to have had no effect.
  bool may_have_executed() const { return executions_.may_have_executed(); }

 private:
  // Uses the medium of `attempt`, and the current relay of its node.
  template <typename Request, typename Function>
  ConnectionId call_node(const Attempt& attempt, const Request& request, Function on_reply) {
    ClientContext& context = session_->context;
    const ClusterMap& map = session_->get_map();
    const NodeId node = attempt.path.node;
    // A path that is slower than the timeout of one call must still deliver a reply.
    const CallOptions options{
        .timeout = std::max(5 * context.options.send_timeout,
                            attempt.send_time - history_.first_send_time),
        .channel = history_.channel,
        .waits_for_transfer = history_.channel == Channel::Bulk || transfer_timeout_ > 0s};
    if (attempt.is_datagram()) {
      context.datagrams.call(map, node, session_->map_tracker.get_cluster_time(attempt.send_time),
                             request, options.timeout, std::move(on_reply));
      return {};
    }
    if (const RelayTable::Relay* const relay = context.relays.find_relay(node)) {
      return call_through_relay(context.messenger, relay->server, node, map.get_epoch(), request,
                                options, std::move(on_reply));
    }
    return context.messenger.call({node, map.find_node(node)->address}, request, options,
                                  std::move(on_reply));
  }

  // `granted` has just let the operation leave its queue.
  void resume(Payer granted = Payer::Nobody);
  void run_actions(MonotonicTime time, Payer granted);
  Observations observe(MonotonicTime time);
  // Returns false if the operation must wait in the queue of `payer`.
  bool try_pay(Payer payer, Payer granted, MonotonicTime time);
  void send_attempt(const AttemptAction& action, MonotonicTime time);
  void send_probe(uint32_t number, MonotonicTime time);
  void send_query(const AttemptAction& action, MonotonicTime time);
  // Closes the connections of pending attempts that have been stalled for more than `duration`.
  void close_stalled_connections(Duration duration);
  // Ends the transfers of a large read's pending attempts, except that of `kept_connection`.
  void cancel_transfers(ConnectionId kept_connection = {});
  // Also extends the deadline.
  void record_transfers(MonotonicTime time);
  // The timer fires by the deadline at the latest.
  void start_timer(MonotonicTime wake_time, MonotonicTime time);

  // Returns whether the reply is the result of the operation.
  bool handle_reply(uint32_t number, const ReplyHeader& header, size_t data_size_bytes);
  void handle_call_error(uint32_t number, const Error& error);
  Attempt finish_attempt(uint32_t number);
  void handle_failure(const Attempt& attempt, Error error, Duration min_retry_delay,
                      MonotonicTime time);
  bool is_last_error_final(MonotonicTime time) const;
  std::optional<Error> find_final_error(MonotonicTime time, Payer granted) const;
  void mark_finished();

  AttemptWindow& get_window() const { return session_->context.get_window(history_.channel); }
  // Empty if the pool has been deleted.
  ReplicaSet get_current_targets(PgId* pg = nullptr) const;

  // Null after cancel().
  ClientSession* session_;
  // Null once the operation has finished.
  boost::intrusive_ptr<Operation> self_;
  const KeyLocation location_;
  RetrySchedule schedule_;
  // The timeout that a transfer restarts, or 0.
  const Duration transfer_timeout_;
  AttemptHistory history_;
  Timer timer_;
  AttemptWindow::Permit permit_;
  AttemptBudget::Waiter budget_waiter_;
  bool has_shrunk_window_ = false;
  ExecutionTracker executions_;
  ReplicaSet corrupt_nodes_;
  std::optional<Error> last_error_;
};

}  // namespace reckon
