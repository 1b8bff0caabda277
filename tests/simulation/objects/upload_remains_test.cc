// Chunks, markers and receipts that are irreparable, replaced or from release 0.1.

#include "client/multipart.h"
#include "client/object_requests.h"
#include "common/stored_value.h"
#include "simulation/objects/object_cluster.h"
#include "unit/known_bug.h"

namespace reckon::simulation {
namespace {

class UploadRemainsTest : public ObjectClusterTest {
 protected:
  void put_part() {
    StreamWriter writer(router, upload, 1, 30s);
    ASSERT_TRUE(write_data(writer, generate_data(3 * kChunkSize)));
    ASSERT_TRUE(cluster.wait_for(writer.finish({})));
  }

  std::string_view complete_part() {
    return get_outcome(cluster.wait_for(complete_upload(router, upload, {{1}}, {})));
  }

  void mutate_key(StoredObject object) {
    ASSERT_TRUE(cluster.wait_for(router.mutate_key(kPool, {.object = std::move(object)}, 10s)));
  }

  void write_marker_of_release_01() {
    // Release 0.1 stored the four fields of a marker without a size.
    const Bytes marker = encode(std::pair(std::pair(kLargeObjectFormatVersion, std::string(kKey)),
                                          std::pair(WallTime(), ClusterTime::max())));
    mutate_key({keys.make_marker_key(),
                {.kind = ObjectKind::Manifest, .tag = std::string(kMultipartTag)},
                {},
                marker});
    ASSERT_TRUE(cluster.wait_for(list_parts(router, upload, 10s)));
  }

  std::vector<IndexedObject> list_rows(const std::string& prefix) {
    const KeyScanRequest request{pg.pool, {prefix, prefix}};
    return cluster.wait_for(get_primary().get_store()->scan_keys(request)).objects;
  }

  void corrupt_header(const std::string& key, const ReplicaSet& members) {
    cluster.run_for(2s);
    for (const NodeId id : members) {
      SimulatedNode& node = cluster.get_node(id);
      for (const auto& [name, contents] : node.get_disk().take_snapshot()) {
        const size_t offset = contents.find(key);
        if (name.starts_with("segment-") && offset != std::string::npos) {
          node.corrupt_disk(name, offset);
        }
      }
    }
  }

  void corrupt_header_on_all_members(const std::string& key) {
    corrupt_header(key, cluster.get_replica_set(pg));
    ASSERT_EQ(get_outcome(cluster.wait_for(router.read_key(kPool, {.key = key}, {10s}))),
              "corrupt");
  }

