// `reckon monitor add` and `monitor remove`. No configuration file is ever updated.

#include <gmock/gmock.h>

#include "protocol/membership_messages.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

using testing::HasSubstr;

class MonitorMembership : public Scenario {
 protected:
  MonitorMembership()
      : Scenario([](ClusterOptions& options) { options.node.witness_write_delay = 1h; }) {
    cluster.add_spare_monitor();
    cluster.add_spare_monitor();
  }

  // Repeats `request` for `timeout`, as the command does.
  Result<Epoch> change_monitors(const ChangeMonitorsRequest& request, Duration timeout) {
    const Duration deadline = cluster.get_time() + timeout;
    while (true) {
      Result<Epoch> epoch = cluster.wait_for(cluster.call_admin(request));
      if (epoch || cluster.get_time() >= deadline) return epoch;
      cluster.run_for(100ms);
    }
  }

  Result<Epoch> add_monitor(uint32_t id, Duration timeout = 5s) {
    return change_monitors({MonitorId{id}, monitors[id].get_options().listen_address}, timeout);
  }

  Result<Epoch> remove_monitor(uint32_t id) { return change_monitors({MonitorId{id}}, 5s); }

  void grow_to_five() {
    ASSERT_TRUE(add_monitor(3));
    ASSERT_TRUE(add_monitor(4));
    ASSERT_EQ(count_members(), 5);
  }

  size_t count_members() { return cluster.get_latest_map()->get_monitors().size(); }

  bool elects_leader() {
    cluster.run_for(15s);
    return cluster.find_leader() != nullptr;
  }

  std::deque<SimulatedMonitor>& monitors = cluster.get_monitors();
};

TEST_F(MonitorMembership, FiveMonitorsSurviveTwoFailuresButNotThree) {
  grow_to_five();
  monitors[0].crash();
  monitors[1].crash();
  c.crash();
  wait_for_activation({a, b, d});
  put_value(a, "key", "value");
  monitors[2].crash();
  EXPECT_FALSE(elects_leader());
}

TEST_F(MonitorMembership, RemovesTheLeaderAndAStoppedMonitor) {
  grow_to_five();
  const uint32_t leader_id = cluster.find_leader()->get_options().id.value;
  ASSERT_TRUE(remove_monitor(leader_id));
  wait_until([&] { return !monitors[leader_id].is_voting(); });
  monitors[4].crash();
  ASSERT_TRUE(remove_monitor(4));
  EXPECT_THAT(remove_monitor(3).error().message, HasSubstr("not from 3 to 2"));
  monitors[3].crash();
  EXPECT_TRUE(elects_leader());
}

TEST_F(MonitorMembership, AddsNoMonitorThatHasNotCaughtUp) {
  monitors[3].crash();
  EXPECT_THAT(add_monitor(3).error().message, HasSubstr("has not caught up"));
  EXPECT_EQ(count_members(), 3);
}

TEST_F(MonitorMembership, ChangesNothingWhileAnotherMemberDoesNotVote) {
  grow_to_five();
  monitors[3].wipe_disk();
  cluster.run_for(1s);
  EXPECT_THAT(remove_monitor(4).error().message, HasSubstr("monitor 3 at"));
  EXPECT_EQ(count_members(), 5);
}

TEST_F(MonitorMembership, ChangesNothingWithTooFewWitnesses) {
  crash_nodes({c, d, e, f});
  EXPECT_THAT(add_monitor(3).error().message, HasSubstr("half of the storage nodes"));
  EXPECT_EQ(count_members(), 3);
}

TEST_F(MonitorMembership, RefusesConflictingIdsAndAddresses) {
  const auto get_code = [&](uint32_t id, const Address& address) {
    return change_monitors({MonitorId{id}, address}, 0s).error().code;
  };
  EXPECT_EQ(get_code(5, "monitor5:7000"), ErrorCode::InvalidArgument);
  EXPECT_EQ(get_code(3, "monitor0:7000"), ErrorCode::InvalidArgument);
  EXPECT_EQ(get_code(0, "monitor3:7000"), ErrorCode::InvalidArgument);
  EXPECT_TRUE(add_monitor(0, 0s));
}

TEST_F(MonitorMembership, TwoOldDisksDoNotFormAMajorityOfTheFormerThree) {
  cluster.run_for(3s);
  const DiskSnapshot first_disk = monitors[0].get_disk().take_snapshot();
  const DiskSnapshot second_disk = monitors[1].get_disk().take_snapshot();
  grow_to_five();
  for (SimulatedServer* server : cluster.get_servers()) server->crash(CrashMode::PowerLoss);
  monitors[0].restore_disk(first_disk);
  monitors[1].restore_disk(second_disk);
  monitors[0].start();
  monitors[1].start();
  start_nodes({a, b, c, d, e, f});
  ASSERT_FALSE(elects_leader());

  for (const uint32_t id : {2, 3, 4}) monitors[id].start();
  wait_for_convergence();
  EXPECT_EQ(count_members(), 5);
}

