#pragma once

#include <deque>

#include "runtime/callback.h"

namespace reckon {

// Delays callbacks, in order, until the lookups that began before them have finished.
class LookupBarrier {
 public:
  // Returns the function that finishes the new lookup.
  [[nodiscard]] auto begin_lookup() {
    is_finished_.push_back(false);
    return [this, number = get_lookup_count() - 1] { finish_lookup(number); };
  }

  // Returns a function that has `callback` run once the lookups that precede this call have
  // finished. Call these functions in the order of their creation.
  Callback<> delay_callback(Callback<> callback) {
    if (is_finished_.empty() && waiters_.empty()) return callback;
    return [this, waiter = Waiter{get_lookup_count(), std::move(callback)}]() mutable {
      waiters_.push_back(std::move(waiter));
      notify_waiters();
    };
  }

 private:
  struct Waiter {
    uint64_t lookup_count = 0;
    Callback<> on_ready;
  };

  uint64_t get_lookup_count() const { return finished_count_ + is_finished_.size(); }

  void finish_lookup(uint64_t number) {
    is_finished_[number - finished_count_] = true;
    for (; !is_finished_.empty() && is_finished_.front(); ++finished_count_) {
      is_finished_.pop_front();
    }
    notify_waiters();
  }

  void notify_waiters() {
    while (!waiters_.empty() && waiters_.front().lookup_count <= finished_count_) {
      Callback<> on_ready = std::move(waiters_.front().on_ready);
      waiters_.pop_front();
      on_ready();
    }
  }

  // The first `finished_count_` lookups have finished, and `is_finished_` describes the others.
  uint64_t finished_count_ = 0;
  std::deque<bool> is_finished_;
  std::deque<Waiter> waiters_;
};

}  // namespace reckon
