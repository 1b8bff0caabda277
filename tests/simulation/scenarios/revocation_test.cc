// A change that reduces access holds on every gateway and across a rebuild of the monitors, or
// names the processes that lack it.

#include <gmock/gmock.h>

#include "paxos/messages.h"
#include "protocol/link_messages.h"
#include "protocol/membership_messages.h"
#include "rpc/access_propagation.h"
#include "simulation/cluster/simulated_rebuild.h"
#include "simulation/s3/simulated_gateway.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

AccessKey make_key(const std::string& name, Role role) {
  AccessKey key = make_test_key(role);
  key.name = name;
  return key;
}

class Revocation : public Scenario {
 protected:
  Revocation() {
    for (const AccessKey& key : {gateway_key, user_key}) call_admin(CreateKeyRequest{key});
    call_admin(UpdateBucketRequest{.pool = pg.pool, .is_public = true});
    for (const char* name : {"near", "far"}) gateways.emplace_back(cluster, name, gateway_key);
    cluster.run_for(1s);
    EXPECT_EQ(put_object(gateways.back(), user_key), "");
  }

  template <typename Request>
  typename Request::Reply call_admin(Request request) {
    auto reply = cluster.wait_for(cluster.call_admin(std::move(request), 30s));
    if (!reply) throw std::runtime_error(reply.error().message);
    return std::move(*reply);
  }

  // These return the S3 error code, or no text.
  std::string put_object(SimulatedGateway& gateway, const AccessKey& key) {
    const S3Call call{.method = "PUT", .path = "/default/object", .body = "data", .key = key};
    return cluster.wait_for(gateway.send_call(call)).error_code;
  }
  std::string get_object(SimulatedGateway& gateway, const std::optional<AccessKey>& key) {
    const S3Call call{.method = "GET", .path = "/default/object", .key = key};
    return cluster.wait_for(gateway.send_call(call)).error_code;
  }

  S3Reply make_bucket_private(SimulatedGateway& gateway) {
    return cluster.wait_for(gateway.send_call({.method = "PUT",
                                               .path = "/default",
                                               .query = {{"acl", ""}},
                                               .headers = {{"x-amz-acl", "private"}},
                                               .key = make_test_key(Role::Admin)}));
  }

  // As `reckon key revoke` after its change.
  PropagationReport check_propagation(Duration timeout = 10s) {
    SimulatedProcess& process = cluster.get_admin_process();
    auto& leader = process.create_object<LeaderConnection>(
        process, process.get_messenger(), list_monitor_addresses(*cluster.get_latest_map()));
    return cluster.wait_for(wait_for_propagation(process, leader, {}, timeout)).value();
  }

  void cut_from_monitors(const SimulatedMachine& machine) {
    for (const SimulatedMonitor& monitor : monitors) {
      cluster.get_network().partition_machines({&machine}, {&monitor.get_machine()});
    }
  }

  SimulatedMonitor& find_follower() {
    return cluster.find_leader() == &monitors[2] ? monitors[1] : monitors[2];
  }

  void check_gateway_key_is_refused(const SimulatedMonitor& monitor) {
    Messenger& messenger =
        cluster.add_machine("revoked").start_process(gateway_key).get_messenger();
    for (int count = 0; count < 600; ++count) {
      const auto reply = cluster.wait_for(
          messenger.call(monitor.get_destination(), LeaderRequest<GetDirectoryRequest>{}, {}));
      ASSERT_TRUE(!reply || std::holds_alternative<LeaderRedirect>(*reply));
      cluster.run_for(5ms);
    }
  }

  void change_monitors(const ChangeMonitorsRequest& request) {
    for (int attempt = 0; !cluster.wait_for(cluster.call_admin(request)); ++attempt) {
      ASSERT_LT(attempt, 100);
      cluster.run_for(100ms);
    }
  }

  // Replaces the monitors with ids below `count` by the same number from id 3 on.
  void replace_monitors(uint32_t count) {
    for (uint32_t id = 0; id < count; ++id) {
      const MonitorOptions& options = cluster.add_spare_monitor().get_options();
      change_monitors({options.id, options.listen_address});
      change_monitors({MonitorId{id}});
      monitors[id].crash();
    }
  }

  // Stops the cluster, and runs `reckon monitor recover` on `survivor`.
  Result<RebuildSummary> run_rebuild(SimulatedMonitor& survivor, RebuildOptions options = {}) {
    for (SimulatedServer* server : cluster.get_servers()) server->crash();
    for (SimulatedNode& node : cluster.get_nodes()) node.start();
    Result<RebuildSummary> summary = cluster.wait_for(start_rebuild(survivor, std::move(options)));
    survivor.crash();
    return summary;
  }

