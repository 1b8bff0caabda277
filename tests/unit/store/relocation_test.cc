#include "common/event_counter.h"
#include "store/log/segment_table.h"
#include "store/log_extractor.h"
#include "store/store_files.h"
#include "unit/known_bug.h"
#include "unit/store/disk_store_harness.h"
#include "unit/store/faulty_rocksdb_files.h"
#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

// Puts objects of 16 KiB, and deletes 9 of 10 after 20 further puts. Returns the others.
std::vector<StoredObject> put_short_lived_objects(StoreHarness& harness, size_t put_count) {
  constexpr size_t kLifetimePutCount = 20;
  std::vector<StoredObject> kept;
  for (size_t number = 0; number < put_count; ++number) {
    const StoredObject object = harness.put_object(std::to_string(number), 16 * kKiB);
    if (number % 10 == 0) {
      kept.push_back(object);
    } else if (number >= kLifetimePutCount) {
      harness.delete_object(std::to_string(number - kLifetimePutCount));
    }
    if (number % 8 == 7) harness.sync_changes();
  }
  harness.sync_changes();
  return kept;
}

class RelocationTest : public SimulatedStoreTest {
 protected:
  // Each test starts the store, after it has set the feature level.
  void SetUp() override {
    options.min_segment_bytes = 256 * kKiB;
    options.max_segment_bytes = options.checkpoint_interval_bytes = 4 * kMiB;
  }

  std::set<SegmentNumber> list_relocation_segments() {
    const auto numbers =
        list_file_numbers(machine.get_process().get_file_system(), kSegmentFilePrefix).value();
    return {std::ranges::lower_bound(numbers, kFirstRelocationSegment), numbers.end()};
  }

  void expect_objects(const std::vector<StoredObject>& objects) {
    for (const StoredObject& object : objects) ASSERT_TRUE(has_object(object)) << object.key;
  }
};

TEST_F(RelocationTest, LongLivedObjectsAreCopiedAboutOnce) {
  ASSERT_TRUE(restart_store());
  // A smaller store has no room to keep the short-lived objects until their deletion.
  for (int number = 0; number < 1000; ++number)
    put_object(fmt::format("old-{}", number), 16 * kKiB);
  const std::vector<StoredObject> kept = put_short_lived_objects(*this, 5000);
  EXPECT_LE(get_store().get_statistics().relocated_bytes, 1.1 * kept.size() * 16 * kKiB);
  expect_objects(kept);
}

TEST_F(RelocationTest, ExtractionReportsNoGapAfterTheCrashOfABusyStore) {
  ASSERT_TRUE(restart_store());
  const std::vector<StoredObject> kept = put_short_lived_objects(*this, 400);
  machine.crash(CrashMode::Kill);
  LogExtractor extractor(kTestPg.pool);
  const std::set<LogPosition> gaps =
      extractor.add_log(machine.start_process().get_file_system()).value();
  for (const StoredObject& object : kept) EXPECT_TRUE(extractor.read_object(object.key));
  expect_known_bug("STORE-50", [&] { EXPECT_THAT(gaps, testing::IsEmpty()); });
}

TEST_F(RelocationTest, ExtractionTellsCompactedSegmentsFromDeletedAndTruncatedOnes) {
  ASSERT_TRUE(restart_store());
  const std::vector<StoredObject> kept = put_short_lived_objects(*this, 400);
  // Only an idle log marks its end in a reused file (STORE-50).
  run_for(2 * options.summary_delay);
  machine.crash(CrashMode::Kill);
  machine.start_process();
  FileSystem& file_system = machine.get_process().get_file_system();
  const auto list_gaps = [&] { return LogExtractor(kTestPg.pool).add_log(file_system).value(); };
  // The sources of the latest relocations still exist.
  const auto has_unreported_loss = [&] {
    LogExtractor extractor(kTestPg.pool);
    return extractor.add_log(file_system).value().empty() &&
           std::ranges::any_of(kept, [&](const StoredObject& object) {
             return !extractor.read_object(object.key);
           });
  };
  ASSERT_THAT(list_relocation_segments(), testing::Not(testing::IsEmpty()));
  ASSERT_GT(list_file_numbers(file_system, kSegmentFilePrefix).value().front(), 1);
  EXPECT_THAT(list_gaps(), testing::IsEmpty());

  for (const auto& [name, contents] : disk.take_snapshot()) {
    const size_t last_offset = contents.find_last_not_of('\0');
    if (!name.starts_with(kSegmentFilePrefix) || last_offset == std::string::npos) continue;
    ASSERT_TRUE(file_system.remove_file(name));
    EXPECT_FALSE(has_unreported_loss()) << name;
    for (const size_t size : {size_t{0}, last_offset / 2, round_down_to_sector(last_offset)}) {
      ASSERT_TRUE(replace_file(file_system, name, contents.substr(0, size)));
      EXPECT_FALSE(has_unreported_loss()) << name << " size=" << size;
    }
    ASSERT_TRUE(replace_file(file_system, name, contents));
  }
  EXPECT_THAT(list_gaps(), testing::IsEmpty());
  // As in a directory of release 0.3.
  ASSERT_TRUE(file_system.remove_file("store-segments"));
  EXPECT_FALSE(list_gaps().empty());
}

