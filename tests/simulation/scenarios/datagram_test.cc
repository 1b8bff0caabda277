// When a client sends datagrams, and when it opens a connection instead.

#include <gtest/gtest.h>

#include "common/event_counter.h"
#include "protocol/link_messages.h"
#include "simulation/checks/checked_cluster.h"
#include "simulation/scenarios/frame_holds.h"

namespace reckon::simulation {
namespace {

class Datagrams : public testing::Test {
 protected:
  Datagrams() { EXPECT_TRUE(cluster.wait_for(history.put_object(cluster.add_client(), {"key"}))); }
  void TearDown() override { cluster.check_final_state(); }

  Result<Object> get_object() { return cluster.wait_for(history.get_object(client, {"key"})); }
  Result<Version> put_object(size_t size_bytes = 100) {
    return cluster.wait_for(history.put_object(client, {"key"}, size_bytes));
  }

  size_t count_connections() {
    return std::ranges::count_if(cluster.get_nodes(), [&](const SimulatedNode& node) {
      return client.get_process().get_transport().is_connected(node.get_destination(),
                                                               Channel::Data);
    });
  }

  uint64_t count_datagram_calls() const {
    return client.get_core().get_router().get_context().datagrams.get_call_count();
  }

  CheckedCluster cluster{/*seed=*/1,
                         {.network = {.datagrams = {.size_limit = 1472}},
                          .store = {.index_kind = IndexKind::Memory,
                                    .min_segment_bytes = kMiB,
                                    .max_segment_bytes = kMiB},
                          .client = {.uses_datagrams = true}}};
  History& history = cluster.get_history();
  SimulatedDatagramOptions& network = cluster.get_network().get_options().datagrams;
  FrameHolds holds{cluster.get_network()};
  SimulatedClient& client = cluster.add_client();
};

TEST_F(Datagrams, SmallRequestsNeedNoConnection) {
  EXPECT_TRUE(get_object());
  EXPECT_TRUE(put_object(datagram::kMaxDataSize));
  EXPECT_EQ(get_object().value().data.size(), datagram::kMaxDataSize);
  EXPECT_EQ(count_datagram_calls(), 3);
  EXPECT_EQ(count_connections(), 0);
}

TEST_F(Datagrams, ClientThatOnlyWritesNeedsOneConnection) {
  for (int index = 0; index < 20; ++index) {
    EXPECT_TRUE(cluster.wait_for(history.put_object(client, {std::to_string(index)})));
  }
  EXPECT_EQ(count_connections(), 1);
}

TEST_F(Datagrams, BusyClientConnects) {
  for (int index = 0; index < 300; ++index) ASSERT_TRUE(get_object());
  EXPECT_GT(count_connections(), 0);
  EXPECT_LE(count_datagram_calls(), 200);
}

TEST_F(Datagrams, ReaderOfLargeObjectsSkipsThem) {
  ASSERT_TRUE(put_object(datagram::kMaxDataSize + 1));
  for (int index = 0; index < 10; ++index) {
    client.get_process().get_transport().reset_connections();
    cluster.run_for(1s);
    EXPECT_EQ(get_object().value().data.size(), datagram::kMaxDataSize + 1);
  }
  EXPECT_EQ(count_datagram_calls(), 1);
}

TEST_F(Datagrams, LostReplyIsRecoveredWithoutAConnection) {
  const Version version = get_object().value().stat.version;
  const FrameHold& hold = holds.add_hold({MutateRequest::kType, true, {}, /*max_frame_count=*/1});
  EXPECT_TRUE(cluster.wait_for(
      history.put_object(client, {"key"}, 100, {.if_version = version, .timeout = 200ms})));
  EXPECT_EQ(hold.frame_count, 1);
  EXPECT_EQ(count_connections(), 0);
}

// The client's polls are answered meanwhile, as they are during a failover.
TEST_F(Datagrams, WriteThatWaitsForAMemberOpensNoConnection) {
  ASSERT_TRUE(get_object());
  cluster.get_network().set_frame_filter([](const SentFrame& sent) {
    return sent.frame.type == AppendRequest::kType ? FrameAction::Hold : FrameAction::Deliver;
  });
  cluster.schedule_event(450ms, [this] {
    cluster.get_network().set_frame_filter(nullptr);
    cluster.get_network().release_held_frames();
  });
  EXPECT_TRUE(put_object());
  EXPECT_EQ(count_connections(), 0);
  EXPECT_LE(client.get_counters().retry_count, 3);
}

TEST_F(Datagrams, BlockedUdpDelaysOneRequestUntilItIsUnblocked) {
  network.loss_probability = 1;
  for (int index = 0; index < 5; ++index) {
    EXPECT_TRUE(get_object());
    EXPECT_TRUE(put_object());
    client.get_process().get_transport().reset_connections();
    cluster.run_for(1s);
  }
  EXPECT_EQ(client.get_counters().hedge_count + client.get_counters().retry_count, 1);

  network.loss_probability = 0;
  cluster.run_for(20s);
  EXPECT_TRUE(get_object());
  client.get_process().get_transport().reset_connections();
  cluster.run_for(1s);
  EXPECT_TRUE(put_object());
  EXPECT_EQ(count_connections(), 0);
}

TEST_F(Datagrams, RequestsSucceedIfUdpIsBlockedLater) {
  EXPECT_TRUE(get_object());
  network.loss_probability = 1;
  for (int index = 0; index < 20; ++index) {
    const ObjectName name{std::to_string(index)};
    EXPECT_TRUE(cluster.wait_for(history.put_object(client, name, 100, {.timeout = 3s})));
    EXPECT_TRUE(cluster.wait_for(history.get_object(client, name, {.timeout = 3s})));
  }
}

// The cluster time stops during the outage, while the client's estimate of it advances.
TEST_F(Datagrams, IdleClientWritesAfterALongOutage) {
  ASSERT_TRUE(get_object());
  for (SimulatedServer* server : cluster.get_servers()) server->crash(CrashMode::Kill);
  cluster.run_for(120s);
  for (SimulatedServer* server : cluster.get_servers()) server->start();
  ASSERT_TRUE(cluster.wait_for(history.put_object(cluster.add_client(), {"key"})));
  EXPECT_TRUE(cluster.wait_for(history.put_object(client, {"key"}, 100, {.timeout = 5s})));
}

// The first copy executes and its reply is lost. The node refuses the second, which has expired.
TEST_F(Datagrams, RefusalOfAReplayLeavesTheOutcomeUnknown) {
  const Version version = get_object().value().stat.version;
  const uint64_t initial_refusal_count = get_event_counter("datagram_request_refused");
  network = {.replay_probability = 1, .min_replay_delay = 8s, .max_replay_delay = 8s};
  cluster.get_network().set_frame_filter([](const SentFrame& sent) {
    const bool may_be_mutation =
        sent.frame.type == MutateRequest::kType || sent.frame.type == ForwardRequest::kType;
    return may_be_mutation && sent.frame.kind == FrameKind::Reply ? FrameAction::Drop
                                                                  : FrameAction::Deliver;
  });
  EXPECT_TRUE(
      has_error_code(cluster.wait_for(history.put_object(client, {"key"}, 100, {.timeout = 9s})),
                     ErrorCode::OutcomeUnknown));
  EXPECT_GT(get_event_counter("datagram_request_refused"), initial_refusal_count);
  cluster.get_network().set_frame_filter(nullptr);
  EXPECT_EQ(get_object().value().stat.version, version + 1);
}

}  // namespace
}  // namespace reckon::simulation
