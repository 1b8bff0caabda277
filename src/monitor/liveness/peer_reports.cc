#include "monitor/liveness/peer_reports.h"

#include <algorithm>
#include <map>
#include <queue>
#include <tuple>

namespace reckon {
namespace {

bool spans_two_racks(const ClusterMap& map, const std::set<NodeId>& node_ids) {
  const std::string& first_rack = map.find_node(*node_ids.begin())->rack;
  return std::ranges::any_of(node_ids,
                             [&](NodeId id) { return map.find_node(id)->rack != first_rack; });
}

}  // namespace

std::vector<FaultyNode> select_faulty_nodes(const ClusterMap& map,
                                            std::span<const PeerReport> reports,
                                            const std::set<NodeId>& distrusted_nodes) {
  std::map<NodeId, std::set<NodeId>> neighbors;
  std::set<NodeId> reported_nodes;
  for (const PeerReport& report : reports) {
    neighbors[report.reporter].insert(report.peer);
    neighbors[report.peer].insert(report.reporter);
    reported_nodes.insert(report.peer);
  }

  using Priority = std::tuple<size_t, bool, bool, NodeId>;
  const auto get_priority = [&](NodeId id) {
    return Priority(neighbors[id].size(), distrusted_nodes.contains(id),
                    reported_nodes.contains(id), id);
  };
  std::priority_queue<Priority> candidates;
  for (const auto& entry : neighbors) candidates.push(get_priority(entry.first));

  std::vector<FaultyNode> faulty_nodes;
  while (!candidates.empty()) {
    const Priority priority = candidates.top();
    candidates.pop();
    const auto id = std::get<NodeId>(priority);
    if (neighbors[id].empty()) continue;
    if (priority != get_priority(id)) {
      candidates.push(get_priority(id));
      continue;
    }
    faulty_nodes.push_back({id, neighbors[id], spans_two_racks(map, neighbors[id])});
    for (const NodeId neighbor : faulty_nodes.back().neighbors) neighbors[neighbor].erase(id);
  }
  return faulty_nodes;
}

}  // namespace reckon