TEST_F(RelocationTest, CopiesStayInTheLogUntilTheDirectoryHasFeatureLevel3) {
  feature_level = 2;
  ASSERT_TRUE(restart_store());
  const std::vector<StoredObject> kept = put_short_lived_objects(*this, 1000);
  EXPECT_GT(get_store().get_statistics().relocated_bytes, 0);
  EXPECT_THAT(list_relocation_segments(), testing::IsEmpty());
  expect_objects(kept);

  ASSERT_TRUE(record_feature_level(machine.get_process().get_file_system(), 3));
  expect_objects(put_short_lived_objects(*this, 1000));
  EXPECT_THAT(list_relocation_segments(), testing::Not(testing::IsEmpty()));
}

TEST_F(RelocationTest, SegmentsOfDeletedObjectsAreRemovedAndTheirNumbersAreNotReused) {
  ASSERT_TRUE(restart_store());
  put_short_lived_objects(*this, 1000);
  const std::set<SegmentNumber> first_numbers = list_relocation_segments();
  ASSERT_FALSE(first_numbers.empty());
  get_store().drop_pg(kTestPg);
  run_for(10s);
  ASSERT_THAT(list_relocation_segments(), testing::IsEmpty());

  ASSERT_TRUE(restart_store());
  put_short_lived_objects(*this, 1000);
  EXPECT_THAT(list_relocation_segments(),
              testing::AllOf(testing::Not(testing::IsEmpty()),
                             testing::Each(testing::Gt(*first_numbers.rbegin()))));
}

TEST_F(RelocationTest, CompactionResumesAfterTheDiskHadNoRoomForCopies) {
  ASSERT_TRUE(restart_store());
  std::vector<StoredObject> kept;
  for (int number = 0; number < 1000; ++number) {
    const StoredObject object = put_object(std::to_string(number), 16 * kKiB);
    if (number % 3 == 0) kept.push_back(object);
    sync_changes();
  }
  for (int number = 0; number < 1000; ++number) {
    if (number % 3 != 0) delete_object(std::to_string(number));
  }
  const uint64_t initial_count = get_event_counter("store_relocation_write_failed");
  ASSERT_TRUE(run_until([&] { return !list_relocation_segments().empty(); }, 10s));
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  ASSERT_TRUE(run_until(
      [&] { return get_event_counter("store_relocation_write_failed") > initial_count; }, 10s));
  expect_objects(kept);

  disk.get_options() = {};
  run_for(10s);
  EXPECT_LE(disk.get_used_bytes(), get_store().get_usage().live_bytes * 7 / 4);
  ASSERT_TRUE(restart_store());
  expect_objects(kept);
}

TEST(RelocationWithoutCheckpoint, KeepsTheOriginals) {
  const auto files = std::make_shared<FaultyRocksDbFiles>();
  const std::unique_ptr<rocksdb::Env> environment = rocksdb::NewCompositeEnv(files);
  DiskStoreHarness harness(DiskBackend::Threads);
  harness.options.rocksdb.environment = environment.get();
  ASSERT_TRUE(harness.restart_store());
  const auto get_statistics = [&] { return harness.get_store().get_statistics(); };
  std::vector<StoredObject> objects;
  while (objects.size() < 200) {
    objects.push_back(harness.put_object(std::to_string(objects.size()), 2 * kKiB));
  }
  ASSERT_TRUE(harness.run_until([&] { return get_statistics().checkpoint_count > 0; }, 1min));

  harness.close_store();
  files->creatable_file_count = 0;
  ASSERT_TRUE(harness.restart_store());
  for (size_t index = 1; index < objects.size(); index += 2) {
    harness.delete_object(std::to_string(index));
  }
  // A checkpoint that fails for the third time has had every opportunity to remove segments.
  const uint64_t expected_count = get_event_counter("store_waited_for_space") + 3;
  ASSERT_TRUE(harness.run_until(
      [&] { return get_event_counter("store_waited_for_space") >= expected_count; }, 1min));
  ASSERT_GT(get_statistics().compacted_segment_count, 0);

  ASSERT_TRUE(harness.restart_store());
  for (size_t index = 0; index < objects.size(); index += 2) {
    ASSERT_TRUE(harness.read_object(kTestPg, objects[index].key) == objects[index]) << index;
  }
}

}  // namespace
}  // namespace reckon
