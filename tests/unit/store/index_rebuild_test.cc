// What a repair of a real store keeps, with and without free space.

#include <gtest/gtest.h>

#include <fstream>

#include "pg/context/replica.h"
#include "runtime/numbered_files.h"
#include "store/index/damage_marker.h"
#include "store/index/index_key.h"
#include "store/index/rocksdb_index.h"
#include "store/log/log_record.h"
#include "store/quarantine_files.h"
#include "unit/store/disk_store_harness.h"
#include "unit/store/faulty_rocksdb_files.h"
#include "unit/store/split_fixture.h"

namespace reckon {
namespace {

namespace fs = std::filesystem;

constexpr Sequence kObjectCount = 1000;
constexpr SequenceRange kAllObjects{0, kObjectCount};

std::string read_file(const fs::path& path) {
  std::string contents(file_size(path), '\0');
  std::ifstream(path).read(contents.data(), contents.size());
  return contents;
}

class IndexRebuildTest : public testing::Test {
 protected:
  void SetUp() override {
    harness_.options.rocksdb.environment = environment_.get();
    ASSERT_TRUE(harness_.restart_store());
  }

  Store& get_store() { return harness_.get_store(); }
  const fs::path& get_directory() { return harness_.options.directory; }

  // Puts the objects "name-1-" and up, and waits for a checkpoint with all of them.
  void put_objects() {
    while (objects_.size() < kObjectCount) {
      objects_.push_back(harness_.put_object(fmt::format("name-{}-", objects_.size() + 1), 100));
    }
    const uint64_t initial_count = get_store().get_statistics().checkpoint_count;
    ASSERT_TRUE(harness_.run_until(
        [&] { return get_store().get_statistics().checkpoint_count > initial_count; }, 1min));
    harness_.close_store();
  }

  void mark_index_damaged() { std::ofstream(get_directory() / "index-damaged").flush(); }

  void erase_index_row(std::string_view row_key) {
    Simulation simulation;
    SimulatedProcess& process = simulation.add_machine("editor").start_process();
    const auto index = open_rocksdb_index(process, process.get_file_system(),
                                          get_directory() / kIndexDirectoryName, {});
    index.value()->erase_value(row_key);
    ASSERT_TRUE(index.value()->begin_checkpoint()());
  }

  void erase_object_row(Sequence sequence) {
    erase_index_row(make_object_row_key(kTestPg.pool, objects_[sequence - 1].key));
    mark_index_damaged();
  }

  // Corrupts the header of every record, and every summary, that contains `text`.
  void corrupt_headers(std::string_view text) {
    for (const auto& entry : fs::directory_iterator(get_directory())) {
      if (!entry.path().filename().string().starts_with("segment-")) continue;
      std::string contents = read_file(entry.path());
      for (size_t offset; (offset = contents.find(text)) != std::string::npos;) ++contents[offset];
      std::ofstream(entry.path()) << contents;
    }
  }

  size_t count_intact_objects() {
    return std::ranges::count_if(objects_, [&](const StoredObject& object) {
      return harness_.read_object(kTestPg, object.key) == object;
    });
  }

  bool is_in_quarantine(std::string_view text) {
    std::error_code error;
    for (const auto& entry :
         fs::recursive_directory_iterator(get_directory() / kQuarantineDirectoryName, error)) {
      if (entry.is_regular_file() && read_file(entry).find(text) != std::string::npos) return true;
    }
    return false;
  }

