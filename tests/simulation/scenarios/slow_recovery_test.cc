#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

// The largest page takes about 10 s, which is twice `transfer_timeout`.
class SlowLinkRecovery : public Scenario {
 protected:
  SlowLinkRecovery()
      : Scenario([](ClusterOptions& options) {
          options.network.tcp.emplace();
          options.node_links = {options.node_count,
                                {.bytes_per_second = 200e3, .max_queue_delay = 50ms}};
        }) {}
};

TEST_F(SlowLinkRecovery, CopiesPagesThatTakeLongerThanTheTimeout) {
  for (int index = 0; index < 200; ++index) {
    put_value(a, std::to_string(index), std::string(10 * kKiB, 'x'));
  }
  change_nodes(NodeAction::Drain, {c});
  wait_until([&] { return get_stored_version(d, "0") > 0; });
}

// A page of the configured size holds one object and takes 1.2 s.
class HighLatencyRecovery : public Scenario {
 protected:
  HighLatencyRecovery()
      : Scenario([](ClusterOptions& options) {
          options.network.bulk_latency = 300ms;
          options.node.pg.idle_copy_page_bytes = kKiB;
          options.node.pg.recovery_concurrency = 1;
        }) {}
};

TEST_F(HighLatencyRecovery, EnlargesItsPages) {
  for (int index = 0; index < 600; ++index) put_value(a, std::to_string(index), "value");
  change_nodes(NodeAction::Drain, {c});
  wait_until([&] { return get_stored_version(d, "0") > 0; });
}

TEST(SlowLinkRecoveryOfManyPgs, DelaysNoLargePut) {
  ClusterOptions options{
      .node_count = 3, .rack_count = 3, .pool = {.name = "default", .pg_count = 32}};
  options.network.tcp.emplace();
  options.node_links = {options.node_count, {.max_queue_delay = 100ms}};
  CheckedCluster cluster(1, options);
  SimulatedClient& client = cluster.add_client();
  const auto put_object = [&](const std::string& key) {
    return cluster.wait_for(cluster.get_history().put_object(client, {key}, 128 * kKiB));
  };
  for (int index = 0; index < 64; ++index) ASSERT_TRUE(put_object(std::to_string(index)));
  SimulatedNode& node = cluster.get_node(cluster.get_replica_set(cluster.locate_key("key")).back());
  node.crash();
  node.wipe_disk();
  node.get_machine().get_link()->get_options().bytes_per_second = 500e3;
  node.start();
  cluster.run_for(2s);
  for (int count = 0; count < 4; ++count) {
    const Duration start_time = cluster.get_time();
    ASSERT_TRUE(put_object("key"));
    ASSERT_LE((cluster.get_time() - start_time) / 1ms, 5000);
  }
  ASSERT_LT(node.get_store()->get_statistics().copied_bytes, 64 * (128 * kKiB));
  cluster.wait_until(check_convergence);
}

}  // namespace
}  // namespace reckon::simulation