// `e` and `f` may be a majority of the nodes in the map of two old disks.
TEST_F(MonitorMembership, FifthMonitorNeedsEveryNodeThatIsNotLost) {
  crash_nodes({e, f});
  ASSERT_TRUE(add_monitor(3));
  const Result<Epoch> addition = add_monitor(4);
  ASSERT_TRUE(has_error_code(addition, ErrorCode::Unavailable));
  EXPECT_THAT(addition.error().message, HasSubstr(format_node_ids({e.get_id(), f.get_id()})));
  EXPECT_EQ(count_members(), 4);
  e.start();
  change_nodes(NodeAction::DeclareLost, {f});
  EXPECT_TRUE(add_monitor(4));
}

// The old process and one old disk could cold start with the four nodes as their witnesses.
TEST_F(MonitorMembership, ReplacementNeedsWitnesses) {
  monitors[2].crash();
  crash_nodes({c, d, e, f});
  cluster.run_for(3s);
  const ReplaceMonitorRequest request{{{2}, "monitor2:7001"}};
  ASSERT_TRUE(
      has_error_code(cluster.wait_for(cluster.call_admin(request)), ErrorCode::Unavailable));
  c.start();
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.wait_for(cluster.call_admin(request)));
  monitors[2].wipe_disk();
  monitors[2].get_options().listen_address = request.monitor.address;
}

TEST_F(MonitorMembership, RefusedAddressLeavesTheMembersUnchanged) {
  monitors[2].crash();
  cluster.run_for(3s);
  const ReplaceMonitorRequest request{{{2}, std::string(300, 'a') + ":7000"}};
  EXPECT_TRUE(
      has_error_code(cluster.wait_for(cluster.call_admin(request)), ErrorCode::InvalidArgument));
  monitors[2].start();
  EXPECT_TRUE(cluster.run_until([&] { return monitors[2].is_voting(); }, 10s));
}

TEST_F(MonitorMembership, DelayedCopyOfARefusedReplacementIsRefused) {
  ReplaceMonitorRequest request{{{2}, "moved:7000"}};
  request.origin.id = cluster.wait_for(cluster.call_admin(BeginChangeRequest{})).value();
  ASSERT_TRUE(has_error_code(cluster.wait_for(cluster.call_admin(request)), ErrorCode::Unsafe));
  monitors[2].crash();
  cluster.run_for(3s);
  EXPECT_TRUE(has_error_code(cluster.wait_for(cluster.call_admin(request)), ErrorCode::Unsafe));
}

TEST_F(MonitorMembership, DelayedCopyOfAnAbandonedAdditionIsRefused) {
  monitors[3].crash();
  ChangeMonitorsRequest request{{3}, monitors[3].get_options().listen_address};
  request.origin.id = cluster.wait_for(cluster.call_admin(BeginChangeRequest{})).value();
  ChangeMonitorsRequest last_attempt = request;
  last_attempt.is_last_attempt = true;
  ASSERT_TRUE(has_error_code(change_monitors(last_attempt, 0s), ErrorCode::Unavailable));
  monitors[3].start();
  EXPECT_FALSE(change_monitors(request, 5s));
  EXPECT_EQ(count_members(), 3);
}

TEST_F(MonitorMembership, EmptyMonitorWithANewKeyRejoins) {
  AccessKey key = make_test_key(Role::Monitor);
  key.name = "rotated";
  ASSERT_TRUE(cluster.wait_for(cluster.call_admin(CreateKeyRequest{key})));
  monitors[2].wipe_disk();
  monitors[2].get_options().monitor_key = key;
  monitors[2].start();
  EXPECT_TRUE(cluster.run_until([&] { return monitors[2].is_voting(); }, 10s));
}

TEST_F(MonitorMembership, RestartedNodesWitnessAColdStartLedByAnAddedMonitor) {
  grow_to_five();
  monitors[0].crash();
  c.crash();
  wait_for_activation({a, b, d});
  for (SimulatedServer* server : cluster.get_servers()) server->crash(CrashMode::PowerLoss);
  for (const uint32_t id : {0, 3, 4}) monitors[id].start();
  start_nodes({a, b, c, d, e, f});
  EXPECT_TRUE(elects_leader());
}

}  // namespace
}  // namespace reckon::simulation
