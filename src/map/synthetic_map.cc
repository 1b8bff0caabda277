#include "map/synthetic_map.h"

#include "common/assertion.h"
#include "common/mix_bits.h"
#include "map/feature_level.h"
#include "map/map_editor.h"

namespace reckon {
namespace {

Result<void> add_nodes(MapEditor& editor, const SyntheticCluster& cluster, uint32_t first_id,
                       uint32_t count) {
  for (uint32_t id = first_id; id - first_id < count; ++id) {
    const uint64_t random_bits = mix_bits(id);
    RECKON_RETURN_IF_ERROR(editor.set_node({
        .id = {id},
        .address = fmt::format("10.1.{}.{}:7400", id / 256, id % 256),
        .rack = fmt::format("rack{}", id % cluster.rack_count),
        .host = fmt::format("storage{}", id),
        .weight = static_cast<uint32_t>(1 + random_bits % cluster.max_weight) * kUnitWeight,
        .store_id = {random_bits},
        .zone = cluster.zone_count == 0
                    ? ""
                    : fmt::format("zone{}", id % cluster.rack_count % cluster.zone_count),
    }));
    RECKON_RETURN_IF_ERROR(
        editor.set_liveness({id}, {.boot_id = {1}, .is_up = true, .is_in = true}));
  }
  return {};
}

}  // namespace

Result<MapPointer> make_synthetic_map(const SyntheticCluster& cluster) {
  MapEditor editor(ClusterId{mix_bits(0)});
  RECKON_RETURN_IF_ERROR(editor.set_initial_feature_level(kMaxFeatureLevel));
  RECKON_RETURN_IF_ERROR(editor.set_feature_level(kMaxFeatureLevel));
  RECKON_RETURN_IF_ERROR(editor.set_monitors(
      {{{0}, "10.0.0.1:7300"}, {{1}, "10.0.0.2:7300"}, {{2}, "10.0.0.3:7300"}}));
  RECKON_RETURN_IF_ERROR(editor.create_pool(
      {.name = "default",
       .pg_count = cluster.pg_count,
       .replica_count = cluster.replica_count,
       .failure_domain = cluster.zone_count == 0 ? FailureDomain::Rack : FailureDomain::Zone}));
  RECKON_RETURN_IF_ERROR(add_nodes(editor, cluster, 0, cluster.node_count));
  return editor.build_map();
}

Result<MapPointer> add_synthetic_nodes(const MapPointer& map, const SyntheticCluster& cluster,
                                       uint32_t count) {
  MapEditor editor(map);
  RECKON_RETURN_IF_ERROR(add_nodes(editor, cluster, map->get_nodes().size(), count));
  return editor.build_map();
}

MapDelta make_flap_delta(const MapPointer& base, std::string_view rack) {
  MapEditor editor(base);
  for (const NodeInfo& node : base->get_nodes()) {
    if (node.rack != rack) continue;
    NodeLiveness liveness = base->get_liveness(node.id);
    liveness.is_up = !liveness.is_up;
    if (liveness.is_up) ++liveness.boot_id.value;
    RECKON_ASSERT(editor.set_liveness(node.id, liveness));
  }
  return editor.build_delta();
}

}  // namespace reckon
