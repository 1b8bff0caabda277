// A pool that spans three zones, while one of them fails and returns.

#include <gmock/gmock.h>

#include "client/key_lister.h"
#include "protocol/feature_level_messages.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

constexpr uint32_t kZoneCount = 3;

class ZoneFailure : public testing::Test {
 protected:
  static constexpr uint32_t kPgCount = 128;
  static constexpr int kKeyCount = 300;

  static ClusterOptions make_options() {
    ClusterOptions options{
        .node_count = 24,
        .rack_count = 6,
        .zone_count = kZoneCount,
        .pool = {.name = "default", .pg_count = kPgCount, .failure_domain = FailureDomain::Zone},
        .is_damping_enabled = false};
    options.monitor.failure_detector.out_timeout = 3s;
    return options;
  }

  explicit ZoneFailure(const ClusterOptions& options = make_options())
      : cluster(1, options, /*durability_check_fraction=*/0.1) {
    write_every_key();
    for (SimulatedNode& node : cluster.get_nodes()) {
      if (node.get_options().zone == leader.get_options().zone) zone_nodes.push_back(&node);
    }
  }

  // Returns the time until the last put has succeeded.
  Duration write_every_key() {
    const Duration start_time = cluster.get_time();
    std::vector<Future<Result<Version>>> puts;
    puts.reserve(kKeyCount);
    for (int index = 0; index < kKeyCount; ++index) {
      puts.push_back(cluster.get_history().put_object(client, {std::to_string(index)}));
    }
    for (const auto& put : puts) EXPECT_TRUE(cluster.wait_for(put));
    return cluster.get_time() - start_time;
  }

  size_t count_nodes_in() const {
    const MapPointer map = cluster.get_latest_map();
    return std::ranges::count_if(
        map->get_nodes(), [&](const NodeInfo& node) { return map->get_liveness(node.id).is_in; });
  }

  CheckedCluster cluster;
  SimulatedClient& client = cluster.add_client();
  SimulatedMonitor& leader = *cluster.find_leader();
  std::vector<SimulatedNode*> zone_nodes;
};

TEST_F(ZoneFailure, WritesGetThreeCopiesWithinFiveSecondsOfAPowerLossWithTheLeader) {
  leader.crash(CrashMode::PowerLoss);
  for (SimulatedNode* const node : zone_nodes) node->crash(CrashMode::PowerLoss);
  const Duration stall = write_every_key();
  fmt::print("the writes took {} ms\n", stall / 1ms);
  EXPECT_LT(stall, 5s);
  const PgRecord& record = *cluster.find_pg_record(cluster.locate_key("0"));
  EXPECT_EQ(record.writable.members.size(), 3);

  cluster.run_for(10s);
  EXPECT_EQ(count_nodes_in(), 24);
  leader.start();
  for (SimulatedNode* const node : zone_nodes) node->start();
  cluster.check_final_state();
}

TEST_F(ZoneFailure, FirstNodeThatReturnsJoinsFewPgsAndNoOtherIsMarkedOut) {
  for (SimulatedNode* const node : zone_nodes) node->crash();
  write_every_key();
  SimulatedNode& first_node = *zone_nodes.front();
  first_node.start();
  cluster.run_for(10s);
  write_every_key();
  EXPECT_EQ(count_nodes_in(), 24);
  const auto joined_count =
      std::ranges::count_if(list_all_pgs(*cluster.get_latest_map()), [&](PgId pg) {
        return std::ranges::count(cluster.get_replica_set(pg), first_node.get_id()) > 0;
      });
  // It is a target of an eighth of them.
  EXPECT_GT(joined_count, 0);
  EXPECT_LT(joined_count, kPgCount / 3);
  for (SimulatedNode* const node : std::span(zone_nodes).subspan(1)) node->start();
  cluster.check_final_state();
}

class ListingInAZoneFailure : public ZoneFailure {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = ZoneFailure::make_options();
    options.node.pg.idle_peering_interval = 1s;
    return options;
  }

  ListingInAZoneFailure() : ZoneFailure(make_options()) {}

  // Lists the pool as soon as `count` nodes are up.
  void expect_listing_without_peering(int64_t count) {
    const auto count_up_nodes = [this] {
      const MapPointer map = cluster.get_latest_map();
      return std::ranges::count_if(
          map->get_nodes(), [&](const NodeInfo& node) { return map->get_liveness(node.id).is_up; });
    };
    while (count_up_nodes() != count) cluster.run_for(10ms);
    cluster.run_for(200ms);
    const uint64_t wait_count = get_event_counts()["pg_request_waited_for_peering"];
    const Result<ListPage> page =
        cluster.wait_for(list_objects(client.get_core().get_router(), "default", {}));
    EXPECT_EQ(page.value().objects.size(), kKeyCount);
    EXPECT_EQ(get_event_counts()["pg_request_waited_for_peering"], wait_count);
    const ClusterStatus status = cluster.wait_for(cluster.call_admin(GetStatusRequest{})).value();
    EXPECT_GT(status.pgs.get_count(PgState::Peering), kPgCount / 3);
    EXPECT_EQ(status.health, Health::Degraded);
  }
};

TEST_F(ListingInAZoneFailure, MakesNoPeeringUrgent) {
  // Until the watermark arrives, the last write of a pg is undecided on the other members.
  cluster.run_for(100ms);
  for (SimulatedNode* const node : zone_nodes) node->crash();
  expect_listing_without_peering(16);
  cluster.run_for(8s);
  for (SimulatedNode* const node : zone_nodes) node->start();
  expect_listing_without_peering(24);
  cluster.check_final_state();
}

