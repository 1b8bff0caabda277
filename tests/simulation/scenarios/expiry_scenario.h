#pragma once

#include "simulation/checks/store_inspection.h"
#include "simulation/cluster/simulated_rebuild.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {

// What the tests of object expiry and of lifecycle rules share.
class ExpiryScenario : public Scenario {
 protected:
  using Scenario::Scenario;

  MonotonicTime get_time() { return cluster.get_admin_process().get_time(); }
  void run_until_time(MonotonicTime time) {
    ASSERT_LE(get_time(), time);
    cluster.run_for(time - get_time());
  }

  SimulatedNode& get_primary() { return cluster.get_node(cluster.get_replica_set(pg).front()); }

  size_t count_keys(const SimulatedNode& node, KeySpace space = KeySpace::Object) {
    return std::ranges::count_if(list_all_objects(*node.get_store(), pg), [&](const auto& object) {
      return object.info.exists() && get_key_space(object.key) == space;
    });
  }

  // Expects that "key" has `value` until just before `expiry_time`, and is absent `max_delay`
  // later.
  void expect_expiry(const std::string& value, MonotonicTime expiry_time, Duration max_delay) {
    run_until_time(expiry_time - 100ms);
    EXPECT_EQ(read_value(get_primary(), "key"), value);
    run_until_time(expiry_time + max_delay);
    EXPECT_EQ(read_value(get_primary(), "key"), "not_found");
  }

  void step_wall_clocks(Duration step) {
    for (SimulatedServer* const server : cluster.get_servers()) {
      server->get_machine().get_clock().step_wall_time(step);
    }
  }

  // Overwrites "key" with "new", and has the index of `a` keep returning the earlier version.
  void hide_overwrite_from_primary() {
    const Future<Result<StoredObject>> read;
    a.get_store()->read_object(pg, make_object_key("key"), {}, read.get_callback());
    StoredObject old_row = cluster.wait_for(read).value();
    put_value(a, "key", "new");
    cluster.run_for(50ms);
    a.get_faulty_store()->set_wrong_row(pg, std::move(old_row), IndexFaultScope::WholeIndex);
  }

  // Makes `d` the primary, beside `a` and `b`, and keeps it from copying any object.
  void promote_node_without_history() {
    holds.hold_messages<CopyRequest>();
    const SetWeightsRequest request{{{d.get_id(), 10'000 * kUnitWeight}}};
    ASSERT_TRUE(cluster.wait_for(cluster.call_admin(request)));
    wait_for_activation({d, a, b});
  }

  void cut_all_power() {
    for (SimulatedServer* const server : cluster.get_servers()) server->crash(CrashMode::PowerLoss);
  }

  void start_monitors() {
    for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.start();
  }

  // Runs `reckon monitor recover` on the disk of monitor 0, and restarts every server.
  void rebuild_monitors() {
    cut_all_power();
    std::deque<SimulatedMonitor>& monitors = cluster.get_monitors();
    monitors[1].wipe_disk();
    monitors[2].wipe_disk();
    start_nodes({a, b, c, d, e, f});
    ASSERT_TRUE(cluster.wait_for(start_rebuild(monitors[0], {})));
    monitors[0].crash(CrashMode::PowerLoss);
    start_monitors();
    wait_for_convergence();
  }

  SimulatedClient& client = cluster.add_client();
  RequestRouter& router = client.get_core().get_router();
};

}  // namespace reckon::simulation
