// Operations of many requests that are in progress while their pool splits.

#include "client/key_lister.h"
#include "client/multipart.h"
#include "client/stream_reader.h"
#include "client/upload_lister.h"
#include "map/pg_layout.h"
#include "simulation/checks/convergence.h"
#include "simulation/objects/object_cluster.h"

namespace reckon::simulation {
namespace {

class SplitObjectsTest : public ObjectClusterTest {
 protected:
  static constexpr size_t kKeyCount = 24;

  static std::string get_key(size_t index) { return fmt::format("key{:02}", index); }

  void request_doubling() {
    const PoolInfo pool = *cluster.get_latest_map()->find_pool(kPool);
    const UpdatePoolRequest request{.pool = pool.id, .pg_count = 2 * get_target_pg_count(pool)};
    ASSERT_TRUE(cluster.wait_for(cluster.call_admin(request)));
  }

  // Returns before the upper children have copied their history.
  void double_pool() {
    request_doubling();
    ASSERT_TRUE(cluster.run_until(
        [&] {
          const PoolInfo& pool = *cluster.get_latest_map()->find_pool(kPool);
          return get_pg_count(pool) == get_target_pg_count(pool);
        },
        1min));
  }
};

TEST_F(SplitObjectsTest, StreamsContinueInTheChildren) {
  const std::string data = generate_data(10 * kChunkSize);
  std::deque<StreamWriter> writers;
  for (size_t index = 0; index < kKeyCount; ++index) {
    writers.emplace_back(router, ObjectPath{kPool, get_key(index)}, PutOptions());
    ASSERT_TRUE(write_data(writers.back(), data));
  }
  double_pool();
  for (size_t index = 0; index < kKeyCount; ++index) {
    ASSERT_TRUE(write_data(writers[index], data));
    ASSERT_TRUE(cluster.wait_for(writers[index].finish({})));
    EXPECT_EQ(get_data(get_key(index)), data + data);
  }
}

TEST_F(SplitObjectsTest, MultipartUploadsAreListedAndCompleted) {
  const std::string data = generate_data(3 * kChunkSize);
  const auto list_upload_count = [&] {
    return cluster.wait_for(list_upload_page(router, kPool, {}, "")).value().uploads.size();
  };
  std::vector<MultipartUpload> uploads;
  for (size_t index = 0; index < kKeyCount; ++index) {
    uploads.push_back(cluster.wait_for(create_upload(router, {kPool, get_key(index)}, {})).value());
    StreamWriter part(router, uploads.back(), 1, 10s);
    ASSERT_TRUE(write_data(part, data));
    ASSERT_TRUE(cluster.wait_for(part.finish({})));
  }
  // This fills the upload directories of the nodes, which then outlast the split.
  ASSERT_EQ(list_upload_count(), kKeyCount);
  double_pool();
  EXPECT_EQ(list_upload_count(), kKeyCount);
  cluster.wait_until(check_convergence);
  EXPECT_EQ(list_upload_count(), kKeyCount);
  for (const MultipartUpload& upload : uploads) {
    ASSERT_TRUE(cluster.wait_for(complete_upload(router, upload, {{1}}, {})));
    EXPECT_EQ(get_data(upload.key), data);
  }
  EXPECT_EQ(list_upload_count(), 0);
}

// As a prefix delete does.
TEST_F(SplitObjectsTest, PagesCoverEachKeyOnceWhileTheListedKeysAreDeleted) {
  std::vector<std::string> expected_keys;
  for (size_t index = 0; index < kKeyCount; ++index) {
    ASSERT_TRUE(put_data(expected_keys.emplace_back(get_key(index)), "value"));
  }
  std::vector<std::string> keys;
  for (ListOptions options{.limit = kKeyCount / 3}; keys.size() < kKeyCount;) {
    double_pool();
    const ListPage page = cluster.wait_for(list_objects(router, kPool, options)).value();
    ASSERT_FALSE(page.objects.empty());
    for (const ListedObject& object : page.objects) {
      ASSERT_TRUE(remove_key(keys.emplace_back(object.key)));
    }
    options.start_after = keys.back();
  }
  EXPECT_EQ(keys, expected_keys);
  EXPECT_TRUE(cluster.wait_for(list_objects(router, kPool, {})).value().objects.empty());
}

TEST_F(SplitObjectsTest, ChunksThatWereQueuedInTheParentAreCollected) {
  const std::string data = generate_data(5 * kChunkSize);
  for (size_t index = 0; index < kKeyCount; ++index) {
    for (int count = 0; count < 2; ++count) ASSERT_TRUE(put_data(get_key(index), data));
  }
  double_pool();
  cluster.wait_until(check_convergence);
  cluster.wait_until(check_chunk_collection);
  for (size_t index = 0; index < kKeyCount; ++index) EXPECT_EQ(get_data(get_key(index)), data);
}

TEST_F(SplitObjectsTest, ObjectsExpireInTheChildren) {
  for (size_t index = 0; index < kKeyCount; ++index) {
    ASSERT_TRUE(put_data(get_key(index), "value", {.expires_in = index % 2 == 0 ? 20s : 3600s}));
  }
  double_pool();
  cluster.run_for(2min);
  EXPECT_EQ(cluster.wait_for(list_objects(router, kPool, {})).value().objects.size(),
            kKeyCount / 2);
}

}  // namespace
}  // namespace reckon::simulation
