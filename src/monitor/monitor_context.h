#pragma once

#include "common/event_counter.h"
#include "map/pg_layout.h"
#include "monitor/monitor_options.h"
#include "monitor/state/replicated_state.h"
#include "paxos/replica.h"

namespace reckon {

paxos::Members make_members(const std::vector<MonitorInfo>& monitors);

// A background scan pauses after each slice, so that it takes at most a tenth of the loop's time.
enum class ScanPriority : uint8_t { Foreground, Background };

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

  // Calls `visit(PgId, const PgRecord&)` for each pg of the pools of `map` that still exist. It
  // yields often, so that heartbeats are not delayed, and a record may change before or after its
  // visit. Each key hash is visited once, in the pg that has it then, which `map` may lack.
  template <typename Function>
  Task<void> scan_pg_records(MapPointer map, Function visit,
                             ScanPriority priority = ScanPriority::Foreground) const {
    co_await scan_pg_records(map->get_pools(), std::move(visit), priority);
  }

  // The same for `pools`, which must outlive the task.
  template <typename Function>
  Task<void> scan_pg_records(std::span<const PoolInfo> pools, Function visit,
                             ScanPriority priority = ScanPriority::Foreground) const {
    constexpr uint32_t kSliceSize = 512;
    // A slice also seems long if the process was paused during it.
    constexpr Duration kMaxPause = 100ms;
    const int pause_factor = priority == ScanPriority::Background ? 9 : 0;
    MonotonicTime slice_start_time = scheduler.get_time();
    RECKON_COUNT_EVENT("monitor_pg_records_scanned");
    uint32_t visited_count = 0;
    for (const PoolInfo& pool : pools) {
      // The next hash is 0 again after the last pg.
      uint64_t key_hash = 0;
      do {
        if (++visited_count % kSliceSize == 0) {
          const Duration pause = pause_factor * (scheduler.get_time() - slice_start_time);
          co_await sleep_for(scheduler, std::clamp<Duration>(pause, 1us, kMaxPause));
          slice_start_time = scheduler.get_time();
        }
        const PoolInfo* const current_pool = state.get_map()->find_pool(pool.id);
        if (current_pool == nullptr) break;
        const PgId pg = get_pg(*current_pool, key_hash);
        key_hash = get_hash_range(*current_pool, pg).last + 1;
        visit(pg, *state.get_pg_records().find_record(pg));
      } while (key_hash != 0);
    }
  }
};

}  // namespace reckon
