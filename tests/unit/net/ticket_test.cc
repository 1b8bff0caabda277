#include "common/codec.h"
#include "net/ticket_messages.h"
#include "unit/net/transport_fixture.h"

namespace reckon::net {
namespace {

TEST(TicketKeys, SecretDependsOnTheIdentityAndBothKeys) {
  const MonotonicTime time;
  TicketKeys keys(1s);
  const AccessKey alice = make_key("alice", 'a');
  EXPECT_FALSE(keys.issue_ticket(alice, time));
  keys.generate_key(time + 10s);
  const Ticket ticket = keys.issue_ticket(alice, time).value();
  const auto is_accepted = [&](const std::string& identity, const AccessKey& key, Duration age) {
    const std::optional<PskSecret> secret = keys.derive_secret(identity, key, time + age);
    return secret && secret->bytes == ticket.secret.bytes;
  };

  EXPECT_TRUE(is_accepted(ticket.identity, alice, 9s));
  EXPECT_FALSE(is_accepted(ticket.identity, alice, 10s));
  EXPECT_FALSE(is_accepted(ticket.identity, make_key("alice", 'b'), 0s));
  EXPECT_FALSE(is_accepted(ticket.identity + "2", make_key("alice2", 'a'), 0s));
  for (size_t index = 0; index < ticket.identity.size(); ++index) {
    std::string identity = ticket.identity;
    identity[index] ^= 1;
    EXPECT_FALSE(is_accepted(identity, alice, 0s)) << index;
    EXPECT_FALSE(is_accepted(identity.substr(0, index), alice, 0s)) << index;
  }
  EXPECT_NE(keys.issue_ticket(alice, time).value().secret.bytes, ticket.secret.bytes);
  EXPECT_FALSE(keys.issue_ticket(alice, time + 9s));
  keys.erase_expired_keys(time + 10s);
  EXPECT_FALSE(is_accepted(ticket.identity, alice, 0s));
}

// A client with a ticket, and the sessions of both ends in memory.
class ResumedSessionTest : public testing::Test {
 protected:
  ResumedSessionTest() {
    key_.role = Role::Node;
    tickets_.start_key_rotation();
    tickets_.handle_frame(tickets_.build_initial_frames(Channel::Data, &key_).at(0), true, true);
    server_.enable_tickets(tickets_);
  }

  // Returns what the server decrypts, and keeps all of the client's output in `recording_`.
  Result<std::string> send_request(Channel channel) {
    TlsSession client(key_, channel);
    client.enable_tickets(tickets_);
    std::string server_output;
    std::string finished;
    RECKON_RETURN_IF_ERROR(client.decrypt("", buffer_, recording_));
    RECKON_RETURN_IF_ERROR(server_.decrypt(recording_, buffer_, server_output));
    RECKON_RETURN_IF_ERROR(client.decrypt(server_output, buffer_, finished));
    client.encrypt("put request", finished);
    recording_ += finished;
    return server_.decrypt(finished, buffer_, server_output).map([&](size_t size) {
      return std::string(buffer_.data(), size);
    });
  }

  EventLoop loop_;
  AccessKey key_ = make_key("alice", 'a');
  const KeyLookup key_lookup_ = [this](auto) { return std::make_shared<AccessKey>(key_); };
  TicketExchange tickets_{loop_, 1h, [](const Frame&) {}};
  TlsSession server_{key_lookup_};
  std::string recording_;
  std::array<char, 2 * TlsSession::kMaxRecordSize> buffer_{};
};

TEST_F(ResumedSessionTest, RequestIsEncryptedAndCannotBeReplayed) {
  ASSERT_EQ(send_request(Channel::Data).value(), "put request");
  EXPECT_TRUE(server_.uses_ticket());
  EXPECT_EQ(recording_.find("put request"), std::string::npos);

  TlsSession second_server(key_lookup_);
  second_server.enable_tickets(tickets_);
  std::string output;
  EXPECT_FALSE(second_server.decrypt(recording_, buffer_, output));
  EXPECT_FALSE(second_server.is_established());
}

TEST_F(ResumedSessionTest, ClientHelloHasNoKeyShare) {
  ASSERT_TRUE(send_request(Channel::Data));
  // Extension 51, whose 2 bytes are the size of an empty list.
  EXPECT_NE(recording_.find(std::string_view("\0\x33\0\2\0\0", 6)), std::string::npos);
}

TEST_F(ResumedSessionTest, TicketDoesNotOpenTheControlChannel) {
  EXPECT_TRUE(has_error_code(send_request(Channel::Control), ErrorCode::AccessDenied));
}

TEST_F(ResumedSessionTest, AccessKeyNeedsAKeyExchange) {
  // With this ticket the client offers its access key without X25519.
  *const_cast<Ticket*>(tickets_.find_ticket()) = {key_.name, parse_psk_secret(key_.secret).value()};
  EXPECT_TRUE(has_error_code(send_request(Channel::Data), ErrorCode::ProtocolError));
  EXPECT_FALSE(server_.is_established());
}

class ResumptionTest : public TransportFixture {
 protected:
  struct Daemon {
    RecordingPeer& peer;
    Destination destination;
  };

