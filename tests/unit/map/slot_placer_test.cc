#include "map/slot_placer.h"

#include <gmock/gmock.h>

#include "common/mix_bits.h"
#include "map/pg_layout.h"
#include "unit/map/map_generators.h"

namespace reckon {
namespace {

ErasureProfile generate_profile() {
  return {static_cast<uint8_t>(2 + generate_index(8)), static_cast<uint8_t>(1 + generate_index(5))};
}

FailureDomain generate_domain() { return static_cast<FailureDomain>(generate_index(3)); }

size_t count_largest_domain(const ClusterMap& map, const SlotTargets& targets,
                            std::string NodeInfo::* label) {
  std::map<std::string, size_t> counts;
  size_t max_count = 0;
  for (const NodeId id : targets)
    max_count = std::max(max_count, ++counts[map.find_node(id)->*label]);
  return max_count;
}

// Runs every pass over the whole ranking, and compares failure domains by name.
SlotTargets place_slots_by_definition(const ClusterMap& map, FailureDomain domain,
                                      ErasureProfile profile, PgId pg) {
  const std::vector<const NodeInfo*> ranking = rank_every_node(map, pg.get_shard_set(0));
  SlotTargets targets;
  const auto run_pass = [&](size_t max_per_zone, size_t max_per_rack) {
    for (const NodeInfo* const node : ranking) {
      size_t same_zone_count = 0;
      size_t same_rack_count = 0;
      bool is_host_used = false;
      for (const NodeId id : targets) {
        const NodeInfo& target = *map.find_node(id);
        same_zone_count += target.zone == node->zone;
        same_rack_count += target.rack == node->rack;
        is_host_used |= target.rack == node->rack && target.host == node->host;
      }
      if (targets.size() < profile.get_slot_count() && same_zone_count < max_per_zone &&
          same_rack_count < max_per_rack && !is_host_used) {
        targets.push_back(node->id);
      }
    }
  };
  if (domain == FailureDomain::Host) run_pass(SIZE_MAX, SIZE_MAX);
  for (size_t limit = 1; limit <= profile.parity_count; ++limit) {
    if (domain == FailureDomain::Rack) run_pass(SIZE_MAX, limit);
    if (domain != FailureDomain::Zone) continue;
    for (size_t rack_limit = 1; rack_limit <= limit; ++rack_limit) run_pass(limit, rack_limit);
  }
  return targets;
}

RC_GTEST_PROP(SlotPlacer, EqualsItsDefinitionAndKeepsItsLimits, ()) {
  const MapPointer map = generate_map(*rc::gen::element(10, 40, 200));
  const FailureDomain domain = generate_domain();
  const ErasureProfile profile = generate_profile();
  const SlotPlacer placer(*map, domain, profile);
  for (const PgId pg : list_pg_ids(map->get_pools().front())) {
    const SlotTargets targets = placer.compute_targets(pg);
    RC_ASSERT(targets == place_slots_by_definition(*map, domain, profile, pg));
    RC_ASSERT(placer.check_profile_fits().has_value() ==
              (targets.size() == profile.get_slot_count()));
    if (domain == FailureDomain::Host) continue;
    const auto label = domain == FailureDomain::Zone ? &NodeInfo::zone : &NodeInfo::rack;
    RC_ASSERT(count_largest_domain(*map, targets, label) <= profile.parity_count);
  }
}

RC_GTEST_PROP(SlotPlacer, NodeThatIsMarkedOutChangesOnlyItsOwnTarget, ()) {
  const MapPointer before = generate_map(60);
  RC_PRE(!before->get_nodes().empty());
  const NodeId removed_id{generate_index(before->get_nodes().size())};
  MapEditor editor(before);
  RC_ASSERT(editor.set_liveness(removed_id, {}).has_value());
  const MapPointer after = editor.build_map();
  const FailureDomain domain = generate_domain();
  const ErasureProfile profile = generate_profile();
  const SlotPlacer old_placer(*before, domain, profile);
  const SlotPlacer new_placer(*after, domain, profile);
  for (const PgId pg : list_pg_ids(before->get_pools().front())) {
    const SlotTargets new_targets = new_placer.compute_targets(pg);
    for (const NodeId id : old_placer.compute_targets(pg)) {
      RC_ASSERT(std::ranges::count(new_targets, id) == (id == removed_id ? 0 : 1));
    }
  }
}

TEST(SlotPlacer, SpreadsTwelveSlotsEvenlyOverThreeZones) {
  const MapPointer map = make_synthetic_map({.pg_count = 1024, .zone_count = 3}).value();
  const MapPointer flapped_map = apply_delta(map, make_flap_delta(map, "rack0")).value();
  const SlotPlacer placer(*map, FailureDomain::Zone, {7, 5});
  const SlotPlacer flapped_placer(*flapped_map, FailureDomain::Zone, {7, 5});
  uint64_t digest = 0;
  for (const PgId pg : list_pg_ids(map->get_pools().front())) {
    const SlotTargets targets = placer.compute_targets(pg);
    ASSERT_EQ(targets.size(), 12);
    ASSERT_EQ(count_largest_domain(*map, targets, &NodeInfo::zone), 4);
    ASSERT_EQ(count_largest_domain(*map, targets, &NodeInfo::rack), 1);
    ASSERT_EQ(flapped_placer.compute_targets(pg), targets);
    for (const NodeId id : targets) digest = mix_bits(digest ^ id.value);
  }
  // A change would move the shards of existing clusters.
  EXPECT_EQ(digest, 1595575341693197284U);
}

TEST(SlotPlacer, SaysWhyAProfileDoesNotFit) {
  const auto describe_error = [](const SyntheticCluster& cluster, FailureDomain domain) {
    const MapPointer map = make_synthetic_map(cluster).value();
    const Result<void> result = SlotPlacer(*map, domain, {8, 3}).check_profile_fits();
    return result ? "" : result.error().message;
  };
  EXPECT_EQ(describe_error({.node_count = 10}, FailureDomain::Host),
            "erasure code 8+3 needs 11 hosts, but 10 have a node that is in");
  EXPECT_THAT(describe_error({.rack_count = 3}, FailureDomain::Rack),
              testing::EndsWith("can hold only 9 that way (rack count: 3)"));
  EXPECT_THAT(describe_error({.zone_count = 3}, FailureDomain::Zone),
              testing::EndsWith("can hold only 9 that way (zone count: 3)"));
  EXPECT_EQ(describe_error({.rack_count = 3}, FailureDomain::Host), "");
  EXPECT_EQ(describe_error({.rack_count = 4}, FailureDomain::Rack), "");
  EXPECT_EQ(describe_error({.zone_count = 4}, FailureDomain::Zone), "");
}

}  // namespace
}  // namespace reckon