  // Rebuilds from the state that monitor 0 had before `change`.
  void rebuild_without_change(const std::function<void()>& change, RebuildOptions options) {
    cluster.run_for(1s);
    monitors[0].crash();
    change();
    for (const size_t id : {1, 2}) monitors[id].wipe_disk();
    ASSERT_TRUE(run_rebuild(monitors[0], std::move(options)));
    for (SimulatedMonitor& monitor : monitors) monitor.start();
    cluster.run_for(20s);
  }

  std::deque<SimulatedMonitor>& monitors = cluster.get_monitors();
  const AccessKey gateway_key = make_key("gateway", Role::Gateway);
  const AccessKey user_key = make_key("user", Role::Client);
  const AccessKey other_key = make_test_key(Role::Client);
  const AccessKey admin_key = make_test_key(Role::Admin);
  std::deque<SimulatedGateway> gateways;
};

TEST_F(Revocation, ConnectedProcessesConfirm) {
  call_admin(RevokeKeyRequest{user_key.name});
  const PropagationReport report = check_propagation();
  EXPECT_EQ(format_processes(report.unconfirmed) + format_processes(report.inactive), "");
  for (SimulatedGateway& gateway : gateways) {
    EXPECT_EQ(get_object(gateway, user_key), "InvalidAccessKeyId");
  }
}

TEST_F(Revocation, GatewayWithoutMonitorsDeniesNoNewKeyOrRight) {
  call_admin(UpdateKeyRequest{user_key.name, {{"other", true}}});
  call_admin(UpdateBucketRequest{.pool = pg.pool, .is_public = false});
  SimulatedGateway& gateway = gateways.back();
  cut_from_monitors(gateway.get_machine());
  const AccessKey new_key = make_key("new", Role::Client);
  call_admin(CreateKeyRequest{new_key});
  EXPECT_EQ(get_object(gateway, new_key), "ServiceUnavailable");
  call_admin(UpdateKeyRequest{user_key.name, user_key.pool_rights});
  EXPECT_EQ(get_object(gateway, user_key), "ServiceUnavailable");
  call_admin(UpdateBucketRequest{.pool = pg.pool, .is_public = true});
  EXPECT_EQ(get_object(gateway, std::nullopt), "ServiceUnavailable");
}

TEST_F(Revocation, NodeOnSlowLinksDeniesAMissingRight) {
  call_admin(UpdateKeyRequest{user_key.name, {{"other", true}}});
  SimulatedNetworkOptions& options = cluster.get_network().get_options();
  const SimulatedNetworkOptions original_options = options;
  Messenger& messenger = cluster.add_machine("caller").start_process(user_key).get_messenger();
  ASSERT_TRUE(cluster.wait_for(messenger.call(a.get_destination(), PingRequest{}, {})));
  // The leader's heartbeat round alone makes a confirmation older than kPropagationDelay.
  options.min_latency = options.max_latency = 100ms;
  cluster.run_for(3s);
  const ReadRequest request{
      .header = {a.get_map()->get_stamp()}, .pool = pg.pool, .key = make_put("key", "").object.key};
  const auto reply = cluster.wait_for(messenger.call(a.get_destination(), request, {5s}));
  options = original_options;
  ASSERT_TRUE(reply && reply->header.error);
  EXPECT_EQ(reply->header.error->code, ErrorCode::AccessDenied) << reply->header.error->message;
}

TEST_F(Revocation, NodeOnSlowLinksDeniesAnUnknownKey) {
  const auto is_denied = [&](const std::string& machine_name) {
    Messenger& messenger = cluster.add_machine(machine_name)
                               .start_process(make_key("unknown", Role::Client))
                               .get_messenger();
    const auto reply = cluster.wait_for(messenger.call(a.get_destination(), PingRequest{}, {5s}));
    return !reply && reply.error().code == ErrorCode::AccessDenied;
  };
  ASSERT_TRUE(is_denied("caller1"));
  SimulatedNetworkOptions& options = cluster.get_network().get_options();
  const SimulatedNetworkOptions original_options = options;
  options.min_latency = options.max_latency = 100ms;
  cluster.run_for(3s);
  const bool is_denied_on_slow_links = is_denied("caller2");
  options = original_options;
  EXPECT_TRUE(is_denied_on_slow_links);
}

