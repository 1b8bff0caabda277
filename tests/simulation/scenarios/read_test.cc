// Which node may answer a request (P3), and that its answer is current (P4).

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

using Reads = Scenario;

TEST_F(Reads, NodeRejectsRequestsThatItDoesNotOwn) {
  put_value(a, "key", "old");
  holds.hold_messages<CopyRequest>();
  change_nodes(NodeAction::Drain, {a});
  wait_for_activation({b, c, d});
  put_value(b, "key", "new");
  ASSERT_EQ(get_stored_version(a, "key"), 1);

  EXPECT_EQ(read_value(a, "key"), "not_pg_owner");
  EXPECT_EQ(read_value(f, "key"), "not_pg_owner");
  for (SimulatedNode& node : Nodes{a, c, f}) {
    EXPECT_EQ(run_mutation(node, make_put("key", "misdirected")), "not_pg_owner");
  }
}

TEST_F(Reads, FollowerAsksThePrimaryAboutAPendingEntry) {
  put_value(a, "key", "old");
  holds.hold_messages<CommitNotice>();
  put_value(a, "key", "new");
  ASSERT_EQ(get_stored_version(b, "key"), 1);

  EXPECT_EQ(read_value(b, "key"), "new");
}

TEST_F(Reads, PrimaryWithAGapReadsAndEvaluatesConditionsThroughAHolder) {
  put_value(a, "overwritten", "old");
  put_value(a, "other", "syncs the commit of the first put");
  a.crash();
  wait_for_activation({b, c, d});
  put_value(b, "overwritten", "new");
  put_value(b, "created", "new");
  holds.hold_messages<CopyRequest>();
  a.start();
  wait_for_activation({a, b, c});
  wait_until([&] { return a.get_storage_node()->has_read_lease(); });
  ASSERT_EQ(get_stored_version(a, "overwritten"), 1);

  EXPECT_EQ(read_value(a, "overwritten"), "new");
  EXPECT_EQ(run_mutation(a, make_put_if_absent("created", "again")), "condition_failed");
}

TEST_F(Reads, S11RestartedMemberDoesNotConfirmItsOldActivation) {
  put_value(a, "key", "old");
  for (SimulatedMonitor& monitor : cluster.get_monitors()) {
    cluster.get_network().partition_machines({&monitor.get_machine()},
                                             {&a.get_machine(), &c.get_machine()});
  }
  holds.hold_messages<SealRequest>({.destination = &a});
  holds.hold_messages<SealRequest>({.destination = &c});
  wait_for_activation({b, d, e});
  put_value(b, "key", "new");
  b.crash();
  b.start();
  wait_for_activation({b, d, e});
  const uint64_t round_count = count_events("pg_confirmation_round");

  EXPECT_EQ(read_value(a, "key"), "unavailable");
  EXPECT_GT(count_events("pg_confirmation_round"), round_count);
}

class ReadsWithoutLeases : public Scenario {
 protected:
  ReadsWithoutLeases()
      : Scenario([](ClusterOptions& options) { options.node.uses_read_leases = false; }) {}

  void make_pg_read_only() {
    crash_nodes({b, c, d, e, f});
    wait_for_activation({a});
  }
};

TEST_F(ReadsWithoutLeases, ReadOnlyPgServesItsDecidedKeys) {
  put_value(a, "undecided", "old");
  put_value(a, "decided", "value");
  put_unreplicated_value(a, "undecided", "unacknowledged");
  make_pg_read_only();

  EXPECT_EQ(read_value(a, "decided"), "value");
  EXPECT_EQ(read_value(a, "undecided"), "unavailable");
}

TEST_F(ReadsWithoutLeases, ReadOnlyPgTrustsNoLeaseFromBeforeTheRead) {
  put_value(a, "key", "value");
  put_value(a, "other", "syncs the commit of the first put");
  make_pg_read_only();
  ASSERT_EQ(read_value(a, "key"), "value");
  isolate_from_servers(a);
  ASSERT_TRUE(a.get_storage_node()->has_monitor_lease());

  EXPECT_EQ(read_value(a, "key"), "unavailable");
}

