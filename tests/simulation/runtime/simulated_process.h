#pragma once

#include <map>

#include "rpc/messenger.h"
#include "simulation/runtime/simulated_event_loop.h"
#include "simulation/runtime/simulated_file_system.h"
#include "simulation/runtime/simulated_transport.h"

namespace reckon {

enum class CrashMode : uint8_t {
  // Peers see their connections close, and the page cache survives.
  Kill,
  // Peers see silence, and unsynced writes are lost or torn.
  PowerLoss,
};

// One run of a program. The object stays valid, but inert, from its crash until the simulation is
// destroyed.
class SimulatedProcess final : public Scheduler {
 public:
  SimulatedProcess(EventQueue& events, SimulatedNetwork& network, SimulatedMachine& machine,
                   AccessKey key);

  MonotonicTime get_time() const override;
  WallTime get_wall_time() const override;
  Duration get_cpu_time() const override { return event_loop_ ? event_loop_->get_cpu_time() : 0s; }
  uint64_t generate_random() override { return events_.get_random().draw_bits(); }
  TimerId start_timer(Duration delay, Callback<> callback) override;
  void cancel_timer(TimerId id) override;
  void defer(Callback<> callback) override { start_timer(0s, std::move(callback)); }
  void run_in_background(Callback<> work, Callback<> on_done) override;
  void stop_with_error(Error error) override;

  SimulatedMachine& get_machine() const { return machine_; }
  SimulatedTransport& get_transport() { return transport_; }
  FileSystem& get_file_system() { return file_system_; }
  // Null if the process uses no CPU time or has stopped.
  SimulatedEventLoop* get_event_loop() const { return is_running_ ? event_loop_.get() : nullptr; }
  // Creates the messenger on first use, as an object of the process.
  Messenger& get_messenger();

  // The process owns these objects, and destroys them in reverse order when it crashes.
  template <typename T, typename... Arguments>
  T& create_object(Arguments&&... arguments) {
    return adopt_object(std::make_unique<T>(std::forward<Arguments>(arguments)...));
  }

  template <typename T>
  T& adopt_object(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }

  bool is_running() const { return is_running_; }
  // Returns the argument of stop_with_error(), if that ended the process.
  const std::optional<Error>& get_stop_error() const { return stop_error_; }

  // Must not be called from a callback of this process, because it destroys the objects at once.
  void crash(CrashMode mode);
  // Stops the process at once, but destroys its objects in a later event.
  void crash_from_callback(CrashMode mode);
  // Lets `operation_count` more writes, syncs or directory changes succeed and crashes in the next.
  void crash_after_disk_operations(size_t operation_count, CrashMode mode);
  // Called before each of those operations. Fails if the process has stopped.
  Result<void> begin_disk_operation();

  // A paused process runs no callback, while its clock advances and its connections stay open.
  void pause() { is_paused_ = is_running_; }
  void resume();
  bool is_paused() const { return is_paused_; }
  // Schedules `event` when the paused process resumes or crashes.
  void run_after_pause(Callback<> event) { paused_events_.push_back(std::move(event)); }

 private:
  struct PlannedCrash {
    size_t remaining_operation_count;
    CrashMode mode;
  };

  void schedule_wakeup();
  void handle_wakeup();
  void run_due_timers();
  void destroy_objects();

  EventQueue& events_;
  SimulatedMachine& machine_;
  SimulatedTransport transport_;
  SimulatedFileSystem file_system_;
  std::unique_ptr<SimulatedEventLoop> event_loop_;
  mutable MonotonicTime last_time_ = MonotonicTime::min();
  std::map<TimerId, Callback<>> timers_;
  uint64_t last_timer_number_ = 0;
  // The deadline of the one wakeup event that is not superseded, and its number.
  MonotonicTime wakeup_time_ = MonotonicTime::max();
  uint64_t wakeup_number_ = 0;
  bool is_running_ = true;
  bool is_paused_ = false;
  std::vector<Callback<>> paused_events_;
  std::optional<PlannedCrash> planned_crash_;
  std::optional<Error> stop_error_;
  Messenger* messenger_ = nullptr;
  std::vector<std::shared_ptr<void>> objects_;
};

}  // namespace reckon