TEST_F(Revocation, NodeOnSlowLinksDeniesNoNewKey) {
  SimulatedNetworkOptions& options = cluster.get_network().get_options();
  const SimulatedNetworkOptions original_options = options;
  options.min_latency = options.max_latency = 100ms;
  cluster.run_for(3s);
  // The node receives the key while the refusal waits.
  const AccessKey key = make_key("new", Role::Client);
  Messenger& messenger = cluster.add_machine("caller").start_process(key).get_messenger();
  const auto reply = messenger.call(a.get_destination(), PingRequest{}, {5s});
  cut_from_monitors(a.get_machine());
  call_admin(CreateKeyRequest{key});
  cluster.get_network().heal_partitions();
  const auto result = cluster.wait_for(reply);
  EXPECT_TRUE(has_error_code(result, ErrorCode::ConnectFailed));
  options = original_options;
}

TEST_F(Revocation, RunningClientOnSlowLinksLearnsOfItsRevocation) {
  SimulatedProcess& process = cluster.add_machine("user").start_process(user_key);
  auto& context = process.create_object<ClientContext>(
      process, process.get_messenger(),
      ClientCoreOptions{.monitor_addresses = list_monitor_addresses(*cluster.get_latest_map())});
  auto& core = process.create_object<ClientCore>(context);
  const auto get_object = [&] {
    Future<Result<Object>> object;
    core.get("default", "object", {}, object.get_callback());
    return cluster.wait_for(std::move(object));
  };
  ASSERT_TRUE(get_object());
  call_admin(RevokeKeyRequest{user_key.name});
  SimulatedNetworkOptions& options = cluster.get_network().get_options();
  const SimulatedNetworkOptions original_options = options;
  options.min_latency = options.max_latency = 100ms;
  cluster.run_for(3s);
  const Result<Object> object = get_object();
  options = original_options;
  ASSERT_FALSE(object);
  EXPECT_EQ(object.error().code, ErrorCode::AccessDenied) << object.error().message;
}

TEST_F(Revocation, GatewayOnSlowLinksDeniesAnUnknownKey) {
  SimulatedNetworkOptions& options = cluster.get_network().get_options();
  const SimulatedNetworkOptions original_options = options;
  options.min_latency = options.max_latency = 100ms;
  cluster.run_for(3s);
  for (int count = 0; count < 12; ++count) {
    for (SimulatedGateway& gateway : gateways) {
      EXPECT_EQ(get_object(gateway, make_key("unknown", Role::Client)), "InvalidAccessKeyId");
      cluster.run_for(count * 70ms);
    }
  }
  options = original_options;
}

TEST_F(Revocation, GatewayWhosePollsTakeASecondDeniesAnUnknownKey) {
  SimulatedNetworkOptions& options = cluster.get_network().get_options();
  const SimulatedNetworkOptions original_options = options;
  options.min_latency = options.max_latency = 180ms;
  cluster.run_for(5s);
  for (int count = 0; count < 12; ++count) {
    for (SimulatedGateway& gateway : gateways) {
      EXPECT_EQ(get_object(gateway, make_key("unknown", Role::Client)), "InvalidAccessKeyId");
      cluster.run_for(count * 70ms);
    }
  }
  options = original_options;
}

TEST_F(Revocation, ServerWithoutAQuorumDeniesNoNewKey) {
  SimulatedMonitor& follower = find_follower();
  SimulatedNode& node = f;
  cut_from_monitors(node.get_machine());
  for (const SimulatedMonitor& monitor : monitors) {
    if (&monitor == &follower) continue;
    cluster.get_network().partition_machines({&follower.get_machine()}, {&monitor.get_machine()});
  }
  cluster.run_for(1s);
  const AccessKey new_key = make_key("new", Role::Client);
  call_admin(CreateKeyRequest{new_key});
  const auto call_server = [&](const AccessKey& key, const SimulatedServer& server) {
    Messenger& messenger = cluster.add_machine("caller").start_process(key).get_messenger();
    return cluster.wait_for(messenger.call(server.get_destination(), PingRequest{}, {}));
  };
  EXPECT_TRUE(has_error_code(call_server(new_key, node), ErrorCode::ConnectFailed));
  EXPECT_TRUE(has_error_code(call_server(new_key, follower), ErrorCode::ConnectFailed));
  const AccessKey unknown_key = make_key("unknown", Role::Client);
  EXPECT_TRUE(has_error_code(call_server(unknown_key, a), ErrorCode::AccessDenied));
  EXPECT_TRUE(
      has_error_code(call_server(unknown_key, *cluster.find_leader()), ErrorCode::AccessDenied));
}