  Daemon add_daemon(Role role, ServerId id) {
    AccessKey& key = keys_.emplace_back(make_key(id.format_name(), 'd'));
    key.role = role;
    RecordingPeer& peer = add_server("127.0.0.1", id, key);
    return {peer, {id, address_}};
  }

  Daemon add_node(uint32_t id, const Daemon& monitor) {
    const Daemon node = add_daemon(Role::Node, NodeId{id});
    EXPECT_TRUE(call_daemon(node.peer, monitor, Channel::Control));
    return node;
  }

  // Returns whether a new connection used a ticket. Leaves only a Control connection open.
  Result<bool> call_daemon(RecordingPeer& client, const Daemon& daemon,
                           Channel channel = Channel::Data) {
    const uint64_t initial_count = client.transport.get_statistics().resumption_count;
    const ConnectionId connection = client.transport.connect(daemon.destination, channel);
    client.frames.clear();
    client.transport.send(connection, make_request(1));
    run_until([&] { return !client.frames.empty() || client.disconnects.contains(connection); });
    if (client.frames.empty()) return tl::unexpected(client.disconnects.at(connection));
    if (channel != Channel::Control) client.transport.close(connection);
    return client.transport.get_statistics().resumption_count > initial_count;
  }

  RecordingPeer& client_ = add_client();
  const Daemon monitor_ = add_daemon(Role::Monitor, MonitorId{0});
  const Daemon node_ = add_node(0, monitor_);
};

TEST_F(ResumptionTest, OneFullHandshakeServesTheNodesOfEveryMonitor) {
  const Daemon other_monitor = add_daemon(Role::Monitor, MonitorId{1});
  ASSERT_TRUE(call_daemon(monitor_.peer, other_monitor, Channel::Control));
  const Daemon other_node = add_node(1, other_monitor);

  EXPECT_FALSE(call_daemon(client_, monitor_).value());
  EXPECT_TRUE(call_daemon(client_, node_).value());
  EXPECT_TRUE(call_daemon(client_, other_node, Channel::Bulk).value());
  EXPECT_EQ(other_node.peer.last_peer_key->name, "alice");
  EXPECT_TRUE(
      has_error_code(call_daemon(client_, {node_.peer, {NodeId{1}, node_.destination.address}}),
                     ErrorCode::ConnectFailed));
}

TEST_F(ResumptionTest, TicketHasOnlyTheCurrentRightsOfItsKey) {
  EXPECT_FALSE(call_daemon(client_, node_).value());
  keys_[0].pool_rights = {{"videos", true, false}};
  EXPECT_TRUE(call_daemon(client_, node_).value());
  EXPECT_EQ(*node_.peer.last_peer_key, keys_[0]);
  keys_.erase(keys_.begin());
  EXPECT_TRUE(has_error_code(call_daemon(client_, node_), ErrorCode::AccessDenied));
}

TEST_F(ResumptionTest, TicketIsInvalidForANewKeyWithTheSameName) {
  ASSERT_TRUE(call_daemon(client_, node_));
  keys_[0] = make_key("alice", 'z');
  EXPECT_TRUE(has_error_code(call_daemon(client_, node_), ErrorCode::AccessDenied));
}

TEST_F(ResumptionTest, RequestArrivesOnceAtANodeWithoutTheTicketKey) {
  ASSERT_TRUE(call_daemon(client_, node_));
  const Daemon isolated_node = add_daemon(Role::Node, NodeId{1});
  EXPECT_FALSE(call_daemon(client_, isolated_node).value());
  EXPECT_EQ(isolated_node.peer.frames.size(), 1);
}

TEST_F(ResumptionTest, ClientCannotInstallATicketKey) {
  const Daemon isolated_node = add_daemon(Role::Node, NodeId{1});
  const TicketKeysNotice notice{{{1, Bytes::copy_from(keys_[0].secret), 1h}}};
  client_.transport.send(client_.transport.connect(isolated_node.destination, Channel::Data),
                         {FrameKind::Notice, TicketKeysNotice::kType, 0, encode(notice)});
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(call_daemon(client_, isolated_node).value());
}

TEST_F(ResumptionTest, ExpiredTicketIsReplacedByOneOfARotatedKey) {
  options_.ticket_key_lifetime = 300ms;
  const Daemon node = add_node(1, add_daemon(Role::Monitor, MonitorId{1}));
  for (const bool uses_ticket : {true, false, true, false, true}) {
    run_until([&] { return call_daemon(client_, node).value() == uses_ticket; });
  }
}

}  // namespace
}  // namespace reckon::net
