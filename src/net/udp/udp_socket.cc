#include "net/udp/udp_socket.h"

#include <absl/hash/hash.h>
#include <arpa/inet.h>
#include <netinet/in.h>
#include <netinet/udp.h>

#include <cstring>
#include <unordered_map>

#include "common/event_counter.h"
#include "net/thread_object.h"

namespace reckon::net {
namespace {

constexpr size_t kDatagramsPerBatch = 32;
// Holds any datagram, and any sequence that the kernel has coalesced.
constexpr size_t kReceiveBufferSize = 64 * kKiB;
// The kernel lowers this to net.core.rmem_max and net.core.wmem_max.
constexpr int kSocketBufferSize = 4 * kMiB;
constexpr size_t kMaxDatagramSize = 65'000;
constexpr size_t kMaxCachedPathCount = 32'768;
constexpr Duration kPathCacheLifetime = 60s;
constexpr std::array<uint8_t, 12> kMappedIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

struct PathCache {
  // It outlives an abandoned loop, and a failed allocation would corrupt an absl::flat_hash_map.
  std::unordered_map<IpAddress, size_t, absl::Hash<IpAddress>> size_limits;
  MonotonicTime expiry_time;
};

PathCache& get_path_cache() { return get_thread_object<PathCache>(); }

// The arguments of recvmmsg() or sendmmsg().
struct Batch {
  struct alignas(cmsghdr) Control {
    char bytes[CMSG_SPACE(sizeof(int))];
  };

  msghdr& set_message(size_t index, Endpoint& endpoint, std::span<char> data) {
    vectors[index] = {data.data(), data.size()};
    return headers[index].msg_hdr = {.msg_name = &endpoint.storage,
                                     .msg_namelen = endpoint.size,
                                     .msg_iov = &vectors[index],
                                     .msg_iovlen = 1,
                                     .msg_control = &controls[index],
                                     .msg_controllen = sizeof(Control)};
  }

  std::array<mmsghdr, kDatagramsPerBatch> headers;
  std::array<iovec, kDatagramsPerBatch> vectors;
  std::array<Control, kDatagramsPerBatch> controls;
};

struct ReceiveBatch : Batch {
  ReceiveBatch() {
    for (size_t index = 0; index < kDatagramsPerBatch; ++index) reset_message(index);
  }
  void reset_message(size_t index) { set_message(index, sources[index], buffers[index]); }

  std::array<Endpoint, kDatagramsPerBatch> sources;
  std::array<std::array<char, kReceiveBufferSize>, kDatagramsPerBatch> buffers;
};

// Returns the size of each datagram in a received message of `total_size` bytes.
size_t get_segment_size(const msghdr& header, size_t total_size) {
  const cmsghdr* const control = CMSG_FIRSTHDR(&header);
  int size = 0;
  if (control != nullptr && control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
    std::memcpy(&size, CMSG_DATA(control), sizeof size);
  }
  return size > 0 ? size : total_size;
}

Endpoint to_endpoint(const UdpEndpoint& source, int family) {
  Endpoint endpoint;
  const auto store = [&](const auto& address) {
    std::memcpy(&endpoint.storage, &address, endpoint.size = sizeof address);
  };
  if (family == AF_INET) {
    sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(source.port)};
    std::memcpy(&address.sin_addr, &source.ip[kMappedIpv4Prefix.size()], sizeof address.sin_addr);
    store(address);
  } else {
    sockaddr_in6 address{.sin6_family = AF_INET6, .sin6_port = htons(source.port)};
    std::memcpy(&address.sin6_addr, source.ip.data(), sizeof address.sin6_addr);
    store(address);
  }
  return endpoint;
}

bool set_socket_option(const FileDescriptor& socket, int level, int name, int value) {
  return ::setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

// Connecting a UDP socket selects a route, and sends nothing.
size_t query_datagram_size_limit(const IpAddress& destination) {
  const int family = get_address_family(destination);
  const bool is_ipv4 = family == AF_INET;
  const FileDescriptor socket(::socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  Endpoint endpoint = to_endpoint({destination, 1}, family);
  int mtu = 0;
  socklen_t size = sizeof mtu;
  if (::connect(socket.get(), endpoint.get_sockaddr(), endpoint.size) == 0) {
    ::getsockopt(socket.get(), is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6, is_ipv4 ? IP_MTU : IPV6_MTU,
                 &mtu, &size);
  }
  const int header_size = (is_ipv4 ? 20 : 40) + 8;
  return std::clamp<int>(mtu - header_size, kMinDatagramSizeLimit, kMaxDatagramSize);
}

}  // namespace

UdpEndpoint to_udp_endpoint(const Endpoint& endpoint) {
  UdpEndpoint result;
  if (endpoint.storage.ss_family == AF_INET) {
    const auto& address = reinterpret_cast<const sockaddr_in&>(endpoint.storage);
    std::ranges::copy(kMappedIpv4Prefix, result.ip.begin());
    std::memcpy(&result.ip[kMappedIpv4Prefix.size()], &address.sin_addr, sizeof address.sin_addr);
    result.port = ntohs(address.sin_port);
  } else {
    const auto& address = reinterpret_cast<const sockaddr_in6&>(endpoint.storage);
    std::memcpy(result.ip.data(), &address.sin6_addr, sizeof address.sin6_addr);
    result.port = ntohs(address.sin6_port);
  }
  return result;
}

std::optional<IpAddress> parse_ip_address(const std::string& host) {
  IpAddress ip;
  std::ranges::copy(kMappedIpv4Prefix, ip.begin());
  const bool is_valid = ::inet_pton(AF_INET, host.c_str(), &ip[kMappedIpv4Prefix.size()]) == 1 ||
                        ::inet_pton(AF_INET6, host.c_str(), ip.data()) == 1;
  return is_valid ? std::optional(ip) : std::nullopt;
}

int get_address_family(const IpAddress& ip) {
  return std::equal(kMappedIpv4Prefix.begin(), kMappedIpv4Prefix.end(), ip.begin()) ? AF_INET
                                                                                    : AF_INET6;
}

size_t get_datagram_size_limit(const IpAddress& destination, MonotonicTime time) {
  PathCache& cache = get_path_cache();
  if (time >= cache.expiry_time || cache.size_limits.size() >= kMaxCachedPathCount) {
    cache = {.expiry_time = time + kPathCacheLifetime};
  }
  size_t& limit = cache.size_limits[destination];
  if (limit == 0) limit = query_datagram_size_limit(destination);
  return limit;
}

Result<std::unique_ptr<UdpSocket>> UdpSocket::open(EventLoop& loop, int family,
                                                   DatagramHost::Receiver& receiver) {
  FileDescriptor socket(::socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open() || !set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, kSocketBufferSize) ||
      !set_socket_option(socket, SOL_SOCKET, SO_SNDBUF, kSocketBufferSize) ||
      !set_socket_option(socket, SOL_UDP, UDP_GRO, 1) ||
      // An IPv6 socket needs both, for its IPv4-mapped peers.
      !set_socket_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO) ||
      (family == AF_INET6 &&
       !set_socket_option(socket, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO))) {
    return make_socket_error(errno);
  }
  return std::unique_ptr<UdpSocket>(new UdpSocket(loop, family, std::move(socket), receiver));
}

