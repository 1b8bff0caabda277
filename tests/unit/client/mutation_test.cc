#include <gmock/gmock.h>

#include "unit/client/scripted_cluster.h"

namespace reckon {
namespace {

using MutationTest = ScriptedClusterTest;
using testing::Each;
using testing::ElementsAre;

TEST_F(MutationTest, StaleClientCatchesUpFromTheRejection) {
  ASSERT_TRUE(put_key());
  const ClientCounters before = context.counters;
  set_node_up(get_members().front(), false);

  EXPECT_TRUE(put_key());
  EXPECT_EQ(client->get_map_stamp(), history.get_stamp());
  EXPECT_EQ(context.counters.rejection_count, 1);
  EXPECT_EQ(context.counters.map_poll_count, before.map_poll_count);
  EXPECT_EQ(context.counters.monitor_request_count, before.monitor_request_count);
  EXPECT_EQ(context.counters.full_map_fetch_count, 0);
}

TEST_F(MutationTest, MovesFromASilentPrimaryWithTheSameRequestId) {
  ScriptedNode& old_primary = get_primary();
  old_primary.reply_delay = 1h;
  const auto put = start_put();
  ASSERT_TRUE(simulation.run_until([&] { return !old_primary.request_ids.empty(); }));
  old_primary.machine->get_process().pause();
  simulation.run_for(700ms);
  cluster_time += 1s;
  set_node_up(get_members().front(), false);

  EXPECT_TRUE(simulation.wait_for(put, 200ms));
  EXPECT_THAT(get_primary().request_ids, ElementsAre(old_primary.request_ids.front()));
}

TEST_F(MutationTest, ResendsToARestartedPrimaryWithoutWaitingForTheTimeout) {
  get_primary().reply_delay = 1h;
  const auto put = start_put();
  ASSERT_TRUE(simulation.run_until([&] { return !get_primary().request_ids.empty(); }));
  get_primary().reply_delay = 0s;
  restart_node_at(get_members().front(), "moved:7000");
  EXPECT_TRUE(simulation.wait_for(put, 200ms));
}

TEST_F(MutationTest, ResendsWithoutDelayAfterThePrimaryHeldTheRequest) {
  ASSERT_TRUE(put_key());
  ScriptedNode& primary = get_primary();
  primary.request_ids.clear();
  primary.error_code = ErrorCode::Unavailable;
  primary.reply_delay = 250ms;
  const auto put = start_put();
  EXPECT_TRUE(simulation.run_until([&] { return primary.request_ids.size() == 7; }, 1520ms));
}

TEST_F(MutationTest, IsUnavailableIfEverySendWasRefused) {
  for (const ErrorCode code : {ErrorCode::Unavailable, ErrorCode::Overloaded}) {
    get_primary().error_code = code;
    const Duration start_time = simulation.get_time();
    EXPECT_EQ(get_outcome(put_key(1s)), "unavailable");
    EXPECT_NEAR((simulation.get_time() - start_time) / 1ms, 1000, 1);
  }
  get_primary().machine->crash();
  simulation.run_for(10ms);
  EXPECT_EQ(get_outcome(put_key(1s)), "unavailable");
}

TEST_F(MutationTest, OutcomeIsUnknownWithoutAReply) {
  get_primary().reply_delay = 1h;
  EXPECT_EQ(get_outcome(put_key(1s)), "outcome_unknown");
}

TEST_F(MutationTest, OutcomeStaysUnknownWhenLaterSendsAreRefused) {
  for (const ErrorCode code : {ErrorCode::Unavailable, ErrorCode::NoSpace, ErrorCode::AccessDenied,
                               ErrorCode::RequestExpired}) {
    ScriptedNode& primary = get_primary();
    primary.request_ids.clear();
    primary.error_code = ErrorCode::Sealed;
    const auto put = start_put(1s);
    ASSERT_TRUE(simulation.run_until([&] { return !primary.request_ids.empty(); }));
    primary.error_code = code;
    cluster_time += 5s;

    EXPECT_EQ(get_outcome(simulation.wait_for(put)), "outcome_unknown");
    EXPECT_GE(primary.request_ids.size(), 2);
    EXPECT_THAT(primary.request_ids, Each(primary.request_ids.front()));
  }
}

TEST_F(MutationTest, UnansweredWriteEndsAtOnceAfterAStepOfTheClusterTime) {
  const ClusterTime start_time = cluster_time += 10 * kRequestLifetime;
  for (const ClusterTime stepped_time :
       {start_time + 2 * kRequestLifetime, start_time - 2 * kRequestLifetime}) {
    ASSERT_TRUE(put_key());
    ScriptedNode& primary = get_primary();
    primary.request_ids.clear();
    primary.error_code = ErrorCode::Sealed;
    const auto put = start_put(20s);
    ASSERT_TRUE(simulation.run_until([&] { return !primary.request_ids.empty(); }));
    primary.error_code = ErrorCode::RequestExpired;
    cluster_time = stepped_time;

    ASSERT_TRUE(simulation.run_until([&] { return put.is_ready(); }, 1s));
    EXPECT_EQ(get_outcome(simulation.wait_for(put)), "outcome_unknown");
    primary.error_code.reset();
  }
}

TEST_F(MutationTest, RestampsARequestOnceTheLastOfTwoPendingSendsIsRefused) {
  ASSERT_TRUE(put_key());
  ScriptedNode& primary = get_primary();
  cluster_time += 10 * kRequestLifetime;
  primary.reply_delay = 3s;
  const auto put = start_put();
  ASSERT_TRUE(simulation.run_until([&] { return primary.request_ids.size() == 3; }));
  ASSERT_EQ(primary.request_ids[1], primary.request_ids[2]);
  primary.reply_delay = 0s;
  EXPECT_TRUE(simulation.wait_for(put));
}

TEST_F(MutationTest, IdleClientDoesNotRelyOnAStepOfTheClusterTime) {
  ASSERT_TRUE(put_key());
  cluster_time += 2 * kRequestLifetime;
  ASSERT_TRUE(get_key());
  cluster_time -= 2 * kRequestLifetime;
  simulation.run_for(2s);
  get_primary().request_ids.clear();
  ASSERT_TRUE(put_key());
  EXPECT_EQ(get_primary().request_ids.front().creation_time, cluster_time);
}

// Mutations whose first primary is silent for 3 s, and whose second is behind a broken link (P9).
class LateFailoverTest : public ScriptedClusterTest {
 protected:
  // Returns the time from the failover until the client asks a relay, in ms.
  int64_t measure_relay_delay(bool is_successor_slow) {
    const ReplicaSet members = get_members();
    for (ScriptedNode& node : nodes) {
      node.edit_header = [=](ReplyHeader& header) {
        if (is_successor_slow) header.slow_nodes = {{members[1], 1}};
      };
    }
    get_primary().reply_delay = 1h;
    std::ignore = start_put();
    simulation.run_for(3s);
    SimulatedNetwork& network = simulation.get_network();
    network.block_link(process.get_machine(), *nodes[members[1].value].machine);
    set_node_up(members[0], false);
    const Duration start_time = simulation.get_time();
    bool has_asked_relay = false;
    network.set_frame_filter([&](const SentFrame& sent) {
      has_asked_relay |= sent.frame.type == ForwardRequest::kType;
      return FrameAction::Deliver;
    });
    EXPECT_TRUE(simulation.run_until([&] { return has_asked_relay; }));
    network.set_frame_filter(nullptr);
    return (simulation.get_time() - start_time) / 1ms;
  }
};

TEST_F(LateFailoverTest, SlowSuccessorGetsNoFurtherSendTimeout) {
  ASSERT_TRUE(put_key());
  EXPECT_LE(measure_relay_delay(/*is_successor_slow=*/true), 1250);
}

TEST_F(LateFailoverTest, EarlierSlowRepliesDoNotDelayTheRelay) {
  get_primary().reply_delay = 900ms;
  for (int count = 0; count < 4; ++count) ASSERT_TRUE(put_key());
  EXPECT_LE(measure_relay_delay(/*is_successor_slow=*/false), 900);
}

TEST_F(MutationTest, RestampsARequestThatWasOnlyRefused) {
  ASSERT_TRUE(put_key());
  cluster_time += 10 * kRequestLifetime;
  EXPECT_TRUE(put_key());
  EXPECT_EQ(get_primary().request_ids.size(), 3);
  EXPECT_EQ(get_primary().request_ids.back().creation_time, cluster_time);
}

TEST_F(MutationTest, IdleClientExtrapolatesTheClusterTime) {
  ASSERT_TRUE(put_key());
  simulation.run_for(1h);
  cluster_time += 1h;
  EXPECT_TRUE(put_key());
  EXPECT_EQ(get_primary().request_ids.size(), 2);
}

TEST_F(MutationTest, ReportsPermanentErrorsLongBeforeTheTimeout) {
  for (const ErrorCode code : {ErrorCode::NoSpace, ErrorCode::AccessDenied}) {
    get_primary().error_code = code;
    EXPECT_EQ(get_outcome(simulation.wait_for(start_put(), 500ms)), get_error_name(code));
  }
}

TEST_F(MutationTest, RefusesInvalidArgumentsAfterTheCallReturns) {
  const std::vector<std::pair<std::string, PutOptions>> cases = {
      {"", {}},
      {std::string(1025, 'k'), {}},
      {"key", {.metadata = {{"name", std::string(8189, 'v')}}}},
      {"key", {.tag = std::string(65, 't')}},
      {"key", {.if_absent = true, .if_version = 1}}};
  for (const auto& [key, options] : cases) {
    const Future<Result<Version>> put;
    client->put(kPool, key, {}, options, put.get_callback());
    EXPECT_FALSE(put.is_ready());
    EXPECT_EQ(get_outcome(simulation.wait_for(put)), "invalid_argument");
  }
}

TEST_F(MutationTest, DestroyedClientReportsNothing) {
  ASSERT_TRUE(put_key());
  const auto put = start_put();
  const auto get = start_get();
  client.reset();
  simulation.run_for(20s);
  EXPECT_FALSE(put.is_ready());
  EXPECT_FALSE(get.is_ready());
}

TEST_F(MutationTest, NodeIsTheNextRelayOnceAMonitorHasFailed) {
  const ClusterMap& map = *history.get_map();
  const MonotonicTime time = process.get_time();
  const RelayTable::Query query{time - durations::kOutage, 100ms, get_members().front()};
  const Destination monitor = context.relays.select_server(map, query, time);
  ASSERT_FALSE(monitor.server_id.get_node_id());
  context.relays.record_poll_reply(monitor, /*is_current=*/true, time);
  context.relays.record_ping_failure(monitor);
  EXPECT_TRUE(context.relays.select_server(map, query, time).server_id.get_node_id());
  EXPECT_EQ(context.relays.select_server(map, query, time).address, monitor.address);
}

TEST_F(MutationTest, DebtOfLargeReadsDoesNotDelayTheFailoverOfASmallPut) {
  ASSERT_TRUE(put_key());
  context.budget.record_duplicate_reply(kMiB);
  ASSERT_TRUE(context.budget.is_overdrawn());
  get_primary().machine->get_process().pause();
  set_node_up(get_members().front(), false);
  const MonotonicTime start_time = process.get_time();
  EXPECT_TRUE(put_key());
  EXPECT_LT((process.get_time() - start_time) / 1ms, 500);
}

}  // namespace
}  // namespace reckon
