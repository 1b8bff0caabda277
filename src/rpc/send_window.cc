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
// A prompt reply has a queue delay of at most the target divided by this.
constexpr int kPromptDelayDivisor = 8;

}  // namespace

void SendWindow::add_waiter(Waiter& waiter, Callback<> on_open, bool is_first) {
  waiter.on_open = std::move(on_open);
  if (!waiter.is_linked()) waiters_.insert(is_first ? waiters_.begin() : waiters_.end(), waiter);
}

void SendWindow::remove_requests(uint64_t request_count) {
  in_flight_count_ -= request_count;
  schedule_wakeup();
}

Duration SendWindow::get_queue_delay(const Sample& sample) const {
  return std::max(sample.reported_delay, sample.end_time - sample.send_time - min_latency_);
}

bool SendWindow::is_prompt(const Sample& sample) const {
  return get_queue_delay(sample) <= options_.target_delay / kPromptDelayDivisor;
}

void SendWindow::record_sample(const Sample& sample) {
  min_latency_ = std::min(min_latency_, sample.end_time - sample.send_time);
  if (is_prompt(sample))
    last_prompt_send_time_ = std::max(last_prompt_send_time_, sample.send_time);
  if (!is_limited(sample.end_time)) limit_ = options_.initial_limit;

  const Duration delay = get_queue_delay(sample);
  const auto in_flight_count = static_cast<double>(in_flight_count_);
  const double ample_limit = kIdleLimit + 2 * in_flight_count;
  if (delay > options_.target_delay) {
    if (sample.reported_delay <= options_.target_delay && is_overtaken(sample.send_time)) return;
    if (!limit_) RECKON_COUNT_EVENT("send_window_limited");
    // Halves the unused part, so that a few late replies make the limit effective but one does not.
    const double limit = limit_.value_or(ample_limit);
    limit_ = (limit + std::min(limit, in_flight_count)) / 2;
    limit_expiry_time_ = sample.end_time + kLimitDuration;
  }
  if (!limit_) return;

  const double delay_ratio = std::min(1.0 * delay / options_.target_delay, kMaxDelayRatio);
  limit_ = std::max<double>(*limit_ + kGain * (1 - delay_ratio) * sample.request_count,
                            options_.min_limit);
  if (*limit_ >= ample_limit && !has_waiters()) limit_.reset();
  schedule_wakeup();
}

void SendWindow::record_held_refusal() {
  if (limit_) *limit_ += kGain;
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

Future<> SendPermit::acquire(SendWindow& window, MonotonicTime time) {
  Future<> grant;
  if (try_acquire(window, time)) {
    grant.get_callback()();
  } else {
    wait_for_grant(window, /*is_first=*/false, grant.get_callback());
  }
  return grant;
}

bool SendPermit::try_acquire(SendWindow& window, MonotonicTime time) {
  if (window.has_waiters() || !window.is_open(time)) return false;
  (window_ = &window)->add_requests(1);
  return true;
}

void SendPermit::wait_for_grant(SendWindow& window, bool is_first, Callback<> on_granted) {
  window.add_waiter(
      waiter_,
      [this, &window, on_granted = std::move(on_granted)]() mutable {
        (window_ = &window)->add_requests(1);
        on_granted();
      },
      is_first);
}

void SendPermit::release() {
  waiter_.unlink();
  if (window_ != nullptr) std::exchange(window_, nullptr)->remove_requests(1);
}

}  // namespace reckon
