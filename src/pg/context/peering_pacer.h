#pragma once

#include "map/cluster_map.h"
#include "pg/context/pg_options.h"
#include "runtime/scheduler.h"

namespace reckon {

// Spreads the peering of one node's idle pgs over time, so that pgs with waiting requests do not
// queue behind them at the monitor leader and on shared hosts. See journal/rack-peering.md.
class PeeringPacer {
 public:
  PeeringPacer(Scheduler& scheduler, const PgOptions& options)
      : scheduler_(scheduler), options_(options) {}

  // Call this with each map, before any pg starts to peer under it.
  void advance_map(const MapPointer& map);
  // Returns whether the recent epochs have moved so few pgs, in the whole cluster, that all may
  // peer at once. Every node computes about the same result. See journal/handover.md.
  bool allows_eager_peering() const { return allows_eager_peering_; }

  // Every pg of `map` has to peer, although no epoch of this process shows that.
  void record_power_on(const ClusterMap& map);
  // Returns how long an empty pg waits before it starts to peer: 0 unless more pgs have moved than
  // can peer within `max_idle_peering_delay`. See journal/empty-pgs.md.
  Duration draw_empty_pg_delay();

  // Returns how long the next idle pg waits, at most `max_idle_peering_delay`. Each of `node_count`
  // nodes gets an equal share of the cluster's rate.
  Duration reserve_delay(size_t node_count) {
    const MonotonicTime now = scheduler_.get_time();
    const MonotonicTime start_time = std::max(now, last_start_time_) +
                                     draw_duration(2 * node_count * options_.idle_peering_interval);
    if (start_time > now + options_.max_idle_peering_delay) {
      return draw_duration(options_.max_idle_peering_delay);
    }
    last_start_time_ = start_time;
    return start_time - now;
  }

 private:
  void add_moved_pgs(double count);
  Duration draw_duration(Duration max_duration) {
    return Duration(scheduler_.generate_random() % (max_duration.count() + 1));
  }

  Scheduler& scheduler_;
  const PgOptions& options_;
  MonotonicTime last_start_time_ = MonotonicTime::min();
  MapPointer map_;
  // Of all pools of `map_`. Most epochs change no pool, and then do not count them again.
  int64_t pg_count_ = 0;
  double replica_count_ = 0;
  // A leaky bucket of `idle_peering_interval` for each moved pg, and the time of its last update.
  std::chrono::duration<double> backlog_{};
  MonotonicTime backlog_time_ = scheduler_.get_time();
  bool allows_eager_peering_ = false;
  // When all pgs that have moved would have peered, at one in each `idle_peering_interval`.
  MonotonicTime pacing_end_time_ = MonotonicTime::min();
};

}  // namespace reckon
