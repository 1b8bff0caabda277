#include "client/retry_schedule.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

TEST(RetrySchedule, DoubledTimeoutIsLimitedToThatOfTheOperation) {
  Simulation simulation;
  SimulatedProcess& process = simulation.add_machine("client").start_process();
  const ClientContext context(process, process.get_messenger(), {});
  const RetrySchedule schedule(context, 10s);
  EXPECT_EQ(schedule.double_timeout(2s), 4s);
  EXPECT_EQ(schedule.double_timeout(8s), 10s);
  EXPECT_EQ(schedule.double_timeout(20s), 20s);

  const RetrySchedule longest_schedule(context, Duration::max());
  Duration timeout = 2s;
  for (int count = 0; count < 100; ++count) timeout = longest_schedule.double_timeout(timeout);
  EXPECT_EQ(timeout, std::chrono::years(1));
}

}  // namespace
}  // namespace reckon
