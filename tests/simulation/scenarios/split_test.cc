// The interleavings of a split in a replicated pool. See journal/pg-split.md.

#include "common/stored_value.h"
#include "pg/read/upload_directory.h"
#include "protocol/large_object.h"
#include "simulation/runtime/outcome_name.h"
#include "simulation/scenarios/split_scenario.h"

namespace reckon::simulation {
namespace {

class Split : public SplitScenario<Scenario> {
 protected:
  explicit Split(void (*change_options)(ClusterOptions&) = set_options)
      : SplitScenario(change_options) {}

  static void set_options(ClusterOptions& options) { options.node_count = options.rack_count = 12; }

  void put_both_values(const std::string& value) {
    for (const std::string& key : {lower_key, upper_key}) put_value(get_primary(key), key, value);
  }

  void expect_both_values(const std::string& value) {
    for (const std::string& key : {lower_key, upper_key}) {
      EXPECT_EQ(read_value(get_primary(key), key), value) << key;
    }
  }

  static Sequence get_version(const SimulatedNode& node, PgId id, const std::string& key) {
    return node.get_store()->find_object(id, make_object_key(key)).sequence;
  }

  PgView get_view(const SimulatedNode& node, PgId id) {
    return {id, *cluster.find_pg_record(id), node.get_store()->get_replica(id).committed};
  }

  // Asks `node` to confirm that `key` is absent in the pg of `view`.
  Future<Result<ConfirmVersionsRequest::Reply>> start_absence_vote(const SimulatedNode& node,
                                                                   const PgView& view,
                                                                   const std::string& key) {
    return start_peer_call(node, ConfirmVersionsRequest{{{view, {{make_object_key(key)}}}}});
  }

  bool confirms_absence(const SimulatedNode& node, const PgView& view, const std::string& key) {
    return !cluster.wait_for(start_absence_vote(node, view, key)).value().confirmed_indexes.empty();
  }