TEST_F(Reads, ConfirmationUsesOnlyTheConnectionsOfReplication) {
  const auto connections = std::make_shared<std::map<MessageType, std::set<uint64_t>>>();
  cluster.get_network().add_frame_observer([connections](const SentFrame& sent) {
    (*connections)[sent.frame.type].insert(sent.connection_number);
  });
  put_value(a, "key", "value");
  const std::set<uint64_t> data_connections = (*connections)[AppendRequest::kType];
  put_value(a, "large", std::string(kMinBulkSize, 'x'));
  for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.crash();
  cluster.run_for(1s);

  EXPECT_EQ(read_value(b, "key"), "value");
  EXPECT_EQ((*connections)[ConfirmRequest::kType], data_connections);
}

TEST_F(Reads, FollowerWithoutALeaseDoesNotTrustASupersededPrimary) {
  put_value(a, "key", "old");
  wait_for_convergence();
  for (SimulatedMonitor& monitor : cluster.get_monitors()) {
    cluster.get_network().partition_machines({&monitor.get_machine()},
                                             {&a.get_machine(), &c.get_machine()});
  }
  holds.hold_messages<SealRequest>({.destination = &a});
  holds.hold_messages<SealRequest>({.destination = &c});
  wait_for_activation({b, d, e});
  put_value(b, "key", "new");

  EXPECT_EQ(read_value(c, "key"), "unavailable");
}

// See journal/reads-during-peering.md.
TEST_F(Reads, SealedMemberServesOnlyKeysWithoutAnUndecidedWrite) {
  put_value(a, "unchanged", "old");
  holds.hold_messages<CommitNotice>();
  put_value(a, "pending", "acknowledged");
  put_unreplicated_value(a, "staged", "unacknowledged");
  holds.hold_messages<AppendRequest>();
  FrameHold& stages = holds.hold_messages<StageRequest>();
  change_nodes(NodeAction::Drain, {c});
  wait_for_frame(stages);
  EXPECT_EQ(read_value(b, "unchanged"), "old");
  EXPECT_EQ(read_value(b, "pending"), "unavailable");

  // The primary commits the tail, and the held append keeps `b` from learning that.
  holds.release_frames(stages);
  wait_until([&] { return get_stored_version(a, "staged") > 0; });
  EXPECT_EQ(read_value(a, "staged"), "unacknowledged");
  EXPECT_EQ(read_value(b, "staged"), "unavailable");
}

TEST_F(Reads, MemberThatLeftAndReturnedDoesNotServeDuringPeering) {
  put_value(a, "key", "old");
  wait_for_convergence();
  FrameHold& swaps = holds.hold_messages<ActivatePgRequest>();
  change_nodes(NodeAction::Drain, {c});
  wait_for_frame(swaps);
  ASSERT_EQ(read_value(b, "key"), "old");
  swaps.stop_holding();
  change_nodes(NodeAction::Drain, {b});
  wait_for_activation({a, d, e});
  put_value(a, "key", "new");

  const FrameHold& stages = holds.hold_replies<StageRequest>({.source = &b});
  change_nodes(NodeAction::CancelDrain, {b});
  wait_for_frame(stages);
  EXPECT_EQ(read_value(b, "key"), "unavailable");
}

class LongLeases : public Scenario {
 protected:
  LongLeases()
      : Scenario([](ClusterOptions& options) {
          options.monitor.lease_duration = 5s;
          options.monitor.failure_detector.heartbeat_timeout = 10s;
        }) {}
};

TEST_F(LongLeases, S2SuccessorWaitsForTheLeaseOfAnIsolatedMember) {
  put_value(a, "key", "old");
  isolate_from_servers(a);
  change_nodes(NodeAction::Drain, {a});
  ASSERT_EQ(read_value(a, "key"), "old");
  wait_for_activation({b, c, d});
  put_value(b, "key", "new");

  EXPECT_EQ(read_value(a, "key"), "unavailable");
  EXPECT_GT(count_events("monitor_activation_waited_for_lease"), 0);
}