  const PgId pg = cluster.locate_key(kKey);
  const MultipartUpload upload = cluster.wait_for(create_upload(router, {kPool, kKey}, {})).value();
  const UploadKeys keys{hash_object_name(kKey), {std::stoull(upload.upload_id, nullptr, 16)}};
};

class IrreparableChunkTest : public UploadRemainsTest,
                             public testing::WithParamInterface<size_t> {};

TEST_P(IrreparableChunkTest, ChunksGoOnlyWithTheirObject) {
  put_part();
  ASSERT_EQ(complete_part(), "ok");
  cluster.run_for(2 * kGracePeriod);
  const std::vector<IndexedObject> chunks = list_rows(keys.make_chunk_prefix());
  for (size_t index = 0; index < GetParam(); ++index) {
    corrupt_header_on_all_members(chunks.at(index).key);
  }
  // The end of another upload has all uploads of the key examined.
  const auto other = cluster.wait_for(create_upload(router, {kPool, kKey}, {})).value();
  ASSERT_TRUE(cluster.wait_for(abort_upload(router, other, 10s)));
  cluster.run_for(2 * kScanInterval);
  EXPECT_EQ(count_chunks(), 3);
  ASSERT_TRUE(remove_key(kKey));
  cluster.run_for(2 * kGracePeriod);
  EXPECT_EQ(count_chunks(), 0);
}

INSTANTIATE_TEST_SUITE_P(CorruptCount, IrreparableChunkTest, testing::Values(1, 3));

TEST_F(UploadRemainsTest, IrreparableReceiptIsDeleted) {
  put_part();
  ASSERT_EQ(complete_part(), "ok");
  corrupt_header_on_all_members(keys.make_receipt_key());
  cluster.run_for(2 * kScanInterval);
  EXPECT_TRUE(list_rows(keys.make_receipt_key()).empty());
  EXPECT_EQ(get_data(kKey).size(), 3 * kChunkSize);
}

TEST_F(UploadRemainsTest, UploadWithOneIntactMarkerIsKeptEvenWhileItsNodeIsDown) {
  ReplicaSet members = cluster.get_replica_set(pg);
  SimulatedNode& intact = cluster.get_node(members.back());
  members.pop_back();
  corrupt_header(keys.make_marker_key(), members);
  intact.crash();
  cluster.run_for(2 * kScanInterval);
  intact.start();
  cluster.run_for(2 * kScanInterval);
  EXPECT_TRUE(cluster.wait_for(list_parts(router, upload, 10s)));
}

TEST_F(UploadRemainsTest, UploadWhoseMarkerIsCorruptOnThePrimaryIsKept) {
  corrupt_header(keys.make_marker_key(), {get_primary().get_id()});
  cluster.run_for(2 * kScanInterval);
  EXPECT_TRUE(cluster.wait_for(list_parts(router, upload, 10s)));
}

TEST_F(UploadRemainsTest, UploadWithAnIrreparableMarkerCanBeAborted) {
  corrupt_header_on_all_members(keys.make_marker_key());
  EXPECT_TRUE(cluster.wait_for(abort_upload(router, upload, 10s)));
  EXPECT_TRUE(list_rows(keys.make_marker_key()).empty());
}

TEST_F(UploadRemainsTest, HalfDoneCompletionOfRelease01ReplacesNoLaterWrite) {
  put_part();
  write_marker_of_release_01();
  // Nothing shows whether the upload's manifest preceded this put.
  ASSERT_TRUE(put_data(kKey, "later"));
  EXPECT_EQ(complete_part(), "not_found");
  EXPECT_EQ(get_data(kKey), "later");
}

TEST_F(UploadRemainsTest, HalfDoneCompletionOfRelease01RestoresNoPurgedKey) {
  put_part();
  write_marker_of_release_01();
  ASSERT_TRUE(put_data(kKey, "later"));
  ASSERT_TRUE(remove_key(kKey));
  Store& store = *get_primary().get_store();
  ASSERT_TRUE(cluster.run_until(
      [&] { return store.find_object(pg, make_object_key(kKey)).sequence == 0; }, 1h));
  cluster.run_for(10s);
  EXPECT_EQ(complete_part(), "not_found");
}

TEST_F(UploadRemainsTest, HalfDoneCompletionOfRelease01RestoresNoKeyThatRelease03Purged) {
  put_part();
  write_marker_of_release_01();
  ASSERT_TRUE(put_data(kKey, "later"));
  const Version tombstone = remove_key(kKey).value();
  cluster.run_for(50ms);
  for (const NodeId id : cluster.get_replica_set(pg)) {
    cluster.get_node(id).get_store()->raise_purge_floor(pg, tombstone);
  }
  cluster.run_for(1s);
  ASSERT_EQ(get_primary().get_store()->find_object(pg, make_object_key(kKey)).sequence, 0);
  const std::string_view outcome = complete_part();
  expect_known_bug("CLIENT-13", [&] { EXPECT_EQ(outcome, "not_found"); });
}

TEST_F(UploadRemainsTest, ChunksOfADeadPartWriterAreCollected) {
  {
    StreamWriter writer(router, upload, 1, 30s);
    ASSERT_TRUE(write_data(writer, generate_data(3 * kChunkSize)));
  }
  cluster.run_for(1s);
  ASSERT_GT(count_chunks(), 0);
  cluster.run_for(kStreamLifetime + 2 * kScanInterval);
  EXPECT_EQ(count_chunks(), 0);
}

TEST_F(UploadRemainsTest, CommittedPartOutlivesTheMarkerOfItsWriter) {
  put_part();
  EXPECT_EQ(list_rows("u").size(), 1);
  const size_t chunk_count = count_chunks();
  cluster.run_for(kStreamLifetime + 2 * kScanInterval);
  EXPECT_EQ(count_chunks(), chunk_count);
  ASSERT_EQ(complete_part(), "ok");
  cluster.run_for(2 * kScanInterval);
  EXPECT_EQ(get_data(kKey).size(), 3 * kChunkSize);
}

// A writer that is cut off looks like a dead one.
TEST_F(UploadRemainsTest, PartWriterCannotCommitOnceItsChunksMayBeCollected) {
  put_part();
  const size_t chunk_count = count_chunks();
  StreamWriter writer(router, upload, 1, 30s);
  ASSERT_TRUE(write_data(writer, generate_data(5 * kChunkSize)));
  cluster.run_for(1s);
  SimulatedNetwork& network = cluster.get_network();
  network.set_frame_filter([](const SentFrame& sent) {
    return decode_message<MutateRequest>(sent) ? FrameAction::Hold : FrameAction::Deliver;
  });
  ASSERT_TRUE(cluster.run_until([&] { return count_chunks() == chunk_count; },
                                kStreamLifetime + 2 * kScanInterval));
  network.set_frame_filter(nullptr);
  network.release_held_frames();
  cluster.run_for(kStreamLifetime);
  EXPECT_EQ(get_outcome(cluster.wait_for(writer.finish({}))), "unavailable");
  EXPECT_EQ(count_chunks(), chunk_count);
  ASSERT_EQ(complete_part(), "ok");
  EXPECT_EQ(get_data(kKey).size(), 3 * kChunkSize);
}

// The writer of such a chunk commits its part without a marker of its own, at any later time.
class PartWriterOfRelease03 : public UploadRemainsTest {
 protected:
  void SetUp() override {
    StoredObject chunk{.key = keys.make_chunk_key({5}, 0), .metadata = Bytes::copy_from(kKey)};
    set_inline_data(chunk, Bytes::copy_from("data"));
    mutate_key(std::move(chunk));
    cluster.run_for(kStreamLifetime + 2 * kScanInterval);
  }
};

TEST_F(PartWriterOfRelease03, SlowWriterKeepsItsChunks) {
  mutate_key({keys.make_part_key(1),
              {.kind = ObjectKind::Manifest, .size_bytes = 4},
              Bytes::copy_from(kKey),
              encode_stored(Manifest{.upload_id = keys.upload_id, .extents = {{{5}, 4, 4}}})});
  cluster.run_for(2 * kScanInterval);
  ASSERT_EQ(complete_part(), "ok");
  EXPECT_EQ(get_data(kKey), "data");
}

TEST_F(PartWriterOfRelease03, ChunksOfADeadWriterAreCollected) {
  expect_known_bug("REC-7", [&] { EXPECT_EQ(count_chunks(), 0); });
}

TEST_F(UploadRemainsTest, ChunksOfAReplacedPartAreCollected) {
  put_part();
  const size_t chunk_count = count_chunks();
  put_part();
  cluster.run_for(2 * kScanInterval);
  EXPECT_EQ(count_chunks(), chunk_count);
}

TEST_F(UploadRemainsTest, ReplacedPartIsCollectedAfterARestartButNotAPartInProgress) {
  put_part();
  const std::string data = generate_data(3 * kChunkSize);
  StreamWriter slow_writer(router, upload, 1, 30s);
  ASSERT_TRUE(write_data(slow_writer, data));
  cluster.run_for(1s);
  const size_t chunk_count = count_chunks();
  put_part();
  for (SimulatedNode& node : cluster.get_nodes()) node.crash();
  for (SimulatedNode& node : cluster.get_nodes()) node.start();
  cluster.run_for(2 * kScanInterval);
  EXPECT_EQ(count_chunks(), chunk_count);
  ASSERT_TRUE(cluster.wait_for(slow_writer.finish({})));
  cluster.run_for(2 * kGracePeriod);
  ASSERT_EQ(complete_part(), "ok");
  EXPECT_EQ(get_data(kKey), data);
}

TEST_F(UploadRemainsTest, AbortedPartWriterLeavesNoChunk) {
  put_part();
  const size_t chunk_count = count_chunks();
  StreamWriter writer(router, upload, 1, 30s);
  ASSERT_TRUE(write_data(writer, generate_data(100 * kChunkSize)));
  TaskScope tasks;
  tasks.spawn(writer.abort());
  cluster.run_for(2 * kGracePeriod);
  EXPECT_EQ(count_chunks(), chunk_count);
  ASSERT_EQ(complete_part(), "ok");
  EXPECT_EQ(get_data(kKey).size(), 3 * kChunkSize);
}

TEST_F(UploadRemainsTest, PartWhoseCommitIsCancelledLeavesNoChunk) {
  StreamWriter writer(router, upload, 1, 30s);
  writer.set_commit_function([](Mutation) -> Task<Result<MutationResult>> {
    co_return make_error(ErrorCode::Unavailable, "the client closed its connection");
  });
  ASSERT_TRUE(write_data(writer, generate_data(3 * kChunkSize)));
  ASSERT_EQ(get_outcome(cluster.wait_for(writer.finish({}))), "unavailable");
  cluster.run_for(kGracePeriod);
  EXPECT_EQ(count_chunks(), 0);
}

Task<Result<MutationResult>> commit_and_refuse(RequestRouter& router, std::string pool,
                                               Mutation mutation) {
  std::ignore = co_await router.mutate_key(pool, std::move(mutation), 30s);
  co_return make_error(ErrorCode::NoSpace, "the pool is full");
}

TEST_F(UploadRemainsTest, CommittedPartKeepsItsChunksAfterAWrongRefusal) {
  StreamWriter writer(router, upload, 1, 30s);
  writer.set_commit_function(std::bind_front(commit_and_refuse, std::ref(router), kPool));
  const std::string data = generate_data(3 * kChunkSize);
  ASSERT_TRUE(write_data(writer, data));
  ASSERT_EQ(get_outcome(cluster.wait_for(writer.finish({}))), "no_space");
  ASSERT_EQ(complete_part(), "ok");
  EXPECT_EQ(get_data(kKey), data);
}

// The commit of a part gets no reply, and its repetitions meet a quota.
class UnansweredPartTest : public UploadRemainsTest, public testing::WithParamInterface<bool> {
 protected:
  void set_quota(uint64_t quota_bytes) {
    ASSERT_TRUE(cluster.wait_for(
        cluster.call_admin(UpdatePoolRequest{.pool = pg.pool, .quota_bytes = quota_bytes})));
    // Both calls together must take less than the lifetime of the writer's marker.
    ASSERT_TRUE(cluster.run_until(
        [&] {
          const MapPointer map = get_primary().get_map();
          return map->find_pool(pg.pool)->has_reached_quota == (quota_bytes > 0);
        },
        3s));
  }
};

TEST_P(UnansweredPartTest, KeepsItsChunks) {
  const bool holds_request = GetParam();
  SimulatedNetwork& network = cluster.get_network();
  const std::string data = generate_data(3 * kChunkSize);
  StreamWriter writer(router, upload, 1, 30s);
  ASSERT_TRUE(write_data(writer, data));
  bool has_sent_commit = false;
  network.set_frame_filter([&](const SentFrame& sent) {
    const auto request = decode_message<MutateRequest>(sent);
    has_sent_commit |= request && !request->mutation.companions.empty();
    const bool is_held = has_sent_commit && sent.frame.type == MutateRequest::kType &&
                         request.has_value() == holds_request;
    return is_held ? FrameAction::Hold : FrameAction::Deliver;
  });
  TaskScope tasks;
  const Future<Result<Version>> version = start_task(tasks, writer.finish({}));
  set_quota(1);
  ASSERT_GT(network.get_held_frame_count(), 0);
  network.set_frame_filter(nullptr);
  EXPECT_EQ(get_outcome(cluster.wait_for(version)), holds_request ? "outcome_unknown" : "ok");
  tasks.spawn(writer.abort());

  set_quota(0);
  network.release_held_frames();
  cluster.run_for(2 * kGracePeriod);
  ASSERT_EQ(complete_part(), "ok");
  EXPECT_EQ(get_data(kKey), data);
}

INSTANTIATE_TEST_SUITE_P(HoldsRequest, UnansweredPartTest, testing::Bool());

}  // namespace
}  // namespace reckon::simulation
