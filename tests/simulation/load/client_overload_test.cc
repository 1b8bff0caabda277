// Independent clients on clusters whose CPUs are slowed, so that few operations overload them.

#include <gtest/gtest.h>

#include "simulation/load/open_loop_load.h"
#include "unit/known_bug.h"

namespace reckon::simulation {
namespace {

constexpr RoleCpuOptions kSlowCpu{.machines_per_cpu = 1, .cpu = {.slowdown = 50}};

ClusterOptions make_options(uint32_t node_count, RoleCpuOptions client_cpus = {}) {
  return {.node_count = node_count,
          .pool = {.name = "default", .pg_count = 512},
          .monitor_cpus = {.machines_per_cpu = 1, .cpu = {.slowdown = 10}},
          .node_cpus = kSlowCpu,
          .client_cpus = client_cpus,
          .store = kLoadStoreOptions};
}

class ClientOverloadTest : public testing::Test {
 protected:
  void start_cluster(const ClusterOptions& options, size_t client_count,
                     double write_fraction = 0.1) {
    cluster.emplace(/*seed=*/1, options).start();
    ASSERT_TRUE(measure_convergence_time(*cluster, 2min));
    initial_epoch_ = cluster->get_latest_map()->get_epoch();
    load.emplace(*cluster, client_count, write_fraction);
  }

  void TearDown() override {
    if (!load) return;
    EXPECT_LE(load->get_sends_per_success(), max_sends_per_success);
    EXPECT_EQ(cluster->get_latest_map()->get_epoch().value, initial_epoch_.value)
        << "a node was marked down";
    std::cout << "sends_per_success=" << load->get_sends_per_success() << '\n';
    for (Duration time = 0s; time + 5s <= load->get_time(); time += 5s) {
      std::cout << time / 1s << " s: " << load->summarize_interval(time, time + 5s) << '\n';
    }
  }

  std::optional<SimulatedCluster> cluster;
  std::optional<OpenLoopLoad> load;
  double max_sends_per_success = 1.2;

 private:
  Epoch initial_epoch_;
};

// At first, the handshakes alone need twice the nodes' CPU time.
TEST_F(ClientOverloadTest, ClientsThatStartAtOnceHaveNoFailure) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(make_options(12), 300));
  load->run_at_rate(1600, 25s);
  load->finish_operations();
  EXPECT_EQ(load->summarize_interval(0s, 25s).failure_count, 0);
  EXPECT_TRUE(load->summarize_interval(15s, 25s).meets_steady_slo());
}

TEST_F(ClientOverloadTest, ClientsThatAreCutOffForFiveSecondsHaveNoFailure) {
  ClusterOptions options = make_options(12);
  options.network.retransmit_timeout = 4s;
  ASSERT_NO_FATAL_FAILURE(start_cluster(options, 300));
  load->run_at_rate(600, 20s);
  for (const SimulatedClient& client : cluster->get_clients()) {
    cluster->get_network().isolate_machine(client.get_machine());
  }
  load->run_at_rate(600, 5s);
  cluster->get_network().heal_partitions();
  load->run_at_rate(600, 20s);
  load->finish_operations();
  EXPECT_EQ(load->summarize_interval(0s, 45s).failure_count, 0);
  EXPECT_TRUE(load->summarize_interval(35s, 45s).meets_steady_slo());
}

// The shared core carries the rate, but not the repetitions and handshakes after the cut-off too.
TEST_F(ClientOverloadTest, BusyClientsThatAreCutOffForFiveSecondsHaveNoFailure) {
  constexpr double kRate = 2100;
  ClusterOptions options = make_options(12, {.machines_per_cpu = 300, .cpu = {.slowdown = 10}});
  options.network.retransmit_timeout = 4s;
  ASSERT_NO_FATAL_FAILURE(start_cluster(options, 300));
  load->run_at_rate(600, 3s);
  load->run_at_rate(kRate, 5s);
  for (const SimulatedClient& client : cluster->get_clients()) {
    cluster->get_network().isolate_machine(client.get_machine());
  }
  load->run_at_rate(kRate, 5s);
  cluster->get_network().heal_partitions();
  load->run_at_rate(kRate, 10s);
  load->finish_operations();
  EXPECT_TRUE(load->summarize_interval(4s, 7s).meets_steady_slo());
  expect_known_bug("SVC-5", [&] { EXPECT_EQ(load->summarize_interval(0s, 23s).failure_count, 0); });
}

