#include "net/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <cstring>

#include "common/result.h"
#include "runtime/address.h"

namespace reckon::net {
namespace {

// Keepalive probes release idle connections whose peer's machine has disappeared.
constexpr int kKeepaliveIdleSeconds = 300;
constexpr int kKeepaliveIntervalSeconds = 10;
// The kernel lowers this to net.core.somaxconn.
constexpr int kListenBacklog = 4096;
// Replaces a longer retransmission timeout as the sign of packet loss. A handshake that spans a
// partition gives TCP a round-trip sample of seconds, and so a timeout of 15 s or more.
constexpr Duration kMaxAcknowledgementDelay = 1s;
constexpr int kInitialReceiveWindowSize = kMiB;
// A longer handshake may have waited in a queue, which large windows would lengthen until clients
// hedge their reads. See journal/round-trips.md.
constexpr Duration kMaxUnqueuedRoundTripTime = 50ms;

bool set_option(const FileDescriptor& socket, int level, int name, int value) {
  return ::setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

// All fields are 0 for a closed socket.
tcp_info get_tcp_info(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// TCP does not report the age of the oldest unacknowledged segment. The age of the newest one and
// `reply_wait` stand in for it, since the last acknowledgement on an idle connection is old too.
bool is_acknowledgement_overdue(const tcp_info& info, Duration reply_wait) {
  const Duration wait = std::max<Duration>(info.tcpi_last_data_sent * 1ms, reply_wait);
  return info.tcpi_unacked > 0 &&
         std::min<Duration>({wait, info.tcpi_last_ack_recv * 1ms, info.tcpi_rto * 1us}) >
             kMaxAcknowledgementDelay;
}

// Each message of a handshake then acknowledges the previous one, which saves a packet for each.
// listen() resets this, and accepted sockets inherit it.
bool delay_acknowledgements(const FileDescriptor& socket) {
  return set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0);
}

// A reset is one packet instead of three, and leaves no local port in TIME_WAIT.
bool enable_reset_on_close(const FileDescriptor& socket) {
  const linger setting{.l_onoff = 1, .l_linger = 0};
  return ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &setting, sizeof setting) == 0;
}

// The peer repeats its SYN anyway, so further SYN-ACKs would only add to a queue.
bool limit_syn_ack_retransmissions(const FileDescriptor& listener) {
  return set_option(listener, IPPROTO_TCP, TCP_SYNCNT, 1);
}

// The default window of 64 KiB is one or a few jumbo segments, and takes more round trips to grow
// than the congestion window. Linux enlarges the receive buffer for a low watermark and never
// shrinks it, whereas SO_RCVBUF would end its automatic growth. See journal/round-trips.md.
bool enlarge_receive_window(const FileDescriptor& socket) {
  return set_option(socket, SOL_SOCKET, SO_RCVLOWAT, kInitialReceiveWindowSize) &&
         set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
}

Result<FileDescriptor> open_socket(const Endpoint& endpoint, Duration dead_peer_timeout) {
  FileDescriptor socket(
      ::socket(endpoint.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket.is_open() && set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1) &&
      set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, dead_peer_timeout / 1ms) &&
      set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds) &&
      set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds) &&
      set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1) &&
      set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1)) {
    return socket;
  }
  return make_socket_error(errno);
}

Result<FileDescriptor> listen_on_endpoint(Endpoint endpoint, Duration dead_peer_timeout) {
  Result<FileDescriptor> socket = open_socket(endpoint, dead_peer_timeout);
  if (socket && (!enlarge_receive_window(*socket) ||
                 ::bind(socket->get(), endpoint.get_sockaddr(), endpoint.size) != 0 ||
                 ::listen(socket->get(), kListenBacklog) != 0 || !delay_acknowledgements(*socket) ||
                 !limit_syn_ack_retransmissions(*socket))) {
    return make_socket_error(errno);
  }
  return socket;
}

}  // namespace

tl::unexpected<Error> make_socket_error(int error_number) {
  return make_error(ErrorCode::IoError, "{}", std::strerror(error_number));
}

Result<std::vector<Endpoint>> resolve_address(const Address& address, ResolveMode mode) {
  const Result<HostAndPort> parts = parse_address(address);
  RECKON_RETURN_IF_ERROR(parts);
  const addrinfo hints{
      .ai_flags = AI_NUMERICSERV | (mode == ResolveMode::NumericOnly ? AI_NUMERICHOST : 0),
      .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const int status =
      ::getaddrinfo(parts->host.c_str(), std::to_string(parts->port).c_str(), &hints, &results);
  if (status != 0) {
    return make_error(ErrorCode::IoError, "cannot resolve host {:?}: {}", parts->host,
                      ::gai_strerror(status));
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    Endpoint& endpoint = endpoints.emplace_back(Endpoint{.size = result->ai_addrlen});
    std::memcpy(&endpoint.storage, result->ai_addr, endpoint.size);
  }
  ::freeaddrinfo(results);
  return endpoints;
}

Address format_endpoint(Endpoint endpoint) {
  char host[NI_MAXHOST] = "";
  char port[NI_MAXSERV] = "";
  ::getnameinfo(endpoint.get_sockaddr(), endpoint.size, host, sizeof host, port, sizeof port,
                NI_NUMERICHOST | NI_NUMERICSERV);
  return endpoint.storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host, port)
                                                : fmt::format("{}:{}", host, port);
}

