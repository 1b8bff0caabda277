// The repair and verification of slots, and the release of their former holders.

#include "pg/holders/version_confirmation.h"
#include "simulation/scenarios/coding_scenario.h"
#include "unit/known_bug.h"

namespace reckon::simulation {
namespace {

class SlotRepair : public CodingScenario {
 protected:
  bool is_outer_holder_released() const {
    return get_table().slots[outer_slot].is_verified() &&
           get_shards(outer_holder, outer_slot).digest.version_count == 0;
  }

  // Leaves only the shard of `kept_slot`.
  void destroy_other_shards(ShardId id, SlotIndex kept_slot) {
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      if (slot != kept_slot) destroy_shard(slot, id);
    }
  }

  // Returns once a scrub has found the corruption.
  void put_value_and_corrupt_outer_shard() {
    put_coded_value("key");
    const std::string data(
        cluster
            .wait_for(outer_holder.get_store()->get_shards().read_shard(
                pg.get_shard_set(outer_slot), ShardId::from_locator(get_info("key"))))
            .value()
            .data.view());
    for (const auto& [name, contents] : outer_holder.get_disk().take_snapshot()) {
      if (const size_t offset = contents.find(data); offset != std::string::npos) {
        outer_holder.corrupt_disk(name, offset);
      }
    }
    outer_holder.get_store()->start_scrub();
    wait_until([&] { return get_shards(outer_holder, outer_slot).corrupt_count == 1; });
  }

  ClusterStatus get_status() {
    return cluster.wait_for(cluster.call_admin(GetStatusRequest{})).value();
  }

  std::string get_warnings() {
    cluster.run_for(2s);
    return fmt::format("{}", fmt::join(get_status().warnings, "; "));
  }

  // Returns the time until the health is ok. The stores must then have every shard.
  Duration wait_until_healthy() {
    const Duration start_time = cluster.get_time();
    while (get_status().health != Health::Ok && cluster.get_time() < start_time + 1min) {
      cluster.run_for(20ms);
    }
    const Result<void> shards = check_pg_shards(cluster, pg);
    EXPECT_TRUE(shards) << shards.error().message;
    return cluster.get_time() - start_time;
  }

  // Returns once the map has the new process.
  void start_outer_holder() {
    start_nodes({outer_holder});
    wait_until([&] { return outer_holder.get_map() != nullptr; });
  }

  void replace_leader() {
    SimulatedMonitor& leader = *cluster.find_leader();
    leader.crash();
    wait_until([&] { return cluster.find_leader() != nullptr; });
    leader.start();
    wait_until([&] { return leader.is_voting(); });
    cluster.run_for(1s);
  }

  std::set<DamagedObject> list_irreparable_objects(const SimulatedNode& node) {
    const auto reply = cluster.get_admin_process().get_messenger().call(
        node.get_destination(), GetScrubStatusRequest{}, {10s});
    const ScrubStatus status = cluster.wait_for(reply).value();
    EXPECT_EQ(status.corrupt_objects, status.damage.irreparable_objects);
    return status.corrupt_objects;
  }