TEST_F(Revocation, GatewayFollowsTheMonitorsToNewAddresses) {
  // Only the map of the storage nodes names the new addresses.
  SimulatedGateway& gateway = gateways.back();
  cut_from_monitors(gateway.get_machine());
  SimulatedProcess& process = cluster.get_admin_process();
  std::vector<Address> addresses = list_monitor_addresses(*cluster.get_latest_map());
  const auto call_moved_leader = [&](auto request) {
    auto& leader =
        process.create_object<LeaderConnection>(process, process.get_messenger(), addresses);
    return cluster.wait_for(leader.call_leader(request, {})).has_value();
  };
  const std::vector<Address> old_addresses = addresses;
  const auto move_monitors = [&](const std::string& suffix) {
    for (SimulatedMonitor& monitor : monitors) {
      MonitorOptions& options = monitor.get_options();
      monitor.crash();
      cluster.run_for(5s);
      options.listen_address = addresses[options.id.value] =
          old_addresses[options.id.value] + suffix;
      ASSERT_TRUE(call_moved_leader(ReplaceMonitorRequest{{options.id, options.listen_address}}));
      monitor.start();
      wait_until([&] { return monitor.is_voting(); });
    }
  };
  move_monitors("1");
  cluster.get_network().heal_partitions();
  ASSERT_TRUE(call_moved_leader(RevokeKeyRequest{user_key.name}));
  cluster.run_for(5s);

  EXPECT_TRUE(gateway.get_poller().check_health());
  EXPECT_EQ(get_object(gateway, user_key), "InvalidAccessKeyId");
  EXPECT_EQ(make_bucket_private(gateway).error_code, "");
  // The final checks use the first addresses.
  move_monitors("");
}

TEST_F(Revocation, GatewayWithoutMonitorsIsNamedAndStopsGranting) {
  SimulatedGateway& gateway = gateways.back();
  cut_from_monitors(gateway.get_machine());
  call_admin(RevokeKeyRequest{user_key.name});
  EXPECT_EQ(format_processes(check_propagation(1s).unconfirmed), "gateway far");
  EXPECT_EQ(get_object(gateway, user_key), "");

  const PropagationReport report = check_propagation();
  EXPECT_TRUE(report.unconfirmed.is_empty());
  EXPECT_EQ(format_processes(report.inactive), "gateway far");
  EXPECT_EQ(put_object(gateway, user_key), "ServiceUnavailable");
  EXPECT_EQ(get_object(gateway, std::nullopt), "ServiceUnavailable");
  EXPECT_FALSE(gateway.get_poller().check_health());

  // The gateway has seen that it missed a leader, so a later outage does not reopen it.
  cluster.run_for(2s);
  for (SimulatedMonitor& monitor : monitors) monitor.crash();
  cluster.run_for(10s);
  EXPECT_EQ(get_object(gateway, user_key), "ServiceUnavailable");

  for (SimulatedMonitor& monitor : monitors) monitor.start();
  cluster.get_network().heal_partitions();
  wait_until([&] { return gateway.get_poller().check_health().has_value(); });
  EXPECT_EQ(get_object(gateway, user_key), "InvalidAccessKeyId");
  EXPECT_EQ(get_object(gateway, other_key), "");
}

TEST_F(Revocation, GatewayServesThroughAMonitorOutageAndReportsIt) {
  for (SimulatedMonitor& monitor : monitors)
    cluster.get_network().isolate_machine(monitor.get_machine());
  for (int second = 0; second < 40; ++second) {
    if (second == 25) {
      EXPECT_FALSE(gateways.back().get_poller().check_health());
      cluster.get_network().heal_partitions();
    }
    ASSERT_EQ(get_object(gateways.back(), user_key), "") << second;
    cluster.run_for(1s);
  }
  EXPECT_TRUE(gateways.back().get_poller().check_health());
}

TEST_F(Revocation, NewLeaderNamesAGatewayThatItHasNeverHeard) {
  cut_from_monitors(gateways.back().get_machine());
  cluster.find_leader()->crash();
  call_admin(UpdateKeyRequest{user_key.name, {{"default", true, false}}});
  EXPECT_THAT(check_propagation(1s).unconfirmed.gateways, ElementsAre("far"));
}

