#include "monitor/liveness/congestion_detector.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

using Shares = std::map<uint32_t, uint32_t>;

class CongestionDetectorTest : public testing::Test {
 protected:
  // Node n sends its heartbeats to monitor n % 2. Returns the diverted shares by node.
  Shares run_for(Duration duration) {
    Shares shares;
    for (const MonotonicTime end_time = time_ + duration; time_ < end_time; time_ += 50ms) {
      for (uint32_t id = 0; id < round_trip_times.size(); ++id) {
        detector_.record_heartbeat(
            NodeId{id}, ConnectionId{id % 2},
            {.latencies = {.queue_delay = id == 3 ? queue_delay_of_node_3 : 0s,
                           .round_trip_time = round_trip_times[id],
                           .link_delay = link_delay},
             .cpu = CpuReport{.stalled_percent = stalled_percent}});
      }
      const std::vector<SlowNode>& nodes = detector_.list_slow_nodes(time_);
      EXPECT_TRUE(std::ranges::is_sorted(nodes, {}, &SlowNode::id));
      shares.clear();
      for (const SlowNode& node : nodes) shares[node.id.value] = node.diverted_share;
    }
    return shares;
  }

  void record_returning_node(uint32_t id) { detector_.record_returning_node(NodeId{id}, time_); }
  Duration get_listed_link_delay() { return detector_.list_slow_nodes(time_).at(0).link_delay; }

  std::vector<Duration> round_trip_times = std::vector<Duration>(10, 10ms);
  Duration link_delay{};
  Duration queue_delay_of_node_3{};
  uint32_t stalled_percent = 0;

 private:
  CongestionDetector detector_;
  MonotonicTime time_;
};

TEST_F(CongestionDetectorTest, DivertsReadsGraduallyAndReturnsThemSlowly) {
  round_trip_times[3] = 200ms;
  round_trip_times[4] = 30ms;
  EXPECT_EQ(run_for(250ms), (Shares{{3, CongestionDetector::kShareIncrease}}));
  EXPECT_EQ(run_for(3s), (Shares{{3, SlowNode::kWholeShare}}));
  round_trip_times[3] = 10ms;
  EXPECT_EQ(run_for(16s), (Shares{{3, SlowNode::kWholeShare / 2}}));
  EXPECT_EQ(run_for(16s), Shares());
}

TEST_F(CongestionDetectorTest, NodeWithABacklogForItsCpuIsListedDespiteTimelyHeartbeats) {
  stalled_percent = 20;
  queue_delay_of_node_3 = 90ms;
  EXPECT_EQ(run_for(1s), Shares());
  queue_delay_of_node_3 = 5s;
  EXPECT_TRUE(run_for(500ms).contains(3));
  EXPECT_EQ(get_listed_link_delay(), CongestionDetector::kMaxCpuDelay);
}

TEST_F(CongestionDetectorTest, RoundTripsAcrossAnOutageMakeNoNodeSlow) {
  round_trip_times[3] = 2s;
  record_returning_node(3);
  EXPECT_EQ(run_for(CongestionDetector::kReturnDuration), Shares());
  EXPECT_TRUE(run_for(1s).contains(3));
}

TEST_F(CongestionDetectorTest, LinkDelayRisesAtOnceAndFallsGradually) {
  round_trip_times[3] = 200ms;
  link_delay = 160ms;
  run_for(200ms);
  EXPECT_EQ(get_listed_link_delay(), 160ms);
  link_delay = 0s;
  run_for(250ms);
  EXPECT_EQ(get_listed_link_delay(), 140ms);
}

TEST_F(CongestionDetectorTest, NodeWithStallsIsListedOnlyIfItsLinkHasAQueue) {
  round_trip_times[3] = 200ms;
  stalled_percent = 30;
  EXPECT_EQ(run_for(3s), Shares());
  link_delay = 100ms;
  EXPECT_TRUE(run_for(1s).contains(3));
}

TEST_F(CongestionDetectorTest, SlowMonitorMakesNoNodeSlow) {
  for (size_t id = 0; id < round_trip_times.size(); id += 2) round_trip_times[id] = 200ms;
  EXPECT_EQ(run_for(3s), Shares());
}

TEST_F(CongestionDetectorTest, LongListKeepsTheLargestShares) {
  round_trip_times.assign(1000, 10ms);
  round_trip_times[999] = 200ms;
  run_for(3s);
  std::fill_n(round_trip_times.begin(), 300, 200ms);
  const Shares shares = run_for(1s);
  EXPECT_EQ(shares.size(), CongestionDetector::kMaxCount);
  EXPECT_TRUE(shares.contains(999));
}

}  // namespace
}  // namespace reckon
