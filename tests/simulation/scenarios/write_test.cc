// When a mutation is acknowledged (P1), and what its retries return (P3).

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class Durability : public Scenario {
 protected:
  // Leaves only what `survivor`, which has the slowest disk, had synced at the acknowledgement.
  void expect_put_survives_on(SimulatedNode& survivor, const Nodes& other_members) {
    survivor.get_disk().get_options().min_latency = 100ms;
    survivor.get_disk().get_options().max_latency = 100ms;
    put_value(a, "key", "acknowledged");
    survivor.crash(CrashMode::PowerLoss);
    wipe_nodes(other_members);

    for (SimulatedNode& node : cluster.get_nodes()) {
      if (!node.is_running()) node.start();
    }
    wait_for_activation({a, b, c});
    wait_for_convergence();
    EXPECT_EQ(read_value(a, "key"), "acknowledged");
  }
};

TEST_F(Durability, PutSurvivesOnThePrimaryAlone) { expect_put_survives_on(a, {b, c}); }

TEST_F(Durability, PutSurvivesOnOneFollowerAlone) { expect_put_survives_on(c, {a, b}); }

TEST_F(Durability, DegradedPutSurvivesOnTheSubstituteAlone) {
  c.crash();
  wait_for_activation({a, b, d});
  expect_put_survives_on(d, {a, b});
}

using Admission = Scenario;

TEST_F(Admission, FullStoreRefusesPutsAndAcceptsOnlyDeletesWithoutData) {
  a.crash();
  a.get_store_options().capacity_bytes = kMiB;
  a.start();
  wait_for_activation({a, b, c});
  const std::string value(16 * kKiB, 'x');
  for (int index = 0; !a.get_store()->get_usage().is_full; ++index) {
    ASSERT_EQ(run_mutation(a, make_put(std::to_string(index), value)), "applied");
    // A running compaction could otherwise free a segment between the check and the next put.
    cluster.run_for(3s);
  }

  Mutation mutation = make_put("0", value);
  EXPECT_EQ(run_mutation(a, mutation), "no_space");
  mutation.object.info.kind = ObjectKind::Tombstone;
  EXPECT_FALSE(decode<Mutation>(encode(mutation)));
  EXPECT_EQ(run_mutation(a, make_delete("0")), "applied");
}

TEST_F(Admission, NewActivationIgnoresAnOldReportOfAFullStore) {
  b.crash();
  b.get_store_options().capacity_bytes = kMiB;
  b.start();
  wait_for_activation({a, b, c});
  const std::string value(16 * kKiB, 'x');
  std::string outcome = "applied";
  for (int index = 0; outcome == "applied"; ++index) {
    outcome = run_mutation(a, make_put(std::to_string(index), value));
  }
  ASSERT_EQ(outcome, "no_space");
  b.crash();
  cluster.run_for(3s);

  FrameHold& appends = holds.hold_messages<AppendRequest>({.destination = &b});
  b.get_store_options().capacity_bytes = 0;
  b.start();
  wait_for_frame(appends);
  const MutateFuture put = start_mutation(a, make_put("key", "value"));
  cluster.run_for(10ms);
  holds.release_frames(appends);
  EXPECT_EQ(wait_for_outcome(put), "applied");
}

class AppendWindow : public Scenario {
 protected:
  AppendWindow()
      : Scenario([](ClusterOptions& options) { options.node.pg.append_window.min_limit = 1; }) {}
};

