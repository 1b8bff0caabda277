#pragma once

#include "simulation/runtime/simulated_disk.h"

namespace reckon {

class SimulatedProcess;

// One process's access to its machine's disk. After the process stops, every change fails.
class SimulatedFileSystem final : public FileSystem {
 public:
  SimulatedFileSystem(SimulatedProcess& process, SimulatedDisk& disk, SeededRandom& random)
      : process_(process), disk_(disk), random_(random) {}

  Result<std::shared_ptr<File>> open_file(const std::string& name, OpenMode mode) override;
  Result<std::vector<std::string>> list_files() override { return disk_.list_files(); }
  Result<void> rename_file(const std::string& old_name, const std::string& new_name) override;
  Result<void> remove_file(const std::string& name) override { return rename_file(name, ""); }
  Result<void> sync_directory() override;
  Result<DiskSpace> get_space() override { return disk_.get_space(); }

 private:
  class OpenFile;

  SimulatedProcess& process_;
  SimulatedDisk& disk_;
  SeededRandom& random_;
};

}  // namespace reckon
