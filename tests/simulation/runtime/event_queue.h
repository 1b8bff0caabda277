#pragma once

#include <queue>
#include <string_view>
#include <vector>

#include "runtime/callback.h"
#include "simulation/runtime/seeded_random.h"

namespace reckon {

// Virtual time. Events run in the order of their times, and then of their creation.
//
// Log lines show the virtual time and the running process. Logging is off unless the environment
// variable SPDLOG_LEVEL names a level; at level trace it includes every frame.
class EventQueue {
 public:
  explicit EventQueue(uint64_t seed);
  EventQueue(const EventQueue&) = delete;
  EventQueue& operator=(const EventQueue&) = delete;

  // Returns the virtual time since the simulation began.
  Duration get_time() const { return time_; }
  SeededRandom& get_random() { return random_; }

  // Runs `callback` after `delay`, outside any process.
  void schedule_event(Duration delay, Callback<> callback);

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  // Evaluates `predicate` after each event. Returns false if `timeout` passes before it holds.
  template <typename Predicate>
  bool run_until(Predicate predicate, Duration timeout = 60s) {
    const Duration deadline = time_ + timeout;
    while (!predicate()) {
      if (!run_next_event(deadline)) return false;
    }
    return true;
  }

  // Returns a hash of the times of all events so far and of the values added to it. Two runs have
  // the same fingerprint only if one is an exact replay of the other.
  uint64_t get_fingerprint() const { return fingerprint_; }
  void add_to_fingerprint(uint64_t value);

  // Labels log lines with `name` until the current event ends.
  static void set_log_source(std::string_view name);

 private:
  struct Event {
    Duration time;
    uint64_t number;
    size_t callback_index;

    friend auto operator<=>(const Event&, const Event&) = default;
  };

  // Returns false, after advancing to `deadline`, if no event is due by then.
  bool run_next_event(Duration deadline);
  void advance_time(Duration time);

  SeededRandom random_;
  Duration time_{};
  uint64_t last_event_number_ = 0;
  uint64_t event_count_at_time_ = 0;
  uint64_t fingerprint_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  // Apart from the heap, which therefore moves only plain integers.
  std::vector<Callback<>> callbacks_;
  std::vector<size_t> free_callback_indexes_;
};

}  // namespace reckon
