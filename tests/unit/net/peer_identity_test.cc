#include "unit/net/transport_fixture.h"

namespace reckon {
namespace {

using PeerIdentityTest = TransportFixture;

TEST_F(PeerIdentityTest, ServerAcceptsOnlyConnectionsThatNameIt) {
  const std::vector<ServerId> server_ids{NodeId{1}, NodeId{11}, MonitorId{1}, MonitorId{2}};
  for (const ServerId actual_id : server_ids) {
    RecordingPeer& server = add_server("127.0.0.1", actual_id);
    RecordingPeer& client = add_client();
    for (const ServerId expected_id : server_ids) {
      client.transport.send(client.transport.connect({expected_id, address_}, Channel::Data),
                            make_request(1));
    }
    run_until([&] { return client.frames.size() + client.disconnects.size() == 4; });
    EXPECT_EQ(server.frames.size(), 1);
    EXPECT_TRUE(client.transport.is_connected({actual_id, address_}, Channel::Data));
    for (const auto& [connection, error] : client.disconnects) {
      EXPECT_EQ(error.code, ErrorCode::ConnectFailed);
      EXPECT_THAT(error.message, testing::HasSubstr("reaches another server"));
    }
  }
}

TEST_F(PeerIdentityTest, BareAddressNamesAnyMonitorAndNoNode) {
  add_server("127.0.0.1", MonitorId{2});
  exchange_frames(add_client());
  add_server("127.0.0.1", NodeId{0});
  EXPECT_EQ(get_send_error(add_client()).code, ErrorCode::ConnectFailed);
}

TEST_F(PeerIdentityTest, OnlyNodeAndMonitorKeysOpenTheControlChannel) {
  for (const Role role : {Role::Client, Role::Admin, Role::Gateway, Role::Node, Role::Monitor}) {
    RecordingPeer& server = add_server();
    keys_[0].role = role;
    // The role in the client's own copy of the key must not matter.
    AccessKey key = keys_[0];
    key.role = Role::Node;
    RecordingPeer& client = add_client(key);
    client.transport.send(client.transport.connect(address_, Channel::Control), make_request(1));
    run_until([&] { return !client.frames.empty() || !server.disconnects.empty(); });
    ASSERT_EQ(server.frames.size(), role == Role::Node || role == Role::Monitor ? 1 : 0);
    if (server.frames.empty()) EXPECT_EQ(wait_for_disconnect(server).code, ErrorCode::AccessDenied);
  }
}

}  // namespace
}  // namespace reckon
