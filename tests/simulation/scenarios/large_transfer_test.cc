// Which members a client reads a large object from, and that it transfers the data once.

#include <gtest/gtest.h>

#include "protocol/peer_messages.h"
#include "simulation/checks/checked_cluster.h"
#include "simulation/scenarios/frame_holds.h"

namespace reckon::simulation {
namespace {

class LargeTransfer : public testing::Test {
 protected:
  explicit LargeTransfer(FeatureLevel level = kMaxFeatureLevel) : feature_level(level) {
    cluster.get_network().add_frame_observer([this](const SentFrame& sent) {
      if (sent.frame.get_body_size() < kMinBulkSize) return;
      if (sent.frame.type == ReadRequest::kType) ++reply_counts[sent.source];
      if (sent.frame.type == MutateRequest::kType) ++body_count;
    });
  }

  Future<Result<Version>> start_put(size_t size_bytes) {
    return cluster.get_history().put_object(writer, {"key"}, size_bytes);
  }
  Result<Object> get_object(SimulatedClient& reader) {
    return cluster.wait_for(cluster.get_history().get_object(reader, {"key"}));
  }

  std::map<const SimulatedMachine*, int> reply_counts;
  int body_count = 0;
  const FeatureLevel feature_level;
  CheckedCluster cluster{/*seed=*/1,
                         {.store = {.index_kind = IndexKind::Memory,
                                    .min_segment_bytes = 16 * kMiB,
                                    .max_segment_bytes = 16 * kMiB},
                          .client = {.uses_datagrams = true},
                          .feature_level = feature_level},
                         /*durability_check_fraction=*/0};
  FrameHolds holds{cluster.get_network()};
  SimulatedClient& writer = cluster.add_client();
};

// The parameter is the size of the object, which has one inline version or two chunks.
class HotObject : public LargeTransfer, public testing::WithParamInterface<size_t> {
 protected:
  // At this level there are no cache nodes.
  HotObject() : LargeTransfer(kMinFeatureLevel) {}
};

TEST_P(HotObject, ClientsThatReadItOnceUseEveryMember) {
  constexpr int kReaderCount = 60;
  ASSERT_TRUE(cluster.wait_for(start_put(GetParam())));
  for (int index = 0; index < kReaderCount; ++index) ASSERT_TRUE(get_object(cluster.add_client()));
  ASSERT_EQ(reply_counts.size(), 3);
  for (const auto& [machine, count] : reply_counts) EXPECT_GE(count, kReaderCount / 6);
}

INSTANTIATE_TEST_SUITE_P(, HotObject, testing::Values(kMiB, 2 * kMiB));

// The history checks the metadata, which a member's reply to a datagram lacks.
TEST_F(LargeTransfer, ClientsThatReadAHotObjectOnceUseEveryNode) {
  constexpr int kReaderCount = 120;
  ASSERT_TRUE(cluster.wait_for(start_put(kMiB)));
  for (int index = 0; index < kReaderCount; ++index) ASSERT_TRUE(get_object(cluster.add_client()));
  ASSERT_EQ(reply_counts.size(), cluster.get_nodes().size());
  for (const auto& [machine, count] : reply_counts) EXPECT_LE(count, kReaderCount / 2);
}

TEST_F(LargeTransfer, ReadClosesTheConnectionOfTheAttemptThatHasLost) {
  ASSERT_TRUE(cluster.wait_for(start_put(kMiB)));
  const SimulatedMachine* slow_machine = nullptr;
  cluster.get_network().set_frame_filter([&](const SentFrame& sent) {
    const bool is_first_large_reply = slow_machine == nullptr && sent.frame.get_body_size() > kMiB;
    if (is_first_large_reply) slow_machine = sent.source;
    return is_first_large_reply ? FrameAction::Drop : FrameAction::Deliver;
  });
  SimulatedClient& reader = cluster.add_client();
  ASSERT_TRUE(get_object(reader));
  ASSERT_EQ(reply_counts.size(), 2);
  for (const auto& [machine, count] : reply_counts) {
    EXPECT_EQ(reader.get_process().get_transport().is_connected(
                  cluster.find_node(machine)->get_destination(), Channel::Data),
              machine != slow_machine);
  }
}

TEST_F(LargeTransfer, OneReplyHasAnObjectOfFourChunks) {
  ASSERT_TRUE(cluster.wait_for(start_put(4 * kMiB)));
  ASSERT_TRUE(get_object(writer));
  reply_counts.clear();
  EXPECT_EQ(get_object(writer).value().data.size(), 4 * kMiB);
  ASSERT_EQ(reply_counts.size(), 1);
  EXPECT_EQ(reply_counts.begin()->second, 1);
}

TEST_F(LargeTransfer, PutSendsItsChunksBeforeAnyReply) {
  // The transfer time of a chunk, which lets the marker arrive first.
  cluster.get_network().get_options().bulk_latency = 5ms;
  FrameHold& replies = holds.hold_replies<MutateRequest>();
  const Future<Result<Version>> put = start_put(3 * kMiB);
  cluster.run_for(1s);
  EXPECT_EQ(body_count, 3);
  holds.release_frames(replies);
  EXPECT_TRUE(cluster.wait_for(put));
  EXPECT_EQ(body_count, 3);
}

TEST_F(LargeTransfer, ChunksBehindAPendingMarkerAreReplicatedOnBulkConnections) {
  cluster.get_network().get_options().bulk_latency = 5ms;
  FrameHold& replies = holds.hold_replies<AppendRequest>();
  const Future<Result<Version>> put = start_put(2 * kMiB);
  cluster.run_for(80ms);
  const ReplicaSet members = cluster.get_replica_set(cluster.locate_key("key"));
  for (const NodeId member : std::span(members).subspan(1)) {
    EXPECT_TRUE(cluster.get_node(members[0])
                    .get_process()
                    .get_transport()
                    .is_connected(cluster.get_node(member).get_destination(), Channel::Bulk));
  }
  holds.release_frames(replies);
  EXPECT_TRUE(cluster.wait_for(put));
}

TEST_F(LargeTransfer, PutRepeatsTheChunksThatHaveOvertakenItsMarker) {
  FrameHold& marker = holds.add_hold({.type = MutateRequest::kType, .max_frame_count = 1});
  const Future<Result<Version>> put = start_put(2 * kMiB);
  cluster.run_for(80ms);
  holds.release_frames(marker);
  EXPECT_TRUE(cluster.wait_for(put));
  EXPECT_EQ(body_count, 4);
  EXPECT_EQ(get_object(writer).value().data.size(), 2 * kMiB);
}

TEST_F(LargeTransfer, PutWithALateReplySendsItsBodyOnce) {
  FrameHold& replies = holds.hold_replies<MutateRequest>();
  const Future<Result<Version>> put = start_put(kMiB);
  cluster.run_for(8s);
  holds.release_frames(replies);
  EXPECT_TRUE(cluster.wait_for(put));
  EXPECT_EQ(body_count, 1);
}

}  // namespace
}  // namespace reckon::simulation
