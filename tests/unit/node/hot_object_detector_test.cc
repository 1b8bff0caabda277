#include "node/hot_object_detector.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

class HotObjectDetectorTest : public testing::Test {
 protected:
  // Reads each of `object_count` objects at `rate` a second for 5 s, from new clients. Returns the
  // last result for the first object.
  uint32_t read_objects(uint64_t object_count, int rate, uint64_t size_bytes) {
    uint32_t node_count = 0;
    for (int round = 0; round < 5 * rate; ++round) {
      time += Duration(1s) / rate;
      for (uint64_t hash = object_count; hash > 0; --hash) {
        node_count = detector.record_read(hash, ++client_id, size_bytes, time);
      }
    }
    return node_count;
  }

  HotObjectDetector detector{{}};
  MonotonicTime time;
  uint64_t client_id = 0;
};

TEST_F(HotObjectDetectorTest, NodeCountFollowsTheRate) {
  EXPECT_EQ(read_objects(1, 6, 8 * kMiB), 0U);
  EXPECT_EQ(read_objects(1, 100, 8 * kMiB), 12U);
  EXPECT_EQ(read_objects(1, 6, 8 * kMiB), 0U);
}

TEST_F(HotObjectDetectorTest, SmallerObjectNeedsMoreReads) {
  EXPECT_EQ(read_objects(1, 100, 128 * kKiB), 0U);
  EXPECT_EQ(read_objects(1, 1000, 128 * kKiB), 7U);
  EXPECT_EQ(read_objects(1, 10'000, 127 * kKiB), 0U);
}

TEST_F(HotObjectDetectorTest, EvenLoadMakesNoObjectHot) {
  EXPECT_GT(read_objects(3, 100, 2 * kMiB), 0U);
  EXPECT_EQ(read_objects(10, 100, 2 * kMiB), 0U);
}

TEST_F(HotObjectDetectorTest, FindsAnObjectAmongManyOthers) {
  uint32_t node_count = 0;
  for (uint64_t hash = 2; hash < 2000; ++hash) {
    time += 5ms;
    EXPECT_EQ(detector.record_read(hash, ++client_id, 2 * kMiB, time), 0U);
    node_count = detector.record_read(1, ++client_id, 2 * kMiB, time);
  }
  EXPECT_GE(node_count, 20U);
}

}  // namespace
}  // namespace reckon
