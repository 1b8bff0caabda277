#include "simulation/cluster/simulated_server.h"

namespace reckon::simulation {

void SimulatedServer::restore_disk(DiskSnapshot snapshot) {
  crash();
  get_disk().restore_snapshot(std::move(snapshot));
  is_damaged_ = true;
}

void SimulatedServer::corrupt_disk(const std::string& file_name, uint64_t offset) {
  get_disk().corrupt_byte(file_name, offset);
  is_damaged_ = true;
}

void SimulatedServer::make_sector_unreadable(const std::string& file_name, uint64_t offset) {
  get_disk().find_file(file_name)->make_sector_unreadable(offset);
  is_damaged_ = true;
}

SimulatedProcess& SimulatedMonitor::start_offline_process() {
  monitor_ = nullptr;
  return get_machine().start_process(options_.monitor_key);
}

void SimulatedMonitor::start() {
  SimulatedProcess& process = start_offline_process();
  auto monitor =
      Monitor::start(options_, process, process.get_transport(), process.get_file_system());
  if (!monitor) return process.stop_with_error(monitor.error());
  monitor_ = &process.adopt_object(std::move(*monitor));
}

bool SimulatedMonitor::is_voting() const {
  return get_monitor() && monitor_->get_paxos_status().role != paxos::ReplicaRole::Learner;
}

void SimulatedNode::start() {
  SimulatedProcess& process = get_machine().start_process(make_test_key(Role::Node));
  node_ = nullptr;
  auto store = open_store(process, process.get_file_system(), store_options_);
  if (!store) return process.stop_with_error(store.error());
  store_ = &process.adopt_object(std::move(*store));
  auto& shards =
      process.create_object<ObservedShardStore>(store_->get_shards(), *this, shard_observer_);
  faulty_store_ = &process.create_object<FaultyIndexStore>(*store_, shards);
  if (shard_observer_) shard_observer_->record_start(*this);
  NodeOptions options = options_;
  if (!options.monotonic_clock_id.empty()) {
    options.monotonic_clock_id += fmt::format(", reboot {}", get_machine().get_reboot_count());
  }
  node_ = &process.create_object<StorageNode>(options, process, process.get_transport(),
                                              process.get_file_system(), *faulty_store_);
  if (const Result<void> result = node_->start(); !result) process.stop_with_error(result.error());
}

bool SimulatedNode::is_running_as(const Member& member) const {
  const MapPointer map = get_map();
  return map && map->get_liveness(get_id()).boot_id == member.boot_id &&
         store_->get_store_id() == member.store_id;
}

}  // namespace reckon::simulation
