// A segment may overwrite the file of a removed one, whose records then follow the end of the log.

#include "common/event_counter.h"
#include "disk/posix_file_system.h"
#include "net/event_loop.h"
#include "runtime/numbered_files.h"
#include "store/log_extractor.h"
#include "unit/store/simulated_store_test.h"
#include "unit/temporary_directory.h"

namespace reckon {
namespace {

constexpr int kKeyCount = 100;

class SegmentReuseTest : public SimulatedStoreTest {
 protected:
  SegmentReuseTest() { options.min_segment_bytes = options.max_segment_bytes; }

  static uint64_t count_reuses() { return get_event_counter("store_segment_reused"); }

  void overwrite_object() {
    const std::string name = fmt::format("key-{}", write_count_++ % kKeyCount);
    objects_[name] = put_object(name, 4 * kKiB);
    sync_changes();
  }

  // Afterwards, the last batch is in the first half of a reused file.
  void write_into_reused_file() {
    for (int count = 0; count < 5000; ++count) {
      const uint64_t reuse_count = count_reuses();
      overwrite_object();
      run_for(20ms);
      if (count < 2 * kKeyCount || count_reuses() == reuse_count) continue;
      const std::string name = find_last_segment_name();
      do {
        overwrite_object();
      } while (disk.find_file(name)->get_contents().find(get_last_object().data.view()) ==
               std::string::npos);
      return;
    }
    FAIL() << "no segment was reused";
  }

  const StoredObject& get_last_object() const {
    return objects_.at(fmt::format("key-{}", (write_count_ - 1) % kKeyCount));
  }

  std::string find_last_segment_name() {
    auto numbers = list_file_numbers(get_file_system(), kSegmentFilePrefix).value();
    std::erase_if(numbers, is_relocation_segment);
    return get_segment_file_name(numbers.back());
  }

  FileSystem& get_file_system() { return machine.get_process().get_file_system(); }

  size_t count_gaps() {
    return LogExtractor(kTestPg.pool).add_log(get_file_system()).value().size();
  }

  size_t stop_and_count_gaps() {
    machine.crash(CrashMode::Kill);
    machine.start_process();
    return count_gaps();
  }

  uint64_t count_segment_bytes() {
    uint64_t byte_count = 0;
    for (const auto& [name, contents] : disk.take_snapshot()) {
      if (name.starts_with(kSegmentFilePrefix)) byte_count += contents.size();
    }
    return byte_count;
  }

  uint64_t count_spare_bytes() {
    return count_segment_bytes() + get_store().get_statistics().index_bytes -
           get_store().get_usage().used_bytes;
  }

  void write_until_spare_remains() {
    for (int count = 0; count < 5000; ++count) {
      overwrite_object();
      run_for(200ms);
      if (count_spare_bytes() > 0) return;
    }
    FAIL() << "no spare remained";
  }

