// One store's index returns an outdated, missing or resurrected row. No background work may spread
// that to another replica.

#include "client/multipart.h"
#include "client/stream_writer.h"
#include "common/stored_value.h"
#include "pg/holders/version_confirmation.h"
#include "protocol/confirmation_messages.h"
#include "simulation/checks/store_inspection.h"
#include "simulation/runtime/outcome_name.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

constexpr size_t kChunkSize = 100;
// Long enough for several scans of the collector, comparisons and purges.
constexpr Duration kBackgroundWorkDuration = 15s;

enum class RowFault : uint8_t { Outdated, Missing, Resurrected };

std::string get_fault_name(const testing::TestParamInfo<RowFault>& info) {
  return std::array{"Outdated", "Missing", "Resurrected"}.at(static_cast<size_t>(info.param));
}

class WrongIndex : public Scenario {
 protected:
  explicit WrongIndex(void (*change_options)(ClusterOptions&) = set_short_intervals)
      : Scenario(change_options) {}

  static void set_short_intervals(ClusterOptions& options) {
    options.client.chunk_size = kChunkSize;
    options.node.pg.chunk_grace_period = 1s;
    options.node.pg.upload_scan_interval = 3s;
    options.node.pg.purge_interval = 2s;
  }

  static void disable_purging(ClusterOptions& options) {
    set_short_intervals(options);
    options.node.pg.purge_interval = 24h;
  }

  // Returns the version that `a` has committed.
  StoredObject read_row(const std::string& stored_key = make_object_key("key")) {
    const Future<Result<StoredObject>> read;
    a.get_store()->read_object(pg, stored_key, {}, read.get_callback());
    return cluster.wait_for(read).value();
  }

  void set_wrong_row(SimulatedNode& node, StoredObject row) {
    // The other members learn of the last commit.
    cluster.run_for(50ms);
    node.get_faulty_store()->set_wrong_row(pg, std::move(row), IndexFaultScope::WholeIndex);
  }

  // Writes "key" twice, and returns the wrong row. The key then reads as get_expected_value(fault).
  StoredObject write_history(RowFault fault) {
    put_value(a, "key", "old");
    const StoredObject old_row = read_row();
    if (fault == RowFault::Resurrected) {
      EXPECT_EQ(run_mutation(a, make_delete("key")), "applied");
    } else {
      put_value(a, "key", "new");
    }
    put_value(a, "other", "value");
    return fault == RowFault::Missing ? StoredObject{old_row.key} : old_row;
  }

  static std::string get_expected_value(RowFault fault) {
    return fault == RowFault::Resurrected ? "not_found" : "new";
  }

  void expect_value(const Nodes& nodes, const std::string& expected) {
    for (SimulatedNode& node : nodes)
      EXPECT_EQ(read_value(node, "key"), expected) << node.get_name();
  }

  void wait_for_purge() {
    const Sequence committed = get_replica(a).committed;
    wait_until([&] {
      return std::ranges::all_of(Nodes{a, b, c}, [&](const SimulatedNode& node) {
        return get_replica(node).purge_floor >= committed;
      });
    });
    cluster.run_for(1s);
  }

  void put_large_object(const std::string& key) {
    ASSERT_TRUE(cluster.wait_for(cluster.get_history().put_object(client, {key}, 3 * kChunkSize)));
  }

  size_t count_chunks(const SimulatedNode& node) {
    return std::ranges::count_if(list_all_objects(*node.get_store(), pg), [](const auto& object) {
      return object.info.exists() && get_key_space(object.key) == KeySpace::Chunk;
    });
  }

  SimulatedClient& client = cluster.add_client();
};

// Collection. Without a purge there is no comparison, which would repair the row first.

class WrongIndexCollection : public WrongIndex {
 protected:
  WrongIndexCollection() : WrongIndex(disable_purging) {}

  void expect_intact_object() {
    cluster.run_for(kBackgroundWorkDuration);
    EXPECT_GT(count_events("pg_collection_postponed"), 0);
    a.get_faulty_store()->clear_wrong_row(pg, make_object_key("key"));
    EXPECT_EQ(get_outcome(cluster.wait_for(cluster.get_history().get_object(client, {"key"}))),
              "ok");
  }

