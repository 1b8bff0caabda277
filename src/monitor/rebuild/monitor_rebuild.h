#pragma once

// The procedure behind `reckon monitor recover`. See journal/monitor-rebuild.md.

#include <set>

#include "monitor/monitor_options.h"
#include "runtime/file_system.h"
#include "runtime/task.h"

namespace reckon {

struct RebuildOptions {
  // `monitor.monitors` has the new addresses. The members are those of the newest map that it
  // lists.
  MonitorOptions monitor;
  // The storage nodes whose disks are gone for good.
  std::set<NodeId> lost_node_ids;
  // Adds the nodes that are in this zone in the survivor's map.
  std::optional<std::string> lost_zone;
  // Keys that the operator presents as valid, and that the survivors may predate. All others are
  // suspended, except the monitor's key and one with which all storage nodes report.
  std::vector<AccessKey> restored_keys;
  // Continues although the summary names pgs or quarantines that may lose data.
  bool accepts_data_loss = false;
  // Stops before it changes anything.
  bool is_dry_run = false;
  // Bounds the wait for the storage nodes' reports, and then the wait for their fences.
  Duration timeout = 1min;
};

struct RebuildSummary {
  // Admin changes after this epoch may be lost.
  Epoch survivor_epoch;
  // Of the newest map that the survivor or a storage node had.
  Epoch newest_epoch;
  Epoch epoch;
  size_t reached_node_count = 0;
  size_t pg_count = 0;
  std::vector<MonitorInfo> monitors;
  // The state's warning about its suspended keys and bucket settings, if it has any.
  std::optional<std::string> suspension_warning;
  // The differences from the map of `survivor_epoch`.
  std::vector<std::string> added_pools;
  std::vector<std::string> deleted_pools;
  std::set<NodeId> added_node_ids;
  // No map has these, so their settings were inferred from the stores.
  std::vector<PoolInfo> inferred_pools;
  // Part of their history is on no store that has reported.
  std::vector<PgId> incomplete_pgs;
  // No store has reported these. They were never active, or are on nodes that no map lists.
  std::vector<PgId> unreported_pgs;
  // See find_undecided_copies().
  std::set<NodeId> undecided_node_ids;
  // The nodes whose quarantines may have the last copy of some write.
  std::set<NodeId> quarantine_node_ids;
  // The pools that have had lifecycle rules. All rules are now disabled.
  std::vector<std::string> lifecycle_pools;
};

// Listens in the place of monitor `options.monitor.id` until every storage node has reported its
// store and has fenced the old monitors. Then replaces the state in `directory` by one built from
// the reports and from the most recent of `directory` and `other_survivors`, which are only read.
//
// A failure before the fencing changes nothing. After a later failure, the call must be repeated.
Task<Result<RebuildSummary>> rebuild_monitor(
    RebuildOptions options, Scheduler& scheduler, Transport& transport, FileSystem& directory,
    std::vector<std::unique_ptr<FileSystem>> other_survivors);

}  // namespace reckon