TEST_F(Revocation, StoppedGatewayIsNotNamed) {
  ASSERT_TRUE(cluster.wait_for(gateways.back().get_poller().stop_polling()));
  call_admin(RevokeKeyRequest{user_key.name});
  const PropagationReport report = check_propagation(1s);
  EXPECT_EQ(format_processes(report.unconfirmed) + format_processes(report.inactive), "");
}

TEST_F(Revocation, NamesUnreachableAndStoppedNodesAndMonitors) {
  SimulatedMonitor& follower = find_follower();
  cluster.get_network().isolate_machine(follower.get_machine());
  cluster.get_network().isolate_machine(e.get_machine());
  cluster.run_for(3s);
  f.get_process().defer([&] { f.get_storage_node()->hand_over([] {}); });
  cluster.run_for(1s);
  f.crash();
  cluster.run_for(1s);
  call_admin(RevokeKeyRequest{user_key.name});

  const PropagationReport report = check_propagation(1s);
  EXPECT_THAT(report.unconfirmed.nodes, ElementsAre(e.get_id()));
  EXPECT_THAT(report.unconfirmed.monitors, ElementsAre(follower.get_options().id));
  EXPECT_THAT(report.inactive.nodes, ElementsAre(f.get_id()));
  cluster.get_network().heal_partitions();
  EXPECT_EQ(format_processes(check_propagation().unconfirmed), "");
}

TEST_F(Revocation, PrivateBucketNamesAGatewayThatUnreachableNodesKeepServing) {
  SimulatedGateway& gateway = gateways.back();
  cut_from_monitors(gateway.get_machine());
  for (const SimulatedNode& node : cluster.get_nodes()) cut_from_monitors(node.get_machine());
  cluster.run_for(20s);

  const S3Reply reply = make_bucket_private(gateways.front());
  EXPECT_EQ(reply.error_code, "ServiceUnavailable");
  EXPECT_THAT(reply.body, HasSubstr("not confirmed by gateway far;"));
  EXPECT_EQ(get_object(gateway, std::nullopt), "");
  EXPECT_FALSE(gateway.get_poller().check_health());

  // The leader does not presume that this gateway is gone.
  cluster.run_for(12min);
  EXPECT_EQ(get_object(gateway, std::nullopt), "");
  EXPECT_THAT(make_bucket_private(gateways.front()).body, HasSubstr("by gateway far;"));

  cluster.get_network().heal_partitions();
  cluster.run_for(10s);
  EXPECT_EQ(make_bucket_private(gateways.front()).error_code, "");
  EXPECT_EQ(get_object(gateway, std::nullopt), "AccessDenied");
}

TEST_F(Revocation, GatewayThatIsCutOffWithHalfOfTheNodesStopsGranting) {
  SimulatedGateway& gateway = gateways.back();
  // These are all members of the pg, which keeps serving.
  const std::vector<const SimulatedMachine*> side{&gateway.get_machine(), &a.get_machine(),
                                                  &b.get_machine(), &c.get_machine()};
  for (const SimulatedMachine* machine : side) cut_from_monitors(*machine);
  cluster.get_network().partition_machines(side,
                                           {&d.get_machine(), &e.get_machine(), &f.get_machine()});
  call_admin(RevokeKeyRequest{user_key.name});
  cluster.run_for(kDirectoryLeaseDuration);
  EXPECT_EQ(get_object(gateway, user_key), "ServiceUnavailable");
  EXPECT_EQ(get_object(gateway, std::nullopt), "ServiceUnavailable");
}

TEST_F(Revocation, GatewayServesThroughAMonitorOutageWithMostOfTheNodes) {
  for (SimulatedMonitor& monitor : monitors) monitor.crash();
  for (const SimulatedNode& node : Nodes{e, f})
    cluster.get_network().isolate_machine(node.get_machine());
  for (int second = 0; second < 20; ++second) {
    ASSERT_EQ(get_object(gateways.back(), user_key), "") << second;
    cluster.run_for(1s);
  }
}

