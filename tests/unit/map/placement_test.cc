#include "map/placement.h"

#include <gmock/gmock.h>

#include <cmath>

#include "common/mix_bits.h"
#include "map/movement.h"
#include "unit/map/map_generators.h"

namespace reckon {
namespace {

// The definition of placement: scores every node, and compares failure domains by name.
ReplicaSet place_by_definition(const ClusterMap& map, const PoolInfo& pool, PgId pg,
                               Eligibility eligibility) {
  std::set<std::pair<uint64_t, NodeId>> ranking;
  for (const StrawNode& node : map.get_straw_table().get_nodes()) {
    const uint32_t hash = draw_straw_hash(make_pg_seed(pg), make_node_seed(node.id));
    if (map.is_eligible(node.id, eligibility)) {
      ranking.emplace(compute_straw_score(hash, node.weight), node.id);
    }
  }
  ReplicaSet members;
  for (const bool needs_distinct_racks : {pool.failure_domain == FailureDomain::Rack, false}) {
    for (const auto& [score, id] : ranking) {
      const NodeInfo& node = *map.find_node(id);
      const bool has_conflict = std::ranges::any_of(members, [&](NodeId member_id) {
        const NodeInfo& member = *map.find_node(member_id);
        return member.rack == node.rack && (needs_distinct_racks || member.host == node.host);
      });
      if (!has_conflict && members.size() < pool.replica_count) members.push_back(id);
    }
  }
  return members;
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
