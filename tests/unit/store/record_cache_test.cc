#include "store/read/record_cache.h"

#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

constexpr size_t kObjectSize = 3 * kDataBlockSize + 100;

class RecordCacheTest : public testing::Test {
 protected:
  Simulation simulation;
  RecordCache cache{simulation.add_machine("node").start_process(make_test_key(Role::Node)), 12};
};

TEST_F(RecordCacheTest, ReleasesItsRecordsOnlyWhenIdle) {
  for (const uint64_t offset : {0, 0}) cache.record_miss({1, offset}, "record");
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(cache.find_record({1, 0}));
    simulation.run_for(4s);
  }
  simulation.run_for(10s);
  EXPECT_FALSE(cache.find_record({1, 0}));
}

TEST_F(RecordCacheTest, EvictsTheLeastRecentlyUsedRecord) {
  for (const uint64_t offset : {0, 0, 1, 1}) cache.record_miss({1, offset}, "record");
  ASSERT_TRUE(cache.find_record({1, 0}));
  for (const uint64_t offset : {2, 2}) cache.record_miss({1, offset}, "record");
  EXPECT_TRUE(cache.find_record({1, 0}));
  EXPECT_FALSE(cache.find_record({1, 1}));
  EXPECT_TRUE(cache.find_record({1, 2}));
}

TEST_F(RecordCacheTest, RepeatedScanOfMoreThanTheCapacityDisplacesNothing) {
  for (const uint64_t offset : {0, 0, 1, 2, 3, 1, 2, 3}) cache.record_miss({1, offset}, "record");
  EXPECT_TRUE(cache.find_record({1, 0}));
  EXPECT_FALSE(cache.find_record({1, 3}));
}

class CachedRecordTest : public SimulatedStoreTest {
 protected:
  StoredObject put_cached_object() {
    StoredObject object = put_object("key", kObjectSize);
    sync_changes();
    EXPECT_TRUE(has_object(object) && has_object(object));
    return object;
  }

  uint64_t get_hit_count() { return get_store().get_statistics().object_cache_hit_count; }
};

TEST_F(CachedRecordTest, ThirdReadAndItsRangesComeFromTheCache) {
  const StoredObject object = put_cached_object();
  EXPECT_EQ(get_hit_count(), 0);
  EXPECT_TRUE(has_object(object));
  for (const uint64_t offset : {size_t{1}, 2 * kDataBlockSize - 1, kObjectSize - 1, kObjectSize}) {
    EXPECT_EQ(read_object(kTestPg, object.key, {offset, 50})->data, object.data.slice(offset, 50));
  }
  EXPECT_EQ(get_hit_count(), 5);
}

TEST_F(CachedRecordTest, RangeReadsDoNotCachePartOfARecord) {
  const StoredObject object = put_object("key", kObjectSize);
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(read_object(kTestPg, object.key, {0, 10}));
  EXPECT_TRUE(has_object(object));
  EXPECT_EQ(get_hit_count(), 0);
}

TEST_F(CachedRecordTest, OverwriteAndDeleteReplaceTheCachedVersion) {
  put_cached_object();
  const StoredObject object = put_cached_object();
  delete_object("key");
  EXPECT_FALSE(read_object(kTestPg, object.key)->info.exists());
}

TEST_F(CachedRecordTest, CopyThatWasDamagedInMemoryIsReadFromTheLogAgain) {
  const StoredObject object = put_cached_object();
  const_cast<char*>(read_object(kTestPg, object.key)->data.data())[kDataBlockSize] ^= 1;
  ASSERT_EQ(get_hit_count(), 1);
  EXPECT_TRUE(has_object(object));
  EXPECT_EQ(get_hit_count(), 1);
  EXPECT_TRUE(get_store().list_corrupt_objects(10).empty());
}

TEST_F(CachedRecordTest, ScrubVerifiesTheDiskCopyOfACachedRecord) {
  corrupt_data(put_cached_object());
  run_for(options.scrub_interval + 1min);
  EXPECT_EQ(get_store().list_corrupt_objects(10).size(), 1);
}

}  // namespace
}  // namespace reckon
