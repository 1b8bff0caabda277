#include "unit/node/node_fixture.h"

namespace reckon {
namespace {

using testing::HasSubstr;
using StorageNodeTest = NodeFixture;

TEST_F(StorageNodeTest, RefusesConnectionsUntilItHasTheAccessKeys) {
  for (SimulatedMachine* monitor : monitors_) monitor->crash();
  start_node();
  simulation_.run_for(1s);
  EXPECT_TRUE(has_error_code(call_node(GetMapRequest{}), ErrorCode::ConnectFailed));
}

void reject_all_keys(SimulatedMachine* monitor) {
  ASSERT_TRUE(monitor->start_process().get_transport().listen(
      monitor->get_address(), [](std::string_view) { return nullptr; }));
}

TEST_F(StorageNodeTest, ToleratesMonitorsThatRejectItsKeyAtDifferentTimes) {
  for (SimulatedMachine* monitor : monitors_) monitor->crash();
  start_node();
  for (SimulatedMachine* monitor : monitors_) {
    reject_all_keys(monitor);
    simulation_.run_for(1s);
    monitor->crash();
    simulation_.run_for(1s);
  }
  EXPECT_TRUE(machine_.is_running());
}

TEST_F(StorageNodeTest, DoesNotMistakeItsSecondRegistrationForAnotherProcess) {
  // After the first registration, the node gets no map until it has registered again, and it gets
  // that map before the reply.
  int registration_count = 0;
  simulation_.get_network().set_frame_filter([&](const SentFrame& sent) {
    if (sent.destination != &machine_) return FrameAction::Deliver;
    if (sent.frame.type != RegisterNodeRequest::kType) {
      return registration_count == 1 ? FrameAction::Drop : FrameAction::Deliver;
    }
    const auto reply = decode<LeaderRequest<RegisterNodeRequest>::Reply>(sent.frame.body);
    registration_count += std::get<1>(reply.value()).body.is_registered;
    return registration_count == 2 ? FrameAction::Hold : FrameAction::Deliver;
  });
  start_node();
  ASSERT_TRUE(simulation_.run_until([&] { return registration_count == 2; }));
  simulation_.run_for(500ms);
  simulation_.get_network().set_frame_filter(nullptr);
  simulation_.get_network().release_held_frames();
  ASSERT_TRUE(machine_.is_running());
  EXPECT_TRUE(wait_until_node_is_current());
}

TEST_F(StorageNodeTest, DoesNotCountAStaleKeyRejectionTowardsAMajority) {
  for (SimulatedMachine* monitor : monitors_) monitor->crash();
  start_node();
  for (const size_t index : {0U, 1U, 0U}) {
    reject_all_keys(monitors_[index]);
    simulation_.run_for(1s);
    monitors_[index]->crash();
  }
  EXPECT_TRUE(machine_.is_running());
}

TEST_F(StorageNodeTest, StopsWhenAMajorityOfMonitorsRejectsItsKey) {
  for (SimulatedMachine* monitor : monitors_) monitor->crash();
  reject_all_keys(monitors_[0]);
  start_node();
  simulation_.run_for(1s);
  EXPECT_TRUE(machine_.is_running());

  reject_all_keys(monitors_[1]);
  simulation_.run_for(1s);
  EXPECT_EQ(machine_.get_process().get_stop_error().value().code, ErrorCode::AccessDenied);
}

TEST_F(StorageNodeTest, MovesToAnotherMonitorWithoutAHandshake) {
  constexpr Duration kLatency = 20ms;
  start_node_and_wait_for_lease();
  simulation_.get_network().get_options() = {.min_latency = kLatency, .max_latency = kLatency};
  simulation_.run_for(11s);
  std::optional<Duration> send_time;
  simulation_.get_network().set_frame_filter([&](const SentFrame& sent) {
    if (sent.destination == monitors_[1] && !send_time) send_time = simulation_.get_time();
    return FrameAction::Deliver;
  });

  monitors_[0]->get_process().pause();
  last_heartbeat_ = {};
  ASSERT_TRUE(simulation_.run_until([&] { return last_heartbeat_.boot_id != BootId{}; }));
  EXPECT_LT(simulation_.get_time() - send_time.value(), 2 * kLatency);
  simulation_.get_network().set_frame_filter(nullptr);
}

TEST_F(StorageNodeTest, ServesNoMapBeforeTheOneWithItsBootId) {
  start_node_and_wait_for_lease();
  machine_.crash();
  has_quorum_ = false;
  start_node();
  simulation_.run_for(1s);

  const ReplyHeader reply = *call_node(GetMapRequest{});
  EXPECT_EQ(reply.error.value().code, ErrorCode::Unavailable);
  EXPECT_EQ(reply.map_stamp.epoch, Epoch{});
  EXPECT_EQ(call_node(make_read_request())->header.error.value().code, ErrorCode::Unavailable);
  EXPECT_FALSE(node_->check_health());

  has_quorum_ = true;
  ASSERT_TRUE(wait_until_node_is_current());
  EXPECT_EQ(node_->get_map()->get_liveness(kNodeId).boot_id, BootId{2});
  EXPECT_TRUE(node_->check_health());
}

TEST_F(StorageNodeTest, AppliesEveryEpochInOrder) {
  start_node_and_wait_for_lease();
  std::vector<uint64_t> epochs;
  node_->add_map_listener([&](const MapPointer& map) { epochs.push_back(map->get_epoch().value); });
  advance_epochs(4);
  ASSERT_TRUE(wait_until_node_is_current());
  EXPECT_THAT(epochs, testing::ElementsAre(3, 4, 5, 6));
}

TEST_F(StorageNodeTest, StopsWhenAnotherProcessHasItsNodeId) {
  start_node_and_wait_for_lease();
  edit_map([](MapEditor& editor) { return editor.set_liveness(kNodeId, {BootId{2}, true, true}); });
  simulation_.run_for(1s);
  EXPECT_THAT(machine_.get_process().get_stop_error().value().message, HasSubstr("boot id 2"));
}

TEST_F(StorageNodeTest, StopsWhenAMonitorHasAnotherHashForAnEpoch) {
  start_node_and_wait_for_lease();
  const MapHistory common_history = history_;
  advance_epochs(1);
  ASSERT_TRUE(wait_until_node_is_current());
  history_ = common_history;
  edit_map([](MapEditor& editor) { return editor.delete_pool(kPoolId); });
  simulation_.run_for(1s);
  EXPECT_EQ(machine_.get_process().get_stop_error().value().code, ErrorCode::MapConflict);
}

TEST_F(StorageNodeTest, KeepsItsLeaseWhenItsMonitorPausesOrCrashes) {
  start_node_and_wait_for_lease();
  const auto has_lost_lease = [&] { return !node_->has_read_lease(); };
  monitors_[0]->get_process().pause();
  EXPECT_FALSE(simulation_.run_until(has_lost_lease, 5s));
  monitors_[0]->get_process().resume();
  monitors_[1]->crash();
  EXPECT_FALSE(simulation_.run_until(has_lost_lease, 5s));
}

TEST_F(StorageNodeTest, GainsNoLeaseFromADelayedHeartbeatReply) {
  start_node_and_wait_for_lease();
  SimulatedNetwork& network = simulation_.get_network();
  const auto filter_replies = [&](FrameAction action) {
    network.set_frame_filter([action](const SentFrame& sent) {
      return sent.frame.kind == FrameKind::Reply ? action : FrameAction::Deliver;
    });
  };
  filter_replies(FrameAction::Hold);
  simulation_.run_for(200ms);
  filter_replies(FrameAction::Drop);
  simulation_.run_for(400ms);

  ASSERT_GT(network.get_held_frame_count(), 0);
  network.release_held_frames();
  EXPECT_FALSE(simulation_.run_until([&] { return node_->has_read_lease(); }, 1s));
}

TEST_F(StorageNodeTest, ReportsTheCommitOfItsLastActivationAfterAPowerLoss) {
  start_node_and_wait_for_lease();
  machine_.get_disk().get_options().unsynced_loss_probability = 1;
  machine_.crash(CrashMode::PowerLoss);
  has_quorum_ = false;
  start_node();
  ASSERT_TRUE(simulation_.run_until([&] { return last_witness_report_.has_value(); }));
  EXPECT_EQ(last_witness_report_->state.highest_commit, commit_stamp_);
}

TEST_F(StorageNodeTest, IgnoresMonitorsThatAColdStartHasSuperseded) {
  start_node_and_wait_for_lease();
  has_quorum_ = false;
  required_generation_ = 1;
  simulation_.run_for(1s);
  ASSERT_EQ(last_witness_report_.value().state.min_generation, 1);

  has_quorum_ = true;
  advance_epochs(1);
  EXPECT_FALSE(wait_until_node_is_current());
  EXPECT_FALSE(node_->has_read_lease());

  commit_stamp_.ballot.generation = 1;
  EXPECT_TRUE(wait_until_node_is_current());
}

TEST_F(StorageNodeTest, RaisesTheRequestFloorWithTheClusterTime) {
  start_node_and_wait_for_lease();
  const auto is_admitted = [&](ClusterTime creation_time) {
    MutateRequest request = make_put_request("data");
    request.mutation.request_id.creation_time = creation_time;
    return !call_node(request).value().header.error;
  };
  simulation_.run_for(500ms);
  for (ClusterTime time = cluster_time_ + 10s; time <= cluster_time_ + 80s; time += 10s) {
    simulation_.run_for(10s);
    EXPECT_EQ(last_heartbeat_.cluster_time, time);
    // The floor stays until the node has run for kRequestLifetime. The admission does not wait.
    const ClusterTime floor = time - kRequestLifetime;
    EXPECT_EQ(store_->get_request_floor(), floor < cluster_time_ ? ClusterTime() : floor);
    EXPECT_FALSE(is_admitted(floor - 1s));
    EXPECT_TRUE(is_admitted(floor));
  }
}

TEST_F(StorageNodeTest, KeepsTheClusterTimeThroughAPowerLossWhileItsStoreIsIdle) {
  start_node_and_wait_for_lease();
  simulation_.run_for(2 * kRequestLifetime);
  const ClusterTime last_time = last_heartbeat_.cluster_time;
  machine_.crash(CrashMode::PowerLoss);
  start_node_and_wait_for_lease();
  EXPECT_GE(last_heartbeat_.cluster_time, last_time - 10s);
}

TEST_F(StorageNodeTest, ReportsItsOwnStalledDisk) {
  start_node_and_wait_for_lease();
  SimulatedDiskOptions& disk = machine_.get_disk().get_options();
  disk.min_latency = disk.max_latency = 5s;
  const auto reply = send_request(make_put_request("data"));
  EXPECT_TRUE(simulation_.run_until([&] { return last_heartbeat_.report.is_disk_stalled; }, 3s));
  EXPECT_FALSE(node_->check_health());
  disk = {};
  EXPECT_TRUE(simulation_.run_until([&] { return !last_heartbeat_.report.is_disk_stalled; }, 5s));
}

TEST_F(StorageNodeTest, HandoverWaitsUntilEveryPgHasAnotherActivation) {
  start_node_and_wait_for_lease();
  const Future<> done;
  node_->hand_over(done.get_callback());
  EXPECT_FALSE(node_->has_read_lease());
  simulation_.run_for(1s);
  EXPECT_FALSE(history_.get_map()->get_liveness(kNodeId).is_up);
  EXPECT_FALSE(done.is_ready());

  records_ = {};
  records_.update_pools(*history_.get_map());
  EXPECT_TRUE(simulation_.run_until([&] { return done.is_ready(); }, 200ms));
}

TEST_F(StorageNodeTest, HandoverEndsAtItsTimeoutWithoutAQuorum) {
  start_node_and_wait_for_lease();
  has_quorum_ = false;
  const Future<> done;
  node_->hand_over(done.get_callback());
  simulation_.run_for(options_.handover_timeout + 1ms);
  EXPECT_TRUE(done.is_ready());
}

}  // namespace
}  // namespace reckon
