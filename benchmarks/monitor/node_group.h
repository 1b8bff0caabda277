#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/slot_messages.h"
#include "setup.h"

namespace reckon {

// Plays the storage nodes whose ids are `index` modulo the number of node processes. Each has its
// own connections, heartbeats and map watch, but they share one map. They peer the pgs whose
// ordinals are `index` modulo that number, whichever node is the primary.
class NodeGroup {
 public:
  NodeGroup(const Setup& setup, Progress& progress, uint32_t index);

  // Does not return.
  void run_nodes();

 private:
  struct Node : Caller {
    Node(EventLoop& loop, const Setup& setup, NodeId node_id)
        : Caller(loop, setup.node_key, setup.addresses), id(node_id) {}

    NodeId id;
    MapStamp map_stamp;
    uint32_t monitor_index = id.value % kMonitorCount;
    uint32_t preferred_index = monitor_index;
    bool has_reached_leader = true;
    std::array<bool, kMonitorCount> is_watching{};
  };

  Task<void> run_node(Node& node);
  // Follows HeartbeatSender, which also probes the preferred monitor and its fallback.
  Task<void> send_heartbeat(Node& node, uint32_t monitor_index, BootId boot_id);
  Task<void> watch_map(Node& node);
  void apply_update(Node& node, const MapUpdate& update);
  bool is_silent(const Node& node) const;
  Node& select_caller();

  Task<void> peer_changed_pgs();
  // Calls `visit(PgId)`, which returns a task, for the group's pgs, many at a time.
  template <typename Function>
  Task<void> visit_pgs(Function visit);
  // Has no effect if the pg has the same members under `previous_map`.
  Task<void> peer_pg(PgId pg, MapPointer previous_map, MapPointer map);
  Task<void> verify_slots();
  Task<void> verify_slot(PgId pg);
  Task<void> read_changed_tables(Node& node, std::map<PgId, uint64_t> versions);

  const Setup& setup_;
  Progress& progress_;
  uint32_t index_;
  EventLoop loop_;
  std::deque<Node> nodes_;
  size_t caller_index_ = 0;
  uint64_t attempt_count_ = 0;
  MapPointer map_;
  // The last epoch of some recent updates, which most nodes receive alike.
  absl::flat_hash_map<std::string, MapStamp> update_stamps_;
  TaskScope tasks_;
};

}  // namespace reckon