TEST_F(Revocation, GatewayOfRelease02IsNamedUntilItConfirmsOrIsForgotten) {
  SimulatedProcess& process = cluster.add_machine("old").start_process(gateway_key);
  const auto send_poll = [&](const GetDirectoryRequest& request) {
    const auto reply = cluster.wait_for(process.get_messenger().call(
        find_follower().get_destination(), LeaderRequest<GetDirectoryRequest>{request}, {}));
    ASSERT_TRUE(reply && !std::holds_alternative<LeaderRedirect>(*reply));
  };
  send_poll({check_propagation().version.directory});
  call_admin(UpdateKeyRequest{user_key.name, {{"default", true, false}}});
  const PropagationReport report = check_propagation();
  EXPECT_THAT(report.unconfirmed.gateways, ElementsAre("old (release 0.2)"));
  send_poll({report.version.directory});
  EXPECT_TRUE(check_propagation().unconfirmed.is_empty());

  // It has no lease that could expire.
  call_admin(RevokeKeyRequest{user_key.name});
  cluster.run_for(12min);
  const PropagationReport later_report = check_propagation();
  EXPECT_THAT(later_report.unconfirmed.gateways, ElementsAre("old (release 0.2)"));
  send_poll({later_report.version.directory, "new", /*has_stopped=*/false, /*has_lease=*/true});
  EXPECT_THAT(check_propagation().unconfirmed.gateways, ElementsAre("old (release 0.2)"));
  call_admin(ForgetGatewayRequest{"old (release 0.2)"});
  EXPECT_TRUE(check_propagation().unconfirmed.is_empty());
}

TEST_F(Revocation, GatewaysOfEarlierReleasesDoNotConfirmForOthersOfTheirName) {
  Messenger& messenger = cluster.add_machine("old").start_process(gateway_key).get_messenger();
  // The connection to each monitor stands for one process of each release.
  const auto send_polls = [&](const SimulatedMonitor& monitor) {
    const uint64_t version = call_admin(CheckPropagationRequest{}).version.directory;
    for (const GetDirectoryRequest& request :
         {GetDirectoryRequest{version},
          {.known_version = version, .gateway_name = "equal", .has_lease = true}}) {
      ASSERT_TRUE(cluster.wait_for(messenger.call(
          monitor.get_destination(), LeaderRequest<GetDirectoryRequest>{request}, {})));
    }
  };
  send_polls(monitors[0]);
  send_polls(monitors[1]);
  call_admin(RevokeKeyRequest{user_key.name});
  send_polls(monitors[0]);
  EXPECT_THAT(check_propagation(1s).unconfirmed.gateways,
              ElementsAre("equal", "old (release 0.2)"));
  send_polls(monitors[1]);
  EXPECT_TRUE(check_propagation(1s).unconfirmed.is_empty());
}

TEST_F(Revocation, RefusedConnectionIsNoConfirmation) {
  SimulatedMonitor& follower = find_follower();
  follower.crash();
  f.crash();
  cluster.run_for(2s);
  call_admin(RevokeKeyRequest{user_key.name});
  const PropagationReport report = check_propagation(1s);
  EXPECT_THAT(report.unconfirmed.nodes, ElementsAre(f.get_id()));
  EXPECT_THAT(report.unconfirmed.monitors, ElementsAre(follower.get_options().id));

  change_nodes(NodeAction::DeclareLost, {f});
  const PropagationReport later_report = check_propagation(1s);
  EXPECT_THAT(later_report.unconfirmed.nodes, IsEmpty());
  EXPECT_THAT(later_report.lost_nodes, ElementsAre(f.get_id()));
}

TEST_F(Revocation, GatewayIsUnconfirmedIfNodesLoseTheLeaderAfterTheyHaveConfirmed) {
  SimulatedGateway& gateway = gateways.back();
  cut_from_monitors(gateway.get_machine());
  call_admin(RevokeKeyRequest{user_key.name});
  cluster.run_for(1s);
  for (const SimulatedNode& node : cluster.get_nodes()) cut_from_monitors(node.get_machine());
  cluster.run_for(20s);
  EXPECT_EQ(get_object(gateway, user_key), "");
  EXPECT_THAT(check_propagation().unconfirmed.gateways, ElementsAre("far"));
}

TEST_F(Revocation, SilentMinorityOfTheNodesExtendsNoLease) {
  cut_from_monitors(gateways.back().get_machine());
  crash_nodes({d, e, f});
  cluster.run_for(10s);
  EXPECT_EQ(make_bucket_private(gateways.front()).error_code, "");
  EXPECT_EQ(get_object(gateways.back(), std::nullopt), "ServiceUnavailable");
}

TEST_F(Revocation, LongMonitorOutageDoesNotReviveAnInactiveGateway) {
  SimulatedGateway& gateway = gateways.back();
  cluster.get_network().isolate_machine(gateway.get_machine());
  call_admin(RevokeKeyRequest{user_key.name});
  ASSERT_THAT(check_propagation().inactive.gateways, ElementsAre("far"));
  for (SimulatedMonitor& monitor : monitors) monitor.crash();
  cluster.run_for(3min);
  cluster.get_network().heal_partitions();
  cluster.run_for(30s);
  EXPECT_EQ(get_object(gateway, user_key), "ServiceUnavailable");
}

