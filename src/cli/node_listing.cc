#include "cli/node_listing.h"

#include "cli/output.h"

namespace reckon {

void add_node_selection_options(Command command, NodeSelection& selection) {
  const Option node_ids = command.add_option("ID", selection.node_ids, "Node ids");
  command.add_option("--rack", selection.rack, "Every node in this rack")
      .set_value_name("RACK")
      .exclude_option(node_ids);
}

Result<NodeListing> fetch_all_nodes(AdminConnection& admin) {
  Result<ListNodesRequest::Reply> reply = admin.call_leader(ListNodesRequest{});
  RECKON_RETURN_IF_ERROR(reply);
  const Result<MapPointer> map = decode_full_map(reply->map);
  RECKON_RETURN_IF_ERROR(map);
  admin.follow_monitors(**map);
  NodeListing listing{.map = *map, .statuses = std::move(reply->nodes)};
  for (const NodeInfo& node : listing.map->get_nodes()) listing.selected_ids.insert(node.id);
  return listing;
}

Result<NodeListing> fetch_selected_nodes(AdminConnection& admin, const NodeSelection& selection) {
  if (selection.is_empty()) {
    return make_error(ErrorCode::InvalidArgument, "node ids or --rack are required");
  }
  Result<NodeListing> listing = fetch_all_nodes(admin);
  RECKON_RETURN_IF_ERROR(listing);
  std::erase_if(listing->selected_ids,
                [&](NodeId id) { return listing->map->find_node(id)->rack != selection.rack; });
  for (const uint32_t id : selection.node_ids) {
    if (listing->map->find_node(NodeId{id}) == nullptr) {
      return make_error(ErrorCode::NotFound, "node {} is not in the map", id);
    }
    listing->selected_ids.insert(NodeId{id});
  }
  if (listing->selected_ids.empty()) {
    return make_error(ErrorCode::NotFound, "rack {:?} has no nodes", *selection.rack);
  }
  return listing;
}

}  // namespace reckon
