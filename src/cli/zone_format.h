#pragma once

// The text and JSON forms of the zones of a map.

#include <map>
#include <set>

#include "cli/output.h"
#include "map/cluster_map.h"

namespace reckon {

struct NodeCounts {
  size_t total_count = 0;
  size_t up_count = 0;
  size_t in_count = 0;
  size_t slow_count = 0;

  void add_node(NodeLiveness liveness);
  Json make_json() const;
  // Returns text such as "5 of 6 up, 6 in".
  std::string format_text() const;
};

// Omits the nodes without a zone.
std::map<std::string, NodeCounts> count_nodes_by_zone(const ClusterMap& map);

// `rows` is a header and one row for each of `node_ids`. Inserts a second column with their zones,
// if any node of `map` has one.
void add_zone_column(const ClusterMap& map, const std::set<NodeId>& node_ids,
                     std::vector<TableRow>& rows);

}  // namespace reckon
