// Copying, releasing and purging ranges (P1, P8). See journal/range-recovery.md.

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

using Copying = Scenario;

TEST_F(Copying, S9ReceiverCommitsTheVersionThatReplacedAnOmittedOne) {
  put_value(a, "key", "old");
  FrameHold& copies = holds.hold_messages<CopyRequest>();
  c.crash();
  wait_for_activation({a, b, d});
  change_nodes(NodeAction::Drain, {c});
  wait_for_frame(copies);
  holds.hold_messages<CommitNotice>({.destination = &d});
  put_value(a, "key", "new");
  wait_until([&] { return get_stored_version(b, "key") == 2; });
  ASSERT_EQ(get_stored_version(d, "key"), 0);

  holds.release_frames(copies);
  wait_until([&] { return get_replica(d).claims.contains(SequenceRange{0, 1}); });
  EXPECT_EQ(get_stored_version(d, "key"), 2);
}

TEST_F(Copying, OlderGapIsClaimedOnlyAfterTheNewerOne) {
  FrameHold& copies = holds.hold_messages<CopyRequest>();
  for (const char* const value : {"old", "new"}) {
    c.crash();
    wait_for_activation({a, b, d});
    put_value(a, "key", value);
    c.start();
    wait_for_activation({a, b, c});
    put_value(a, "other", value);
  }
  ASSERT_EQ(get_replica(c).claims.get_missing({0, 3}), (RangeSet{{{0, 1}, {2, 3}}}));

  holds.release_frames(copies);
  wait_until([&] { return get_replica(c).claims.contains(SequenceRange{0, 1}); });
  EXPECT_EQ(get_stored_version(c, "key"), 3);
}

TEST_F(Copying, LostStoreSuppliesItsRangesWhenItReturns) {
  put_value(a, "key", "acknowledged");
  c.crash();
  const DiskSnapshot unmounted_disk = c.get_disk().take_snapshot();
  wait_for_activation({a, b, d});
  wipe_nodes({a, b, c});
  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(a, "key"), "unavailable");

  // As a non-member, `c` is reachable only through its old entry in the record.
  change_nodes(NodeAction::Drain, {c});
  wait_for_activation({a, b, d});
  c.restore_disk(unmounted_disk);
  c.start();
  wait_for_convergence();
  EXPECT_EQ(read_value(a, "key"), "acknowledged");
}

TEST_F(Copying, S12HolderIgnoresAReleaseFromBeforeItsLastActivation) {
  change_nodes(NodeAction::Drain, {c});
  wait_for_activation({a, b, d});
  const RecordNotice release{pg, get_record()};
  ASSERT_EQ(release.record.find_holder(c.get_store()->get_store_id()), nullptr);
  change_nodes(NodeAction::CancelDrain, {c});
  wait_for_activation({a, b, c});
  put_value(a, "key", "acknowledged");
  holds.hold_messages<CopyRequest>();
  holds.hold_messages<ReadPgRecordRequest>({.source = &c});
  change_nodes(NodeAction::Drain, {c});
  wait_for_activation({a, b, d});

  Messenger& peer = cluster.add_machine("peer").start_process().get_messenger();
  const auto deliver_release = [&] {
    peer.send_notice(c.get_machine().get_address(), release);
    cluster.run_for(5s);
  };
  deliver_release();
  EXPECT_EQ(get_replica(c).get_end(), 1);

  // A new process has no record to compare versions with.
  c.crash();
  c.start();
  wait_until([&] { return c.get_map() != nullptr; });
  deliver_release();
  EXPECT_EQ(get_replica(c).get_end(), 1);
}

class RangeLimit : public Scenario {
 protected:
  static constexpr size_t kMaxRangeCount = 3;

  RangeLimit()
      : Scenario(
            [](ClusterOptions& options) { options.node.pg.max_range_count = kMaxRangeCount; }) {}
};

