#include "rpc/send_window.h"

#include "common/event_counter.h"

namespace reckon {
namespace {

// A reply limits the window for this many times its latency, which leaves time for the next reply
// to renew the limit.
constexpr int kLimitDurationFactor = 4;
constexpr Duration kMaxLimitDuration = 6s;
// For each timely reply, so by this fraction in each round trip.
constexpr double kLimitIncrement = 0.25;

}  // namespace

void SendWindow::add_waiter(Waiter& waiter, Callback<> on_open) {
  waiter.on_open = std::move(on_open);
  if (!waiter.is_linked()) waiters_.push_back(waiter);
}

void SendWindow::record_reply(const Send& send, MonotonicTime time, Duration min_target_latency) {
  if (!is_queued(send)) return;
  update_limit(send, time, min_target_latency);
  dequeue_send(send, time);
}

void SendWindow::record_failure(const Send& send, MonotonicTime time) {
  if (is_queued(send)) dequeue_send(send, time);
}

void SendWindow::record_overload(MonotonicTime time) {
  limit_ = std::max(options_.min_limit, get_queued_count() / 2);
  extend_limit(time, options_.max_queue_delay);
}

bool SendWindow::is_queued(const Send& send) const {
  return send.request_count > 0 && (!options_.is_ordered || send.number > dequeued_count_);
}

void SendWindow::update_limit(const Send& send, MonotonicTime time, Duration min_target_latency) {
  const Duration latency = time - send.time;
  min_latency_ = std::min(min_latency_, latency);
  const Duration target_latency =
      std::max(min_latency_ + options_.max_queue_delay, min_target_latency);
  if (latency <= target_latency) {
    limit_ += kLimitIncrement * send.request_count;
    // Waiters show that the demand still exceeds the limit.
    if (waiters_.empty()) return;
  } else {
    // The latency is proportional to the length of the queue.
    const double limit =
        std::max<double>(options_.min_limit, send.queued_count * target_latency / latency);
    if (!is_limited(time)) RECKON_COUNT_EVENT("send_window_limited");
    // A node reads a batch at once, so the batch's last request understates the delay.
    limit_ = is_limited(time) ? std::min(limit_, limit) : limit;
  }
  extend_limit(time, std::max(latency, target_latency));
}

void SendWindow::extend_limit(MonotonicTime time, Duration latency) {
  const Duration duration = std::min(kLimitDurationFactor * latency, kMaxLimitDuration);
  limit_expiry_time_ = std::max(limit_expiry_time_, time + duration);
}

void SendWindow::dequeue_send(const Send& send, MonotonicTime time) {
  dequeued_count_ = options_.is_ordered ? send.number : dequeued_count_ + send.request_count;
  while (!waiters_.empty() && is_open(time)) {
    Callback<> on_open = std::move(waiters_.front().on_open);
    waiters_.pop_front();
    on_open();
  }
}

}  // namespace reckon
