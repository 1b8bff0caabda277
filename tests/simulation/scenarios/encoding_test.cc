// The replacement of records by shards and locators.

#include "erasure/codec.h"
#include "simulation/scenarios/coding_scenario.h"

namespace reckon::simulation {
namespace {

class Encoding : public CodingScenario {
 protected:
  // Puts "key", and returns once its encoding waits for the outer holder.
  FrameHold& interrupt_encoding() {
    FrameHold& writes = holds.hold_messages<WriteShardRequest>({&a, &outer_holder});
    put_value(a, "key", kValue);
    wait_for_frame(writes);
    return writes;
  }

  void dispute_key() {
    const DisputeVersionRequest request{pg, read_record("key"), get_replica(a).committed};
    const auto reply = get_pg_host(b).get_context().call_peer(a.get_id(), request, {10s});
    ASSERT_TRUE(cluster.wait_for(reply));
    ASSERT_TRUE(get_info("key").is_disputed);
  }

  std::string restore_key() {
    const auto reply = cluster.wait_for(cluster.get_admin_process().get_messenger().call(
        a.get_destination(), RestoreDisputedRequest{pg.pool, "key"}, {10s}));
    return reply ? std::to_string(reply->restored_count)
                 : std::string(get_error_name(reply.error().code));
  }
};

TEST_F(Encoding, KeepsTheVersionTheTagAndTheTimes) {
  change_coding({.encode_after = 1h});
  Mutation put = make_put("key", kValue);
  put.object.info.tag = "tag";
  put.lifetime = 24h;
  ASSERT_EQ(run_mutation(a, put), "applied");
  ObjectInfo expected = get_info("key");
  cluster.run_for(5s);
  change_coding({.encode_after = 0s});
  wait_for_locator("key");

  expected.original_version = expected.get_version();
  expected.sequence += 1;
  expected.content_hash = hash_content(kValue);
  EXPECT_EQ(get_info("key"), expected);
  EXPECT_EQ(count_shards(), kSlotCount);
  for (SimulatedNode& member : Nodes{a, b, c}) EXPECT_EQ(read_value(member, "key"), kValue);
  Mutation swap = make_put("key", "next");
  swap.conditions = {{.kind = ConditionKind::HasVersion, .version = expected.get_version()}};
  EXPECT_EQ(run_mutation(a, swap), "applied");
}

TEST_F(Encoding, SelectsOnlyRecordsThatAreOldAndLargeEnoughAndDoNotExpireSoon) {
  change_coding({.encode_after = 20s});
  put_value(a, "small", "value");
  Mutation expiring = make_put("expiring", kValue);
  expiring.lifetime = 35s;
  ASSERT_EQ(run_mutation(a, expiring), "applied");
  put_value(a, "key", kValue);
  cluster.run_for(15s);
  put_value(a, "young", kValue);
  EXPECT_FALSE(get_info("key").is_coded());
  cluster.run_for(10s);
  EXPECT_TRUE(get_info("key").is_coded());
  EXPECT_EQ(count_events("pg_record_encoded"), 1);

  change_coding({.encode_after = 0s, .min_coded_size_bytes = 1});
  wait_for_locator("young");
  wait_for_locator("small");
}

TEST_F(Encoding, ModificationTimeInTheFutureDoesNotHoldUpLaterRecords) {
  change_coding({.encode_after = 5s});
  Mutation put = make_put("future", kValue);
  put.object.info.modified_time = a.get_process().get_wall_time() + 24h;
  ASSERT_EQ(run_mutation(a, put), "applied");
  put_coded_value("key");
}

TEST_F(Encoding, LocatorDoesNotReplaceALaterWrite) {
  FrameHold& writes = interrupt_encoding();
  put_value(a, "key", "later");
  holds.release_frames(writes);
  wait_until([&] { return count_shards() == 0; });
  EXPECT_EQ(read_value(a, "key"), "later");
  EXPECT_EQ(count_events("pg_locator_not_applied"), 1);
}

TEST_F(Encoding, LocatorDoesNotClearADispute) {
  FrameHold& writes = interrupt_encoding();
  dispute_key();
  holds.release_frames(writes);
  cluster.run_for(2 * kCheckInterval);
  EXPECT_TRUE(get_info("key").is_disputed);
  EXPECT_FALSE(get_info("key").is_coded());

  EXPECT_EQ(restore_key(), "1");
  wait_for_locator("key");
  EXPECT_EQ(read_value(b, "key"), kValue);
}

TEST_F(Encoding, DisputedLocatorIsRestoredOnlyWithEnoughShards) {
  const ShardId id = put_coded_value("key");
  dispute_key();
  EXPECT_EQ(restore_key(), "1");
  EXPECT_EQ(read_value(b, "key"), kValue);

  dispute_key();
  for (SlotIndex slot = 1; slot < kSlotCount; ++slot) destroy_shard(slot, id);
  EXPECT_EQ(restore_key(), "corrupt");
  put_value(a, "key", "later");
}

TEST_F(Encoding, LaterActivationDoesNotExecuteALocator) {
  put_value(a, "key", "value");
  const StoredObject record = read_record("key");
  std::vector<PendingMutation> mutations{
      {.check = {.pg = pg,
                 .versions = {{.key = record.key, .sequence = record.info.sequence}},
                 .activation = get_record().writable.id},
       .mutation = make_put("key", "later")}};
  crash_nodes({c});
  wait_for_activation({a, b, d});
  EXPECT_EQ(cluster.wait_for(submit_confirmed_mutations(get_pg_host(a), mutations)).front(),
            ConfirmedOutcome::Failed);
  EXPECT_EQ(read_value(a, "key"), "value");

  mutations.front().check.activation = get_record().writable.id;
  EXPECT_EQ(cluster.wait_for(submit_confirmed_mutations(get_pg_host(a), mutations)).front(),
            ConfirmedOutcome::Applied);
}

TEST_F(Encoding, OutdatedRowOfThePrimaryIsNotEncoded) {
  change_coding({.encode_after = 1h});
  put_value(a, "key", kValue);
  const StoredObject outdated = read_record("key");
  put_value(a, "key", "later");
  set_wrong_row(a, outdated);
  change_coding({.encode_after = 0s});
  cluster.run_for(5s);
  EXPECT_GT(count_events("pg_encoding_deferred"), 0);
  EXPECT_EQ(read_value(b, "key"), "later");
  a.get_faulty_store()->clear_wrong_row(pg, outdated.key);
}

TEST_F(Encoding, RowThatHidesADisputeIsNotEncoded) {
  change_coding({.encode_after = 1h});
  put_value(a, "key", kValue);
  const StoredObject undisputed = read_record("key");
  dispute_key();
  set_wrong_row(a, undisputed);
  change_coding({.encode_after = 0s});
  cluster.run_for(5s);
  EXPECT_GT(count_events("pg_encoding_deferred"), 0);
  EXPECT_EQ(read_value(b, "key"), "corrupt");
  put_value(a, "key", "later");
}

TEST_F(Encoding, SilentHolderIsOmittedOnlyOnceItsSlotIsIncomplete) {
  FrameHold& writes = interrupt_encoding();
  cluster.run_for(kGapDelay - 1s);
  EXPECT_FALSE(get_info("key").is_coded());
  wait_for_locator("key");
  EXPECT_FALSE(get_table().slots[outer_slot].is_complete);

  writes.stop_holding();
  wait_for_shard_convergence();
  EXPECT_EQ(count_events("pg_shard_repaired"), 1);
}

TEST_F(Encoding, WaitsWhileFewerThanTheRequiredSlotsCanTakeShards) {
  std::vector<FrameHold*> writes;
  for (SlotIndex slot = 0; writes.size() < 2; ++slot) {
    if (&get_holder(slot) == &a) continue;
    writes.push_back(&holds.hold_messages<WriteShardRequest>({&a, &get_holder(slot)}));
  }
  put_value(a, "key", kValue);
  cluster.run_for(3 * kGapDelay);
  EXPECT_FALSE(get_info("key").is_coded());
  writes.front()->stop_holding();
  wait_for_locator("key");
}

TEST_F(Encoding, ShardWithOtherContentUnderTheVersionIsNoAcknowledgement) {
  change_coding({.encode_after = 1h});
  put_value(a, "key", kValue);
  StoredObject other = read_record("key");
  other.data = Bytes::copy_from(std::string(kValue.size(), 'x'));
  const EncodedContent content = encode_content(get_table().profile, other.data).value();
  const Shard shard{make_shard_header(other, content.locator, outer_slot),
                    content.shards[outer_slot]};
  ASSERT_TRUE(cluster.wait_for(
      outer_holder.get_store()->get_shards().write_shard(pg.get_shard_set(outer_slot), shard)));
  change_coding({.encode_after = 0s});
  put_coded_value("other");
  cluster.run_for(2 * kGapDelay);
  EXPECT_FALSE(get_info("key").is_coded());
  put_value(a, "key", "later");
}

TEST_F(Encoding, EveryMemberKnowsTheHoldersBeforeALocatorCommits) {
  FrameHold& reads = holds.hold_messages<LeaderRequest<ReadSlotTablesRequest>>({&b});
  crash_nodes({b});
  start_nodes({b});
  wait_for_convergence();
  put_coded_value("key");
  reads.stop_holding();
  for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.crash();
  crash_nodes({outer_holder});
  EXPECT_EQ(read_value(b, "key"), kValue);
}

TEST_F(Encoding, RestrictionOfACodedObjectPassesTheQuota) {
  put_coded_value("key");
  ASSERT_TRUE(
      cluster.wait_for(cluster.call_admin(UpdatePoolRequest{.pool = pg.pool, .quota_bytes = 1})));
  wait_until([&] { return a.get_map()->find_pool(pg.pool)->has_reached_quota; });
  const ObjectInfo info = get_info("key");
  const auto rewrite_value = [&](const std::string& value) {
    Mutation put = make_put("key", value);
    put.object.info.modified_time = info.modified_time;
    put.conditions = {{.kind = ConditionKind::HasVersion, .version = info.get_version()}};
    return run_mutation(a, put);
  };
  EXPECT_EQ(rewrite_value(std::string(kValue.size(), 'x')), "no_space");
  EXPECT_EQ(rewrite_value(kValue), "applied");
}

TEST_F(Encoding, ResumesOnceANewMemberHasCopiedTheHistory) {
  change_coding({.encode_after = 1h});
  put_value(a, "key", kValue);
  FrameHold& copies = holds.hold_messages<CopyRequest>();
  change_nodes(NodeAction::Drain, {c});
  wait_for_activation({a, b, d});
  change_coding({.encode_after = 0s});
  cluster.run_for(10s);
  EXPECT_EQ(count_events("pg_encoding_deferred"), 0);
  holds.release_frames(copies);
  wait_for_locator("key");
}

TEST_F(Encoding, RecordThatALookupMissesIsEncodedLater) {
  change_coding({.encode_after = 1h});
  put_value(a, "key", kValue);
  a.get_faulty_store()->set_wrong_row(pg, {make_object_key("key")}, IndexFaultScope::Lookups);
  change_coding({.encode_after = 0s});
  cluster.run_for(5s);
  a.get_faulty_store()->clear_wrong_row(pg, make_object_key("key"));
  wait_for_locator("key");
}

TEST_F(Encoding, IdlePgScansAndListsNothing) {
  put_coded_value("key");
  cluster.run_for(5s);
  const uint64_t scan_count = count_events("pg_encoding_range_scanned");
  cluster.run_for(5 * kCheckInterval);
  EXPECT_EQ(count_events("pg_encoding_range_scanned"), scan_count);
  EXPECT_EQ(count_events("pg_slots_listed"), 0);
}

}  // namespace
}  // namespace reckon::simulation
