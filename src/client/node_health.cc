#include "client/node_health.h"

namespace reckon {

void NodeHealth::record_reply(NodeId node, MonotonicTime time) {
  State& state = get_state(node);
  state.last_reply_time = last_reply_time_ = time;
  state.is_suspect = false;
}

void NodeHealth::mark_suspect(NodeId node, MonotonicTime time) {
  State& state = get_state(node);
  state.is_suspect = true;
  state.next_probe_time = time + kProbeInterval;
}

bool NodeHealth::try_select_node(NodeId node, MonotonicTime time) {
  State& state = get_state(node);
  if (!state.is_suspect) return true;
  if (time < state.next_probe_time) return false;
  state.next_probe_time = time + kProbeInterval;
  return true;
}

NodeHealth::State& NodeHealth::get_state(NodeId node) {
  if (node.value >= states_.size()) states_.resize(node.value + 1);
  return states_[node.value];
}

}  // namespace reckon
