#include "client/client_context.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

TEST(ClientContext, AnswerWithLowQueueDelayIsTimelyAlthoughItExceedsTheHedgeDelay) {
  Simulation simulation;
  SimulatedProcess& process = simulation.add_machine("client").start_process();
  ClientCoreOptions options;
  options.hedge_delay = 1ms;
  ClientContext context(process, process.get_messenger(), options);
  const MonotonicTime time = process.get_time();
  EXPECT_TRUE(context.record_answer(time - 20ms, time));
  EXPECT_FALSE(context.record_answer(time - options.read_target_delay, time));
}

TEST(ClientContext, QueuesAreWidespreadAboveTwelveNodesAndAQuarterOfTheCluster) {
  Simulation simulation;
  SimulatedProcess& process = simulation.add_machine("client").start_process();
  ClientContext context(process, process.get_messenger(), {});
  const auto has_widespread_queues = [&](uint32_t listed_count, size_t node_count,
                                         std::chrono::milliseconds link_delay) {
    std::vector<SlowNode> nodes(listed_count);
    for (uint32_t id = 0; id < listed_count; ++id) nodes[id] = {NodeId{id}, 1, link_delay};
    context.node_health.set_slow_nodes(nodes);
    return context.node_health.has_widespread_queues(node_count);
  };
  EXPECT_FALSE(has_widespread_queues(15, 60, 300ms));
  EXPECT_TRUE(has_widespread_queues(16, 60, 300ms));
  EXPECT_FALSE(has_widespread_queues(12, 16, 300ms));
  EXPECT_TRUE(has_widespread_queues(13, 16, 300ms));
  EXPECT_FALSE(has_widespread_queues(60, 60, 10ms));
}

}  // namespace
}  // namespace reckon
