#pragma once

#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {

// Clients that issue random operations on a few contended keys. The seed decides the number of
// clients and keys, the operation mix, the sizes and the rate.
class Workload {
 public:
  // The clients issue on the order of a thousand operations in `duration`.
  Workload(CheckedCluster& cluster, Duration duration);

  bool is_finished() const { return tasks_.get_task_count() == 0; }

  // Admin operations create and delete this pool while the clients use it.
  static constexpr const char* kTemporaryPoolName = "temporary";

 private:
  enum class Action : uint8_t {
    Put,
    PutIfAbsent,
    PutIfVersion,
    Remove,
    RemoveIfVersion,
    Get,
    GetRange,
    Stat,
    List
  };

  Task<void> run_session(SimulatedClient* client, Duration mean_interval);
  Task<void> run_action(SimulatedClient& client, Action action, ObjectName name);
  void probe_replicas(const ObjectName& name);
  ObjectName draw_name();
  size_t draw_size();
  ListOptions draw_list_options(Duration timeout);

  CheckedCluster& cluster_;
  SeededRandom& random_;
  Duration end_time_;
  uint64_t key_count_;
  double large_object_probability_;
  const double disconnect_probability_;
  // Each action appears in proportion to its probability.
  std::vector<Action> actions_;
  // Reaches every node despite partitions, and never updates its map.
  SimulatedProcess& probe_process_;
  MapPointer probe_map_;
  std::map<PgId, ActivationId> probed_activations_;
  TaskScope tasks_;
};

}  // namespace reckon::simulation