TEST_F(Revocation, KeyThatASilentMonitorMayUseIsNotRevoked) {
  const AccessKey key = make_key("monitor-2", Role::Monitor);
  call_admin(CreateKeyRequest{key});
  cluster.get_network().isolate_machine(find_follower().get_machine());
  EXPECT_TRUE(has_error_code(cluster.wait_for(cluster.call_admin(RevokeKeyRequest{key.name})),
                             ErrorCode::Unsafe));
  cluster.get_network().heal_partitions();
  cluster.run_for(10s);
  call_admin(RevokeKeyRequest{key.name});
}

TEST_F(Revocation, RecoveringMonitorDoesNotForwardForARevokedKey) {
  SimulatedMonitor& follower = find_follower();
  follower.crash();
  call_admin(RevokeKeyRequest{gateway_key.name});
  // It learns of the leader, but not of the entries that it has missed.
  holds.hold_messages<paxos::FetchRequest>({.source = &follower});
  follower.start();
  check_gateway_key_is_refused(follower);
}

TEST_F(Revocation, LaggingVoterDoesNotForwardForARevokedKey) {
  SimulatedMonitor& follower = find_follower();
  cluster.get_network().isolate_machine(follower.get_machine());
  call_admin(RevokeKeyRequest{gateway_key.name});
  cluster.run_for(30s);
  ASSERT_TRUE(follower.is_voting());
  holds.hold_messages<paxos::FetchRequest>({.source = &follower});
  cluster.get_network().heal_partitions();
  check_gateway_key_is_refused(follower);
}

TEST_F(Revocation, SizeLimitOfTheKeysDoesNotRefuseAReduction) {
  const PoolRights rights{std::string(50, 'p'), true, false};
  for (size_t right_count = 16384, number = 0; right_count > 0; ++number) {
    AccessKey key = make_key(fmt::format("filler{}", number), Role::Client);
    key.pool_rights.assign(right_count, rights);
    if (!cluster.wait_for(cluster.call_admin(CreateKeyRequest{key}))) right_count /= 2;
  }
  // The list is longer than the "*" that it replaces.
  UpdateKeyRequest request{user_key.name, std::vector(10, rights)};
  call_admin(request);
  EXPECT_EQ(put_object(gateways.back(), user_key), "AccessDenied");
  request.pool_rights.push_back({"default", true, true});
  EXPECT_FALSE(cluster.wait_for(cluster.call_admin(request)));
}

TEST_F(Revocation, RebuildSuspendsAccessUntilItIsConfirmed) {
  const AccessKey reduced_key = make_key("reduced", Role::Client);
  const std::vector<PoolRights> read_only{{"default", true, false}};
  call_admin(CreateKeyRequest{reduced_key});
  const auto reduce_access = [&] {
    call_admin(RevokeKeyRequest{user_key.name});
    call_admin(UpdateKeyRequest{reduced_key.name, read_only});
    call_admin(UpdateBucketRequest{.pool = pg.pool, .is_public = false});
  };
  rebuild_without_change(reduce_access, {.restored_keys = {admin_key, gateway_key}});

  SimulatedGateway& gateway = gateways.back();
  for (const AccessKey& key : {user_key, reduced_key, other_key}) {
    EXPECT_EQ(put_object(gateway, key), "InvalidAccessKeyId") << key.name;
  }
  EXPECT_EQ(get_object(gateway, std::nullopt), "AccessDenied");
  EXPECT_EQ(read_value(a, "key"), "access_denied");
  EXPECT_THAT(call_admin(GetStatusRequest{}).warnings, Contains(HasSubstr("access confirm")));

  reduce_access();
  const SuspendedAccess suspended = call_admin(ListSuspendedAccessRequest{});
  EXPECT_THAT(suspended.buckets, IsEmpty());
  ASSERT_EQ(suspended.keys.size(), 2);
  EXPECT_EQ(get_object(gateway, reduced_key), "InvalidAccessKeyId");
  call_admin(ResolveSuspendedAccessRequest{true, {reduced_key.name, other_key.name}});
  EXPECT_EQ(get_object(gateway, reduced_key), "");
  EXPECT_EQ(put_object(gateway, reduced_key), "AccessDenied");
  EXPECT_EQ(put_object(gateway, other_key), "");
  EXPECT_EQ(get_object(gateway, user_key), "InvalidAccessKeyId");
  EXPECT_EQ(get_object(gateway, std::nullopt), "AccessDenied");
}

