#include "net/socket.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <poll.h>

#include <thread>
#include <utility>

namespace reckon::net {
namespace {

void set_incoming_loss(const FileDescriptor& socket, bool drops_packets) {
  sock_filter filter = BPF_STMT(BPF_RET, drops_packets ? 0 : UINT32_MAX);
  const sock_fprog program{1, &filter};
  ASSERT_EQ(::setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
}

// The repeated SYN-ACK gives TCP a round-trip sample of 1 s, and so a retransmission timeout of 3
// s.
TEST(Socket, ShowsPacketLossBeforeAnInflatedRetransmissionTimeout) {
  const FileDescriptor listener = listen_on_free_loopback_port(60s).value();
  Endpoint endpoint =
      resolve_address(get_local_address(listener), ResolveMode::NumericOnly)->front();
  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  set_incoming_loss(socket, true);
  ASSERT_EQ(::connect(socket.get(), endpoint.get_sockaddr(), endpoint.size), -1);
  std::this_thread::sleep_for(100ms);
  set_incoming_loss(socket, false);
  pollfd entry{.fd = socket.get(), .events = POLLOUT};
  ASSERT_EQ(::poll(&entry, 1, 60'000), 1);
  ASSERT_TRUE(get_connect_result(socket));
  EXPECT_FALSE(is_losing_packets(socket, /*reply_wait=*/1min)) << "no data is unacknowledged";

  set_incoming_loss(socket, true);
  ASSERT_EQ(::send(socket.get(), "x", 1, MSG_NOSIGNAL), 1);
  constexpr Duration kReplyWait = 1200ms;
  std::this_thread::sleep_for(kReplyWait);
  EXPECT_TRUE(is_losing_packets(socket, kReplyWait));
}

int get_receive_buffer_size(const FileDescriptor& socket) {
  int size_bytes = 0;
  socklen_t option_size = sizeof size_bytes;
  EXPECT_EQ(::getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &size_bytes, &option_size), 0);
  return size_bytes;
}

TEST(Socket, EnlargesTheReceiveWindowOnlyAfterAFastHandshake) {
  const FileDescriptor listener = listen_on_free_loopback_port(60s).value();
  const Endpoint endpoint =
      resolve_address(get_local_address(listener), ResolveMode::NumericOnly)->front();
  for (const bool is_syn_lost : {false, true}) {
    set_incoming_loss(listener, is_syn_lost);
    const FileDescriptor socket = open_connecting_socket(endpoint, 60s).value();
    std::this_thread::sleep_for(100ms);
    set_incoming_loss(listener, false);
    pollfd entry{.fd = socket.get(), .events = POLLOUT};
    ASSERT_EQ(::poll(&entry, 1, 60'000), 1);
    ASSERT_TRUE(get_connect_result(socket));
    enlarge_receive_window_unless_queued(socket);
    EXPECT_EQ(std::cmp_less(get_receive_buffer_size(socket), kMiB), is_syn_lost);
  }
}

}  // namespace
}  // namespace reckon::net
