#pragma once

#include <boost/intrusive/list.hpp>

#include "runtime/task.h"

namespace reckon {

struct SendWindowOptions {
  // The queue delay that the window steers toward.
  Duration target_delay = 250ms;
  uint64_t min_limit = 1;
  // If set, this limit applies instead of none, and grows with timely replies. It suits senders
  // that all start their work at the same moment.
  std::optional<uint64_t> initial_limit;
};

// Bounds the work that a storage node has in flight, to one peer or to all. The excess waits in the
// sender, where it costs the receivers nothing. See journal/sender-policy.md.
//
// A reply whose queue delay exceeds the target starts or lowers the limit, and any other raises it,
// each in proportion to the difference. The limit ends once it is far above the demand.
class SendWindow {
 public:
  // Leaves the queue of its window when it is unlinked or destroyed.
  struct Waiter : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Callback<> on_open;
  };

  // A request that has been answered or has timed out.
  struct Sample {
    MonotonicTime send_time;
    MonotonicTime end_time;
    uint64_t request_count = 1;
  };

  explicit SendWindow(Scheduler& scheduler, SendWindowOptions options = {})
      : options_(options), wakeup_timer_(scheduler) {}

  uint64_t get_in_flight_count() const { return in_flight_count_; }
  // The limit does not expire while there are waiters, because all of them would send at once.
  bool is_limited(MonotonicTime time) const {
    return limit_ && (time < limit_expiry_time_ || has_waiters());
  }
  bool is_open(MonotonicTime time) const {
    return in_flight_count_ < (is_limited(time) ? static_cast<uint64_t>(*limit_)
                                                : options_.initial_limit.value_or(UINT64_MAX));
  }
  bool has_waiters() const { return !waiters_.empty(); }

  // Calls `on_open` of the waiters in order while the window is open, never inside a call to it.
  // Requires that the window is closed or has waiters.
  // With `has_priority`, `waiter` precedes all others.
  void add_waiter(Waiter& waiter, Callback<> on_open, bool has_priority = false);

  void add_requests(uint64_t request_count) { in_flight_count_ += request_count; }
  void remove_requests(uint64_t request_count);

  void set_target_delay(Duration target_delay) { options_.target_delay = target_delay; }
  // Adjusts the limit. Call it before remove_requests().
  void record_sample(const Sample& sample);

 private:
  void schedule_wakeup();

  SendWindowOptions options_;
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
  uint64_t in_flight_count_ = 0;
  std::optional<double> limit_;
  MonotonicTime limit_expiry_time_;
  // Starts above any network's round trip, but finite, because even the first reply may be late.
  Duration min_latency_ = 400ms;
  // Of the last request whose reply had a low queue delay. An earlier request is late because of a
  // fault or slow execution, and not because of a queue.
  MonotonicTime low_delay_send_time_ = MonotonicTime::min();
  Timer wakeup_timer_;
};

// The right to have one request in flight in a window, until it is released or destroyed.
class SendPermit {
 public:
  SendPermit() = default;
  SendPermit(const SendPermit&) = delete;
  SendPermit& operator=(const SendPermit&) = delete;
  ~SendPermit() { release(); }

  bool is_granted() const { return window_ != nullptr; }
  // Requires that the permit is neither granted nor waiting.
  Future<> acquire(SendWindow& window, MonotonicTime time, bool has_priority = false);
  void release();

 private:
  SendWindow* window_ = nullptr;
  SendWindow::Waiter waiter_;
};

}  // namespace reckon
