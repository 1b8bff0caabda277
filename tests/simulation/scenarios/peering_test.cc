// Which log a new activation continues (P1, P8).

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

using Failover = Scenario;

TEST_F(Failover, S5ReadOnlyActivationCommitsNoTail) {
  put_value(a, "key", "old");
  put_value(a, "other", "unchanged");
  put_unreplicated_value(a, "key", "unacknowledged");
  crash_nodes({b, c, d, e, f});
  wait_for_activation({a});
  EXPECT_EQ(read_value(a, "key"), "unavailable");
  EXPECT_EQ(read_value(a, "other"), "unchanged");
  EXPECT_EQ(run_mutation(a, make_put("other", "refused")), "unavailable");

  a.wipe_disk();
  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(a, "key"), "old");
}

TEST_F(Failover, S5ReadOnlyActivationDoesNotHideAnAcknowledgedTail) {
  put_value(a, "key", "old");
  holds.hold_messages<CommitNotice>();
  put_value(a, "key", "new");
  crash_nodes({a, c, d, e, f});
  wait_for_activation({b});
  ASSERT_EQ(get_stored_version(b, "key"), 1);
  EXPECT_EQ(read_value(b, "key"), "unavailable");

  start_nodes({d, e});
  wait_for_activation({b, d, e});
  EXPECT_EQ(read_value(b, "key"), "new");
}

TEST_F(Failover, S6LongerLogOfAnEarlierActivationLoses) {
  FrameHold& appends = holds.hold_messages<AppendRequest>({.destination = &b});
  std::ignore = start_mutation(a, make_put("key", "discarded 1"));
  std::ignore = start_mutation(a, make_put("key", "discarded 2"));
  cluster.run_for(100ms);
  crash_nodes({a, c});
  appends.stop_holding();
  const DiskSnapshot snapshot = c.get_disk().take_snapshot();
  wait_for_activation({b, d, e});
  start_nodes({a, c});
  wait_for_activation({a, b, c});
  put_value(a, "key", "acknowledged");

  crash_nodes({a, b, c});
  c.restore_disk(snapshot);
  start_nodes({a, b, c});
  ASSERT_GT(get_replica(c).get_end(), get_replica(b).get_end());
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(a, "key"), "acknowledged");
}

TEST_F(Failover, S6SealInstallsTheDurableStageThatTheRecordNames) {
  holds.hold_messages<CommitNotice>();
  put_value(a, "key", "acknowledged");
  d.get_disk().get_options().min_latency = d.get_disk().get_options().max_latency = 100ms;
  a.crash();
  wait_until([&] { return is_recorded({b, c, d}); });

  // The only reachable copy of the write is the tail in the stage of `d`.
  d.crash(CrashMode::PowerLoss);
  wipe_nodes({b, c});
  start_nodes({b, c, d});
  ASSERT_EQ(get_replica(d).activation, ActivationId{});
  wait_for_activation({b, c, d});
  EXPECT_EQ(read_value(b, "key"), "acknowledged");
}

TEST_F(Failover, S7EarlierAttemptCanWinAfterALaterOneHasStaged) {
  put_value(a, "key", "acknowledged");
  FrameHold& swaps = holds.hold_messages<ActivatePgRequest>();
  change_nodes(NodeAction::Drain, {c});
  wait_for_frame(swaps);
  const ActivationId first_attempt = get_replica(d).stages.begin()->first;

  for (const NodeAction action : {NodeAction::CancelDrain, NodeAction::Drain}) {
    const size_t swap_count = swaps.frame_count;
    change_nodes(action, {c});
    wait_until([&] { return swaps.frame_count > swap_count; });
  }
  ASSERT_GT(get_replica(d).stages.rbegin()->first, first_attempt);
  holds.release_frames(swaps);
  wait_until([&] { return get_record().writable.id == first_attempt; });

  wait_for_activation({a, b, d});
  EXPECT_EQ(read_value(d, "key"), "acknowledged");
}

TEST_F(Failover, S8OldPendingEntryIsNotCommittedByTheEndOfALaterActivation) {
  put_unreplicated_value(a, "discarded", "value");
  a.crash();
  const DiskSnapshot snapshot = a.get_disk().take_snapshot();
  wait_for_activation({b, c, d});
  a.start();
  wait_for_activation({a, b, c});
  put_value(a, "key", "acknowledged");
  wait_for_convergence();
  a.restore_disk(snapshot);
  wait_for_activation({b, c, d});

  a.start();
  ASSERT_EQ(get_replica(a).pending.size(), 1);
  const Holder* const holder = get_record().find_holder(a.get_store()->get_store_id());
  ASSERT_TRUE(holder != nullptr && holder->last_activation_end == 1);
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(a, "discarded"), "not_found");
  EXPECT_EQ(read_value(a, "key"), "acknowledged");
}

TEST_F(Failover, RetainedPrimarySealsWhileItReadsTheRecord) {
  put_value(a, "key", "value");
  FrameHold& reads = holds.hold_messages<LeaderRequest<ReadPgRecordRequest>>({&a});
  FrameHold& seals = holds.hold_messages<SealRequest>({&a, &b});
  const FrameHold& stages = holds.hold_messages<StageRequest>({&a});
  crash_nodes({c});
  wait_for_frame(reads);
  wait_for_frame(seals);
  holds.release_frames(seals);
  cluster.run_for(200ms);
  EXPECT_EQ(stages.frame_count, 0);
  holds.release_frames(reads);
  wait_for_frame(stages);
  EXPECT_EQ(count_events("pg_seals_repeated"), 0);
}

TEST_F(Failover, S13TornEntryOfThePrimaryDoesNotExtendTheLog) {
  const std::string torn_value(2000, 'x');
  put_value(a, "key", "acknowledged");
  put_unreplicated_value(a, "key", torn_value);
  crash_nodes({a, b, c}, CrashMode::PowerLoss);
  for (const auto& [file_name, contents] : a.get_disk().take_snapshot()) {
    const size_t offset = contents.find(torn_value);
    if (offset != std::string::npos) a.corrupt_disk(file_name, offset + torn_value.size() / 2);
  }
  ASSERT_TRUE(a.is_damaged());

  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  EXPECT_EQ(get_record().writable.start_after, 1);
  EXPECT_EQ(read_value(a, "key"), "acknowledged");
}

class LongPeerTimeout : public Scenario {
 protected:
  LongPeerTimeout()
      : Scenario([](ClusterOptions& options) { options.node.pg.peer_timeout = 10s; }) {}
};

TEST_F(LongPeerTimeout, SealedMembersDoNotAcknowledgeADelayedAppend) {
  FrameHold& appends = holds.hold_messages<AppendRequest>({.source = &a});
  const MutateFuture put = start_mutation(a, make_put("key", "delayed"));
  holds.hold_messages<HeartbeatRequest>({.source = &a});
  holds.hold_replies<WatchMapRequest>({.destination = &a});
  wait_for_activation({b, c, d});
  ASSERT_EQ(appends.frame_count, 2);

  holds.release_frames(appends);
  EXPECT_EQ(wait_for_outcome(put), "sealed");
  EXPECT_EQ(read_value(b, "key"), "not_found");
}

}  // namespace
}  // namespace reckon::simulation
