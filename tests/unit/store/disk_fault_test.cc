// Failed syncs, torn sectors and read errors.

#include "store/log/log_record.h"
#include "store/store_identity.h"
#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

constexpr const char* kFirstSegment = "segment-000000000001";

class DiskFaultTest : public SimulatedStoreTest {
 protected:
  DiskFaultTest() {
    options.min_segment_bytes = options.max_segment_bytes = 128 * kKiB;
    options.checkpoint_interval_bytes = 256 * kKiB;
  }

  StoredObject put_durably(std::string_view name, size_t size) {
    StoredObject object = put_object(name, size);
    sync_changes();
    return object;
  }

  SimulatedInode& get_segment() { return *disk.find_file(kFirstSegment); }

  uint64_t find_data_offset(const StoredObject& object) {
    return get_segment().get_contents().find(object.data.view());
  }

  // Replaces the log by one batch with `object`, padded to 512 bytes as in release 0.1.
  void write_unpadded_log(StoredObject object) {
    SimulatedProcess& process = machine.get_process();
    const RecordCodec codec(
        load_identity(process, process.get_file_system(), options)->checksum_salt);
    std::string log(options.min_segment_bytes, '\0');
    LogPosition position;
    const auto append_record = [&](const LogRecord& record, std::string_view data) {
      const RecordLocation location = RecordCodec::compute_location(record, data.size(), position);
      codec.encode_header(record, data, location, &log[position.offset]);
      log.replace(position.offset + location.header_size, data.size(), data);
      position.offset += location.get_size();
    };
    const Bytes data = std::exchange(object.data, {});
    append_record(log_record::InsertCopy{kTestPg, object}, data.view());
    append_record(log_record::EndBatch{.alignment = 512}, {});
    ASSERT_TRUE(replace_file(process.get_file_system(), kFirstSegment, log));
  }

  // Starting from the present disk, loses power in each step of a restart and a put.
  void expect_to_survive_torn_writes(const StoredObject& object) {
    disk.get_options() = {.unsynced_loss_probability = 1, .tear_probability = 1};
    const DiskSnapshot snapshot = disk.take_snapshot();
    for (size_t trial = 0; trial < 300; ++trial) {
      machine.crash();
      disk.restore_snapshot(snapshot);
      SimulatedProcess& process = machine.start_process();
      process.crash_after_disk_operations(trial % 30, CrashMode::PowerLoss);
      if (auto store = open_store(process, process.get_file_system(), options)) {
        process.adopt_object(std::move(*store))
            .insert_copy(kTestPg, make_test_object("torn", 9, 100));
        run_for(3s);
      }
      ASSERT_TRUE(restart_store());
      ASSERT_TRUE(has_object(object)) << "trial " << trial;
    }
  }
};

TEST_F(DiskFaultTest, RestartDoesNotReplayAWriteThatIsOnlyInThePageCache) {
  const StoredObject durable = put_durably("key", 100);
  disk.get_options() = {.sync_failure_probability = 1, .unsynced_loss_probability = 1};
  put_object("key", 20'000);
  ASSERT_TRUE(run_until([&] { return !machine.is_running(); }, 1s));
  disk.get_options() = {};
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_object(durable));
}

TEST_F(DiskFaultTest, ScrubFindsCorruptionBeneathACachedPage) {
  const StoredObject object = put_durably("key", 100);
  get_segment().corrupt_byte_beneath_cache(find_data_offset(object));
  ASSERT_TRUE(has_object(object));
  run_for(options.scrub_interval + 1min);
  EXPECT_EQ(get_store().get_statistics().corrupt_object_count, 1);
}

TEST_F(DiskFaultTest, TornWriteSparesEarlierBatches) {
  disk.get_options() = {.unsynced_loss_probability = 1, .tear_probability = 1};
  for (int round = 0; round < 20; ++round) {
    const StoredObject object = put_durably("acknowledged", 100);
    put_object("torn", 100);
    machine.get_process().crash_after_disk_operations(1, CrashMode::PowerLoss);
    ASSERT_TRUE(run_until([&] { return !machine.is_running(); }, 1s));
    ASSERT_TRUE(restart_store());
    ASSERT_TRUE(has_object(object));
  }
}