// The shared core can send and receive 1,000 operations a second, or make 130 handshakes.
TEST_F(ClientOverloadTest, ClientsWithTooLittleCpuReachTheRateThatItAllows) {
  ASSERT_NO_FATAL_FAILURE(
      start_cluster(make_options(12, {.machines_per_cpu = 200, .cpu = {.slowdown = 25}}), 200));
  load->run_at_rate(1600, 50s);
  load->finish_operations();
  EXPECT_GE(load->summarize_interval(35s, 50s).successes_per_second, 800);
}

// The clients need about two thirds of their shared core, and for 5 s they get a quarter.
TEST_F(ClientOverloadTest, ShortLivedClientsRecoverFromAShortageOfCpu) {
  ClusterOptions options =
      make_options(12, {.machines_per_cpu = UINT32_MAX, .cpu = {.slowdown = 17}});
  options.monitor_count = 5;
  options.monitor_cpus = options.node_cpus = {};
  // A client sends two requests to start, and then has five operations.
  max_sends_per_success = 1.55;
  ASSERT_NO_FATAL_FAILURE(start_cluster(options, 200));
  load->start_replacing_clients(3s);
  load->run_at_rate(50, 5s);
  load->run_at_rate(320, 10s);
  double& slowdown = cluster->get_clients().front().get_machine().get_cpu()->get_options().slowdown;
  slowdown *= 4;
  load->run_at_rate(320, 5s);
  slowdown /= 4;
  load->run_at_rate(320, 20s);
  load->finish_operations();
  EXPECT_EQ(load->summarize_interval(20s, 40s).failure_count, 0);
  EXPECT_TRUE(load->summarize_interval(32s, 40s).meets_flap_slo());
}

TEST_F(ClientOverloadTest, KeyWithinItsShareMeetsTheSloWhileAnotherSaturatesTheCluster) {
  ClusterOptions options = make_options(3);
  options.node_cpus.cpu = {.slowdown = 10, .handshake_cost = 0s};
  ASSERT_NO_FATAL_FAILURE(start_cluster(options, 600));
  OpenLoopLoad light_load(*cluster, 5, 0.1, Role::Admin);
  for (Duration time = 0s; time < 8s; time += 4ms) {
    cluster->schedule_event(time, [&] { light_load.start_operation(); });
  }
  const double rate = load->measure_closed_loop_rate(100, 3s);
  load->run_at_rate(2 * rate, 5s);
  load->finish_operations();
  EXPECT_GE(load->summarize_interval(3s, 8s).successes_per_second, 0.8 * rate);
  const LoadSummary summary = light_load.summarize_interval(5s, 8s);
  std::cout << "light key: " << summary << '\n';
  EXPECT_TRUE(summary.meets_steady_slo());
}

struct OverloadCase {
  std::string name;
  uint32_t node_count = 0;
  size_t client_count = 0;
  double write_fraction = 0;
  double load_factor = 2;
};

class SustainedOverloadTest : public ClientOverloadTest,
                              public testing::WithParamInterface<OverloadCase> {};

TEST_P(SustainedOverloadTest, KeepsItsGoodputAndRecoversWithinOneTimeoutPlusTwoSeconds) {
  const OverloadCase& overload = GetParam();
  ASSERT_NO_FATAL_FAILURE(start_cluster(make_options(overload.node_count), overload.client_count,
                                        overload.write_fraction));
  for (const SimulatedNode& node : cluster->get_nodes())
    node.get_machine().get_cpu()->get_options().handshake_cost = 0s;
  const size_t operation_count = 32 * overload.node_count;
  load->measure_closed_loop_rate(operation_count, 5s);
  const double rate = load->measure_closed_loop_rate(operation_count, 5s);
  load->run_at_rate(overload.load_factor * rate, 20s);
  load->run_at_rate(rate / 3, 17s);
  load->finish_operations();
  EXPECT_GE(load->summarize_interval(10s, 30s).successes_per_second, 0.8 * rate);
  for (Duration time = 12s; time < 30s; time += 1s) {
    EXPECT_GE(load->summarize_interval(time, time + 1s).successes_per_second, 0.6 * rate)
        << "second " << time / 1s;
  }
  EXPECT_TRUE(load->summarize_interval(42s, 47s).meets_steady_slo());
}

INSTANTIATE_TEST_SUITE_P(
    , SustainedOverloadTest,
    testing::Values(
        OverloadCase{"FewBusyClients", 6, 4, 0.1},
        // A client uses a node about once in 2 s, so it has no current statistics about any.
        OverloadCase{"ManyQuietClients", 12, 750, 0.1}, OverloadCase{"OnlyPuts", 6, 50, 1},
        OverloadCase{"TenTimesTheLoad", 3, 50, 0.1, 10}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace reckon::simulation
