#pragma once

#include "client/client_context.h"
#include "runtime/backoff.h"

namespace reckon {

// The deadline of one operation, and the delays between its retries.
class RetrySchedule {
 public:
  RetrySchedule(const ClientContext& context, Duration timeout)
      : context_(context),
        start_time_(context.scheduler.get_time()),
        deadline_(start_time_ + std::clamp<Duration>(timeout, 0s, kMaxTimeout)),
        delay_(durations::kMinRetryDelay) {}

  MonotonicTime get_start_time() const { return start_time_; }
  MonotonicTime get_deadline() const { return context_.is_closed ? start_time_ : deadline_; }
  Duration get_remaining_time() const { return get_deadline() - context_.scheduler.get_time(); }
  bool has_expired() const { return get_remaining_time() <= 0s; }

  // Gives an operation that has made progress its whole timeout again.
  void restart_timeout() {
    const MonotonicTime time = context_.scheduler.get_time();
    deadline_ += time - std::exchange(start_time_, time);
  }

  void extend_deadline(MonotonicTime deadline) { deadline_ = std::max(deadline_, deadline); }

  // Short while a failover is likely to be in progress, and longer in an outage. Never ends after
  // the deadline.
  Duration get_next_delay() {
    const MonotonicTime time = context_.scheduler.get_time();
    const Duration max_delay = durations::get_max_retry_delay(time - start_time_);
    const Duration delay = std::exchange(delay_, std::min(2 * delay_, max_delay));
    return std::min(apply_jitter(context_.scheduler, delay), std::max(deadline_, time) - time);
  }

  // Returns twice the `timeout` of a request, limited to the timeout of the whole operation.
  Duration double_timeout(Duration timeout) const {
    return std::max(timeout, std::min(2 * timeout, deadline_ - start_time_));
  }

  // Returns whether a retry after `error` is pointless, whatever the operation.
  bool is_permanent_error(const Error& error) const {
    if (error.code != ErrorCode::AccessDenied) {
      return error.code == ErrorCode::InvalidArgument || error.code == ErrorCode::NoSpace ||
             error.code == ErrorCode::PgLost;
    }
    return context_.scheduler.get_time() >= get_propagation_end();
  }

  // Returns when a pool or key that was created before the operation is known on every node.
  MonotonicTime get_propagation_end() const {
    return start_time_ +
           std::min(context_.options.propagation_delay, (deadline_ - start_time_) / 2);
  }

  // Returns the error for an operation that has reached its deadline. `cause` is the last failure.
  Error make_timeout_error(const std::optional<Error>& cause) const {
    if (context_.is_closed) return {ErrorCode::Unavailable, "the client is closed"};
    return {ErrorCode::Unavailable,
            fmt::format("timed out after {} ms: {}", (deadline_ - start_time_) / 1ms,
                        cause ? cause->message : "no reply from the cluster")};
  }

 private:
  // Keeps the deadline from overflowing.
  static constexpr Duration kMaxTimeout = std::chrono::years(1);

  const ClientContext& context_;
  MonotonicTime start_time_;
  MonotonicTime deadline_;
  Duration delay_;
};

// Returns the final `error` of an operation as its caller gets it.
inline Error make_public_error(Error error) {
  if (error.code == ErrorCode::PgLost) error.code = ErrorCode::Unavailable;
  return error;
}

}  // namespace reckon