  std::map<std::string, StoredObject> objects_;
  int write_count_ = 0;
};

TEST_F(SegmentReuseTest, LonePutWritesTwoSectors) {
  for (int count = 0; count < 10 * kKeyCount; ++count) overwrite_object();
  // A checkpoint may write a batch of its own.
  EXPECT_LT(get_store().get_statistics().log_written_bytes / write_count_, 10 * kKiB);
}

TEST_F(SegmentReuseTest, ReplayIgnoresTheOldRecords) {
  for (const CrashMode mode : {CrashMode::Kill, CrashMode::PowerLoss}) {
    ASSERT_NO_FATAL_FAILURE(write_into_reused_file());
    const Sequence committed = get_store().get_replica(kTestPg).committed;
    machine.crash(mode);
    ASSERT_TRUE(restart_store());
    EXPECT_EQ(get_store().get_replica(kTestPg).get_end(), committed);
    EXPECT_FALSE(get_store().get_replica(kTestPg).is_truncated());
    for (const auto& [name, object] : objects_) EXPECT_TRUE(has_object(object)) << name;
  }
}

TEST_F(SegmentReuseTest, ExtractorFindsTheEndOfAnIdleLog) {
  ASSERT_NO_FATAL_FAILURE(write_into_reused_file());
  run_for(2 * options.summary_delay);
  EXPECT_EQ(stop_and_count_gaps(), 0);
  LogExtractor extractor(kTestPg.pool);
  ASSERT_TRUE(extractor.add_log(get_file_system()));
  EXPECT_EQ(extractor.list_keys().size(), kKeyCount);
  for (const auto& [name, object] : objects_) EXPECT_EQ(extractor.read_object(object.key), object);
}

// STORE-50. The commit record is in the batch that carries the put's summary.
TEST_F(SegmentReuseTest, ExtractorFindsTheEndAfterAnUnsyncedCommit) {
  ASSERT_NO_FATAL_FAILURE(write_into_reused_file());
  // A checkpoint syncs the log in some of the rounds.
  for (int round = 0; round < 10; ++round) {
    const Sequence sequence = get_store().get_replica(kTestPg).get_end() + 1;
    get_store().append_entry(kTestPg, make_test_entry(make_test_object("last", sequence, 100)));
    sync_changes();
    get_store().commit_entries(kTestPg, sequence);
    run_for(2 * options.summary_delay);
    EXPECT_EQ(count_gaps(), 0) << "round=" << round;
  }
}

TEST_F(SegmentReuseTest, ExtractorFindsTheEndAfterAnUnsyncedWrite) {
  ASSERT_NO_FATAL_FAILURE(write_into_reused_file());
  run_for(2 * options.summary_delay);
  get_store().insert_copy({PoolId{9}, 0}, make_test_object("copy", 1, 100));
  run_for(2 * options.summary_delay);
  EXPECT_EQ(stop_and_count_gaps(), 0);
}

TEST_F(SegmentReuseTest, ExtractorFindsTheEndAfterAnUnsyncedWriteThatFillsItsSegment) {
  options.checkpoint_interval_bytes = kMiB;
  ASSERT_TRUE(restart_store());
  get_store().insert_copy(kTestPg, make_test_object("copy", 1, options.max_segment_bytes));
  run_for(2 * options.summary_delay);
  EXPECT_EQ(stop_and_count_gaps(), 0);
}

TEST_F(SegmentReuseTest, ExtractorAcceptsAReusedFileWithoutRecords) {
  for (const uint64_t reuse_count = count_reuses(); count_reuses() == reuse_count;) {
    ASSERT_LT(write_count_, 5000);
    overwrite_object();
    run_for(2 * options.summary_delay);
  }
  EXPECT_EQ(stop_and_count_gaps(), 0);
}

TEST_F(SegmentReuseTest, ExtractorReportsDestroyedBatchesAtTheEnd) {
  ASSERT_NO_FATAL_FAILURE(write_into_reused_file());
  // The list of segments, which each removal saves, must not show the loss.
  for (int index = 0; index < 2; ++index) {
    overwrite_object();
    run_for(2 * options.summary_delay);
  }
  const auto file = disk.find_file(find_last_segment_name());
  const uint64_t start =
      round_down_to_sector(file->get_contents().find(get_last_object().data.view()));
  ASSERT_TRUE(file->write(start, std::string(file->get_contents().size() - start, 'x')));
  EXPECT_EQ(stop_and_count_gaps(), 1);
}

TEST_F(SegmentReuseTest, SlowReadKeepsItsFileFromReuse) {
  const StoredObject object = put_object("slow", 4 * kKiB);
  sync_changes();
  const SimulatedDiskOptions disk_options = std::exchange(
      disk.get_options(), {.min_latency = 1min, .max_latency = 1min, .cached_read_probability = 0});
  std::optional<Result<StoredObject>> result;
  get_store().read_object(kTestPg, object.key, {},
                          [&](Result<StoredObject> read) { result = std::move(read); });
  disk.get_options() = disk_options;
  delete_object("slow");
  for (int count = 0; count < 10 * kKeyCount; ++count) overwrite_object();
  ASSERT_FALSE(result);
  ASSERT_TRUE(run_until([&] { return result.has_value(); }, 2min));
  EXPECT_EQ(*result, object);
}

TEST_F(SegmentReuseTest, CrashDuringReuseLosesNothing) {
  for (uint64_t operation_count = 0; operation_count < 40; ++operation_count) {
    ASSERT_NO_FATAL_FAILURE(write_until_spare_remains());
    machine.get_process().crash_after_disk_operations(
        operation_count, operation_count % 3 == 0 ? CrashMode::Kill : CrashMode::PowerLoss);
    while (machine.is_running()) {
      get_store().insert_copy({PoolId{9}, 0}, make_test_object("filler", ++write_count_, 8 * kKiB));
      run_for(10ms);
    }
    ASSERT_TRUE(restart_store());
    EXPECT_FALSE(get_store().get_replica(kTestPg).is_truncated());
    for (const auto& [name, object] : objects_) ASSERT_TRUE(has_object(object)) << name;
  }
}

TEST_F(SegmentReuseTest, RemovesSparesWhenTheDiskFills) {
  ASSERT_NO_FATAL_FAILURE(write_until_spare_remains());
  disk.get_options().capacity_bytes =
      disk.get_space().capacity_bytes - disk.get_space().available_bytes;
  run_task([](Store& store) -> Task<bool> {
    co_await store.check_files();
    co_return true;
  }(get_store()));
  run_for(5s);
  EXPECT_EQ(count_spare_bytes(), 0);
}

TEST_F(SegmentReuseTest, RestartTakesASpareForAnUnusedSegment) {
  ASSERT_NO_FATAL_FAILURE(write_until_spare_remains());
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(count_spare_bytes(), 0);
  for (const auto& [name, object] : objects_) EXPECT_TRUE(has_object(object)) << name;
}

class SegmentReuseBeforeFinalizeTest : public SegmentReuseTest {
 protected:
  SegmentReuseBeforeFinalizeTest() { feature_level = kRelease05FeatureLevel - 1; }
};

TEST_F(SegmentReuseBeforeFinalizeTest, ReusesNoFile) {
  const uint64_t reuse_count = count_reuses();
  for (int count = 0; count < 10 * kKeyCount; ++count) overwrite_object();
  EXPECT_GT(get_store().get_statistics().compacted_segment_count, 10);
  EXPECT_EQ(count_reuses(), reuse_count);
  EXPECT_EQ(stop_and_count_gaps(), 0);
}

TEST(SpareFileTest, FileWithAnotherLinkIsRemovedInsteadOfRenamed) {
  const TemporaryDirectory directory;
  EventLoop loop;
  const auto file_system = open_posix_file_system(loop, directory.get_path(), {}).value();
  for (const SegmentNumber number : {1, 2}) {
    ASSERT_TRUE(replace_file(*file_system, get_segment_file_name(number), "records"));
  }
  std::filesystem::create_hard_link(directory.get_path() / get_segment_file_name(1),
                                    directory.get_path() / "backup");
  EXPECT_EQ(rename_spare_file(*file_system, 1, 11), false);
  EXPECT_EQ(rename_spare_file(*file_system, 2, 12), true);
  EXPECT_EQ(rename_spare_file(*file_system, 3, 13), false);
  EXPECT_THAT(file_system->list_files().value(),
              testing::ElementsAre("backup", get_segment_file_name(12)));
}

}  // namespace
}  // namespace reckon
