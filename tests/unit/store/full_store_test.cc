#include <gtest/gtest.h>

#include "common/event_counter.h"
#include "unit/store/disk_store_harness.h"
#include "unit/store/faulty_rocksdb_files.h"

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

TEST(CheckpointWithoutSpace, DeletesFreeSpaceAndReplayMissesNoRecord) {
  constexpr PgId kPendingPg{PoolId{2}, 0};
  const auto files = std::make_shared<FaultyRocksDbFiles>();
  const std::unique_ptr<rocksdb::Env> environment = rocksdb::NewCompositeEnv(files);
  DiskStoreHarness harness(DiskBackend::Threads);
  harness.options.rocksdb.environment = environment.get();
  ASSERT_TRUE(harness.restart_store());
  const StoredObject kept = harness.put_object("kept", 100 * kKiB);
  for (int index = 0; index < 10; ++index) harness.put_object(std::to_string(index), 100 * kKiB);
  // Replay reads this entry, although its segment precedes the checkpoint and becomes unused.
  harness.get_store().append_entry(kPendingPg,
                                   make_test_entry(make_test_object("pending", 1, 100 * kKiB)));
  ASSERT_TRUE(harness.run_until(
      [&] { return harness.get_store().get_statistics().checkpoint_count > 0; }, 1min));

  harness.close_store();
  files->creatable_file_count = 0;
  ASSERT_TRUE(harness.restart_store());
  for (int index = 0; index < 10; ++index) harness.delete_object(std::to_string(index));
  harness.get_store().discard_pending(kPendingPg);
  EXPECT_TRUE(harness.run_until(
      [&] { return harness.get_store().get_usage().used_bytes < 500 * kKiB; }, 10s));
  EXPECT_EQ(harness.get_store().get_statistics().checkpoint_count, 0);

  const uint64_t initial_count = get_event_counter("store_corrupt_data_replayed");
  ASSERT_TRUE(harness.restart_store());
  EXPECT_EQ(get_event_counter("store_corrupt_data_replayed"), initial_count);
  EXPECT_EQ(harness.get_store().get_usage().object_count, 1);
  EXPECT_TRUE(harness.read_object(kTestPg, kept.key) == kept);
}

}  // namespace
}  // namespace reckon
