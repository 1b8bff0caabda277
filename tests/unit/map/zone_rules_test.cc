#include "map/zone_rules.h"

#include <gmock/gmock.h>

#include "map/map_history.h"
#include "unit/map/map_generators.h"

namespace reckon {
namespace {

using testing::HasSubstr;

class ZoneRules : public testing::Test {
 protected:
  // Starts a cluster of `level` with one node in each of three racks.
  void create_cluster(FeatureLevel level) {
    ASSERT_TRUE(editor.set_initial_feature_level(level));
    for (NodeId id; id.value < 3; ++id.value) {
      ASSERT_TRUE(editor.set_node(make_node(id, fmt::format("rack{}", id))));
      ASSERT_TRUE(editor.set_liveness(id, {.is_up = true, .is_in = true}));
    }
  }

  void label_racks(int rack_count) {
    for (int index = 0; index < rack_count; ++index) {
      ASSERT_TRUE(editor.move_rack(fmt::format("rack{}", index), fmt::format("zone{}", index)));
    }
  }

  static NodeInfo make_node(NodeId id, std::string rack, std::string zone = "") {
    return {.id = id,
            .address = "node:1",
            .rack = std::move(rack),
            .host = fmt::format("host{}", id),
            .weight = kUnitWeight,
            .zone = std::move(zone)};
  }

  Result<PoolId> create_zone_pool() {
    return editor.create_pool(
        {.name = "zones", .pg_count = 8, .failure_domain = FailureDomain::Zone});
  }

  void commit_edits() {
    ASSERT_TRUE(history.append_delta(editor.build_delta()));
    editor = MapEditor(history.get_map());
  }

  int get_format_version(Epoch client_epoch) const {
    return history.make_client_update(client_epoch).encoded.view().front();
  }

  MapEditor editor{ClusterId{7}};
  MapHistory history;
};

TEST_F(ZoneRules, NodeWithoutALabelGetsTheZoneOfItsRack) {
  create_cluster(kRelease05FeatureLevel);
  label_racks(3);
  EXPECT_EQ(resolve_node_zone(editor, make_node({3}, "rack1")), "zone1");
  EXPECT_EQ(resolve_node_zone(editor, make_node({3}, "rack3")), "");
  ASSERT_TRUE(create_zone_pool());
  EXPECT_THAT(resolve_node_zone(editor, make_node({3}, "rack3")).error().message,
              HasSubstr("start it with --zone"));
  EXPECT_EQ(resolve_node_zone(editor, make_node({3}, "rack3", "zone0")), "zone0");
}

TEST_F(ZoneRules, LabelsStayOutOfTheMapBelowLevel5) {
  create_cluster(kRelease05FeatureLevel - 1);
  EXPECT_EQ(resolve_node_zone(editor, make_node({3}, "rack1", "zone1")), "");
}

TEST_F(ZoneRules, ZoneIsTheDefaultWithEnoughZonesAndNoUnlabelledRack) {
  create_cluster(kRelease05FeatureLevel);
  label_racks(2);
  EXPECT_EQ(select_default_failure_domain(editor, 2), FailureDomain::Rack);
  EXPECT_THAT(check_accepts_zone_pool(editor).error().message, HasSubstr("\"rack2\" has none"));
  label_racks(3);
  EXPECT_EQ(select_default_failure_domain(editor, 3), FailureDomain::Zone);
  EXPECT_EQ(select_default_failure_domain(editor, 4), FailureDomain::Rack);
}

TEST_F(ZoneRules, UpgradedClusterNeedsFinalizationAndThenACommand) {
  create_cluster(kRelease05FeatureLevel - 1);
  EXPECT_THAT(create_zone_pool().error().message, HasSubstr("cluster finalize"));
  EXPECT_FALSE(editor.raise_min_client_level(kRelease05FeatureLevel));
  ASSERT_TRUE(editor.set_feature_level(kRelease05FeatureLevel));
  label_racks(3);
  EXPECT_THAT(create_zone_pool().error().message, HasSubstr("run `reckon cluster require-client"));
  EXPECT_EQ(select_default_failure_domain(editor, 3), FailureDomain::Rack);
  ASSERT_TRUE(editor.raise_min_client_level(kRelease05FeatureLevel));
  EXPECT_EQ(select_default_failure_domain(editor, 3), FailureDomain::Zone);
  EXPECT_TRUE(create_zone_pool());
}

TEST_F(ZoneRules, EveryUpdateAcrossTheFirstZonePoolExcludesOldClients) {
  create_cluster(kRelease05FeatureLevel);
  label_racks(3);
  commit_edits();
  EXPECT_EQ(get_format_version({0}), 2);
  const PoolId pool = create_zone_pool().value();
  commit_edits();
  ASSERT_TRUE(editor.delete_pool(pool));
  commit_edits();
  ASSERT_TRUE(editor.set_liveness({0}, {}));
  commit_edits();
  EXPECT_EQ(get_format_version({0}), 3);
  EXPECT_EQ(get_format_version({1}), 3);
  EXPECT_TRUE(are_maps_equal(*apply_map_update(nullptr, history.make_client_update({})).value(),
                             *history.get_map()));
}

TEST_F(ZoneRules, MapWithAZonePoolThatAdmitsOldClientsIsMalformed) {
  create_cluster(kRelease05FeatureLevel);
  ASSERT_TRUE(create_zone_pool());
  MapDelta delta = editor.build_delta();
  delta.settings->min_client_level = 0;
  EXPECT_TRUE(has_error_code(apply_delta(nullptr, delta), ErrorCode::ProtocolError));
}

}  // namespace
}  // namespace reckon
