#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "simulation/runtime/simulated_inode.h"

namespace reckon {

// File contents by name.
using DiskSnapshot = std::map<std::string, std::string>;

// May be changed at any time.
struct SimulatedDiskOptions {
  // Of asynchronous operations and background work.
  Duration min_latency = 100us;
  Duration max_latency = 1ms;
  // If set, returns how long a durable write waits for a shared device before that latency.
  std::function<Duration()> enqueue_sync;
  // The same for a device that takes time for each byte. The syncs of background work use it too.
  std::function<Duration(uint64_t size_bytes)> enqueue_transfer;
  // If set, a durable write also waits for its size divided by this.
  std::optional<uint64_t> write_bytes_per_second;
  uint64_t capacity_bytes = 64 * kGiB;
  // A cached read completes inside File::read_async().
  double cached_read_probability = 0.5;
  // See SimulatedInode::fail_sync().
  double sync_failure_probability = 0;
  // Every read and change fails, and nothing is damaged.
  bool is_offline = false;
  // The probability that a power loss or failed sync loses an unsynced sector or directory
  // operation. If unset, each of them draws its own.
  std::optional<double> unsynced_loss_probability;
  // The probability that a power loss tears such a sector instead of reverting it.
  double tear_probability = 0.5;
};

// The data directory of one machine. Processes reach it through SimulatedFileSystem.
class SimulatedDisk {
 public:
  explicit SimulatedDisk(SeededRandom& random) : random_(random) {}

  SimulatedDiskOptions& get_options() { return options_; }
  Duration draw_latency();
  // Passes a blocking sync to `enqueue_transfer`. take_blocking_delay() returns the sum of the
  // delays since its last call.
  void record_blocking_sync(uint64_t size_bytes) {
    if (options_.enqueue_transfer) blocking_delay_ += options_.enqueue_transfer(size_bytes);
  }
  Duration take_blocking_delay() { return std::exchange(blocking_delay_, {}); }
  double draw_loss_probability();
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
  void evict_clean_sectors();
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
  Duration blocking_delay_{};
  Directory directory_;
  Directory durable_directory_;
  std::vector<DirectoryChange> unsynced_changes_;
};

}  // namespace reckon