  StoredObject read_marker() {
    for (const IndexedObject& object : list_all_objects(*a.get_store(), pg)) {
      if (get_key_space(object.key) == KeySpace::Upload) return read_row(object.key);
    }
    throw std::runtime_error("the primary has no upload marker");
  }

  // Uploads a part, and completes the upload after `a` has returned `wrong_marker` for a while.
  void expect_intact_upload(const MultipartUpload& upload, const StoredObject& wrong_marker) {
    const std::string data(3 * kChunkSize, 'x');
    StreamWriter writer(router, upload, 1, 30s);
    ASSERT_TRUE(cluster.wait_for(writer.write(Bytes::copy_from(data))));
    ASSERT_TRUE(cluster.wait_for(writer.finish({})));
    set_wrong_row(a, wrong_marker);
    cluster.run_for(kBackgroundWorkDuration);
    EXPECT_GT(count_events("pg_collection_postponed"), 0);
    a.get_faulty_store()->clear_wrong_row(pg, wrong_marker.key);

    ASSERT_EQ(get_outcome(cluster.wait_for(complete_upload(router, upload, {{1}}, {}))), "ok");
    const Future<Result<Object>> object;
    client.get_core().get("default", "key", {}, object.get_callback());
    EXPECT_EQ(cluster.wait_for(object).value().data.view(), data);
  }

  MultipartUpload start_upload() {
    return cluster.wait_for(create_upload(router, {"default", "key"}, {})).value();
  }

  RequestRouter& router = client.get_core().get_router();
};

TEST_F(WrongIndexCollection, OutdatedManifestDeletesNoChunk) {
  put_large_object("key");
  const StoredObject old_manifest = read_row();
  put_large_object("key");
  set_wrong_row(a, old_manifest);
  expect_intact_object();
}

TEST_F(WrongIndexCollection, MissingManifestDeletesNoChunk) {
  put_large_object("key");
  set_wrong_row(a, {make_object_key("key")});
  expect_intact_object();
}

TEST_F(WrongIndexCollection, MissingMarkerDeletesNoPart) {
  const MultipartUpload upload = start_upload();
  expect_intact_upload(upload, {read_marker().key});
}

// Without its commit record, the part's extent looks like that of a dead writer.
TEST_F(WrongIndexCollection, MissingCommitRecordDeletesNoPart) {
  const MultipartUpload upload = start_upload();
  const UploadKeys keys = UploadKeys::parse_key(read_marker().key).value();
  const std::string data(3 * kChunkSize, 'x');
  StreamWriter writer(router, upload, 1, 30s);
  ASSERT_TRUE(cluster.wait_for(writer.write(Bytes::copy_from(data))));
  ASSERT_TRUE(cluster.wait_for(writer.finish({})));
  const Manifest part = decode_stored<Manifest>(read_row(keys.make_part_key(1)).data).value();
  set_wrong_row(a, {keys.make_commit_record_key(part.extents.at(0).id)});
  const size_t chunk_count = count_chunks(b);
  cluster.run_for(kBackgroundWorkDuration);
  EXPECT_GT(count_events("pg_collection_postponed"), 0);
  EXPECT_EQ(count_chunks(b), chunk_count);
}

TEST_F(WrongIndexCollection, MissingWriterMarkerDeletesNoChunk) {
  const MultipartUpload upload = start_upload();
  const UploadKeys keys = UploadKeys::parse_key(read_marker().key).value();
  StreamWriter writer(router, upload, 1, 30s);
  ASSERT_TRUE(cluster.wait_for(writer.write(Bytes::from_string(std::string(3 * kChunkSize, 'x')))));
  cluster.run_for(1s);
  const std::string prefix = keys.make_chunk_prefix();
  const KeyScan scan = cluster.wait_for(a.get_store()->scan_keys({pg.pool, {prefix, prefix}}));
  set_wrong_row(a, {keys.make_writer_marker_key(get_extent_id(scan.objects.at(0).key))});
  cluster.run_for(kBackgroundWorkDuration);
  EXPECT_GT(count_events("pg_collection_postponed"), 0);
  EXPECT_EQ(count_chunks(b), scan.objects.size());
}

