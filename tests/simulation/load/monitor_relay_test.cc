// Monitors as the relays of many clients.

#include <gtest/gtest.h>

#include "rpc/relay_limiter.h"
#include "simulation/load/open_loop_load.h"

namespace reckon::simulation {
namespace {

constexpr uint32_t kMonitorCount = 5;
constexpr uint32_t kNodeCount = 30;

class MonitorRelay : public testing::Test {
 protected:
  explicit MonitorRelay(double slowdown = 1)
      : cluster_{/*seed=*/1,
                 {.monitor_count = kMonitorCount,
                  .node_count = kNodeCount,
                  .pool = {.name = "default", .pg_count = 64},
                  .monitor_cpus = {1, {.slowdown = slowdown}}}} {
    cluster_.start();
    EXPECT_TRUE(measure_convergence_time(cluster_, 1min));
  }

  // Has 200 clients send `rate` requests a second, through all monitors and to all nodes in turn.
  void run_attempts(int rate, Duration duration, const std::function<void()>& check_state = {}) {
    while (clients_.size() < 200) {
      clients_.push_back(&cluster_.add_machine(fmt::format("sender{}", clients_.size()))
                              .start_process(make_test_key(Role::Client)));
    }
    for (const Duration end_time = cluster_.get_time() + duration;
         cluster_.get_time() < end_time;) {
      for (int count = 0; count < rate / 1000; ++count) send_attempt();
      cluster_.run_for(1ms);
      if (check_state) check_state();
    }
  }

  void send_attempt() {
    SeededRandom& random = cluster_.get_random();
    const NodeId id{static_cast<uint32_t>(random.draw_integer(0, kNodeCount - 1))};
    const MapPointer map = cluster_.get_latest_map();
    const MonitorInfo& monitor = map->get_monitors()[attempt_count_++ % kMonitorCount];
    const ReadRequest read{.header = {map->get_stamp()},
                           .pool = map->get_pools()[0].id,
                           .key = make_object_key("key")};
    const ForwardRequest request{
        .node_id = id, .epoch = map->get_epoch(), .message = {ReadRequest::kType, encode(read)}};
    random.draw_element(clients_)->get_messenger().call_for_encoded_reply(
        {monitor.id, monitor.address}, request, {2s},
        [this, id](const Result<Bytes>& reply) { answer_counts_[id] += reply.has_value(); });
  }

  size_t count_answers() const {
    size_t total_count = 0;
    for (const auto& [id, count] : answer_counts_) total_count += count;
    return total_count;
  }

  std::map<NodeId, size_t> answer_counts_;
  SimulatedCluster cluster_;
  std::vector<SimulatedProcess*> clients_;
  size_t attempt_count_ = 0;
};

// The parameter is the slowdown of the monitors' cores. At 4, refusals alone saturate them.
class MonitorRelayLoad : public MonitorRelay, public testing::WithParamInterface<int> {
 protected:
  MonitorRelayLoad() : MonitorRelay(GetParam()) {}
};

TEST_P(MonitorRelayLoad, FortyThousandAttemptsASecondCostNoLeaseAndNoEpoch) {
  const Epoch epoch = cluster_.get_latest_map()->get_epoch();
  size_t missing_lease_count = 0;
  run_attempts(40'000, 3s, [&] {
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      missing_lease_count += !node.get_storage_node()->has_read_lease();
    }
  });
  EXPECT_EQ(missing_lease_count, 0);
  EXPECT_EQ(cluster_.get_latest_map()->get_epoch(), epoch);
  EXPECT_GT(count_answers(), attempt_count_ / 2 / GetParam() / GetParam());
}

INSTANTIATE_TEST_SUITE_P(, MonitorRelayLoad, testing::Values(1, 4));

TEST_F(MonitorRelay, ForwardsAtMostItsRate) {
  run_attempts(70'000, 1s);
  EXPECT_LT(count_answers(), 1.15 * kMonitorCount * RelayLimiter::kMaxCallsPerSecond);
}

TEST_F(MonitorRelay, CallsToUnreachableNodesLeaveTheBudgetToTheOthers) {
  for (SimulatedMonitor& monitor : cluster_.get_monitors()) {
    for (uint32_t id = 1; id < kNodeCount; ++id) {
      cluster_.get_network().block_port(monitor.get_machine(),
                                        cluster_.get_node(NodeId{id}).get_machine());
    }
  }
  run_attempts(6000, 4s);
  EXPECT_GT(answer_counts_[NodeId{0}], attempt_count_ / kNodeCount / 2);
}

}  // namespace
}  // namespace reckon::simulation
