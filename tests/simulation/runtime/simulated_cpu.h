#pragma once

#include <deque>

#include "simulation/runtime/event_queue.h"

namespace reckon {

// May be changed at any time, except for `core_count`. The default costs add up to about the 72 us
// that the storage nodes were measured to spend on one operation of the workload `video`.
struct SimulatedCpuOptions {
  size_t core_count = 1;
  // Multiplies every cost.
  double slowdown = 1;

  // For each read of a socket, which returns all the frames that have arrived.
  Duration read_cost = 20us;
  // For each frame that is sent or received, and for each KiB of it.
  Duration frame_cost = 8us;
  Duration kibibyte_cost = 1us;
  Duration timer_cost = 1us;
  // At each end of a new connection.
  Duration handshake_cost = 300us;

  // The hypervisor takes each core away for this fraction of the time, which is below 1.
  double steal_fraction = 0;
  Duration max_steal_duration = 50ms;

  Duration get_frame_cost(size_t size_bytes) const {
    return frame_cost + kibibyte_cost * size_bytes / kKiB;
  }
};

// Cores that the processes of one or more machines share in FIFO order.
class SimulatedCpu {
 public:
  SimulatedCpu(EventQueue& events, SimulatedCpuOptions options);

  SimulatedCpuOptions& get_options() { return options_; }
  // Returns the total of all work so far, without steal.
  Duration get_used_time() const { return used_time_; }

  // Calls `on_acquired` with the index of a core once one is free, possibly inside this call.
  void acquire_core(Callback<size_t> on_acquired);
  void release_core(size_t core_index);

  // Returns how long the core takes for `work` that starts now.
  Duration execute_work(size_t core_index, Duration work);

 private:
  struct StealInterval {
    Duration start_time;
    Duration end_time;
  };

  StealInterval draw_steal_interval(Duration earliest_time);

  EventQueue& events_;
  SimulatedCpuOptions options_;
  Duration used_time_{};
  // The current or next interval of each core.
  std::vector<StealInterval> steal_intervals_;
  std::deque<size_t> free_core_indexes_;
  std::deque<Callback<size_t>> waiters_;
};

}  // namespace reckon