  std::shared_ptr<FaultyRocksDbFiles> files_ = std::make_shared<FaultyRocksDbFiles>();
  std::unique_ptr<rocksdb::Env> environment_ = rocksdb::NewCompositeEnv(files_);
  DiskStoreHarness harness_{DiskBackend::Threads};
  std::vector<StoredObject> objects_;
};

TEST_F(IndexRebuildTest, RestoresLostRowsFromTheLog) {
  put_objects();
  for (const Sequence sequence : {1, 600, 1000}) erase_object_row(sequence);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_TRUE(harness_.restart_store());
    EXPECT_TRUE(get_store().get_replica(kTestPg).claims.contains(kAllObjects));
    EXPECT_EQ(count_intact_objects(), kObjectCount);
  }
  EXPECT_FALSE(exists(get_directory() / kQuarantineDirectoryName));
}

TEST_F(IndexRebuildTest, RestoresLostRowsFromRelocationSegments) {
  put_objects();
  ASSERT_TRUE(harness_.restart_store());
  for (size_t index = 0; index < kObjectCount; ++index) {
    if (index % 10 != 0) objects_[index] = harness_.put_object(objects_[index].key.substr(1), 100);
  }
  ASSERT_TRUE(
      harness_.run_until([&] { return !exists(get_directory() / "segment-000000000001"); }, 1min));
  harness_.sync_changes();
  harness_.close_store();
  ASSERT_TRUE(exists(get_directory() / make_numbered_name("segment-", kFirstRelocationSegment)));

  erase_object_row(1);
  ASSERT_TRUE(harness_.restart_store());
  EXPECT_EQ(count_intact_objects(), kObjectCount);
  EXPECT_FALSE(exists(get_directory() / kQuarantineDirectoryName));
}

class DiscardedEntryTest : public IndexRebuildTest {
 protected:
  // The first object has the key and the sequence number of an earlier, discarded entry.
  void SetUp() override {
    IndexRebuildTest::SetUp();
    get_store().append_entry(kTestPg, make_test_entry(make_test_object("name-1-", 1, 50)));
    get_store().discard_pending(kTestPg);
    StoredObject object = make_test_object("name-1-", 1, 100);
    object.info.tag = "committed-tag";
    objects_.push_back(harness_.commit_object(object));
    put_objects();
    erase_object_row(1);
  }
};

TEST_F(DiscardedEntryTest, RebuildRestoresTheCommittedEntry) {
  ASSERT_TRUE(harness_.restart_store());
  EXPECT_EQ(count_intact_objects(), kObjectCount);
}

TEST_F(DiscardedEntryTest, RebuildRestoresNothingIfTheCommittedEntryIsCorrupt) {
  corrupt_headers("committed-tag");
  ASSERT_TRUE(harness_.restart_store());
  EXPECT_FALSE(get_store().find_object(kTestPg, objects_[0].key).exists());
  EXPECT_EQ(get_store().get_replica(kTestPg).claims, (RangeSet{{{1, kObjectCount}}}));
}

class LostVersionTest : public IndexRebuildTest {
 protected:
  void SetUp() override {
    IndexRebuildTest::SetUp();
    put_objects();
    erase_object_row(600);
    corrupt_headers("name-600-");
    ASSERT_TRUE(harness_.restart_store());
  }

  void apply_purge_floor(Sequence floor) {
    Replica(get_store(), kTestPg).apply_record({.version = 1, .purge_floor = floor});
  }
};

TEST_F(LostVersionTest, IsNoLongerClaimedAndItsDataIsKept) {
  EXPECT_EQ(get_store().get_replica(kTestPg).claims, (RangeSet{{{0, 599}, {600, kObjectCount}}}));
  EXPECT_TRUE(is_in_quarantine(objects_[599].data.view()));
  EXPECT_TRUE(list_quarantined_stores(get_directory()).value().empty());
}

TEST_F(LostVersionTest, DoesNotDropItsPgBelowThePurgeFloor) {
  ASSERT_TRUE(harness_.restart_store());
  apply_purge_floor(kObjectCount);
  EXPECT_EQ(count_intact_objects(), kObjectCount - 1);
}

TEST_F(LostVersionTest, DoesNotExcuseAMissedWrite) {
  apply_purge_floor(kObjectCount + 1);
  EXPECT_EQ(count_intact_objects(), 0);
}

// The checkpoint has a split whose migration has moved only the newest rows.
class SplitRebuildTest : public IndexRebuildTest {
 protected:
  void SetUp() override {
    IndexRebuildTest::SetUp();
    put_objects();
    harness_.options.min_migration_pause = 1h;
    ASSERT_TRUE(harness_.restart_store());
    get_store().split_pg(kTestPg, 1);
    for (Sequence sequence = 1; get_store().get_statistics().checkpoint_count < 2; ++sequence) {
      get_store().insert_copy({PoolId{2}, 0}, make_test_object("filler", sequence, 8000));
      harness_.sync_changes();
    }
    ASSERT_TRUE(get_store().is_migrating(kLowerChild));
    harness_.close_store();
    harness_.options.min_migration_pause = 1ms;
  }

