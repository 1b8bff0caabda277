// The rate and the cost of chunk collection. scenarios/wrong_index_test.cc covers its safety.

#include "client/multipart.h"
#include "simulation/checks/store_inspection.h"
#include "simulation/objects/object_cluster.h"

namespace reckon::simulation {
namespace {

class CollectionTest : public ObjectClusterTest {
 protected:
  static constexpr size_t kChunksPerObject = 2;

  CollectionTest() : ObjectClusterTest(/*seed=*/1, /*node_count=*/3) {}

  void set_disk_latency(Duration min_latency, Duration max_latency) {
    for (SimulatedNode& node : cluster.get_nodes()) {
      node.get_disk().get_options().min_latency = min_latency;
      node.get_disk().get_options().max_latency = max_latency;
    }
  }

  // Makes `put_count` concurrent puts to `key_count` keys.
  void put_objects(size_t put_count, size_t key_count) {
    std::vector<Future<Result<Version>>> puts(put_count);
    for (size_t index = 0; index < put_count; ++index) {
      puts[index] = start_put(std::to_string(index % key_count),
                              generate_data(kChunksPerObject * kChunkSize));
    }
    for (const auto& put : puts) ASSERT_EQ(get_outcome(cluster.wait_for(put)), "ok");
  }

  // Each of the three nodes has every key.
  size_t count_keys(KeySpace space) {
    Store& store = *get_primary().get_store();
    size_t key_count = 0;
    for (const PgId pg : store.list_pgs()) {
      key_count += std::ranges::count_if(list_all_objects(store, pg), [&](const auto& object) {
        return object.info.exists() && get_key_space(object.key) == space;
      });
    }
    return key_count;
  }
};

class CollectionRateTest : public CollectionTest, public testing::WithParamInterface<size_t> {};

TEST_P(CollectionRateTest, KeepsUpWithOverwritesOnSlowDisks) {
  const size_t key_count = GetParam();
  set_disk_latency(10ms, 30ms);
  for (size_t round = 0; round < 12; ++round) put_objects(64, key_count);
  cluster.run_for(kGracePeriod + 1s);
  EXPECT_EQ(count_keys(KeySpace::Chunk), key_count * kChunksPerObject);
}

INSTANTIATE_TEST_SUITE_P(KeyCounts, CollectionRateTest, testing::Values(1, 64));

TEST_F(CollectionTest, ResumesAfterEveryNodeRestarts) {
  constexpr size_t kObjectCount = 300;
  put_objects(kObjectCount, kObjectCount);
  put_objects(50, 50);
  ASSERT_TRUE(remove_key("99"));
  for (SimulatedNode& node : cluster.get_nodes()) node.crash();
  for (SimulatedNode& node : cluster.get_nodes()) node.start();

  static_assert(4 * kGracePeriod < kScanInterval / 2, "the periodic scan must not have started");
  cluster.run_for(4 * kGracePeriod);
  EXPECT_EQ(count_keys(KeySpace::Chunk), (kObjectCount - 1) * kChunksPerObject);
}

TEST_F(CollectionTest, OneScanDeletesAllExpiredUploadsOnSlowDisks) {
  std::vector<Future<Result<MultipartUpload>>> uploads(1000);
  for (const auto& upload : uploads) {
    router.run_task(create_upload(router, {kPool, generate_data(8)}, {}), upload.get_callback());
  }
  for (const auto& upload : uploads) ASSERT_TRUE(cluster.wait_for(upload));
  set_disk_latency(10ms, 30ms);
  cluster.run_for(kMultipartLifetime + kScanInterval + 10s);
  EXPECT_EQ(count_keys(KeySpace::Upload), 0);
}

}  // namespace
}  // namespace reckon::simulation
