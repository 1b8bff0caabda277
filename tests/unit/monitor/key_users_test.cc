#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

using testing::HasSubstr;

class KeyUsersTest : public MonitorFixture {
 protected:
  AccessKey create_second_key(Role role) {
    AccessKey key = make_test_key(role);
    key.name = "second";
    EXPECT_TRUE(call_leader(CreateKeyRequest{key}));
    return key;
  }

  FakeNode& restart_with_key(NodeId id, const AccessKey& key) {
    get_machine(id).crash(CrashMode::Kill);
    RegisterNodeRequest registration = make_registration(id);
    registration.key_name = key.name;
    return start_node(get_machine(id), registration);
  }

  std::string revoke_key(const AccessKey& key) {
    const Result<Epoch> result = call_leader(RevokeKeyRequest{key.name});
    return result ? "revoked" : result.error().message;
  }
};

TEST_F(KeyUsersTest, NodeKeyIsRevokedOnlyAfterItsLastUserHasLeftIt) {
  const AccessKey key = create_second_key(Role::Node);
  for (const uint32_t id : {1, 4}) {
    const FakeNode& node = restart_with_key(NodeId{id}, key);
    wait_until([&] { return node.has_lease(); });
  }
  const size_t first_leader = wait_for_leader();
  monitor_machines_[first_leader]->crash(CrashMode::Kill);
  EXPECT_THAT(revoke_key(key), HasSubstr("in use by nodes 1, 4;"));
  start_monitor(first_leader);

  restart_node(NodeId{1});
  kill_nodes_until_down({NodeId{4}});
  EXPECT_THAT(revoke_key(key), HasSubstr("in use by node 4;"));
  restart_node(NodeId{4});
  EXPECT_EQ(revoke_key(key), "revoked");

  // This stands for a registration that was in flight during the revocation.
  const FakeNode& late_node = restart_with_key(NodeId{1}, key);
  wait_until([&] { return late_node.get_registration_error().has_value(); });
}

TEST_F(KeyUsersTest, KeyOfAFollowerIsNotRevoked) {
  options_.monitor_key = create_second_key(Role::Monitor);
  const size_t follower = (wait_for_leader() + 1) % kMonitorCount;
  monitor_machines_[follower]->crash(CrashMode::Kill);
  start_monitor(follower);
  simulation_.run_for(2s);
  EXPECT_THAT(revoke_key(options_.monitor_key),
              HasSubstr(fmt::format("in use by monitor {};", follower)));
}

}  // namespace
}  // namespace reckon