TEST_F(DiskFaultTest, TornWriteSparesTheBatchesOfThePreviousProcess) {
  expect_to_survive_torn_writes(put_durably("acknowledged", 100));
}

TEST_F(DiskFaultTest, TornWriteSparesTheUnpaddedEndOfAVersion1Log) {
  const StoredObject object = make_test_object("acknowledged", 1, 100);
  write_unpadded_log(object);
  expect_to_survive_torn_writes(object);
  const StoredObject later = put_durably("later", 100);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_object(later));
}

TEST_F(DiskFaultTest, StartsAndLosesNoChangeWhicheverSectorIsUnreadable) {
  const std::vector objects = {put_durably("a", 100), put_durably("b", 9000),
                               put_durably("c", 100)};
  run_for(2 * options.summary_delay);
  const DiskSnapshot snapshot = disk.take_snapshot();
  for (const auto& [name, contents] : snapshot) {
    for (size_t offset = 0; offset < contents.size(); offset += File::kSectorSize) {
      SCOPED_TRACE(fmt::format("offset {} of {}", offset, name));
      machine.crash();
      disk.restore_snapshot(snapshot);
      disk.find_file(name)->make_sector_unreadable(offset);
      ASSERT_TRUE(restart_store());
      ASSERT_EQ(get_store().get_replica(kTestPg).committed, objects.size());
      ASSERT_FALSE(get_store().get_replica(kTestPg).is_truncated());

      for (const IndexedObject& corrupt : get_store().list_corrupt_objects(1)) {
        get_store().insert_copy(kTestPg, objects[corrupt.info.sequence - 1]);
      }
      const StoredObject later = put_durably("later", 100'000);
      ASSERT_TRUE(restart_store());
      ASSERT_TRUE(has_object(later));
      for (const StoredObject& object : objects) ASSERT_TRUE(has_object(object));
    }
  }
}

TEST_F(DiskFaultTest, StartRepairsEitherCopyOfTheIdentity) {
  const StoredObject object = put_durably("key", 100);
  for (const char* name : {"store-identity", "store-identity-copy", "store-identity"}) {
    disk.find_file(name)->make_sector_unreadable(0);
    ASSERT_TRUE(restart_store());
    EXPECT_TRUE(has_object(object));
  }
}

TEST_F(DiskFaultTest, CompactionMovesTheRecordsAroundAnUnreadableSector) {
  const std::vector objects = {put_durably("a", 9000), put_durably("b", 9000),
                               put_durably("c", 9000)};
  get_segment().make_sector_unreadable(find_data_offset(objects[1]));
  for (int count = 0; count < 40; ++count) {
    put_object(std::to_string(count), 60'000);
    put_durably("overwritten", 60'000);
  }
  run_for(10s);
  ASSERT_EQ(get_store().get_statistics().corrupt_object_count, 1);
  get_store().insert_copy(kTestPg, objects[1]);
  force_checkpoint();
  EXPECT_EQ(disk.find_file(kFirstSegment), nullptr);
  for (const StoredObject& object : objects) EXPECT_TRUE(has_object(object));
}

TEST_F(DiskFaultTest, OutageOfTheWholeDiskStopsTheProcessAndDiscardsNothing) {
  const StoredObject object = put_durably("key", 100);
  disk.get_options().is_offline = true;
  get_store().read_object(kTestPg, object.key, {},
                          [](const auto&) { ADD_FAILURE() << "the read completed"; });
  run_for(100ms);
  EXPECT_FALSE(machine.is_running());
  EXPECT_TRUE(has_error_code(restart_store(), ErrorCode::IoError));

  disk.get_options().is_offline = false;
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_object(object));
}

}  // namespace
}  // namespace reckon