TEST_F(WrongIndexCollection, OutdatedMarkerAbortsNoUpload) {
  const MultipartUpload upload = start_upload();
  StoredObject old_marker = read_marker();
  UploadMarker expired = decode_stored<UploadMarker>(old_marker.data).value();
  expired.lifetime = 1s;
  old_marker.data = encode_stored(expired);
  expect_intact_upload(upload, old_marker);
}

TEST_F(WrongIndexCollection, SubstituteWithoutTheHistoryConfirmsNothing) {
  put_large_object("key");
  crash_nodes({c});
  wait_for_activation({a, b, d});
  // Two wrong stores leave the decision to `d`, which has neither the marker nor the manifest.
  for (SimulatedNode& node : Nodes{a, b}) set_wrong_row(node, {make_object_key("key")});
  cluster.run_for(kBackgroundWorkDuration);
  b.get_faulty_store()->clear_wrong_row(pg, make_object_key("key"));
  expect_intact_object();
}

TEST_F(WrongIndexCollection, SubstituteWithARewrittenChunkDoesNotDenyItsManifest) {
  put_large_object("key");
  const UploadKeys keys{get_key_hash(make_object_key("key")),
                        decode_stored<Manifest>(read_row().data).value().upload_id};
  const ExtentId extent_id = decode_stored<Manifest>(read_row().data).value().extents.front().id;
  crash_nodes({c});
  wait_for_activation({a, b, d});
  rewrite_record(a, keys.make_chunk_key(extent_id, 0));
  cluster.run_for(50ms);
  ASSERT_EQ(count_chunks(d), 1);
  const VersionCheck is_absent{{pg, get_record(), get_replica(a).committed},
                               {{.key = make_object_key("key"), .upload_id = keys.upload_id}}};
  const auto reply =
      cluster.wait_for(confirm_versions(get_pg_host(d).get_context(), {.checks = {is_absent}}));
  EXPECT_TRUE(reply.confirmed_indexes.empty());
}

TEST_F(WrongIndexCollection, WaitsForAMemberThatDoesNotConfirm) {
  FrameHold& confirmations = holds.hold_messages<ConfirmVersionsRequest>({.destination = &c});
  put_large_object("key");
  put_large_object("key");
  cluster.run_for(kBackgroundWorkDuration);
  EXPECT_EQ(count_chunks(b), 6);
  confirmations.stop_holding();
  wait_until([&] { return count_chunks(b) == 3; });
}

TEST_F(WrongIndexCollection, OneRequestConfirmsEveryUploadThatIsDue) {
  constexpr size_t kUploadCount = 40;
  FrameHold& confirmations = holds.hold_messages<ConfirmVersionsRequest>({.destination = &c});
  for (size_t index = 0; index <= kUploadCount; ++index) put_large_object("key");
  cluster.run_for(2s);
  const auto request_count = std::make_shared<size_t>();
  cluster.get_network().add_frame_observer([request_count](const SentFrame& sent) {
    *request_count += decode_message<ConfirmVersionsRequest>(sent).has_value();
  });
  holds.release_frames(confirmations);
  wait_until([&] { return count_chunks(b) == 3; });
  // The held request, and one to each other member for all the uploads behind it.
  EXPECT_LE(*request_count, 3);
}

// Comparison and purge.

class WrongRow : public WrongIndex, public testing::WithParamInterface<RowFault> {};