TEST_F(AppendWindow, EntriesForASaturatedFollowerWaitAtThePrimary) {
  put_value(a, "key", "timely");
  FrameHold& late_append = holds.hold_messages<AppendRequest>({.destination = &c});
  const MutateFuture late_put = start_mutation(a, make_put("key", "late"));
  wait_for_frame(late_append);
  cluster.run_for(200ms);
  holds.release_frames(late_append);
  ASSERT_EQ(wait_for_outcome(late_put), "applied");

  FrameHold& appends = holds.hold_messages<AppendRequest>({.destination = &c});
  std::vector<MutateFuture> puts;
  for (int index = 0; index < 10; ++index) {
    puts.push_back(start_mutation(a, make_put("key", std::to_string(index))));
    cluster.run_for(10ms);
  }
  EXPECT_EQ(appends.frame_count, 1);
  holds.release_frames(appends);
  for (const MutateFuture& put : puts) EXPECT_EQ(wait_for_outcome(put), "applied");
}

using Retries = Scenario;

TEST_F(Retries, S4FailedConditionStaysFailedAfterTheKeyIsDeleted) {
  put_value(a, "key", "first");
  const Mutation put = make_put_if_absent("key", "second");
  ASSERT_EQ(run_mutation(a, put), "condition_failed");
  ASSERT_EQ(run_mutation(a, make_delete("key")), "applied");

  EXPECT_EQ(run_mutation(a, put), "condition_failed");
  EXPECT_EQ(read_value(a, "key"), "not_found");
}

TEST_F(Retries, S4DeleteOfAnAbsentKeySparesALaterPut) {
  const Mutation deletion = make_delete("key");
  ASSERT_EQ(run_mutation(a, deletion), "not_found");
  put_value(a, "key", "later");

  EXPECT_EQ(run_mutation(a, deletion), "not_found");
  EXPECT_EQ(read_value(a, "key"), "later");
}

TEST_F(Retries, DuplicateOfAPendingPutWaitsForItsCommit) {
  FrameHold& appends = holds.hold_messages<AppendRequest>({.destination = &c});
  const Mutation put = make_put("key", "value");
  std::ignore = start_mutation(a, put);
  const MutateFuture duplicate = start_mutation(a, put);
  wait_until([&] { return count_events("pg_duplicate_request") == 1; });
  FrameHold& replies = holds.hold_replies<MutateRequest>();
  cluster.run_for(100ms);
  EXPECT_EQ(replies.frame_count, 0);

  holds.release_frames(replies);
  holds.release_frames(appends);
  EXPECT_EQ(wait_for_outcome(duplicate), "applied");
  EXPECT_EQ(get_replica(a).get_end(), 1);
}

TEST_F(Retries, PutIsAppliedOnceAfterEveryMemberIsReplaced) {
  const Mutation put = make_put("key", "first");
  ASSERT_EQ(run_mutation(a, put), "applied");
  put_value(a, "key", "second");
  change_nodes(NodeAction::Drain, {a, b, c});
  wait_for_activation({d, e, f});
  wait_for_convergence();
  crash_nodes({d, e, f}, CrashMode::PowerLoss);
  start_nodes({d, e, f});
  wait_for_activation({d, e, f});

  EXPECT_EQ(run_mutation(d, put), "applied");
  EXPECT_EQ(read_value(d, "key"), "second");
}

TEST_F(Retries, PutIsAppliedOnceByAMemberThatGotItsRequestRowInTheStage) {
  const Mutation put = make_put("key", "first");
  ASSERT_EQ(run_mutation(a, put), "applied");
  put_value(a, "key", "second");
  const FrameHold& fetches = holds.hold_messages<FetchRequestRowsRequest>();
  crash_nodes({b, c});
  wait_for_activation({a, d, e});
  EXPECT_EQ(fetches.frame_count, 0);
  holds.stop_all_holds();
  change_nodes(NodeAction::Drain, {a});
  wait_for_activation({d, e, f});

  EXPECT_EQ(run_mutation(d, put), "applied");
  EXPECT_EQ(read_value(d, "key"), "second");
}

TEST_F(Retries, PutIsRefusedOnceItsRequestRowHasExpired) {
  const Mutation put = make_put("key", "first");
  ASSERT_EQ(run_mutation(a, put), "applied");
  put_value(a, "key", "second");
  cluster.run_for(kRequestLifetime);
  wait_until([&] { return !a.get_store()->find_request(pg, put.request_id); });

  EXPECT_EQ(run_mutation(a, put), "request_expired");
  EXPECT_EQ(read_value(a, "key"), "second");
}

