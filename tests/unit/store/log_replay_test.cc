#include "common/checksummed_record.h"
#include "store/log/log_record.h"
#include "store/store_files.h"
#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

using StoreRecoveryTest = SimulatedStoreTest;
using testing::HasSubstr;

TEST_F(StoreRecoveryTest, KeepsItsIdUntilTheDiskIsWiped) {
  const StoreId id = get_store().get_store_id();
  machine.crash(CrashMode::PowerLoss);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_store().get_store_id(), id);
  machine.crash();
  disk.wipe();
  ASSERT_TRUE(restart_store());
  EXPECT_NE(get_store().get_store_id(), id);
}

TEST_F(StoreRecoveryTest, RefusesAnotherClusterNodeOrIndex) {
  options.index_kind = IndexKind::RocksDb;
  EXPECT_THAT(restart_store().error().message, HasSubstr("created with index \"memory\""));
  options.index_kind = IndexKind::Memory;
  options.node_id = {4};
  EXPECT_THAT(restart_store().error().message, HasSubstr("belongs to node 3"));
  options.node_id = {3};
  options.cluster_id = {8};
  EXPECT_TRUE(has_error_code(restart_store(), ErrorCode::InvalidArgument));
}

TEST_F(StoreRecoveryTest, RefusesAnotherFormatVersion) {
  ASSERT_TRUE(replace_file(machine.get_process().get_file_system(), "store-identity",
                           make_checksummed_record(3, "").view()));
  EXPECT_THAT(restart_store().error().message, HasSubstr("format version 3"));
}

TEST_F(StoreRecoveryTest, RefusesALogWithoutAnIdentity) {
  put_object("a", 100);
  sync_changes();
  disk.change_directory("store-identity", "", nullptr);
  disk.change_directory("store-identity-copy", "", nullptr);
  EXPECT_TRUE(has_error_code(restart_store(), ErrorCode::Corrupt));
}

TEST_F(StoreRecoveryTest, MakesChangesDurableWithoutASync) {
  const StoredObject object = make_test_object("a", 1, 100);
  get_store().insert_copy(kTestPg, object);
  run_for(1s);
  machine.crash(CrashMode::PowerLoss);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_object(object));
}

TEST_F(StoreRecoveryTest, CommitsAndRequestFloorsStartNoWrite) {
  get_store().append_entry(kTestPg, make_test_entry(make_test_object("a", 1, 100)));
  sync_changes();
  run_for(2 * options.summary_delay);
  const DiskSnapshot before = disk.take_snapshot();
  get_store().commit_entries(kTestPg, 1);
  get_store().raise_request_floor(ClusterTime(ClusterTime::duration(5)));
  run_for(1h);
  EXPECT_TRUE(disk.take_snapshot() == before);
  EXPECT_FALSE(get_store().find_request(kTestPg, {1, 1}));
}

// Safety rule S13 in docs/guarantees.md.
TEST_F(StoreRecoveryTest, TruncatesAtAnUnrestorableRecordAndNeverReplaysWhatFollowedIt) {
  // Neither compaction nor a checkpoint may move the start of replay.
  options.min_segment_bytes = 32 * kKiB;
  options.checkpoint_interval_bytes = kGiB;
  ASSERT_TRUE(restart_store());
  std::vector<StoredObject> objects;
  for (int index = 0; index < 30; ++index) {
    objects.push_back(put_object(fmt::format("old{:02}", index), 700));
    sync_changes();
  }
  corrupt_text(objects[1].key);
  corrupt_text(objects[1].key);
  ASSERT_TRUE(restart_store());
  EXPECT_THAT(get_store().get_replica(kTestPg).claims.ranges,
              testing::ElementsAre(SequenceRange{0, 1}));

  // Each new batch ends exactly where a discarded one began.
  for (Sequence sequence = 2; sequence < 30; ++sequence) {
    put_object(fmt::format("new{:02}", sequence), 700);
    sync_changes();
    machine.crash(CrashMode::PowerLoss);
    ASSERT_TRUE(restart_store());
    ASSERT_EQ(get_store().get_replica(kTestPg).get_end(), sequence);
    ASSERT_TRUE(get_store().get_replica(kTestPg).is_truncated());
  }
}

