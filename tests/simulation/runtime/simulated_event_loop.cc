#include "simulation/runtime/simulated_event_loop.h"

#include <algorithm>

namespace reckon {
namespace {

constexpr Duration kTimeSlice = 3ms;
constexpr Duration kMaxNormalReadDuration = 2ms;
constexpr Duration kMinHandshakeDuration = 1ms;
constexpr Duration kMaxHandshakeDuration = 8ms;

}  // namespace

void SimulatedEventLoop::add_event(Phase phase, Callback<> event, bool is_first) {
  if (get_event_count(Phase::Handshake) == 0) backlog_start_time_ = events_.get_time();
  auto& queue = queues_[static_cast<size_t>(phase)];
  queue.insert(is_first ? queue.begin() : queue.end(), std::move(event));
  if (!std::exchange(is_idle_, false)) return;
  events_.schedule_event(0s, [this] { tasks_.spawn(run_until_idle()); });
}

void SimulatedEventLoop::charge_cost(Duration cost) {
  const auto time = std::chrono::duration_cast<Duration>(cost * get_costs().slowdown);
  charged_time_ += time;
  cpu_time_ += time;
  // A test may call into an idle process, which must pay for that call too.
  if (is_idle_) add_event(Phase::Timers, [] {});
}

Task<void> SimulatedEventLoop::run_until_idle() {
  co_await acquire_core();
  while (!std::ranges::all_of(queues_, std::ranges::empty)) {
    const Duration start_time = events_.get_time();
    co_await run_phase(Phase::HighPriorityRead, Duration::max());
    co_await run_phase(Phase::NormalRead, kMaxNormalReadDuration);
    co_await run_phase(Phase::Timers, Duration::max());
    co_await run_phase(Phase::Handshake, std::clamp(events_.get_time() - start_time,
                                                    kMinHandshakeDuration, kMaxHandshakeDuration));
  }
  cpu_->release_core(core_index_);
  is_idle_ = true;
}

Task<void> SimulatedEventLoop::run_phase(Phase phase, Duration max_duration) {
  auto& queue = queues_[static_cast<size_t>(phase)];
  const Duration start_time = events_.get_time();
  for (size_t count = queue.size(); count > 0 && events_.get_time() - start_time < max_duration;
       --count) {
    Callback<> event = std::move(queue.front());
    queue.pop_front();
    event();
    const Future<> completion;
    events_.schedule_event(cpu_->execute_work(core_index_, std::exchange(charged_time_, 0s)),
                           completion.get_callback());
    co_await completion;
    if (events_.get_time() < time_slice_end_) continue;
    cpu_->release_core(core_index_);
    co_await acquire_core();
  }
}

Task<void> SimulatedEventLoop::acquire_core() {
  const Future<size_t> core_index;
  cpu_->acquire_core(core_index.get_callback());
  core_index_ = co_await core_index;
  time_slice_end_ = events_.get_time() + kTimeSlice;
}

}  // namespace reckon
