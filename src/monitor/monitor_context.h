#pragma once

#include "monitor/monitor_options.h"
#include "monitor/state/pg_record_scan.h"
#include "paxos/replica.h"

namespace reckon {

paxos::Members make_members(const std::vector<MonitorInfo>& monitors);

// What the parts of one monitor share. Everything in it outlives them.
struct MonitorContext {
  const MonitorOptions& options;
  Scheduler& scheduler;
  Messenger& messenger;
  paxos::Replica& replica;
  const ReplicatedState& state;

  // Proposes `command`. On success, the awaiting task resumes directly after it is applied.
  Future<Result<Bytes>> commit_command(const MonitorCommand& command) const;

  // If false, the rest of this monitor's disk is left to changes of the map and pg records.
  bool has_space_for_periodic_commits() const;

  // Succeeds once a majority has confirmed this leader in a round begun after the call.
  Future<Result<void>> confirm_leadership() const;

  // Fails with Unavailable while this monitor is a learner, whose state must not be published.
  Result<void> check_recovered() const;

  // Empty if this monitor leads or knows of no leader.
  Address get_remote_leader_address() const;

  // As in pg_record_scan.h, for the pools of `map`.
  template <typename Function>
  Task<void> scan_pg_records(MapPointer map, Function visit,
                             ScanPriority priority = ScanPriority::Foreground) const {
    co_await scan_pg_records(map->get_pools(), std::move(visit), priority);
  }

  // The same for `pools`, which must outlive the task.
  template <typename Function>
  Task<void> scan_pg_records(std::span<const PoolInfo> pools, Function visit,
                             ScanPriority priority = ScanPriority::Foreground) const {
    return reckon::scan_pg_records(scheduler, state, pools, std::move(visit), priority);
  }
};

}  // namespace reckon
