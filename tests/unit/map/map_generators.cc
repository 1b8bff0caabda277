#include "unit/map/map_generators.h"

#include "common/codec.h"

namespace reckon {
namespace {

NodeInfo generate_node(NodeId id, uint32_t rack_count) {
  const uint32_t weight = *rc::gen::weightedElement<uint32_t>({{100, kUnitWeight},
                                                               {50, 3 * kUnitWeight},
                                                               {20, 20 * kUnitWeight},
                                                               {10, 0},
                                                               {5, 1},
                                                               {1, UINT32_MAX}});
  const uint32_t rack_index = generate_index(rack_count);
  return {
      .id = id,
      .address = fmt::format("node{}:{}", id, generate_index(2)),
      .rack = fmt::format("rack{}", rack_index),
      .host = fmt::format("host{}", generate_index(3)),
      .weight = weight,
      .store_id = {1 + generate_index(2)},
      .zone = fmt::format("zone{}", generate_index(8) == 0 ? generate_index(4) : rack_index % 3)};
}

Result<void> set_node_and_zone(MapEditor& editor, const NodeInfo& node) {
  return editor.set_node(node).and_then([&] { return editor.move_rack(node.rack, node.zone); });
}

NodeLiveness generate_liveness() {
  return {.boot_id = {*rc::gen::element<uint64_t>(1, 2, 1000, UINT64_MAX)},
          .is_up = generate_index(4) > 0,
          .is_in = generate_index(8) > 0,
          .is_lost = generate_index(8) == 0,
          .is_slow = generate_index(6) == 0};
}

void add_pool(MapEditor& editor) {
  RC_ASSERT(editor
                .create_pool({.name = fmt::format("pool{}", editor.get_settings().next_pool_id),
                              .pg_count = 1U << generate_index(7),
                              .replica_count = 1 + generate_index(kMaxReplicaCount),
                              .failure_domain = static_cast<FailureDomain>(generate_index(3))})
                .has_value());
}

void add_node(MapEditor& editor, NodeId id, uint32_t rack_count) {
  RC_ASSERT(set_node_and_zone(editor, generate_node(id, rack_count)).has_value());
  if (generate_index(10) > 0) RC_ASSERT(editor.set_liveness(id, generate_liveness()).has_value());
}

// Stops or starts most nodes of `zone`.
Result<void> change_zone_liveness(MapEditor& editor, const std::string& zone) {
  const bool is_up = generate_index(2) == 0;
  for (const NodeInfo* const node : editor.list_nodes()) {
    if (node->zone != zone || generate_index(5) == 0) continue;
    NodeLiveness liveness = editor.get_liveness(node->id);
    liveness.is_up = is_up;
    RECKON_RETURN_IF_ERROR(editor.set_liveness(node->id, liveness));
  }
  return {};
}

Result<void> change_node(MapEditor& editor, NodeInfo node) {
  switch (generate_index(9)) {
    case 0:
      return editor.remove_node(node.id);
    case 1:
      return set_node_and_zone(editor, generate_node(node.id, 4));
    case 2:
      node.correction = kMinCorrection + generate_index(3 * kUnitWeight);
      return editor.set_node(node);
    case 3:
      return change_zone_liveness(editor, node.zone);
    default:
      return editor.set_liveness(node.id, generate_liveness());
  }
}

void change_settings(MapEditor& editor) {
  const std::vector<PoolInfo>& pools = editor.get_settings().pools;
  if (generate_index(3) == 0) {
    editor.set_maintenance(generate_index(2) == 0);
  } else if (!pools.empty() && generate_index(2) == 0) {
    PoolInfo pool = pools[generate_index(pools.size())];
    ++pool.quota_bytes;
    RC_ASSERT(editor.update_pool(pool).has_value());
    // From that level on, a merged delta omits the other pools.
    if (generate_index(2) == 0) std::ignore = editor.raise_min_client_level(kRelease05FeatureLevel);
  } else if (pools.size() > generate_index(4)) {
    RC_ASSERT(editor.delete_pool(pools[generate_index(pools.size())].id).has_value());
  } else {
    add_pool(editor);
  }
}

}  // namespace

uint32_t generate_index(size_t limit) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<uint32_t>(0, limit));
}

MapPointer generate_map(uint32_t max_node_count) {
  MapEditor editor(ClusterId{7});
  RC_ASSERT(editor.set_initial_feature_level(kMaxFeatureLevel).has_value());
  const uint32_t rack_count = 1 + generate_index(8);
  const uint32_t node_count = generate_index(max_node_count + 1);
  for (uint32_t id = 0; id < node_count; ++id) add_node(editor, {id}, rack_count);
  add_pool(editor);
  return editor.build_map();
}

MapDelta generate_delta(const MapPointer& base) {
  MapEditor editor(base);
  for (uint32_t count = 1 + generate_index(3); count > 0; --count) {
    const NodeId id{generate_index(base->get_nodes().size() + 2)};
    if (generate_index(10) == 0) {
      change_settings(editor);
    } else if (const NodeInfo* node = editor.find_node(id)) {
      RC_ASSERT(change_node(editor, *node).has_value());
    } else {
      add_node(editor, id, 4);
    }
  }
  return editor.build_delta();
}

std::vector<const NodeInfo*> rank_every_node(const ClusterMap& map, PgId seed) {
  std::set<std::pair<uint64_t, NodeId>> scores;
  for (const StrawNode& node : map.get_straw_table().get_nodes()) {
    const uint32_t hash = draw_straw_hash(make_pg_seed(seed), make_node_seed(node.id));
    if (map.is_eligible(node.id, Eligibility::In)) {
      scores.emplace(compute_straw_score(hash, node.weight), node.id);
    }
  }
  std::vector<const NodeInfo*> ranking;
  ranking.reserve(scores.size());
  for (const auto& [score, id] : scores) ranking.push_back(map.find_node(id));
  return ranking;
}

bool are_maps_equal(const ClusterMap& left, const ClusterMap& right) {
  // The encoding omits the liveness of removed nodes.
  for (NodeId id; id.value < 100; ++id.value) {
    if (left.get_liveness(id) != right.get_liveness(id)) return false;
  }
  return encode(make_full_delta(left)) == encode(make_full_delta(right));
}

}  // namespace reckon
