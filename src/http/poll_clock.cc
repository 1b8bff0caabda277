#include "http/poll_clock.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

namespace reckon {
namespace {

constexpr Duration kPollSampleInterval = 5ms;
constexpr Duration kPauseTimerInterval = 250ms;

}  // namespace

PollClock::PollClock(EventLoop& loop, size_t pause_timer_count)
    : loop_(loop),
      marker_(net::adopt_descriptor_or_throw(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      pause_timers_(pause_timer_count) {
  loop_.watch_descriptor(marker_.get(), EPOLLIN | EPOLLET, [this](uint32_t) { handle_marker(); });
  for (PauseTimer& timer : pause_timers_) {
    timer.descriptor = net::adopt_descriptor_or_throw(
        ::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK), "timerfd_create");
    loop_.watch_descriptor(timer.descriptor.get(), EPOLLIN | EPOLLET,
                           [this, &timer](uint32_t) { handle_pause_timer(timer); });
  }
}

PollClock::~PollClock() {
  loop_.unwatch_descriptor(marker_.get());
  for (const PauseTimer& timer : pause_timers_) loop_.unwatch_descriptor(timer.descriptor.get());
}

void PollClock::arm_pause_timer(PauseTimer& timer) {
  last_deadline_ = std::max(last_deadline_, loop_.get_time()) + kPauseTimerInterval;
  timer.deadline = last_deadline_;
  const Duration since_boot = last_deadline_.time_since_epoch();
  const itimerspec setting{.it_value = {since_boot / 1s, (since_boot % 1s).count()}};
  ::timerfd_settime(timer.descriptor.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

void PollClock::handle_pause_timer(PauseTimer& timer) {
  poll_time_ =
      std::max(poll_time_, std::exchange(timer.deadline, std::nullopt).value_or(poll_time_));
  if (is_sampling_) arm_pause_timer(timer);
}

void PollClock::start_sampling() {
  if (std::exchange(is_sampling_, true)) return;
  for (PauseTimer& timer : pause_timers_) {
    if (!timer.deadline) arm_pause_timer(timer);
  }
  if (!signal_time_ && !timer_.is_running()) signal_marker();
}

void PollClock::signal_marker() {
  signal_time_ = loop_.get_time();
  ::eventfd_write(marker_.get(), 1);
}

void PollClock::handle_marker() {
  poll_time_ = std::max(poll_time_, std::exchange(signal_time_, std::nullopt).value_or(poll_time_));
  if (is_sampling_) timer_.start(kPollSampleInterval, [this] { signal_marker(); });
}

}  // namespace reckon
