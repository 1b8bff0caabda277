#include "node/map_file.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

TEST(MapFile, OverwritesAnUnreadableSectorOfTheSpareFileOnAFullDisk) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("node");
  SimulatedProcess& process = machine.start_process();
  MapFile file(process, process.get_file_system());
  ASSERT_TRUE(file.save_rebuild_number(1));
  machine.get_disk().find_file("cluster-map-spare")->make_sector_unreadable(0);
  machine.get_disk().get_options().capacity_bytes = 0;

  const Result<void> saved = file.save_rebuild_number(2);
  ASSERT_TRUE(saved) << saved.error().message;
  MapFile reloaded_file(process, process.get_file_system());
  ASSERT_TRUE(reloaded_file.load_map());
  EXPECT_EQ(reloaded_file.get_rebuild_number(), 2);
}

}  // namespace
}  // namespace reckon
