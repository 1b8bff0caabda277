#pragma once

#include <gmock/gmock.h>

#include "monitor/monitor.h"
#include "protocol/admin_messages.h"
#include "protocol/pg_record_messages.h"
#include "unit/monitor/fake_node.h"

namespace reckon {

MATCHER_P(fails_with, code, "") {
  *result_listener << (arg ? "succeeded" : arg.error().message);
  return has_error_code(arg, code);
}

// Three real monitors, FakeNodes in three racks (node i in rack i % 3), and a pool with one pg.
class MonitorFixture : public testing::Test {
 protected:
  static constexpr uint32_t kMonitorCount = 3;
  static constexpr uint32_t kNodeCount = 6;
  static constexpr PgId kPg{PoolId{1}, 0};

  // With `has_zones`, the nodes are in nine racks instead, and node i is in zone i % 3.
  explicit MonitorFixture(uint32_t node_count = kNodeCount, bool has_zones = false);

  void start_monitor(size_t index);
  void replace_leader();
  // Waits for a leader other than `excluded_index`, and returns its index.
  size_t wait_for_leader(std::optional<size_t> excluded_index = {});
  // Returns the newest map among the running monitors.
  MapPointer get_map();

  RegisterNodeRequest make_registration(NodeId id);
  FakeNode& start_node(SimulatedMachine& machine, RegisterNodeRequest registration);
  // Kills the node's process, if any, and waits until a new one has registered.
  void restart_node(NodeId id);
  void kill_nodes_until_down(const std::vector<NodeId>& ids);
  SimulatedMachine& get_machine(NodeId id) { return *node_machines_[id.value]; }
  FakeNode& get_node(NodeId id) { return *nodes_[id.value]; }
  bool is_up(NodeId id) { return get_map()->get_liveness(id).is_up; }
  bool is_slow(NodeId id) { return get_map()->get_liveness(id).is_slow; }
  // Runs for `duration`, and returns the ids of the nodes that were down at any time.
  std::set<uint32_t> collect_down_nodes(Duration duration);
  // The same for the nodes that were slow. Fails the test if any node is down.
  std::set<uint32_t> collect_slow_nodes(Duration duration);

  // Returns the simulated time until `condition` held. Fails the test after `timeout`.
  Duration wait_until(const std::function<bool()>& condition, Duration timeout = 30s);

  // Returns a request that makes the current replica set the next activation of kPg.
  ActivatePgRequest make_activation(Sequence start_after = 0);
  // Commits make_activation(), and returns the node ids of the members.
  std::vector<NodeId> activate_pg(Sequence start_after = 0);

  template <typename Request>
  Result<typename Request::Reply> call_leader(Request request, Role role = Role::Admin) {
    return simulation_.wait_for(connections_.at(role)->call_leader(std::move(request), {}))
        .map([](const auto& reply) { return reply.body; });
  }

  bool has_zones_;
  Simulation simulation_;
  MonitorOptions options_;
  std::vector<Address> monitor_addresses_;
  std::vector<SimulatedMachine*> monitor_machines_;
  std::vector<SimulatedMachine*> node_machines_;
  // Each is valid while its machine runs.
  std::array<Monitor*, kMonitorCount> monitors_{};
  std::vector<FakeNode*> nodes_;
  std::map<Role, SimulatedProcess*> callers_;
  std::map<Role, LeaderConnection*> connections_;
  uint64_t last_unique_number_ = 0;
};

}  // namespace reckon
