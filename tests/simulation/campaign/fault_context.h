#pragma once

#include <absl/container/btree_set.h>

#include "simulation/campaign/fault_budget.h"
#include "simulation/campaign/supervisor.h"
#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {

// What the faults of one run share.
struct FaultContext {
  FaultContext(CheckedCluster& target, Duration duration);

  Task<void> sleep_for(Duration duration);
  // Sleeps for a random time, from far below to well above the protocol's timeouts.
  Task<void> sleep_for_fault_duration();
  // Completes directly after the next frame, of a random type, is sent between two servers, and
  // returns one of them. Returns a random server if no such frame is sent soon.
  Task<SimulatedServer*> wait_for_protocol_step();

  // Keeps `server` from restarting for a fault duration.
  Task<void> keep_stopped(SimulatedServer* server);

  // Returns the first pg of the first pool, or its last descendant, which each split moves.
  PgId get_target_pg() const;
  // Returns the holders of that pg.
  std::vector<SimulatedNode*> list_target_holders();
  // Prefers those, so that successive faults strike the same data.
  SimulatedNode& draw_node();
  // Prefers the leader.
  SimulatedMonitor& draw_monitor();
  SimulatedServer& draw_server();
  // Returns the nodes and monitors of the zone of draw_node(), or without zones its rack.
  std::vector<SimulatedServer*> draw_zone_servers();
  SimulatedMachine& draw_machine();
  CrashMode draw_crash_mode() {
    return random.draw_element({CrashMode::Kill, CrashMode::PowerLoss});
  }
  // Each type that has been sent so far is equally likely, however rare it is.
  MessageType draw_message_type() { return random.draw_element(message_types); }

  SimulatedCluster& cluster;
  History& history;
  SimulatedNetwork& network;
  SeededRandom& random;
  FaultBudget budget;
  Supervisor supervisor;
  // No fault begins after this time.
  Duration end_time;
  Duration max_fault_duration;
  // Held frames of this type are not released.
  std::optional<MessageType> retained_type;
  absl::btree_set<MessageType> message_types;
  std::multimap<MessageType, std::function<void(SimulatedServer*)>> step_waiters;
  // The processes that have begun a handover.
  absl::flat_hash_set<const SimulatedProcess*> stopping_processes;
  // If it is below that of the first pool, the temporary pool is deleted before the final checks.
  uint32_t temporary_replica_count = cluster.get_options().pool.replica_count;
  bool has_created_pool = false;
  bool is_cycling_pool = false;
  bool has_replaced_monitor = false;
  bool has_resized_monitors = false;
  bool has_drawn_rebuild = false;
  // For each key whose last change was acknowledged, whether it must exist.
  std::map<std::string, bool> acknowledged_keys;
  std::string last_admin_error;
  LifetimeGuard guard;
  // The faults in progress.
  TaskScope tasks;
  // These continue until the end of the run.
  TaskScope background_tasks;
};

struct Fault {
  std::string_view name;
  // Injects the fault, and completes after it has undone it.
  Task<void> (*inject)(FaultContext& context);
};

std::vector<Fault> list_process_faults();
std::vector<Fault> list_network_faults();
std::vector<Fault> list_disk_faults();
std::vector<Fault> list_index_faults();
std::vector<Fault> list_admin_operations();
std::vector<Fault> list_key_changes();
std::vector<Fault> list_pool_changes();
std::vector<Fault> list_monitor_changes();

// These two also serve as parts of the deployment faults.
Task<void> replace_monitor(FaultContext& context);
Task<void> cycle_pool(FaultContext& context);
// Adds the faults of `--deployment-faults` to those of a run, before any has been injected.
void add_deployment_faults(FaultContext& context, std::vector<Fault>& faults);
// Takes a snapshot of the node's disk now, and restores it after `delay` if the budget allows.
Task<void> roll_back_node(FaultContext& context, SimulatedNode& node, Duration delay);
// As add_deployment_faults(), for a run with a coded pool.
void add_coding_faults(FaultContext& context, std::vector<Fault>& faults);

// As add_deployment_faults(), for a run in which the pools split. Also starts the splits.
void add_split_faults(FaultContext& context, std::vector<Fault>& faults);
// Asks the monitors to double the pgs of the pool once or twice, up to a limit. Returns whether
// they accepted.
Task<bool> request_split(SimulatedCluster& cluster, std::string pool_name);

// Aborts if a change in `context.acknowledged_keys` is lost. All faults must have ended.
void check_acknowledged_keys(FaultContext& context);

}  // namespace reckon::simulation
