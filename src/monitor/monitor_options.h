#pragma once

#include "map/map_history.h"
#include "paxos/options.h"
#include "protocol/mount_point.h"
#include "protocol/propagation_delay.h"
#include "runtime/transport.h"

namespace reckon {

struct SlowNodeOptions {
  // The share of the nodes, but at least one, that may be slow for SlowReason::CpuStalls while the
  // others have spare CPU time. With 0, no node is marked slow for that reason.
  uint32_t max_percent = 20;
  // A slow node returns after showing no symptom for this long. The period doubles with each
  // recurrence, because a node without load may show none.
  Duration initial_period = 30s;
  Duration max_period = 32min;
};

struct FailureDetectorOptions {
  // How often the leader evaluates the nodes.
  Duration tick_interval = 20ms;
  // A node is marked down after this long without a heartbeat.
  Duration heartbeat_timeout = 700ms;
  // Replaces `heartbeat_timeout` when most of one rack falls silent at once.
  Duration rack_timeout = 300ms;
  // This many suspects are marked down together, before their leases expire, once no further one
  // has appeared for `mass_failure_delay`.
  size_t mass_failure_node_count = 8;
  Duration mass_failure_delay = 30ms;
  // At most this many nodes of one rack return in each `return_interval`. With 170 pgs per node,
  // the PeeringPacer then lets their pgs peer at once.
  size_t max_returning_node_count = 8;
  Duration return_interval = 250ms;
  // How long a report of a stalled disk, or reports from two racks, must persist.
  Duration corroborated_report_delay = 400ms;
  // How long reports from only one rack must persist.
  Duration single_report_delay = 1s;
  // How long a sign of overload widens `heartbeat_timeout` or suppresses reports.
  Duration overload_duration = 5s;
  // A node is marked out after being down for this long.
  Duration out_timeout = 10min;
  // After its second failure, a node must send heartbeats for this long before it is marked up. The
  // time doubles with each further failure.
  Duration initial_hold_down = 1s;
  Duration max_hold_down = 1min;
  // How often the leader replicates the progress toward `out_timeout`, for its successor.
  Duration node_state_save_interval = 10s;
};

struct SplitOptions {
  // The pause before each batch of parents.
  Duration batch_interval = 100ms;
  // Bounds the time for which one batch holds the loop of the leader or of a node.
  uint32_t max_batch_size = 2048;
  // How often the leader compares the activity of autoscaled pools with their pg counts.
  Duration autoscale_interval = 1s;
};

struct MonitorOptions {
  MonitorId id;
  // If not 0, the monitor refuses the state of any other cluster.
  ClusterId cluster_id;
  Address listen_address;
  // Registered with the leader. May be empty.
  std::string zone;
  // Not registered if its path is empty.
  MountPoint mount_point;
  // All monitors, this one included. The replicated state overrides the list.
  std::vector<MonitorInfo> monitors;
  // The key, of Role::Monitor, that the transport presents. It is accepted even without state.
  AccessKey monitor_key;

  // The minimum write stall after a failure. Must be the same on every monitor.
  Duration lease_duration = 300ms;
  // A change of keys or buckets is confirmed after this long, when nodes and gateways have it.
  Duration propagation_delay = kPropagationDelay;
  // Heartbeats that arrive within this interval share one message to the leader.
  Duration heartbeat_batch_interval = 10ms;
  Duration probe_timeout = 300ms;
  // If a monitor lacks an admin change for this long, the storage nodes are asked to witness it.
  Duration lagging_monitor_timeout = 50ms;
  // An admin change that is not confirmed by then fails with ErrorCode::OutcomeUnknown. Together
  // with `propagation_delay`, it must stay below LeaderCallOptions::attempt_timeout.
  Duration confirmation_timeout = 500ms;
  // A deletion fails, and the pool's writes resume, if its check for objects makes no progress for
  // this long.
  Duration pool_check_timeout = 4s;
  // How often the leader compares the usage of pools with their quotas.
  Duration quota_interval = 1s;
  // How often the leader checks whether nodes have joined that can serve as witnesses.
  Duration witness_count_interval = 200ms;
  // Further requests to the leader fail with ErrorCode::Overloaded.
  size_t max_pending_request_count = 200'000;
  // For each type of admin request that scans the pg records, how many scans may wait, and how many
  // equal requests may share one. Further requests fail with ErrorCode::Overloaded.
  size_t max_queued_scan_count = 8;
  size_t max_requests_per_scan = 1000;
  // How often the leader recomputes the pg states that Monitor::get_statistics() returns.
  Duration statistics_interval = 10s;

  FailureDetectorOptions failure_detector;
  SlowNodeOptions slow_nodes;
  SplitOptions split;
  MapHistoryOptions map_history;
  // The monitor sets `id` and `seed_members`.
  paxos::Options paxos;
};

}  // namespace reckon
