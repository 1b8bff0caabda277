#include "node/peer_health.h"

#include <gmock/gmock.h>

#include "map/synthetic_map.h"

namespace reckon {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kPeer{1};

class PeerHealthTest : public testing::Test {
 protected:
  PeerHealthTest() { health_.advance_map(map_, now_); }

  // Polls every 100 ms. Before each poll, node i + 1 answers with `latencies[i]`.
  std::vector<NodeId> poll_for(Duration duration, const std::vector<Duration>& latencies = {}) {
    std::vector<NodeId> failing_peers;
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      now_ += 100ms;
      for (uint32_t index = 0; index < latencies.size(); ++index) {
        health_.record_response(NodeId{index + 1}, latencies[index], true, now_);
      }
      failing_peers = health_.list_failing_peers(now_);
    }
    return failing_peers;
  }

  void toggle_peer_liveness() {
    map_ = *apply_delta(map_, make_flap_delta(map_, map_->find_node(kPeer)->rack));
    health_.advance_map(map_, now_);
  }

  MonotonicTime now_{100s};
  MapPointer map_ = *make_synthetic_map({.node_count = 6, .rack_count = 6, .pg_count = 8});
  PeerHealth health_{{}, now_};
};

TEST_F(PeerHealthTest, ReportsASilentPeerUntilItAnswers) {
  poll_for(1s);
  health_.record_response(kPeer, 500ms, false, now_);
  EXPECT_THAT(poll_for(100ms), ElementsAre(kPeer));
  EXPECT_THAT(poll_for(100ms, {1ms}), IsEmpty());
}

TEST_F(PeerHealthTest, WithdrawsAReportWithoutNewEvidence) {
  poll_for(1s);
  health_.record_response(kPeer, 500ms, false, now_);
  EXPECT_THAT(poll_for(500ms), IsEmpty());
  health_.record_response(kPeer, 500ms, false, now_);
  EXPECT_THAT(poll_for(900ms), ElementsAre(kPeer));
  EXPECT_THAT(poll_for(100ms), IsEmpty());
}

TEST_F(PeerHealthTest, IgnoresATimeoutOfAPeerThatAnsweredMeanwhile) {
  poll_for(1s, {1ms});
  health_.record_response(kPeer, 500ms, false, now_);
  EXPECT_THAT(poll_for(100ms), IsEmpty());
}

TEST_F(PeerHealthTest, IgnoresATimeoutThatSpansItsOwnPause) {
  now_ += 2s;
  health_.record_response(kPeer, 2s, false, now_);
  EXPECT_THAT(poll_for(100ms), IsEmpty());
}

TEST_F(PeerHealthTest, DoesNotReportARestartedPeerForItsPreviousProcess) {
  poll_for(1s);
  health_.record_response(kPeer, 500ms, false, now_);
  toggle_peer_liveness();
  toggle_peer_liveness();
  health_.record_response(kPeer, 500ms, false, now_);
  EXPECT_THAT(poll_for(100ms), IsEmpty());
}

TEST_F(PeerHealthTest, ReportsAPeerThatStaysSlowerThanTheOthers) {
  EXPECT_THAT(poll_for(1s, {300ms, 2ms, 3ms}), IsEmpty());
  EXPECT_THAT(poll_for(1s, {300ms, 2ms, 3ms}), ElementsAre(kPeer));
  EXPECT_THAT(poll_for(1s, {2ms, 2ms, 3ms}), IsEmpty());
}

TEST_F(PeerHealthTest, ReportsARarelyUsedPeerOnlyAfterFourSlowExchanges) {
  poll_for(1s);
  for (int count = 1; count <= 4; ++count) {
    health_.record_response(NodeId{4}, 300ms, true, now_);
    EXPECT_EQ(poll_for(1s, {2ms, 2ms, 3ms}).size(), count / 4);
  }
  EXPECT_THAT(poll_for(1s, {2ms, 2ms, 3ms}), IsEmpty());
}

TEST_F(PeerHealthTest, IgnoresOnePauseThatDelaysExchangesInTwoWindows) {
  poll_for(900ms, {2ms, 2ms, 3ms});
  for (const Duration duration : {100ms, 1000ms}) {
    for (int index = 0; index < 10; ++index) health_.record_response(NodeId{4}, 400ms, true, now_);
    EXPECT_THAT(poll_for(duration, {2ms, 2ms, 3ms}), IsEmpty());
  }
}

TEST_F(PeerHealthTest, ReportsNoPeerWhenAllAreSlowOrAllAreFast) {
  EXPECT_THAT(poll_for(5s, {450ms, 200ms, 300ms}), IsEmpty());
  EXPECT_THAT(poll_for(5s, {50ms, 1ms, 1ms}), IsEmpty());
}

}  // namespace
}  // namespace reckon
