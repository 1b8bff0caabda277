#pragma once

#include <list>

#include "common/assertion.h"
#include "simulation/runtime/simulated_clock.h"
#include "simulation/runtime/simulated_link.h"
#include "simulation/runtime/simulated_process.h"

namespace reckon {

// A clock, a disk, optionally a CPU and a link, and at most one running process.
class SimulatedMachine {
 public:
  SimulatedMachine(EventQueue& events, SimulatedNetwork& network, std::string name)
      : events_(events),
        network_(network),
        name_(std::move(name)),
        clock_(events),
        disk_(events.get_random()) {}

  const std::string& get_name() const { return name_; }
  // Returns an address for the process to listen on. Any other unused address works too.
  Address get_address() const { return name_ + ":7000"; }
  SimulatedClock& get_clock() { return clock_; }
  uint32_t get_reboot_count() const { return reboot_count_; }
  SimulatedDisk& get_disk() { return disk_; }
  // Applies to the processes that start later. With a null `cpu`, their work takes no time.
  void set_cpu(std::shared_ptr<SimulatedCpu> cpu) { cpu_ = std::move(cpu); }
  const std::shared_ptr<SimulatedCpu>& get_cpu() const { return cpu_; }
  // With a null `link`, packets never wait and are lost only to partitions.
  void set_link(std::shared_ptr<SimulatedLink> link) { link_ = std::move(link); }
  SimulatedLink* get_link() const { return link_.get(); }

  // Restores power and starts a process whose outbound connections present `key`.
  SimulatedProcess& start_process(AccessKey key = make_test_key(Role::Node)) {
    RECKON_ASSERT(!is_running(), "machine {} already runs a process", name_);
    if (!std::exchange(has_power_, true)) {
      clock_.reset_for_boot();
      ++reboot_count_;
    }
    return processes_.emplace_back(events_, network_, *this, std::move(key));
  }

  // Returns the process that was started last.
  SimulatedProcess& get_process() {
    RECKON_ASSERT(!processes_.empty(), "machine {} has never started a process", name_);
    return processes_.back();
  }

  bool is_running() const { return !processes_.empty() && processes_.back().is_running(); }
  bool has_power() const { return has_power_; }

  // See SimulatedProcess::crash(). A power loss affects the disk even if the process has stopped.
  void crash(CrashMode mode = CrashMode::Kill) {
    if (!processes_.empty()) processes_.back().crash(mode);
  }

 private:
  friend class SimulatedProcess;
  friend class Simulation;

  void cut_power() {
    has_power_ = false;
    disk_.lose_unsynced_writes();
  }

  EventQueue& events_;
  SimulatedNetwork& network_;
  std::string name_;
  SimulatedClock clock_;
  SimulatedDisk disk_;
  std::shared_ptr<SimulatedCpu> cpu_;
  std::shared_ptr<SimulatedLink> link_;
  bool has_power_ = true;
  uint32_t reboot_count_ = 0;
  std::list<SimulatedProcess> processes_;
};

}  // namespace reckon
