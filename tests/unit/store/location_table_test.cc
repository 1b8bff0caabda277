// The location table of a store with a RocksDB index on real files.

#include <gtest/gtest.h>

#include <fstream>

#include "common/event_counter.h"
#include "store/index/index_key.h"
#include "store/index/rocksdb_index.h"
#include "unit/store/disk_store_harness.h"

namespace reckon {
namespace {

class LocationTableTest : public testing::Test {
 protected:
  static constexpr size_t kObjectCount = 600;
  static constexpr uint64_t kPartitionCount = 4;

  LocationTableTest() {
    harness_.options.locations.min_saved_entry_count = 1;
    harness_.options.locations.max_cached_row_count = 0;
    harness_.options.object_cache_bytes = 0;
  }

  uint64_t count_events(const std::string& name) {
    return get_event_counter("store_" + name) - initial_counts_["store_" + name];
  }

  void put_objects(size_t stride = 1) {
    for (size_t index = 0; index < kObjectCount; index += stride) {
      const StoredObject object = harness_.put_object(std::to_string(index), 100);
      objects_[object.key] = object;
      if (index % 50 == 0) harness_.sync_changes();
    }
    harness_.sync_changes();
  }

  void create_store() {
    ASSERT_TRUE(harness_.restart_store());
    put_objects();
    put_objects(/*stride=*/7);
    // A scrub ends with a checkpoint.
    harness_.get_store().start_scrub();
    ASSERT_TRUE(harness_.run_until(
        [&] { return harness_.get_store().get_statistics().completed_scrub_count > 0; }, 1min));
    harness_.run_for(100ms);
  }

  void restart_and_load() {
    initial_counts_ = get_event_counts();
    ASSERT_TRUE(harness_.restart_store());
    ASSERT_TRUE(harness_.run_until(
        [&] { return harness_.get_store().get_statistics().is_location_table_complete; }, 1min));
  }

  // Applies `edit_index` to the index of the closed store, behind the back of the store.
  void edit_rows(const std::function<void(Index&)>& edit_index) {
    harness_.close_store();
    Simulation simulation;
    SimulatedProcess& process = simulation.add_machine("editor").start_process();
    const auto index = open_rocksdb_index(process, process.get_file_system(),
                                          harness_.options.directory / kIndexDirectoryName, {});
    edit_index(*index.value());
    ASSERT_TRUE(index.value()->begin_checkpoint()());
  }

  std::map<std::string, std::string> read_location_rows() {
    std::map<std::string, std::string> rows;
    edit_rows([&](Index& index) {
      const std::string prefix{IndexKey(IndexTable::Locations)};
      const auto cursor = index.open_cursor(prefix, CursorMode::Blocking);
      for (cursor->seek_key(prefix); cursor->has_row(); cursor->advance_key()) {
        if (!cursor->get_value().empty()) rows.emplace(cursor->get_key(), cursor->get_value());
      }
      index.erase_value(IndexKey(IndexTable::Tombstones));
    });
    return rows;
  }

  void expect_direct_reads() {
    EXPECT_EQ(harness_.get_store().get_statistics().location_entry_count, objects_.size());
    for (const auto& [key, object] : objects_) {
      ASSERT_TRUE(harness_.get_store().is_lookup_cached(kTestPg, key));
      ASSERT_TRUE(harness_.try_read_object(kTestPg, key) == object) << key;
    }
  }

