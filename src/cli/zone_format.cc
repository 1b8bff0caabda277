#include "cli/zone_format.h"

#include <nlohmann/json.hpp>

namespace reckon {

void NodeCounts::add_node(NodeLiveness liveness) {
  ++total_count;
  up_count += liveness.is_up;
  in_count += liveness.is_in;
  slow_count += liveness.is_slow;
}

Json NodeCounts::make_json() const {
  return {{"total", total_count}, {"up", up_count}, {"in", in_count}};
}

std::string NodeCounts::format_text() const {
  return fmt::format("{} of {} up, {} in{}", up_count, total_count, in_count,
                     slow_count > 0 ? fmt::format(", {} slow", slow_count) : "");
}

std::map<std::string, NodeCounts> count_nodes_by_zone(const ClusterMap& map) {
  std::map<std::string, NodeCounts> counts;
  for (const NodeInfo& node : map.get_nodes()) {
    if (!node.zone.empty()) counts[node.zone].add_node(map.get_liveness(node.id));
  }
  return counts;
}

void add_zone_column(const ClusterMap& map, const std::set<NodeId>& node_ids,
                     std::vector<TableRow>& rows) {
  if (count_nodes_by_zone(map).empty()) return;
  auto row = rows.begin();
  row->insert(row->begin() + 1, "ZONE");
  for (const NodeId id : node_ids) {
    const std::string& zone = map.find_node(id)->zone;
    ++row;
    row->insert(row->begin() + 1, zone.empty() ? "-" : zone);
  }
}

}  // namespace reckon
