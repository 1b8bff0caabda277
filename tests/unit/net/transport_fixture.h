#pragma once

#include <gmock/gmock.h>

#include <list>
#include <map>

#include "common/assertion.h"
#include "net/tls_transport.h"
#include "runtime/undecided_key.h"

namespace reckon {

inline AccessKey make_key(std::string name, char secret_byte) {
  return {std::move(name), std::string(AccessKey::kSecretSize, secret_byte)};
}

inline Frame make_request(uint64_t call_id, size_t body_size = 8) {
  std::minstd_rand random(call_id);
  return {FrameKind::Request, MessageType{1}, call_id,
          Bytes::create(body_size, [&](char* data) { std::generate_n(data, body_size, random); })};
}

// A transport that records its events and answers each request with `reply_body`, or an echo.
struct RecordingPeer final : TransportHandler {
  RecordingPeer(EventLoop& loop, AccessKey key, TlsTransportOptions options)
      : transport(loop, std::move(key), options) {
    transport.set_handler(this);
  }

  void handle_frame(ConnectionId connection, const std::shared_ptr<const AccessKey>& peer_key,
                    Frame frame) override {
    last_connection = connection;
    last_peer_key = peer_key;
    frames.push_back(frame);
    if (frame.kind != FrameKind::Request) return;
    transport.send(connection,
                   {FrameKind::Reply, frame.type, frame.call_id, reply_body.value_or(frame.body)});
  }

  void handle_disconnect(ConnectionId connection, const Error& reason) override {
    EXPECT_TRUE(disconnects.emplace(connection, reason).second);
  }

  TlsTransport transport;
  std::optional<Bytes> reply_body;
  std::vector<Frame> frames;
  ConnectionId last_connection;
  std::shared_ptr<const AccessKey> last_peer_key;
  std::map<ConnectionId, Error> disconnects;
};

class TransportFixture : public testing::Test {
 protected:
  RecordingPeer& add_client(AccessKey key = make_key("alice", 'a')) {
    return peers_.emplace_back(loop_, std::move(key), options_);
  }

  // Sets `address_`.
  RecordingPeer& add_server(std::string_view host = "127.0.0.1", ServerId id = {},
                            AccessKey key = make_key("alice", 'a')) {
    RecordingPeer& server = add_client(std::move(key));
    const KeyLookup find_key = [this](std::string_view name) {
      const auto key = std::ranges::find(keys_, name, &AccessKey::name);
      if (key != keys_.end()) return std::make_shared<const AccessKey>(*key);
      return has_undecided_keys_ ? get_undecided_key() : nullptr;
    };
    run_until([&] {
      address_ = fmt::format("{}:{}", host, 31000 + loop_.generate_random() % 1000);
      return server.transport.listen({id, address_}, find_key).has_value();
    });
    return server;
  }

  // Evaluates `predicate` before each loop iteration.
  void run_until(const std::function<bool()>& predicate) {
    const MonotonicTime deadline = loop_.get_time() + 60s;
    while (!predicate()) {
      loop_.stop();
      RECKON_ASSERT(loop_.run() && loop_.get_time() < deadline, "run_until() timed out");
    }
  }

  ConnectionId exchange_frames(RecordingPeer& client, Channel channel = Channel::Data) {
    const size_t reply_count = client.frames.size();
    const ConnectionId connection = client.transport.connect(address_, channel);
    client.transport.send(connection, make_request(1));
    run_until([&] { return client.frames.size() > reply_count; });
    return connection;
  }

  Error wait_for_disconnect(RecordingPeer& peer) {
    run_until([&] { return !peer.disconnects.empty(); });
    return peer.disconnects.extract(peer.disconnects.begin()).mapped();
  }

  // Sends a request that is expected to end the connection.
  Error get_send_error(RecordingPeer& client, size_t body_size = 8) {
    client.transport.send(client.transport.connect(address_, Channel::Data),
                          make_request(1, body_size));
    EXPECT_TRUE(client.disconnects.empty()) << "the handler ran inside a call to the transport";
    return wait_for_disconnect(client);
  }

  EventLoop loop_;
  TlsTransportOptions options_{.connect_timeout = 60s, .dead_peer_timeout = 60s};
  std::vector<AccessKey> keys_{make_key("alice", 'a'), make_key("bob", 'b')};
  bool has_undecided_keys_ = false;
  Address address_;
  std::list<RecordingPeer> peers_;
};

}  // namespace reckon
