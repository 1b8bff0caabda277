#include "map/assignment_tracker.h"

#include "map/map_editor.h"
#include "unit/map/map_generators.h"

namespace reckon {
namespace {

// Each has the replica count of the pg.
using Members = std::vector<std::tuple<NodeId, BootId, uint32_t>>;

std::map<PgId, Members> find_memberships(const ClusterMap& map, NodeId node_id) {
  std::map<PgId, Members> memberships;
  for (const PoolInfo& pool : map.get_pools()) {
    for (const PgId pg : list_pg_ids(pool)) {
      const ReplicaSet members = compute_replica_set(map, pg);
      if (std::ranges::count(members, node_id) == 0) continue;
      for (const NodeId id : members) {
        memberships[pg].emplace_back(id, map.get_liveness(id).boot_id, get_replica_count(pool, pg));
      }
    }
  }
  return memberships;
}

std::set<PgId> find_changed_pgs(const ClusterMap& before, const ClusterMap& after, NodeId node_id) {
  std::vector<std::pair<PgId, Members>> differences;
  std::ranges::set_symmetric_difference(find_memberships(before, node_id),
                                        find_memberships(after, node_id),
                                        std::back_inserter(differences));
  std::set<PgId> pgs;
  for (const auto& [pg, members] : differences) pgs.insert(pg);
  return pgs;
}

// Gives each pool arbitrary domains and pending slices, if the client level allows that.
MapPointer change_conversions(const MapPointer& map) {
  MapEditor editor(map);
  for (PoolInfo pool : map->get_pools()) {
    pool.failure_domain = static_cast<FailureDomain>(generate_index(3));
    pool.conversion = {static_cast<FailureDomain>(generate_index(3)),
                       static_cast<uint16_t>(generate_index(1 << DomainConversion::kSliceCount))};
    std::ignore = editor.update_pool(pool);
  }
  return editor.build_map();
}

// Gives each pool arbitrary replica counts, if the client level allows that.
MapPointer change_replica_counts(const MapPointer& map) {
  const auto generate_count = [] { return 1 + generate_index(kMaxReplicaCount); };
  MapEditor editor(map);
  for (PoolInfo pool : map->get_pools()) {
    if (generate_index(2) == 0) pool.replica_count = generate_count();
    pool.replica_change = {
        generate_count(), generate_count(),
        static_cast<uint16_t>(generate_index(1 << DomainConversion::kSliceCount))};
    if (generate_index(3) == 0) pool.replica_change.reset();
    std::ignore = editor.update_pool(pool);
  }
  return editor.build_map();
}

// Splits some pgs of each pool, or undoes a batch as a monitor cold start can.
MapPointer change_split_cursors(const MapPointer& map) {
  MapEditor editor(map);
  std::ignore = editor.set_feature_level(kRelease05FeatureLevel);
  RC_ASSERT(editor.raise_min_client_level(kRelease05FeatureLevel).has_value());
  for (PoolInfo pool : map->get_pools()) {
    if (get_completed_pg_count(pool) > 64) continue;
    pool.target_split_depth = pool.split_depth + 1;
    pool.split_limit = generate_index(get_completed_pg_count(pool) + 1);
    advance_split_cursor(pool);
    RC_ASSERT(editor.update_pool(pool).has_value());
  }
  return editor.build_map();
}

void check_trackers_from(MapPointer map) {
  MapPointer previous_map = make_empty_map({});
  std::map<NodeId, AssignmentTracker> trackers;
  for (NodeId id; id.value < 6; ++id.value) trackers.emplace(id, id);
  for (int step = 0; step < 40; ++step) {
    for (auto& [id, tracker] : trackers) {
      // The trackers of the even nodes work in one call, and the others in slices.
      const size_t slice_size = id.value % 2 == 0 ? SIZE_MAX : id.value;
      std::vector<PgAssignment> changes;
      do {
        const uint64_t placement_count = tracker.get_placement_count();
        std::ranges::move(tracker.advance_map(map, slice_size), std::back_inserter(changes));
        RC_ASSERT(tracker.get_placement_count() - placement_count <= slice_size);
      } while (tracker.has_pending_pgs());
      // The first slice also has the pgs of deleted pools.
      if (slice_size != SIZE_MAX) std::ranges::sort(changes, {}, &PgAssignment::pg);
      RC_ASSERT(std::ranges::equal(changes, find_changed_pgs(*previous_map, *map, id), {},
                                   &PgAssignment::pg));
      for (const PgAssignment& change : changes) {
        RC_ASSERT(change.replica_set == compute_replica_set(*map, change.pg));
      }
    }
    previous_map = map;
    for (uint32_t count = 1 + generate_index(2); count > 0; --count) {
      map = apply_delta(map, generate_delta(map)).value();
    }
    if (generate_index(4) == 0) map = change_conversions(map);
    if (generate_index(4) == 0) map = change_replica_counts(map);
    if (generate_index(4) == 0) map = change_split_cursors(map);
  }
}

RC_GTEST_PROP(AssignmentTracker, EqualsPlacingEveryPgAtEveryEpoch, ()) {
  check_trackers_from(generate_map(*rc::gen::element(6, 24)));
}

RC_GTEST_PROP(AssignmentTracker, EqualsPlacingEveryPgOfAZonePool, ()) {
  check_trackers_from(make_synthetic_map({.node_count = 24,
                                          .rack_count = *rc::gen::element(4U, 8U),
                                          .pg_count = 32,
                                          .replica_count = 2 + generate_index(4),
                                          .zone_count = 3 + generate_index(2)})
                          .value());
}

MapPointer add_single_pg_pools(const MapPointer& map, uint32_t pool_count) {
  MapEditor editor(map);
  for (uint32_t index = 0; index < pool_count; ++index) {
    EXPECT_TRUE(editor.create_pool({.name = fmt::format("bucket{}", index), .pg_count = 1}));
  }
  return editor.build_map();
}

RC_GTEST_PROP(AssignmentTracker, EqualsPlacingEveryPgOfManySmallPools, ()) {
  check_trackers_from(add_single_pg_pools(
      make_synthetic_map({.node_count = 24, .rack_count = 4, .pg_count = 1}).value(), 12));
}

RC_GTEST_PROP(AssignmentTracker, ReportsEveryPgOfAPoolWhosePlacementFieldsChange, ()) {
  const auto make_map = [](uint32_t pg_count, uint32_t replica_count) {
    return make_synthetic_map({.node_count = 12,
                               .rack_count = 4,
                               .pg_count = pg_count,
                               .replica_count = replica_count})
        .value();
  };
  const MapPointer before = make_map(64, 3);
  const MapPointer after = *rc::gen::arbitrary<bool>() ? make_map(*rc::gen::element(16, 256), 3)
                                                       : make_map(64, *rc::gen::element(2, 4));
  const NodeId id{generate_index(12)};
  AssignmentTracker tracker(id);
  tracker.advance_map(before);

  std::map<PgId, Members> expected_pgs = find_memberships(*before, id);
  expected_pgs.merge(find_memberships(*after, id));
  RC_ASSERT(std::ranges::equal(tracker.advance_map(after), std::views::keys(expected_pgs), {},
                               &PgAssignment::pg));
  const MapPointer next = apply_delta(after, make_flap_delta(after, "rack1")).value();
  RC_ASSERT(std::ranges::equal(tracker.advance_map(next), find_changed_pgs(*after, *next, id), {},
                               &PgAssignment::pg));
}

TEST(AssignmentTracker, PlacesOnlyItsOwnPgsWhileARackFlaps) {
  // Node 0 is in the flapping rack, and node 1 is not.
  for (const NodeId id : {NodeId{0}, NodeId{1}}) {
    MapPointer map = make_synthetic_map({}).value();
    AssignmentTracker tracker(id);
    const auto flap_rack = [&](int epoch_count) {
      for (; epoch_count > 0; --epoch_count) {
        tracker.advance_map(map);
        map = apply_delta(map, make_flap_delta(map, "rack0")).value();
      }
    };
    flap_rack(2);
    const uint64_t initial_count = tracker.get_placement_count();
    flap_rack(100);
    EXPECT_LT(tracker.get_placement_count() - initial_count, 100U * 250);
  }
}

TEST(AssignmentTracker, PlacesFewPgsWhenAnotherRackFirstFails) {
  const MapPointer map = make_synthetic_map({}).value();
  AssignmentTracker tracker({1});
  tracker.advance_map(map);
  const MapPointer next = apply_delta(map, make_flap_delta(map, "rack0")).value();
  EXPECT_TRUE(std::ranges::equal(tracker.advance_map(next), find_changed_pgs(*map, *next, {1}), {},
                                 &PgAssignment::pg));
  EXPECT_LT(tracker.get_placement_count(), 32768 + 300);
}

TEST(AssignmentTracker, VisitsEveryPoolOnlyWhenARackPeerFirstFails) {
  constexpr uint32_t kPoolCount = 1000;
  MapPointer map = add_single_pg_pools(make_synthetic_map({.pg_count = 1}).value(), kPoolCount - 1);
  const NodeId id{1};
  AssignmentTracker tracker(id);
  tracker.advance_map(map);
  const auto count_visits = [&](const MapDelta& delta) {
    const MapPointer previous_map = std::exchange(map, apply_delta(map, delta).value());
    const uint64_t previous_count = tracker.get_pool_visit_count();
    EXPECT_TRUE(std::ranges::equal(tracker.advance_map(map),
                                   find_changed_pgs(*previous_map, *map, id), {},
                                   &PgAssignment::pg));
    return tracker.get_pool_visit_count() - previous_count;
  };
  // The node is the best of its rack of 40 for about 25 pgs.
  EXPECT_LT(count_visits(make_flap_delta(map, "rack0")), kPoolCount / 20);

  MapEditor editor(map);
  for (const NodeInfo& node : map->get_nodes()) {
    if (node.rack != "rack1" || node.id == id || node.id.value % 2 == 0) continue;
    NodeLiveness liveness = map->get_liveness(node.id);
    liveness.is_up = false;
    ASSERT_TRUE(editor.set_liveness(node.id, liveness));
  }
  EXPECT_EQ(count_visits(editor.build_delta()), kPoolCount);
  EXPECT_LT(count_visits(make_flap_delta(map, "rack0")), kPoolCount / 10);
}

TEST(AssignmentTracker, JoinsItsRackPeerOnceTooFewRacksAreUp) {
  const MapPointer map =
      make_synthetic_map({.node_count = 12, .rack_count = 3, .pg_count = 256}).value();
  AssignmentTracker tracker({1});
  tracker.advance_map(map);
  const MapPointer next = apply_delta(map, make_flap_delta(map, "rack0")).value();
  EXPECT_TRUE(std::ranges::equal(tracker.advance_map(next), find_changed_pgs(*map, *next, {1}), {},
                                 &PgAssignment::pg));
}

TEST(AssignmentTracker, PlacesNoPgIfOnlyASettingChanges) {
  const MapPointer map = make_synthetic_map({}).value();
  AssignmentTracker tracker({0});
  tracker.advance_map(map);
  MapEditor editor(map);
  editor.set_maintenance(true);
  tracker.advance_map(editor.build_map());
  EXPECT_EQ(tracker.get_placement_count(), 32768);
}

TEST(AssignmentTracker, PlacesNoPgWhenANodeThatIsDownIsMarkedOut) {
  MapPointer map = make_synthetic_map({}).value();
  map = apply_delta(map, make_flap_delta(map, "rack0")).value();
  AssignmentTracker tracker({1});
  tracker.advance_map(map);
  NodeLiveness liveness = map->get_liveness({0});
  liveness.is_in = false;
  MapEditor editor(map);
  ASSERT_TRUE(editor.set_liveness({0}, liveness));
  EXPECT_TRUE(tracker.advance_map(editor.build_map()).empty());
  EXPECT_EQ(tracker.get_placement_count(), 32768);
}

TEST(AssignmentTracker, PlacesOnlyTheChildrenAndItsOwnPgsInASplit) {
  const MapPointer map = make_synthetic_map({}).value();
  AssignmentTracker tracker({0});
  const size_t pg_count = tracker.advance_map(map).size();
  MapEditor editor(map);
  ASSERT_TRUE(editor.set_feature_level(kRelease05FeatureLevel));
  ASSERT_TRUE(editor.raise_min_client_level(kRelease05FeatureLevel));
  PoolInfo pool = map->get_pools().front();
  pool.target_split_depth = 1;
  pool.split_limit = 500;
  advance_split_cursor(pool);
  ASSERT_TRUE(editor.update_pool(pool));
  tracker.advance_map(editor.build_map());
  EXPECT_EQ(tracker.get_placement_count(), 32768 + 2 * 500 + pg_count);
}

TEST(AssignmentTracker, PlacesOnlyItsOwnPgsWhenNodesJoin) {
  const MapPointer map = make_synthetic_map({}).value();
  AssignmentTracker tracker({0});
  const size_t pg_count = tracker.advance_map(map).size();
  tracker.advance_map(add_synthetic_nodes(map, {}, 400).value());
  EXPECT_EQ(tracker.get_placement_count(), 32768 + pg_count);
}

}  // namespace
}  // namespace reckon
