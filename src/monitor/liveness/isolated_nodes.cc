#include "monitor/liveness/isolated_nodes.h"

#include "monitor/pg_records/pg_health.h"

namespace reckon {

std::set<NodeId> select_isolated_nodes(const ClusterMap& map, const UnbridgedLinks& links,
                                       absl::FunctionRef<bool(NodeId)> is_responsive) {
  std::set<NodeId> selected;
  const auto is_remaining = [&](NodeId id) { return is_responsive(id) && !selected.contains(id); };
  for (const PeerReport& link : links.with_isolated_peer) selected.insert(link.peer);
  for (const PeerReport& link : links.with_isolated_reporter) {
    if (is_remaining(link.peer)) selected.insert(link.reporter);
  }
  if (selected.empty()) return selected;
  const size_t pool_count = count_writable_pools_among(map, is_remaining);
  if (pool_count == map.get_pools().size()) return selected;

  std::vector<PeerReport> reports = links.with_isolated_peer;
  std::ranges::copy(links.with_isolated_reporter, std::back_inserter(reports));
  const std::set<NodeId> first_selection = std::exchange(selected, {});
  for (const FaultyNode& node : select_faulty_nodes(map, reports, {})) selected.insert(node.id);
  if (count_writable_pools_among(map, is_remaining) > pool_count) return selected;
  // A pool that needs an isolated node cannot write in either case.
  return pool_count > 0 ? first_selection : std::set<NodeId>();
}

}  // namespace reckon
