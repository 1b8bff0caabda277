#include "unit/client/scripted_cluster.h"

namespace reckon {
namespace {

class ReadTest : public ScriptedClusterTest {
 protected:
  // Reads distinct keys in an open loop, and returns the sorted latencies.
  std::vector<Duration> read_at_rate(size_t read_count, Duration interval) {
    std::vector<Duration> latencies;
    for (size_t index = 0; index < read_count; ++index) {
      client->get(kPool, fmt::to_string(index), {},
                  [&, start_time = simulation.get_time()](const Result<Object>& object) {
                    EXPECT_EQ(get_outcome(object), "ok");
                    latencies.push_back(simulation.get_time() - start_time);
                  });
      simulation.run_for(interval);
    }
    EXPECT_TRUE(simulation.run_until([&] { return latencies.size() == read_count; }));
    std::ranges::sort(latencies);
    return latencies;
  }
};

TEST_F(ReadTest, KeysAreSpreadOverAllNodesAndEachStaysOnOne) {
  read_at_rate(3000, 1ms);
  const std::vector<ScriptedNode> after_first_pass = nodes;
  read_at_rate(3000, 1ms);
  EXPECT_EQ(count_reads(), 6000);
  for (size_t index = 0; index < nodes.size(); ++index) {
    EXPECT_GT(after_first_pass[index].read_count, 350);
    EXPECT_EQ(nodes[index].read_count, 2 * after_first_pass[index].read_count);
  }
}

TEST_F(ReadTest, HotKeyUsesEveryMember) {
  for (int index = 0; index < 900; ++index) ASSERT_TRUE(get_key());
  for (const NodeId member : get_members()) EXPECT_GT(nodes[member.value].read_count, 240);
}

TEST_F(ReadTest, BusyClientKeepsAShortQueueAtASlowNode) {
  read_at_rate(100, 1ms);
  // Too short for a hedge. With its full share, the node would have 160 reads in flight.
  nodes[0].reply_delay = 5ms;
  read_at_rate(12'000, 5us);
  EXPECT_EQ(count_reads(), 12'100);
  EXPECT_LT(nodes[0].read_count, nodes[1].read_count / 2);
}

TEST_F(ReadTest, SubstituteGetsNoReads) {
  const ReplicaSet original_members = get_members();
  set_node_up(original_members.front(), false);
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(get_key());
  EXPECT_EQ(
      nodes[original_members[1].value].read_count + nodes[original_members[2].value].read_count,
      100);
}

TEST_F(ReadTest, PausedNodeDelaysFewReadsAndNoneForLong) {
  read_at_rate(2000, 1ms);
  nodes[0].machine->get_process().pause();
  const std::vector<Duration> latencies = read_at_rate(3000, 1ms);
  EXPECT_LT(latencies.back(), 100ms);
  EXPECT_LT(latencies[latencies.size() * 99 / 100], 5ms);
}

TEST_F(ReadTest, ClientWithLittleTrafficLeavesAPausedNodeToo) {
  read_at_rate(20, 50ms);
  nodes[0].machine->get_process().pause();
  EXPECT_LT(read_at_rate(200, 50ms).back(), 100ms);
}

TEST_F(ReadTest, KilledNodeNeedsNoHedge) {
  read_at_rate(100, 1ms);
  nodes[0].machine->crash();
  EXPECT_LT(read_at_rate(1000, 1ms).back(), 10ms);
  EXPECT_EQ(context.counters.hedge_count, 0);
}

TEST_F(ReadTest, HedgesDoNotAmplifyOverload) {
  for (ScriptedNode& node : nodes) node.reply_delay = 200ms;
  read_at_rate(10'000, 1ms);
  EXPECT_LT(count_reads() + context.counters.map_poll_count, 11'500);
}

TEST_F(ReadTest, ClientWithLittleTrafficDoesNotAmplifyOverload) {
  for (ScriptedNode& node : nodes) node.reply_delay = 200ms;
  read_at_rate(1000, 50ms);
  EXPECT_LT(count_reads() + context.counters.map_poll_count, 1250);
}

// The monitors list one member of the key with a long queue on its link.
class CongestedMember : public ReadTest {
 protected:
  void SetUp() override {
    for (ScriptedNode& node : nodes) {
      node.edit_header = [id = get_members().front()](ReplyHeader& header) {
        header.slow_nodes = {{id, SlowNode::kWholeShare, 300ms}};
      };
    }
    read_at_rate(100, 1ms);
  }

  // Returns the reads and polls that one get of the key causes in `duration`.
  size_t count_sends(Duration duration) {
    const auto get_total = [&] { return count_reads() + context.counters.map_poll_count; };
    const size_t initial_count = get_total();
    EXPECT_EQ(get_outcome(simulation.wait_for(start_get(kKey, duration))), "unavailable");
    return get_total() - initial_count;
  }
};

TEST_F(CongestedMember, RefusedReadIsRepeatedAtMostOnceASecond) {
  for (ScriptedNode& node : nodes) node.error_code = ErrorCode::Unavailable;
  // One first attempt for each member, and a poll with each repetition.
  EXPECT_LE(count_sends(5s), 3 + 2 * 5);
}

TEST_F(CongestedMember, LateReadIsNotHedgedWithinASecond) {
  for (const NodeId id : get_members()) nodes[id.value].reply_delay = 1h;
  EXPECT_EQ(count_sends(900ms), 1);
}

TEST_F(ReadTest, ObjectIsCorruptOnlyIfEveryMemberSaysSo) {
  const ReplicaSet members = get_members();
  nodes[members[0].value].error_code = nodes[members[1].value].error_code = ErrorCode::Corrupt;
  for (int index = 0; index < 50; ++index) ASSERT_TRUE(get_key());
  nodes[members[2].value].error_code = ErrorCode::Corrupt;
  EXPECT_EQ(get_outcome(get_key()), "corrupt");
}

TEST_F(ReadTest, UnansweredReadIsUnavailableAtItsDeadline) {
  for (ScriptedNode& node : nodes) node.reply_delay = 1h;
  EXPECT_EQ(get_outcome(simulation.wait_for(start_get(kKey, 5s))), "unavailable");
  EXPECT_NEAR(simulation.get_time() / 1ms, 5000, 1);
}

}  // namespace
}  // namespace reckon
