// The shards of uploads that never become objects.

#include "client/multipart.h"
#include "simulation/objects/object_cluster.h"

namespace reckon::simulation {
namespace {

class CodedUploadTest : public ObjectClusterTest {
 protected:
  static constexpr size_t kChunkCount = 3;
  static constexpr ErasureProfile kProfile{2, 3};

  CodedUploadTest()
      : ObjectClusterTest(/*seed=*/1, /*node_count=*/6, CodingChange{kProfile, 0s, kChunkSize}) {}

  uint64_t count_shards() {
    uint64_t shard_count = 0;
    for (const SimulatedNode& node : cluster.get_nodes()) {
      for (const auto& [set, contents] : node.get_store()->get_shards().list_contents()) {
        shard_count += contents.digest.version_count;
      }
    }
    return shard_count;
  }

  MultipartUpload upload_coded_part() {
    MultipartUpload upload = cluster.wait_for(create_upload(router, {kPool, kKey}, {})).value();
    StreamWriter writer(router, upload, 1, 30s);
    EXPECT_TRUE(write_data(writer, generate_data(kChunkCount * kChunkSize)));
    EXPECT_TRUE(cluster.wait_for(writer.finish({})));
    cluster.run_for(10s);
    EXPECT_EQ(count_shards(), kChunkCount * kProfile.get_slot_count());
    return upload;
  }

  void restart_nodes() {
    for (SimulatedNode& node : cluster.get_nodes()) node.crash();
    for (SimulatedNode& node : cluster.get_nodes()) node.start();
  }
};

TEST_F(CodedUploadTest, AbortErasesTheShardsAfterTwoGracePeriods) {
  ASSERT_TRUE(cluster.wait_for(abort_upload(router, upload_coded_part(), 10s)));
  cluster.run_for(2 * kGracePeriod + 3s);
  EXPECT_EQ(count_chunks(), 0);
  EXPECT_EQ(count_shards(), 0);
}

TEST_F(CodedUploadTest, ExpiryErasesTheShards) {
  upload_coded_part();
  cluster.run_for(kMultipartLifetime - 20s);
  EXPECT_EQ(count_shards(), kChunkCount * kProfile.get_slot_count());
  cluster.run_for(10s + 2 * kScanInterval);
  EXPECT_EQ(count_chunks(), 0);
  EXPECT_EQ(count_shards(), 0);
}

TEST_F(CodedUploadTest, PeriodicCheckErasesTheShardsThatARestartedPrimaryHasForgotten) {
  upload_coded_part();
  while (count_chunks() > 0 && cluster.get_time() < 2 * kMultipartLifetime) cluster.run_for(500ms);
  ASSERT_EQ(count_shards(), kChunkCount * kProfile.get_slot_count());
  restart_nodes();
  cluster.run_for(2 * ShardOptions().check_interval);
  EXPECT_EQ(count_shards(), 0);
}

TEST_F(CodedUploadTest, AbandonedStreamLosesItsShards) {
  {
    StreamWriter stream(cluster.add_client().get_core().get_router(), {kPool, kKey}, {});
    ASSERT_TRUE(write_data(stream, generate_data(10 * kChunkSize)));
    cluster.run_for(5s);
    ASSERT_GT(count_shards(), 0);
  }
  cluster.run_for(kStreamLifetime + 2 * kScanInterval);
  EXPECT_EQ(count_chunks(), 0);
  EXPECT_EQ(count_shards(), 0);
}

}  // namespace
}  // namespace reckon::simulation
