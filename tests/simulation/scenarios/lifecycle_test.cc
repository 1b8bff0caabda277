// Lifecycle rules, set through a gateway, with days of kLifecycleDay.

#include "client/multipart.h"
#include "client/stream_writer.h"
#include "protocol/access_messages.h"
#include "protocol/confirmation_messages.h"
#include "simulation/s3/simulated_gateway.h"
#include "simulation/scenarios/expiry_scenario.h"

namespace reckon::simulation {
namespace {

constexpr std::chrono::seconds kLifecycleDay = 10s;

class Lifecycle : public ExpiryScenario {
 protected:
  static constexpr Duration kRuleAge = 3 * kLifecycleDay;
  // The rounding to midnight, the margin of 8 s, and the scan interval.
  static constexpr Duration kMaxDelay = kLifecycleDay + 12s;
  static constexpr const char* kExpiration = "<Expiration><Days>3</Days></Expiration>";

  explicit Lifecycle(void (*change_options)(ClusterOptions&) = set_short_days,
                     std::optional<Duration> gateway_timeout = std::nullopt)
      : ExpiryScenario(change_options) {
    AccessKey key = make_test_key(Role::Gateway);
    key.name = "gateway";
    EXPECT_TRUE(cluster.wait_for(cluster.call_admin(CreateKeyRequest{key})));
    gateway.emplace(cluster, "gateway", key, gateway_timeout);
    cluster.run_for(1s);
  }

  static void set_short_days(ClusterOptions& options) {
    options.client.chunk_size = 100;
    options.node.pg.lifecycle_day = kLifecycleDay;
    options.node.pg.lifecycle_scan_interval = 2s;
    // A comparison would repair a wrong index row.
    options.node.pg.purge_interval = 24h;
  }

  static std::string make_rule(std::string_view prefix, std::string_view action = kExpiration,
                               std::string_view status = "Enabled") {
    return fmt::format("<Rule><Filter><Prefix>{}</Prefix></Filter><Status>{}</Status>{}</Rule>",
                       prefix, status, action);
  }

  std::string call_lifecycle(const std::string& method, const std::string& body = "") {
    const S3Reply reply = cluster.wait_for(gateway->send_call(
        {.method = method, .path = "/default", .query = {{"lifecycle", ""}}, .body = body}));
    EXPECT_EQ(reply.error_code, "") << reply.body;
    return reply.body;
  }

  void put_rules(const std::string& rules) {
    call_lifecycle("PUT", "<LifecycleConfiguration>" + rules + "</LifecycleConfiguration>");
  }

  // Returns the earliest time at which kExpiration may delete "key".
  MonotonicTime put_selected_value() {
    const MonotonicTime expiry_time = get_time() + kRuleAge;
    put_value(a, "key", "value");
    put_rules(make_rule("k"));
    return expiry_time;
  }

  // Removes the rules while the members' votes for the deletion of "key" are on their way.
  void remove_rules_during_vote(const std::function<void()>& inject_fault) {
    FrameHold& votes = holds.hold_messages<ConfirmVersionsRequest>();
    run_until_time(put_selected_value());
    wait_until([&] { return votes.frame_count == 2; });
    inject_fault();
    call_lifecycle("DELETE");
    holds.release_frames(votes);
    cluster.run_for(kMaxDelay);
    EXPECT_GT(count_events("pg_lifecycle_deletion_refused"), 0);
    EXPECT_EQ(count_keys(b), 1);
  }

