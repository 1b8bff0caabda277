#include "node/lease_tracker.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

constexpr MonotonicTime kStart(100s);

class LeaseTrackerTest : public testing::Test {
 protected:
  // Adds a lease that expired 200 ms ago, and waits for one that covers the current time.
  void wait_after_late_lease() {
    tracker.advance_epoch(Epoch{5});
    tracker.add_lease({Epoch{5}, 300ms}, process.get_time() - 500ms);
    tasks.spawn(store_result(tracker.wait_for_lease(process.get_time())));
  }

  Task<void> store_result(Future<bool> result) { is_covered = co_await result; }

  Simulation simulation;
  SimulatedProcess& process = simulation.add_machine("node").start_process();
  LeaseTracker tracker{process};
  std::optional<bool> is_covered;
  TaskScope tasks;
};

TEST_F(LeaseTrackerTest, ExpiresOneDurationAfterTheSend) {
  tracker.advance_epoch(Epoch{5});
  EXPECT_FALSE(tracker.has_lease(kStart));
  tracker.add_lease({Epoch{5}, 400ms}, kStart);
  EXPECT_TRUE(tracker.has_lease(kStart + 399ms));
  EXPECT_FALSE(tracker.has_lease(kStart + 400ms));
}

TEST_F(LeaseTrackerTest, UsesEachLeaseOnlyOnceItsEpochIsApplied) {
  tracker.advance_epoch(Epoch{5});
  tracker.add_lease({Epoch{6}, 400ms}, kStart);
  tracker.add_lease({Epoch{7}, 400ms}, kStart + 100ms);
  EXPECT_FALSE(tracker.has_lease(kStart + 150ms));

  tracker.advance_epoch(Epoch{6});
  EXPECT_TRUE(tracker.has_lease(kStart + 150ms));
  EXPECT_FALSE(tracker.has_lease(kStart + 450ms));

  tracker.advance_epoch(Epoch{7});
  EXPECT_TRUE(tracker.has_lease(kStart + 450ms));
}

TEST_F(LeaseTrackerTest, KeepsTheLaterExpiryWhenRepliesAreReordered) {
  tracker.advance_epoch(Epoch{5});
  tracker.add_lease({Epoch{5}, 400ms}, kStart + 100ms);
  tracker.add_lease({Epoch{4}, 400ms}, kStart);
  EXPECT_TRUE(tracker.has_lease(kStart + 450ms));
}

TEST_F(LeaseTrackerTest, IgnoresLeasesAfterSurrender) {
  tracker.advance_epoch(Epoch{5});
  tracker.add_lease({Epoch{5}, 400ms}, kStart);
  tracker.release_leases();
  tracker.add_lease({Epoch{5}, 400ms}, kStart + 100ms);
  EXPECT_FALSE(tracker.has_lease(kStart + 150ms));
}

TEST_F(LeaseTrackerTest, LateLeaseCoversOnlyEarlierReadsAndNeedsItsEpoch) {
  const MonotonicTime arrival_time = process.get_time();
  wait_after_late_lease();
  simulation.run_for(200ms);
  tracker.add_lease({Epoch{5}, 300ms}, arrival_time - 300ms);
  simulation.run_for(100ms);
  tracker.add_lease({Epoch{6}, 300ms}, arrival_time - 200ms);
  simulation.run_for(100ms);
  EXPECT_EQ(is_covered, std::nullopt);
  tracker.advance_epoch(Epoch{6});
  simulation.run_for(1ms);
  EXPECT_EQ(is_covered, true);
}

TEST_F(LeaseTrackerTest, WaitFailsWhenLeasesStopArriving) {
  wait_after_late_lease();
  simulation.run_for(2200ms);
  EXPECT_EQ(is_covered, false);
}

}  // namespace
}  // namespace reckon
