#pragma once

#include "map/feature_level.h"
#include "monitor/monitor_options.h"
#include "paxos/status.h"
#include "protocol/cluster_status.h"
#include "protocol/pg_record.h"
#include "protocol/slot_table.h"
#include "runtime/file_system.h"
#include "runtime/scheduler.h"

namespace reckon {

class Messenger;

// The first state of a cluster. It is the same for every monitor.
struct ClusterSeed {
  ClusterId cluster_id;
  std::vector<MonitorInfo> monitors;
  // At least a monitor key, a node key and an admin key.
  std::vector<AccessKey> access_keys;
  // Only simulations lower it.
  FeatureLevel feature_level = kMaxFeatureLevel;
};

// Writes the state of monitor `id` of a new cluster. Fails with AlreadyExists if the directory has
// state. A monitor that starts on an empty directory never creates a cluster; it recovers from its
// peers. Blocks.
Result<void> create_monitor_state(FileSystem& file_system, MonitorId id, const ClusterSeed& seed);

struct MonitorStatistics {
  bool is_voting = false;
  size_t monitor_count = 0;
  // The rest is set only on the leader.
  size_t quorum_count = 0;
  size_t held_down_node_count = 0;
  bool are_witnesses_confirmed = false;
  // These are at most MonitorOptions::statistics_interval old.
  std::optional<PgSummary> pgs;
  std::optional<bool> is_healthy;
  size_t warning_count = 0;
};

// One monitor process. Not thread-safe.
class Monitor {
 public:
  // Loads the state in `file_system` and listens on `options.listen_address`.
  static Result<std::unique_ptr<Monitor>> start(MonitorOptions options, Scheduler& scheduler,
                                                Transport& transport, FileSystem& file_system);
  virtual ~Monitor() = default;

  virtual Messenger& get_messenger() = 0;
  virtual bool is_leader() const = 0;
  virtual paxos::Status get_paxos_status() const = 0;
  virtual MonitorStatistics get_statistics() const = 0;

  // Returns the committed map, or null if the monitor has no state.
  virtual MapPointer get_map() const = 0;
  // Returns the committed record of `pg`, or null if it is not in the map.
  virtual const PgRecord* find_pg_record(PgId pg) const = 0;
  // Returns the committed slot table of `pg`, which may be unconfirmed, or null if it has none.
  virtual const SlotTable* find_slot_table(PgId pg) const = 0;
};

}  // namespace reckon
