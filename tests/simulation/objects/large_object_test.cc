#include "client/stream_reader.h"
#include "simulation/checks/call_observer.h"
#include "simulation/objects/object_cluster.h"

namespace reckon::simulation {
namespace {

class LargeObjectTest : public ObjectClusterTest {
 protected:
  // Appends to `data` until the end of the range or an error.
  Result<Bytes> read_to_end(StreamReader& reader, std::string& data) {
    while (true) {
      Result<Bytes> piece = cluster.wait_for(reader.read());
      if (!piece || piece->empty()) return piece;
      data += piece->view();
    }
  }

  StreamWriter writer{router, {kPool, kKey}, {.timeout = 50s}};
};

TEST_F(LargeObjectTest, SizesAroundChunkBoundariesRoundTrip) {
  for (const size_t size : {0, 1, 99, 100, 101, 199, 200, 201, 800, 901, 5000}) {
    const std::string data = generate_data(size);
    ASSERT_TRUE(put_data(kKey, data));
    EXPECT_EQ(get_data(kKey), data);
    EXPECT_EQ(get_object(kKey)->stat.size_bytes, size);
  }
}

TEST_F(LargeObjectTest, RangeReadTouchesOnlyItsChunks) {
  const std::string data = generate_data(1050);
  ASSERT_TRUE(put_data(kKey, data));
  const auto read_count = std::make_shared<size_t>();
  cluster.get_network().add_frame_observer([read_count](const SentFrame& sent) {
    if (decode_message<ReadRequest>(sent)) ++*read_count;
  });
  for (const uint64_t offset : {0UL, 1UL, 99UL, 100UL, 550UL, 1049UL, 1050UL, UINT64_MAX}) {
    for (const uint64_t length : {0UL, 1UL, 2UL, 100UL, 101UL, 950UL, UINT64_MAX}) {
      const std::string expected = data.substr(std::min(offset, data.size()), length);
      const size_t chunk_count =
          expected.empty() ? 0
                           : (offset + expected.size() - 1) / kChunkSize - offset / kChunkSize + 1;
      *read_count = 0;
      EXPECT_EQ(get_data(kKey, {offset, length}), expected);
      // The reply with the manifest has a short range too.
      EXPECT_EQ(*read_count, expected.size() <= 4 * kChunkSize ? 1 : 1 + chunk_count);
    }
  }
}

TEST_F(LargeObjectTest, ReplyHasAllOfARangeOrNoneOfIt) {
  const std::string data = generate_data(3 * kChunkSize);
  ASSERT_TRUE(put_data(kKey, data));
  const auto read_head = [&](ByteRange range) {
    const ReadRequest request{.key = make_object_key(kKey), .content_range = range};
    return cluster.wait_for(router.read_key(kPool, request, {})).value();
  };
  const ReadResult head = read_head({.offset = 50});
  EXPECT_EQ(head.content.pieces.at(0).view(), data.substr(50));

  const Manifest manifest = decode_manifest(head.data, data.size()).value();
  const UploadKeys keys{hash_object_name(kKey), manifest.upload_id};
  const Mutation deletion{.object = {keys.make_chunk_key(manifest.extents.at(0).id, 1)}};
  ASSERT_TRUE(cluster.wait_for(router.mutate_key(kPool, deletion, 1s)));
  EXPECT_TRUE(read_head({.offset = 50}).needs_chunk_reads());
  EXPECT_EQ(get_data(kKey), "corrupt");
  EXPECT_EQ(get_data(kKey, {.offset = 2 * kChunkSize}), data.substr(2 * kChunkSize));
}

TEST_F(LargeObjectTest, StreamIsInvisibleUntilItFinishes) {
  ASSERT_TRUE(put_data(kKey, "old"));
  std::string data;
  for (const size_t size : {0, 1, 7, 92, 250, 3, 1000}) {
    const std::string piece = generate_data(size);
    ASSERT_TRUE(write_data(writer, piece));
    data += piece;
    EXPECT_EQ(get_data(kKey), "old");
  }
  const Metadata metadata = {{"duration", "90"}};
  const Result<Version> version = cluster.wait_for(writer.finish({metadata, "digest"}));

  const Object object = get_object(kKey).value();
  EXPECT_EQ(object.data.view(), data);
  EXPECT_EQ(object.stat.version, version.value());
  EXPECT_EQ(object.stat.tag, "digest");
  EXPECT_EQ(object.stat.metadata, metadata);
  EXPECT_EQ(get_outcome(write_data(writer, "more")), "invalid_argument");
}

TEST_F(LargeObjectTest, PutSurvivesTheFailureOfEachMemberInTurn) {
  std::string data;
  for (const NodeId member : cluster.get_replica_set(cluster.locate_key(kKey))) {
    const std::string piece = generate_data(3000);
    ASSERT_TRUE(write_data(writer, piece.substr(0, 1500)));
    cluster.get_node(member).crash(CrashMode::PowerLoss);
    ASSERT_TRUE(write_data(writer, piece.substr(1500)));
    cluster.get_node(member).start();
    data += piece;
  }
  ASSERT_TRUE(cluster.wait_for(writer.finish({})));
  EXPECT_EQ(get_data(kKey), data);
}

TEST_F(LargeObjectTest, ReaderGetsItsVersionWithinTheGracePeriodAndAnErrorAfterIt) {
  const std::string old_data = generate_data(3000);
  ASSERT_TRUE(put_data(kKey, old_data));
  auto fast_reader = cluster.wait_for(StreamReader::open(router, {kPool, kKey}, {}));
  auto slow_reader = cluster.wait_for(StreamReader::open(router, {kPool, kKey}, {}));
  std::string slow_data(cluster.wait_for(slow_reader->read())->view());
  ASSERT_TRUE(put_data(kKey, generate_data(3000)));

  cluster.run_for(kGracePeriod / 2);
  std::string fast_data;
  EXPECT_TRUE(read_to_end(*fast_reader, fast_data));
  EXPECT_EQ(fast_data, old_data);

  cluster.run_for(kGracePeriod);
  EXPECT_EQ(get_outcome(read_to_end(*slow_reader, slow_data)), "object_changed");
  EXPECT_TRUE(old_data.starts_with(slow_data));
  EXPECT_EQ(get_outcome(cluster.wait_for(slow_reader->read())), "object_changed");
}

TEST_F(LargeObjectTest, UnreferencedChunksAreCollectedAfterTheGracePeriod) {
  const auto count_remaining_chunks = [&] {
    cluster.run_for(kGracePeriod + 200ms);
    return count_chunks();
  };
  ASSERT_TRUE(put_data(kKey, generate_data(5000)));
  ASSERT_TRUE(put_data(kKey, generate_data(300)));
  EXPECT_EQ(get_outcome(put_data(kKey, generate_data(700), {.if_absent = true})),
            "condition_failed");
  ASSERT_TRUE(write_data(writer, generate_data(2000)));
  TaskScope tasks;
  tasks.spawn(writer.abort());
  EXPECT_EQ(count_remaining_chunks(), 3);
  ASSERT_TRUE(remove_key(kKey));
  EXPECT_EQ(count_remaining_chunks(), 0);
}

TEST_F(LargeObjectTest, ScanCollectsWhatAFailedPrimaryHadQueued) {
  const std::string data = generate_data(300);
  ASSERT_TRUE(put_data(kKey, generate_data(500)));
  ASSERT_TRUE(put_data(kKey, data));
  SimulatedNode& primary = get_primary();
  primary.crash();
  primary.start();
  cluster.run_for(2 * kScanInterval);
  EXPECT_EQ(count_chunks(), 3);
  EXPECT_EQ(get_data(kKey), data);
}

TEST_F(LargeObjectTest, SlowWriterOutlastsTheUploadLifetime) {
  const std::string data = generate_data(20 * kChunkSize);
  for (size_t offset = 0; offset < data.size(); offset += kChunkSize) {
    ASSERT_TRUE(write_data(writer, data.substr(offset, kChunkSize)));
    cluster.run_for(kStreamLifetime / 3);
  }
  ASSERT_TRUE(cluster.wait_for(writer.finish({})));
  EXPECT_EQ(get_data(kKey), data);
}

TEST_F(LargeObjectTest, DelayedManifestCannotCommitAfterItsChunksAreCollected) {
  ASSERT_TRUE(put_data(kKey, "old"));
  ASSERT_TRUE(write_data(writer, generate_data(500)));
  cluster.get_network().set_frame_filter([](const SentFrame& sent) {
    const auto request = decode_message<MutateRequest>(sent);
    const bool is_commit = request && request->mutation.object.key == make_object_key(kKey);
    return is_commit ? FrameAction::Hold : FrameAction::Deliver;
  });
  const Future<Result<Version>> version;
  router.run_task(writer.finish({}), version.get_callback());
  ASSERT_TRUE(cluster.run_until([&] { return count_chunks() == 5; }));
  ASSERT_TRUE(cluster.run_until([&] { return count_chunks() == 0; }, 45s));

  cluster.get_network().set_frame_filter(nullptr);
  cluster.get_network().release_held_frames();
  EXPECT_EQ(get_outcome(cluster.wait_for(version)), "unavailable");
  EXPECT_EQ(get_data(kKey), "old");
}

TEST_F(LargeObjectTest, ManifestClosesTheUploadWithoutAnotherRequest) {
  const std::string data = generate_data(500);
  cluster.get_network().set_frame_filter([](const SentFrame& sent) {
    const auto request = decode_message<MutateRequest>(sent);
    const bool is_deletion = request && !request->mutation.object.info.exists();
    return is_deletion ? FrameAction::Drop : FrameAction::Deliver;
  });
  ASSERT_TRUE(put_data(kKey, data));
  cluster.run_for(1s);
  EXPECT_TRUE(check_chunk_collection(cluster));
  cluster.run_for(3 * kScanInterval);
  EXPECT_TRUE(check_chunk_collection(cluster));
  EXPECT_EQ(get_data(kKey), data);
}

}  // namespace
}  // namespace reckon::simulation