// The disk has room for a few batches, but not for a checkpoint.
class FullDiskRepairTest : public SimulatedStoreTest {
 protected:
  void SetUp() override {
    options.min_segment_bytes = options.max_segment_bytes = kMiB;
    options.checkpoint_interval_bytes = kGiB;
    ASSERT_TRUE(restart_store());
    while (objects_.size() < 3000)
      objects_.push_back(put_object(std::to_string(objects_.size()), 10));
    sync_changes();
  }

  void check_restarts(bool is_truncated) {
    disk.get_options().capacity_bytes = disk.get_used_bytes() + 48 * kKiB;
    options.min_segment_bytes = options.max_segment_bytes = 32 * kKiB;
    for (int round = 0; round < 5; ++round) {
      if (round == 3) disk.get_options() = {};
      machine.crash(CrashMode::PowerLoss);
      ASSERT_TRUE(restart_store());
      EXPECT_EQ(get_store().get_replica(kTestPg).is_truncated(), is_truncated);
      for (const StoredObject& object : objects_) ASSERT_TRUE(has_object(object));
      objects_.push_back(put_object(fmt::format("later{}", round), 10));
      sync_changes();
      run_for(100ms);
      if (round < 4) EXPECT_EQ(get_store().get_statistics().checkpoint_count > 0, round == 3);
    }
    for (const std::string& name : disk.list_files())
      EXPECT_FALSE(name.starts_with("store-repair"));
  }

  void write_later_summary() {
    sync_changes();
    run_for(2 * options.summary_delay);
  }

  std::vector<StoredObject> objects_;
};

TEST_F(FullDiskRepairTest, CorruptObjectIsMarked) {
  const StoredObject object = put_object("corrupt", 700);
  write_later_summary();
  corrupt_text(object.key);
  check_restarts(/*is_truncated=*/false);
  EXPECT_EQ(get_store().get_statistics().corrupt_object_count, 1);
}

TEST_F(FullDiskRepairTest, CorruptPendingEntryIsRemoved) {
  const StoredObject object = make_test_object("corrupt", objects_.size() + 1, 700);
  get_store().append_entry(kTestPg, make_test_entry(object));
  write_later_summary();
  corrupt_data(object);
  check_restarts(/*is_truncated=*/true);
}

TEST_F(FullDiskRepairTest, LogIsTruncated) {
  const StoredObject object = put_object("corrupt", 700);
  sync_changes();
  put_object("lost", 700);
  write_later_summary();
  corrupt_text(object.key);
  corrupt_text(object.key);
  check_restarts(/*is_truncated=*/true);
}

TEST_F(StoreRecoveryTest, StaysTruncatedUntilItInstallsANewStage) {
  const ActivationId old_activation{Epoch{1}, 1};
  const ActivationId new_activation{Epoch{2}, 1};
  get_store().add_stage(kTestPg, {old_activation});
  sync_changes();
  get_store().install_stage(kTestPg, old_activation);
  const StoredObject object = put_object("lost", 700);
  sync_changes();
  put_object("later", 700);
  sync_changes();
  run_for(2 * options.summary_delay);
  corrupt_text(object.key);
  corrupt_text(object.key);
  ASSERT_TRUE(restart_store());

  get_store().install_stage(kTestPg, old_activation);
  EXPECT_TRUE(get_store().get_replica(kTestPg).is_truncated());
  get_store().add_stage(kTestPg, {new_activation, 1});
  get_store().install_stage(kTestPg, new_activation);
  EXPECT_FALSE(get_store().get_replica(kTestPg).is_truncated());
}

