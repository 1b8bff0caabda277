#pragma once

#include "protocol/admin_change.h"
#include "protocol/monitor_messages.h"
#include "rpc/key_denial_tracker.h"
#include "rpc/latency_estimator.h"
#include "rpc/messenger.h"
#include "runtime/backoff.h"

namespace reckon {

struct LeaderCallOptions {
  Duration total_timeout = 10s;
  // After this long without a reply, the request goes to another monitor. While replies are slow,
  // it waits up to `total_timeout` instead.
  Duration attempt_timeout = 1s;
};

std::vector<Address> list_monitor_addresses(const ClusterMap& map);

// Sends requests to whichever monitor is the leader. Not thread-safe.
class LeaderConnection {
 public:
  LeaderConnection(Scheduler& scheduler, Messenger& messenger,
                   std::vector<Address> monitor_addresses);

  // `monitor_addresses` is not empty.
  void set_monitor_addresses(std::vector<Address> monitor_addresses);
  // Sends the next attempts to `address`, which is known to reach the leader.
  void set_monitor(const Address& address) { presumed_leader_ = confirmed_monitor_ = address; }

  // Repeats `request`, which must be idempotent, until a leader answers. Returns the leader's reply
  // or error, or Unavailable after `options.total_timeout`.
  template <typename Request>
  Task<Result<LeaderReply<typename Request::Reply>>> call_leader(Request request,
                                                                 LeaderCallOptions options) {
    return repeat_request(std::move(request), options);
  }

  // A change first gets an id, unless it has one, so that its retries execute it at most once. If
  // no leader answers the change itself, the error is OutcomeUnknown.
  template <ChangeRequest Request>
  Task<Result<LeaderReply<typename Request::Reply>>> call_leader(Request request,
                                                                 LeaderCallOptions options) {
    if (request.origin.id == ChangeId{}) {
      const MonotonicTime start_time = scheduler_.get_time();
      const auto id = co_await repeat_request(BeginChangeRequest{}, options);
      RECKON_CO_RETURN_IF_ERROR(id);
      request.origin.id = id->body;
      options.total_timeout -= scheduler_.get_time() - start_time;
    }
    co_return co_await repeat_request(std::move(request), options);
  }

 private:
  static constexpr Duration kMinTimeout = 250ms;
  // A late reply raises the timeouts of later calls. A silent monitor does not.
  static constexpr Duration kLateReplyTimeout = 10s;

  template <typename Request>
  Task<Result<LeaderReply<typename Request::Reply>>> repeat_request(Request request,
                                                                    LeaderCallOptions options) {
    const LeaderRequest<Request> message{std::move(request)};
    const MonotonicTime deadline = scheduler_.get_time() + options.total_timeout;
    Backoff backoff(2ms, 100ms);
    KeyDenialTracker key_denials(scheduler_);
    for (bool is_first_attempt = true;; is_first_attempt = false) {
      const Address address = presumed_leader_;
      const MonotonicTime send_time = scheduler_.get_time();
      const Duration timeout = std::max(options.attempt_timeout,
                                        std::min(latencies_.get_timeout(), deadline - send_time));
      auto reply = co_await call_monitor(address, message, timeout);
      key_denials.record_result(address, send_time, reply);
      // A reset connection, to this monitor or from it to the leader, fails one attempt. The next
      // monitor may be silent, which would cost a whole timeout.
      const bool keeps_monitor = is_first_attempt && address == confirmed_monitor_ &&
                                 !has_error_code(reply, ErrorCode::Timeout);
      if (!reply) {
        const bool is_final = has_error_code(reply, ErrorCode::AccessDenied)
                                  ? key_denials.is_denied_by_majority(monitor_addresses_)
                                  : !is_unanswered(reply);
        if (is_final) co_return forward_error(reply);
        if (!keeps_monitor) switch_monitor(address, {});
      } else if (const auto* redirect = std::get_if<LeaderRedirect>(&*reply)) {
        if (!keeps_monitor || !redirect->leader_address.empty()) {
          switch_monitor(address, redirect->leader_address);
        }
      } else {
        co_return std::get<1>(std::move(*reply));
      }
      if (scheduler_.get_time() >= deadline) {
        co_return make_error(
            ChangeRequest<Request> ? ErrorCode::OutcomeUnknown : ErrorCode::Unavailable,
            "no monitor leader answered; monitor {}: {}", address,
            reply ? "not the leader" : reply.error().message);
      }
      co_await sleep_for(scheduler_, backoff.get_next_delay(scheduler_));
    }
  }

  template <typename Message>
  Future<Result<typename Message::Reply>> call_monitor(const Address& address,
                                                       const Message& message, Duration timeout) {
    Future<Result<typename Message::Reply>> reply;
    // Not Channel::Control, where a burst of pg record requests would delay heartbeats and Paxos.
    messenger_.call(
        address, message,
        {.timeout = timeout, .channel = Channel::Data, .late_reply_timeout = kLateReplyTimeout},
        guard_.bind([this, reply, send_time = scheduler_.get_time()](auto result) {
          if (result) latencies_.record_latency(scheduler_.get_time() - send_time);
          reply.get_callback()(std::move(result));
        }));
    return reply;
  }

  // Moves to `leader_address` or, if that is empty, to the next monitor. Has no effect if another
  // call has already moved away from `failed_address`.
  void switch_monitor(const Address& failed_address, const Address& leader_address);

  Scheduler& scheduler_;
  Messenger& messenger_;
  std::vector<Address> monitor_addresses_;
  Address presumed_leader_;
  // The argument of the last set_monitor().
  Address confirmed_monitor_;
  size_t next_monitor_index_ = 0;
  LatencyEstimator latencies_{kMinTimeout};
  LifetimeGuard guard_;
};

}  // namespace reckon
