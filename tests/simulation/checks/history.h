#pragma once

#include "simulation/checks/linearizability.h"
#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

struct ObjectName {
  std::string key;
  std::string pool = "default";

  friend auto operator<=>(const ObjectName&, const ObjectName&) = default;
};

// Starts client operations, verifies the content that they return, and records them for the check
// of P4. Each put writes a new value, whose id is the object's tag.
class History {
 public:
  explicit History(const EventQueue& events) : events_(events) {}

  Future<Result<Version>> put_object(SimulatedClient& client, const ObjectName& name,
                                     size_t size_bytes = 100, PutOptions options = {});
  Future<Result<Version>> remove_object(SimulatedClient& client, const ObjectName& name,
                                        const RemoveOptions& options = {});
  Future<Result<Object>> get_object(SimulatedClient& client, const ObjectName& name,
                                    const GetOptions& options = {});
  Future<Result<ObjectStat>> stat_object(SimulatedClient& client, const ObjectName& name,
                                         const StatOptions& options = {});
  // Sends one request to `node`, as a client would whose map is frozen at `map`.
  Future<Result<ObjectStat>> stat_object_at_node(SimulatedProcess& sender, const ClusterMap& map,
                                                 const SimulatedNode& node, const ObjectName& name);
  // Counts as one read of each key that the page covers.
  Future<Result<ListPage>> list_objects(SimulatedClient& client, const std::string& pool,
                                        const ListOptions& options = {});

  // These repeat one request until its result is known. A deletion clears each key of the pool or,
  // without `deletes_objects`, counts as a read that finds it absent.
  Task<Result<PoolInfo>> create_pool(SimulatedCluster& cluster, CreatePoolRequest request);
  Task<Result<Epoch>> delete_pool(SimulatedCluster& cluster, PoolInfo pool, bool deletes_objects);

  // Records that a rebuild has now undone the deletions of pools after `epoch`, which no disk had.
  void record_lost_epochs(Epoch epoch);

  std::vector<ObjectName> list_names() const;
  size_t count_operations(Outcome outcome) const;
  // Aborts, and prints the key's operations, unless each key's history is linearizable.
  void check_operations() const;

 private:
  // Returns the history of a key, or those before and after the loss of its pool's deletion.
  std::vector<std::vector<Operation>> list_key_histories(const ObjectName& name) const;
  Operation& begin_operation(const ObjectName& name, Operation operation);
  Callback<Result<Version>> begin_mutation(const ObjectName& name, const Operation& operation,
                                           const Future<Result<Version>>& result);
  Result<ObjectStat> finish_stat(const ObjectName& name, Operation& read, Result<ObjectStat> stat);
  template <typename T>
  void finish_operation(const ObjectName& name, Operation& operation, const Result<T>& result);
  void record_stat(Operation& read, const ObjectStat& stat) const;
  void record_page(const std::string& pool, const ListOptions& options, const ListPage& page,
                   Duration start_time);
  // Checks the result PoolNotFound of an operation that ends now.
  void check_pool_absence(const std::string& pool, Duration start_time) const;

  const EventQueue& events_;
  // By pool name. Each applies to every key of the pool.
  std::multimap<std::string, Operation> pool_deletions_;
  // By the start time of the deletion.
  std::map<Duration, Epoch> deletion_epochs_;
  Epoch last_kept_epoch_ = kMaxEpoch;
  Duration rebuild_time_{};
  // For each pool that is certain to exist, the time since which it has been.
  std::map<std::string, Duration> existence_times_;
  std::map<ObjectName, std::deque<Operation>> operations_;
  // By value id, from 1.
  std::vector<Bytes> values_{1};
};

}  // namespace reckon::simulation
