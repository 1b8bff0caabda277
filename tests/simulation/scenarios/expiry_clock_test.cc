// Deletions by age across outages, after which the cluster time goes back or steps forward.

#include "client/multipart.h"
#include "client/stream_writer.h"
#include "simulation/runtime/outcome_name.h"
#include "simulation/scenarios/expiry_scenario.h"

namespace reckon::simulation {
namespace {

class Outage : public ExpiryScenario {
 protected:
  static constexpr Lifetime kLifetime{120};
  static constexpr Duration kMaxDelay = 40s;

  Outage()
      : ExpiryScenario([](ClusterOptions& options) {
          options.client.chunk_size = 100;
          options.client.stream_upload_lifetime = kLifetime;
          options.client.multipart_upload_lifetime = kLifetime;
          options.node.pg.upload_scan_interval = 10s;
        }) {}

  std::string_view put_object(const PutOptions& options = {}) {
    return get_outcome(cluster.wait_for(
        put_large_object(router, {"default", "key"}, Bytes::copy_from("value"), options)));
  }

  // Stops every server but `paused` for `duration`.
  void run_outage(Duration duration, SimulatedServer* paused = nullptr) {
    if (paused != nullptr) paused->get_process().pause();
    cluster.run_for(3s);
    for (SimulatedServer* const server : cluster.get_servers()) {
      if (server != paused) server->crash();
    }
    cluster.run_for(duration);
    for (SimulatedServer* const server : cluster.get_servers()) {
      if (server != paused) server->start();
    }
    cluster.run_for(5s);
    wait_for_activation({a, b, c});
  }

  // The first send of the put may have been executed, so its request id cannot change.
  std::string_view put_with_lost_send() {
    bool has_dropped = false;
    cluster.get_network().set_frame_filter([&](const SentFrame& sent) {
      const bool is_first =
          decode_message<MutateRequest>(sent) && !std::exchange(has_dropped, true);
      return is_first ? FrameAction::Drop : FrameAction::Deliver;
    });
    const std::string_view outcome = put_object();
    cluster.get_network().set_frame_filter(nullptr);
    EXPECT_TRUE(has_dropped);
    return outcome;
  }
};

TEST_F(Outage, ReturningMonitorExpiresNoUploadOrReceipt) {
  SimulatedMonitor& absent = cluster.get_monitors().back();
  run_outage(2 * kLifetime, &absent);
  RequestRouter& new_router = cluster.add_client().get_core().get_router();
  StreamWriter stream(new_router, {"default", "key"}, {});
  ASSERT_TRUE(cluster.wait_for(stream.write(Bytes::from_string(std::string(300, 'x')))));
  const auto open = cluster.wait_for(create_upload(new_router, {"default", "key"}, {})).value();
  const auto closed = cluster.wait_for(create_upload(new_router, {"default", "key"}, {})).value();
  ASSERT_TRUE(cluster.wait_for(abort_upload(new_router, closed, 10s)));

  absent.get_process().resume();
  cluster.run_for(kLifetime / 2);
  EXPECT_EQ(count_events("pg_upload_expired"), 0);
  EXPECT_TRUE(cluster.wait_for(list_parts(new_router, open, 10s)));
  EXPECT_TRUE(cluster.wait_for(abort_upload(new_router, closed, 10s)));
  cluster.run_for(kLifetime / 2 + kMaxDelay);
  EXPECT_EQ(count_events("pg_upload_expired"), 3);
}

TEST_F(Outage, StepThatNoMemberObservesAndWrongWallClocksExpireNothing) {
  SimulatedMonitor& absent = cluster.get_monitors().back();
  run_outage(2 * kLifetime, &absent);
  const MonotonicTime expiry_time = get_time() + kLifetime;
  ASSERT_EQ(put_object({.expires_in = kLifetime}), "ok");
  step_wall_clocks(48h);
  crash_nodes({a, b, c});
  absent.get_process().resume();
  cluster.run_for(2s);
  // The monitor that has counted the outage becomes the leader.
  while (!absent.get_monitor()->is_leader()) {
    for (SimulatedMonitor& monitor : cluster.get_monitors()) {
      if (&monitor == &absent || !monitor.get_monitor()->is_leader()) continue;
      monitor.get_process().pause();
      cluster.run_for(2s);
      monitor.get_process().resume();
    }
    cluster.run_for(1s);
  }
  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  expect_expiry("value", expiry_time, kMaxDelay);
}

TEST_F(Outage, UploadLastsAsLongWhateverTimeItsClientHas) {
  cluster.run_for(3 * kLifetime);
  MapTracker& map_tracker = router.get_session().map_tracker;
  ASSERT_EQ(put_object(), "ok");
  for (const ClusterTime wrong_time : {ClusterTime(), ClusterTime(100 * kLifetime)}) {
    map_tracker.handle_header(
        {map_tracker.get_routing_map()->get_map()->get_stamp(), {}, wrong_time},
        router.get_context().scheduler.get_time());
    ASSERT_TRUE(cluster.wait_for(create_upload(router, {"default", "key"}, {})));
  }
  cluster.run_for(kLifetime - 5s);
  EXPECT_EQ(count_keys(a, KeySpace::Upload), 2);
  cluster.run_for(kMaxDelay);
  EXPECT_EQ(count_keys(a, KeySpace::Upload), 0);
}

TEST_F(Outage, StaggeredRestartKeepsTheAge) {
  const MonotonicTime expiry_time = get_time() + kLifetime;
  ASSERT_EQ(put_object({.expires_in = kLifetime}), "ok");
  cluster.run_for(kLifetime - 20s);
  cut_all_power();
  start_monitors();
  start_nodes({b, c, d, e, f});
  cluster.run_for(4s);
  start_nodes({a});
  wait_for_activation({a, b, c});
  expect_expiry("value", expiry_time, kMaxDelay);
}

TEST_F(Outage, ObjectsExpireWithoutMonitors) {
  ASSERT_EQ(put_object(), "ok");
  for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.crash();
  const MonotonicTime expiry_time = get_time() + kLifetime;
  ASSERT_EQ(put_object({.expires_in = kLifetime}), "ok");
  run_until_time(expiry_time);
  EXPECT_EQ(count_keys(a), 1);
  cluster.run_for(kMaxDelay);
  EXPECT_EQ(count_keys(a), 0);
  start_monitors();
}

TEST_F(Outage, IdleClientWritesAfterALongOutage) {
  ASSERT_EQ(put_object(), "ok");
  run_outage(3 * kRequestLifetime);
  EXPECT_EQ(put_with_lost_send(), "ok");
}

TEST_F(Outage, ReadingClientWritesAfterACrashOfIdleStores) {
  ASSERT_EQ(put_object(), "ok");
  cluster.run_for(4 * kRequestLifetime);
  ASSERT_TRUE(cluster.wait_for(router.read_key("default", {.key = make_object_key("key")}, {10s})));
  run_outage(0s);
  EXPECT_EQ(put_with_lost_send(), "ok");
}

TEST_F(Outage, LifetimeBeyondTheRangeOfTheWallClockIsRefused) {
  step_wall_clocks(std::chrono::years(140));
  EXPECT_EQ(put_object({.expires_in = kMaxExpiresIn}), "invalid_argument");
  step_wall_clocks(-std::chrono::years(140));
}

}  // namespace
}  // namespace reckon::simulation
