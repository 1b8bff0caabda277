#include "simulation/runtime/simulated_cpu.h"

namespace reckon {

SimulatedCpu::SimulatedCpu(EventQueue& events, SimulatedCpuOptions options)
    : events_(events), options_(options), steal_intervals_(options.core_count) {
  for (size_t index = 0; index < options.core_count; ++index) free_core_indexes_.push_back(index);
}

void SimulatedCpu::acquire_core(Callback<size_t> on_acquired) {
  if (free_core_indexes_.empty()) return waiters_.push_back(std::move(on_acquired));
  const size_t core_index = free_core_indexes_.front();
  free_core_indexes_.pop_front();
  on_acquired(core_index);
}

void SimulatedCpu::release_core(size_t core_index) {
  if (waiters_.empty()) return free_core_indexes_.push_back(core_index);
  events_.schedule_event(0s, std::bind_front(std::move(waiters_.front()), core_index));
  waiters_.pop_front();
}

Duration SimulatedCpu::execute_work(size_t core_index, Duration work) {
  used_time_ += work;
  if (options_.steal_fraction <= 0) return work;
  StealInterval& steal = steal_intervals_[core_index];
  Duration time = events_.get_time();
  while (time + work > steal.start_time) {
    work -= std::max(steal.start_time, time) - time;
    time = std::max(time, steal.end_time);
    steal = draw_steal_interval(steal.end_time);
  }
  return time + work - events_.get_time();
}

SimulatedCpu::StealInterval SimulatedCpu::draw_steal_interval(Duration earliest_time) {
  SeededRandom& random = events_.get_random();
  const auto max_gap = std::chrono::duration_cast<Duration>(options_.max_steal_duration *
                                                            (1 / options_.steal_fraction - 1));
  const Duration start_time = earliest_time + random.draw_duration(0s, max_gap);
  return {start_time, start_time + random.draw_duration(0s, options_.max_steal_duration)};
}

}  // namespace reckon