TEST_F(Reads, OnlyRetainedMembersServeReadsDuringPeering) {
  put_value(a, "key", "value");
  wait_for_convergence();
  FrameHold& swaps = holds.hold_messages<ActivatePgRequest>();
  change_nodes(NodeAction::Drain, {a});
  wait_for_frame(swaps);

  EXPECT_EQ(read_value(a, "key"), "not_pg_owner");
  EXPECT_EQ(read_value(b, "key"), "value");
  EXPECT_EQ(read_value(c, "key"), "value");
  EXPECT_EQ(read_value(d, "key"), "unavailable");
}

TEST_F(Reads, RetainedMemberDoesNotServeAKeyInItsStagedTail) {
  put_value(a, "key", "old");
  put_value(a, "other", "value");
  wait_for_convergence();
  put_unreplicated_value(a, "key", "new");
  holds.hold_messages<AppendRequest>();
  change_nodes(NodeAction::Drain, {c});
  wait_until([&] { return is_recorded({a, b, d}) && get_replica(a).pending.empty(); });

  // `b` never received the entry as pending, and has not learned that its stage won.
  ASSERT_EQ(read_value(a, "key"), "new");
  EXPECT_EQ(read_value(b, "other"), "value");
  EXPECT_EQ(read_value(b, "key"), "unavailable");
}

TEST_F(Reads, RetainedMemberListsOnlyAPgWithoutAnUndecidedEntry) {
  const auto is_listed_by = [this](SimulatedNode& node) {
    const Future<Result<ListResult>> result;
    node.get_process().defer([&] {
      get_pg_host(node).list_keys({.pool = pg.pool, .pg_indexes = {pg.index}, .max_entry_count = 9},
                                  result.get_callback());
    });
    return !cluster.wait_for(result).value().pg_indexes.empty();
  };
  put_value(a, "key", "value");
  wait_for_convergence();
  put_unreplicated_value(a, "new", "value");
  holds.hold_messages<AppendRequest>();
  FrameHold& stages = holds.hold_messages<StageRequest>();
  change_nodes(NodeAction::Drain, {c});
  wait_for_frame(stages);
  EXPECT_FALSE(is_listed_by(a));
  EXPECT_TRUE(is_listed_by(b));

  holds.release_frames(stages);
  wait_until([&] { return get_stored_version(a, "new") > 0; });
  EXPECT_FALSE(is_listed_by(b));
}

class ShortMapHistory : public Scenario {
 protected:
  ShortMapHistory()
      : Scenario([](ClusterOptions& options) {
          options.monitor.map_history = {.max_delta_count = 1, .snapshot_delta_count = 1};
        }) {}
};

TEST_F(ShortMapHistory, S2MemberThatSkipsAnEpochStopsServing) {
  put_value(a, "key", "old");
  wait_for_convergence();
  const Epoch old_epoch = c.get_map()->get_epoch();
  FrameHold& map_updates = holds.hold_replies<HeartbeatRequest>({.destination = &c});
  holds.hold_replies<WatchMapRequest>({.destination = &c});
  holds.hold_messages<StageRequest>({.destination = &c});
  holds.hold_messages<SealRequest>({.destination = &c});
  change_nodes(NodeAction::Drain, {c});
  wait_for_activation({a, b, d});
  put_value(a, "key", "new");
  change_nodes(NodeAction::CancelDrain, {c});
  cluster.run_for(100ms);

  // The next map of `c` has the same replica set and boot ids as its last one.
  map_updates.stop_holding();
  wait_until([&] { return c.get_map()->get_epoch() > old_epoch; });
  ASSERT_EQ(c.get_map()->get_epoch().value, old_epoch.value + 2);
  wait_until([&] { return c.get_storage_node()->has_read_lease(); });

  EXPECT_EQ(read_value(c, "key"), "unavailable");
}

}  // namespace
}  // namespace reckon::simulation
