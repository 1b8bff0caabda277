// After a large change of the map, an empty pg peers late, unless a request needs it.

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

// The only pg is more than can peer within `max_idle_peering_delay`.
class EmptyPg : public Scenario {
 protected:
  EmptyPg()
      : Scenario([](ClusterOptions& options) {
          options.node.pg.idle_peering_interval = 1000h;
          options.node.pg.max_idle_peering_delay = 1s;
        }) {}

  // Nothing else would end the delay after the faults.
  void TearDown() override {
    EXPECT_TRUE(cluster.wait_for(cluster.get_history().put_object(client, {"last"})));
    cluster.run_for(1s);
    Scenario::TearDown();
  }

  void restart_all_servers() {
    for (SimulatedServer* const server : cluster.get_servers()) server->crash(CrashMode::PowerLoss);
    for (SimulatedServer* const server : cluster.get_servers()) server->start();
  }

  ClusterStatus get_status() {
    return cluster.wait_for(cluster.call_admin(GetStatusRequest{})).value();
  }

  SimulatedClient& client = cluster.add_client();
};

TEST_F(EmptyPg, SendsNoMessageInAFailoverUntilAWriteNeedsIt) {
  const FrameHold& reads = holds.hold_messages<ReadPgRecordRequest>();
  const FrameHold& notices = holds.hold_messages<SealedNotice>();
  const FrameHold& seals = holds.hold_messages<SealRequest>();
  a.crash();
  cluster.run_for(1min);
  EXPECT_EQ(count_events("pg_empty_peering_deferred"), 1);
  EXPECT_EQ(reads.frame_count + notices.frame_count + seals.frame_count, 0);
  EXPECT_EQ(get_status().health, Health::Degraded);
  holds.stop_all_holds();
  put_value(b, "key", "value");
}

TEST_F(EmptyPg, ServesAReadAfterAPowerOn) {
  restart_all_servers();
  cluster.run_for(20s);
  ASSERT_FALSE(is_recorded({a, b, c}));
  EXPECT_EQ(get_status().health, Health::Degraded);
  const Duration start_time = cluster.get_time();
  EXPECT_TRUE(has_error_code(cluster.wait_for(cluster.get_history().get_object(client, {"key"})),
                             ErrorCode::NotFound));
  EXPECT_LT(cluster.get_time() - start_time, 200ms);
}

TEST_F(EmptyPg, ServesAListingAfterAPowerOn) {
  restart_all_servers();
  cluster.run_for(20s);
  ASSERT_FALSE(is_recorded({a, b, c}));
  const Duration start_time = cluster.get_time();
  EXPECT_TRUE(cluster.wait_for(cluster.get_history().list_objects(client, "default")));
  EXPECT_LT(cluster.get_time() - start_time, 200ms);
}

TEST_F(EmptyPg, IsUnavailableWhileItLacksASealQuorum) {
  restart_all_servers();
  c.crash();
  cluster.run_for(20s);
  EXPECT_EQ(get_status().health, Health::Unavailable);
  c.start();
}

TEST_F(EmptyPg, PoolIsDeletedWithoutTheDelay) {
  const Result<PoolInfo> pool =
      cluster.wait_for(cluster.call_admin(CreatePoolRequest{.name = "other", .pg_count = 16}));
  cluster.wait_until(check_convergence);
  a.crash();
  cluster.run_for(5s);
  ASSERT_GT(count_events("pg_empty_peering_deferred"), 1);
  EXPECT_TRUE(cluster.wait_for(cluster.call_admin(DeletePoolRequest{pool.value().id})));
}

TEST_F(EmptyPg, PoolGetsAQuotaWithoutTheDelay) {
  restart_all_servers();
  cluster.run_for(20s);
  ASSERT_FALSE(is_recorded({a, b, c}));
  EXPECT_TRUE(cluster.wait_for(
      cluster.call_admin(UpdatePoolRequest{.pool = pg.pool, .quota_bytes = kGiB})));
}

TEST_F(EmptyPg, PgWithAWriteIsNotDeferred) {
  put_value(a, "key", "value");
  restart_all_servers();
  wait_for_activation({a, b, c});
  EXPECT_EQ(count_events("pg_empty_peering_deferred"), 0);
}

TEST(EmptyPgs, PeerAtHalfTheRateOfIdlePgs) {
  ClusterOptions options{.node_count = 6, .pool = {.name = "default", .pg_count = 64}};
  options.node.pg.idle_peering_interval = 200ms;
  options.node.pg.max_idle_peering_delay = 1s;
  CheckedCluster cluster(1, options);
  const auto count_peered_pgs = [&] {
    const MapPointer map = cluster.get_latest_map();
    return std::ranges::count_if(list_all_pgs(*map), [&](PgId pg) {
      return cluster.find_pg_record(pg)->writable.members ==
             get_members(*map, compute_replica_set(*map, pg));
    });
  };
  for (SimulatedServer* const server : cluster.get_servers()) server->crash();
  for (SimulatedServer* const server : cluster.get_servers()) server->start();
  cluster.run_for(14s);
  EXPECT_NEAR(count_peered_pgs(), 32, 12);
  cluster.run_for(14s);
  EXPECT_EQ(count_peered_pgs(), 64);
}

}  // namespace
}  // namespace reckon::simulation
