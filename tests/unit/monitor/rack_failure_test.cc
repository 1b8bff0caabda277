#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

using testing::IsEmpty;

// Three racks of 20 nodes.
class RackFailureTest : public MonitorFixture {
 protected:
  static constexpr uint32_t kRackSize = 20;

  RackFailureTest() : MonitorFixture(3 * kRackSize) {
    for (uint32_t index = 0; index < kRackSize; ++index) rack_.push_back(NodeId{3 * index});
  }

  void pause_nodes(std::span<const NodeId> ids) {
    for (const NodeId id : ids) get_machine(id).get_process().pause();
  }

  void resume_nodes(std::span<const NodeId> ids) {
    for (const NodeId id : ids) get_machine(id).get_process().resume();
  }

  Duration wait_for_up_count(int64_t count) {
    return wait_until([&] {
      return std::ranges::count_if(rack_, [&](NodeId id) { return is_up(id); }) == count;
    });
  }

  std::vector<NodeId> rack_;
  const Epoch initial_epoch_ = get_map()->get_epoch();
};

TEST_F(RackFailureTest, KilledRackIsDownInOneEpochBeforeItsLeasesExpire) {
  for (const NodeId id : rack_) {
    simulation_.run_for(2ms);
    get_machine(id).crash();
  }
  EXPECT_LT(wait_for_up_count(0), 80ms);
  EXPECT_EQ(get_map()->get_epoch().value, initial_epoch_.value + 1);
}

TEST_F(RackFailureTest, SwapWaitsForTheLeasesOfARackThatIsAlreadyDown) {
  activate_pg();
  std::vector<Member> survivors = make_activation().activation.members;
  std::erase_if(survivors, [](const Member& member) { return member.node_id.value % 3 == 0; });
  const Duration kill_time = simulation_.get_time();
  kill_nodes_until_down(rack_);
  ActivatePgRequest request = make_activation();
  request.sealed_members = survivors;
  EXPECT_EQ(call_leader(request, Role::Node).value().writable, request.activation);
  EXPECT_GT(simulation_.get_time() - kill_time, options_.lease_duration - 100ms);
}

TEST_F(RackFailureTest, SilentRackIsDownInOneEpochWithinTheRackTimeout) {
  pause_nodes(rack_);
  EXPECT_LT(wait_for_up_count(0), options_.failure_detector.rack_timeout + 20ms);
  EXPECT_EQ(get_map()->get_epoch().value, initial_epoch_.value + 1);
}

TEST_F(RackFailureTest, BriefSilenceOfARackIsTolerated) {
  pause_nodes(rack_);
  simulation_.run_for(150ms);
  resume_nodes(rack_);
  simulation_.run_for(2s);
  EXPECT_EQ(get_map()->get_epoch(), initial_epoch_);
}

TEST_F(RackFailureTest, MinorityOfARackHasTheFullTimeout) {
  pause_nodes(std::span(rack_).first(kRackSize / 2 - 1));
  EXPECT_THAT(collect_down_nodes(550ms), IsEmpty());
}

TEST_F(RackFailureTest, SurvivorsOfARackFailureStayUpAndHaveTheFullTimeout) {
  pause_nodes(std::span(rack_).subspan(2));
  wait_for_up_count(2);
  simulation_.run_for(1s);
  pause_nodes(std::span(rack_).first(2));
  EXPECT_EQ(collect_down_nodes(550ms).size(), kRackSize - 2);
}

TEST_F(RackFailureTest, SilenceInOtherRacksDisablesTheRackTimeout) {
  pause_nodes(rack_);
  pause_nodes(std::array{NodeId{1}, NodeId{2}, NodeId{4}, NodeId{5}});
  EXPECT_THAT(collect_down_nodes(1s), IsEmpty());
}

TEST_F(RackFailureTest, RecentDelaysInOtherRacksDisableTheRackTimeout) {
  const std::array delayed_ids{NodeId{1}, NodeId{2}, NodeId{4}, NodeId{5}};
  pause_nodes(rack_);
  pause_nodes(delayed_ids);
  simulation_.run_for(180ms);
  resume_nodes(delayed_ids);
  EXPECT_THAT(collect_down_nodes(300ms), IsEmpty());
}

TEST_F(RackFailureTest, PausedMonitorCausesNoRackFailure) {
  for (SimulatedMachine* machine : monitor_machines_) {
    machine->get_process().pause();
    simulation_.run_for(2s);
    machine->get_process().resume();
    simulation_.run_for(2s);
  }
  EXPECT_EQ(get_map()->get_epoch(), initial_epoch_);
}

TEST_F(RackFailureTest, BurstOfEpochsReachesEveryNodeWithoutAPause) {
  for (uint32_t weight = 2; weight < 6; ++weight) {
    size_t reply_count = 0;
    for (SimulatedMachine* machine : node_machines_) {
      machine->get_process().get_messenger().call(
          monitor_addresses_[0], WatchMapRequest{get_map()->get_stamp()}, {},
          [&](const auto& reply) { reply_count += reply.has_value(); });
    }
    simulation_.run_for(3ms);
    ASSERT_TRUE(call_leader(SetWeightsRequest{.weights = {{NodeId{0}, weight * kUnitWeight}}}));
    EXPECT_LT(wait_until([&] { return reply_count == nodes_.size(); }), 3ms);
  }
}

TEST_F(RackFailureTest, RackReturnsInSteps) {
  pause_nodes(rack_);
  wait_for_up_count(0);
  resume_nodes(rack_);
  wait_for_up_count(8);
  const Duration interval = options_.failure_detector.return_interval;
  EXPECT_NEAR(wait_for_up_count(16) / 1ms, interval / 1ms, 25);
  EXPECT_NEAR(wait_for_up_count(kRackSize) / 1ms, interval / 1ms, 25);
}

}  // namespace
}  // namespace reckon