TEST_F(RangeLimit, RecordStaysBoundedWhileAMemberFlaps) {
  // Neither a release nor a purge floor empties `d`, so it gains one range in each round.
  holds.hold_messages<UpdateHolderRequest>();
  holds.hold_messages<ReadPgRecordRequest>({.source = &d});
  // The bound assumes that each activation lasts long enough to close one gap.
  constexpr Duration kActivationDuration = 50ms;
  size_t highest_range_count = 0;
  for (size_t round = 0; round < 100; ++round) {
    put_value(a, "key", "with c");
    cluster.run_for(kActivationDuration);
    c.crash();
    wait_for_activation({a, b, d});
    put_value(a, "key", "with d");
    ASSERT_LE(get_record().holders.size(), 4);
    for (const Holder& holder : get_record().holders) {
      highest_range_count = std::max(highest_range_count, holder.ranges.ranges.size());
    }
    cluster.run_for(kActivationDuration);
    c.start();
    wait_for_activation({a, b, c});
  }
  EXPECT_GT(highest_range_count, kMaxRangeCount);
  EXPECT_LE(highest_range_count, 2 * kMaxRangeCount);
}

class Purging : public Scenario {
 protected:
  Purging() : Scenario([](ClusterOptions& options) { options.node.pg.purge_interval = 1s; }) {}

  // Moves the pg to {d, e, f}. The holder updates of `reporters` commit between the stage and the
  // swap of the first attempt, which is returned.
  ActivationId move_pg_during_holder_updates(const Nodes& reporters) {
    std::map<NodeId, FrameHold*> updates;
    for (const SimulatedNode& node : Nodes{a, b, c}) {
      updates[node.get_id()] = &holds.hold_messages<UpdateHolderRequest>({.source = &node});
    }
    put_value(a, "key", "acknowledged");
    for (const auto& [node_id, hold] : updates) wait_for_frame(*hold);
    FrameHold& swaps = holds.hold_messages<ActivatePgRequest>();
    change_nodes(NodeAction::Drain, {a, b, c});
    wait_for_frame(swaps);
    const ActivationId first_attempt = get_replica(d).stages.begin()->first;

    for (const SimulatedNode& node : reporters) {
      holds.release_frames(*updates[node.get_id()]);
      wait_until([&] {
        return !get_record().find_holder(node.get_store()->get_store_id())->ranges.is_empty();
      });
    }
    holds.release_frames(swaps);
    wait_for_activation({d, e, f});
    return first_attempt;
  }
};

TEST_F(Purging, S10StoreThatMissedAPurgedTombstoneStartsEmpty) {
  put_value(a, "key", "deleted");
  put_value(a, "other", "kept");
  const DiskSnapshot snapshot = c.get_disk().take_snapshot();
  ASSERT_EQ(run_mutation(a, make_delete("key")), "applied");
  wait_until(
      [&] { return get_stored_version(a, "key") == 0 && get_stored_version(b, "key") == 0; });

  c.restore_disk(snapshot);
  c.start();
  ASSERT_EQ(get_stored_version(c, "key"), 1);
  wait_for_convergence();
  for (SimulatedNode& node : Nodes{a, b, c}) EXPECT_EQ(read_value(node, "key"), "not_found");
  EXPECT_EQ(read_value(c, "other"), "kept");
}

TEST_F(Purging, PendingEntryBelowThePurgeFloorIsDropped) {
  FrameHold& appends = holds.hold_messages<AppendRequest>({.destination = &b});
  const MutateFuture put = start_mutation(a, make_put("key", "deleted"));
  wait_until([&] { return get_replica(c).get_end() == 1; });
  cluster.run_for(50ms);
  ASSERT_EQ(get_replica(c).committed, 0);
  const DiskSnapshot snapshot = c.get_disk().take_snapshot();
  holds.release_frames(appends);
  wait_until([&] { return put.is_ready(); });
  ASSERT_EQ(run_mutation(a, make_delete("key")), "applied");
  wait_until(
      [&] { return get_stored_version(a, "key") == 0 && get_stored_version(b, "key") == 0; });

  c.restore_disk(snapshot);
  c.start();
  ASSERT_EQ(get_replica(c).pending.size(), 1);
  wait_for_convergence();
  EXPECT_EQ(read_value(c, "key"), "not_found");
}

TEST_F(Purging, SwapFailsIfThePurgeFloorRoseAfterStaging) {
  const ActivationId first_attempt = move_pg_during_holder_updates({a, b, c});
  ASSERT_EQ(get_record().purge_floor, 1);
  EXPECT_GT(get_record().writable.id, first_attempt);
  EXPECT_EQ(read_value(d, "key"), "acknowledged");
}

TEST_F(Purging, OtherHolderUpdatesDoNotFailASwap) {
  const ActivationId first_attempt = move_pg_during_holder_updates({a, b});
  EXPECT_EQ(get_record().writable.id, first_attempt);
}

}  // namespace
}  // namespace reckon::simulation