Address get_local_address(const FileDescriptor& socket) {
  Endpoint endpoint;
  ::getsockname(socket.get(), endpoint.get_sockaddr(), &endpoint.size);
  return format_endpoint(endpoint);
}

Result<FileDescriptor> listen_on_free_loopback_port(Duration dead_peer_timeout) {
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  Endpoint endpoint{.size = sizeof address};
  std::memcpy(&endpoint.storage, &address, sizeof address);
  return listen_on_endpoint(endpoint, dead_peer_timeout);
}

Result<FileDescriptor> open_listening_socket(const Address& address, Duration dead_peer_timeout) {
  Result<FileDescriptor> socket =
      resolve_address(address, ResolveMode::Blocking).and_then([&](const auto& endpoints) {
        return listen_on_endpoint(endpoints.front(), dead_peer_timeout);
      });
  if (socket) return socket;
  return make_error(socket.error().code, "cannot listen on {}: {}", address,
                    socket.error().message);
}

Result<FileDescriptor> open_connecting_socket(Endpoint endpoint, Duration dead_peer_timeout) {
  Result<FileDescriptor> socket = open_socket(endpoint, dead_peer_timeout);
  if (socket && (!delay_acknowledgements(*socket) || !enable_reset_on_close(*socket) ||
                 (::connect(socket->get(), endpoint.get_sockaddr(), endpoint.size) != 0 &&
                  errno != EINPROGRESS))) {
    return make_socket_error(errno);
  }
  return socket;
}

void enable_fast_retransmission(const FileDescriptor& socket, Duration dead_peer_timeout) {
  set_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, dead_peer_timeout / 1ms);
}

void set_receive_low_watermark(const FileDescriptor& socket, size_t size_bytes) {
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(size_bytes));
}

size_t count_unread_bytes(const FileDescriptor& socket) {
  int count = 0;
  ::ioctl(socket.get(), FIONREAD, &count);
  return count;
}

InputState poll_input(const FileDescriptor& socket) {
  pollfd entry{.fd = socket.get(), .events = POLLIN | POLLRDHUP};
  if (::poll(&entry, 1, 0) <= 0) return InputState::Empty;
  return entry.revents == POLLIN ? InputState::Readable : InputState::Closed;
}

Result<void> get_connect_result(const FileDescriptor& socket) {
  int error_number = 0;
  socklen_t size = sizeof error_number;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number != 0) return make_socket_error(error_number);
  Endpoint peer;
  if (::getpeername(socket.get(), peer.get_sockaddr(), &peer.size) == 0) return {};
  return make_socket_error(ETIMEDOUT);
}

void enlarge_receive_window_unless_queued(const FileDescriptor& socket) {
  const tcp_info info = get_tcp_info(socket);
  if (info.tcpi_total_retrans == 0 && info.tcpi_rtt * 1us <= kMaxUnqueuedRoundTripTime) {
    enlarge_receive_window(socket);
  }
}

bool is_connecting(const FileDescriptor& socket) {
  return get_tcp_info(socket).tcpi_state == TCP_SYN_SENT;
}

bool is_losing_packets(const FileDescriptor& socket, Duration reply_wait) {
  const tcp_info info = get_tcp_info(socket);
  return info.tcpi_retransmits > 0 || is_acknowledgement_overdue(info, reply_wait);
}

Duration get_acknowledgement_age(const FileDescriptor& socket) {
  return get_tcp_info(socket).tcpi_last_ack_recv * 1ms;
}

bool is_receiving(const FileDescriptor& socket) {
  const tcp_info info = get_tcp_info(socket);
  return std::chrono::milliseconds(info.tcpi_last_data_recv) <
         2 * std::min<Duration>(std::chrono::microseconds(info.tcpi_rto), kMaxAcknowledgementDelay);
}

bool is_sending(const FileDescriptor& socket) {
  const tcp_info info = get_tcp_info(socket);
  return info.tcpi_unacked > 0 && info.tcpi_retransmits == 0 &&
         !is_acknowledgement_overdue(info, 0s);
}

}  // namespace reckon::net