  // Returns "state", "no state", or the name of an error.
  std::string send_seal(const SimulatedNode& node, PgId id, const PgRecord& record) {
    const Result<SealReply> reply =
        call_as_peer(node, SealRequest{id, d.get_id(), node.get_map()->get_stamp(), record});
    if (!reply) return std::string(get_outcome(reply));
    return reply->response.has_state ? "state" : "no state";
  }
};

TEST_F(Split, NodeSavesItsMapForTheCursorButNotForTheLimit) {
  request_split(1);
  cluster.run_for(1s);
  const uint64_t save_count = count_events("node_map_saved");
  split_pool();
  cluster.run_for(1s);
  // The other write is for the target.
  EXPECT_EQ(count_events("node_map_saved") - save_count, 2 * cluster.get_nodes().size());
}

TEST_F(Split, KeepsVersionsThroughSeveralDoublings) {
  put_both_values("1");
  const Sequence version = get_stored_version(a, upper_key);
  split_pool(8);
  wait_for_convergence();
  expect_both_values("1");
  const PgId last_pg = cluster.locate_key(upper_key);
  EXPECT_EQ(get_version(get_primary(upper_key), last_pg, upper_key), version);
  put_both_values("2");
  EXPECT_GT(get_version(get_primary(upper_key), last_pg, upper_key), version);
}

TEST_F(Split, RetryGetsItsOriginalResultInEitherChild) {
  const Mutation lower_put = make_put_if_absent(lower_key, "1");
  const Mutation upper_put = make_put_if_absent(upper_key, "1");
  for (const Mutation& put : {lower_put, upper_put}) ASSERT_EQ(run_mutation(a, put), "applied");
  put_both_values("2");
  split_pool();
  EXPECT_EQ(run_mutation(a, lower_put), "applied");
  EXPECT_EQ(run_mutation(get_primary(upper_key), upper_put), "applied");
  EXPECT_EQ(count_events("pg_duplicate_request"), 2);
  expect_both_values("2");
}

TEST_F(Split, ChildrenMayChooseDifferentTails) {
  put_both_values("1");
  FrameHold& appends = holds.hold_messages<AppendRequest>();
  const Sequence end = get_replica(a).get_end();
  std::ignore = start_mutation(a, make_put(lower_key, "2"));
  std::ignore = start_mutation(a, make_put(upper_key, "2"));
  wait_until([&] { return get_replica(a).get_end() == end + 2; });
  // The primary of the upper child never learns of the two entries.
  holds.hold_messages<SealRequest>({.destination = &a});
  holds.hold_messages<ForwardedRequest>({.destination = &a});
  split_pool();
  appends.stop_holding();

  EXPECT_EQ(read_value(a, lower_key), "2");
  wait_for_child_activation(upper);
  EXPECT_EQ(read_value(get_primary(upper_key), upper_key), "1");
  EXPECT_EQ(cluster.find_pg_record(lower)->writable.start_after, end + 2);
  EXPECT_EQ(cluster.find_pg_record(upper)->writable.start_after, end);
}

TEST_F(Split, NewMemberStoresNoRowForTheSiblingsEntryInItsTail) {
  put_unreplicated_value(a, lower_key, "1");
  const Sequence end = get_replica(a).get_end();
  split_pool();
  SimulatedNode& primary = get_primary(upper_key);
  wait_for_child_activation(upper);
  EXPECT_EQ(primary.get_store()->get_replica(upper).committed, end);
  EXPECT_EQ(primary.get_store()->get_contents(upper).usage.object_count, 0);
}

TEST_F(Split, SwapOfTheParentThatArrivesAfterTheSplitFails) {
  put_both_values("1");
  FrameHold& swaps = holds.hold_messages<ActivatePgRequest>();
  c.crash();
  wait_for_frame(swaps);
  swaps.stop_holding();
  const Epoch epoch = cluster.get_latest_map()->get_epoch();
  holds.hold_messages<ActivatePgRequest>().max_frame_count = 0;
  split_pool();
  holds.release_frames(swaps);
  put_both_values("2");
  for (const PgId child : {lower, upper}) {
    EXPECT_GT(cluster.find_pg_record(child)->writable.id.epoch, epoch);
  }
}

TEST_F(Split, ChildWaitsForTheLeaseOfAMemberThatHasNotSplit) {
  put_both_values("1");
  cluster.run_for(100ms);
  split_at_monitors();
  isolate_from_servers(c);
  SimulatedNode& primary = get_primary(upper_key);
  wait_for_split({primary});
  while (run_mutation(primary, make_put(upper_key, "2")) != "applied") continue;
  ASSERT_TRUE(has_replica(c, pg));
  EXPECT_NE(read_value(c, upper_key), "1");
}

TEST_F(Split, MemberOfBothServesReadsWhileTheChildPeers) {
  put_both_values("1");
  cluster.run_for(100ms);
  holds.hold_messages<ActivatePgRequest>();
  split_pool();
  EXPECT_EQ(read_value(b, lower_key), "1");
  EXPECT_EQ(count_events("pg_read_during_peering"), 1);
  for (SimulatedNode* const node : {&a, &b, &c}) {
    const bool is_member = std::ranges::count(cluster.get_replica_set(upper), node->get_id()) > 0;
    EXPECT_EQ(read_value(*node, upper_key), is_member ? "1" : "not_pg_owner");
  }
}

TEST_F(Split, MemberThatWasJoiningTheParentServesNoReadOfTheChild) {
  put_both_values("1");
  cluster.run_for(100ms);
  c.crash();
  wait_for_activation({a, b, d});
  put_both_values("2");
  request_split(2);
  // `c` returns as a member of the parent, which cannot activate before the split.
  wait_until([&] { return cluster.get_latest_map()->find_pool(pg.pool)->split_limit == 1; });
  holds.hold_messages<ActivatePgRequest>();
  c.start();
  wait_for_split({c});
  wait_until([&] { return get_pg_host(c).find_pg(lower)->is_member(); });
  cluster.run_for(200ms);
  EXPECT_NE(read_value(c, lower_key), "1");
}

TEST_F(Split, StoreThatMissedSeveralDoublingsSplitsAtOnce) {
  put_both_values("1");
  cluster.run_for(3s);
  const DiskSnapshot old_disk = a.get_disk().take_snapshot();
  split_pool(8);
  wait_for_convergence();
  put_both_values("2");
  a.restore_disk(old_disk);
  const uint64_t split_count = count_events("pg_split");
  a.start();
  wait_for_split({a}, 8);
  EXPECT_EQ(count_events("pg_split") - split_count, 7);
  EXPECT_EQ(a.get_store()->list_pgs().size(), 8);
  wait_for_convergence();
  expect_both_values("2");
}

TEST_F(Split, NodeRefusesTheSealOfAPgThatItsMapLacks) {
  put_both_values("1");
  const PgRecord record = get_record();
  EXPECT_EQ(send_seal(b, lower, record), "unavailable");
  EXPECT_EQ(send_seal(e, lower, record), "unavailable");
  EXPECT_EQ(send_seal(e, pg, record), "no state");
  split_pool();
  EXPECT_EQ(send_seal(b, pg, record), "unavailable");
}

TEST_F(Split, VoteRefusesTheKeyOfTheSibling) {
  put_both_values("1");
  split_pool();
  wait_for_convergence();
  EXPECT_TRUE(confirms_absence(b, get_view(b, lower), find_key(lower, 1)));
  EXPECT_FALSE(confirms_absence(b, get_view(b, lower), upper_key));
}

TEST_F(Split, VoteRefusesAPgThatHasSplit) {
  const PgView view = get_view(a, pg);
  ASSERT_TRUE(confirms_absence(b, view, lower_key));
  split_pool();
  put_both_values("1");
  EXPECT_FALSE(confirms_absence(b, view, lower_key));
}

TEST_F(Split, ReadThroughAHolderThatHasNotSplitFindsNoAbsence) {
  put_both_values("1");
  const PgView view{upper, get_record(), get_replica(a).committed};
  EXPECT_EQ(get_outcome(call_as_peer(a, LookupRequest{view, make_object_key(upper_key)})),
            "unavailable");
}

TEST_F(Split, ObjectIsNotCorruptWhileItsIntactCopyHasNotSplit) {
  const std::string value = "corrupted value";
  put_value(a, upper_key, value);
  cluster.run_for(3s);
  split_at_monitors();
  // Only this holder keeps an intact copy, and it gets no new map.
  SimulatedNode& holder = std::ranges::count(cluster.get_replica_set(upper), c.get_id()) ? b : c;
  holds.hold_replies<HeartbeatRequest>({.destination = &holder});
  holds.hold_replies<WatchMapRequest>({.destination = &holder});
  holds.hold_replies<GetMapRequest>({.destination = &holder});
  for (SimulatedNode* const node : {&a, &b, &c}) {
    for (const auto& [name, contents] : node->get_disk().take_snapshot()) {
      const size_t offset = contents.find(value);
      if (node != &holder && offset != std::string::npos) node->corrupt_disk(name, offset);
    }
  }
  wait_for_child_activation(upper);
  ASSERT_TRUE(has_replica(holder, pg));
  EXPECT_EQ(read_value(get_primary(upper_key), upper_key), "unavailable");
  holds.stop_all_holds();
  wait_until([&] { return read_value(get_primary(upper_key), upper_key) == value; });
}

// A listing keeps the view of an empty parent while it waits for the barrier of another pg.
TEST_F(Split, ListingOfTheParentHidesNoUploadOfAChild) {
  const PgView parent_view = get_view(a, pg);
  split_pool();
  Mutation creation = make_put(lower_key, "");
  creation.object = {UploadKeys{hash_object_name(lower_key), UploadId{1}}.make_marker_key(),
                     {.kind = ObjectKind::Manifest, .tag = std::string(kMultipartTag)}};
  creation.object.data = encode_stored(UploadMarker{.object_name = lower_key, .lifetime = 20s});
  ASSERT_EQ(run_mutation(a, creation), "applied");

  UploadDirectory directory(get_pg_host(a).get_context(), pg.pool);
  const ListRequest request{.pool = pg.pool, .max_entry_count = 1, .lists_uploads = true};
  std::ignore = cluster.wait_for(directory.list_keys(request, {parent_view}));
  const Result<ListResult> result =
      cluster.wait_for(directory.list_keys(request, {get_view(a, lower)}));
  EXPECT_EQ(result.value().batch.entries.size(), 1);
}

TEST_F(Split, HolderThatHasNotSplitDoesNotWaiveTheComparisonOfAPage) {
  put_both_values("1");
  const PgView view{upper, get_record(), get_replica(a).committed};
  EXPECT_EQ(get_outcome(call_as_peer(a, ListVersionsRequest{view, {0, view.committed}})),
            "unavailable");
}

TEST_F(Split, ListingWithTheMapFromBeforeTheSplitIsComplete) {
  SimulatedClient& client = cluster.add_client();
  History& history = cluster.get_history();
  for (int number = 0; number < 20; ++number) {
    ASSERT_TRUE(cluster.wait_for(history.put_object(client, {fmt::format("key{}", number)})));
  }
  split_pool(4);
  ASSERT_EQ(count_pgs(client.get_core().get_map()), 1);
  EXPECT_EQ(cluster.wait_for(history.list_objects(client, "default")).value().objects.size(), 20);
  EXPECT_GT(count_events("client_list_cursor_split"), 0);
}

class SplitWithPurges : public Split {
 protected:
  SplitWithPurges()
      : Split([](ClusterOptions& options) {
          set_options(options);
          options.node.pg.purge_interval = 1s;
          options.node.pg.min_tombstone_age = 0s;
        }) {}
};

TEST_F(SplitWithPurges, OldDiskOfTheParentRestoresNoObjectThatAChildHasPurged) {
  put_both_values("1");
  cluster.run_for(3s);
  const DiskSnapshot old_disk = a.get_disk().take_snapshot();
  split_pool();
  ASSERT_EQ(run_mutation(a, make_delete(lower_key)), "applied");
  wait_until([&] { return get_version(b, lower, lower_key) == 0; });
  a.restore_disk(old_disk);
  a.start();
  wait_for_convergence();
  EXPECT_GT(count_events("pg_dropped_below_purge_floor"), 0);
  EXPECT_EQ(read_value(a, lower_key), "not_found");
  EXPECT_EQ(read_value(get_primary(upper_key), upper_key), "1");
}

// Each step of a migration moves two rows, and takes a second.
class SlowMigration : public Split {
 protected:
  static constexpr int kKeyCount = 24;

