#pragma once

// Runs many processes in one thread, on a simulated network, disks and clocks. A run depends only
// on its seed.
//
//   Simulation simulation(seed);
//   SimulatedMachine& machine = simulation.add_machine("node1");
//   SimulatedProcess& process = machine.start_process(make_test_key(Role::Node));
//   process.get_transport().listen(machine.get_address(), find_test_key);
//   auto& server = process.create_object<Server>(process, process.get_messenger(),
//                                                process.get_file_system());
//   simulation.run_until([&] { return server.is_ready(); }, 5s);
//   machine.crash(CrashMode::PowerLoss);

#include "simulation/runtime/simulated_machine.h"

namespace reckon {

// Must outlive every object that uses one of its processes.
class Simulation : public EventQueue {
 public:
  explicit Simulation(uint64_t seed = 1) : EventQueue(seed) {}

  ~Simulation() {
    for (SimulatedMachine& machine : machines_) {
      for (SimulatedProcess& process : machine.processes_) process.crash(CrashMode::Kill);
    }
  }

  SimulatedMachine& add_machine(std::string name) {
    return machines_.emplace_back(*this, network_, std::move(name));
  }

  SimulatedNetwork& get_network() { return network_; }

  // Runs until `awaitable`, a Future or a Task with a value, completes, and returns the value.
  // Aborts after `timeout`.
  template <template <typename> typename Awaitable, typename T>
  T wait_for(Awaitable<T> awaitable, Duration timeout = 10min) {
    std::optional<T> value;
    TaskScope scope;
    scope.spawn(store_value(std::move(awaitable), &value));
    const bool is_complete = run_until([&] { return value.has_value(); }, timeout);
    RECKON_ASSERT(is_complete, "the operation did not complete in {} ms", timeout / 1ms);
    return std::move(*value);
  }

 private:
  template <typename Awaitable, typename T>
  static Task<void> store_value(Awaitable awaitable, std::optional<T>* value) {
    value->emplace(co_await awaitable);
  }

  SimulatedNetwork network_{*this};
  std::list<SimulatedMachine> machines_;
};

}  // namespace reckon
