// Monitors that lack commits which the storage nodes have acted on.

#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

// These faults exceed the fault model, so the cluster has no checkers.
class LostCommits : public testing::Test {
 protected:
  LostCommits() {
    cluster.start();
    cluster.run_for(3s);
  }

  // Returns the only pg of a new pool, which has one object.
  PgId create_written_pool() {
    const CreatePoolRequest creation{.name = "new", .pg_count = 1};
    const PgId pg{cluster.wait_for(cluster.call_admin(creation)).value().id, 0};
    EXPECT_TRUE(cluster.wait_for(history.put_object(cluster.add_client(), {"key", "new"})));
    cluster.run_for(3s);
    return pg;
  }

  size_t count_copies(PgId pg) {
    return std::ranges::count_if(cluster.get_nodes(), [&](const SimulatedNode& node) {
      return std::ranges::count(node.get_store()->list_pgs(), pg) > 0;
    });
  }

  void stop_servers() {
    for (SimulatedServer* const server : cluster.get_servers()) server->crash();
  }

  void start_nodes() {
    for (SimulatedNode& node : cluster.get_nodes()) node.start();
  }

  ClusterStatus get_status() {
    return cluster.wait_for(cluster.call_admin(GetStatusRequest{})).value();
  }

  // Only monitor 2 keeps its disk, which predates the returned pg. The nodes are stopped.
  PgId destroy_current_monitors() {
    monitors[2].crash();
    const PgId pg = create_written_pool();
    stop_servers();
    monitors[0].wipe_disk();
    monitors[1].wipe_disk();
    for (SimulatedMonitor& monitor : monitors) monitor.start();
    cluster.run_for(3s);
    return pg;
  }

  Result<DeclareMonitorLostRequest::Reply> declare_lost(Role role,
                                                        DeclareMonitorLostRequest request) {
    SimulatedProcess& command = cluster.add_machine("operator").start_process(make_test_key(role));
    return cluster.wait_for(
        command.get_messenger().call(monitors[2].get_destination(), request, {}));
  }

  SimulatedCluster cluster{1, {}};
  History history{cluster};
  std::deque<SimulatedMonitor>& monitors = cluster.get_monitors();
};

TEST_F(LostCommits, NodesKeepAPoolWhoseCreationWasGivenUp) {
  const PgId pg = destroy_current_monitors();
  for (const uint32_t id : {0, 1}) ASSERT_TRUE(declare_lost(Role::Admin, {{id}}));
  cluster.run_for(5s);
  start_nodes();
  cluster.run_for(30s);
  EXPECT_EQ(count_copies(pg), 3);
  EXPECT_EQ(get_status().health, Health::Degraded);
  EXPECT_THAT(get_status().warnings, Contains(HasSubstr("keep data of pool ids [2]")));
}

TEST_F(LostCommits, NodeFreesAPoolThatWasDeletedBeforeAnEpochJump) {
  const PgId pg = create_written_pool();
  SimulatedNode& node = cluster.get_node(cluster.get_replica_set(pg).front());
  node.crash();
  cluster.run_for(3s);
  ASSERT_TRUE(
      cluster.wait_for(cluster.call_admin(DeletePoolRequest{pg.pool, /*deletes_objects=*/true})));
  monitors[0].crash();
  monitors[1].crash();
  monitors[1].start();
  cluster.run_for(10s);
  ASSERT_FALSE(cluster.get_latest_map()->get_settings().skipped_pool_ids.empty());
  node.start();
  cluster.run_for(10s);
  EXPECT_EQ(count_copies(pg), 0);
}

}  // namespace
}  // namespace reckon::simulation
