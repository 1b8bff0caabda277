#include "node/stall_meter.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

class StallMeterTest : public testing::Test {
 protected:
  SimulatedProcess& start_process() {
    SimulatedMachine& machine = simulation.add_machine("node");
    machine.set_cpu(std::make_shared<SimulatedCpu>(simulation, SimulatedCpuOptions{}));
    return machine.start_process();
  }

  CpuReport build_report() { return meter.build_report(++traffic_count, /*is_slow=*/false); }

  // Returns the report after `count` pauses, each followed by as long a run.
  CpuReport run_pauses(Duration duration, int count) {
    for (int index = 0; index < count; ++index) {
      build_report();
      process.pause();
      simulation.run_for(duration);
      process.resume();
      simulation.run_for(duration);
    }
    return build_report();
  }

  Simulation simulation;
  SimulatedProcess& process = start_process();
  StallMeter meter{process};
  uint64_t traffic_count = 0;
};

TEST_F(StallMeterTest, MeasuresTheShareOfLongPauses) {
  EXPECT_NEAR(run_pauses(47ms, 50).stalled_percent, 45, 8);
}

TEST_F(StallMeterTest, MeasuresPausesWithThePeriodOfACpuQuota) {
  simulation.run_for(30ms);
  EXPECT_NEAR(run_pauses(50ms, 40).stalled_percent, 45, 8);
}

TEST_F(StallMeterTest, LightTrafficWithoutStallsAddsNoSamples) {
  const auto measure_cpu_time = [&](uint64_t traffic_increment) {
    const Duration start_cpu_time = process.get_cpu_time();
    for (int index = 0; index < 100; ++index) {
      meter.build_report(traffic_count += traffic_increment, /*is_slow=*/false);
      simulation.run_for(100ms);
    }
    return process.get_cpu_time() - start_cpu_time;
  };
  const Duration idle_cpu_time = measure_cpu_time(0);
  ASSERT_GT(idle_cpu_time, 0s);
  EXPECT_LT(measure_cpu_time(1), 2 * idle_cpu_time);
}

TEST_F(StallMeterTest, IgnoresShortPauses) { EXPECT_EQ(run_pauses(4ms, 500).stalled_percent, 0); }

TEST_F(StallMeterTest, OnePauseHasALimitedEffect) {
  run_pauses(1ms, 100);
  process.pause();
  simulation.run_for(3s);
  process.resume();
  simulation.run_for(1ms);
  EXPECT_EQ(build_report().stalled_percent, 12);
}

TEST_F(StallMeterTest, OwnWorkIsNoStall) {
  for (int index = 0; index < 60; ++index) {
    build_report();
    process.defer([this] { process.get_event_loop()->charge_cost(30ms); });
    simulation.run_for(53ms);
  }
  EXPECT_EQ(build_report().stalled_percent, 0);
  EXPECT_GT(build_report().busy_percent, 20);
}

TEST_F(StallMeterTest, TrafficEndsWhenItsCounterStops) {
  EXPECT_TRUE(build_report().has_traffic);
  simulation.run_for(6s);
  EXPECT_FALSE(meter.build_report(traffic_count, /*is_slow=*/false).has_traffic);
}

}  // namespace
}  // namespace reckon
