#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "runtime/file_system.h"
#include "simulation/runtime/seeded_random.h"

namespace reckon {

// The contents of one file in the page cache, and what a power loss may revert them to.
class SimulatedInode {
 public:
  static constexpr size_t kSectorSize = 512;

  explicit SimulatedInode(std::string durable_contents = {})
      : contents_(std::move(durable_contents)), durable_size_(contents_.size()) {}

  const std::string& get_contents() const { return contents_; }

  void write(uint64_t offset, std::string_view data);
  void resize(uint64_t size);
  // Makes the file size and the sectors that overlap the range durable.
  void sync_range(uint64_t offset, uint64_t size);
  // Reverts the size and each unsynced sector with probability `loss_probability`.
  void lose_unsynced_writes(SeededRandom& random, double loss_probability);
  void corrupt_byte(uint64_t offset) { contents_.at(offset) ^= 0x10; }

 private:
  void save_sectors(uint64_t begin_offset, uint64_t end_offset);

  std::string contents_;
  uint64_t durable_size_;
  // The durable contents of each changed sector, by offset.
  std::map<uint64_t, std::array<char, kSectorSize>> durable_sectors_;
};

// File contents by name.
using DiskSnapshot = std::map<std::string, std::string>;

// May be changed at any time.
struct SimulatedDiskOptions {
  // Of asynchronous operations and background work.
  Duration min_latency = 100us;
  Duration max_latency = 1ms;
  uint64_t capacity_bytes = 64 * kGiB;
  // A cached read completes inside File::read_async().
  double cached_read_probability = 0.5;
  // A failed sync also loses unsynced writes to its file.
  double sync_failure_probability = 0;
  // The probability that a power loss reverts an unsynced sector or directory operation. If unset,
  // each power loss draws its own.
  std::optional<double> unsynced_loss_probability;
};

// The data directory of one machine. Processes reach it through SimulatedFileSystem.
class SimulatedDisk {
 public:
  explicit SimulatedDisk(SeededRandom& random) : random_(random) {}

  SimulatedDiskOptions& get_options() { return options_; }
  Duration draw_latency();
  uint64_t get_used_bytes() const;
  DiskSpace get_space() const;

  // Returns null if there is no file `name`.
  std::shared_ptr<SimulatedInode> find_file(const std::string& name) const;
  std::vector<std::string> list_files() const;
  // Atomically removes the entry `old_name` and links `inode` as `new_name`. Either may be empty.
  void change_directory(std::string old_name, std::string new_name,
                        std::shared_ptr<SimulatedInode> inode);
  void sync_directory();

  void lose_unsynced_writes();
  // Inverts one bit of the existing file `name`.
  void corrupt_byte(const std::string& name, uint64_t offset);

  // Returns what a process would read now, unsynced writes included.
  DiskSnapshot take_snapshot() const;
  // Returns what a power loss would leave if it reverted every unsynced write.
  DiskSnapshot take_durable_snapshot() const;
  // These two require that no process is running on the machine.
  void restore_snapshot(DiskSnapshot snapshot);
  void wipe() { restore_snapshot({}); }

 private:
  using Directory = std::map<std::string, std::shared_ptr<SimulatedInode>>;

  struct DirectoryChange {
    std::string old_name;
    std::string new_name;
    std::shared_ptr<SimulatedInode> inode;

    void apply_to(Directory& directory) const;
  };

  SeededRandom& random_;
  SimulatedDiskOptions options_;
  Directory directory_;
  Directory durable_directory_;
  std::vector<DirectoryChange> unsynced_changes_;
};

}  // namespace reckon