TEST_F(Revocation, SuspendedAccessSurvivesASecondRebuild) {
  const RebuildOptions options{.restored_keys = {admin_key, gateway_key, other_key}};
  for (int count = 0; count < 2; ++count) rebuild_without_change([] {}, options);
  EXPECT_EQ(get_object(gateways.back(), std::nullopt), "AccessDenied");
  call_admin(ResolveSuspendedAccessRequest{true, {user_key.name}, {pg.pool}});
  EXPECT_EQ(get_object(gateways.back(), std::nullopt), "");
  EXPECT_EQ(get_object(gateways.back(), user_key), "");
}

TEST_F(Revocation, RebuildSuspendsABucketPolicyUntilItIsConfirmed) {
  const BucketPolicy policy{.document = "document", .readable_keys = {{.is_prefix = true}}};
  call_admin(UpdateBucketRequest{.pool = pg.pool, .is_public = false, .policy = policy});
  EXPECT_EQ(get_object(gateways.back(), std::nullopt), "");
  const RebuildOptions options{.restored_keys = {admin_key, gateway_key, other_key}};
  rebuild_without_change([] {}, options);
  EXPECT_EQ(get_object(gateways.back(), std::nullopt), "AccessDenied");
  call_admin(ResolveSuspendedAccessRequest{true, {}, {pg.pool}});
  EXPECT_EQ(get_object(gateways.back(), std::nullopt), "");

  rebuild_without_change([] {}, options);
  call_admin(UpdateBucketRequest{.pool = pg.pool, .policy = BucketPolicy()});
  EXPECT_THAT(call_admin(ListSuspendedAccessRequest{}).buckets, IsEmpty());
  EXPECT_EQ(get_object(gateways.back(), std::nullopt), "AccessDenied");
}

TEST_F(Revocation, RevokedAdminKeyCannotConfirmItselfAfterARebuild) {
  const AccessKey old_key = make_key("old-admin", Role::Admin);
  call_admin(CreateKeyRequest{old_key});
  rebuild_without_change([&] { call_admin(RevokeKeyRequest{old_key.name}); },
                         {.restored_keys = {admin_key, gateway_key, other_key, user_key}});

  SimulatedProcess& process = cluster.add_machine("revoked").start_process(old_key);
  auto& leader = process.create_object<LeaderConnection>(
      process, process.get_messenger(), list_monitor_addresses(*cluster.get_latest_map()));
  EXPECT_TRUE(cluster.wait_for(leader.call_leader(GetStatusRequest{}, {})));
  const ResolveSuspendedAccessRequest request{true, {old_key.name}};
  EXPECT_TRUE(
      has_error_code(cluster.wait_for(leader.call_leader(request, {})), ErrorCode::AccessDenied));
  call_admin(ResolveSuspendedAccessRequest{false, {old_key.name}, {pg.pool}});
  EXPECT_EQ(get_object(gateways.back(), std::nullopt), "AccessDenied");
}

TEST_F(Revocation, RebuildDoesNotRestoreRemovedMonitors) {
  DiskSnapshot old_disk = monitors[2].get_disk().take_snapshot();
  replace_monitors(2);
  cluster.run_for(1s);
  monitors[2].restore_disk(std::move(old_disk));
  for (const size_t id : {3, 4}) monitors[id].wipe_disk();
  // The entries of removed monitors stay in the configuration file.
  std::vector<MonitorInfo> entries;
  entries.reserve(monitors.size());
  for (SimulatedMonitor& monitor : monitors) {
    entries.push_back({monitor.get_options().id, monitor.get_options().listen_address});
  }
  for (SimulatedMonitor& monitor : monitors) monitor.get_options().monitors = entries;

  const RebuildOptions options{.restored_keys = {admin_key, gateway_key, other_key, user_key}};
  const Result<RebuildSummary> refusal = run_rebuild(monitors[0], options);
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, HasSubstr("one of monitors 2, 3, 4"));
  ASSERT_TRUE(run_rebuild(monitors[2], options));
  for (const size_t id : {2, 3, 4}) monitors[id].start();
  call_admin(ResolveSuspendedAccessRequest{.pools = {pg.pool}});
  EXPECT_THAT(cluster.get_latest_map()->get_settings().monitors,
              ElementsAre(entries[2], entries[3], entries[4]));
}

}  // namespace
}  // namespace reckon::simulation
