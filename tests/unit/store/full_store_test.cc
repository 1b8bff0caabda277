#include <gtest/gtest.h>

#include "unit/store/disk_store_harness.h"

namespace reckon {
namespace {

// The parameter is the key size. No tombstone is purged, as while another holder is down.
class FullStoreTest : public testing::TestWithParam<size_t> {
 protected:
  static constexpr uint64_t kCapacityBytes = 8 * kMiB;

  void SetUp() override {
    harness_.options.capacity_bytes = kCapacityBytes;
    harness_.options.min_segment_bytes = harness_.options.max_segment_bytes = 128 * kKiB;
    harness_.options.checkpoint_interval_bytes = kGiB;
    ASSERT_TRUE(harness_.restart_store());
  }

  bool is_full() const { return harness_.get_store().get_usage().is_full; }

  std::string draw_name() {
    std::string name;
    while (name.size() < GetParam()) name += fmt::format("{:016x}", random_.draw_bits());
    return name;
  }

  // Returns the space in use if the index were merged now, which writes a second copy of it.
  uint64_t compute_peak_bytes() const {
    const Store& store = harness_.get_store();
    return store.get_usage().used_bytes + store.get_statistics().index_bytes;
  }

  DiskStoreHarness harness_{DiskBackend::IoUring};
  SeededRandom random_{1};
};

TEST_P(FullStoreTest, DeletingTinyObjectsLeavesRoomForAMergeAndFreesSpace) {
  const size_t batch_size = 16 * kKiB / GetParam();
  std::vector<std::string> names;
  while (!is_full()) {
    harness_.put_object(names.emplace_back(draw_name()), 100);
    if (names.size() % batch_size == 0) harness_.sync_changes();
  }
  std::ranges::sort(names);
  for (size_t index = 0; index < names.size(); ++index) {
    harness_.delete_object(names[index]);
    if (index % batch_size == 0 || harness_.get_store().is_over_budget()) harness_.sync_changes();
    ASSERT_LE(compute_peak_bytes(), kCapacityBytes) << index << " of " << names.size();
  }
  EXPECT_TRUE(harness_.run_until([&] { return !is_full(); }, 1min));
}

INSTANTIATE_TEST_SUITE_P(KeySizes, FullStoreTest, testing::Values(64, 1024));

}  // namespace
}  // namespace reckon
