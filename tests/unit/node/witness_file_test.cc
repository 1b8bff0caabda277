#include "node/witness_file.h"

#include <gtest/gtest.h>

#include "common/checksummed_record.h"
#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

WitnessFile& start_witness(SimulatedMachine& machine) {
  SimulatedProcess& process = machine.start_process();
  auto& witness = process.create_object<WitnessFile>(process, 2s);
  EXPECT_TRUE(witness.load_state(process.get_file_system()));
  return witness;
}

Task<void> sync_rising_stamps(WitnessFile* witness, uint64_t* synced_index) {
  while (witness->admit_stamp({.index = *synced_index + 1})) {
    co_await witness->sync_state();
    ++*synced_index;
  }
}

TEST(WitnessFile, KeepsEverySyncedStampThroughPowerLosses) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("node");
  uint64_t synced_index = 0;
  for (int round = 0; round < 1000; ++round) {
    WitnessFile& witness = start_witness(machine);
    ASSERT_GE(witness.get_state().highest_commit.index, synced_index);
    machine.get_process().create_object<TaskScope>().spawn(
        sync_rising_stamps(&witness, &synced_index));
    machine.get_disk().get_options().sync_failure_probability = round % 2 * 0.5;
    simulation.run_for(round % 20 * 200us);
    machine.get_disk().get_options() = {};
    machine.crash(round % 3 == 0 ? CrashMode::Kill : CrashMode::PowerLoss);
  }
  EXPECT_GT(synced_index, 200);
}

TEST(WitnessFile, StartsOnAFullDiskAndWaitsForFreeSpace) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("node");
  machine.get_disk().get_options().capacity_bytes = 0;
  WitnessFile& witness = start_witness(machine);
  ASSERT_TRUE(witness.admit_stamp({.index = 7}));
  simulation.run_for(5s);
  ASSERT_TRUE(machine.is_running());
  EXPECT_EQ(witness.get_durable_state().highest_commit.index, 0);

  machine.get_disk().get_options() = {};
  simulation.run_for(2s);
  machine.crash(CrashMode::PowerLoss);
  EXPECT_EQ(start_witness(machine).get_state().highest_commit.index, 7);
}

TEST(WitnessFile, WaitForFreeSpaceIsNoWriteLatency) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("node");
  machine.get_disk().get_options().capacity_bytes = 0;
  WitnessFile& witness = start_witness(machine);
  ASSERT_TRUE(witness.admit_stamp({.index = 7}));
  simulation.run_for(10500ms);
  EXPECT_LT(witness.get_write_latency(), 100ms);

  machine.get_disk().get_options() = {};
  simulation.run_for(2s);
  ASSERT_EQ(witness.get_durable_state().highest_commit.index, 7);
  EXPECT_LT(witness.get_write_latency(), 100ms);
}

TEST(WitnessFile, WritesAnUnawaitedStampAfterTheDelay) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("node");
  ASSERT_TRUE(start_witness(machine).admit_stamp({.ballot = {.generation = 2}, .index = 7}));
  simulation.run_for(3s);
  machine.crash(CrashMode::PowerLoss);

  WitnessFile& witness = start_witness(machine);
  EXPECT_EQ(witness.get_state().highest_commit.index, 7);
  EXPECT_FALSE(witness.admit_stamp({.ballot = {.generation = 1}, .index = 8}));
}

TEST(WitnessFile, UsesTheOtherSlotWhenOneIsCorrupt) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("node");
  WitnessFile& witness = start_witness(machine);
  for (const uint64_t index : {1, 2}) {
    ASSERT_TRUE(witness.admit_stamp({.index = index}));
    simulation.run_for(3s);
  }
  machine.crash();
  machine.get_disk().corrupt_byte("witness", 5);
  EXPECT_EQ(start_witness(machine).get_state().highest_commit.index, 1);
}

TEST(WitnessFile, RewritesAnUnreadableSlot) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("node");
  ASSERT_TRUE(start_witness(machine).admit_stamp({.index = 1}));
  for (const uint64_t index : {1, 2}) {
    simulation.run_for(3s);
    machine.crash();
    machine.get_disk().find_file("witness")->make_sector_unreadable((index - 1) *
                                                                    File::kSectorSize);
    WitnessFile& witness = start_witness(machine);
    EXPECT_EQ(witness.get_state().highest_commit.index, index);
    ASSERT_TRUE(witness.admit_stamp({.index = index + 1}));
  }
}

TEST(WitnessFile, RefusesAnotherFormatVersion) {
  const Bytes record = make_checksummed_record(3, "new");
  Simulation simulation;
  SimulatedProcess& process = simulation.add_machine("node").start_process();
  ASSERT_TRUE(replace_file(process.get_file_system(), "witness", record.view()));
  const Result<void> loaded = WitnessFile(process, 2s).load_state(process.get_file_system());
  ASSERT_FALSE(loaded);
  EXPECT_EQ(loaded.error().message,
            "file witness has format version 3, but this release reads at most version 2");
}

}  // namespace
}  // namespace reckon
