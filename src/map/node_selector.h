#pragma once

// The selection of nodes from a pg's ranking, for replica sets and for shard slots alike.

#include <absl/algorithm/container.h>

#include "map/cluster_map.h"

namespace reckon {

// Adds the best eligible nodes that keep the selection within its limits. No pass selects two nodes
// of one host.
struct SelectionPass {
  static constexpr uint32_t kUnlimited = UINT32_MAX;

  uint32_t max_per_zone = kUnlimited;
  uint32_t max_per_rack = kUnlimited;
  // The size of the selection after the pass. If the nodes do not allow it, all of them are ranked.
  uint32_t node_count = 0;
  // Values of StrawNode::zone_index that the pass selects no node from.
  std::span<const uint32_t> skipped_zones;

  bool admits_node(std::span<const StrawNode* const> selection, const StrawNode& node) const {
    uint32_t same_zone_count = 0;
    uint32_t same_rack_count = 0;
    for (const StrawNode* const member : selection) {
      if (member->host_key == node.host_key) return false;
      same_zone_count += member->zone_index == node.zone_index;
      same_rack_count += member->rack_key == node.rack_key;
    }
    return same_zone_count < max_per_zone && same_rack_count < max_per_rack &&
           !absl::c_linear_search(skipped_zones, node.zone_index);
  }
};

// Runs passes over a prefix of a pg's ranking.
template <size_t kMaxNodeCount>
class NodeSelector {
 public:
  using NodeIds = absl::InlinedVector<NodeId, kMaxNodeCount>;

  // Calls `run_passes(NodeSelector&)` with ever longer prefixes of the ranking for `seed`, until it
  // returns true. Returns the nodes in the order of their selection.
  template <typename Function>
  static NodeIds select_nodes(const ClusterMap& map, PgId seed, Eligibility eligibility,
                              int first_depth, Function run_passes) {
    for (int depth = first_depth;; ++depth) {
      const Ranking ranking = map.get_straw_table().rank_nodes(seed, depth);
      NodeSelector selector(map, eligibility, ranking);
      if (!run_passes(selector)) continue;
      NodeIds ids;
      for (const StrawNode* const node : selector.get_selection()) ids.push_back(node->id);
      return ids;
    }
  }

  const Ranking& get_ranking() const { return ranking_; }

  // Returns false if a longer prefix could give another selection. Requires `pass.node_count` <=
  // kMaxNodeCount.
  bool run_pass(const SelectionPass& pass) {
    for (const RankedNode& candidate : ranking_) {
      if (selected_count_ >= pass.node_count) return true;
      if (pass.admits_node(get_selection(), *candidate.node) &&
          map_.is_eligible(candidate.node->id, eligibility_)) {
        selection_[selected_count_++] = candidate.node;
      }
    }
    return selected_count_ >= pass.node_count ||
           ranking_.size() == map_.get_straw_table().get_nodes().size();
  }

 private:
  NodeSelector(const ClusterMap& map, Eligibility eligibility, const Ranking& ranking)
      : map_(map), eligibility_(eligibility), ranking_(ranking) {}

  std::span<const StrawNode* const> get_selection() const {
    return std::span(selection_).first(selected_count_);
  }

  const ClusterMap& map_;
  Eligibility eligibility_;
  const Ranking& ranking_;
  std::array<const StrawNode*, kMaxNodeCount> selection_{};
  size_t selected_count_ = 0;
};

}  // namespace reckon
