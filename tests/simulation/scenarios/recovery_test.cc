// Copying, releasing and purging ranges (P1, P8). See journal/range-recovery.md.

#include "monitor/state/pg_record_table.h"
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
    peer.send_notice(c.get_destination(), release);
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

class CorruptCopy : public Scenario {
 protected:
  static constexpr Sequence kCorruptVersion = 3;
  const std::string value = "the value that is corrupt on a";

  CorruptCopy() {
    put_value(a, "older", "intact");
    put_value(a, "key", "replaced");
    put_value(a, "key", value);
    put_value(a, "newer", "intact");
    for (const auto& [name, contents] : a.get_disk().take_snapshot()) {
      const size_t offset = contents.find(value);
      if (offset != std::string::npos) a.corrupt_disk(name, offset);
    }
  }

  void wait_for_whole_history(const Nodes& nodes) {
    for (const SimulatedNode& node : nodes) {
      wait_until([&] { return get_replica(node).claims.get_prefix_end() > kCorruptVersion; });
    }
  }

  void replace_disks(const Nodes& nodes) {
    wipe_nodes(nodes);
    start_nodes(nodes);
    cluster.run_for(5s);
  }

  // Moves the pg to {d, e, f} while the intact copies on `b` and `c` are down.
  void copy_from_corrupt_holder() {
    crash_nodes({b, c});
    wait_for_activation({a, d, e});
    change_nodes(NodeAction::Drain, {a, b, c});
    wait_for_activation({d, e, f});
    wait_for_whole_history({d, e, f});
    cluster.run_for(30s);
  }
};

TEST_F(CorruptCopy, OlderDataIsRecoveredAndTheKeyStaysCorrupt) {
  copy_from_corrupt_holder();
  replace_disks({a, b, c});
  crash_nodes({d, e, f}, CrashMode::PowerLoss);
  start_nodes({d, e, f});
  wait_for_activation({d, e, f});
  for (SimulatedNode& node : Nodes{d, e, f}) {
    EXPECT_EQ(read_value(node, "older"), "intact");
    EXPECT_EQ(read_value(node, "key"), "corrupt");
    EXPECT_EQ(read_value(node, "absent"), "not_found");
  }
  EXPECT_EQ(run_mutation(d, make_put_if_absent("key", "new")), "condition_failed");
  put_value(d, "key", "new");
}

TEST_F(CorruptCopy, FormerHolderKeepsItsIntactCopyAndRepairsTheMembers) {
  copy_from_corrupt_holder();
  EXPECT_EQ(read_value(d, "key"), "unavailable");
  b.start();
  wait_until([&] { return get_record().holders.size() == 3; });
  for (SimulatedNode& node : Nodes{d, e, f}) EXPECT_EQ(read_value(node, "key"), value);
}

TEST_F(CorruptCopy, DeletingTheKeyReleasesTheFormerHolders) {
  copy_from_corrupt_holder();
  ASSERT_EQ(get_record().holders.size(), 6);
  ASSERT_EQ(run_mutation(d, make_delete("key")), "applied");
  wait_until([&] { return get_record().holders.size() == 3; });
  EXPECT_EQ(read_value(e, "key"), "not_found");
}

TEST_F(CorruptCopy, MemberWithoutTheRangeReportsCorruption) {
  holds.hold_messages<CopyRequest>();
  replace_disks({b, c});
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(b, "key"), "corrupt");
  put_value(a, "key", "new");
}

TEST_F(CorruptCopy, LastMemberThatIsUpReportsUnavailableWhileIntactCopiesAreDown) {
  crash_nodes({b, c, d, e, f});
  wait_for_activation({a});
  EXPECT_EQ(read_value(a, "older"), "intact");
  EXPECT_EQ(read_value(a, "key"), "unavailable");
  b.start();
  wait_for_activation({a, b});
  EXPECT_EQ(read_value(a, "key"), value);
}

TEST_F(CorruptCopy, AnotherHolderSuppliesTheObjectBeforeTheRangeIsClaimed) {
  holds.hold_messages<CopyRequest>({.destination = &b});
  holds.hold_messages<CopyRequest>({.destination = &c});
  change_nodes(NodeAction::Drain, {c});
  wait_for_activation({a, b, d});
  wait_for_whole_history({d});
  EXPECT_TRUE(d.get_store()->list_placeholders(pg).is_empty());
  EXPECT_EQ(read_value(d, "key"), value);
}

class RangeLimit : public Scenario {
 protected:
  static constexpr size_t kMaxRangeCount = 3;
  static constexpr size_t kRoundCount = 100;

  RangeLimit()
      : Scenario(
            [](ClusterOptions& options) { options.node.pg.max_range_count = kMaxRangeCount; }) {}

  // Alternates `c` and `d`, with a write in each activation. Returns the most ranges that the
  // record had for one holder.
  size_t flap_member(Duration activation_duration) {
    size_t highest_range_count = 0;
    for (size_t round = 0; round < kRoundCount; ++round) {
      put_value(a, fmt::format("c{}", round), "with c");
      cluster.run_for(activation_duration);
      c.crash();
      wait_for_activation({a, b, d});
      put_value(a, fmt::format("d{}", round), "with d");
      EXPECT_LE(get_record().holders.size(), 4);
      for (const Holder& holder : get_record().holders) {
        highest_range_count = std::max(highest_range_count, holder.ranges.ranges.size());
      }
      cluster.run_for(activation_duration);
      c.start();
      wait_for_activation({a, b, c});
    }
    return highest_range_count;
  }
};

TEST_F(RangeLimit, SubstituteClosesItsGapsWhileAMemberFlaps) {
  // Neither a release nor a purge floor empties `d`, so it gains one range in each round.
  holds.hold_messages<UpdateHolderRequest>();
  holds.hold_messages<ReadPgRecordRequest>({.source = &d});
  const size_t highest_range_count = flap_member(50ms);
  EXPECT_GT(highest_range_count, kMaxRangeCount);
  EXPECT_LE(highest_range_count, 2 * kMaxRangeCount);
}

TEST_F(RangeLimit, RecordStaysBoundedAndLosesNothingIfNoGapIsClosed) {
  FrameHold& copies = holds.hold_messages<CopyRequest>();
  EXPECT_EQ(flap_member(0ms), kMaxHolderRangeCount);

  // Each write now has one copy, and the record lists only a third of them.
  wipe_nodes({a, b});
  start_nodes({a, b});
  copies.stop_holding();
  wait_for_convergence();
  for (size_t round = 0; round < kRoundCount; ++round) {
    EXPECT_EQ(read_value(a, fmt::format("c{}", round)), "with c");
    EXPECT_EQ(read_value(a, fmt::format("d{}", round)), "with d");
  }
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
    wait_for_comparison_report();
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
    wait_until([&] { return get_record().purge_floor == compute_max_purge_floor(get_record()); });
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
