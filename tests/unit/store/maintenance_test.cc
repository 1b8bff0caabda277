#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

class StoreMaintenanceTest : public SimulatedStoreTest {
 protected:
  std::vector<StoredObject> put_objects(size_t count) {
    std::vector<StoredObject> objects;
    while (objects.size() < count && !get_store().get_usage().is_full) {
      objects.push_back(put_object(fmt::format("key-{:04}", objects.size()), 900));
      sync_changes();
    }
    return objects;
  }

  void check_recovery_from_full_disk() {
    const std::vector<StoredObject> objects = put_objects(10'000);
    ASSERT_GT(objects.size(), 500);
    run_for(10s);
    ASSERT_TRUE(restart_store());
    EXPECT_TRUE(has_object(objects.front()));
    for (size_t index = 0; index < objects.size(); index += 2) {
      delete_object(objects[index].key.substr(1));
      sync_changes();
    }
    run_for(10s);
    for (size_t count = 0; count < objects.size() / 4; ++count) {
      ASSERT_TRUE(run_until([&] { return !get_store().get_usage().is_full; }, 10s)) << count;
      put_object(std::to_string(count), 900);
      sync_changes();
      ASSERT_LE(disk.get_used_bytes(), kMiB);
    }
    for (size_t index = 1; index < objects.size(); index += 2) {
      ASSERT_TRUE(has_object(objects[index]));
    }
  }
};

TEST_F(StoreMaintenanceTest, BoundsDiskUseDuringTenOverwritesOfTheLiveData) {
  constexpr size_t kObjectCount = 1000;
  constexpr size_t kObjectSize = 4096;
  options.checkpoint_interval_bytes = 512 * kKiB;
  ASSERT_TRUE(restart_store());
  std::map<uint64_t, StoredObject> objects;
  for (size_t count = 0; count < 11 * kObjectCount; ++count) {
    const uint64_t number =
        count < kObjectCount ? count : simulation.get_random().draw_integer(0, kObjectCount - 1);
    objects[number] = put_object(std::to_string(number), kObjectSize);
    sync_changes();
    ASSERT_LE(disk.get_used_bytes(), kObjectCount * kObjectSize * 3 / 2) << count;
  }
  for (const auto& [number, object] : objects) ASSERT_TRUE(has_object(object));

  run_for(10s);
  const uint64_t write_count = get_store().get_statistics().log_write_count;
  run_for(1h);
  EXPECT_EQ(get_store().get_statistics().log_write_count, write_count);
}

TEST_F(StoreMaintenanceTest, ReclaimsTheSpaceOfADroppedPg) {
  put_objects(1000);
  get_store().drop_pg(kTestPg);
  EXPECT_THAT(get_store().list_pgs(), testing::IsEmpty());
  EXPECT_EQ(get_store().get_usage().object_count, 0);
  sync_changes();
  ASSERT_TRUE(restart_store());
  run_for(10s);
  EXPECT_EQ(get_store().get_usage().live_bytes, 0);
  EXPECT_LE(get_store().get_statistics().segment_count, 2);
}

TEST_F(StoreMaintenanceTest, PurgesOnlyTombstonesUpToTheFloor) {
  const StoredObject object = put_object("live", 10);
  for (int index = 0; index < 400; ++index) delete_object(std::to_string(index));
  get_store().raise_purge_floor(kTestPg, 400);
  run_for(1s);
  const auto remaining = list_by_sequence(kTestPg, {0, 1000}, 1000);
  ASSERT_EQ(remaining.size(), 2);
  EXPECT_EQ(remaining[0].info.sequence, 401);
  EXPECT_TRUE(has_object(object));
}

TEST_F(StoreMaintenanceTest, ResumesPutsAfterDeletesAtTheConfiguredCapacity) {
  options.capacity_bytes = kMiB;
  ASSERT_TRUE(restart_store());
  check_recovery_from_full_disk();
}

TEST_F(StoreMaintenanceTest, ResumesPutsAfterDeletesOnAFullDisk) {
  disk.get_options().capacity_bytes = kMiB;
  ASSERT_TRUE(restart_store());
  check_recovery_from_full_disk();
}

TEST_F(StoreMaintenanceTest, IdleStoreNoticesThatAnotherProgramHasFilledTheDisk) {
  put_object("first", 100);
  sync_changes();
  run_for(10s);
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  TaskScope tasks;
  tasks.spawn(get_store().check_files());
  run_for(2s);
  EXPECT_TRUE(get_store().get_usage().is_full);
}

TEST_F(StoreMaintenanceTest, WaitsWhileAnotherProgramHasFilledTheDisk) {
  const StoredObject first = put_object("first", 100);
  sync_changes();
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(get_store().get_usage().is_full);
  const StoredObject second = put_object("second", 100'000);
  run_for(10s);
  EXPECT_GT(get_store().get_write_delay(), 9s);
  EXPECT_TRUE(has_object(first));

  disk.get_options().capacity_bytes = kGiB;
  run_for(5s);
  EXPECT_FALSE(get_store().get_usage().is_full);
  EXPECT_EQ(get_store().get_write_delay(), 0s);
  EXPECT_TRUE(has_object(second));
}

TEST_F(StoreMaintenanceTest, MeasuresFreeSpaceAgainWhenTheIndexMakesAnIdleStoreFull) {
  options.checkpoint_interval_bytes = kGiB;
  options.max_segment_bytes = options.min_segment_bytes = 64 * kKiB;
  ASSERT_TRUE(restart_store());
  for (Sequence sequence = 1; sequence <= 12'000; ++sequence) {
    get_store().append_entry(kTestPg, {{UINT64_MAX, sequence},
                                       MutationOutcome::NotFound,
                                       {make_object_key("absent"), {.sequence = sequence}}});
    if (sequence % 25 != 24) continue;
    // Keeps every segment live, so that the checkpoint removes none.
    put_object(std::to_string(++sequence), 60'000);
    sync_changes();
  }
  run_for(10s);
  // The last measurement finds room for the reserve, but not for the request rows in the index.
  disk.get_options().capacity_bytes = disk.get_used_bytes() + 8 * options.min_segment_bytes;
  put_object("last", 1);
  sync_changes();
  run_for(10s);
  ASSERT_FALSE(get_store().get_usage().is_full);

  disk.get_options().capacity_bytes = kGiB;
  // A scrub ends with the first checkpoint, and no log write follows.
  run_for(options.scrub_interval + 1min);
  ASSERT_TRUE(get_store().get_usage().is_full);
  run_for(2s);
  EXPECT_FALSE(get_store().get_usage().is_full);
}

TEST_F(StoreMaintenanceTest, ScrubFindsCorruptionAndACopyRepairsIt) {
  const std::vector<StoredObject> objects = put_objects(50);
  corrupt_data(objects[40]);
  run_for(options.scrub_interval - 1min);
  EXPECT_THAT(get_store().list_corrupt_objects(10), testing::IsEmpty());
  run_for(2min);
  ASSERT_TRUE(restart_store());
  EXPECT_LT(get_store().get_statistics().scrub_age, 2min);
  const auto corrupt = get_store().list_corrupt_objects(10);
  ASSERT_EQ(corrupt.size(), 1);
  EXPECT_EQ(corrupt[0].info, objects[40].info);

  get_store().insert_copy(kTestPg, objects[40]);
  EXPECT_THAT(get_store().list_corrupt_objects(10), testing::IsEmpty());
  EXPECT_TRUE(has_object(objects[40]));
}

TEST_F(StoreMaintenanceTest, ScrubRepairsTheIdentityAndTheIndexFiles) {
  const std::vector<StoredObject> objects = put_objects(500);
  for (const std::string& name : disk.list_files()) {
    if (name.starts_with("store-") || name.starts_with("index-")) disk.corrupt_byte(name, 20);
  }
  run_for(options.scrub_interval + 1min);
  ASSERT_TRUE(restart_store());
  for (const StoredObject& object : objects) ASSERT_TRUE(has_object(object));
}

TEST_F(StoreMaintenanceTest, CompactionReportsCorruptRecordsAndMovesThoseAfterThem) {
  const std::vector<StoredObject> objects = put_objects(200);
  corrupt_text(objects[0].key);
  corrupt_data(objects[8]);
  for (size_t index = 0; index < objects.size(); ++index) {
    if (index % (index < 16 ? 4 : 2) != 0) delete_object(objects[index].key.substr(1));
  }
  run_for(10s);
  ASSERT_EQ(get_store().list_corrupt_objects(10).size(), 2);
  for (const size_t index : {0, 8}) {
    EXPECT_TRUE(has_error_code(read_object(kTestPg, objects[index].key), ErrorCode::Corrupt));
    get_store().insert_copy(kTestPg, objects[index]);
  }
  force_checkpoint();
  EXPECT_EQ(disk.find_file("segment-000000000001"), nullptr);
  for (const size_t index : {0, 4, 8, 12}) EXPECT_TRUE(has_object(objects[index]));
}

TEST_F(StoreMaintenanceTest, PlaceholdersAreListedForRepairInTurnUntilTheyAreReplaced) {
  std::vector<StoredObject> objects;
  for (Sequence sequence = 1; sequence <= 3; ++sequence) {
    objects.push_back(make_test_object(std::to_string(sequence), sequence, 100));
    get_store().insert_placeholder(kTestPg, objects.back().key, objects.back().info,
                                   PlaceholderCause::Corruption);
  }
  force_checkpoint();
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_error_code(read_object(kTestPg, objects[0].key), ErrorCode::Corrupt));
  for (const size_t index : {0, 2, 0}) {
    EXPECT_EQ(get_store().list_corrupt_objects(2).at(0).key, objects[index].key);
  }

  get_store().insert_copy(kTestPg, objects[0]);
  get_store().insert_copy(kTestPg, make_test_object("3", 4, 100));
  EXPECT_TRUE(has_object(objects[0]));
  EXPECT_EQ(get_store().list_placeholders(kTestPg), (RangeSet{{{1, 2}}}));
}

TEST_F(StoreMaintenanceTest, RangeReadsVerifyOnlyTheirBlocks) {
  const StoredObject object = put_object("large", kMiB);
  sync_changes();
  corrupt_data(object, 500'000);
  EXPECT_EQ(read_object(kTestPg, object.key, {0, 0}).value().info, object.info);
  EXPECT_EQ(read_object(kTestPg, object.key, {600'000, UINT64_MAX}).value().data,
            object.data.slice(600'000));
  EXPECT_TRUE(has_error_code(read_object(kTestPg, object.key, {500'001, 1}), ErrorCode::Corrupt));
}

TEST_F(StoreMaintenanceTest, ReportsObjectsInAMissingSegmentAsCorrupt) {
  const std::vector<StoredObject> objects = put_objects(100);
  force_checkpoint();
  machine.crash();
  // Compaction may have moved the object out of the first segment.
  for (const auto& [name, contents] : disk.take_snapshot()) {
    if (contents.find(objects[0].data.view()) != std::string::npos)
      disk.change_directory(name, "", nullptr);
  }
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_error_code(read_object(kTestPg, objects[0].key), ErrorCode::Corrupt));
  EXPECT_TRUE(has_object(objects[99]));
}

TEST_F(StoreMaintenanceTest, ReportsEachReplacedManifest) {
  std::vector<std::string> keys;
  get_store().set_manifest_listener([&](PgId, std::string_view key) { keys.emplace_back(key); });
  StoredObject manifest = make_test_object("a", 1, 10);
  manifest.info.kind = ObjectKind::Manifest;
  commit_object(manifest);
  put_object("a", 10);
  delete_object("a");
  EXPECT_THAT(keys, testing::ElementsAre(manifest.key));
}

}  // namespace
}  // namespace reckon
