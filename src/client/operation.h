#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "client/execution_tracker.h"
#include "client/map_tracker.h"

namespace reckon {

// The identity and map of one logical client.
struct ClientSession {
  ClientContext& context;
  MapTracker map_tracker;
  const uint64_t client_id = context.scheduler.generate_random();
  uint64_t last_request_number = 0;

  RequestHeader make_request_header() const { return {map_tracker.get_stamp(), client_id}; }
};

// One request about one stored key, from its first send to its result. It keeps a send in flight
// to one of its targets under the current map:
//
//   a send fails          try the next target, or all again after a delay, polling for a newer map
//   a reply is overdue    hedge, poll for a newer map or send again, all within one budget
//   a window is closed    wait in its queue, polling if the target is silent
//   the map changes       send at once, unless a send to one of the new targets is in flight
//
// It owns itself until it has finished, and its sends keep it alive, because a late reply may carry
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
  Operation(ClientSession& session, RequestKind kind, PgId pg, CallOptions options);

  // Returns the nodes that can serve the request, best first.
  virtual ReplicaSet get_targets(const RoutingMap& map) const = 0;
  // Calls send_message().
  virtual void send_request(const Destination& destination, MonotonicTime time) = 0;
  virtual void report_error(Error error) = 0;

  // Passes the body of the first successful reply to `operation->report_success()`.
  template <typename Derived, typename Request>
  static void send_message(Derived* operation, const Destination& destination, Request& request) {
    request.header = operation->session_->make_request_header();
    request.header.remaining_time = std::chrono::ceil<std::chrono::milliseconds>(
        operation->schedule_.get_deadline() - operation->sends_in_flight_.back().time);
    operation->session_->context.messenger.call(
        destination, request, operation->send_options_,
        [operation = boost::intrusive_ptr(operation), send_number = operation->send_count_,
         node = operation->sends_in_flight_.back().node](Result<typename Request::Reply> reply) {
          if (!reply) return operation->handle_call_error(send_number, reply.error());
          if (operation->handle_reply(send_number, node, reply->header)) {
            operation->report_success(std::move(reply->body));
          }
        });
  }

  ClientSession& get_session() const { return *session_; }
  PgId get_pg() const { return pg_; }
  MonotonicTime get_start_time() const { return schedule_.get_start_time(); }
  Duration get_remaining_time() const { return schedule_.get_remaining_time(); }
  // Whether the latest send is on Channel::Data, behind requests that have no reply yet.
  bool is_pipelined() const;
  // False if every send so far is known to have had no effect.
  bool may_have_executed() const { return executions_.may_have_executed(); }

 private:
  // From the best target of a read to the worst.
  enum class TargetState : uint8_t { Ready, RecentlyLate, NeedsHandshake, WindowClosed, Suspect };

  struct Send {
    uint32_t number = 0;
    NodeId node;
    BootId boot_id;
    MonotonicTime time;
    bool needs_handshake = false;
    // After `send_timeout_`, the reply is still awaited but no longer expected.
    bool has_timed_out = false;
  };

  // Returns whether the reply is the result of the operation. The send may have timed out.
  bool handle_reply(uint32_t send_number, NodeId node, const ReplyHeader& header);
  void handle_call_error(uint32_t send_number, const Error& error);
  void handle_timer();
  void handle_overdue_send(const Send& send, const ReplicaSet& targets, MonotonicTime time);

  SenderPolicy& get_policy() const { return session_->context.get_policy(send_options_.channel); }
  // Null on Channel::Bulk, whose requests have only the window of its policy.
  SendWindow* find_node_window(NodeId node) const;
  // Returns how long a reply may take before it is overdue.
  Duration get_reply_timeout() const;
  Send remove_send(uint32_t send_number);
  void record_reply_delay(const Send& send, const ReplyHeader& header, MonotonicTime time);
  void mark_timed_out_sends(MonotonicTime time);
  void record_failure(NodeId node, const Error& error);
  bool is_last_error_final(MonotonicTime time) const;
  // Returns whether the operation has failed for good.
  bool fail_if_final(MonotonicTime time);
  void mark_finished();

  ReplicaSet get_current_targets() const;
  // Returns the latest send in flight to the current process of one of `targets`, or null.
  const Send* find_in_flight_send(const ReplicaSet& targets) const;
  void ensure_send(MonotonicTime time);
  std::optional<NodeId> select_target(const ReplicaSet& targets, MonotonicTime time) const;
  TargetState classify_target(NodeId node, MonotonicTime time) const;
  Destination get_destination(NodeId node) const;
  bool is_connected(NodeId node) const;

  bool is_waiting_for_permit() const {
    return std::ranges::any_of(permits_, &SendPermit::is_waiting);
  }
  // Acquires the missing permits for `permit_node_`, waiting if necessary, and sends.
  void send_with_permits(MonotonicTime time);
  // Returns false if the operation must wait; the grant then continues send_with_permits().
  bool acquire_permit(SendPermit& permit, SendWindow& window, MonotonicTime time);
  void continue_permit_wait(MonotonicTime time);
  // An operation that has not been sent by then fails, so that a backlog ends soon after its cause.
  MonotonicTime get_admission_deadline() const;
  void release_permits();
  void send_to_node(NodeId node, MonotonicTime time);
  // The timer fires by the deadline at the latest.
  void start_timer(Duration delay, MonotonicTime time);

  // Null after cancel().
  ClientSession* session_;
  // Null once the operation has finished.
  boost::intrusive_ptr<Operation> self_;
  const RequestKind kind_;
  const PgId pg_;
  CallOptions send_options_;
  Duration send_timeout_;
  RetrySchedule schedule_;
  Timer timer_;
  // For one send to `permit_node_`. A send that the budget pays for has
  // none.
  std::array<SendPermit, 3> permits_;
  std::optional<NodeId> permit_node_;

  MonotonicTime last_send_time_;
  // From the last reply. It is the retry delay if that was a refusal with Overloaded.
  Duration reported_queue_delay_{};
  uint32_t send_count_ = 0;
  ExecutionTracker executions_;
  absl::InlinedVector<Send, 2> sends_in_flight_;
  // Since the last retry delay or map change.
  ReplicaSet failed_nodes_;
  ReplicaSet corrupt_nodes_;
  std::optional<Error> last_error_;
};

}  // namespace reckon
