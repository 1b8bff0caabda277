#include "store/maintenance/cold_segments.h"

#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

// Returns the first second at which a segment of 10,000 bytes is cold, or nothing within a day.
std::optional<int> find_cold_second(const std::function<uint64_t(int)>& get_garbage_bytes) {
  ColdSegments cold_segments;
  for (int second = 0; second < 86'400 && get_garbage_bytes(second) < 10'000; second += 5) {
    const std::pair entry(
        SegmentNumber{1},
        Segment{.size_bytes = 10'000, .live_bytes = 10'000 - get_garbage_bytes(second)});
    if (cold_segments.select_segment({&entry, 1}, MonotonicTime() + second * 1s)) return second;
  }
  return std::nullopt;
}

TEST(ColdSegments, SteadilyGrowingGarbageIsNeverCold) {
  for (const int seconds_per_byte : {1, 5}) {
    EXPECT_EQ(find_cold_second([&](int second) { return second / seconds_per_byte; }),
              std::nullopt);
  }
}

TEST(ColdSegments, GarbageIsColdOnceItHasBeenStableForAsLongAsItGrew) {
  EXPECT_EQ(find_cold_second([](int second) { return second < 80'000 ? 0 : 7000; }), 80'020);
  EXPECT_THAT(find_cold_second([](int second) { return std::min(second, 3000); }),
              testing::Optional(testing::AllOf(testing::Gt(4000), testing::Lt(6000))));
  EXPECT_EQ(find_cold_second([](int /*second*/) { return 900; }), std::nullopt);
}

using ColdCompactionTest = SimulatedStoreTest;

TEST_F(ColdCompactionTest, IdleStoreReclaimsGarbageThatIsWithinItsBudgetAndThenStops) {
  options.min_segment_bytes = options.max_segment_bytes = 128 * kKiB;
  ASSERT_TRUE(restart_store());
  std::vector<StoredObject> kept;
  for (int number = 0; number < 2000; ++number) {
    StoredObject object = put_object(std::to_string(number), 4 * kKiB);
    if (number % 5 != 0) kept.push_back(std::move(object));
    if (number % 10 == 0) sync_changes();
  }
  for (int number = 0; number < 2000; number += 5) delete_object(std::to_string(number));
  const auto get_use_ratio = [&] {
    const StoreUsage usage = get_store().get_usage();
    return static_cast<double>(usage.used_bytes) / usage.live_bytes;
  };
  run_for(10s);
  EXPECT_GT(get_use_ratio(), 1.25);
  run_for(1min);
  EXPECT_LT(get_use_ratio(), 1.15);

  const uint64_t relocated_bytes = get_store().get_statistics().relocated_bytes;
  run_for(1h);
  EXPECT_EQ(get_store().get_statistics().relocated_bytes, relocated_bytes);
  for (const StoredObject& object : kept) EXPECT_EQ(read_object(kTestPg, object.key), object);
}

}  // namespace
}  // namespace reckon
