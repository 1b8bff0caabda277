#pragma once

#include "common/event_counter.h"
#include "map/pg_layout.h"
#include "monitor/state/replicated_state.h"
#include "runtime/task.h"

namespace reckon {

// A background scan pauses after each slice, so that it takes at most a tenth of the loop's time.
enum class ScanPriority : uint8_t { Foreground, Background };

// Calls `visit(PgId, const PgRecord&)` for each pg of those of `pools` that still exist. It yields
// often, so that heartbeats are not delayed, and a record may change before or after its visit.
// Each key hash is visited once, in the pg that has it then, which `pools` may lack. `pools` must
// outlive the task.
template <typename Function>
Task<void> scan_pg_records(Scheduler& scheduler, const ReplicatedState& state,
                           std::span<const PoolInfo> pools, Function visit, ScanPriority priority) {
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

}  // namespace reckon
