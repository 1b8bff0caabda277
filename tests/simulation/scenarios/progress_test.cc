// The pg keeps serving through lost messages and placement changes.

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class LostMessage : public Scenario, public testing::WithParamInterface<FrameHold> {
 protected:
  void expect_put() {
    EXPECT_TRUE(cluster.wait_for(cluster.get_history().put_object(client_, {"key"})));
  }

  void wait_until_readable(SimulatedNode& node) {
    int attempt_count = 0;
    while (read_value(node, "key") == "unavailable") ASSERT_LT(++attempt_count, 30);
  }

 private:
  SimulatedClient& client_ = cluster.add_client();
};

TEST_P(LostMessage, DelaysThePgButDoesNotBlockIt) {
  const FrameHold& loss = holds.add_hold(GetParam());
  expect_put();
  wait_for_convergence();
  holds.hold_messages<CommitNotice>();
  expect_put();
  wait_until_readable(b);

  a.crash();
  wait_for_activation({b, c, d});
  wait_until_readable(d);
  expect_put();

  crash_nodes({d, e, f});
  wait_for_activation({b, c});
  wait_until_readable(c);

  // With a monitor down, the members witness the activation.
  SimulatedMonitor& monitor = cluster.get_monitors().front();
  monitor.crash();
  start_nodes({a, d, e, f});
  wait_for_activation({a, b, c});
  monitor.start();
  wait_for_convergence();
  expect_put();
  EXPECT_EQ(loss.frame_count, 1);
}

template <typename... Messages>
std::vector<FrameHold> list_single_losses() {
  std::vector<FrameHold> losses;
  const auto add_losses = [&](MessageType type, bool has_reply) {
    losses.push_back({.type = type, .max_frame_count = 1});
    if (has_reply) losses.push_back({.type = type, .is_for_replies = true, .max_frame_count = 1});
  };
  (add_losses(Messages::kType, requires { typename Messages::Reply; }), ...);
  return losses;
}

INSTANTIATE_TEST_SUITE_P(
    EachType, LostMessage,
    testing::ValuesIn(
        list_single_losses<
            GetMapRequest, MutateRequest, AppendRequest, CommitNotice, ConfirmRequest, SealRequest,
            StageRequest, FetchRequestRowsRequest, RecordNotice, LookupRequest, CopyRequest,
            PersistCommitStampRequest, RegisterNodeRequest, HeartbeatRequest, WatchMapRequest,
            ReadPgRecordRequest, ActivatePgRequest, UpdateHolderRequest, BootstrapRequest>()),
    [](const auto& info) {
      return fmt::format("{}{}", info.param.is_for_replies ? "Reply" : "Message", info.param.type);
    });

using SilentFormerMember = Scenario;

TEST_F(SilentFormerMember, DelaysPeeringOnlyUntilItsLeaseExpires) {
  put_value(a, "key", "value");
  const FrameHold& seals = holds.hold_messages<SealRequest>({.destination = &c});
  const Duration start_time = cluster.get_time();
  change_nodes(NodeAction::Drain, {c});
  wait_for_activation({a, b, d});

  EXPECT_LT(cluster.get_time() - start_time, 500ms);
  EXPECT_EQ(seals.frame_count, 1);
  EXPECT_GT(count_events("monitor_activation_waited_for_lease"), 0);
}

class Expansion : public Scenario {
 protected:
  static constexpr int kKeyCount = 32;

  Expansion() : Scenario([](ClusterOptions& options) { options.pool.pg_count = 16; }) {}

  void read_and_overwrite_keys() {
    History& history = cluster.get_history();
    for (int index = 0; index < kKeyCount; ++index) {
      const ObjectName name{std::to_string(index)};
      const Result<Object> object = cluster.wait_for(history.get_object(reader_, name));
      EXPECT_TRUE(object || object.error().code == ErrorCode::NotFound);
      EXPECT_TRUE(cluster.wait_for(history.put_object(writer_, name)));
    }
  }

  void write_unchanging_keys() {
    for (int index = 0; index < kKeyCount; ++index) {
      const ObjectName name{fmt::format("unchanging/{}", index)};
      EXPECT_TRUE(cluster.wait_for(cluster.get_history().put_object(writer_, name)));
    }
  }

  // A client may never choose the members that lack history.
  void expect_same_values_on_all_members() {
    for (const ObjectName& name : cluster.get_history().list_names()) {
      const Result<Object> object =
          cluster.wait_for(cluster.get_history().get_object(reader_, name));
      ASSERT_TRUE(object);
      for (const NodeId member : cluster.get_replica_set(cluster.locate_key(name.key))) {
        EXPECT_EQ(read_value(cluster.get_node(member), name.key), object->data.view());
      }
    }
  }

 private:
  SimulatedClient& reader_ = cluster.add_client();
  SimulatedClient& writer_ = cluster.add_client();
};

TEST_F(Expansion, OverlappingAdditionsAndPartitionsFailNoRequest) {
  read_and_overwrite_keys();
  write_unchanging_keys();
  const FrameHold& copies = holds.hold_messages<CopyRequest>();
  for (const SimulatedNode& isolated : Nodes{a, b, c, d, e, f}) {
    const SimulatedNode& added = cluster.add_node();
    wait_until([&] { return added.get_map() != nullptr; });
    isolate_from_servers(isolated);
    read_and_overwrite_keys();
    cluster.get_network().heal_partitions();
  }
  cluster.run_for(5s);
  expect_same_values_on_all_members();
  EXPECT_GT(copies.frame_count, 0);
  EXPECT_GT(count_events("pg_read_through"), 0);
}

}  // namespace
}  // namespace reckon::simulation
