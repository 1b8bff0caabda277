#pragma once

#include "runtime/task.h"
#include "simulation/runtime/simulated_cpu.h"

namespace reckon {

// Runs the events of a process that uses CPU time, in the order and with the time limits of
// EventLoop and TlsTransport. An event takes effect at once, and its cost delays the frames that it
// sends and all later events.
class SimulatedEventLoop {
 public:
  // In the order in which one iteration serves them.
  enum class Phase : uint8_t { HighPriorityRead, NormalRead, Timers, Handshake };

  SimulatedEventLoop(EventQueue& events, std::shared_ptr<SimulatedCpu> cpu)
      : events_(events), cpu_(std::move(cpu)) {}

  const SimulatedCpuOptions& get_costs() const { return cpu_->get_options(); }

  void add_event(Phase phase, Callback<> event, bool is_first = false);
  size_t get_event_count(Phase phase) const { return queues_[static_cast<size_t>(phase)].size(); }
  // As Transport::get_handshake_delay().
  Duration get_handshake_delay() const {
    return get_event_count(Phase::Handshake) == 0 ? 0s : events_.get_time() - backlog_start_time_;
  }

  // Adds `cost`, before the CPU's slowdown, to the running event.
  void charge_cost(Duration cost);
  // Returns the cost of the running event so far.
  Duration get_charged_time() const { return charged_time_; }
  // Returns the cost of all events so far, without steal.
  Duration get_cpu_time() const { return cpu_time_; }

 private:
  Task<void> run_until_idle();
  Task<void> run_phase(Phase phase, Duration max_duration);
  Task<void> acquire_core();

  EventQueue& events_;
  std::shared_ptr<SimulatedCpu> cpu_;
  std::array<std::deque<Callback<>>, 4> queues_;
  Duration charged_time_{};
  Duration cpu_time_{};
  Duration backlog_start_time_{};
  bool is_idle_ = true;
  size_t core_index_ = 0;
  Duration time_slice_end_{};
  TaskScope tasks_;
};

}  // namespace reckon
