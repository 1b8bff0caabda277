#include <gtest/gtest.h>

#include <fstream>

#include "unit/store/disk_store_harness.h"
#include "unit/store/model_driver.h"

namespace reckon {
namespace {

class DiskStoreTest : public testing::TestWithParam<DiskBackend> {
 protected:
  // Writes objects through several checkpoints, then closes the store.
  void write_indexed_objects(size_t key_count, size_t write_count) {
    ASSERT_TRUE(harness_.restart_store());
    for (size_t index = 0; index < write_count; ++index) {
      harness_.put_object(std::to_string(index % key_count), 500);
      if (index % 100 == 99) harness_.sync_changes();
    }
    const auto first_segment = harness_.options.directory / "segment-000000000001";
    ASSERT_TRUE(harness_.run_until([&] { return !exists(first_segment); }, 60s));
    harness_.close_store();
  }

  DiskStoreHarness harness_{GetParam()};
};

TEST_P(DiskStoreTest, MatchesTheModelAcrossRestarts) {
  harness_.options.checkpoint_interval_bytes = 16 * kKiB;
  ASSERT_TRUE(harness_.restart_store());
  SeededRandom random(static_cast<uint64_t>(GetParam()));
  ModelDriver driver(harness_, random.draw_bits());
  for (int round = 0; round < 12 && !HasFailure(); ++round) {
    for (int count = 0; count < 300; ++count) {
      driver.apply_random_change();
      if (random.draw_bool(0.2)) driver.check_state();
      if (random.draw_bool(0.1)) harness_.run_for(200us);
    }
    driver.check_contents();
    ASSERT_TRUE(harness_.loop_status) << harness_.loop_status.error().message;
    ASSERT_TRUE(harness_.restart_store());
    ASSERT_NO_FATAL_FAILURE(driver.adopt_recovered_state());
    driver.check_contents();
  }
}

TEST_P(DiskStoreTest, ReadsBackMixedDirectAndBufferedWrites) {
  harness_.options.min_segment_bytes = harness_.options.max_segment_bytes = 8 * kMiB;
  harness_.options.checkpoint_interval_bytes = 4 * kMiB;
  ASSERT_TRUE(harness_.restart_store());
  std::vector<StoredObject> objects;
  for (size_t index = 0; index < 20; ++index) {
    objects.push_back(harness_.put_object(std::to_string(index), index % 4 == 0 ? 100 : kMiB));
    harness_.sync_changes();
    EXPECT_TRUE(harness_.read_object(kTestPg, objects.back().key).value() == objects.back());
  }
  ASSERT_TRUE(harness_.restart_store());
  for (const StoredObject& object : objects) {
    EXPECT_TRUE(harness_.read_object(kTestPg, object.key).value() == object);
  }
}

TEST_P(DiskStoreTest, RefusesToOpenWithACorruptCheckpointRow) {
  write_indexed_objects(500, 1000);
  for (const auto& entry :
       std::filesystem::directory_iterator(harness_.options.directory / "index")) {
    if (entry.path().extension() == ".sst") std::fstream(entry.path()).seekp(40) << "damage";
  }
  EXPECT_TRUE(has_error_code(harness_.restart_store(), ErrorCode::Corrupt));
}

TEST_P(DiskStoreTest, RefusesToOpenWithoutItsIndexAndKeepsTheLog) {
  write_indexed_objects(500, 1000);
  const std::filesystem::path& directory = harness_.options.directory;
  rename(directory / "index", directory / "moved");
  EXPECT_TRUE(has_error_code(harness_.restart_store(), ErrorCode::Corrupt));

  rename(directory / "moved", directory / "index");
  ASSERT_TRUE(harness_.restart_store());
  for (size_t index = 0; index < 500; ++index) {
    const StoredObject expected = make_test_object(std::to_string(index), 501 + index, 500);
    ASSERT_TRUE(harness_.read_object(kTestPg, expected.key).value() == expected);
  }
}

INSTANTIATE_TEST_SUITE_P(Backends, DiskStoreTest,
                         testing::Values(DiskBackend::IoUring, DiskBackend::Threads));

}  // namespace
}  // namespace reckon
