#include "map/placement.h"
#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

using testing::Contains;
using testing::HasSubstr;

class FailureDomainTest : public MonitorFixture {
 protected:
  FailureDomainTest() : MonitorFixture(3) {}

  FakeNode& restart_on_shared_host(NodeId id) {
    get_machine(id).crash(CrashMode::Kill);
    RegisterNodeRequest registration = make_registration(id);
    registration.node.host = "shared";
    return start_node(get_machine(id), registration);
  }
};

TEST_F(FailureDomainTest, RefusesASecondRackForARunningHost) {
  FakeNode& first = restart_on_shared_host(NodeId{0});
  wait_until([&] { return first.has_lease(); });
  FakeNode& second = restart_on_shared_host(NodeId{1});
  wait_until([&] { return second.get_registration_error().has_value(); });
  EXPECT_THAT(second.get_registration_error().value().message,
              HasSubstr("node 0 is running on the same host \"shared\""));
}

TEST_F(FailureDomainTest, ConcurrentRegistrationsDoNotCountOneHostTwice) {
  for (const uint32_t id : {0, 1, 2}) restart_on_shared_host(NodeId{id});
  simulation_.run_for(30s);
  EXPECT_EQ(compute_replica_set(*get_map(), kPg).size(), 1);
}

TEST_F(FailureDomainTest, StoppedNodeGetsTheNewRackOfItsHost) {
  FakeNode& first = restart_on_shared_host(NodeId{0});
  wait_until([&] { return first.has_lease(); });
  get_machine(NodeId{0}).crash(CrashMode::Kill);
  const std::string expected_rack = make_registration(NodeId{1}).node.rack;
  ASSERT_NE(get_map()->find_node(NodeId{0})->rack, expected_rack);
  FakeNode& second = restart_on_shared_host(NodeId{1});
  wait_until([&] { return second.has_lease(); });
  EXPECT_EQ(get_map()->find_node(NodeId{0})->rack, expected_rack);
}

using WeakPlacementTest = MonitorFixture;

TEST_F(WeakPlacementTest, HealthIsDegradedWhileReplicasShareARack) {
  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::Drain, {NodeId{2}, NodeId{5}}}));
  activate_pg();
  const ClusterStatus status = call_leader(GetStatusRequest{}).value();
  EXPECT_EQ(status.health, Health::Degraded);
  EXPECT_THAT(status.warnings, Contains(HasSubstr("3 replicas in only 2 racks")));
}

}  // namespace
}  // namespace reckon
