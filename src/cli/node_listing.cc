#include "cli/node_listing.h"

#include "cli/output.h"

namespace reckon {

Option add_zone_option(Command command, std::optional<std::string>& zone,
                       const std::string& description) {
  return command.add_option("--zone", zone, description)
      .set_value_name("ZONE")
      .set_size_range(1, kMaxLabelSize);
}

void add_node_selection_options(Command command, NodeSelection& selection) {
  const Option node_ids = command.add_option("ID", selection.node_ids, "Node ids");
  const Option zone =
      add_zone_option(command, selection.zone, "Every node in this zone").exclude_option(node_ids);
  const Option rack = command.add_option("--rack", selection.rack, "Every node in this rack")
                          .set_value_name("RACK")
                          .exclude_option(node_ids)
                          .exclude_option(zone);
  command.add_option("--host", selection.host, "Every node on this host")
      .set_value_name("HOST")
      .exclude_option(node_ids)
      .exclude_option(zone)
      .exclude_option(rack);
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
    return make_error(ErrorCode::InvalidArgument,
                      "node ids, --zone, --rack or --host are required");
  }
  Result<NodeListing> listing = fetch_all_nodes(admin);
  RECKON_RETURN_IF_ERROR(listing);
  std::erase_if(listing->selected_ids, [&](NodeId id) {
    const NodeInfo& node = *listing->map->find_node(id);
    return node.zone != selection.zone && node.rack != selection.rack &&
           node.host != selection.host;
  });
  for (const uint32_t id : selection.node_ids) {
    if (listing->map->find_node(NodeId{id}) == nullptr) {
      return make_error(ErrorCode::NotFound, "node {} is not in the map", id);
    }
    listing->selected_ids.insert(NodeId{id});
  }
  if (listing->selected_ids.empty()) {
    if (selection.zone)
      return make_error(ErrorCode::NotFound, "zone {:?} has no nodes", *selection.zone);
    if (selection.rack)
      return make_error(ErrorCode::NotFound, "rack {:?} has no nodes", *selection.rack);
    return make_error(ErrorCode::NotFound, "host {:?} has no nodes", *selection.host);
  }
  return listing;
}

}  // namespace reckon
