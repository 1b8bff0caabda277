#include <gmock/gmock.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

class SimulatedProcessTest : public testing::Test {
 protected:
  Simulation simulation_;
  SimulatedMachine& machine_ = simulation_.add_machine("machine");
  SimulatedProcess& process_ = machine_.start_process();
};

TEST_F(SimulatedProcessTest, FiresTimersInOrderOfDeadlineThenCreation) {
  std::vector<int> order;
  process_.start_timer(2ms, [&] { order.push_back(3); });
  process_.start_timer(1ms, [&] { order.push_back(1); });
  process_.cancel_timer(process_.start_timer(1ms, [&] { order.push_back(-1); }));
  process_.start_timer(1ms, [&] { order.push_back(2); });
  process_.defer([&] { order.push_back(0); });
  simulation_.run_for(1s);
  EXPECT_THAT(order, testing::ElementsAre(0, 1, 2, 3));
}

TEST_F(SimulatedProcessTest, TimersFollowDriftingClock) {
  machine_.get_clock().set_drift(0.25);
  bool has_fired = false;
  process_.start_timer(10s, [&] { has_fired = true; });
  ASSERT_TRUE(simulation_.run_until([&] { return has_fired; }));
  EXPECT_EQ(simulation_.get_time(), 8s);
}

TEST_F(SimulatedProcessTest, PauseDelaysTimersButNotClock) {
  const MonotonicTime start_time = process_.get_time();
  std::optional<Duration> elapsed;
  process_.start_timer(1ms, [&] { elapsed = process_.get_time() - start_time; });
  process_.pause();
  simulation_.run_for(5s);
  EXPECT_FALSE(elapsed);
  process_.resume();
  simulation_.run_for(1ms);
  EXPECT_GE(elapsed, 5s);
}

TEST_F(SimulatedProcessTest, CrashReleasesObjectsAndCallbacks) {
  const auto token = std::make_shared<int>();
  process_.create_object<std::shared_ptr<int>>(token);
  process_.start_timer(1ms, [token] { ++*token; });
  process_.run_in_background([token] { ++*token; }, [token] { ++*token; });
  machine_.crash();
  EXPECT_EQ(token.use_count(), 1);
  simulation_.run_for(1s);
  EXPECT_EQ(*token, 0);
}

TEST_F(SimulatedProcessTest, RunsNoCallbackAfterStopWithError) {
  process_.defer([&] { process_.stop_with_error({ErrorCode::IoError, "sync failed"}); });
  process_.defer([] { FAIL(); });
  simulation_.run_for(1s);
  EXPECT_FALSE(machine_.is_running());
  EXPECT_EQ(process_.get_stop_error().value().message, "sync failed");
}

}  // namespace
}  // namespace reckon
