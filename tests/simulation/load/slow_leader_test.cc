// A monitor leader whose machine loses most of its CPU time.

#include <gtest/gtest.h>

#include "common/event_counter.h"
#include "simulation/load/open_loop_load.h"

namespace reckon::simulation {
namespace {

class SlowLeader : public testing::Test {
 protected:
  static constexpr double kRate = 500;

  void SetUp() override {
    cluster_.start();
    ASSERT_TRUE(measure_convergence_time(cluster_, 1min));
    load_.emplace(cluster_, /*client_count=*/4).run_at_rate(kRate, 2s);
  }

  static void set_steal(const SimulatedMonitor& monitor, double fraction) {
    monitor.get_machine().get_cpu()->get_options().steal_fraction = fraction;
  }

  uint64_t count_elections() const {
    return get_event_counts()["paxos_leader_elected"] - initial_election_count_ - 1;
  }

  const uint64_t initial_election_count_ = get_event_counts()["paxos_leader_elected"];
  SimulatedCluster cluster_{/*seed=*/1,
                            {.pool = {.name = "default", .pg_count = 32},
                             .monitor_cpus = {1, {.max_steal_duration = 100ms}},
                             .store = kLoadStoreOptions}};
  std::optional<OpenLoopLoad> load_;
};

TEST_F(SlowLeader, HandsOverToTheFastestFollowerWithoutAnElectionTimeout) {
  const uint32_t leader_id = cluster_.find_leader()->get_options().id.value;
  set_steal(cluster_.get_monitors()[(leader_id + 1) % 3], 0.3);
  load_->run_at_rate(kRate, 10s);
  const Epoch epoch = cluster_.get_latest_map()->get_epoch();

  SimulatedMonitor* const leader = cluster_.find_leader();
  set_steal(*leader, 0.7);
  ASSERT_TRUE(cluster_.run_until([&] { return cluster_.find_leader() != leader; }, 3s));
  SimulatedMonitor* const successor = &cluster_.get_monitors()[(leader_id + 2) % 3];
  EXPECT_TRUE(cluster_.run_until([&] { return cluster_.find_leader() == successor; }, 250ms));
  load_->run_at_rate(kRate, 10s);
  EXPECT_EQ(count_elections(), 1);
  EXPECT_EQ(cluster_.get_latest_map()->get_epoch(), epoch);
}

TEST_F(SlowLeader, StaysIfItsFollowersAreSlowToo) {
  for (const SimulatedMonitor& monitor : cluster_.get_monitors()) {
    if (&monitor != cluster_.find_leader()) set_steal(monitor, 0.7);
  }
  cluster_.run_for(20s);
  set_steal(*cluster_.find_leader(), 0.7);
  cluster_.run_for(20s);
  EXPECT_EQ(count_elections(), 0);
}

TEST_F(SlowLeader, HandoversBecomeRareIfTheLoadStallsEveryLeader) {
  for (int second = 0; second < 300; ++second) {
    for (const SimulatedMonitor& monitor : cluster_.get_monitors()) {
      set_steal(monitor, &monitor == cluster_.find_leader() ? 0.7 : 0);
    }
    cluster_.run_for(1s);
  }
  // Each of three monitors waits for at least 10, 20, 40, 80 and 160 s.
  EXPECT_GE(count_elections(), 3);
  EXPECT_LE(count_elections(), 15);
}

}  // namespace
}  // namespace reckon::simulation
