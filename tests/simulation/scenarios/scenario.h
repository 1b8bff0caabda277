#pragma once

#include <gtest/gtest.h>

#include <source_location>

#include "common/event_counter.h"
#include "simulation/checks/checked_cluster.h"
#include "simulation/scenarios/frame_holds.h"

namespace reckon::simulation {

using Nodes = std::vector<std::reference_wrapper<SimulatedNode>>;
using MutateFuture = Future<Result<MutateRequest::Reply>>;

// Scripts one interleaving in a pool of one pg. The nodes `a` to `f` are in the pg's placement
// order, so the replica set starts as {a, b, c} and `d` is the first substitute. Requests go to one
// chosen node and are never retried. After the test, all faults end and the cluster must converge.
class Scenario : public testing::Test {
 protected:
  using Location = std::source_location;

  explicit Scenario(void (*change_options)(ClusterOptions&) = [](ClusterOptions&) {});
  void TearDown() override;

  // Each has a new request id.
  Mutation make_put(const std::string& key, const std::string& value);
  Mutation make_put_if_absent(const std::string& key, const std::string& value);
  Mutation make_delete(const std::string& key);

  MutateFuture start_mutation(SimulatedNode& node, const Mutation& mutation);
  // These return "applied", "condition_failed", "not_found" or the name of an error.
  std::string wait_for_outcome(const MutateFuture& reply);
  std::string run_mutation(SimulatedNode& node, const Mutation& mutation);
  // Expects that the put is applied.
  void put_value(SimulatedNode& primary, const std::string& key, const std::string& value);
  // Leaves a durable, unacknowledged entry that only `primary` has.
  void put_unreplicated_value(SimulatedNode& primary, const std::string& key,
                              const std::string& value);
  // Has `primary` store the current version of `stored_key` again, under a new sequence number.
  void rewrite_record(SimulatedNode& primary, const std::string& stored_key);
  // Returns the value, "not_found" or the name of an error.
  std::string read_value(SimulatedNode& node, const std::string& key);

  static PgHost& get_pg_host(const SimulatedNode& node) {
    return const_cast<PgHost&>(*node.get_storage_node()->get_pg_host());
  }

  static void crash_nodes(const Nodes& nodes, CrashMode mode = CrashMode::Kill);
  static void wipe_nodes(const Nodes& nodes);
  static void start_nodes(const Nodes& nodes);
  void change_nodes(NodeAction action, const Nodes& nodes);
  // Clients can still reach `node`.
  void isolate_from_servers(const SimulatedNode& node);

  // These throw, which fails the test, if the state is not reached in a simulated minute.
  void wait_until(const std::function<bool()>& condition, Location location = Location::current());
  void wait_for_frame(const FrameHold& hold, Location location = Location::current());
  // Waits until the running processes of `members` have started an activation.
  void wait_for_activation(const Nodes& members, Location location = Location::current());
  // Waits for the next holder update with a comparison, without which no purge floor rises.
  void wait_for_comparison_report(Location location = Location::current());
  void wait_for_convergence(Location location = Location::current());

  const PgRecord& get_record() const { return *cluster.find_pg_record(pg); }
  // Returns whether the record's latest activation consists of the running processes of `members`.
  bool is_recorded(const Nodes& members) const;
  const ReplicaState& get_replica(const SimulatedNode& node) const;
  // Returns the sequence number of the committed version or tombstone, or 0.
  Sequence get_stored_version(const SimulatedNode& node, const std::string& key) const;
  // Returns how often RECKON_COUNT_EVENT(`name`) has run since the cluster first converged.
  uint64_t count_events(const std::string& name);

  CheckedCluster cluster;
  const PgId pg = cluster.locate_key("key");
  FrameHolds holds{cluster.get_network()};
  SimulatedNode& a = get_ranked_node(0);
  SimulatedNode& b = get_ranked_node(1);
  SimulatedNode& c = get_ranked_node(2);
  SimulatedNode& d = get_ranked_node(3);
  SimulatedNode& e = get_ranked_node(4);
  SimulatedNode& f = get_ranked_node(5);

 private:
  SimulatedNode& get_ranked_node(size_t rank);

  // Uses a new process, which has no connection from before a power loss of `node`.
  template <typename Request>
  auto call_node(const SimulatedNode& node, const Request& request) {
    SimulatedProcess& client =
        cluster.add_machine("script").start_process(make_test_key(Role::Client));
    return client.get_messenger().call(node.get_destination(), request, {30s});
  }

  RequestId last_request_id_{.client_id = 1};
  std::map<std::string, uint64_t> initial_event_counts_ = get_event_counts();
};

}  // namespace reckon::simulation
