#include "unit/client/scripted_cluster.h"

namespace reckon {
namespace {

class SlowPrimaryTest : public ScriptedClusterTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(put_key());
    get_primary().reply_delay = 600ms;
    ASSERT_TRUE(put_key());
  }
};

TEST_F(SlowPrimaryTest, PutsForAnOverloadedNodeWaitInTheClient) {
  get_primary().request_ids.clear();

  const std::array puts = {start_put(), start_put(), start_put()};
  EXPECT_EQ(get_outcome(put_key(/*timeout=*/300ms)), "unavailable");
  EXPECT_EQ(get_primary().request_ids.size(), 1);
  for (const auto& put : puts) EXPECT_EQ(get_outcome(simulation.wait_for(put)), "ok");
}

TEST_F(SlowPrimaryTest, RetriesToABlockedPgDoNotStarveOtherPuts) {
  get_primary().reply_delay = 250ms;
  get_primary().error_code = ErrorCode::Unavailable;
  get_primary().request_ids.clear();
  for (int index = 0; index < 10; ++index) std::ignore = start_put();
  simulation.run_for(3s);
  std::set<uint64_t> request_numbers;
  for (const RequestId& id : get_primary().request_ids) request_numbers.insert(id.number);
  EXPECT_EQ(request_numbers.size(), 10);
}

TEST_F(SlowPrimaryTest, SlowPutsDoNotDelayReads) {
  const std::array puts = {start_put(), start_put(), start_put()};
  simulation.run_for(1ms);
  ASSERT_TRUE(context.data_window.has_waiters(RequestKind::Mutation));
  get_primary().reply_delay = 0s;
  for (int index = 0; index < 100; ++index) {
    EXPECT_TRUE(simulation.wait_for(start_get(fmt::to_string(index)), 5ms));
  }
}

TEST_F(ScriptedClusterTest, ManyPutsThatTimeOutAtASilentNodeAreNotAllSentAgain) {
  ASSERT_TRUE(put_key());
  simulation.run_for(1ms);
  get_primary().reply_delay = 1h;
  for (int index = 0; index < 100; ++index) std::ignore = start_put();
  simulation.run_for(1s);
  get_primary().request_ids.clear();
  simulation.run_for(3s);
  EXPECT_LT(get_primary().request_ids.size(), 10);
}

TEST_F(SlowPrimaryTest, WaitingPutFailsOnlyWhenItCanNoLongerFinish) {
  const std::array puts = {start_put(), start_put(900ms), start_put(2200ms)};
  get_primary().request_ids.clear();
  const MonotonicTime start_time = process.get_time();
  EXPECT_EQ(get_outcome(simulation.wait_for(puts[1])), "unavailable");
  EXPECT_GE(process.get_time() - start_time, 600ms);
  EXPECT_EQ(get_outcome(simulation.wait_for(puts[2])), "ok");
  EXPECT_EQ(get_primary().request_ids.size(), 2);
}

TEST_F(ScriptedClusterTest, ReplyAfterTheSendTimeoutCompletesThePut) {
  ASSERT_TRUE(put_key());
  get_primary().reply_delay = context.options.send_timeout + 500ms;
  EXPECT_EQ(get_outcome(put_key(/*timeout=*/context.options.send_timeout + 1s)), "ok");
}

TEST_F(ScriptedClusterTest, RefusalAfterTheSendTimeoutLeavesTheOutcomeUnknown) {
  ASSERT_TRUE(put_key());
  get_primary().reply_delay = context.options.send_timeout + 500ms;
  get_primary().error_code = ErrorCode::Overloaded;
  EXPECT_EQ(get_outcome(put_key(/*timeout=*/context.options.send_timeout + 1s)), "outcome_unknown");
}

// CLIENT-50.
TEST_F(ScriptedClusterTest, LongRoundTripIsNotTakenForOverload) {
  SimulatedNetworkOptions& network = simulation.get_network().get_options();
  network.min_latency = 295ms;
  network.max_latency = 300ms;
  for (int index = 0; index < 8; ++index) ASSERT_TRUE(get_key());
  for (int round = 0; round < 4; ++round) {
    std::vector<Future<Result<Object>>> gets;
    while (gets.size() < 32) gets.push_back(start_get(kKey, 5s));
    for (const auto& get : gets) ASSERT_EQ(get_outcome(simulation.wait_for(get)), "ok") << round;
  }
}

