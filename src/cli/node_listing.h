#pragma once

#include "cli/admin_connection.h"

namespace reckon {

// The nodes named on a command line.
struct NodeSelection {
  std::vector<uint32_t> node_ids;
  std::optional<std::string> zone;
  std::optional<std::string> rack;
  std::optional<std::string> host;

  bool is_empty() const { return node_ids.empty() && !zone && !rack && !host; }
};

// Adds --zone, which refuses an empty or overlong label.
Option add_zone_option(Command command, std::optional<std::string>& zone,
                       const std::string& description);

// Adds the ID arguments, --zone, --rack and --host, which exclude each other.
void add_node_selection_options(Command command, NodeSelection& selection);

// The map, and the leader's view of each node in it.
struct NodeListing {
  MapPointer map;
  std::map<NodeId, NodeStatus> statuses;
  std::set<NodeId> selected_ids;
};

// Selects every node.
Result<NodeListing> fetch_all_nodes(AdminConnection& admin);

// Fails if `selection` is empty, or names an unknown node or label.
Result<NodeListing> fetch_selected_nodes(AdminConnection& admin, const NodeSelection& selection);

}  // namespace reckon
