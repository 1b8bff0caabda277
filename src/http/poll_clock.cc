#include "http/poll_clock.h"

#include <sys/eventfd.h>

namespace reckon {
namespace {

constexpr Duration kPollSampleInterval = 5ms;

}  // namespace

PollClock::PollClock(EventLoop& loop)
    : loop_(loop),
      marker_(net::adopt_descriptor_or_throw(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  loop_.watch_descriptor(marker_.get(), EPOLLIN | EPOLLET, [this](uint32_t) { handle_marker(); });
}

void PollClock::start_sampling() {
  is_sampling_ = true;
  if (!signal_time_ && !timer_.is_running()) signal_marker();
}

void PollClock::signal_marker() {
  signal_time_ = loop_.get_time();
  ::eventfd_write(marker_.get(), 1);
}

void PollClock::handle_marker() {
  poll_time_ = std::exchange(signal_time_, std::nullopt).value_or(poll_time_);
  if (is_sampling_) timer_.start(kPollSampleInterval, [this] { signal_marker(); });
}

}  // namespace reckon
