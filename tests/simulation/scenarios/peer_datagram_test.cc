// When a primary sends appends and commit notices as datagrams.

#include "node/peer_datagram_sender.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class PeerDatagrams : public Scenario {
 protected:
  explicit PeerDatagrams(void (*change_options)(ClusterOptions&) = [](ClusterOptions&) {})
      : Scenario(change_options) {
    // The first put requests a ticket, and the second is the trial.
    put_slowly(3);
    cluster.get_network().add_frame_observer([counts = counts_](const SentFrame& sent) {
      if (sent.frame.type != AppendRequest::kType || sent.frame.kind != FrameKind::Request) return;
      // A datagram has no call id.
      ++(sent.frame.call_id == 0 ? counts->datagram_count : counts->connection_count);
    });
  }

  // Returns the longest latency.
  Duration put_slowly(int put_count, size_t size_bytes = 100) {
    Duration max_latency = 0s;
    for (int index = 0; index < put_count; ++index) {
      const MonotonicTime start_time = a.get_process().get_time();
      put_value(a, "key", std::string(size_bytes, 'x'));
      max_latency = std::max(max_latency, a.get_process().get_time() - start_time);
      cluster.run_for(200ms);
    }
    return max_latency;
  }

  struct AppendCounts {
    size_t datagram_count = 0;
    size_t connection_count = 0;
  };

  std::shared_ptr<AppendCounts> counts_ = std::make_shared<AppendCounts>();
  double& loss_probability_ = cluster.get_network().get_options().datagrams.loss_probability;
};

TEST_F(PeerDatagrams, OccasionalPutNeedsNoFrameOnAConnection) {
  put_slowly(10);
  EXPECT_EQ(counts_->datagram_count, 20);
  EXPECT_EQ(counts_->connection_count, 0);
  EXPECT_TRUE(get_replica(b).pending.empty());
  EXPECT_TRUE(get_replica(c).pending.empty());
}

TEST_F(PeerDatagrams, LargePutUsesTheConnection) {
  put_slowly(1, 2 * datagram::kMaxDataSize);
  EXPECT_EQ(counts_->datagram_count, 0);
}

TEST_F(PeerDatagrams, BusyPeerGetsNone) {
  for (int index = 0; index < 300; ++index) put_value(a, "key", "value");
  EXPECT_LE(counts_->datagram_count, 2 * 2 * PeerDatagramSender::kMaxRequestRate);
}

TEST_F(PeerDatagrams, BlockedUdpDelaysOnePutUntilATrialPasses) {
  const ActivationId activation = get_replica(a).activation;
  loss_probability_ = 1;
  EXPECT_LT(put_slowly(1), PeerDatagramSender::kReplyTimeout + 50ms);
  EXPECT_LT(put_slowly(3 * PeerDatagramSender::kTrialInterval / 200ms), 50ms);
  EXPECT_EQ(get_replica(a).activation, activation);

  loss_probability_ = 0;
  put_slowly(PeerDatagramSender::kTrialInterval / 200ms + 1);
  counts_->connection_count = 0;
  put_slowly(5);
  EXPECT_EQ(counts_->connection_count, 0);
}

TEST_F(PeerDatagrams, ReplyWaitsForTheFollowersDisk) {
  c.get_disk().get_options().min_latency = c.get_disk().get_options().max_latency = 100ms;
  EXPECT_GE(put_slowly(1), 100ms);
  EXPECT_EQ(counts_->datagram_count, 2);
}

TEST_F(PeerDatagrams, FollowerWithoutItsNoticeServesTheNewValue) {
  holds.hold_messages<CommitNotice>();
  put_value(a, "key", "new");
  EXPECT_EQ(counts_->datagram_count, 2);
  EXPECT_EQ(read_value(b, "key"), "new");
}

class PeerDatagramsBeforeFinalize : public PeerDatagrams {
 protected:
  PeerDatagramsBeforeFinalize()
      : PeerDatagrams([](ClusterOptions& options) { options.feature_level = kMinFeatureLevel; }) {}
};

TEST_F(PeerDatagramsBeforeFinalize, NodesSendNone) {
  put_slowly(10);
  EXPECT_EQ(counts_->datagram_count, 0);
}

}  // namespace
}  // namespace reckon::simulation