TEST_F(Retries, RequestsFromBeforeAStepOfThePrimarysClockAreAppliedOnce) {
  Mutation applied_put = make_put("key", "first");
  Mutation lost_put = make_put("key", "second");
  ASSERT_EQ(run_mutation(a, applied_put), "applied");
  a.get_machine().get_clock().advance_time(2 * kRequestLifetime);
  cluster.run_for(5s);
  EXPECT_EQ(run_mutation(a, lost_put), "unavailable") << "its sender may have given up long ago";

  applied_put.start_time = lost_put.start_time =
      lost_put.request_id.creation_time + 2 * kRequestLifetime;
  EXPECT_EQ(run_mutation(a, lost_put), "applied");
  EXPECT_EQ(run_mutation(a, applied_put), "applied");
  EXPECT_EQ(read_value(a, "key"), "second");
}

class RepeatedDivergence : public Scenario {
 protected:
  static constexpr size_t kRoundCount = 10;

  void SetUp() override {
    size_t expected_discard_count = kRoundCount;
    for (size_t round = 0; round < kRoundCount; ++round) {
      put_unreplicated_value(a, "key", "divergent");
      a.crash();
      wait_for_activation({b, c, d});
      put_value(b, "key", "acknowledged");
      // A released holder may discard its copy of a committed entry at other times.
      const uint64_t discard_count = count_events("pg_pending_entries_discarded");
      a.start();
      wait_for_activation({a, b, c});
      ASSERT_EQ(count_events("pg_pending_entries_discarded"), discard_count + 1);
      if (!get_replica(d).pending.empty()) ++expected_discard_count;
    }
    ASSERT_EQ(count_events("pg_pending_entries_discarded"), expected_discard_count);
  }

  size_t count_rows() const { return a.get_store()->list_requests(pg, {0, 1000}, 1000).size(); }
};

TEST_F(RepeatedDivergence, RequestTableEmptiesAfterRepeatedDivergence) {
  // As the activation starts, each committed entry has either a row or a record of its absence.
  const RangeSet& missing = get_replica(a).missing_requests.sequences;
  size_t missing_count = 0;
  for (const SequenceRange range : missing.ranges) missing_count += range.through - range.after;
  EXPECT_EQ(count_rows() + missing_count, kRoundCount);

  cluster.run_for(100ms);
  EXPECT_TRUE(get_replica(a).missing_requests.sequences.is_empty());
  EXPECT_EQ(count_rows(), kRoundCount);
  cluster.run_for(kRequestLifetime + 2s - 100ms);
  EXPECT_EQ(count_rows(), 0);
}

TEST_F(Retries, WallClockStepsAffectNeitherRequestsNorTheMap) {
  const Mutation put = make_put("key", "first");
  ASSERT_EQ(run_mutation(a, put), "applied");
  const Epoch epoch = cluster.get_latest_map()->get_epoch();
  const Mutation delayed_put = make_put("other", "value");
  Duration step = 5h;
  for (SimulatedServer* const server : cluster.get_servers()) {
    server->get_machine().get_clock().step_wall_time(std::exchange(step, -step));
  }
  a.get_machine().get_clock().step_wall_time(std::chrono::years(1));
  cluster.run_for(5s);

  put_value(a, "key", "second");
  EXPECT_EQ(run_mutation(a, put), "applied");
  EXPECT_EQ(run_mutation(a, delayed_put), "applied");
  EXPECT_EQ(read_value(b, "key"), "second");
  EXPECT_EQ(cluster.get_latest_map()->get_epoch(), epoch);
  EXPECT_EQ(count_events("paxos_leader_elected"), 0);
}

}  // namespace
}  // namespace reckon::simulation
