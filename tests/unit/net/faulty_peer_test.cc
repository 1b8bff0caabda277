// The transport against peers that are silent or do not follow the protocol.

#include <linux/filter.h>

#include "unit/net/transport_fixture.h"

namespace reckon {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;

class FaultyPeer : public TransportFixture {
 protected:
  net::Endpoint get_endpoint() const {
    return net::resolve_address(address_, net::ResolveMode::NumericOnly)->front();
  }

  FileDescriptor connect_socket() const {
    FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
    net::Endpoint endpoint = get_endpoint();
    EXPECT_EQ(::connect(socket.get(), endpoint.get_sockaddr(), endpoint.size), 0);
    return socket;
  }

  static void send_bytes(const FileDescriptor& socket, std::string_view bytes) {
    ASSERT_EQ(::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), bytes.size());
  }

  // The filter passes only segments that are no longer than a TCP header.
  static void drop_incoming_data(int socket) {
    std::array<sock_filter, 4> filter{{BPF_STMT(BPF_LD | BPF_LEN, 0),
                                       BPF_JUMP(BPF_JMP | BPF_JGT, 60, 0, 1), BPF_STMT(BPF_RET, 0),
                                       BPF_STMT(BPF_RET, UINT32_MAX)}};
    const sock_fprog program{filter.size(), filter.data()};
    ASSERT_EQ(::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  }

  // Returns the descriptor of this process that is connected to `address_`, or -1.
  int find_client_socket() const {
    net::Endpoint server = get_endpoint();
    for (int socket = 0; socket < FD_SETSIZE; ++socket) {
      sockaddr_storage peer{};
      socklen_t size = sizeof peer;
      if (::getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) == 0 &&
          std::memcmp(&peer, server.get_sockaddr(), server.size) == 0) {
        return socket;
      }
    }
    return -1;
  }

  // Passes what has arrived on `socket` to `session_`, which appends its answer to `output_`.
  Result<size_t> advance_session(const FileDescriptor& socket) {
    std::string input(kKiB, '\0');
    input.resize(std::max<ssize_t>(0, ::recv(socket.get(), input.data(), kKiB, MSG_DONTWAIT)));
    std::string plaintext(kKiB + net::TlsSession::kMaxRecordSize, '\0');
    return session_.decrypt(input, plaintext, output_);
  }

  net::TlsSession session_{keys_[0], Channel::Data};
  std::string output_;
};

TEST_F(FaultyPeer, OversizedFrameClosesOnlyItsOwnConnection) {
  RecordingPeer& server = add_server();
  RecordingPeer& client = add_client();
  const ConnectionId connection = exchange_frames(client);
  const FileDescriptor socket = connect_socket();
  run_until([&] {
    EXPECT_TRUE(advance_session(socket));
    send_bytes(socket, std::exchange(output_, ""));
    return session_.is_established();
  });
  const std::string_view header = "\2\0\1\0\xff\xff\xff\xff\1\0\0\0\0\0\0\0"sv;
  session_.encrypt(header, output_);
  EXPECT_EQ(output_.find(header), std::string::npos) << "the frame was not encrypted";
  send_bytes(socket, output_);

  EXPECT_THAT(wait_for_disconnect(server).message, HasSubstr("4294967295 bytes exceeds the limit"));
  EXPECT_EQ(exchange_frames(client), connection);
}

TEST_F(FaultyPeer, UnsupportedAlpnProtocolIsRefusedAtBothEnds) {
  RecordingPeer& server = add_server();
  const FileDescriptor socket = connect_socket();
  net::TlsSession session(keys_[0], Channel{99});
  std::string buffer(2 * net::TlsSession::kMaxRecordSize, '\0');
  ASSERT_TRUE(session.decrypt("", buffer, output_));
  send_bytes(socket, output_);
  EXPECT_THAT(wait_for_disconnect(server).message, HasSubstr("wire version"));

  std::string alert(kKiB, '\0');
  alert.resize(::recv(socket.get(), alert.data(), alert.size(), 0));
  EXPECT_THAT(session.decrypt(alert, buffer, output_).error().message, HasSubstr("wire version"));
}