  DiskStoreHarness harness_{DiskBackend::IoUring};
  std::map<std::string, StoredObject> objects_;
  std::map<std::string, uint64_t> initial_counts_ = get_event_counts();
};

TEST_F(LocationTableTest, RestartLoadsTheSavedTableAndTheReplayedChanges) {
  create_store();
  for (int round = 0; round < 5; ++round) {
    put_objects(/*stride=*/round * 9 + 1);
    restart_and_load();
    EXPECT_EQ(count_events("location_partition_loaded"), kPartitionCount);
    EXPECT_EQ(count_events("location_table_scanned"), 0);
    expect_direct_reads();
  }
}

TEST_F(LocationTableTest, ChangesDuringTheLoadAreKept) {
  create_store();
  initial_counts_ = get_event_counts();
  ASSERT_TRUE(harness_.restart_store());
  put_objects(/*stride=*/3);
  harness_.run_for(100ms);
  EXPECT_EQ(count_events("location_partition_discarded"), 0);
  expect_direct_reads();
}

TEST_F(LocationTableTest, SavedRowsStayProportionalToTheEntries) {
  create_store();
  for (int round = 0; round < 10; ++round) put_objects();
  size_t byte_count = 0;
  for (const auto& [key, value] : read_location_rows()) byte_count += value.size();
  EXPECT_GE(byte_count, kObjectCount * 12);
  EXPECT_LE(byte_count, kObjectCount * 12 * 2);
}

TEST_F(LocationTableTest, OutdatedRowsAreDiscarded) {
  create_store();
  const auto outdated_rows = read_location_rows();
  ASSERT_TRUE(harness_.restart_store());
  put_objects();
  put_objects();
  edit_rows([&](Index& index) {
    for (const auto& [key, value] : outdated_rows) index.put_value(key, value);
  });
  restart_and_load();
  EXPECT_EQ(count_events("location_partition_discarded"), kPartitionCount);
  expect_direct_reads();
}

TEST_F(LocationTableTest, PartitionWithAMissingOrAlteredRowIsRebuiltAndSavedAgain) {
  create_store();
  auto rows = read_location_rows();
  edit_rows([&](Index& index) {
    index.erase_value(rows.begin()->first);
    auto& [key, value] = *rows.rbegin();
    value[5] ^= 1;
    index.put_value(key, value);
  });
  restart_and_load();
  EXPECT_EQ(count_events("location_partition_discarded"), 2);
  expect_direct_reads();
  put_objects();
  harness_.run_for(100ms);
  restart_and_load();
  EXPECT_EQ(count_events("location_table_scanned"), 0);
}

TEST_F(LocationTableTest, IndexRebuildDiscardsTheTable) {
  create_store();
  harness_.close_store();
  std::ofstream(harness_.options.directory / "index-damaged").flush();
  restart_and_load();
  EXPECT_EQ(count_events("location_table_scanned"), 1);
  EXPECT_EQ(count_events("location_partition_discarded"), 0);
  expect_direct_reads();
}

TEST_F(LocationTableTest, NothingIsSavedBelowFeatureLevel5) {
  harness_.feature_level = 4;
  create_store();
  EXPECT_TRUE(read_location_rows().empty());
  restart_and_load();
  expect_direct_reads();
}

TEST_F(LocationTableTest, KeysWithOneHashGetTheirOwnAnswers) {
  harness_.options.locations.key_hash_mask = 0;
  ASSERT_TRUE(harness_.restart_store());
  const StoredObject first = harness_.put_object("first", 100);
  const std::string other_key = make_object_key("other");
  EXPECT_TRUE(has_error_code(harness_.try_read_object(kTestPg, other_key), ErrorCode::Unavailable));
  EXPECT_FALSE(harness_.read_object(kTestPg, other_key)->info.exists());

  const StoredObject other = harness_.put_object("other", 100);
  EXPECT_TRUE(harness_.try_read_object(kTestPg, first.key) == first);
  EXPECT_TRUE(harness_.try_read_object(kTestPg, other.key) == other);
  harness_.delete_object("first");
  EXPECT_FALSE(harness_.read_object(kTestPg, first.key)->info.exists());
  EXPECT_TRUE(harness_.try_read_object(kTestPg, other.key) == other);
}

TEST_F(LocationTableTest, ObjectsOfADroppedPgAreAbsentAtOnce) {
  harness_.options.locations.key_hash_mask = 0;
  ASSERT_TRUE(harness_.restart_store());
  const StoredObject dropped = harness_.put_object("dropped", 100);
  harness_.get_store().drop_pg(kTestPg);
  harness_.delete_object("starts a new generation");
  EXPECT_FALSE(harness_.try_read_object(kTestPg, dropped.key).value().info.exists());
}

TEST_F(LocationTableTest, CorruptEntriesOfTheCheckpointLeaveNoLocationAfterAnOverwrite) {
  // Some of these records lie within one 256-byte unit of a LocationEntry's size.
  constexpr Sequence kEntryCount = 20;
  // Saving the table would start a checkpoint after the commit.
  harness_.options.locations.min_saved_entry_count = SIZE_MAX;
  const auto scrub_store = [&] {
    const StoreStatistics before = harness_.get_store().get_statistics();
    harness_.get_store().start_scrub();
    // A scrub starts and ends with a checkpoint.
    ASSERT_TRUE(harness_.run_until(
        [&] {
          const StoreStatistics after = harness_.get_store().get_statistics();
          return after.completed_scrub_count > before.completed_scrub_count &&
                 after.checkpoint_count >= before.checkpoint_count + 2;
        },
        1min));
  };
  ASSERT_TRUE(harness_.restart_store());
  std::vector<StoredObject> old_objects;
  for (Sequence sequence = 1; sequence <= kEntryCount; ++sequence) {
    old_objects.push_back(make_test_object(std::to_string(sequence), sequence, 16));
    harness_.get_store().append_entry(kTestPg, make_test_entry(old_objects.back()));
  }
  scrub_store();
  harness_.get_store().commit_entries(kTestPg, kEntryCount);
  harness_.put_object("later", 16);
  harness_.sync_changes();
  harness_.close_store();
  for (const auto& entry : std::filesystem::directory_iterator(harness_.options.directory)) {
    if (!entry.path().filename().string().starts_with("segment-")) continue;
    std::fstream file(entry.path());
    const std::string contents(std::istreambuf_iterator<char>(file), {});
    for (const StoredObject& object : old_objects) {
      const size_t offset = contents.find(object.data.view());
      if (offset != std::string::npos) file.seekp(offset).put(static_cast<char>(~contents[offset]));
    }
  }

  restart_and_load();
  ASSERT_EQ(count_events("corrupt_data_replayed"), kEntryCount);
  for (Sequence sequence = 1; sequence <= kEntryCount; ++sequence) {
    const StoredObject object = harness_.put_object(std::to_string(sequence), 16);
    objects_[object.key] = object;
  }
  harness_.delete_object("later");
  scrub_store();
  EXPECT_EQ(count_events("scrub_missed_records"), 0);
  for (const auto& [key, object] : objects_) {
    const Result<StoredObject> header = harness_.read_object(kTestPg, key, {0, 0});
    EXPECT_EQ(header.value().info.sequence, object.info.sequence);
  }
  expect_direct_reads();
}

TEST_F(LocationTableTest, ReadsAndCompactionOfOverwritesNeedNoLookupOnTheLoop) {
  create_store();
  restart_and_load();
  initial_counts_ = get_event_counts();
  expect_direct_reads();
  for (size_t stride = 2; harness_.get_store().get_statistics().relocated_bytes == 0; ++stride) {
    ASSERT_LT(stride, 1000);
    for (size_t index = 0; index < kObjectCount; index += stride % 5 + 2) {
      const std::string name = std::to_string(index);
      ASSERT_TRUE(harness_.read_object(kTestPg, make_object_key(name)));
      objects_[make_object_key(name)] = harness_.put_object(name, 100);
    }
    harness_.sync_changes();
  }
  EXPECT_EQ(count_events("index_lookup_blocked"), 0);
  expect_direct_reads();
}

}  // namespace
}  // namespace reckon
