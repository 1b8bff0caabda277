#include "cli/local_cluster.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/file.h>

#include <bit>

#include "cli/admin_connection.h"
#include "cli/launcher.h"
#include "daemon/cluster_files.h"

namespace reckon {
namespace {

namespace fs = std::filesystem;

// Short, so that the launcher soon notices a process that has exited.
constexpr Duration kAdminRequestTimeout = 2s;

// Serializes the commands that change cluster.toml, until the descriptor is closed.
Result<FileDescriptor> lock_cluster_directory(const fs::path& directory) {
  FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (descriptor.is_open() && flock(descriptor.get(), LOCK_EX) == 0) return descriptor;
  return make_error(errno == ENOENT ? ErrorCode::NotFound : ErrorCode::IoError,
                    "cannot lock directory {}: {}", directory.string(), std::strerror(errno));
}

Result<LocalLayout> create_cluster(const fs::path& directory, const LocalClusterShape& shape) {
  LocalLayout layout{.directory = directory,
                     .monitor_count = shape.monitor_count,
                     .zone_count = shape.zone_count,
                     .base_port = shape.base_port,
                     .pg_count = shape.pg_count.value_or(0)};
  if (shape.pg_count && !std::has_single_bit(layout.pg_count)) {
    return make_error(ErrorCode::InvalidArgument, "--pgs must be a power of two, not {}",
                      layout.pg_count);
  }
  const uint32_t rack_count = shape.rack_count.value_or(std::max(3U, shape.zone_count));
  if (shape.zone_count > std::min(rack_count, shape.node_count)) {
    return make_error(ErrorCode::InvalidArgument,
                      "--zones {} needs as many racks and nodes, not {} racks and {} nodes",
                      shape.zone_count, rack_count, shape.node_count);
  }
  std::vector<Address> monitor_addresses;
  for (const LocalDaemon monitor : layout.list_daemons(Role::Monitor)) {
    RECKON_RETURN_IF_ERROR(check_port_is_free(layout, monitor));
    monitor_addresses.push_back(layout.get_address(monitor));
  }
  for (uint32_t id = 0; id < shape.node_count; ++id) {
    RECKON_RETURN_IF_ERROR(check_port_is_free(layout, {Role::Node, id}));
    layout.node_racks.push_back(fmt::format("rack{}", id % rack_count));
    if (shape.zone_count > 0) layout.node_zones.push_back(layout.make_zone_name(id % rack_count));
  }
  RECKON_RETURN_IF_ERROR(create_cluster_files(directory, monitor_addresses));
  RECKON_RETURN_IF_ERROR(layout.save());
  return layout;
}

// Empty if the new node is to have no zone.
Result<std::string> select_zone(const LocalLayout& layout, const std::string& rack,
                                const std::optional<std::string>& zone) {
  for (const LocalDaemon node : layout.list_daemons(Role::Node)) {
    std::string rack_zone = layout.get_zone(node);
    if (layout.node_racks[node.id] != rack || rack_zone.empty()) continue;
    if (zone.value_or(rack_zone) == rack_zone) return rack_zone;
    return make_error(ErrorCode::InvalidArgument, "rack {:?} is in zone {:?}, not in {:?}", rack,
                      rack_zone, *zone);
  }
  if (zone || layout.node_zones.empty()) return zone.value_or("");
  absl::string_view number = rack;
  if (uint32_t index = 0; layout.zone_count > 0 && absl::ConsumePrefix(&number, "rack") &&
                          absl::SimpleAtoi(number, &index)) {
    return layout.make_zone_name(index);
  }
  return make_error(ErrorCode::InvalidArgument, "rack {:?} has no zone yet; pass --zone", rack);
}

Result<void> check_nodes_joined(AdminConnection& admin, const std::vector<LocalDaemon>& nodes) {
  const auto reply = admin.call_leader(ListNodesRequest{});
  RECKON_RETURN_IF_ERROR(reply);
  const Result<MapPointer> map = decode_full_map(reply->map);
  RECKON_RETURN_IF_ERROR(map);
  const size_t joined_count = std::ranges::count_if(nodes, [&](LocalDaemon node) {
    // After a restart of the whole cluster the map shows a node as up before it has registered.
    const auto status = reply->nodes.find(NodeId{node.id});
    return status != reply->nodes.end() && status->second.applied_epoch != Epoch{} &&
           ((*map)->get_liveness(status->first).is_up || status->second.is_held_down);
  });
  if (joined_count == nodes.size()) return {};
  return make_error(ErrorCode::Unavailable, "{} of {} storage nodes have joined", joined_count,
                    nodes.size());
}

Result<void> create_default_pool(AdminConnection& admin, const LocalLayout& layout) {
  CreatePoolRequest request{.name = "default",
                            .pg_count = layout.pg_count,
                            .uses_default_failure_domain = true,
                            .starts_at_full_size = true};
  request.replica_count = std::min<size_t>(request.replica_count, layout.node_racks.size());
  const std::set racks(layout.node_racks.begin(), layout.node_racks.end());
  if (racks.size() < request.replica_count) request.failure_domain = FailureDomain::Host;
  RECKON_RETURN_IF_ERROR(admin.call_leader(request));
  return {};
}

Result<void> check_pgs_serving(AdminConnection& admin) {
  const Result<ClusterStatus> status = admin.call_leader(GetStatusRequest{});
  RECKON_RETURN_IF_ERROR(status);
  if (status->pgs.get_unavailable_count() == 0) return {};
  return make_error(ErrorCode::Unavailable, "{} of {} pgs are not serving",
                    status->pgs.get_unavailable_count(), status->pgs.get_total_count());
}

}  // namespace

Result<LocalLayout> start_local_cluster(const fs::path& directory, const LocalClusterShape& shape,
                                        const std::vector<std::string>& overrides,
                                        Duration timeout) {
  const Result<fs::path> path = ensure_directory(directory);
  const Result<FileDescriptor> lock = path.and_then(lock_cluster_directory);
  RECKON_RETURN_IF_ERROR(lock);
  Result<LocalLayout> layout = LocalLayout::load(*path);
  if (has_error_code(layout, ErrorCode::NotFound)) layout = create_cluster(*path, shape);
  RECKON_RETURN_IF_ERROR(layout);
  const Result<IndexKind> index_kind = layout->read_index_kind();
  RECKON_RETURN_IF_ERROR(layout->add_overrides(overrides));
  if (layout->has_created_pool && index_kind && layout->read_index_kind() != *index_kind) {
    return make_error(ErrorCode::InvalidArgument,
                      "store.index cannot change once the stores exist");
  }
  if (!overrides.empty()) RECKON_RETURN_IF_ERROR(layout->save());

  Launcher launcher(*layout, timeout);
  const std::vector<LocalDaemon> nodes = layout->list_daemons(Role::Node);
  RECKON_RETURN_IF_ERROR(launcher.start_daemons(layout->list_daemons(Role::Monitor)));
  RECKON_RETURN_IF_ERROR(launcher.start_daemons(nodes));
  const auto admin = AdminConnection::open({layout->get_admin_config_path(), kAdminRequestTimeout});
  RECKON_RETURN_IF_ERROR(admin);
  // With every node in the map before the pool exists, each pg peers once.
  RECKON_RETURN_IF_ERROR(launcher.wait_until([&] { return check_nodes_joined(**admin, nodes); }));
  if (!layout->has_created_pool) {
    RECKON_RETURN_IF_ERROR(
        launcher.wait_until([&] { return create_default_pool(**admin, *layout); }));
    layout->has_created_pool = true;
    RECKON_RETURN_IF_ERROR(layout->save());
  }
  RECKON_RETURN_IF_ERROR(launcher.wait_until([&] { return check_pgs_serving(**admin); }));
  return layout;
}

Result<NodeId> add_local_node(const fs::path& directory, const std::string& rack,
                              const std::optional<std::string>& zone,
                              const std::vector<std::string>& overrides, Duration timeout) {
  const Result<FileDescriptor> lock = lock_cluster_directory(directory);
  RECKON_RETURN_IF_ERROR(lock);
  Result<LocalLayout> layout = LocalLayout::load(directory);
  RECKON_RETURN_IF_ERROR(layout);
  const Result<std::string> rack_zone = select_zone(*layout, rack, zone);
  RECKON_RETURN_IF_ERROR(rack_zone);
  layout->node_racks.push_back(rack);
  if (!rack_zone->empty()) {
    layout->node_zones.resize(layout->node_racks.size());
    for (const LocalDaemon other : layout->list_daemons(Role::Node)) {
      if (layout->node_racks[other.id] == rack) layout->node_zones[other.id] = *rack_zone;
    }
  }
  const LocalDaemon node = layout->list_daemons(Role::Node).back();
  const NodeId node_id{node.id};
  RECKON_RETURN_IF_ERROR(
      validate_node({node_id, layout->get_address(node), rack, node.get_name()}));
  RECKON_RETURN_IF_ERROR(check_port_is_free(*layout, node));
  LocalLayout overridden_layout = *layout;
  RECKON_RETURN_IF_ERROR(overridden_layout.add_overrides(overrides));
  RECKON_RETURN_IF_ERROR(layout->save());

  Launcher launcher(overridden_layout, timeout);
  RECKON_RETURN_IF_ERROR(launcher.start_daemons({node}));
  const auto admin = AdminConnection::open({layout->get_admin_config_path(), kAdminRequestTimeout});
  RECKON_RETURN_IF_ERROR(admin);
  RECKON_RETURN_IF_ERROR(launcher.wait_until([&] { return check_nodes_joined(**admin, {node}); }));
  return node_id;
}

}  // namespace reckon