TEST_P(WrongRow, IsRepairedBeforeAnyPurge) {
  FrameHold& copies = holds.hold_messages<CopyRequest>();
  set_wrong_row(c, write_history(GetParam()));
  cluster.run_for(kBackgroundWorkDuration);
  EXPECT_EQ(get_record().purge_floor, 0);
  EXPECT_EQ(get_stored_version(a, "key"), 2);

  holds.release_frames(copies);
  wait_for_purge();
  expect_value({a, b, c}, get_expected_value(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(, WrongRow,
                         testing::Values(RowFault::Outdated, RowFault::Missing,
                                         RowFault::Resurrected),
                         get_fault_name);

TEST_F(WrongIndex, RowThatOneMemberLosesAfterAComparedPurgeIsRepaired) {
  const StoredObject missing_row = write_history(RowFault::Missing);
  for (SimulatedNode& node : Nodes{a, c}) {
    wait_for_purge();
    set_wrong_row(node, missing_row);
    put_value(a, "other", "value");
    wait_for_purge();
    expect_value({a, b, c}, "new");
  }
}

TEST_F(WrongIndex, LostRowIsNotDisputedWhileAMemberDoesNotVote) {
  const StoredObject missing_row = write_history(RowFault::Missing);
  wait_for_purge();
  FrameHold& votes = holds.hold_messages<ConfirmVersionsRequest>({.destination = &b});
  set_wrong_row(c, missing_row);
  put_value(a, "other", "value");
  cluster.run_for(kBackgroundWorkDuration);
  EXPECT_GT(votes.frame_count, 0);
  holds.release_frames(votes);
  wait_for_purge();
  expect_value({a, b, c}, "new");
}

TEST_F(WrongIndex, StartingMembersDoNotConfirmThatThePoolIsEmpty) {
  change_nodes(NodeAction::Drain, {d, e, f});
  put_value(a, "key", "value");
  holds.hold_messages<CompareReplicaRequest>();
  set_wrong_row(a, {make_object_key("key")});
  holds.hold_messages<RegisterNodeRequest>();
  crash_nodes({b, c});
  start_nodes({b, c});
  const PoolInfo pool = *cluster.get_latest_map()->find_pool(pg.pool);
  TaskScope tasks;
  const auto deletion = start_task(
      tasks, cluster.get_history().delete_pool(cluster, pool, /*deletes_objects=*/false));
  cluster.run_for(1s);
  holds.stop_all_holds();
  EXPECT_FALSE(cluster.wait_for(deletion));
  a.get_faulty_store()->clear_wrong_row(pg, make_object_key("key"));
}

class Dispute : public WrongIndex {
 protected:
  void resurrect_purged_key(SimulatedNode& node) {
    const StoredObject old_row = write_history(RowFault::Resurrected);
    wait_for_purge();
    set_wrong_row(node, old_row);
    put_value(a, "other", "value");
    wait_for_purge();
    expect_value({a, b, c}, "corrupt");
  }

  std::string get_warnings() {
    cluster.run_for(3s);
    const ClusterStatus status = cluster.wait_for(cluster.call_admin(GetStatusRequest{})).value();
    return fmt::format("{}", fmt::join(status.warnings, "\n"));
  }

  uint64_t restore_objects(const std::string& name, bool is_prefix) {
    const auto reply = cluster.get_admin_process().get_messenger().call(
        a.get_destination(), RestoreDisputedRequest{pg.pool, name, is_prefix}, {10s});
    return cluster.wait_for(reply).value().restored_count;
  }
};

TEST_F(Dispute, KeyOnOnlyOneMemberIsCorruptAndReportedUntilItIsDeleted) {
  resurrect_purged_key(c);
  EXPECT_NE(get_warnings().find("deletion of \"default/key\""), std::string::npos);
  ASSERT_EQ(run_mutation(a, make_delete("key")), "applied");
  expect_value({a, b, c}, "not_found");
  EXPECT_EQ(get_warnings(), "");
}

TEST_F(Dispute, IsRecordedAndSettledAtTheQuota) {
  const StoredObject old_row = write_history(RowFault::Resurrected);
  put_value(a, "spare", "value");
  ASSERT_TRUE(
      cluster.wait_for(cluster.call_admin(UpdatePoolRequest{.pool = pg.pool, .quota_bytes = 1})));
  wait_for_purge();
  ASSERT_EQ(run_mutation(a, make_put("new", "value")), "no_space");
  set_wrong_row(c, old_row);
  ASSERT_EQ(run_mutation(a, make_delete("spare")), "applied");
  wait_for_purge();
  expect_value({a, b, c}, "corrupt");
  EXPECT_EQ(restore_objects("key", /*is_prefix=*/false), 1);
  expect_value({a, b, c}, "old");
}

TEST_F(Dispute, OverwriteIsFencedOnTheVersionThatAProbeReturns) {
  resurrect_purged_key(c);
  Mutation probe = make_delete("key");
  probe.conditions = {{.kind = ConditionKind::HasVersion}};
  probe.fence = WriteFence{.is_unconditional = true};
  const FenceConflict conflict =
      cluster.wait_for(start_mutation(a, probe)).value().body.conflict.value();
  const auto put_fenced_value = [&](const std::string& value) {
    Mutation put = make_put("key", value);
    put.conditions = {{.kind = ConditionKind::HasVersion, .version = conflict.original_version}};
    put.fence = probe.fence;
    return run_mutation(a, put);
  };
  EXPECT_EQ(put_fenced_value("later"), "applied");
  EXPECT_EQ(put_fenced_value("abandoned"), "condition_failed");
  expect_value({a, b, c}, "later");
}

TEST_F(Dispute, ObjectWithoutItsChunksIsNotRestored) {
  put_large_object("key");
  const StoredObject manifest = read_row();
  ASSERT_TRUE(cluster.wait_for(cluster.get_history().remove_object(client, {"key"})));
  wait_until([&] { return count_chunks(a) == 0; });
  wait_for_purge();
  set_wrong_row(c, manifest);
  put_value(a, "other", "value");
  wait_for_purge();
  const auto reply = cluster.get_admin_process().get_messenger().call(
      a.get_destination(), RestoreDisputedRequest{pg.pool, "key"}, {10s});
  EXPECT_EQ(get_outcome(cluster.wait_for(reply)), "corrupt");
  expect_value({a, b, c}, "corrupt");
}

TEST_F(Dispute, KeepsTheDataAndTheVersionThroughACopyAndARestart) {
  resurrect_purged_key(a);
  crash_nodes({a});
  wipe_nodes({a});
  start_nodes({a});
  wait_for_convergence();
  crash_nodes({a});
  start_nodes({a});
  wait_for_convergence();
  expect_value({a, b, c}, "corrupt");

  EXPECT_EQ(restore_objects("k", /*is_prefix=*/false), 0);
  EXPECT_EQ(restore_objects("k", /*is_prefix=*/true), 1);
  expect_value({a, b, c}, "old");
  EXPECT_EQ(read_row().info.get_version(), ObjectVersion{1});
  EXPECT_EQ(get_warnings(), "");
}

TEST_F(Dispute, NeverReplacesALaterWrite) {
  const StoredObject old_row = write_history(RowFault::Resurrected);
  wait_for_purge();
  FrameHold& disputes = holds.hold_messages<DisputeVersionRequest>();
  set_wrong_row(c, old_row);
  put_value(a, "other", "value");
  wait_for_frame(disputes);
  put_value(a, "key", "later");
  holds.release_frames(disputes);
  wait_for_purge();
  expect_value({a, b, c}, "later");
}

class UncomparedFloor : public WrongIndex {
 protected:
  UncomparedFloor() : WrongIndex(disable_purging) {}
};

TEST_F(UncomparedFloor, PurgesNoTombstoneUntilItIsCompared) {
  write_history(RowFault::Resurrected);
  Replica replica(*a.get_store(), pg);
  PgRecord record = get_record();
  record.purge_floor = 2;
  replica.apply_record(record);
  cluster.run_for(1s);
  EXPECT_EQ(get_stored_version(a, "key"), 2);

  ++record.version;
  record.compared_floor = 2;
  replica.apply_record(record);
  cluster.run_for(1s);
  EXPECT_EQ(get_stored_version(a, "key"), 0);
}

TEST_F(UncomparedFloor, MajorityDoesNotRestoreADeletedObject) {
  const StoredObject old_row = write_history(RowFault::Resurrected);
  // As after a purge by release 0.2.
  for (SimulatedNode& node : Nodes{b, c}) set_wrong_row(node, old_row);
  for (SimulatedNode& node : Nodes{a, b, c}) node.get_store()->raise_purge_floor(pg, 2);
  wait_until([&] { return get_stored_version(a, "key") == 0; });
  a.get_store()->start_scrub();
  wait_until([&] { return get_stored_version(a, "key") > 0; });
  cluster.run_for(1s);
  expect_value({a, b, c}, "corrupt");
}

// Copying, and the release of the former holders.

class WrongSource : public WrongIndex, public testing::WithParamInterface<RowFault> {
 protected:
  using WrongIndex::WrongIndex;
  WrongSource() : WrongIndex(disable_purging) {}

  // Moves the pg to {d, e, f}, each of which gets its first page from `a`.
  void move_pg_from_wrong_source() {
    cluster.get_network().set_frame_filter(
        [this, served = std::set<const SimulatedMachine*>()](const SentFrame& sent) mutable {
          if (!decode_message<CopyRequest>(sent)) return FrameAction::Deliver;
          if (sent.destination == &a.get_machine()) served.insert(sent.source);
          return served.contains(sent.source) ? FrameAction::Deliver : FrameAction::Drop;
        });
    change_nodes(NodeAction::Drain, {a, b, c});
    wait_for_activation({d, e, f});
    wait_until([&] { return get_record().holders.size() == 3; });
  }
};

TEST_P(WrongSource, DoesNotReachItsCopies) {
  set_wrong_row(a, write_history(GetParam()));
  move_pg_from_wrong_source();
  expect_value({d, e, f}, get_expected_value(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(, WrongSource,
                         testing::Values(RowFault::Outdated, RowFault::Missing,
                                         RowFault::Resurrected),
                         get_fault_name);

// No second holder is up, so only the digests of `a` can show its wrong row.
TEST_P(WrongSource, IsNotCopiedFromTheOnlyRunningHolder) {
  StoredObject row = write_history(GetParam());
  cluster.run_for(50ms);
  a.get_faulty_store()->set_wrong_row(pg, std::move(row), IndexFaultScope::Lookups);
  crash_nodes({b, c});
  change_nodes(NodeAction::Drain, {b, c});
  wait_for_activation({a, d, e});
  cluster.run_for(kBackgroundWorkDuration);
  EXPECT_EQ(get_record().holders.size(), 5);
  for (const SimulatedNode& node : Nodes{d, e}) EXPECT_EQ(get_stored_version(node, "key"), 0);

  start_nodes({b, c});
  wait_until([&] { return get_record().holders.size() == 3; });
  expect_value({d, e}, get_expected_value(GetParam()));
  a.get_faulty_store()->clear_wrong_row(pg, make_object_key("key"));
}

// If the tombstone is purged during the request, the page passes the receiver's checks.
TEST_F(WrongSource, SendsNoVersionOlderThanTheScannedRow) {
  const StoredObject old_row = write_history(RowFault::Resurrected);
  cluster.run_for(50ms);
  a.get_faulty_store()->set_wrong_row(pg, old_row, IndexFaultScope::Lookups);
  observe_calls<CopyRequest>(
      cluster, [sequence = old_row.info.sequence](const ObservedCall<CopyRequest>& call) {
        for (const StoredObject& object : call.reply.objects) {
          EXPECT_NE(object.info.sequence, sequence);
        }
      });
  move_pg_from_wrong_source();
  expect_value({d, e, f}, get_expected_value(RowFault::Resurrected));
}

class WrongPurgedSource : public WrongSource {
 protected:
  WrongPurgedSource() : WrongSource(set_short_intervals) {}
};

TEST_F(WrongPurgedSource, DoesNotRestoreADeletedObject) {
  const StoredObject old_row = write_history(RowFault::Resurrected);
  wait_for_purge();
  set_wrong_row(a, old_row);
  move_pg_from_wrong_source();
  cluster.run_for(1s);
  expect_value({d, e, f}, "corrupt");
}

}  // namespace
}  // namespace reckon::simulation