  std::set<SlotIndex> survey_intact_slots() {
    const auto reply =
        get_pg_host(b).get_context().call_peer(a.get_id(), SurveySlotsRequest{{pg}}, {10s});
    return cluster.wait_for(reply).value().at(pg).intact_slots;
  }
};

TEST_F(SlotRepair, FormerHolderIsReleasedOnlyOnceItsSuccessorHasEveryShard) {
  put_coded_value("key");
  FrameHold& listings = holds.hold_messages<ListShardsRequest>();
  FrameHold& reads = holds.hold_messages<ReadShardRequest>();
  SimulatedNode& successor = drain_outer_holder();
  cluster.run_for(2 * kCheckInterval);
  EXPECT_FALSE(get_table().slots[outer_slot].is_verified());
  listings.stop_holding();
  reads.stop_holding();
  wait_until([&] { return is_outer_holder_released(); });
  EXPECT_EQ(get_shards(successor, outer_slot).digest.version_count, 1);
}

TEST_F(SlotRepair, MoveCopiesEachShardFromTheFormerHolder) {
  for (const char* key : {"first", "second", "third"}) put_coded_value(key);
  drain_outer_holder();
  wait_until([&] { return is_outer_holder_released(); });
  uint64_t read_count = 0;
  for (const SimulatedNode& node : cluster.get_nodes()) {
    read_count += get_pg_host(node).get_shard_service().get_statistics().read_count;
  }
  EXPECT_EQ(read_count, 3);
}

TEST_F(SlotRepair, MissingRowOfThePrimaryReleasesNoHolder) {
  put_coded_value("key");
  set_wrong_row(a, {make_object_key("key")});
  drain_outer_holder();
  cluster.run_for(2 * kCheckInterval);
  EXPECT_FALSE(get_table().slots[outer_slot].is_verified());
  a.get_faulty_store()->clear_wrong_row(pg, make_object_key("key"));
  wait_until([&] { return is_outer_holder_released(); });
}

TEST_F(SlotRepair, MemberWithoutTheHistoryConfirmsNoDigest) {
  put_coded_value("key");
  crash_nodes({c});
  wait_for_activation({a, b, d});
  const VersionCheck check{.view = {pg, get_record(), get_replica(a).committed},
                           .coding = CodingCheck{get_table(), {}, VersionDigest()}};
  PgContext& context = get_pg_host(d).get_context();
  EXPECT_TRUE(cluster.wait_for(confirm_versions(context, {{check}})).confirmed_indexes.empty());
}

TEST_F(SlotRepair, NoSlotIsVerifiedWhileALocatorIsPending) {
  FrameHold& writes = holds.hold_messages<WriteShardRequest>({&a, &outer_holder});
  put_value(a, "key", kValue);
  wait_for_frame(writes);
  FrameHold& appends = holds.hold_messages<AppendRequest>({&a, &b});
  holds.release_frames(writes);
  wait_for_frame(appends);
  drain_outer_holder();
  cluster.run_for(3s);
  EXPECT_FALSE(get_table().slots[outer_slot].is_verified());
  holds.release_frames(appends);
  wait_for_locator("key");
  wait_until([&] { return is_outer_holder_released(); });
}

TEST_F(SlotRepair, NothingIsEncodedWhileAnUpdateOfTheTableCanStillArrive) {
  FrameHold& updates = holds.hold_messages<LeaderRequest<UpdateSlotTableRequest>>();
  drain_outer_holder();
  wait_for_frame(updates);
  put_value(a, "key", kValue);
  cluster.run_for(30s);
  EXPECT_EQ(count_shards(), 0);
  holds.release_frames(updates);
  wait_for_locator("key");
}

TEST_F(SlotRepair, EveryMemberKnowsTheSuccessorBeforeARelease) {
  const ShardId id = put_coded_value("key");
  holds.hold_messages<LeaderRequest<ReadSlotTablesRequest>>({&b});
  holds.hold_messages<FetchSlotTableRequest>();
  drain_outer_holder();
  wait_until([&] { return is_outer_holder_released(); });
  holds.hold_messages<ListShardsRequest>();
  for (SlotIndex offset = 2; offset < kSlotCount; ++offset) {
    destroy_shard((outer_slot + offset) % kSlotCount, id);
  }
  EXPECT_EQ(read_value(b, "key"), kValue);
}

TEST_F(SlotRepair, FlapsMoveAndListNoShard) {
  put_coded_value("key");
  const uint64_t table_version = get_table().version;
  for (int round = 0; round < 4; ++round) {
    const std::string key = fmt::format("key{}", round);
    crash_nodes({outer_holder}, CrashMode::PowerLoss);
    put_value(a, key, kValue);
    cluster.run_for(kGapDelay / 2);
    start_nodes({outer_holder});
    wait_for_locator(key);
  }
  EXPECT_EQ(get_table().version, table_version);
  EXPECT_EQ(count_events("pg_slots_listed"), 0);
}

TEST_F(SlotRepair, DestroyedHolderIsReconstructedOnAnotherNode) {
  put_coded_value("key");
  crash_nodes({outer_holder});
  wipe_nodes({outer_holder});
  wait_until([&] { return !cluster.get_latest_map()->get_liveness(outer_holder.get_id()).is_up; });
  change_nodes(NodeAction::DeclareLost, {outer_holder});
  wait_for_shard_convergence();
  EXPECT_EQ(count_shards(), kSlotCount);
  EXPECT_EQ(count_events("pg_shard_repaired"), 1);
}

TEST_F(SlotRepair, HolderOnAnOldDiskIsIncompleteUntilItIsRepaired) {
  put_coded_value("deleted");
  DiskSnapshot old_disk = outer_holder.get_disk().take_snapshot();
  put_coded_value("key");
  ASSERT_EQ(run_mutation(a, make_delete("deleted")), "applied");
  wait_for_shard_convergence();
  FrameHold& writes = holds.hold_messages<WriteShardRequest>();
  outer_holder.restore_disk(std::move(old_disk));
  start_nodes({outer_holder});
  wait_for_frame(writes);
  EXPECT_FALSE(get_table().slots[outer_slot].is_complete);
  EXPECT_FALSE(survey_intact_slots().contains(outer_slot));
  holds.release_frames(writes);
  wait_for_shard_convergence();
  cluster.run_for(100ms);
  EXPECT_EQ(survey_intact_slots().size(), kSlotCount);
}

TEST_F(SlotRepair, RestartedHolderCountsOnlyOnceItIsCompared) {
  DiskSnapshot old_disk = outer_holder.get_disk().take_snapshot();
  put_coded_value("key");
  wait_for_shard_convergence();
  FrameHold& digests = holds.hold_messages<DigestShardsRequest>();
  outer_holder.restore_disk(std::move(old_disk));
  start_nodes({outer_holder});
  wait_for_frame(digests);
  cluster.run_for(2s);
  EXPECT_FALSE(survey_intact_slots().contains(outer_slot));
  const auto expect_uncounted_slot = [&] {
    const ClusterStatus status = get_status();
    EXPECT_EQ(status.health, Health::Degraded);
    EXPECT_EQ(status.pgs.min_spare_slot_count, 2);
  };
  expect_uncounted_slot();
  EXPECT_NE(get_warnings().find(fmt::format("node {} restarted", outer_holder.get_id())),
            std::string::npos);
  replace_leader();
  expect_uncounted_slot();
  holds.release_frames(digests);
  wait_until_healthy();
}

TEST_F(SlotRepair, UncomparedSlotsAloneLeaveOneSpareSlot) {
  put_coded_value("key");
  wait_for_shard_convergence();
  FrameHold& digests = holds.hold_messages<DigestShardsRequest>();
  for (SimulatedNode& node : cluster.get_nodes()) node.crash(CrashMode::PowerLoss);
  for (SimulatedNode& node : cluster.get_nodes()) node.start();
  wait_for_frame(digests);
  cluster.run_for(2s);
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.health, Health::Degraded);
  EXPECT_EQ(status.pgs.min_spare_slot_count, 1);
  holds.release_frames(digests);
  wait_until_healthy();
}

