#include <gtest/gtest.h>

#include <fstream>

#include "common/checksummed_record.h"
#include "common/stored_value.h"
#include "store/store_files.h"
#include "store/store_identity.h"
#include "unit/store/store_harness.h"

namespace reckon {
namespace {

constexpr PgId kNewPg{PoolId{99}, 0};

// A simulated disk with the directory of a node that release 0.1 wrote.
class Version1Store : public SimulatedStoreHarness {
 public:
  explicit Version1Store(uint64_t seed) : SimulatedStoreHarness(seed) {
    FileSystem& file_system = machine.start_process().get_file_system();
    for (const auto& entry : std::filesystem::directory_iterator(VERSION_1_DIRECTORY)) {
      std::string contents(entry.file_size(), '\0');
      std::ifstream(entry.path()).read(contents.data(), contents.size());
      EXPECT_TRUE(replace_file(file_system, entry.path().filename(), contents));
    }
    const Bytes contents = read_checksummed_file(file_system, "store-identity").value();
    const auto identity = decode_stored<StoreIdentity>(contents).value();
    options.cluster_id = identity.cluster_id;
    options.node_id = identity.node_id;
    machine.crash(CrashMode::Kill);
  }

  // Opens the store and writes through several checkpoints. Returns false if it crashed first.
  bool run_until_crash(uint64_t disk_operation_count, CrashMode mode) {
    SimulatedProcess& process = machine.start_process();
    process.crash_after_disk_operations(disk_operation_count, mode);
    auto store = open_store(process, process.get_file_system(), options);
    if (!store) return false;
    store_ = &process.adopt_object(std::move(*store));
    for (Sequence sequence = 1; sequence <= 3 && machine.is_running(); ++sequence) {
      store_->insert_copy(kNewPg, make_test_object("new", sequence, 40 * kKiB));
      run_for(200ms);
    }
    return machine.is_running();
  }

  // Returns the objects and pending entries of the pgs that release 0.1 wrote.
  std::vector<StoredObject> read_old_objects() {
    std::vector<StoredObject> objects;
    for (const PgId pg : get_store().list_pgs()) {
      if (pg == kNewPg) continue;
      const ReplicaState state = get_store().get_replica(pg);
      for (const IndexedObject& object : list_by_sequence(pg, {0, state.committed}, 1000)) {
        objects.push_back(read_object(pg, object.key).value());
      }
      for (const LogEntry& entry : state.pending) objects.push_back(entry.object);
    }
    return objects;
  }

  bool is_accepted_by_version_1() {
    Bytes identity = Bytes::copy_from(disk.take_snapshot().at("store-identity"));
    return take_checksummed_record(identity, 1, "store-identity").has_value();
  }
};

class StoreMigrationTest : public testing::TestWithParam<CrashMode> {};

TEST_P(StoreMigrationTest, SurvivesACrashAtEveryDiskOperation) {
  Version1Store reference(1);
  const auto original_files = reference.disk.take_snapshot();
  ASSERT_TRUE(reference.restart_store());
  const std::vector<StoredObject> expected = reference.read_old_objects();
  ASSERT_GT(expected.size(), 50);

  bool is_finished = false;
  for (uint64_t count = 0; !is_finished; ++count) {
    SCOPED_TRACE(fmt::format("crash after {} disk operations", count));
    Version1Store store(count);
    is_finished = store.run_until_crash(count, GetParam());
    store.machine.crash(GetParam());
    // Release 0.1 would truncate a log that has records of version 2.
    if (store.is_accepted_by_version_1()) {
      const auto files = store.disk.take_snapshot();
      for (const auto& [name, contents] : original_files) {
        ASSERT_TRUE(files.at(name) == contents) << name;
      }
    }
    ASSERT_TRUE(store.restart_store());
    ASSERT_TRUE(store.read_old_objects() == expected);
  }
}

// With `is_half_migrated`, release 0.2 has upgraded the identity and then found the disk full.
void check_migration_on_full_disk(bool is_half_migrated) {
  Version1Store reference(1);
  ASSERT_TRUE(reference.restart_store());
  const std::vector<StoredObject> expected = reference.read_old_objects();

  Version1Store store(1);
  if (is_half_migrated) {
    SimulatedProcess& process = store.machine.start_process();
    ASSERT_TRUE(load_identity(process, process.get_file_system(), store.options));
  }
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    store.disk.get_options().capacity_bytes = store.disk.get_used_bytes();
    const Result<void> started = store.restart_store();
    ASSERT_TRUE(started) << started.error().message;
    EXPECT_FALSE(store.is_accepted_by_version_1());
    ASSERT_TRUE(store.read_old_objects() == expected);
  }

  store.disk.get_options() = {};
  const StoredObject object = make_test_object("new", 1, 100);
  store.get_store().insert_copy(kNewPg, object);
  store.sync_changes();
  ASSERT_TRUE(store.restart_store());
  EXPECT_TRUE(store.read_object(kNewPg, object.key) == object);
  EXPECT_TRUE(store.read_old_objects() == expected);
}

TEST(FullDiskMigration, OpensADirectoryOfVersion1) { check_migration_on_full_disk(false); }

TEST(FullDiskMigration, OpensAHalfMigratedDirectory) { check_migration_on_full_disk(true); }

INSTANTIATE_TEST_SUITE_P(Modes, StoreMigrationTest,
                         testing::Values(CrashMode::Kill, CrashMode::PowerLoss));

}  // namespace
}  // namespace reckon
