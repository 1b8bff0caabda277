#include <gmock/gmock.h>

#include <set>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

constexpr size_t kSectorSize = SimulatedInode::kSectorSize;

class SimulatedDiskTest : public testing::Test {
 protected:
  FileSystem& restart_with(DiskSnapshot snapshot) {
    machine_.crash();
    disk_.restore_snapshot(std::move(snapshot));
    return machine_.start_process().get_file_system();
  }

  std::shared_ptr<File> open_with_contents(std::string contents) {
    return restart_with({{"file", std::move(contents)}})
        .open_file("file", OpenMode::Existing)
        .value();
  }

  Simulation simulation_;
  SimulatedMachine& machine_ = simulation_.add_machine("machine");
  SimulatedDisk& disk_ = machine_.get_disk();
};

TEST_F(SimulatedDiskTest, PowerLossRevertsUnsyncedWriteBySector) {
  disk_.get_options().tear_probability = 0;
  std::set<std::string> outcomes;
  for (int trial = 0; trial < 200; ++trial) {
    const auto file = open_with_contents(std::string(2 * kSectorSize, 'a'));
    ASSERT_TRUE(file->write(0, std::string(2 * kSectorSize, 'b')));
    machine_.crash(CrashMode::PowerLoss);
    const std::string contents = disk_.take_snapshot().at("file");
    outcomes.insert({contents.front(), contents.back()});
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("aa", "ab", "ba", "bb"));
}

TEST_F(SimulatedDiskTest, TornWriteDamagesSyncedBytesOfItsOwnSectorOnly) {
  std::set<std::string> outcomes;
  for (int trial = 0; trial < 200; ++trial) {
    const auto file = open_with_contents(std::string(2 * kSectorSize, 'a'));
    ASSERT_TRUE(file->write(kSectorSize - 1, "b"));
    machine_.crash(CrashMode::PowerLoss);
    const Result<Bytes> first_byte = file->read(0, 1);
    outcomes.insert(!first_byte ? "unreadable" : first_byte->view() == "a" ? "intact" : "corrupt");
    ASSERT_EQ(file->read(kSectorSize, kSectorSize)->view(), std::string(kSectorSize, 'a'));
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("corrupt", "intact", "unreadable"));
}

TEST_F(SimulatedDiskTest, KillKeepsUnsyncedWriteUntilPowerLoss) {
  disk_.get_options().tear_probability = 0;
  disk_.get_options().unsynced_loss_probability = 1;
  ASSERT_TRUE(open_with_contents("old")->write(0, "newer"));
  machine_.crash(CrashMode::Kill);
  EXPECT_EQ(disk_.take_snapshot().at("file"), "newer");
  EXPECT_EQ(disk_.take_durable_snapshot().at("file"), "old");
  machine_.crash(CrashMode::PowerLoss);
  EXPECT_EQ(disk_.take_snapshot().at("file"), "old");
}

TEST_F(SimulatedDiskTest, DurableWriteSyncsOnlyItsOwnSectors) {
  const auto file = open_with_contents(std::string(2 * kSectorSize, 'a'));
  ASSERT_TRUE(file->write(0, "b"));
  const Future<Result<void>> completion;
  file->write_durably_async(kSectorSize, Bytes::copy_from("c"), completion.get_callback());
  ASSERT_TRUE(simulation_.wait_for(completion));
  const std::string contents = disk_.take_durable_snapshot().at("file");
  EXPECT_EQ(contents[0], 'a');
  EXPECT_EQ(contents[kSectorSize], 'c');
}

TEST_F(SimulatedDiskTest, PowerLossRevertsUnsyncedRename) {
  disk_.get_options().unsynced_loss_probability = 1;
  ASSERT_TRUE(restart_with({{"old", ""}}).rename_file("old", "new"));
  machine_.crash(CrashMode::PowerLoss);
  EXPECT_THAT(disk_.list_files(), testing::ElementsAre("old"));
}

TEST_F(SimulatedDiskTest, ReplaceFileIsAtomicAtEveryCrashPoint) {
  std::set<std::string> outcomes;
  for (int trial = 0; trial < 400; ++trial) {
    FileSystem& file_system = restart_with({{"file", "old"}});
    machine_.get_process().crash_after_disk_operations(trial % 8, CrashMode::PowerLoss);
    const bool has_succeeded = replace_file(file_system, "file", "newer").has_value();
    machine_.crash(CrashMode::PowerLoss);
    outcomes.insert((has_succeeded ? "success: " : "failure: ") + disk_.take_snapshot().at("file"));
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("failure: newer", "failure: old", "success: newer"));
}

TEST_F(SimulatedDiskTest, FullDiskRefusesOnlyGrowth) {
  disk_.get_options().capacity_bytes = 4;
  const auto file = open_with_contents("full");
  EXPECT_TRUE(file->write(0, "over"));
  EXPECT_TRUE(has_error_code(file->write(4, "!"), ErrorCode::NoSpace));
  EXPECT_TRUE(has_error_code(file->resize(5), ErrorCode::NoSpace));
}

TEST_F(SimulatedDiskTest, FailedSyncLeavesCachedDataThatNoLaterSyncWrites) {
  disk_.get_options() = {.sync_failure_probability = 1, .unsynced_loss_probability = 1};
  const auto file = open_with_contents("old");
  ASSERT_TRUE(file->write(0, "new"));
  EXPECT_TRUE(has_error_code(file->sync(), ErrorCode::IoError));
  disk_.get_options() = {};
  ASSERT_TRUE(file->sync());
  EXPECT_EQ(file->read(0, 3)->view(), "new");
  EXPECT_EQ(disk_.take_durable_snapshot().at("file"), "old");
  ASSERT_TRUE(file->evict_cached_pages());
  EXPECT_EQ(file->read(0, 3)->view(), "old");
}

TEST_F(SimulatedDiskTest, OnlyAWholeWriteRepairsAnUnreadableSector) {
  const auto file = open_with_contents(std::string(2 * kSectorSize, 'a'));
  disk_.find_file("file")->make_sector_unreadable(kSectorSize);
  EXPECT_TRUE(file->read(0, kSectorSize));
  EXPECT_TRUE(has_error_code(file->read(1, kSectorSize), ErrorCode::IoError));
  EXPECT_FALSE(file->write(kSectorSize, "b"));
  ASSERT_TRUE(file->write(kSectorSize, std::string(kSectorSize, 'b')));
  EXPECT_TRUE(file->read(0, 2 * kSectorSize));
}

}  // namespace
}  // namespace reckon
