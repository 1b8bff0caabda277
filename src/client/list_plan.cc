#include "client/list_plan.h"

#include <absl/hash/hash.h>
#include <xxhash.h>

#include <algorithm>
#include <unordered_map>

#include "client/routing_map.h"

namespace reckon {
namespace {

std::vector<NodeId> sort_for_omission(const ClusterMap& map, std::string_view preferred_zone,
                                      uint64_t seed) {
  const auto hash_label = [&](std::string_view label) {
    return XXH3_64bits_withSeed(label.data(), label.size(), seed);
  };
  std::vector<std::tuple<bool, uint64_t, uint64_t, uint64_t, NodeId>> ranks;
  for (const NodeInfo& node : map.get_nodes()) {
    ranks.emplace_back(node.zone == preferred_zone, hash_label(node.zone), hash_label(node.rack),
                       hash_label(node.host), node.id);
  }
  std::ranges::sort(ranks);
  std::vector<NodeId> nodes;
  nodes.reserve(ranks.size());
  for (const auto& rank : ranks) nodes.push_back(std::get<NodeId>(rank));
  return nodes;
}

}  // namespace

ListPlan plan_listing(const RoutingMap& map, const PoolInfo& pool, std::string_view preferred_zone,
                      uint64_t seed) {
  const ClusterMap& cluster = *map.get_map();
  const uint32_t pg_count = get_pg_count(pool);
  // Only the nodes that may still be asked are in these two. An absl::flat_hash_map cannot be
  // destroyed after a failed allocation.
  std::unordered_map<NodeId, std::vector<uint32_t>, absl::Hash<NodeId>> ordinals_by_node;
  std::vector<uint8_t> candidate_counts(pg_count);
  for (uint32_t ordinal = 0; ordinal < pg_count; ++ordinal) {
    for (const NodeId node : map.get_target_set(get_pg_at(pool, ordinal))) {
      if (!cluster.is_eligible(node, Eligibility::UpAndIn)) continue;
      ordinals_by_node[node].push_back(ordinal);
      ++candidate_counts[ordinal];
    }
  }
  for (const NodeId node : sort_for_omission(cluster, preferred_zone, seed)) {
    const auto entry = ordinals_by_node.find(node);
    const auto is_last_candidate = [&](uint32_t ordinal) { return candidate_counts[ordinal] == 1; };
    if (entry == ordinals_by_node.end() || std::ranges::any_of(entry->second, is_last_candidate)) {
      continue;
    }
    for (const uint32_t ordinal : entry->second) --candidate_counts[ordinal];
    ordinals_by_node.erase(entry);
  }

  ListPlan plan{.selectors = std::vector<uint8_t>(pg_count)};
  for (uint32_t ordinal = 0; ordinal < pg_count; ++ordinal) {
    const PgId pg = get_pg_at(pool, ordinal);
    const ReplicaSet targets = map.get_target_set(pg);
    // The primary comes first, which needs no query for a key with a pending write.
    const auto* const node =
        std::ranges::find_if(targets, [&](NodeId id) { return ordinals_by_node.contains(id); });
    if (node == targets.end()) {
      plan.unassigned_pg_indexes.push_back(pg.index);
    } else {
      plan.selectors[ordinal] = node - targets.begin();
      plan.pgs_by_node[*node].push_back(pg.index);
    }
  }
  // During a doubling, the order of the ids is not that of the ordinals.
  for (auto& [node, pg_indexes] : plan.pgs_by_node) std::ranges::sort(pg_indexes);
  std::ranges::sort(plan.unassigned_pg_indexes);
  return plan;
}

}  // namespace reckon