TEST_F(FaultyPeer, ConnectionThatWaitsOnlyForItsOwnLoopIsNotStalled) {
  add_server();
  RecordingPeer& client = add_client();
  const size_t initial_socket_count = SocketReservation::get_process_count();
  const ConnectionId connection = client.transport.connect(address_, Channel::Data);
  run_until([&] { return SocketReservation::get_process_count() > initial_socket_count; });
  while (find_client_socket() < 0) std::this_thread::yield();
  EXPECT_FALSE(client.transport.is_stalled(connection));
}

TEST_F(FaultyPeer, ConnectionClosedInTheBacklogGetsNoHandshake) {
  RecordingPeer& server = add_server();
  {
    const FileDescriptor socket = connect_socket();
    ASSERT_TRUE(advance_session(socket));
    send_bytes(socket, output_);
  }
  EXPECT_THAT(wait_for_disconnect(server).message, HasSubstr("closed before the handshake"));
  EXPECT_EQ(server.transport.get_statistics().sent_bytes, 0);
}

TEST_F(FaultyPeer, OtherProtocolIsRefused) {
  RecordingPeer& server = add_server();
  const FileDescriptor socket = connect_socket();
  send_bytes(socket, "GET / HTTP/1.1\r\n\r\n");
  EXPECT_THAT(wait_for_disconnect(server).message, HasSubstr("TLS error"));
  exchange_frames(add_client());
}

TEST_F(FaultyPeer, SilentClientAndSilentServerTimeOut) {
  options_.handshake_timeout = 20ms;
  RecordingPeer& server = add_server();
  const FileDescriptor silent_client = connect_socket();
  EXPECT_THAT(wait_for_disconnect(server).message, HasSubstr("handshake timed out"));

  peers_.clear();
  const FileDescriptor silent_server = net::open_listening_socket(address_, 60s).value();
  const Error error = get_send_error(add_client());
  EXPECT_EQ(error.code, ErrorCode::ConnectFailed);
  EXPECT_THAT(error.message, HasSubstr("handshake timed out"));
}

TEST_F(FaultyPeer, ConnectionIsStalledOnlyWhileItsPacketsAreLost) {
  add_server();
  RecordingPeer& served_client = add_client();
  const ConnectionId connection = exchange_frames(served_client);
  served_client.transport.close_stalled_connections(address_);
  EXPECT_EQ(exchange_frames(served_client), connection);

  // The ClientHello is lost.
  peers_.clear();
  const FileDescriptor server = net::open_listening_socket(address_, 60s).value();
  drop_incoming_data(server.get());
  RecordingPeer& client = add_client();
  client.transport.connect(address_, Channel::Data);
  run_until([&] { return client.transport.get_statistics().sent_bytes > 0; });
  run_until([&] {
    client.transport.close_stalled_connections(address_);
    return !client.disconnects.empty();
  });
  EXPECT_THAT(wait_for_disconnect(client).message, HasSubstr("unreachable"));
}

TEST_F(FaultyPeer, StalledReverseConnectionIsClosed) {
  const Address client_address = "client:7000";
  RecordingPeer& server = add_server();
  exchange_frames(add_client());
  server.transport.set_reverse_connection(client_address, server.last_connection);

  drop_incoming_data(find_client_socket());
  server.transport.send(server.last_connection, make_request(2, kKiB));
  run_until([&] {
    server.transport.close_stalled_connections(client_address);
    return !server.disconnects.empty();
  });
  EXPECT_THAT(wait_for_disconnect(server).message, HasSubstr("unreachable"));
  EXPECT_EQ(server.transport.find_reverse_connection(client_address), std::nullopt);
}

TEST_F(FaultyPeer, UnauthenticatedConnectionsEvictEachOther) {
  options_.max_connection_count = 8;
  options_.handshake_timeout = 60s;
  const RecordingPeer& server = add_server();
  RecordingPeer& client = add_client();
  const ConnectionId connection = exchange_frames(client);
  std::vector<FileDescriptor> sockets(50);
  std::ranges::generate(sockets, [&] { return connect_socket(); });
  run_until([&] { return server.disconnects.size() == 43; });

  EXPECT_EQ(server.transport.get_statistics().connection_count, 8);
  EXPECT_EQ(exchange_frames(client), connection);
  exchange_frames(add_client());
}

}  // namespace
}  // namespace reckon