// Seed 4416: without credit, each put spent its turn on a poll, and then queued again.
TEST_F(ScriptedClusterTest, RefusedPutsOfACongestedClientShareTheirPolls) {
  ASSERT_TRUE(put_key());
  for (uint32_t id = 0; id < nodes.size(); ++id) {
    const MonotonicTime time = process.get_time();
    context.node_health.mark_silent(NodeId{id}, /*is_unreachable=*/false, time);
    context.node_health.mark_packet_lost(NodeId{id});
    context.node_health.record_delivery(NodeId{id}, time, time);
    context.node_health.record_reply(NodeId{id}, time);
    nodes[id].edit_header = [](ReplyHeader& header) { header.max_map_age = 50ms; };
  }
  get_primary().error_code = ErrorCode::Unavailable;
  std::vector<Future<Result<Version>>> puts;
  while (puts.size() < 25) puts.push_back(start_put(5s));
  simulation.run_for(2s);
  ASSERT_FALSE(context.has_spare_capacity(process.get_time()));
  get_primary().error_code.reset();
  for (const auto& put : puts) ASSERT_EQ(get_outcome(simulation.wait_for(put)), "ok");
}

class SilentNodesTest : public ScriptedClusterTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(put_key());
    simulation.get_network().add_frame_observer([this](const SentFrame& sent) {
      sent_put_count +=
          sent.frame.type == MutateRequest::kType && sent.frame.kind == FrameKind::Request;
    });
  }

  // Starts 100 puts a second.
  void start_puts(Duration duration) {
    for (Duration offset = 0s; offset < duration; offset += 10ms) {
      puts_.push_back(start_put());
      simulation.run_for(10ms);
    }
  }

  void expect_puts_succeed() {
    for (const auto& put : puts_) EXPECT_EQ(get_outcome(simulation.wait_for(put)), "ok");
  }

  uint64_t sent_put_count = 0;

 private:
  std::vector<Future<Result<Version>>> puts_;
};

TEST_F(SilentNodesTest, PutsAndPollsAreLimitedBeforeTheFirstReply) {
  for (ScriptedNode& node : nodes) node.machine->get_process().pause();
  start_puts(900ms);
  const uint64_t put_count = sent_put_count;
  const uint64_t poll_count = context.counters.map_poll_count;
  start_puts(1s);
  EXPECT_EQ(sent_put_count, put_count);
  EXPECT_LE(context.counters.map_poll_count - poll_count, 10);
  for (ScriptedNode& node : nodes) node.machine->get_process().resume();
  expect_puts_succeed();
}

TEST_F(SilentNodesTest, OneSilentPrimaryIsNotTakenForOverload) {
  get_primary().machine->get_process().pause();
  start_puts(1900ms);
  EXPECT_EQ(sent_put_count, 190);
  set_node_up(get_members().front(), false);
  const MonotonicTime failover_time = process.get_time();
  expect_puts_succeed();
  EXPECT_LT(process.get_time() - failover_time, 100ms);
}

TEST_F(SilentNodesTest, PutBehindTheWindowOfAFailedPrimaryPollsForAMap) {
  ClientCore idle_client(context);
  ASSERT_TRUE(simulation.wait_for(start_put(idle_client)));
  const NodeId failed_node = get_members().front();
  get_primary().reply_delay = 600ms;
  ASSERT_TRUE(put_key());
  get_primary().machine->get_process().pause();
  start_puts(500ms);
  ASSERT_TRUE(context.data_window.has_waiters(RequestKind::Mutation));
  start_puts(context.options.send_timeout);
  set_node_up(failed_node, false);

  const MonotonicTime start_time = process.get_time();
  EXPECT_EQ(get_outcome(simulation.wait_for(start_put(idle_client))), "ok");
  EXPECT_LT(process.get_time() - start_time, 100ms);
}

TEST_F(SilentNodesTest, PutsThatWaitForTheWindowProceedOnceTheAttemptAheadIsOverdue) {
  const NodeId failed_node = get_members().front();
  get_primary().reply_delay = 600ms;
  ASSERT_TRUE(put_key());
  get_primary().machine->get_process().pause();
  const MonotonicTime start_time = process.get_time();
  start_puts(100ms);
  set_node_up(failed_node, false);
  ASSERT_TRUE(context.data_window.has_waiters(RequestKind::Mutation));
  expect_puts_succeed();
  EXPECT_LT((process.get_time() - start_time) / 1ms, (durations::kMaxTimeout + 100ms) / 1ms);
}

}  // namespace
}  // namespace reckon
