#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "map/map_types.h"
#include "map/straw_hash.h"

namespace reckon {

// Everything in a NodeInfo that placement depends on.
struct StrawNode {
  NodeId id;
  // An index into StrawTable::get_zone_names().
  uint32_t zone_index = 0;
  // Includes the balancer's correction. Positive.
  uint64_t weight = 0;
  // Hashes of the names. A collision could only merge two failure domains, never split one.
  uint64_t rack_key = 0;
  uint64_t host_key = 0;
};

// Returns the StrawNode::host_key of `node`.
uint64_t compute_host_key(const NodeInfo& node);

struct RankedNode {
  uint64_t score;
  const StrawNode* node;
};

// Best first: by score, then by node id.
using Ranking = absl::InlinedVector<RankedNode, 64>;

// Ranks the nodes of positive weight for a pg. It hashes every node but scores only those whose
// hash is below a threshold proportional to their weight (journal/placement.md).
class StrawTable {
 public:
  static constexpr int kMaxDepth = 31;

  // `nodes` is sorted by id.
  explicit StrawTable(std::span<const NodeInfo> nodes);

  // Sorted by id.
  std::span<const StrawNode> get_nodes() const { return nodes_; }

  // In the order of their first nodes. The nodes without a zone share the empty name.
  std::span<const std::string> get_zone_names() const { return zone_names_; }

  // Returns a prefix of the ranking, of about 8 * 2^depth nodes. At kMaxDepth it has every node.
  Ranking rank_nodes(PgId pg, int depth) const;

 private:
  std::vector<StrawNode> nodes_;
  std::vector<std::string> zone_names_;
  std::vector<StrawBlock> blocks_;
  // At depth 0, every node whose hash exceeds its threshold has at least this score.
  uint64_t score_limit_ = 0;
};

}  // namespace reckon