// The old disk has more shards than the pg has locators, as if it only had garbage.
TEST_F(SlotRepair, SurplusOfAnOldDiskDoesNotHideAMissingShardFromTheStatus) {
  for (const char* key : {"first", "second"}) put_coded_value(key);
  DiskSnapshot old_disk = outer_holder.get_disk().take_snapshot();
  for (const char* key : {"first", "second"}) {
    ASSERT_EQ(run_mutation(a, make_delete(key)), "applied");
  }
  put_coded_value("key");
  wait_for_shard_convergence();
  outer_holder.restore_disk(std::move(old_disk));
  start_outer_holder();
  wait_until_healthy();
}

TEST_F(SlotRepair, PrimaryThatHasMissedARestartConfirmsNoSlot) {
  DiskSnapshot old_disk = outer_holder.get_disk().take_snapshot();
  put_coded_value("key");
  wait_for_shard_convergence();
  cluster.run_for(2s);
  ASSERT_EQ(survey_intact_slots().size(), kSlotCount);
  holds.hold_messages<DigestShardsRequest>();
  // The leader still gets the heartbeats of `a`, and can still call it.
  holds.hold_replies<HeartbeatRequest>({nullptr, &a});
  holds.hold_replies<WatchMapRequest>({nullptr, &a});
  const Epoch epoch = a.get_map()->get_epoch();
  outer_holder.restore_disk(std::move(old_disk));
  start_outer_holder();
  EXPECT_EQ(get_status().pgs.min_spare_slot_count, 2);
  EXPECT_EQ(a.get_map()->get_epoch(), epoch);
}

