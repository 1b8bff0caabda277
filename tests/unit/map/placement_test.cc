#include "map/placement.h"

#include <gmock/gmock.h>

#include <cmath>

#include "common/mix_bits.h"
#include "map/movement.h"
#include "unit/map/map_generators.h"

namespace reckon {
namespace {

// Returns the zones that have nodes that are up, with less than a third of the weight that is in.
std::set<std::string> list_depleted_zones(const ClusterMap& map) {
  std::map<std::string, uint64_t> in_weights;
  std::map<std::string, uint64_t> up_weights;
  for (const StrawNode& node : map.get_straw_table().get_nodes()) {
    const std::string& zone = map.find_node(node.id)->zone;
    if (map.is_eligible(node.id, Eligibility::In)) in_weights[zone] += node.weight;
    if (map.is_eligible(node.id, Eligibility::UpAndIn)) up_weights[zone] += node.weight;
  }
  std::set<std::string> zones;
  for (const auto& [zone, weight] : up_weights) {
    if (3 * weight < in_weights[zone]) zones.insert(zone);
  }
  return up_weights.size() - zones.size() >= 2 ? zones : std::set<std::string>();
}

// The definition of placement: scores every node, and compares failure domains by name.
ReplicaSet place_by_definition(const ClusterMap& map, const PoolInfo& pool, PgId pg,
                               Eligibility eligibility) {
  const std::vector<const NodeInfo*> ranking = rank_every_node(map, pg);
  std::set<std::string> seen_zones;
  const std::set<std::string> depleted_zones = list_depleted_zones(map);
  std::vector<const NodeInfo*> members;
  const auto add_node = [&](const NodeInfo* node, auto get_domain) {
    if (map.is_eligible(node->id, eligibility) && members.size() < pool.replica_count &&
        std::ranges::count(members, std::invoke(get_domain, node), get_domain) == 0) {
      members.push_back(node);
    }
  };
  for (const NodeInfo* const node : ranking) {
    const bool is_best_of_zone = seen_zones.insert(node->zone).second;
    if (pool.failure_domain == FailureDomain::Zone &&
        (is_best_of_zone || !depleted_zones.contains(node->zone))) {
      add_node(node, &NodeInfo::zone);
    }
  }
  for (const NodeInfo* const node : ranking) {
    if (pool.failure_domain != FailureDomain::Host) add_node(node, &NodeInfo::rack);
  }
  for (const NodeInfo* const node : ranking) {
    add_node(node, [](const NodeInfo* other) { return other->rack + "/" + other->host; });
  }
  ReplicaSet ids;
  for (const NodeInfo* const node : members) ids.push_back(node->id);
  return ids;
}

size_t count_zones(const ClusterMap& map, const ReplicaSet& members) {
  std::set<std::string> zones;
  for (const NodeId id : members) zones.insert(map.find_node(id)->zone);
  return zones.size();
}

// Returns the successor of `map` in which `up_count` nodes of zone0 are up.
MapPointer stop_zone(const MapPointer& map, size_t up_count) {
  MapEditor editor(map);
  for (size_t index = 0; const NodeInfo& node : map->get_nodes()) {
    if (node.zone != "zone0" || index++ < up_count) continue;
    EXPECT_TRUE(editor.set_liveness(node.id, {.is_in = true}));
  }
  return editor.build_map();
}

std::vector<uint32_t> get_member_ids(const ClusterMap& map, uint32_t pg_index) {
  std::vector<uint32_t> ids;
  for (const NodeId id : compute_replica_set(map, {kDefaultPool, pg_index})) {
    ids.push_back(id.value);
  }
  return ids;
}

RC_GTEST_PROP(Placement, EqualsItsDefinition, ()) {
  const MapPointer map = generate_map(*rc::gen::element(10, 40, 200));
  const PoolInfo& pool = map->get_pools().front();
  for (PgId pg{pool.id, 0}; pg.index < pool.pg_count; ++pg.index) {
    RC_ASSERT(compute_replica_set(*map, pg) ==
              place_by_definition(*map, pool, pg, Eligibility::UpAndIn));
    RC_ASSERT(compute_target_set(*map, pg) == place_by_definition(*map, pool, pg, Eligibility::In));
  }
}

RC_GTEST_PROP(Placement, RankingAtEachDepthIsAPrefixOfTheFullRanking, (uint32_t pg_index)) {
  const MapPointer map = generate_map(200);
  const StrawTable& table = map->get_straw_table();
  const Ranking full = table.rank_nodes({kDefaultPool, pg_index}, StrawTable::kMaxDepth);
  RC_ASSERT(full.size() == table.get_nodes().size());
  for (int depth = 0; depth < StrawTable::kMaxDepth; ++depth) {
    const Ranking prefix = table.rank_nodes({kDefaultPool, pg_index}, depth);
    for (size_t rank = 0; rank < prefix.size(); ++rank) {
      RC_ASSERT(prefix[rank].node->id == full[rank].node->id);
    }
  }
}

RC_GTEST_PROP(Placement, FailureOfANodeKeepsEveryOtherMember, ()) {
  const MapPointer before = generate_map(30);
  RC_PRE(!before->get_nodes().empty());
  const NodeId failed_id{generate_index(before->get_nodes().size())};
  MapEditor editor(before);
  RC_ASSERT(editor.set_liveness(failed_id, {}).has_value());
  const MapPointer after = editor.build_map();
  // A depleted zone keeps only its targets; see the next test.
  RC_PRE(before->get_pools().front().failure_domain != FailureDomain::Zone ||
         (before->get_depleted_zones().empty() && after->get_depleted_zones().empty()));
  for (uint32_t pg_index = 0; pg_index < before->get_pools().front().pg_count; ++pg_index) {
    const std::vector<uint32_t> old_members = get_member_ids(*before, pg_index);
    const std::vector<uint32_t> new_members = get_member_ids(*after, pg_index);
    if (std::ranges::count(old_members, failed_id.value) == 0) {
      RC_ASSERT(new_members == old_members);
    }
    for (const uint32_t id : old_members) {
      RC_ASSERT(std::ranges::count(new_members, id) == (id == failed_id.value ? 0 : 1));
    }
  }
}

RC_GTEST_PROP(Placement, EveryTargetThatIsUpIsAMember, ()) {
  const MapPointer map = generate_map(40);
  for (const PgId pg : list_pg_ids(map->get_pools().front())) {
    const ReplicaSet members = compute_replica_set(*map, pg);
    for (const NodeId id : compute_target_set(*map, pg)) {
      RC_ASSERT(std::ranges::count(members, id) == map->is_eligible(id, Eligibility::UpAndIn));
    }
  }
}

RC_GTEST_PROP(Placement, ZonePoolSpansTheZonesThatAreUp, ()) {
  MapEditor editor(generate_map(40));
  const PoolInfo pool{.name = "zones",
                      .pg_count = 64,
                      .replica_count = 1 + generate_index(kMaxReplicaCount),
                      .failure_domain = FailureDomain::Zone};
  RC_ASSERT(editor.create_pool(pool).has_value());
  const MapPointer map = editor.build_map();
  std::set<std::string> in_zones;
  std::set<std::string> up_zones;
  std::set<std::string> up_hosts;
  for (const NodeInfo& node : map->get_nodes()) {
    if (node.weight == 0 || !map->is_eligible(node.id, Eligibility::In)) continue;
    in_zones.insert(node.zone);
    if (!map->is_eligible(node.id, Eligibility::UpAndIn)) continue;
    up_zones.insert(node.zone);
    up_hosts.insert(node.rack + "/" + node.host);
  }
  const size_t replica_count = pool.replica_count;
  const size_t required_count = std::max(std::min<size_t>(up_zones.size(), 2),
                                         up_zones.size() - list_depleted_zones(*map).size());
  for (const PgId pg : list_pg_ids(map->get_pools().back())) {
    const ReplicaSet members = compute_replica_set(*map, pg);
    RC_ASSERT(members.size() == std::min(replica_count, up_hosts.size()));
    RC_ASSERT(count_zones(*map, members) >= std::min(replica_count, required_count));
    RC_ASSERT(count_zones(*map, compute_target_set(*map, pg)) ==
              std::min(replica_count, in_zones.size()));
  }
}

TEST(Placement, NoNodeOfAFailingZoneGetsMuchMoreThanThreeTimesItsShare) {
  const MapPointer base = make_synthetic_map({.zone_count = 3}).value();
  for (const size_t up_count : {0, 1, 8, 40, 66, 67, 160}) {
    const MapPointer map = stop_zone(base, up_count);
    std::map<NodeId, uint32_t> pg_counts;
    for (const PgId pg : list_pg_ids(map->get_pools().front())) {
      const ReplicaSet members = compute_replica_set(*map, pg);
      ASSERT_EQ(members.size(), 3);
      ASSERT_GE(count_zones(*map, members), up_count >= 67 ? 3 : 2);
      for (const NodeId id : members) ++pg_counts[id];
    }
    EXPECT_LT(std::ranges::max(std::views::values(pg_counts)), 3.5 * 3 * 32768 / 600) << up_count;
  }
}

TEST(Placement, RackPoolIgnoresZones) {
  const MapPointer base = make_synthetic_map({.pg_count = 4096}).value();
  MapEditor editor(base);
  for (int rack = 0; rack < 15; ++rack) {
    ASSERT_TRUE(editor.move_rack(fmt::format("rack{}", rack), fmt::format("zone{}", rack % 3)));
  }
  EXPECT_EQ(estimate_movement(*base, *editor.build_map()).moved_replica_count, 0);
}

RC_GTEST_PROP(StrawHash, VectorAndScalarFiltersAgree, (uint64_t seed)) {
  const uint64_t pg_seed = mix_bits(seed);
  const int shift = generate_index(32);
  StrawBlock block{};
  for (size_t lane = 0; lane < StrawBlock::kSize; ++lane) {
    block.node_seeds[lane] = generate_index(UINT32_MAX);
    const uint32_t boundary = draw_straw_hash(pg_seed, block.node_seeds[lane]) >> shift;
    block.thresholds[lane] = *rc::gen::element(boundary - 1, boundary, generate_index(UINT32_MAX));
  }
  RC_ASSERT(filter_block(block, pg_seed, shift) == filter_block_scalar(block, pg_seed, shift));
}

TEST(StrawHash, ScoreIsMonotonicAndSlightlyAboveTheExactLogarithm) {
  uint64_t previous_score = 0;
  for (uint64_t hash = 0; hash <= UINT32_MAX;
       hash += 1 + std::min(hash, UINT32_MAX - hash) / 1000) {
    const uint64_t score = compute_straw_score(hash, 1);
    const double exact = -std::log1p(-std::ldexp(hash, -32)) / std::log(2);
    ASSERT_GE(score, previous_score) << hash;
    ASSERT_GE(std::ldexp(score, -kScoreFractionBits), exact * (1 - 1e-12)) << hash;
    ASSERT_LE(std::ldexp(score, -kScoreFractionBits), exact * 1.001 + 1e-9) << hash;
    previous_score = score;
  }
}

// A failure here means that existing clusters would look for their objects on other nodes.
TEST(Placement, MatchesFixedVectors) {
  const MapPointer map = make_synthetic_map({.max_weight = 4}).value();
  EXPECT_EQ(hash_object_name("live/0001.ts"), 5767493070617576040U);
  EXPECT_EQ(get_pg(map->get_pools().front(), hash_object_name("live/0001.ts")).index, 10245U);
  EXPECT_THAT(get_member_ids(*map, 0), testing::ElementsAre(424, 188, 512));
  EXPECT_THAT(get_member_ids(*map, 32767), testing::ElementsAre(137, 134, 367));
  uint64_t digest = 0;
  for (uint32_t pg_index = 0; pg_index < 32768; ++pg_index) {
    for (const uint32_t id : get_member_ids(*map, pg_index)) digest = mix_bits(digest ^ id);
  }
  EXPECT_EQ(digest, 5923535035507344024U);
}

TEST(Placement, ZonePoolMatchesFixedVectors) {
  const MapPointer base = make_synthetic_map({.max_weight = 4, .zone_count = 3}).value();
  const auto compute_digest = [](const ClusterMap& map) {
    uint64_t digest = 0;
    for (uint32_t pg_index = 0; pg_index < 32768; ++pg_index) {
      for (const uint32_t id : get_member_ids(map, pg_index)) digest = mix_bits(digest ^ id);
    }
    return digest;
  };
  EXPECT_EQ(compute_digest(*base), 6035384226099823648U);
  EXPECT_EQ(compute_digest(*stop_zone(base, 40)), 17172421804304154361U);
}

TEST(Placement, SelectsNodesInProportionToWeight) {
  constexpr uint32_t kPgCount = 1 << 18;
  const MapPointer map =
      make_synthetic_map({.pg_count = kPgCount, .replica_count = 1, .max_weight = 4}).value();
  double total_weight = 0;
  for (const NodeInfo& node : map->get_nodes()) total_weight += node.weight;
  double chi_square = 0;
  const MovementEstimate counts = estimate_movement(*map, *map);
  for (const NodeInfo& node : map->get_nodes()) {
    const double expected = node.weight / total_weight * kPgCount;
    chi_square += std::pow(counts.nodes.at(node.id).count_after - expected, 2) / expected;
  }
  // Four standard deviations for 599 degrees of freedom.
  EXPECT_NEAR(chi_square, 599, 140);
}

TEST(Placement, AddedNodeReceivesItsShareAndNothingElseMoves) {
  const MapPointer before = make_synthetic_map({}).value();
  const MovementEstimate movement =
      estimate_movement(*before, *add_synthetic_nodes(before, {}, 1).value());
  EXPECT_EQ(movement.moved_replica_count, movement.nodes.at({600}).count_after);
  EXPECT_NEAR(movement.moved_replica_count, 3 * 32768 / 601.0, 50);
  EXPECT_EQ(movement.replica_count, 3U * 32768);
  EXPECT_EQ(movement.undersized_pg_count, 0U);
}

TEST(Placement, UnknownPgHasNoMembers) {
  const MapPointer map = make_synthetic_map({.node_count = 6, .pg_count = 8}).value();
  EXPECT_TRUE(compute_replica_set(*map, {kDefaultPool, 8}).empty());
  EXPECT_TRUE(compute_replica_set(*map, {PoolId{2}, 0}).empty());
}

}  // namespace
}  // namespace reckon
