#include <gtest/gtest.h>

#include "common/stored_value.h"
#include "paxos/storage.h"
#include "simulation/runtime/simulation.h"

namespace reckon::paxos {
namespace {

// A monitor whose log is far larger than the free space of its disk.
class PaxosFullDiskTest : public testing::Test {
 protected:
  void SetUp() override {
    restart_storage();
    for (int count = 0; count < 50; ++count) ASSERT_TRUE(append_durably());
  }

  void restart_storage() {
    machine_.crash(CrashMode::PowerLoss);
    SimulatedProcess& process = machine_.start_process();
    storage_ = &process.create_object<Storage>(process, process.get_file_system(), kMiB);
    ASSERT_TRUE(storage_->load());
    ASSERT_GE(storage_->get_log().get_last_index(), durable_index_);
  }

  void set_free_bytes(uint64_t byte_count) {
    disk_.get_options().capacity_bytes = disk_.get_used_bytes() + byte_count;
  }

  bool append_durably() {
    storage_->append({.payload = Bytes::from_string(std::string(3000, 'x'))});
    storage_->sync(
        [this, index = storage_->get_log().get_last_index()] { durable_index_ = index; });
    return wait_until_durable(500ms);
  }

  bool wait_until_durable(Duration timeout) {
    const uint64_t index = storage_->get_log().get_last_index();
    return simulation_.run_until([&] { return durable_index_ == index; }, timeout);
  }

  Simulation simulation_;
  SimulatedMachine& machine_ = simulation_.add_machine("monitor");
  SimulatedDisk& disk_ = machine_.get_disk();
  Storage* storage_ = nullptr;
  uint64_t durable_index_ = 0;
};

TEST_F(PaxosFullDiskTest, StartsWithoutRoomToReplaceTheLog) {
  set_free_bytes(64 * kKiB);
  for (int count = 0; count < 5; ++count) {
    restart_storage();
    ASSERT_TRUE(append_durably());
  }
  restart_storage();
}

TEST_F(PaxosFullDiskTest, WriteWaitsForFreeSpace) {
  set_free_bytes(0);
  restart_storage();
  EXPECT_FALSE(append_durably());
  simulation_.run_for(5s);
  ASSERT_TRUE(machine_.is_running());
  set_free_bytes(kMiB);
  ASSERT_TRUE(wait_until_durable(2s));
  restart_storage();
}

TEST_F(PaxosFullDiskTest, LogContinuesWhileASnapshotDoesNotFit) {
  set_free_bytes(64 * kKiB);
  const Bytes state = Bytes::from_string(std::string(100 * kKiB, 's'));
  storage_->save_snapshot(
      50, encode_stored(Snapshot{storage_->get_log().get_position(50), {}, 0, state}));
  for (int count = 0; count < 5; ++count) {
    simulation_.run_for(1s);
    ASSERT_TRUE(append_durably());
  }
  set_free_bytes(kMiB);
  simulation_.run_for(2s);
  restart_storage();
  EXPECT_EQ(storage_->get_snapshot_position().index, 50);
}

TEST_F(PaxosFullDiskTest, AppendDoesNotReviveTheRecordsAfterACorruptOne) {
  disk_.corrupt_byte(kLogFileName, 40 * File::kSectorSize + 100);
  durable_index_ = 40;
  set_free_bytes(0);
  restart_storage();
  ASSERT_TRUE(append_durably());
  restart_storage();
  EXPECT_EQ(storage_->get_log().get_last_index(), 41);
}

}  // namespace
}  // namespace reckon::paxos