TEST_F(SlotRepair, HealthIsOkSoonAfterARestartAndStaysSoUnderANewLeader) {
  put_coded_value("key");
  crash_nodes({outer_holder});
  start_outer_holder();
  EXPECT_LT(wait_until_healthy(), 2 * cluster.get_options().node.pg.maintenance_interval);
  EXPECT_EQ(count_events("pg_slots_listed"), 0);

  FrameHold& surveys = holds.hold_messages<SurveySlotsRequest>();
  EXPECT_EQ(get_status().health, Health::Ok);
  EXPECT_EQ(surveys.frame_count, 0);
  holds.release_frames(surveys);
  replace_leader();
  EXPECT_EQ(get_status().health, Health::Ok);
}

TEST_F(SlotRepair, ShardThatAScrubFindsCorruptIsWrittenAgain) {
  put_value_and_corrupt_outer_shard();
  wait_until([&] { return get_shards(outer_holder, outer_slot).corrupt_count == 0; });
  wait_until([&] { return count_events("pg_shard_repaired") == 1; });
}

TEST_F(SlotRepair, CorruptShardIsWrittenAgainSoonAfterItsNoticeIsLost) {
  cluster.get_network().set_frame_filter([](const SentFrame& sent) {
    return decode_message<ShardDamageNotice>(sent) ? FrameAction::Drop : FrameAction::Deliver;
  });
  put_value_and_corrupt_outer_shard();
  wait_until([&] { return count_events("pg_shard_damage_reported") == 1; });
  cluster.run_for(100ms);
  cluster.get_network().set_frame_filter(nullptr);
  cluster.run_for(kCheckInterval / 4);
  expect_known_bug("REC-64", [&] { EXPECT_EQ(count_events("pg_shard_repaired"), 1); });
  cluster.run_for(kCheckInterval);
  EXPECT_EQ(get_shards(outer_holder, outer_slot).corrupt_count, 0);
}

TEST_F(SlotRepair, IrreparableRecordDoesNotBlockARelease) {
  put_coded_value("kept");
  destroy_other_shards(put_coded_value("lost"), (outer_slot + 1) % kSlotCount);
  SimulatedNode& successor = drain_outer_holder();
  wait_until([&] { return is_outer_holder_released(); });
  EXPECT_EQ(get_shards(successor, outer_slot).corrupt_count, 1);
  EXPECT_EQ(read_value(a, "kept"), kValue);
  EXPECT_EQ(read_value(a, "lost"), "corrupt");
  ASSERT_EQ(run_mutation(a, make_delete("lost")), "applied");
}

TEST_F(SlotRepair, EachPrimaryNamesARecordWithTooFewShardsUntilItIsDeleted) {
  put_coded_value("kept");
  destroy_other_shards(put_coded_value("lost"), outer_slot);
  wait_until([&] { return count_events("pg_shard_irreparable") > 0; });
  EXPECT_NE(get_warnings().find("corrupt of \"default/lost\";"), std::string::npos);
  ASSERT_EQ(list_irreparable_objects(a).size(), 1);
  EXPECT_EQ(list_irreparable_objects(a).begin()->name, "lost");

  change_nodes(NodeAction::Drain, {a});
  wait_for_activation({b, c, d});
  cluster.run_for(kCheckInterval);
  EXPECT_TRUE(list_irreparable_objects(a).empty());
  EXPECT_EQ(list_irreparable_objects(b).size(), 1);

  ASSERT_EQ(run_mutation(b, make_delete("lost")), "applied");
  wait_for_shard_convergence();
  EXPECT_EQ(get_warnings().find("corrupt"), std::string::npos);
}

TEST_F(SlotRepair, FormerHolderThatMayHaveTheLastCopyOfAShardIsNotReleased) {
  const ShardId id = put_coded_value("key");
  FrameHold& reads = holds.hold_messages<ReadShardRequest>({nullptr, &outer_holder});
  for (SlotIndex offset = 2; offset < kSlotCount; ++offset) {
    destroy_shard((outer_slot + offset) % kSlotCount, id);
  }
  drain_outer_holder();
  cluster.run_for(4 * kCheckInterval);
  EXPECT_GT(count_events("pg_shard_repair_failed"), 0);
  EXPECT_FALSE(get_table().slots[outer_slot].is_verified());
  reads.stop_holding();
  wait_for_shard_convergence();
  EXPECT_EQ(read_value(a, "key"), kValue);
}

}  // namespace
}  // namespace reckon::simulation
