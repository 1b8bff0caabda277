#pragma once

#include <deque>

#include "map/cluster_map.h"
#include "rpc/sender_policy.h"
#include "runtime/transport.h"

namespace reckon {

// Which storage nodes answer, as observed on one pool of connections.
class NodeHealth {
 public:
  // A suspect node gets one request in each such interval, to find out whether it has recovered.
  static constexpr Duration kProbeInterval = 500ms;
  // A node that has just come up is avoided for this long, because its pgs are still peering or
  // reading through other members.
  static constexpr Duration kRejoinDuration = 2s;

  NodeHealth(Scheduler& scheduler, Transport& transport)
      : scheduler_(scheduler), transport_(transport) {}

  void record_reply(NodeId node, MonotonicTime time);
  // Records that `node` is silent or unreachable. Its next reply clears the mark.
  void mark_suspect(NodeId node, MonotonicTime time);

  // Records which nodes have come up since the newest map that was passed before, and closes the
  // connections that their outage has stalled.
  void record_map(const MapPointer& map, MonotonicTime time);

  bool has_any_replied_since(MonotonicTime time) const { return last_reply_time_ >= time; }
  bool has_replied_since(NodeId node, MonotonicTime time) {
    return get_state(node).last_reply_time >= time;
  }

  // Returns whether `node` is marked as suspect or has just come up.
  bool is_suspect(NodeId node, MonotonicTime time);
  // Returns false if the caller should prefer another node. For a suspect node, a true result
  // uses up the probe of this interval.
  bool try_select_node(NodeId node, MonotonicTime time);

  // For Channel::Data.
  RequestWindows& get_windows(NodeId node) { return get_state(node).windows; }

 private:
  struct State {
    explicit State(Scheduler& scheduler) : windows(scheduler) {}

    MonotonicTime last_reply_time = MonotonicTime::min();
    bool is_suspect = false;
    MonotonicTime next_probe_time;
    MonotonicTime rejoin_end_time = MonotonicTime::min();
    RequestWindows windows;
  };

  State& get_state(NodeId node);

  Scheduler& scheduler_;
  Transport& transport_;
  MonotonicTime last_reply_time_ = MonotonicTime::min();
  MapPointer newest_map_;
  // Indexed by node id. It may grow while a send window resumes its waiters.
  std::deque<State> states_;
};

}  // namespace reckon