  std::optional<SimulatedGateway> gateway;
};

TEST_F(Lifecycle, DeletesOnlyWhatAnEnabledRuleSelects) {
  const MonotonicTime expiry_time = get_time() + kRuleAge;
  for (const char* key : {"disabled", "j", "k", "key", "kf", "later"}) put_value(a, key, "value");
  put_rules(make_rule("", "<Expiration><Days>100</Days></Expiration>") + make_rule("ke") +
            make_rule("disabled", kExpiration, "Disabled"));
  expect_expiry("value", expiry_time, kMaxDelay);
  for (const SimulatedNode& node : Nodes{a, b, c}) EXPECT_EQ(count_keys(node), 5);
}

TEST_F(Lifecycle, ScansOnlyWhileRulesExistAndDeletesOlderObjectsAtOnce) {
  for (size_t index = 0; index < 600; ++index) {
    client.get_core().put("default", fmt::format("live/{}", index), {}, {}, [](const auto&) {});
  }
  cluster.run_for(kRuleAge + kMaxDelay);
  EXPECT_EQ(count_events("pg_lifecycle_prefix_scanned"), 0);
  put_value(a, "live/new", "value");
  put_rules(make_rule("live/"));
  cluster.run_for(3s);
  EXPECT_EQ(count_events("pg_version_expired"), 600);

  call_lifecycle("DELETE");
  const uint64_t scan_count = count_events("pg_lifecycle_prefix_scanned");
  cluster.run_for(kRuleAge + kMaxDelay);
  EXPECT_EQ(count_events("pg_lifecycle_prefix_scanned"), scan_count);
  EXPECT_EQ(count_keys(b), 1);
}

TEST_F(Lifecycle, AgesAnObjectOfAnEarlierReleaseFromTheFirstRules) {
  put_value(a, "key", "value");
  cluster.run_for(kRuleAge + kMaxDelay);
  StoredObject row{make_object_key("key"),
                   a.get_store()->find_object(pg, make_object_key("key")),
                   {},
                   Bytes::copy_from("value")};
  row.info.write_time.reset();
  for (SimulatedNode& node : Nodes{a, b, c}) {
    node.get_faulty_store()->set_wrong_row(pg, row, IndexFaultScope::WholeIndex);
  }
  const MonotonicTime expiry_time = get_time() + kRuleAge;
  put_rules(make_rule("k"));
  cluster.run_for(kRuleAge - 5s);
  put_rules(make_rule("ke"));
  expect_expiry("value", expiry_time, kMaxDelay);
}

TEST_F(Lifecycle, AbortsOnlyTheSelectedUploadsAndCollectsTheirParts) {
  const MonotonicTime expiry_time = get_time() + kRuleAge;
  std::vector<MultipartUpload> uploads;
  for (const char* key : {"key", "other"}) {
    uploads.push_back(cluster.wait_for(create_upload(router, {"default", key}, {})).value());
    StreamWriter writer(router, uploads.back(), 1, 30s);
    ASSERT_TRUE(cluster.wait_for(writer.write(Bytes::copy_from("part"))));
    ASSERT_TRUE(cluster.wait_for(writer.finish({})));
  }
  put_value(a, "key", "value");
  put_rules(make_rule("other") +
            make_rule("k",
                      "<AbortIncompleteMultipartUpload><DaysAfterInitiation>3"
                      "</DaysAfterInitiation></AbortIncompleteMultipartUpload>"));
  run_until_time(expiry_time);
  EXPECT_EQ(count_keys(b, KeySpace::Upload), 2);
  const size_t chunk_count = count_keys(b, KeySpace::Chunk);
  cluster.run_for(kMaxDelay + cluster.get_options().node.pg.chunk_grace_period);
  EXPECT_EQ(count_keys(b, KeySpace::Chunk), chunk_count / 2);
  EXPECT_EQ(read_value(a, "key"), "value");
  EXPECT_TRUE(has_error_code(cluster.wait_for(complete_upload(router, uploads[0], {{1}}, {})),
                             ErrorCode::NotFound));
  EXPECT_TRUE(cluster.wait_for(complete_upload(router, uploads[1], {{1}}, {})));
}

TEST_F(Lifecycle, IsNotEarlyAfterAWallClockStepOnThePrimary) {
  const MonotonicTime expiry_time = put_selected_value();
  a.get_machine().get_clock().step_wall_time(48h);
  expect_expiry("value", expiry_time, kMaxDelay);
}

TEST_F(Lifecycle, IsNotEarlyAfterAWallClockStepOnEveryMachine) {
  const MonotonicTime expiry_time = put_selected_value();
  step_wall_clocks(48h);
  expect_expiry("value", expiry_time, kMaxDelay);
}

TEST_F(Lifecycle, ContinuesAfterAFailover) {
  const MonotonicTime expiry_time = put_selected_value();
  crash_nodes({a});
  wait_for_activation({b, c, d});
  expect_expiry("value", expiry_time, kMaxDelay);
}

TEST_F(Lifecycle, ContinuesUnderAPrimaryThatLacksTheObject) {
  const MonotonicTime expiry_time = put_selected_value();
  promote_node_without_history();
  expect_expiry("value", expiry_time, kMaxDelay);
  EXPECT_EQ(count_events("pg_expiry_sent_to_primary"), 1);
}

TEST_F(Lifecycle, OverwriteDuringTheVoteHasItsOwnAge) {
  FrameHold& votes = holds.hold_replies<ConfirmVersionsRequest>();
  run_until_time(put_selected_value());
  wait_until([&] { return votes.frame_count == 2; });
  const MonotonicTime expiry_time = get_time() + kRuleAge;
  put_value(a, "key", "new");
  holds.release_frames(votes);
  expect_expiry("new", expiry_time, kMaxDelay);
}

TEST_F(Lifecycle, OutdatedRowOfThePrimaryDeletesNothing) {
  run_until_time(put_selected_value());
  hide_overwrite_from_primary();
  cluster.run_for(kMaxDelay);
  EXPECT_GT(count_events("pg_expiry_postponed"), 0);
  a.get_faulty_store()->clear_wrong_row(pg, make_object_key("key"));
  EXPECT_EQ(read_value(a, "key"), "new");
}

TEST_F(Lifecycle, RuleThatIsRemovedDuringTheVoteDeletesNothing) {
  remove_rules_during_vote([] {});
}

TEST_F(Lifecycle, MonitorRebuildDisablesEveryRule) {
  const MonotonicTime expiry_time = put_selected_value();
  cluster.run_for(5s);
  rebuild_monitors();
  run_until_time(expiry_time + 2 * kMaxDelay);
  EXPECT_EQ(read_value(a, "key"), "value");

  ASSERT_TRUE(cluster.wait_for(cluster.call_admin(
      ResolveSuspendedAccessRequest{.is_confirmed = true, .key_names = {"gateway"}})));
  gateway->restart_process();
  cluster.run_for(1s);
  EXPECT_NE(call_lifecycle("GET").find("<Status>Disabled</Status>"), std::string::npos);
  put_rules(make_rule("k"));
  wait_until([&] { return count_keys(b) == 0; });
}

class LifecycleWithoutReadLeases : public Lifecycle {
 protected:
  LifecycleWithoutReadLeases()
      : Lifecycle([](ClusterOptions& options) {
          set_short_days(options);
          options.node.uses_read_leases = false;
        }) {}
};

TEST_F(LifecycleWithoutReadLeases, StillDeletes) {
  expect_expiry("value", put_selected_value(), kMaxDelay);
}

// A node that cannot reach the monitors keeps its lease for long, and then stays up.
// A change of the rules is answered only after a whole lease.
class LongLeaseLifecycle : public Lifecycle {
 protected:
  LongLeaseLifecycle()
      : Lifecycle(
            [](ClusterOptions& options) {
              set_short_days(options);
              options.monitor.lease_duration = 3s;
              options.monitor.failure_detector.heartbeat_timeout = 1h;
              options.node.pg.transfer_timeout = 10s;
            },
            /*gateway_timeout=*/5s) {}
};

TEST_F(LongLeaseLifecycle, PrimaryThatMissedTheRemovalDeletesNothing) {
  remove_rules_during_vote([&] {
    for (const SimulatedMonitor& monitor : cluster.get_monitors()) {
      cluster.get_network().partition_machines({&a.get_machine()}, {&monitor.get_machine()});
    }
    holds.hold_messages<GetMapRequest>({.source = &a});
  });
  EXPECT_NE(*a.get_map()->find_pool(pg.pool), *b.get_map()->find_pool(pg.pool));
}

}  // namespace
}  // namespace reckon::simulation
