// The memory that clients hold in incomplete frames.

#include "unit/net/transport_fixture.h"

namespace reckon {
namespace {

class ReceiveBudgetTest : public TransportFixture {
 protected:
  ReceiveBudgetTest() {
    options_.receive_budget = {.max_frame_bytes = kMiB,
                               .max_bytes = 2 * kMiB,
                               .stall_timeout = 1h,
                               .contended_stall_timeout = 1h};
  }

  // Connects with the key "alice", and returns once `server` has read the header of a frame.
  void send_frame_header(const RecordingPeer& server, uint32_t body_size) {
    const FileDescriptor& socket = sockets_.emplace_back(::socket(AF_INET, SOCK_STREAM, 0));
    net::Endpoint endpoint = net::resolve_address(address_, net::ResolveMode::NumericOnly)->front();
    ASSERT_EQ(::connect(socket.get(), endpoint.get_sockaddr(), endpoint.size), 0);
    uint64_t expected_bytes = get_received_bytes(server);
    net::TlsSession session(keys_[0], Channel::Data);
    run_until([&] {
      std::string input(kKiB, '\0');
      input.resize(std::max<ssize_t>(0, ::recv(socket.get(), input.data(), kKiB, MSG_DONTWAIT)));
      std::string plaintext(kKiB + net::TlsSession::kMaxRecordSize, '\0');
      std::string output;
      EXPECT_TRUE(session.decrypt(input, plaintext, output));
      if (session.is_established()) {
        const net::FrameHeader header{net::kWireVersion, FrameKind::Request, 1, body_size, 1};
        session.encrypt({reinterpret_cast<const char*>(&header), sizeof header}, output);
      }
      expected_bytes += ::send(socket.get(), output.data(), output.size(), MSG_NOSIGNAL);
      return session.is_established();
    });
    run_until([&] { return get_received_bytes(server) == expected_bytes; });
  }

  RecordingPeer& start_large_request(const AccessKey& key) {
    RecordingPeer& client = add_client(key);
    client.transport.send(client.transport.connect(address_, Channel::Bulk), make_request(1, kMiB));
    return client;
  }

  static uint64_t get_received_bytes(const RecordingPeer& peer) {
    return peer.transport.get_statistics().received_bytes;
  }

  std::list<FileDescriptor> sockets_;
};

TEST_F(ReceiveBudgetTest, OversizedFrameOfAClientIsRefusedAtItsHeader) {
  RecordingPeer& server = add_server();
  send_frame_header(server, kMiB + 1);
  EXPECT_THAT(wait_for_disconnect(server).message,
              testing::HasSubstr("exceeds the limit of 1048576 for key \"alice\""));
}

TEST_F(ReceiveBudgetTest, ExhaustedBudgetDelaysOnlyTheLargeFramesOfItsKey) {
  const RecordingPeer& server = add_server();
  send_frame_header(server, kMiB);
  send_frame_header(server, kMiB);
  const RecordingPeer& waiting_client = start_large_request(keys_[0]);
  run_until([&] { return get_received_bytes(server) > 8 * kKiB; });
  const RecordingPeer& other_client = start_large_request(keys_[1]);
  run_until([&] { return !other_client.frames.empty(); });
  exchange_frames(add_client());
  EXPECT_LT(get_received_bytes(server), kMiB + 256 * kKiB);

  sockets_.pop_front();
  run_until([&] { return !waiting_client.frames.empty(); });
  EXPECT_TRUE(waiting_client.frames[0].body == make_request(1, kMiB).body);
}

TEST_F(ReceiveBudgetTest, RequestsBeyondTheBudgetAllComplete) {
  const RecordingPeer& server = add_server();
  for (int count = 0; count < 20; ++count) start_large_request(keys_[0]);
  run_until([&] { return server.frames.size() == 20; });
  EXPECT_TRUE(server.disconnects.empty());
}

TEST_F(ReceiveBudgetTest, FrameBeyondTheCountLimitClosesItsConnection) {
  options_.receive_budget.max_frame_count = 2;
  RecordingPeer& server = add_server();
  for (int count = 0; count < 3; ++count) send_frame_header(server, kKiB);
  EXPECT_THAT(wait_for_disconnect(server).message, testing::HasSubstr("has 2 incomplete frames"));
}

TEST_F(ReceiveBudgetTest, StalledFrameTimesOut) {
  options_.receive_budget.stall_timeout = options_.receive_budget.contended_stall_timeout = 20ms;
  RecordingPeer& server = add_server();
  send_frame_header(server, kKiB);
  EXPECT_THAT(wait_for_disconnect(server).message,
              testing::HasSubstr("incomplete frame timed out"));
}

TEST_F(ReceiveBudgetTest, StalledFramesReleaseTheBudgetSoonerForAWaitingFrame) {
  options_.receive_budget.contended_stall_timeout = 1s;
  RecordingPeer& server = add_server();
  send_frame_header(server, kMiB);
  send_frame_header(server, kMiB);
  start_large_request(keys_[0]);
  EXPECT_THAT(wait_for_disconnect(server).message,
              testing::HasSubstr("incomplete frame timed out"));
  run_until([&] { return !server.frames.empty(); });
}

}  // namespace
}  // namespace reckon
