#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

using ReplicationTest = MonitorFixture;

TEST_F(ReplicationTest, ChangesThatArriveTogetherShareEpochs) {
  const Epoch epoch = get_map()->get_epoch();
  const size_t leader = wait_for_leader();
  size_t reply_count = 0;
  for (uint32_t id = 0; id < kNodeCount; ++id) {
    callers_[Role::Admin]->get_messenger().call(
        monitor_addresses_[leader],
        LeaderRequest<SetWeightsRequest>{
            {.weights = {{NodeId{id}, 9}}, .origin = {{.nonce = id, .min_number = 1}}}},
        {}, [&](const auto& reply) { reply_count += reply.has_value(); });
  }
  wait_until([&] { return reply_count == kNodeCount; });
  EXPECT_THAT(get_map()->get_nodes().back().weight, 9);
  EXPECT_LE(get_map()->get_epoch().value, epoch.value + 2);
}

TEST_F(ReplicationTest, WatchIsAnsweredAsSoonAsAnEpochCommits) {
  const MapPointer old_map = get_map();
  const auto reply = callers_[Role::Node]->get_messenger().call(
      monitor_addresses_[(wait_for_leader() + 1) % 3], WatchMapRequest{old_map->get_stamp()},
      {.timeout = 1min});
  simulation_.run_for(1s);
  ASSERT_FALSE(reply.is_ready());

  ASSERT_TRUE(call_leader(CreatePoolRequest{.name = "second"}));
  EXPECT_LT(wait_until([&] { return reply.is_ready(); }), 10ms);
  const MapUpdate update = simulation_.wait_for(reply).value().map_update;
  EXPECT_EQ(apply_map_update(old_map, update).value()->get_stamp(), get_map()->get_stamp());
}

TEST_F(ReplicationTest, BootstrapNeedsNoQuorumAndListsDownNodesLast) {
  kill_nodes_until_down({NodeId{2}});
  simulation_.run_for(1s);
  monitor_machines_[0]->crash();
  monitor_machines_[1]->crash();
  simulation_.run_for(2s);
  const auto reply = simulation_.wait_for(
      callers_[Role::Client]->get_messenger().call(monitor_addresses_[2], BootstrapRequest{}, {}));
  ASSERT_EQ(reply.value().seeds.size(), kNodeCount);
  EXPECT_EQ(reply->seeds.back().address, node_machines_[2]->get_address());
}

TEST_F(ReplicationTest, HighestClusterTimeReachesEveryNode) {
  const ClusterTime time{ClusterTime::duration{5000}};
  nodes_[0]->cluster_time = time;
  simulation_.run_for(500ms);
  for (const FakeNode* node : nodes_) EXPECT_EQ(node->cluster_time, time);
}

TEST_F(ReplicationTest, StateSurvivesAPowerLossOfEveryMonitor) {
  activate_pg();
  const PgRecord record = call_leader(ReadPgRecordRequest{kPg}, Role::Node).value();
  const MapStamp stamp = get_map()->get_stamp();
  for (SimulatedMachine* machine : monitor_machines_) machine->crash(CrashMode::PowerLoss);
  for (size_t index = 0; index < kMonitorCount; ++index) start_monitor(index);

  EXPECT_EQ(call_leader(ReadPgRecordRequest{kPg}, Role::Node).value(), record);
  simulation_.run_for(5s);
  EXPECT_EQ(get_map()->get_stamp(), stamp);
}

TEST_F(ReplicationTest, ReplacementMonitorRecoversAtItsNewAddress) {
  activate_pg();
  monitor_machines_[2]->crash();
  simulation_.run_for(3s);
  monitor_machines_[2] = &simulation_.add_machine("replacement");
  options_.monitors[2].address = monitor_machines_[2]->get_address();
  ASSERT_TRUE(call_leader(ReplaceMonitorRequest{options_.monitors[2]}));
  start_monitor(2);

  wait_until([&] { return monitors_[2]->get_statistics().is_voting; });
  simulation_.run_for(1s);
  EXPECT_EQ(monitors_[2]->get_map()->get_settings().monitors, options_.monitors);
  EXPECT_EQ(*monitors_[2]->find_pg_record(kPg), *monitors_[0]->find_pg_record(kPg));
  EXPECT_EQ(call_leader(GetStatusRequest{}).value().health, Health::Ok);
}

}  // namespace
}  // namespace reckon
