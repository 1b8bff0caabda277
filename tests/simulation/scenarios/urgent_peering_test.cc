// The peering of a pg for which a request waits.

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class UrgentPeering : public Scenario {
 protected:
  UrgentPeering()
      : Scenario([](ClusterOptions& options) {
          options.node.pg.idle_peering_interval = 100s;
          options.node.pg.max_idle_peering_delay = 20s;
          options.node.pg.purge_interval = 10s;
        }) {}

  void remove_node(SimulatedNode& node, const SimulatedNode& next_primary) {
    node.crash();
    wait_until([&] { return !next_primary.get_map()->get_liveness(node.get_id()).is_up; });
  }
};

TEST_F(UrgentPeering, RetainedPrimaryReadsNoRecordEvenAfterThePurgeFloorHasRisen) {
  put_value(a, "key", "old");
  wait_until([&] { return get_record().purge_floor > 0; });
  cluster.run_for(100ms);
  for (const SimulatedNode* const node : {&a, &b, &c}) {
    EXPECT_EQ(get_replica(*node).purge_floor, get_record().purge_floor);
  }
  const FrameHold& reads = holds.hold_messages<ReadPgRecordRequest>({.source = &b});
  remove_node(a, b);
  std::ignore = run_mutation(b, make_put("key", "new"));
  wait_for_activation({b, c, d});
  EXPECT_EQ(reads.frame_count, 0);
  EXPECT_EQ(count_events("pg_peering_attempt_failed"), 0);
}

TEST_F(UrgentPeering, OutdatedPurgeFloorCostsOneAttempt) {
  holds.hold_messages<RecordNotice>({.destination = &b});
  holds.hold_replies<UpdateHolderRequest>({.destination = &b});
  put_value(a, "key", "old");
  wait_until([&] { return get_record().purge_floor > 0; });
  ASSERT_EQ(get_replica(b).purge_floor, 0);
  remove_node(a, b);
  std::ignore = run_mutation(b, make_put("other", "new"));
  wait_for_activation({b, c, d});
  EXPECT_EQ(count_events("pg_peering_attempt_failed"), 1);
  EXPECT_EQ(read_value(d, "key"), "old");
}

TEST_F(UrgentPeering, PrimaryLogsTheStepAndThePeerThatItWaitsFor) {
  put_value(a, "key", "old");
  holds.hold_messages<StageRequest>({.destination = &d});
  remove_node(a, b);

  std::ostringstream log;
  const std::shared_ptr<spdlog::logger> logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "captured", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  EXPECT_EQ(run_mutation(b, make_put("key", "new")), "unavailable");
  cluster.run_for(3s);
  spdlog::set_default_logger(logger);

  EXPECT_EQ(count_events("pg_slow_peering"), 1);
  EXPECT_THAT(
      log.str(),
      testing::ContainsRegex(fmt::format(
          "slow peering: pg={} .* total_ms=3000 step=stage peer={} .*stage_ms=", pg, d.get_id())));
}

class SlowMapPreparation : public Scenario {
 protected:
  SlowMapPreparation()
      : Scenario([](ClusterOptions& options) {
          options.pool.replica_count = 1;
          options.node.pg.map_slice_size = 1;
          options.node.pg.map_slice_interval = 200ms;
          options.node.pg.activation_timeout = 20s;
        }) {}
};

// REC-62. The other pool's pgs prolong the preparation of a map beyond `maintenance_interval`.
TEST_F(SlowMapPreparation, PgThatIsDroppedWhileSuspendedFailsItsWaitingRequests) {
  CreatePoolRequest pool = cluster.get_options().pool;
  pool.name = "other";
  pool.pg_count = 64;
  ASSERT_TRUE(cluster.wait_for(cluster.call_admin(pool)));
  wait_for_convergence();
  put_value(a, "key", "old");
  a.crash();
  wait_until([&] { return !b.get_map()->get_liveness(a.get_id()).is_up; });

  const MutateFuture reply = start_mutation(b, make_put("key", "new"));
  wait_until([&] { return count_events("pg_request_waited_for_peering") > 0; });
  wait_until([&] { return get_pg_host(b).find_replica(pg)->is_released(); });
  start_nodes({a});
  wait_until([&] { return get_pg_host(b).find_replica(pg) == nullptr; });
  EXPECT_EQ(wait_for_outcome(reply), "not_pg_owner");
}

}  // namespace
}  // namespace reckon::simulation
