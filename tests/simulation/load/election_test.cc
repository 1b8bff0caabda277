// Reads without leases, on cores that the monitors share with the storage nodes.

#include <gtest/gtest.h>

#include "simulation/load/open_loop_load.h"

namespace reckon::simulation {
namespace {

// Under leases, kRate takes four fifths of the cores' time. A confirmed read costs over twice as
// much, so the run queue of an election delays each heartbeat until its lease has expired.
class SharedCores : public testing::Test {
 protected:
  static constexpr double kRate = 5500;

  void SetUp() override {
    cluster_.start();
    ASSERT_TRUE(measure_convergence_time(cluster_, 1min));
    load_.emplace(cluster_, /*client_count=*/64).run_at_rate(kRate / 4, 4s);
    load_->run_at_rate(kRate / 2, 3s);
    load_->run_at_rate(kRate, 3s);
    ASSERT_TRUE(load_->summarize_interval(8s, 9s).meets_flap_slo());
  }

  SimulatedCluster cluster_{/*seed=*/1,
                            {.node_count = 60,
                             .rack_count = 15,
                             .pool = {.name = "default", .pg_count = 1024},
                             .shared_cpu = SimulatedCpuOptions{.core_count = 12,
                                                               .slowdown = 12,
                                                               .steal_fraction = 0.25,
                                                               .max_steal_duration = 10ms},
                             .store = kLoadStoreOptions}};
  std::optional<OpenLoopLoad> load_;
};

TEST_F(SharedCores, LeasesAndLatencyReturnAfterAnElection) {
  const Epoch epoch = cluster_.get_latest_map()->get_epoch();
  cluster_.find_leader()->crash();
  load_->run_at_rate(kRate, 7s);
  load_->finish_operations();
  EXPECT_EQ(load_->summarize_interval(10s, 17s).failure_count, 0);
  EXPECT_TRUE(load_->summarize_interval(15s, 17s).meets_flap_slo());
  EXPECT_EQ(cluster_.get_latest_map()->get_epoch(), epoch);
}

TEST_F(SharedCores, ReadsResumeWithoutAQuorum) {
  cluster_.get_monitors()[0].crash();
  cluster_.get_monitors()[1].crash();
  // The cores confirm about 2,000 operations a second, so the backlog takes about 5 s to drain.
  load_->run_at_rate(4200, 2s);
  load_->run_at_rate(1050, 8s);
  load_->finish_operations();
  EXPECT_TRUE(load_->summarize_interval(18s, 20s).meets_flap_slo());
}

}  // namespace
}  // namespace reckon::simulation
