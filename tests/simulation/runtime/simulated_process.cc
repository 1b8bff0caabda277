#include "simulation/runtime/simulated_process.h"

#include <spdlog/spdlog.h>

#include "simulation/runtime/simulated_machine.h"

namespace reckon {

SimulatedProcess::SimulatedProcess(EventQueue& events, SimulatedNetwork& network,
                                   SimulatedMachine& machine, AccessKey key)
    : events_(events),
      machine_(machine),
      transport_(*this, network, std::move(key)),
      file_system_(*this, machine.get_disk(), events.get_random()) {
  if (machine.get_cpu())
    event_loop_ = std::make_unique<SimulatedEventLoop>(events, machine.get_cpu());
}

MonotonicTime SimulatedProcess::get_time() const {
  const MonotonicTime time = machine_.get_clock().get_time();
  if (!event_loop_) return time;
  // The clock advances during an event, so that a loop with a time limit ends.
  return last_time_ = std::max(last_time_, time + event_loop_->get_charged_time());
}

WallTime SimulatedProcess::get_wall_time() const { return machine_.get_clock().get_wall_time(); }

TimerId SimulatedProcess::start_timer(Duration delay, Callback<> callback) {
  const TimerId id{get_time() + std::max(delay, Duration::zero()), ++last_timer_number_};
  timers_.emplace(id, std::move(callback));
  schedule_wakeup();
  return id;
}

void SimulatedProcess::cancel_timer(TimerId id) {
  // The callback is destroyed outside the container, since its captures may own other timers.
  timers_.extract(id);
}

void SimulatedProcess::run_in_background(Callback<> work, Callback<> on_done) {
  SimulatedDisk& disk = machine_.get_disk();
  const Duration latency = disk.draw_latency();
  if (disk.get_options().enqueue_transfer) {
    start_timer(latency,
                [this, &disk, work = std::move(work), on_done = std::move(on_done)]() mutable {
                  disk.take_blocking_delay();
                  work();
                  start_timer(disk.take_blocking_delay(), std::move(on_done));
                });
    return;
  }
  start_timer(events_.get_random().draw_duration(0s, latency), std::move(work));
  start_timer(latency, std::move(on_done));
}

void SimulatedProcess::stop_with_error(Error error) {
  if (!is_running_) return;
  spdlog::error("{} stops: {}", machine_.get_name(), error.message);
  stop_error_ = std::move(error);
  crash_from_callback(CrashMode::Kill);
}

Messenger& SimulatedProcess::get_messenger() {
  if (messenger_ == nullptr) messenger_ = &create_object<Messenger>(*this, transport_);
  return *messenger_;
}

void SimulatedProcess::crash(CrashMode mode) {
  crash_from_callback(mode);
  destroy_objects();
}

void SimulatedProcess::crash_from_callback(CrashMode mode) {
  if (mode == CrashMode::PowerLoss) machine_.cut_power();
  if (!std::exchange(is_running_, false)) return;
  resume();
  if (mode == CrashMode::PowerLoss) {
    transport_.abort_connections();
  } else {
    transport_.reset_connections();
  }
  events_.schedule_event(0s, [this] { destroy_objects(); });
}

void SimulatedProcess::crash_after_disk_operations(size_t operation_count, CrashMode mode) {
  planned_crash_ = {operation_count, mode};
}

Result<void> SimulatedProcess::begin_disk_operation() {
  if (is_running_ && planned_crash_ && planned_crash_->remaining_operation_count-- == 0) {
    spdlog::info("{} crashes during a disk operation", machine_.get_name());
    crash_from_callback(planned_crash_->mode);
  }
  if (!is_running_) return make_error(ErrorCode::IoError, "the process has stopped");
  return {};
}

void SimulatedProcess::resume() {
  is_paused_ = false;
  // Overdue timers and waiting frames run in a random order.
  for (Callback<>& event : std::exchange(paused_events_, {})) {
    events_.schedule_event(events_.get_random().draw_duration(0us, 100us), std::move(event));
  }
}

void SimulatedProcess::schedule_wakeup() {
  if (!is_running_ || timers_.empty() || timers_.begin()->first.deadline >= wakeup_time_) return;
  wakeup_time_ = timers_.begin()->first.deadline;
  events_.schedule_event(machine_.get_clock().get_delay_until(wakeup_time_),
                         [this, number = ++wakeup_number_] {
                           if (number == wakeup_number_) handle_wakeup();
                         });
}

void SimulatedProcess::handle_wakeup() {
  if (get_event_loop() == nullptr) return run_due_timers();
  event_loop_->add_event(SimulatedEventLoop::Phase::Timers, [this] { run_due_timers(); });
}

void SimulatedProcess::run_due_timers() {
  EventQueue::set_log_source(machine_.get_name());
  // Timers that these callbacks start belong to the next loop iteration.
  const TimerId last_due_id{get_time(), last_timer_number_};
  while (is_running_ && !timers_.empty() && timers_.begin()->first <= last_due_id) {
    if (is_paused_) return run_after_pause([this] { handle_wakeup(); });
    if (event_loop_) event_loop_->charge_cost(event_loop_->get_costs().timer_cost);
    timers_.extract(timers_.begin()).mapped()();
  }
  wakeup_time_ = MonotonicTime::max();
  schedule_wakeup();
}

void SimulatedProcess::destroy_objects() {
  while (!objects_.empty()) objects_.pop_back();
  messenger_ = nullptr;
  while (!timers_.empty()) cancel_timer(timers_.begin()->first);
}

}  // namespace reckon