TEST_F(StoreRecoveryTest, LosesNoChangeWhicheverByteOfTheLogIsCorrupt) {
  options.min_segment_bytes = options.max_segment_bytes = 2 * File::kSectorSize;
  machine.crash();
  disk.wipe();
  ASSERT_TRUE(restart_store());
  put_object("deleted", 10);
  std::vector<StoredObject> objects;
  for (const std::string_view name : {"a", "b", "c"}) {
    objects.push_back(put_object(name, 10));
    sync_changes();
  }
  delete_object("deleted");
  sync_changes();
  run_for(2 * options.summary_delay);

  const DiskSnapshot snapshot = disk.take_snapshot();
  for (const auto& [name, contents] : snapshot) {
    for (size_t offset = 0; name.starts_with("segment-") && offset < contents.size(); ++offset) {
      SCOPED_TRACE(fmt::format("offset {} of {}", offset, name));
      machine.crash();
      disk.restore_snapshot(snapshot);
      disk.corrupt_byte(name, offset);
      ASSERT_TRUE(restart_store());
      ASSERT_TRUE(get_store().get_replica(kTestPg).claims.contains(SequenceRange{0, 5}));
      ASSERT_FALSE(get_store().get_replica(kTestPg).is_truncated());
      ASSERT_EQ(get_store().get_usage().object_count, objects.size());
      const uint64_t corrupt_count = get_store().get_statistics().corrupt_object_count;
      ASSERT_LE(corrupt_count, 1);
      const auto is_intact = [&](const StoredObject& object) { return has_object(object); };
      ASSERT_EQ(std::ranges::count_if(objects, is_intact), objects.size() - corrupt_count);
    }
  }
}

TEST_F(StoreRecoveryTest, SummarizesTheLastBatchOfTheKilledProcess) {
  const StoredObject object = put_object("last", 700);
  sync_changes();
  ASSERT_TRUE(restart_store());
  run_for(2 * options.summary_delay);
  corrupt_text(object.key);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_error_code(read_object(kTestPg, object.key), ErrorCode::Corrupt));
}

TEST_F(StoreRecoveryTest, DoesNotTakeTheDataOfATornRecordForASummary) {
  const StoredObject object = put_object("torn", 700);
  sync_changes();
  SimulatedInode& segment = *disk.find_file("segment-000000000001");
  const LogPosition position{1, segment.get_contents().find(object.data.view())};
  const LogRecord summary = summarize_batch({1, 4096}, {1, 8192}, {});
  const RecordLocation location = RecordCodec::compute_location(summary, 0, position);
  std::string data(location.header_size, '\0');
  // Every client knows the store id from the map.
  RecordCodec(get_store().get_store_id().value).encode_header(summary, {}, location, data.data());
  segment.write(position.offset, data);

  corrupt_text(object.key);
  ASSERT_TRUE(restart_store());
  EXPECT_THAT(disk.list_files(), testing::Not(testing::Contains(testing::StartsWith("index-"))))
      << "a checkpoint recorded corruption";
}

TEST_F(StoreRecoveryTest, KeepsTheLogAfterACommittedObjectWithCorruptData) {
  const StoredObject corrupt_object = put_object("a", 700);
  sync_changes();
  const StoredObject later_object = put_object("b", 700);
  sync_changes();
  corrupt_data(corrupt_object);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_store().get_statistics().corrupt_object_count, 1);
  EXPECT_TRUE(has_error_code(read_object(kTestPg, corrupt_object.key), ErrorCode::Corrupt));
  EXPECT_TRUE(has_object(later_object));
}

TEST_F(StoreRecoveryTest, TruncatesAtAPendingEntryWithCorruptData) {
  std::vector<LogEntry> entries;
  for (Sequence sequence = 1; sequence <= 3; ++sequence) {
    entries.push_back(make_test_entry(make_test_object("a", sequence, 100)));
    get_store().append_entry(kTestPg, entries.back());
    sync_changes();
  }
  get_store().commit_entries(kTestPg, 1);
  sync_changes();
  corrupt_data(entries[1].object);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_store().get_replica(kTestPg).committed, 1);
  EXPECT_THAT(get_store().get_replica(kTestPg).pending, testing::IsEmpty());
  EXPECT_TRUE(get_store().get_replica(kTestPg).is_truncated());

  const LogEntry replacement = make_test_entry(make_test_object("b", 2, 100));
  get_store().append_entry(kTestPg, replacement);
  sync_changes();
  machine.crash(CrashMode::PowerLoss);
  ASSERT_TRUE(restart_store());
  EXPECT_THAT(get_store().get_replica(kTestPg).pending, testing::ElementsAre(replacement));
}

