#pragma once

#include "common/ids.h"

namespace reckon {

// Returns the index of the monitor that a node of a large cluster sends its heartbeats to. The
// leader also evaluates every heartbeat that the others relay, so it gets half of a share.
inline size_t select_preferred_monitor(NodeId node_id, size_t monitor_count, size_t leader_index) {
  const size_t index = node_id.value % monitor_count;
  const size_t round = node_id.value / monitor_count;
  if (index != leader_index || round % 2 == 0 || monitor_count == 1) return index;
  return (index + 1 + round / 2 % (monitor_count - 1)) % monitor_count;
}

// Returns the index of the monitor for a node whose preferred one does not work. The nodes of a
// failed leader would otherwise stay on its successor, which answers first.
inline size_t select_fallback_monitor(NodeId node_id, size_t monitor_count,
                                      size_t preferred_index) {
  if (monitor_count == 1) return preferred_index;
  const size_t round = node_id.value / monitor_count;
  return (preferred_index + 1 + round % (monitor_count - 1)) % monitor_count;
}

}  // namespace reckon
