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

}  // namespace
}  // namespace reckon
