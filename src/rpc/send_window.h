#pragma once

#include <boost/intrusive/list.hpp>

#include "common/units.h"
#include "runtime/callback.h"

namespace reckon {

struct SendWindowOptions {
  // A reply is late if its latency exceeds the lowest one observed by this much.
  Duration max_queue_delay = 200ms;
  // More than one, so that a request that is slow to execute does not block the others.
  uint64_t min_limit = 2;
  // Whether requests queue only in the socket. A reply then shows that no earlier request is still
  // queued, and a reply that it has overtaken was merely slow to execute.
  bool is_ordered = true;
};

// Limits the requests that one connection has queued at an overloaded node. The excess waits in the
// sender, where it costs the node nothing. See journal/overload.md.
// The window has no limit until a reply is late.
class SendWindow {
 public:
  // Leaves the queue of its window when it is unlinked or destroyed.
  struct Waiter : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Callback<> on_open;
  };

  struct Send {
    uint64_t number = 0;
    uint64_t request_count = 0;
    // Including those of this send.
    uint64_t queued_count = 0;
    MonotonicTime time;
  };

  explicit SendWindow(SendWindowOptions options) : options_(options) {}

  uint64_t get_queued_count() const { return sent_count_ - dequeued_count_; }
  // The limit does not expire while there are waiters, because all of them would send at once.
  bool is_limited(MonotonicTime time) const {
    return time < limit_expiry_time_ || !waiters_.empty();
  }
  Duration get_remaining_limit_duration(MonotonicTime time) const {
    return std::max(limit_expiry_time_, time) - time;
  }
  // The queued requests may have been lost, so one more may follow every kProbeInterval.
  bool is_open(MonotonicTime time) const {
    return !is_limited(time) || get_queued_count() < limit_ ||
           time >= last_send_time_ + kProbeInterval;
  }

  // Requires that the window is closed. The reply or failure that opens it calls `on_open` of the
  // waiters in FIFO order, for as long as it stays open.
  void add_waiter(Waiter& waiter, Callback<> on_open);

  Send record_send(MonotonicTime time, uint64_t request_count = 1) {
    sent_count_ += request_count;
    last_send_time_ = time;
    return {sent_count_, request_count, get_queued_count(), time};
  }

  // Call one of these, once, for each send. They ignore a Send without requests. A reply within
  // `min_target_latency` is never late.
  void record_reply(const Send& send, MonotonicTime time, Duration min_target_latency = 0s);
  void record_failure(const Send& send, MonotonicTime time);
  // Halves the queue, because the node has refused a request as overloaded.
  void record_overload(MonotonicTime time);

 private:
  // The send timeout of a client whose window has no limit.
  static constexpr Duration kProbeInterval = 2s;

  bool is_queued(const Send& send) const;
  void update_limit(const Send& send, MonotonicTime time, Duration min_target_latency);
  void extend_limit(MonotonicTime time, Duration latency);
  void dequeue_send(const Send& send, MonotonicTime time);

  const SendWindowOptions options_;
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
  uint64_t sent_count_ = 0;
  uint64_t dequeued_count_ = 0;
  MonotonicTime last_send_time_;
  // Starts above any network's round trip, but finite, because even the first reply may be late.
  Duration min_latency_ = 400ms;
  double limit_ = 0;
  MonotonicTime limit_expiry_time_ = MonotonicTime::min();
};

}  // namespace reckon
