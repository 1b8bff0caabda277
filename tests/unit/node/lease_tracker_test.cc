#include "node/lease_tracker.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

constexpr MonotonicTime kStart(100s);

TEST(LeaseTracker, ExpiresOneDurationAfterTheSend) {
  LeaseTracker tracker;
  tracker.advance_epoch(Epoch{5});
  EXPECT_FALSE(tracker.has_lease(kStart));
  tracker.add_lease({Epoch{5}, 400ms}, kStart);
  EXPECT_TRUE(tracker.has_lease(kStart + 399ms));
  EXPECT_FALSE(tracker.has_lease(kStart + 400ms));
}

TEST(LeaseTracker, UsesEachLeaseOnlyOnceItsEpochIsApplied) {
  LeaseTracker tracker;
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

TEST(LeaseTracker, KeepsTheLaterExpiryWhenRepliesAreReordered) {
  LeaseTracker tracker;
  tracker.advance_epoch(Epoch{5});
  tracker.add_lease({Epoch{5}, 400ms}, kStart + 100ms);
  tracker.add_lease({Epoch{4}, 400ms}, kStart);
  EXPECT_TRUE(tracker.has_lease(kStart + 450ms));
}

TEST(LeaseTracker, IgnoresLeasesAfterSurrender) {
  LeaseTracker tracker;
  tracker.advance_epoch(Epoch{5});
  tracker.add_lease({Epoch{5}, 400ms}, kStart);
  tracker.release_leases();
  tracker.add_lease({Epoch{5}, 400ms}, kStart + 100ms);
  EXPECT_FALSE(tracker.has_lease(kStart + 150ms));
}

}  // namespace
}  // namespace reckon
