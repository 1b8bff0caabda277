#pragma once

#include <optional>
#include <vector>

#include "runtime/scheduler.h"

namespace reckon::net {

// Orders timers by deadline. Nearly every timer is a call timeout that is cancelled, so adding a
// late timer and cancelling any timer take amortized constant time and allocate nothing.
class TimerQueue {
 public:
  TimerId add(MonotonicTime deadline, Callback<> callback);

  // Has no effect if the timer was already removed.
  void cancel(TimerId id);

  std::optional<MonotonicTime> get_next_deadline();

  // Removes the earliest timer and returns its callback, or null if none is due at `time`.
  Callback<> pop_expired(MonotonicTime time);

 private:
  struct Slot {
    TimerId id;
    Callback<> callback;
  };

  bool is_pending(TimerId id) const;
  Callback<> release_slot(TimerId id);

  // The low half of TimerId::number is an index into `slots_`; the high half is a sequence number.
  uint32_t last_sequence_ = 0;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  // A min-heap. The ids of removed timers stay until they reach the top or outnumber the rest.
  std::vector<TimerId> heap_;
};

}  // namespace reckon::net
