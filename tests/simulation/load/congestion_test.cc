// Independent clients on links with a finite packet rate, byte rate and queue.

#include <gtest/gtest.h>

#include "simulation/load/scaled_setup.h"
#include "unit/known_bug.h"

namespace reckon::simulation {
namespace {

constexpr Duration kRecoveryTime = kDefaultTimeout + 2s;

class CongestionTest : public testing::Test {
 protected:
  OpenLoopLoad& start_run(const ScaledSetup& setup, bool has_flapping_rack = true) {
    run.emplace(setup);
    if (has_flapping_rack)
      run->get_cluster().schedule_event(3s, [this] { run->start_flapping_rack(); });
    return run->get_load();
  }

  void TearDown() override {
    EXPECT_EQ(run->get_counters().back().marked_down_count, 0);
    if (HasFailure()) run->print_table(std::cout, 1s);
  }

  std::optional<ScaledRun> run;
};

struct SetupCase {
  std::string name;
  ScaledSetup setup;
  // Both are multiples of the capacity.
  double load = 0;
  double min_goodput = 0;
};

std::string get_case_name(const testing::TestParamInfo<SetupCase>& info) { return info.param.name; }

class CongestedLinks : public CongestionTest, public testing::WithParamInterface<SetupCase> {};

TEST_P(CongestedLinks, KeepTheirGoodputAndRecoverWithinOneTimeoutPlusTwoSeconds) {
  const auto& [name, setup, load_factor, min_goodput] = GetParam();
  constexpr Duration kOverloadEnd = 25s;
  OpenLoopLoad& load = start_run(setup);
  load.run_at_rate(load_factor * setup.capacity, 15s);
  while (load.get_time() < kOverloadEnd) {
    load.run_at_rate(load_factor * setup.capacity, 5s);
    ASSERT_GE(load.summarize_interval(load.get_time() - 5s, load.get_time()).successes_per_second,
              min_goodput * setup.capacity);
  }
  load.run_at_rate(setup.normal_rate, kRecoveryTime + 10s);
  const Duration end_time = load.get_time();
  load.finish_operations();
  const LoadSummary summary = load.summarize_interval(kOverloadEnd + kRecoveryTime, end_time);
  EXPECT_TRUE(summary.meets_flap_slo() && summary.failure_count == 0) << summary;
}

INSTANTIATE_TEST_SUITE_P(
    , CongestedLinks,
    testing::Values(SetupCase{"QuietClientsAtTwiceTheCapacity", kSetupA, 2, 100. / 120},
                    SetupCase{"QuietClientsAtThreeTimesTheCapacity", kSetupA, 3, 100. / 120},
                    SetupCase{"BusyClientsAtThreeTimesTheCapacity", kSetupF, 3, 500. / 800}),
    get_case_name);

class NormalLoad : public CongestionTest, public testing::WithParamInterface<SetupCase> {};

TEST_P(NormalLoad, MeetsTheFlapSloAndSurvivesACutOffOfAllClients) {
  const ScaledSetup& setup = GetParam().setup;
  OpenLoopLoad& load = start_run(setup);
  load.run_at_rate(setup.normal_rate, 27s);
  run->run_with_clients_cut_off(setup.normal_rate, 5s);
  load.run_at_rate(setup.normal_rate, 20s);
  load.finish_operations();
  EXPECT_EQ(load.summarize_interval(0s, 52s).failure_count, 0);
  for (const LoadSummary& summary :
       {load.summarize_interval(15s, 25s), load.summarize_interval(42s, 52s)}) {
    EXPECT_TRUE(summary.meets_flap_slo()) << summary;
  }
}

INSTANTIATE_TEST_SUITE_P(, NormalLoad,
                         testing::Values(SetupCase{"QuietClients", kSetupA},
                                         SetupCase{"BusyClients", kSetupF}),
                         get_case_name);

// The backlog takes most of the time that the oldest operations have left.
TEST(CutOffAtTwiceTheNormalLoad, OperationsThatWereSentDuringItPrecedeTheBacklog) {
  constexpr double kRate = 2 * kSetupF.normal_rate;
  ScaledRun run(kSetupF);
  OpenLoopLoad& load = run.get_load();
  load.run_at_rate(kRate, 5s);
  run.run_with_clients_cut_off(kRate, 5s);
  load.run_at_rate(kRate, 6s);
  load.finish_operations();
  const LoadSummary summary = load.summarize_interval(0s, 16s);
  EXPECT_EQ(summary.failure_count, 0);
  EXPECT_LT(summary.p999, kDefaultTimeout - 1s) << summary;
}

// The backlog overflows the queue, but no reply shows a delay.
TEST_F(CongestionTest, CutOffBeforeAShortQueueCausesNoCollapse) {
  ScaledSetup setup = kSetupA;
  setup.client_count = 600;
  setup.mean_client_lifetime = 0s;
  setup.max_queue_delay = 20ms;
  OpenLoopLoad& load = start_run(setup, /*has_flapping_rack=*/false);
  load.run_at_rate(setup.capacity, 10s);
  run->run_with_clients_cut_off(setup.capacity, 5s);
  load.run_at_rate(setup.capacity, 7s);
  load.finish_operations();
  const LoadSummary summary = load.summarize_interval(0s, 22s);
  EXPECT_LT(summary.failure_count, summary.operation_count / 1000);
}

// The slow machine's link carries its share of the writes, but not of the reads as well.
TEST_F(CongestionTest, OneSlowMachineFailsNoOperation) {
  ScaledSetup setup = kSetupA;
  setup.slow_link_factor = 0.17;
  OpenLoopLoad& load = start_run(setup);
  load.run_at_rate(setup.normal_rate, 30s);
  load.finish_operations();
  EXPECT_EQ(load.summarize_interval(0s, 30s).failure_count, 0);
  EXPECT_TRUE(load.summarize_interval(15s, 30s).meets_flap_slo());
  EXPECT_LE(load.get_sends_per_success(), 1.2);
}

// The link carries what its ten clients offer, but its queue holds only ten packets.
TEST_F(CongestionTest, ClientMachineWithAFullShortQueueKeepsItsGoodput) {
  constexpr double kMachineRate = 200;
  ScaledSetup setup = kSetupF;
  setup.client_count = 10 * setup.rack_count;
  setup.mean_client_lifetime = 0s;
  setup.normal_rate = kMachineRate * setup.rack_count;
  setup.capacity = 4 * setup.normal_rate;
  setup.max_queue_delay = 50ms;
  OpenLoopLoad& load = start_run(setup);
  load.run_at_rate(setup.normal_rate, 5s);
  SimulatedMachine& machine = run->get_cluster().get_clients().front().get_machine();
  machine.get_link()->get_options().packets_per_second = kMachineRate;
  load.run_at_rate(setup.normal_rate, 25s);
  load.finish_operations();
  const size_t failure_count = load.summarize_interval(0s, 30s).failure_count;
  std::cout << "failure_count=" << failure_count << '\n';
  EXPECT_LT(failure_count, 0.15 * kMachineRate * 25);
}

constexpr size_t kLargeObjectSize = 1000 * kKiB;
// The storage machines together send this many large objects a second.
constexpr double kLargeObjectCapacity = 150;

ScaledSetup make_large_object_setup(size_t client_count, double write_fraction) {
  ScaledSetup setup = kSetupA;
  setup.client_count = client_count;
  setup.mean_client_lifetime = 0s;
  // Bytes are the limit, not packets.
  setup.capacity = setup.real_capacity;
  setup.bytes_per_second = kLargeObjectCapacity * kLargeObjectSize / setup.rack_count;
  setup.write_fraction = write_fraction;
  setup.preloaded_key_count = 150;
  setup.object_size = kLargeObjectSize;
  return setup;
}

TEST_F(CongestionTest, LargeReadsAtTwiceTheCapacityKeepTheirGoodput) {
  OpenLoopLoad& load = start_run(make_large_object_setup(60, 0), /*has_flapping_rack=*/false);
  load.run_at_rate(2 * kLargeObjectCapacity, 25s);
  EXPECT_GE(load.summarize_interval(15s, 25s).successes_per_second, 0.8 * kLargeObjectCapacity);
}

struct ClosedLoopCase {
  std::string name;
  ScaledSetup setup;
  size_t operation_count = 0;
};

class ClosedLoop : public CongestionTest, public testing::WithParamInterface<ClosedLoopCase> {};

TEST_P(ClosedLoop, WhoseMeanLatencyIsUnderHalfTheTimeoutHasNoFailure) {
  const auto& [name, setup, operation_count] = GetParam();
  OpenLoopLoad& load = start_run(setup, /*has_flapping_rack=*/false);
  const double rate = load.measure_closed_loop_rate(operation_count, 15s);
  load.finish_operations();
  EXPECT_LT(static_cast<double>(operation_count) / rate * 1s, kDefaultTimeout / 2);
  EXPECT_EQ(load.summarize_interval(0s, 16s).failure_count, 0);
}

TEST_F(CongestionTest, ClosedLoopOverManyClientsHasNoFailure) {
  constexpr size_t kOperationCount = 12'000;
  OpenLoopLoad& load = start_run(kSetupA, /*has_flapping_rack=*/false);
  const double rate = load.measure_closed_loop_rate(kOperationCount, 15s);
  load.finish_operations();
  EXPECT_LT(kOperationCount / rate * 1s, kDefaultTimeout / 2);
  EXPECT_EQ(load.summarize_interval(0s, 16s).failure_count, 0);
}

// Writes cannot avoid the slow machine, whose link stays full. Its late replies also shrink the
// window that a client uses for all machines.
TEST(SlowMachine, FailsNoOperationOfAClosedLoop) {
  constexpr size_t kOperationCount = 4000;
  ScaledSetup setup = kSetupA;
  setup.client_count = 150;
  setup.capacity = 1000;
  setup.slow_link_factor = 0.4;
  ScaledRun run(setup);
  OpenLoopLoad& load = run.get_load();
  const double rate = load.measure_closed_loop_rate(kOperationCount, 12s);
  load.finish_operations();
  EXPECT_LT(kOperationCount / rate * 1s, kDefaultTimeout / 2);
  expect_known_bug("SVC-4", [&] { EXPECT_EQ(load.summarize_interval(0s, 13s).failure_count, 0); });
}

TEST(SlowMachine, StaysUpInAnOverload) {
  ScaledSetup setup = kSetupA;
  setup.slow_link_factor = 0.15;
  ScaledRun run(setup);
  run.get_load().run_at_rate(2 * setup.capacity, 6s);
  run.get_load().finish_operations();
  expect_known_bug("SVC-7", [&] { EXPECT_EQ(run.get_counters().back().marked_down_count, 0); });
}

ScaledSetup make_single_client_setup() {
  ScaledSetup setup = kSetupA;
  setup.client_count = 1;
  setup.mean_client_lifetime = 0s;
  return setup;
}

// Each count is about 4 s of the work that the links can do.
INSTANTIATE_TEST_SUITE_P(
    , ClosedLoop,
    testing::Values(ClosedLoopCase{"OneNewClient", make_single_client_setup(), 6000},
                    ClosedLoopCase{"LargeGets", make_large_object_setup(1, 0), 75},
                    ClosedLoopCase{"LargePuts", make_large_object_setup(1, 1), 60}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace reckon::simulation