  size_t count_migrated_objects() {
    EXPECT_TRUE(wait_for_migration(harness_));
    const size_t count = std::ranges::count_if(objects_, [&](const StoredObject& object) {
      return harness_.read_object(select_child(object.key), object.key) == object;
    });
    EXPECT_EQ(get_store().get_contents(kLowerChild).usage.object_count +
                  get_store().get_contents(kUpperChild).usage.object_count,
              count);
    return count;
  }
};

TEST_F(SplitRebuildTest, RestoresRowsOfParentAndChildrenFromTheParentsRecords) {
  for (const Sequence sequence : {1, 999, 1000}) erase_object_row(sequence);
  ASSERT_TRUE(harness_.restart_store());
  EXPECT_EQ(count_migrated_objects(), kObjectCount);
  EXPECT_FALSE(exists(get_directory() / kQuarantineDirectoryName));
}

TEST_F(SplitRebuildTest, OnlyTheChildWithTheKeyStopsClaimingALostVersion) {
  erase_object_row(1);
  corrupt_headers("name-1-");
  ASSERT_TRUE(harness_.restart_store());
  EXPECT_EQ(count_migrated_objects(), kObjectCount - 1);
  for (const PgId child : {kLowerChild, kUpperChild}) {
    EXPECT_EQ(get_store().get_replica(child).claims.contains(kAllObjects),
              child != select_child(objects_[0].key));
  }
}

TEST_F(SplitRebuildTest, TheMigrationDetectsAMissingSequenceRow) {
  erase_index_row(IndexKey(IndexTable::Sequences, uint64_t{1}, ~Sequence{100}));
  ASSERT_TRUE(harness_.restart_store());
  EXPECT_FALSE(wait_for_migration(harness_));
  ASSERT_TRUE(has_error_code(harness_.loop_status, ErrorCode::Corrupt));
  ASSERT_TRUE(harness_.restart_store());
  EXPECT_EQ(count_migrated_objects(), kObjectCount);
}

TEST_F(IndexRebuildTest, TruncationKeepsTheRecordsAfterTheDamage) {
  // Neither the interval nor compaction starts a checkpoint.
  harness_.options.checkpoint_interval_bytes = kGiB;
  harness_.options.min_segment_bytes = harness_.options.max_segment_bytes = kMiB;
  ASSERT_TRUE(harness_.restart_store());
  for (int index = 0; index < 20; ++index) {
    objects_.push_back(harness_.put_object(fmt::format("name-{}-", index), 100));
    harness_.sync_changes();
  }
  harness_.close_store();
  corrupt_headers("name-2-");
  ASSERT_TRUE(harness_.restart_store());
  EXPECT_TRUE(get_store().get_replica(kTestPg).is_truncated());
  for (int index = 0; index < 20; ++index) harness_.put_object("later", 10);
  harness_.sync_changes();
  for (const StoredObject& object : objects_) EXPECT_TRUE(is_in_quarantine(object.data.view()));
}

// Release 0.2 created the marker after a failed write of the first checkpoint too.
TEST_F(IndexRebuildTest, MarkedStoreWithoutACheckpointReplaysItsLog) {
  objects_.push_back(harness_.put_object("name", 100));
  harness_.sync_changes();
  harness_.close_store();
  mark_index_damaged();
  ASSERT_TRUE(harness_.restart_store());
  EXPECT_EQ(count_intact_objects(), 1);
}

TEST_F(IndexRebuildTest, ServesFromMemoryUntilTheDiskHasRoomForTheIndex) {
  put_objects();
  erase_object_row(600);
  files_->creatable_file_count = 0;
  harness_.available_bytes = 0;
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_TRUE(harness_.restart_store());
    EXPECT_EQ(count_intact_objects(), objects_.size());
    objects_.push_back(harness_.put_object(fmt::format("later-{}", restart_count), 100));
    harness_.sync_changes();
  }

  files_->creatable_file_count = INT64_MAX;
  harness_.available_bytes = kGiB;
  harness_.run_for(1min);
  EXPECT_TRUE(has_error_code(harness_.loop_status, ErrorCode::Corrupt));
  ASSERT_TRUE(harness_.restart_store());
  EXPECT_EQ(count_intact_objects(), objects_.size());
  EXPECT_FALSE(exists(get_directory() / "index-damaged"));
}

TEST_F(IndexRebuildTest, RestoredStoreChangesPlacesWithThePresentOne) {
  put_objects();
  const std::string old_name = quarantine_store(get_directory()).value();
  ASSERT_TRUE(harness_.restart_store());
  EXPECT_EQ(count_intact_objects(), 0);
  const StoredObject later = harness_.put_object("later", 100);
  harness_.sync_changes();
  harness_.close_store();

  ASSERT_TRUE(restore_store(get_directory(), old_name));
  ASSERT_TRUE(harness_.restart_store());
  EXPECT_EQ(count_intact_objects(), kObjectCount);
  EXPECT_EQ(list_quarantined_stores(get_directory()).value().size(), 1);
  EXPECT_TRUE(is_in_quarantine(later.data.view()));
}

TEST_F(IndexRebuildTest, InterruptedMoveOfAStoreIsCompleted) {
  put_objects();
  const fs::path quarantine = get_directory() / kQuarantineDirectoryName;
  create_directories(quarantine / "incoming");
  rename(get_directory() / "index", quarantine / "incoming/index");
  ASSERT_TRUE(finish_store_moves(get_directory()));

  rename(quarantine / list_quarantined_stores(get_directory()).value().at(0),
         quarantine / "outgoing");
  rename(quarantine / "outgoing/store-identity", get_directory() / "store-identity");
  ASSERT_TRUE(finish_store_moves(get_directory()));
  ASSERT_TRUE(harness_.restart_store());
  EXPECT_EQ(count_intact_objects(), kObjectCount);
  EXPECT_TRUE(is_empty(quarantine));
}

}  // namespace
}  // namespace reckon