  SlowMigration()
      : Split([](ClusterOptions& options) {
          set_options(options);
          options.store.max_scan_row_count = 2;
          options.store.min_migration_pause = 1s;
          options.node.pg.purge_interval = 500ms;
        }) {
    for (int number = 0; number < kKeyCount; ++number) put_value(a, get_key(number), "1");
  }

  static std::string get_key(int number) { return fmt::format("key{}", number); }

  void expect_no_difference_while_migrating(SimulatedNode& node) {
    node.get_store_options().min_migration_pause = 4s;
    node.crash();
    node.start();
    wait_for_activation({a, b, c});
    split_pool();
    wait_until([&] { return !b.get_store()->is_migrating(lower); });
    put_value(a, find_key(lower, kKeyCount), "1");
    cluster.run_for(2s);
    ASSERT_TRUE(node.get_store()->is_migrating(lower));
    EXPECT_EQ(count_events("pg_replicas_differed"), 0);
  }
};

TEST_F(SlowMigration, RowThatHasNotMovedIsNotAbsent) {
  split_pool();
  put_value(a, find_key(lower, kKeyCount), "1");
  ASSERT_TRUE(b.get_store()->is_migrating(lower));
  EXPECT_FALSE(confirms_absence(b, get_view(b, lower), lower_key));
  EXPECT_EQ(read_value(b, lower_key), "1");
}

TEST_F(SlowMigration, PrimaryIsNotComparedUntilItsRowsHaveMoved) {
  expect_no_difference_while_migrating(a);
}

TEST_F(SlowMigration, MemberIsNotComparedUntilItsRowsHaveMoved) {
  expect_no_difference_while_migrating(c);
}

TEST_F(SlowMigration, SecondSplitBeginsBeforeTheRowsOfTheFirstHaveMoved) {
  a.get_store_options().min_migration_pause = 4s;
  a.crash();
  a.start();
  wait_for_activation({a, b, c});
  split_pool(4);
  ASSERT_TRUE(a.get_store()->is_migrating(lower.get_lower_child()));
  for (int number = 0; number < kKeyCount; ++number) {
    wait_for_child_activation(cluster.locate_key(get_key(number)));
    EXPECT_EQ(read_value(get_primary(get_key(number)), get_key(number)), "1") << number;
  }
}

// Only the stores keep the split: the commit of its cursor is lost in a cold start.
class LostSplit : public Split {
 protected:
  // Returns once `a` and `b` have the parent in their maps and the children in their stores. The
  // monitors repeat the split only after the release of the returned hold.
  FrameHold& lose_split() {
    cluster.run_for(3s);
    parent_record = get_record();
    SimulatedMonitor& leader = *cluster.find_leader();
    SimulatedMonitor& stopped = cluster.get_monitors()[(leader.get_options().id.value + 1) % 3];
    SimulatedMonitor& restored = cluster.get_monitors()[(leader.get_options().id.value + 2) % 3];
    stopped.crash();
    request_split(2);
    FrameHold& limit_confirmations = holds.hold_messages<PersistCommitStampRequest>();
    wait_until([&] { return leader.get_map()->find_pool(pg.pool)->split_limit == 1; });
    wait_for_frame(limit_confirmations);
    cluster.run_for(100ms);
    const DiskSnapshot old_disk = restored.get_disk().take_snapshot();
    holds.hold_messages<SealRequest>();
    holds.hold_messages<StageRequest>();
    holds.release_frames(limit_confirmations);
    wait_until([&] { return count_pgs(leader.get_map()) == 2; });
    c.crash();
    std::map<NodeId, DiskSnapshot> earlier_disks;
    for (SimulatedNode& node : cluster.get_nodes()) {
      earlier_disks[node.get_id()] = node.get_disk().take_snapshot();
    }
    wait_for_split({a, b});
    cluster.run_for(50ms);
    // A node may happen to write its witness file in that time, which would keep the commit.
    for (SimulatedNode& node : cluster.get_nodes()) {
      node.crash();
      DiskSnapshot disk = node.get_disk().take_snapshot();
      disk.at("witness") = earlier_disks.at(node.get_id()).at("witness");
      node.get_disk().restore_snapshot(std::move(disk));
    }
    holds.stop_all_holds();
    leader.crash(CrashMode::PowerLoss);
    restored.restore_disk(old_disk);
    FrameHold& confirmations = holds.hold_messages<PersistCommitStampRequest>();
    holds.hold_messages<ForwardRequest>();
    restored.start();
    stopped.start();
    for (SimulatedNode& node : cluster.get_nodes()) node.start();
    wait_for_split({a, b, c}, 1);
    return confirmations;
  }

  PgRecord parent_record;
};

TEST_F(LostSplit, SplitStoreKeepsTheChildrenAndRefusesBothGenerations) {
  put_both_values("1");
  FrameHold& confirmations = lose_split();
  cluster.run_for(15s);
  ASSERT_EQ(count_pgs(a.get_map()), 1);
  EXPECT_EQ(a.get_store()->list_pgs(), (std::vector{lower, upper}));
  EXPECT_EQ(get_pg_host(a).count_assigned_pgs(), 0);
  EXPECT_EQ(send_seal(b, pg, parent_record), "unavailable");
  EXPECT_EQ(send_seal(b, lower, parent_record), "unavailable");
  EXPECT_NE(run_mutation(a, make_put(lower_key, "2")), "applied");

  confirmations.stop_holding();
  wait_for_split({a, b, c});
  wait_for_child_activation(lower);
  wait_for_child_activation(upper);
  expect_both_values("1");
}

}  // namespace
}  // namespace reckon::simulation