UdpSocket::UdpSocket(EventLoop& loop, int family, FileDescriptor socket,
                     DatagramHost::Receiver& receiver)
    : loop_(loop), family_(family), socket_(std::move(socket)), receiver_(receiver) {
  loop_.watch_descriptor(socket_.get(), EPOLLIN, [this](uint32_t /*events*/) { receive_batch(); });
}

Result<void> UdpSocket::bind(Endpoint endpoint) {
  if (::bind(socket_.get(), endpoint.get_sockaddr(), endpoint.size) == 0) return {};
  return make_socket_error(errno);
}

void UdpSocket::receive_batch() {
  // The receiver may run another loop on this thread, which then allocates its own batch.
  auto& idle_batch = get_thread_object<std::unique_ptr<ReceiveBatch>>();
  std::unique_ptr<ReceiveBatch> batch = std::move(idle_batch);
  if (!batch) batch.reset(new (std::nothrow) ReceiveBatch);
  if (!batch) {
    // The datagram is lost, and its sender then uses a connection.
    ::recv(socket_.get(), nullptr, 0, 0);
    return;
  }
  const int count =
      ::recvmmsg(socket_.get(), batch->headers.data(), kDatagramsPerBatch, 0, nullptr);
  for (int index = 0; index < count; ++index) {
    const mmsghdr& header = batch->headers[index];
    const UdpEndpoint source = to_udp_endpoint(batch->sources[index]);
    const std::string_view data(batch->buffers[index].data(), header.msg_len);
    const size_t segment_size = get_segment_size(header.msg_hdr, data.size());
    for (size_t offset = 0; offset < data.size(); offset += segment_size) {
      if (receiver_ && !loop_.has_failed()) receiver_(source, data.substr(offset, segment_size));
    }
    batch->reset_message(index);
  }
  idle_batch = std::move(batch);
}

void UdpSocket::send_datagrams(const UdpEndpoint& destination, std::string datagrams,
                               size_t datagram_size) {
  if (send_queue_.empty()) loop_.defer_output(guard_.bind([this] { flush_messages(); }));
  send_queue_.push_back({to_endpoint(destination, family_), std::move(datagrams),
                         static_cast<uint16_t>(datagram_size)});
}

void UdpSocket::flush_messages() {
  std::span<Message> messages = send_queue_;
  while (!messages.empty() && !loop_.has_failed()) {
    messages =
        messages.subspan(send_batch(messages.first(std::min(messages.size(), kDatagramsPerBatch))));
  }
  send_queue_.clear();
}

size_t UdpSocket::send_batch(std::span<Message> messages) {
  Batch batch;
  for (size_t index = 0; index < messages.size(); ++index) {
    Message& message = messages[index];
    msghdr& header = batch.set_message(index, message.destination, message.datagrams);
    cmsghdr* const control = CMSG_FIRSTHDR(&header);
    *control = {CMSG_LEN(sizeof message.datagram_size), SOL_UDP, UDP_SEGMENT};
    std::memcpy(CMSG_DATA(control), &message.datagram_size, sizeof message.datagram_size);
    if (!message.is_segmented()) header.msg_controllen = 0;
  }
  const int count = ::sendmmsg(socket_.get(), batch.headers.data(), messages.size(), 0);
  if (count > 0) return count;

  RECKON_COUNT_EVENT("net_datagram_send_failed");
  if (errno == EIO) {
    // The route has no checksum offload, or uses IPsec.
    send_unsegmented(messages.front());
  } else if (errno == EMSGSIZE || errno == EINVAL) {
    // The path MTU has fallen.
    get_path_cache().size_limits.erase(to_udp_endpoint(messages.front().destination).ip);
  }
  return 1;
}

void UdpSocket::send_unsegmented(Message& message) {
  const std::string_view datagrams = message.datagrams;
  for (size_t offset = 0; offset < datagrams.size(); offset += message.datagram_size) {
    const std::string_view datagram = datagrams.substr(offset, message.datagram_size);
    ::sendto(socket_.get(), datagram.data(), datagram.size(), 0, message.destination.get_sockaddr(),
             message.destination.size);
  }
}

}  // namespace reckon::net
