#include "gateway/payload/transfer_cache.h"

#include <gmock/gmock.h>

namespace reckon::gateway {
namespace {

class TransferCacheTest : public testing::Test {
 protected:
  bool join_transfer(const std::string& name, const SharedObjectPointer& stale_object = nullptr) {
    return cache.join_transfer(name, stale_object, [this](const SharedObjectPointer& object) {
      received_versions.push_back(object ? object->stat.version : 0);
    });
  }

  SharedObjectPointer finish_transfer(const std::string& name, Version version) {
    auto object =
        std::make_shared<SharedObject>(ObjectStat{version, kMiB}, Reservation(memory, {}));
    EXPECT_TRUE(object->reservation.grow_to(kMiB));
    cache.finish_transfer(name, object);
    return object;
  }

  FairBudget memory{"memory", kGiB};
  TransferCache cache{2 * kMiB};
  std::vector<Version> received_versions;
};

TEST_F(TransferCacheTest, OnlyTheFirstReaderOfEachVersionTransfers) {
  EXPECT_FALSE(join_transfer("a"));
  EXPECT_TRUE(join_transfer("a"));
  const SharedObjectPointer stale_object = finish_transfer("a", 1);
  EXPECT_FALSE(join_transfer("a", stale_object));
  EXPECT_TRUE(join_transfer("a", stale_object));
  finish_transfer("a", 2);
  EXPECT_TRUE(join_transfer("a", stale_object));
  EXPECT_THAT(received_versions, testing::ElementsAre(1, 2, 2));
}

TEST_F(TransferCacheTest, FailureReachesTheWaitersAndIsNotCached) {
  EXPECT_FALSE(join_transfer("a"));
  EXPECT_TRUE(join_transfer("a"));
  cache.finish_transfer("a", nullptr);
  EXPECT_THAT(received_versions, testing::ElementsAre(0));
  EXPECT_FALSE(join_transfer("a"));
}

TEST_F(TransferCacheTest, EvictsTheLeastRecentlyUsedObject) {
  for (const char* name : {"a", "b", "a", "c"}) {
    if (!join_transfer(name)) finish_transfer(name, 1);
  }
  EXPECT_EQ(memory.get_used_amount(), 2 * kMiB);
  EXPECT_TRUE(join_transfer("a"));
  EXPECT_FALSE(join_transfer("b"));
}

}  // namespace
}  // namespace reckon::gateway
