#include "store/index/object_cache.h"

#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

TEST(ObjectCache, StaysWithinItsCapacityAndKeepsAnObjectThatIsBeingRead) {
  ObjectCache cache(64 * kKiB);
  const StoredObject hot_object = make_test_object("hot", 1, 4000);
  cache.insert_object(kTestPg, hot_object);
  std::vector<StoredObject> objects;
  for (Sequence sequence = 2; sequence < 200; ++sequence) {
    objects.push_back(make_test_object(std::to_string(sequence), sequence, 4000));
    cache.insert_object(kTestPg, objects.back());
    ASSERT_EQ(cache.find_object(kTestPg, hot_object.key), hot_object);
  }
  const auto cached_count = std::ranges::count_if(
      objects, [&](const StoredObject& object) { return cache.has_object(kTestPg, object.key); });
  EXPECT_GE(cached_count, 10);
  EXPECT_LT(cached_count, 16);
}

TEST(ObjectCache, RejectsACopyThatWasDamagedInMemory) {
  ObjectCache cache(kMiB);
  const StoredObject object = make_test_object("key", 1, 100);
  cache.insert_object(kTestPg, object);
  const Bytes cached_data = cache.find_object(kTestPg, object.key).value_or(object).data;
  const_cast<char*>(cached_data.data())[50] ^= 1;
  EXPECT_EQ(cache.find_object(kTestPg, object.key), std::nullopt);
}

class CachedReadTest : public SimulatedStoreTest {
 protected:
  StoredObject put_cached_object(std::string_view name) {
    StoredObject object = put_object(name, 1000);
    sync_changes();
    EXPECT_TRUE(has_object(object) && has_object(object));
    return object;
  }

  uint64_t get_hit_count() { return get_store().get_statistics().object_cache_hit_count; }
};

TEST_F(CachedReadTest, ThirdReadAndItsRangesComeFromTheCache) {
  const StoredObject object = put_cached_object("key");
  EXPECT_EQ(get_hit_count(), 0);
  EXPECT_TRUE(has_object(object));
  EXPECT_EQ(read_object(kTestPg, object.key, {900, 500})->data, object.data.slice(900));
  EXPECT_TRUE(read_object(kTestPg, object.key, {.offset = 2000})->data.empty());
  EXPECT_EQ(get_hit_count(), 3);
}

TEST_F(CachedReadTest, RangeReadsDoNotCachePartOfAnObject) {
  const StoredObject object = put_object("key", 1000);
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(read_object(kTestPg, object.key, {0, 10}));
  EXPECT_TRUE(has_object(object));
}

TEST_F(CachedReadTest, OverwriteAndDeleteReplaceTheCachedVersion) {
  put_cached_object("key");
  const StoredObject object = put_cached_object("key");
  delete_object("key");
  EXPECT_FALSE(read_object(kTestPg, object.key)->info.exists());
}

TEST_F(CachedReadTest, DroppedPgHasNoCachedObjects) {
  const StoredObject object = put_cached_object("key");
  get_store().drop_pg(kTestPg);
  EXPECT_FALSE(read_object(kTestPg, object.key)->info.exists());
}

TEST_F(CachedReadTest, VersionThatIsReplacedDuringItsDiskReadIsNotCached) {
  StoredObject object = put_cached_object("key");
  // The simulated disk completes about half of the reads inside the call.
  for (int count = 0; count < 20; ++count) {
    put_object("key", 1000);
    sync_changes();
    get_store().read_object(kTestPg, object.key, {}, [](const Result<StoredObject>&) {});
    object = put_object("key", 1000);
    run_for(1s);
    ASSERT_TRUE(has_object(object));
  }
}

TEST_F(CachedReadTest, ScrubVerifiesTheDiskCopyOfACachedObject) {
  corrupt_data(put_cached_object("key"));
  run_for(options.scrub_interval + 1min);
  EXPECT_EQ(get_store().list_corrupt_objects(10).size(), 1);
}

}  // namespace
}  // namespace reckon
