#pragma once

#include <deque>

#include "map/slot_placer.h"
#include "monitor/monitor_context.h"

namespace reckon {

// Creates slot tables and keeps their current holders equal to the targets, on the leader. It works
// in small commits, and takes at most a tenth of the loop's time.
class SlotAssigner {
 public:
  // Calls `on_committed` for each pg after the commit of its assignment.
  SlotAssigner(const MonitorContext& context, absl::AnyInvocable<void(PgId)> on_committed);

  // Call this after each update of a table. It may have released the holder for which a target
  // waits, or have defeated the compare-and-swap of an assignment.
  void reassign_pg(PgId pg) { updated_pgs_.insert(pg); }

 private:
  Task<void> assign_continuously();
  // Schedules every pg if the current map may give any pg other targets.
  void follow_map();
  std::vector<SlotAssignment> compute_next_batch();
  std::optional<SlotTable> compute_next_table(PgId pg);

  const MonitorContext& context_;
  absl::AnyInvocable<void(PgId)> on_committed_;
  // The last map that follow_map() has seen, and the first that has the same targets.
  MapPointer followed_map_;
  MapPointer target_map_;
  // For `target_map_`. Created on demand.
  std::map<PoolId, SlotPlacer> placers_;
  std::set<PgId> updated_pgs_;
  std::deque<PgId> unvisited_pgs_;
  TaskScope tasks_;
};

}  // namespace reckon
