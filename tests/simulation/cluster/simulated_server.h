#pragma once

#include "monitor/monitor.h"
#include "node/storage_node.h"
#include "simulation/cluster/faulty_index_store.h"
#include "simulation/cluster/observed_shard_store.h"
#include "simulation/runtime/simulation.h"
#include "store/open_store.h"

namespace reckon::simulation {

// A monitor or a storage node on its own machine, across restarts.
class SimulatedServer {
 public:
  explicit SimulatedServer(SimulatedMachine& machine) : machine_(machine) {}
  virtual ~SimulatedServer() = default;

  SimulatedMachine& get_machine() const { return machine_; }
  const std::string& get_name() const { return machine_.get_name(); }
  SimulatedProcess& get_process() const { return machine_.get_process(); }
  SimulatedDisk& get_disk() const { return machine_.get_disk(); }
  bool is_running() const { return machine_.is_running(); }

  // Starts a process. If start-up fails, the process stops with the error.
  virtual void start() = 0;
  void crash(CrashMode mode = CrashMode::Kill) { machine_.crash(mode); }
  // Null unless a process is running and has a map.
  virtual MapPointer get_map() const = 0;
  virtual ServerId get_server_id() const = 0;
  Destination get_destination() const { return {get_server_id(), machine_.get_address()}; }

  // These mark the disk as damaged, which exempts it from the durability check. The first two also
  // kill the process.
  void restore_disk(DiskSnapshot snapshot);
  void wipe_disk() { restore_disk({}); }
  void corrupt_disk(const std::string& file_name, uint64_t offset);
  void make_sector_unreadable(const std::string& file_name, uint64_t offset);
  bool is_damaged() const { return is_damaged_; }
  void clear_damage() { is_damaged_ = false; }

 private:
  SimulatedMachine& machine_;
  bool is_damaged_ = false;
};

class SimulatedMonitor final : public SimulatedServer {
 public:
  SimulatedMonitor(SimulatedMachine& machine, MonitorOptions options)
      : SimulatedServer(machine), options_(std::move(options)) {}

  void start() override;
  MapPointer get_map() const override { return get_monitor() ? monitor_->get_map() : nullptr; }
  ServerId get_server_id() const override { return options_.id; }

  // Changes apply at the next start.
  MonitorOptions& get_options() { return options_; }
  // Null unless a process is running.
  Monitor* get_monitor() const { return is_running() ? monitor_ : nullptr; }
  bool is_voting() const;
  // Starts a process that has the key and the directory, but runs no monitor.
  SimulatedProcess& start_offline_process();

 private:
  MonitorOptions options_;
  Monitor* monitor_ = nullptr;
};

class SimulatedNode final : public SimulatedServer {
 public:
  SimulatedNode(SimulatedMachine& machine, NodeOptions options, StoreOptions store_options,
                ShardObserver* shard_observer = nullptr)
      : SimulatedServer(machine),
        options_(std::move(options)),
        store_options_(std::move(store_options)),
        shard_observer_(shard_observer) {}

  void start() override;
  MapPointer get_map() const override { return get_storage_node() ? node_->get_map() : nullptr; }
  ServerId get_server_id() const override { return options_.node_id; }

  NodeId get_id() const { return options_.node_id; }
  // Changes apply at the next start.
  NodeOptions& get_options() { return options_; }
  StoreOptions& get_store_options() { return store_options_; }
  // These return null unless a process is running.
  StorageNode* get_storage_node() const { return is_running() ? node_ : nullptr; }
  Store* get_store() const { return is_running() ? store_ : nullptr; }
  // What the node uses. Its faults end with the process, and do not show in get_store().
  FaultyIndexStore* get_faulty_store() const { return is_running() ? faulty_store_ : nullptr; }
  // Returns whether the running process is the one that `member` names.
  bool is_running_as(const Member& member) const;

 private:
  NodeOptions options_;
  StoreOptions store_options_;
  ShardObserver* shard_observer_;
  Store* store_ = nullptr;
  FaultyIndexStore* faulty_store_ = nullptr;
  StorageNode* node_ = nullptr;
};

}  // namespace reckon::simulation