TEST_F(StoreRecoveryTest, TruncatesAtACopyWithCorruptDataInTheLastBatch) {
  const StoredObject object = make_test_object("a", 1, 100);
  get_store().insert_copy(kTestPg, object);
  get_store().add_claim(kTestPg, {0, 1});
  sync_changes();
  corrupt_data(object);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(get_store().get_replica(kTestPg).claims.is_empty());
  EXPECT_FALSE(get_store().find_object(kTestPg, object.key).exists());
}

TEST_F(StoreRecoveryTest, TruncatesOnlyThePgWithAnUnreadablePendingEntry) {
  std::vector<LogEntry> entries;
  for (Sequence sequence = 1; sequence <= 3; ++sequence) {
    entries.push_back(make_test_entry(make_test_object("a", sequence, 100)));
    get_store().append_entry(kTestPg, entries.back());
  }
  force_checkpoint();
  const PgId other_pg{PoolId{1}, 1};
  const StoredObject other_object = make_test_object("b", 7, 100);
  get_store().insert_copy(other_pg, other_object);
  sync_changes();
  corrupt_data(entries[1].object);

  ASSERT_TRUE(restart_store());
  EXPECT_THAT(get_store().get_replica(kTestPg).pending, testing::ElementsAre(entries[0]));
  EXPECT_TRUE(get_store().get_replica(kTestPg).claims.is_empty());
  EXPECT_FALSE(get_store().find_request(kTestPg, entries[1].request_id));
  EXPECT_TRUE(get_store().get_replica(kTestPg).is_truncated());
  EXPECT_TRUE(has_object(other_object, other_pg));
  EXPECT_FALSE(get_store().get_replica(other_pg).is_truncated());

  const StoredObject later_object = put_object("c", 100);
  sync_changes();
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_object(later_object));
}

TEST_F(StoreRecoveryTest, CommitsACorruptEntryThatWasPendingAtTheCheckpoint) {
  const StoredObject corrupt_object = make_test_object("pending", 1, 100);
  get_store().append_entry(kTestPg, make_test_entry(corrupt_object));
  force_checkpoint();
  const StoredObject later_object = put_object("later", 100);
  sync_changes();
  corrupt_text(corrupt_object.key);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_error_code(read_object(kTestPg, corrupt_object.key), ErrorCode::Corrupt));
  EXPECT_TRUE(has_object(later_object));
  EXPECT_FALSE(get_store().get_replica(kTestPg).is_truncated());
}

TEST_F(StoreRecoveryTest, DropsAStageWithAnUnreadableEntry) {
  const Stage intact{{Epoch{1}, 1}, 0, {make_test_entry(make_test_object("a", 1, 100))}};
  const Stage damaged{{Epoch{2}, 1}, 1, {make_test_entry(make_test_object("b", 2, 100))}};
  get_store().add_stage(kTestPg, intact);
  get_store().add_stage(kTestPg, damaged);
  force_checkpoint();
  corrupt_data(damaged.tail[0].object);
  ASSERT_TRUE(restart_store());
  EXPECT_THAT(get_store().get_replica(kTestPg).stages,
              testing::ElementsAre(testing::Key(intact.activation)));
}

TEST_F(StoreRecoveryTest, StopsTheProcessAfterAFailedSync) {
  put_object("a", 100);
  sync_changes();
  disk.get_options().sync_failure_probability = 1;
  put_object("b", 100);
  get_store().sync_changes([] { ADD_FAILURE() << "a failed write was reported as durable"; });
  run_for(10s);
  EXPECT_EQ(machine.get_process().get_stop_error().value().code, ErrorCode::IoError);
}

}  // namespace
}  // namespace reckon
