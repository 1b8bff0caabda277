#include "rpc/send_window.h"

#include <algorithm>

#include "common/event_counter.h"

namespace reckon {
namespace {

// The change of the limit for each reply without a queue delay, and so its growth in a round trip.
constexpr double kGain = 0.5;
// A longer queue delay counts as this multiple of the target.
constexpr double kMaxDelayRatio = 3;
// A limit ends when it exceeds twice the requests in flight by this count.
constexpr double kIdleLimit = 16;
// A limit without waiters also ends this long after the last late reply.
constexpr Duration kLimitDuration = 5s;
// A queue delay of at most the target divided by this is low.
constexpr int kLowQueueDelayDivisor = 8;

}  // namespace

void SendWindow::add_waiter(Waiter& waiter, Callback<> on_open, bool has_priority) {
  waiter.on_open = std::move(on_open);
  if (!waiter.is_linked())
    waiters_.insert(has_priority ? waiters_.begin() : waiters_.end(), waiter);
}

void SendWindow::remove_requests(uint64_t request_count) {
  in_flight_count_ -= request_count;
  schedule_wakeup();
}

void SendWindow::record_sample(const Sample& sample) {
  min_latency_ = std::min(min_latency_, sample.end_time - sample.send_time);
  const Duration delay = sample.end_time - sample.send_time - min_latency_;
  if (delay <= options_.target_delay / kLowQueueDelayDivisor) {
    low_delay_send_time_ = std::max(low_delay_send_time_, sample.send_time);
  }
  if (!is_limited(sample.end_time)) limit_ = options_.initial_limit;

  const auto in_flight_count = static_cast<double>(in_flight_count_);
  const double limit_removal_threshold = kIdleLimit + 2 * in_flight_count;
  if (delay > options_.target_delay) {
    if (sample.send_time < low_delay_send_time_) return;
    if (!limit_) RECKON_COUNT_EVENT("send_window_limited");
    // Halves the unused part of an existing limit.
    const double limit = limit_.value_or(in_flight_count);
    limit_ = (limit + std::min(limit, in_flight_count)) / 2;
    limit_expiry_time_ = sample.end_time + kLimitDuration;
  }
  if (!limit_) return;

  const double delay_ratio = std::min(1.0 * delay / options_.target_delay, kMaxDelayRatio);
  limit_ = std::max<double>(*limit_ + kGain * (1 - delay_ratio) * sample.request_count,
                            options_.min_limit);
  if (*limit_ >= limit_removal_threshold && !has_waiters()) limit_.reset();
  schedule_wakeup();
}

void SendWindow::schedule_wakeup() {
  if (!has_waiters() || wakeup_timer_.is_running()) return;
  wakeup_timer_.start(0s, [this] {
    // With waiters, is_open() does not depend on the time.
    while (has_waiters() && is_open({})) {
      Callback<> on_open = std::move(waiters_.front().on_open);
      waiters_.pop_front();
      on_open();
    }
  });
}

Future<> SendPermit::acquire(SendWindow& window, MonotonicTime time, bool has_priority) {
  Future<> grant;
  auto take_permit = [this, &window, on_granted = grant.get_callback()] {
    (window_ = &window)->add_requests(1);
    on_granted();
  };
  if (!window.has_waiters() && window.is_open(time)) {
    take_permit();
  } else {
    window.add_waiter(waiter_, std::move(take_permit), has_priority);
  }
  return grant;
}

void SendPermit::release() {
  waiter_.unlink();
  if (window_ != nullptr) std::exchange(window_, nullptr)->remove_requests(1);
}

}  // namespace reckon
