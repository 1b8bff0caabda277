#pragma once

#include "map/cluster_map.h"
#include "monitor/monitor_options.h"

namespace reckon {

// Limits the rate at which the nodes of one rack are marked up. Substitutes serve their pgs
// meanwhile, whereas the pgs of a rack that returns in one epoch queue for peering
// (journal/rack-failure.md).
//
// The node that ends ClusterMap::is_zone_down() moves every pg into its zone, mostly to
// substitutes, which each later step would replace. So the rest of the zone returns in that epoch
// too (journal/zone-failure.md). Pure.
class ReturnLimiter {
 public:
  explicit ReturnLimiter(const FailureDetectorOptions& options) : options_(options) {}

  // Returns those of `ready_nodes` that may return at `now`. Call it in each tick.
  std::set<NodeId> select_nodes(const ClusterMap& map, const std::set<NodeId>& ready_nodes,
                                MonotonicTime now);
  // Returns whether `node` may return without waiting for a tick, and counts it if so.
  bool admit_node(const ClusterMap& map, const NodeInfo& node, MonotonicTime now);

 private:
  struct ZoneReturn {
    // The highest weight that was up or ready, and when it was reached.
    uint64_t present_weight = 0;
    MonotonicTime last_arrival_time;
    MonotonicTime next_step_time = MonotonicTime::min();
  };

  bool returns_as_zone(const ClusterMap& map, const std::string& zone) const;
  std::vector<NodeId> select_zone_nodes(const ClusterMap& map, const std::string& zone,
                                        const std::vector<NodeId>& ready_nodes, MonotonicTime now);
  bool count_return(const std::string& rack, MonotonicTime now);

  const FailureDetectorOptions& options_;
  MonotonicTime interval_end_time_ = MonotonicTime::min();
  std::map<std::string, size_t> node_counts_;
  std::map<std::string, ZoneReturn> zone_returns_;
};

}  // namespace reckon
