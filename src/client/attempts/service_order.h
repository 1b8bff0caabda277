#pragma once

#include <cstdint>
#include <optional>

#include "common/units.h"

namespace reckon {

// Decides whether a window serves its oldest or its newest waiter. Pure.
//
// Oldest first loses nothing in a closed loop or after an outage, but when demand has exceeded
// capacity, its backlog delays every later operation for several timeouts. Newest first ends that
// backlog within one timeout, but would starve a closed loop.
class ServiceOrder {
 public:
  // In a closed loop, both grow at the same rate.
  struct Counts {
    int64_t operation_count = 0;
    int64_t reply_count = 0;
  };

  // The result is the argument of record_grant() for this operation.
  Counts record_operation() {
    ++counts_.operation_count;
    return counts_;
  }
  void record_reply(MonotonicTime time);
  // Records that an operation with this `start_time` and `timeout` has left the queue.
  void record_grant(Counts initial_counts, MonotonicTime start_time, Duration timeout,
                    MonotonicTime time);
  void record_empty_queue() { overload_.reset(); }

  // Returns the time of the first reply after the last outage.
  MonotonicTime get_service_start_time() const { return service_start_time_; }
  // Returns whether demand has recently exceeded capacity.
  bool has_overload() const { return overload_.has_value(); }
  bool is_newest_first(MonotonicTime time) const { return overload_ && time < overload_->end_time; }

 private:
  // After `end_time`, the oldest waiters are served until the load proves to be no closed loop.
  struct Overload {
    MonotonicTime end_time;
    Counts final_counts;
  };

  Counts counts_;
  MonotonicTime last_reply_time_ = MonotonicTime::min();
  // A wait before this time may be due to an outage.
  MonotonicTime service_start_time_ = MonotonicTime::min();
  std::optional<Overload> overload_;
};

}  // namespace reckon