class ReadsInAZone : public ZoneFailure {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = ZoneFailure::make_options();
    options.client.zone = "zone1";
    return options;
  }

  ReadsInAZone() : ZoneFailure(make_options()) {}

  // Reads each key once, and the first one as often again. Returns the share of other zones.
  double measure_remote_share() {
    const auto count_remote_bytes = [this] {
      uint64_t byte_count = 0;
      for (SimulatedNode& node : cluster.get_nodes()) {
        if (node.get_options().zone == "zone1") continue;
        byte_count += node.get_storage_node()->get_client_statistics().reads.data_bytes;
      }
      return byte_count;
    };
    const uint64_t initial_count = count_remote_bytes();
    uint64_t total_count = 0;
    for (int index = 0; index < 2 * kKeyCount; ++index) {
      const std::string key = std::to_string(index < kKeyCount ? index : 0);
      total_count +=
          cluster.wait_for(cluster.get_history().get_object(client, {key})).value().data.size();
    }
    return static_cast<double>(count_remote_bytes() - initial_count) / total_count;
  }
};

TEST_F(ReadsInAZone, StayThereUntilItsNodesAreSilent) {
  cluster.run_for(3s);
  EXPECT_LT(measure_remote_share(), 0.02);
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (node.get_options().zone == "zone1") node.get_process().pause();
  }
  const Duration start_time = cluster.get_time();
  EXPECT_GE(measure_remote_share(), 1);
  EXPECT_LT(cluster.get_time() - start_time, 3s);
}

class ZoneConversion : public ZoneFailure {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = ZoneFailure::make_options();
    options.pool.failure_domain = FailureDomain::Rack;
    return options;
  }

  ZoneConversion() : ZoneFailure(make_options()) {}

  Result<PoolInfo> set_failure_domain(FailureDomain domain) {
    return cluster.wait_for(
        cluster.call_admin(UpdatePoolRequest{.pool = PoolId{1}, .failure_domain = domain}));
  }

  PoolInfo get_pool() const { return cluster.get_latest_map()->get_pools().front(); }

  // Returns the pgs that have a holder beyond their members.
  int64_t count_moving_pgs() const {
    return std::ranges::count_if(list_all_pgs(*cluster.get_latest_map()), [this](PgId pg) {
      return cluster.find_pg_record(pg)->holders.size() > 3;
    });
  }
};

TEST_F(ZoneConversion, MovesOneSliceAtATimeAndThenSurvivesAZone) {
  const uint64_t delayed_count = get_event_counts()["pg_peering_delayed"];
  ASSERT_TRUE(set_failure_domain(FailureDomain::Zone));
  EXPECT_EQ(cluster.get_latest_map()->get_settings().min_client_level, kRelease05FeatureLevel);
  int64_t max_moving_count = 0;
  ASSERT_TRUE(cluster.run_until([&] {
    max_moving_count = std::max(max_moving_count, count_moving_pgs());
    return !get_pool().conversion;
  }));
  EXPECT_THAT(max_moving_count, testing::AllOf(testing::Gt(0), testing::Le(kPgCount / 16)));
  EXPECT_LT(get_event_counts()["pg_peering_delayed"] - delayed_count, kPgCount);

  for (SimulatedNode* const node : zone_nodes) node->crash();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.wait_for(cluster.call_admin(GetStatusRequest{}))->pgs.min_copy_count, 2);
  for (SimulatedNode* const node : zone_nodes) node->start();
  cluster.check_final_state();
}

TEST_F(ZoneConversion, ContinuesAfterAnElectionAndCanBeReversed) {
  ASSERT_TRUE(set_failure_domain(FailureDomain::Zone));
  leader.crash();
  while (get_pool().conversion.value().pending_slices > 0xff00) write_every_key();
  leader.start();
  EXPECT_THAT(set_failure_domain(FailureDomain::Host).error().message,
              testing::HasSubstr("is being converted"));
  const PoolInfo reversed = set_failure_domain(FailureDomain::Rack).value();
  EXPECT_EQ(reversed.conversion->former_domain, FailureDomain::Zone);
  EXPECT_LT(reversed.conversion->pending_slices, 0x1000);
  cluster.check_final_state();
  EXPECT_EQ(get_pool().failure_domain, FailureDomain::Rack);
}

TEST(ZoneUpgrade, LabelsAndZonePoolsWaitForTheirCommands) {
  CheckedCluster cluster(1,
                         {.zone_count = kZoneCount, .feature_level = kRelease05FeatureLevel - 1});
  const auto call = [&](auto request) { return cluster.wait_for(cluster.call_admin(request)); };
  const CreatePoolRequest zone_pool{
      .name = "zones", .pg_count = 4, .failure_domain = FailureDomain::Zone};
  EXPECT_EQ(cluster.get_latest_map()->find_node({1})->zone, "");
  EXPECT_THAT(call(zone_pool).error().message, testing::HasSubstr("reckon cluster finalize"));
  EXPECT_FALSE(call(RequireClientLevelRequest{kRelease05FeatureLevel}));

  ASSERT_TRUE(call(FinalizeUpgradeRequest{}));
  EXPECT_EQ(cluster.get_latest_map()->find_node({1})->zone, "zone1");
  EXPECT_THAT(call(GetStatusRequest{})->warnings, testing::IsEmpty());
  EXPECT_THAT(call(zone_pool).error().message, testing::HasSubstr("require-client-level 5"));
  EXPECT_EQ(
      call(CreatePoolRequest{.name = "racks", .uses_default_failure_domain = true})->failure_domain,
      FailureDomain::Rack);
  EXPECT_EQ(cluster.get_latest_map()->get_settings().min_client_level, 0);

  ASSERT_TRUE(call(RequireClientLevelRequest{kRelease05FeatureLevel}));
  EXPECT_TRUE(call(zone_pool));
  cluster.check_final_state();
}

}  // namespace
}  // namespace reckon::simulation
