#include "monitor/state/replicated_state.h"

#include <gmock/gmock.h>

#include "map/feature_level.h"
#include "map/placement.h"
#include "map/synthetic_map.h"
#include "monitor/pg_records/pg_health.h"
#include "monitor/state/state_draft.h"

namespace reckon {
namespace {

constexpr PgId kPg{PoolId{1}, 0};

RangeSet make_prefix(Sequence end) {
  RangeSet ranges;
  ranges.add({0, end});
  return ranges;
}

// Starts with an active pg on the nodes `first_members_`, and one spare node.
class ReplicatedStateTest : public testing::Test {
 protected:
  ReplicatedStateTest() {
    const MapPointer map =
        make_synthetic_map({.node_count = 4, .rack_count = 4, .pg_count = 2}).value();
    apply_command(StateChange{.map_delta = make_full_delta(*map)});
    apply_command(make_activation(0));
    first_members_ = get_record().writable.members;
  }

  // Each change to a record must also reach the encoding that snapshots use.
  void TearDown() override {
    ReplicatedState restored;
    ASSERT_TRUE(restored.load_snapshot(state_.save_snapshot()));
    EXPECT_EQ(restored.get_pg_records().get_records(), state_.get_pg_records().get_records());
  }

  void apply_command(const MonitorCommand& command) { ASSERT_TRUE(state_.apply_command(command)); }
  const PgRecord& get_record() const { return *state_.get_pg_records().find_record(kPg); }

  void mark_node_down(NodeId id) {
    StateDraft draft(state_);
    draft.mark_node_down(id, DownReason::HeartbeatTimeout);
    apply_command(draft.build_change().value());
  }

  // The first members claim the whole history, and any other member nothing.
  ActivatePgRequest make_activation(Sequence start_after) {
    const ClusterMap& map = *state_.get_map();
    ActivatePgRequest request{.pg = kPg,
                              .expected_activation = get_record().get_latest_activation().id};
    request.activation = {{map.get_epoch(), ++attempt_count_},
                          get_members(map, compute_replica_set(map, kPg)),
                          start_after};
    for (const Member& member : request.activation.members) {
      request.member_ranges.push_back(
          make_prefix(std::ranges::count(first_members_, member) > 0 ? start_after : 0));
    }
    return request;
  }

  void claim_prefix(const Member& member, Sequence end) {
    apply_command(
        UpdateHolderRequest{kPg, get_record().writable.id, member.store_id, make_prefix(end)});
  }

  void report_comparison(Sequence watermark) {
    const Activation& activation = get_record().writable;
    apply_command(
        UpdateHolderRequest{kPg, activation.id, activation.members[0].store_id, {}, watermark});
  }

  void set_feature_level(FeatureLevel level) {
    StateDraft draft(state_);
    ASSERT_TRUE(draft.edit_map().set_feature_level(level));
    apply_command(draft.build_change().value());
  }

