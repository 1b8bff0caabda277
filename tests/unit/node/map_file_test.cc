#include "node/map_file.h"

#include <gtest/gtest.h>

#include "map/map_editor.h"
#include "map/map_update.h"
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

class SavedMaps : public testing::Test {
 protected:
  SavedMaps() {
    MapEditor editor(ClusterId{1});
    EXPECT_TRUE(editor.create_pool({.name = "default", .pg_count = 1}));
    map = editor.build_map();
    restart_process(CrashMode::Kill);
  }

  // Returns the epoch of the saved map, or 0.
  Epoch restart_process(CrashMode mode) {
    machine.crash(mode);
    SimulatedProcess& process = machine.start_process();
    file = &process.create_object<MapFile>(process, process.get_file_system());
    const MapPointer saved_map = apply_map_update(nullptr, file->load_map().value()).value();
    return saved_map ? saved_map->get_epoch() : Epoch{};
  }

  // Returns the names of the files whose durable contents have changed.
  std::vector<std::string> add_node_and_save() {
    MapEditor editor(map);
    const NodeId id{static_cast<uint32_t>(map->get_nodes().size())};
    const std::string host = fmt::format("host{}", id) + std::string(100, 'x');
    EXPECT_TRUE(
        editor.set_node({id, host + ":1", "rack", host, kUnitWeight, StoreId{id.value + 1}}));
    map = editor.build_map();
    DiskSnapshot previous_files = disk.take_durable_snapshot();
    file->save_map(map);
    simulation.run_for(100ms);
    std::vector<std::string> names;
    for (const auto& [name, contents] : disk.take_durable_snapshot()) {
      // Preallocation only appends zeros.
      previous_files[name].resize(contents.size());
      if (contents != previous_files[name]) names.push_back(name);
    }
    return names;
  }

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("node");
  SimulatedDisk& disk = machine.get_disk();
  MapFile* file = nullptr;
  MapPointer map;
};

TEST_F(SavedMaps, TornOverwriteLeavesThePreviousMap) {
  add_node_and_save();
  for (size_t round = 0; round < 100; ++round) {
    SCOPED_TRACE(round);
    for (size_t count = 0; count < round % 3; ++count) add_node_and_save();
    if (round % 2 == 0) ASSERT_EQ(restart_process(CrashMode::PowerLoss), map->get_epoch());
    const Epoch previous_epoch = map->get_epoch();
    const auto previous_inode = disk.find_file("cluster-map");
    const std::vector<std::string> names = add_node_and_save();
    ASSERT_EQ(names.size(), 1);
    // A replacement is atomic.
    if (disk.find_file("cluster-map") != previous_inode) continue;
    disk.corrupt_byte(names[0], 0);
    ASSERT_EQ(restart_process(CrashMode::PowerLoss), previous_epoch);
    add_node_and_save();
  }
}

TEST_F(SavedMaps, NeedsANewFileOnlyWhenTheMapHasDoubled) {
  size_t file_count = 0;
  for (size_t count = 0; count < 200; ++count) {
    const auto previous_inode = disk.find_file("cluster-map");
    add_node_and_save();
    file_count += disk.find_file("cluster-map") != previous_inode;
  }
  EXPECT_LE(file_count, 4);
  EXPECT_EQ(restart_process(CrashMode::PowerLoss), map->get_epoch());
}

}  // namespace
}  // namespace reckon
