#include "client/node_health.h"

namespace reckon {

void NodeHealth::record_reply(NodeId node, MonotonicTime time) {
  State& state = get_state(node);
  state.last_reply_time = last_reply_time_ = time;
  state.is_suspect = false;
}

void NodeHealth::mark_suspect(NodeId node, MonotonicTime time) {
  State& state = get_state(node);
  if (!std::exchange(state.is_suspect, true)) state.next_probe_time = time + kProbeInterval;
}

bool NodeHealth::is_suspect(NodeId node, MonotonicTime time) {
  const State& state = get_state(node);
  return state.is_suspect || time < state.rejoin_end_time;
}

void NodeHealth::record_map(const MapPointer& map, MonotonicTime time) {
  if (newest_map_ && map->get_epoch() <= newest_map_->get_epoch()) return;
  const MapPointer previous_map = std::exchange(newest_map_, map);
  if (!previous_map) return;
  for (const NodeInfo& node : map->get_nodes()) {
    if (!has_come_up(*previous_map, *map, node.id)) continue;
    get_state(node.id).rejoin_end_time = time + kRejoinDuration;
    transport_.close_stalled_connections({node.id, node.address});
  }
}

bool NodeHealth::try_select_node(NodeId node, MonotonicTime time) {
  State& state = get_state(node);
  if (time < state.rejoin_end_time) return false;
  if (!state.is_suspect) return true;
  if (time < state.next_probe_time) return false;
  state.next_probe_time = time + kProbeInterval;
  return true;
}

NodeHealth::State& NodeHealth::get_state(NodeId node) {
  while (node.value >= states_.size()) states_.emplace_back(scheduler_);
  return states_[node.value];
}

}  // namespace reckon
