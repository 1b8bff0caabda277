#pragma once

#include "common/units.h"

namespace reckon {

// Limits the requests that one connection has queued at an overloaded node. The excess waits in the
// client, where it can expire without costing the node anything. See journal/overload.md.
//
// A node reads a connection in order, so a reply shows that no earlier request is still queued. The
// window has no limit until a reply is late.
class SendWindow {
 public:
  // A reply is late if its latency exceeds the lowest one observed by this much.
  static constexpr Duration kMaxQueueDelay = 200ms;
  // More than one, so that a request that is slow to execute does not block the others.
  static constexpr uint64_t kMinLimit = 2;
  // An older operation may exceed the limit by half. Otherwise it would starve in a closed loop,
  // where each reply starts a new operation at once.
  static constexpr Duration kPriorityAge = 1s;

  struct Send {
    uint64_t number = 0;
    // Including this request.
    uint64_t queued_count = 0;
    MonotonicTime time;
  };

  bool is_limited(MonotonicTime time) const { return time < limit_expiry_time_; }

  // Returns whether an operation that started `age` ago may send.
  bool is_open(MonotonicTime time, Duration age) const {
    const uint64_t reserve = age >= kPriorityAge ? limit_ / 2 : 0;
    return !is_limited(time) || sent_count_ - dequeued_count_ < limit_ + reserve;
  }

  Send record_send(MonotonicTime time) {
    ++sent_count_;
    return {sent_count_, sent_count_ - dequeued_count_, time};
  }

  // These ignore a default Send.
  void record_reply(const Send& send, MonotonicTime time);
  void record_failure(const Send& send) {
    dequeued_count_ = std::max(dequeued_count_, send.number);
  }

 private:
  uint64_t sent_count_ = 0;
  uint64_t dequeued_count_ = 0;
  Duration min_latency_ = Duration::max();
  uint64_t limit_ = 0;
  MonotonicTime limit_expiry_time_ = MonotonicTime::min();
};

}  // namespace reckon