  ReplicatedState state_;
  std::vector<Member> first_members_;
  uint64_t attempt_count_ = 0;
};

TEST_F(ReplicatedStateTest, SwapChecksEachPrecondition) {
  const PgRecord record = get_record();
  std::vector<ActivatePgRequest> requests(6, make_activation(5));
  requests[0].expected_activation = {};
  requests[1].activation.id = record.writable.id;
  requests[2].expected_purge_floor = 1;
  ++requests[3].activation.members[1].boot_id.value;
  ++requests[4].activation.members[1].store_id.value;
  std::swap(requests[5].activation.members[0], requests[5].activation.members[1]);
  for (const ActivatePgRequest& request : requests) apply_command(request);
  EXPECT_EQ(get_record(), record);
}

TEST_F(ReplicatedStateTest, FormerMemberIsReleasedOnlyWhenEveryMemberHasItsRanges) {
  const Member former = first_members_[0];
  const ActivationId first_activation = get_record().writable.id;
  mark_node_down(former.node_id);
  apply_command(make_activation(10));
  const Member substitute = get_record().writable.members.back();
  claim_prefix(substitute, 9);
  report_comparison(10);
  EXPECT_THAT(get_record().find_holder(former.store_id),
              testing::Pointee(
                  Holder{former.node_id, former.store_id, make_prefix(10), first_activation, 10}));
  EXPECT_EQ(compute_max_purge_floor(get_record()), 0);

  claim_prefix(substitute, 10);
  EXPECT_EQ(get_record().find_holder(former.store_id), nullptr);
  EXPECT_EQ(compute_max_purge_floor(get_record()), 10);
}

TEST_F(ReplicatedStateTest, PurgeFloorIsLimitedByAComparisonOfThePresentMembers) {
  for (const Member& member : first_members_) claim_prefix(member, 10);
  EXPECT_EQ(compute_max_purge_floor(get_record()), 0);
  report_comparison(7);
  EXPECT_EQ(compute_max_purge_floor(get_record()), 7);
  report_comparison(12);
  EXPECT_EQ(compute_max_purge_floor(get_record()), 10);
  apply_command(make_activation(12));
  EXPECT_EQ(compute_max_purge_floor(get_record()), 0);
}

TEST_F(ReplicatedStateTest, ColdStartRestoresNoPurgeFloorAboveTheComparedOne) {
  set_feature_level(kRelease03FeatureLevel);
  for (const Member& member : first_members_) claim_prefix(member, 10);
  report_comparison(7);
  state_.skip_identifiers(1000);
  EXPECT_EQ(get_record().purge_floor, 7);
}

TEST_F(ReplicatedStateTest, ColdStartBeforeFinalizationDerivesTheFloorOfRelease02) {
  set_feature_level(2);
  for (const Member& member : first_members_) claim_prefix(member, 10);
  state_.skip_identifiers(1000);
  EXPECT_EQ(get_record().purge_floor, 10);
}

TEST_F(ReplicatedStateTest, PurgeFloorRisesOnlyWithinTheActivationThatAllowedIt) {
  const ActivationId first_activation = get_record().writable.id;
  for (const Member& member : first_members_) claim_prefix(member, 10);
  apply_command(std::vector{PurgeFloorChange{kPg, first_activation, 5}});
  ActivatePgRequest successor = make_activation(10);
  successor.expected_purge_floor = 5;
  apply_command(successor);
  apply_command(std::vector{PurgeFloorChange{kPg, first_activation, 10}});
  EXPECT_EQ(get_record().purge_floor, 5);
}

TEST_F(ReplicatedStateTest, IgnoresClaimsOfAnOldActivationOrOfANonMember) {
  const ActivationId first_activation = get_record().writable.id;
  mark_node_down(first_members_[0].node_id);
  apply_command(make_activation(10));
  const PgRecord record = get_record();
  apply_command(UpdateHolderRequest{kPg, first_activation, record.writable.members.back().store_id,
                                    make_prefix(10)});
  claim_prefix(first_members_[0], 20);
  EXPECT_EQ(get_record(), record);
}

TEST_F(ReplicatedStateTest, S5ReadOnlyActivationKeepsTheWritableOne) {
  const PgRecord record = get_record();
  mark_node_down(first_members_[0].node_id);
  mark_node_down(first_members_[1].node_id);
  const ActivatePgRequest request = make_activation(10);
  apply_command(request);
  EXPECT_EQ(get_record().read_only, request.activation);
  EXPECT_EQ(get_record().writable, record.writable);
  EXPECT_EQ(get_record().holders, record.holders);
  EXPECT_THAT(list_unsealed_members(get_record(), {.sealed_members = first_members_}),
              testing::ElementsAre(request.activation.members.back()));
}

TEST_F(ReplicatedStateTest, GapInTheOnlyLiveHolderBlocksThePg) {
  mark_node_down(first_members_[0].node_id);
  ActivatePgRequest request = make_activation(10);
  request.member_ranges.back() = {{{0, 4}, {5, 10}}};
  apply_command(request);
  EXPECT_EQ(assess_availability(*state_.get_map(), get_record()).copy_count, 2);

  mark_node_down(first_members_[1].node_id);
  mark_node_down(first_members_[2].node_id);
  const PgAvailability availability = assess_availability(*state_.get_map(), get_record());
  EXPECT_TRUE(availability.is_blocked);
  EXPECT_EQ(availability.needed_nodes.size(), 3);
}

TEST_F(ReplicatedStateTest, SnapshotRestoresTheWholeState) {
  const MapStamp old_stamp = state_.get_map()->get_stamp();
  mark_node_down(NodeId{1});
  apply_command(StateChange{.cluster_record = ClusterRecord{.is_damping_enabled = false}});
  ReplicatedState restored;
  ASSERT_TRUE(restored.load_snapshot(state_.save_snapshot()));

  EXPECT_EQ(restored.get_map()->get_stamp(), state_.get_map()->get_stamp());
  EXPECT_EQ(restored.get_archive().build_map(old_stamp.epoch).value()->get_stamp(), old_stamp);
  EXPECT_EQ(restored.get_pg_records().get_records(), state_.get_pg_records().get_records());
  EXPECT_TRUE(restored.get_node_record(NodeId{1}).last_down_event);
  EXPECT_FALSE(restored.get_settings().is_damping_enabled);
}

TEST_F(ReplicatedStateTest, RejectsATruncatedSnapshot) {
  const Bytes snapshot = state_.save_snapshot();
  EXPECT_FALSE(state_.load_snapshot(snapshot.slice(0, snapshot.size() - 1)));
  EXPECT_EQ(state_.save_snapshot(), snapshot);
}

TEST_F(ReplicatedStateTest, SnapshotSizeIsFlatAcrossEpochs) {
  const auto measure_after_epochs = [&](int epoch_count) {
    for (int index = 0; index < epoch_count; ++index) {
      StateDraft draft(state_);
      draft.set_liveness(NodeId{0}, {.boot_id = BootId{1}, .is_up = index % 2 == 1, .is_in = true});
      apply_command(draft.build_change().value());
    }
    return state_.save_snapshot().size();
  };
  const size_t early_size = measure_after_epochs(2'000);
  EXPECT_LT(measure_after_epochs(10'000), early_size * 1.05);
}

TEST_F(ReplicatedStateTest, ArchiveStoresOnlyThePoolsThatChange) {
  set_feature_level(kRelease03FeatureLevel);
  std::vector<MapPointer> maps;
  const auto edit_map = [&](const auto& edit) {
    StateDraft draft(state_);
    ASSERT_TRUE(edit(draft.edit_map()));
    apply_command(draft.build_change().value());
    maps.push_back(state_.get_map());
  };
  const auto check_restored_maps = [&] {
    ReplicatedState restored;
    ASSERT_TRUE(restored.load_snapshot(state_.save_snapshot()));
    for (size_t index = maps.size() - 1000; index < maps.size(); index += 37) {
      const MapPointer map = restored.get_archive().build_map(maps[index]->get_epoch()).value();
      EXPECT_EQ(map->get_settings(), maps[index]->get_settings());
    }
  };
  for (int index = 0; index < 300; ++index) {
    for (const char* const prefix : {"deleted", "kept"}) {
      const PoolInfo pool{.name = fmt::format("{}{}", prefix, index), .pg_count = 1};
      edit_map([&](MapEditor& editor) { return editor.create_pool(pool); });
    }
    const PoolId id = state_.get_map()->find_pool(fmt::format("deleted{}", index))->id;
    edit_map([&](MapEditor& editor) { return editor.delete_pool(id); });
    PoolInfo pool = state_.get_map()->get_pools()[index / 2];
    ++pool.quota_bytes;
    edit_map([&](MapEditor& editor) { return editor.update_pool(pool); });
  }
  ASSERT_LT(state_.get_map()->get_feature_level(), kRelease04FeatureLevel);
  check_restored_maps();

  edit_map([](MapEditor& editor) { return editor.set_feature_level(kRelease04FeatureLevel); });
  check_restored_maps();
  EXPECT_LT(state_.save_snapshot().size(), kMiB);
}

TEST_F(ReplicatedStateTest, SkipAdvancesEveryCounter) {
  const Epoch epoch = state_.get_map()->get_epoch();
  const uint64_t record_version = get_record().version;
  state_.skip_identifiers(1'000'000);
  EXPECT_EQ(state_.get_map()->get_epoch().value, epoch.value + 1'000'000);
  EXPECT_EQ(get_record().version, record_version + 1'000'000);
  EXPECT_GT(state_.get_cluster_record().boot_id_floor.value, 1'000'000);
  EXPECT_EQ(state_.get_cluster_record().access_keys.version, 1'000'000);
  EXPECT_TRUE(state_.get_archive().build_map(state_.get_map()->get_epoch()));
  EXPECT_TRUE(ReplicatedState().load_snapshot(state_.save_snapshot()));
}

}  // namespace
}  // namespace reckon
