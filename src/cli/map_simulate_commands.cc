#include <nlohmann/json.hpp>

#include "cli/command_groups.h"
#include "cli/output.h"
#include "map/balancer.h"
#include "map/map_update.h"
#include "map/movement.h"
#include "map/placement.h"
#include "map/synthetic_map.h"

namespace reckon {
namespace {

struct SimulateArguments {
  SyntheticCluster cluster;
  bool balances = false;
  uint32_t added_node_count = 1;
  bool prints_json = false;
};

// Returns the mean time of one uncached placement.
double measure_placement_ns(const ClusterMap& map) {
  constexpr uint32_t kPlacementCount = 1 << 17;
  const PoolInfo& pool = map.get_pools().front();
  const auto start_time = std::chrono::steady_clock::now();
  for (uint32_t index = 0; index < kPlacementCount; ++index) {
    compute_replica_set(map, get_pg_at(pool, index % get_pg_count(pool)));
  }
  return (std::chrono::steady_clock::now() - start_time) / 1.0ns / kPlacementCount;
}

uint64_t count_replicas_on_new_nodes(const MovementEstimate& movement, const ClusterMap& before) {
  uint64_t replica_count = 0;
  for (const auto& [id, node] : movement.nodes) {
    if (before.find_node(id) == nullptr) replica_count += node.received_count;
  }
  return replica_count;
}

void print_fields(const Json& report) {
  std::vector<TableRow> rows;
  for (const auto& [name, value] : report.items()) {
    rows.push_back({name, value.is_number_float() ? fmt::format("{:.3f}", value.get<double>())
                                                  : value.dump()});
  }
  print_table(rows);
}

Result<void> run_map_simulate(const SimulateArguments& arguments) {
  if (arguments.cluster.zone_count > arguments.cluster.rack_count) {
    return make_error(ErrorCode::InvalidArgument, "--zones {} exceeds --racks {}",
                      arguments.cluster.zone_count, arguments.cluster.rack_count);
  }
  const Result<MapPointer> first_map = make_synthetic_map(arguments.cluster);
  RECKON_RETURN_IF_ERROR(first_map);
  MapPointer map = *first_map;
  if (arguments.balances) map = apply_corrections(map, plan_balance(map).corrections);
  const Result<MapPointer> grown_map =
      add_synthetic_nodes(map, arguments.cluster, arguments.added_node_count);
  RECKON_RETURN_IF_ERROR(grown_map);

  const MovementEstimate movement = estimate_movement(*map, **grown_map);
  const uint64_t received_count = count_replicas_on_new_nodes(movement, *map);
  const Json report = {
      {"replica_count", movement.replica_count},
      {"moved_replica_count", movement.moved_replica_count},
      {"moved_ratio", received_count == 0 ? Json()
                                          : Json(static_cast<double>(movement.moved_replica_count) /
                                                 received_count)},
      {"max_over_mean", compute_max_load(*map)},
      {"placement_ns", measure_placement_ns(*map)},
      {"full_map_bytes", encode_full_map(*map).encoded.size()},
  };
  if (arguments.prints_json) {
    print_json(report);
  } else {
    print_fields(report);
  }
  return {};
}

}  // namespace

void add_map_simulate_commands(Command root) {
  const Command simulate = root.get_group("map").add_subcommand(
      "simulate", "Measure balance, data movement and placement time, without a cluster",
      "reckon map simulate --nodes 600 --racks 15 --pgs 32768 --balance --add-nodes 1");
  SimulateArguments& arguments = simulate.set_action(run_map_simulate);
  SyntheticCluster& cluster = arguments.cluster;
  simulate.add_option("--nodes", cluster.node_count, "Number of storage nodes")
      .set_range(1, kMaxNodeId.value);
  simulate.add_option("--racks", cluster.rack_count, "Number of racks")
      .set_range(1, kMaxNodeId.value);
  simulate.add_option("--zones", cluster.zone_count, "Number of zones, which the pool then spans")
      .set_range(0, kMaxNodeId.value);
  simulate.add_option("--pgs", cluster.pg_count, "Number of placement groups, a power of two");
  simulate.add_option("--replicas", cluster.replica_count, "Replica count");
  simulate.add_option("--max-weight", cluster.max_weight, "Give the nodes weights from 1 to this")
      .set_range(1, UINT16_MAX);
  simulate.add_flag("--balance", arguments.balances, "Run the balancer first");
  simulate.add_option("--add-nodes", arguments.added_node_count,
                      "Number of nodes to add, for the movement figures");
  simulate.add_json_flag(arguments.prints_json);
}

}  // namespace reckon
