#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

class StoreScrubTest : public SimulatedStoreTest {
 protected:
  static constexpr size_t kListedKeyCount = 8;

  StoreScrubTest() { options.max_corrupt_key_count = kListedKeyCount; }

  void put_objects(std::string_view prefix, size_t object_count, bool is_corrupt) {
    std::vector<StoredObject> added;
    added.reserve(object_count);
    for (size_t index = 0; index < object_count; ++index) {
      added.push_back(put_object(fmt::format("{}{:04}", prefix, index), 100));
    }
    force_checkpoint();
    for (const StoredObject& object : added) {
      objects[object.key] = object;
      if (is_corrupt) corrupt_data(object);
    }
  }

  // Acts as ObjectRepairer does, with intact copies of only the keys from `first_repairable_name`.
  void attempt_repairs(std::string_view first_repairable_name) {
    for (const IndexedObject& corrupt : get_store().list_corrupt_objects(kListedKeyCount / 2)) {
      if (corrupt.key < make_object_key(first_repairable_name)) continue;
      get_store().insert_copy(kTestPg, objects.at(corrupt.key));
    }
    run_for(1s);
  }

  void run_scrub(std::string_view first_repairable_name) {
    const uint64_t scrub_count = get_store().get_statistics().completed_scrub_count;
    get_store().start_scrub();
    for (int count = 0; get_store().get_statistics().completed_scrub_count == scrub_count;
         ++count) {
      ASSERT_LT(count, 1000);
      attempt_repairs(first_repairable_name);
    }
  }

  void repair_reported_corruption() {
    for (int count = 0; get_store().get_statistics().corrupt_object_count > 0; ++count) {
      ASSERT_LT(count, 1000);
      attempt_repairs("a");
    }
  }

  size_t count_unreadable_objects() {
    return std::ranges::count_if(objects,
                                 [&](const auto& entry) { return !has_object(entry.second); });
  }

  std::map<std::string, StoredObject> objects;
};

TEST_F(StoreScrubTest, ReportsCorruptionUntilDisplacedKeysAreRepaired) {
  put_objects("a", 5 * kListedKeyCount, /*is_corrupt=*/true);
  run_scrub("z");
  run_for(1s);
  ASSERT_TRUE(restart_store());
  repair_reported_corruption();
  EXPECT_EQ(count_unreadable_objects(), 0);
}

TEST_F(StoreScrubTest, IrreparableObjectsDoNotHideRepairableOnes) {
  put_objects("a", 2 * kListedKeyCount, /*is_corrupt=*/true);
  put_objects("b", 5 * kListedKeyCount, /*is_corrupt=*/true);
  run_scrub("b");
  for (int count = 0; count < 5; ++count) attempt_repairs("b");
  EXPECT_EQ(count_unreadable_objects(), 2 * kListedKeyCount);
}

TEST_F(StoreScrubTest, StartWithoutASegmentFindsItsObjects) {
  put_objects("a", 200, /*is_corrupt=*/false);
  DiskSnapshot snapshot = disk.take_snapshot();
  const std::string_view data = objects.begin()->second.data.view();
  std::erase_if(snapshot,
                [&](const auto& file) { return file.second.find(data) != std::string::npos; });
  machine.crash(CrashMode::Kill);
  disk.restore_snapshot(std::move(snapshot));
  ASSERT_TRUE(restart_store());
  EXPECT_GT(get_store().get_statistics().corrupt_object_count, 0);
  repair_reported_corruption();
  EXPECT_EQ(count_unreadable_objects(), 0);
}

TEST_F(StoreScrubTest, CorruptionThatReadsFoundSurvivesARestart) {
  put_objects("a", 3, /*is_corrupt=*/false);
  // Compaction would find the corruption too.
  run_for(1min);
  for (const auto& [key, object] : objects) {
    run_for(1s);
    corrupt_data(object);
    ASSERT_FALSE(has_object(object));
  }
  ASSERT_TRUE(restart_store());
  repair_reported_corruption();
  EXPECT_EQ(count_unreadable_objects(), 0);
}

TEST_F(StoreScrubTest, FindsACorruptHeaderWhileARecordBeforeItIsDeleted) {
  options.min_segment_bytes = options.max_segment_bytes = kMiB;
  ASSERT_TRUE(restart_store());
  put_objects("a", 2000, /*is_corrupt=*/false);
  for (const auto& [name, contents] : disk.take_snapshot()) {
    if (!name.starts_with("segment-")) continue;
    for (size_t offset = 0; (offset = contents.find("oa1900", offset)) != std::string::npos;) {
      disk.corrupt_byte(name, offset++);
    }
  }
  get_store().start_scrub();
  ASSERT_TRUE(run_until([&] { return get_store().get_statistics().scrubbed_bytes > 0; }, 1s));
  // The scrub has counted this record, which has the size of the corrupt one.
  delete_object("a0200");
  run_for(1min);
  EXPECT_THAT(get_store().get_corrupt_keys(), testing::ElementsAre(std::pair(kTestPg, "oa1900")));
}

class InterruptedScrubTest : public StoreScrubTest {
 protected:
  void SetUp() override {
    StoreScrubTest::SetUp();
    put_objects("a", 3000, /*is_corrupt=*/false);
    get_store().start_scrub();
    // The first object has been read, and the last has not.
    ASSERT_TRUE(
        run_until([&] { return get_store().get_statistics().scrubbed_bytes >= 10'000; }, 1s));
    force_checkpoint();
    ASSERT_TRUE(get_store().get_statistics().is_scrubbing);
    ASSERT_TRUE(restart_store());
  }
};

TEST_F(InterruptedScrubTest, Continues) {
  corrupt_data(objects.rbegin()->second);
  run_for(1min);
  EXPECT_EQ(get_store().get_statistics().corrupt_object_count, 1);
}

TEST_F(InterruptedScrubTest, NextScrubReadsEveryObject) {
  corrupt_data(objects.begin()->second);
  get_store().start_scrub();
  run_for(1min);
  EXPECT_EQ(get_store().get_statistics().corrupt_object_count, 1);
}

}  // namespace
}  // namespace reckon
