#include "net/udp/udp_host.h"

#include "common/result.h"
#include "net/thread_object.h"
#include "net/udp/entropy_buffer.h"
#include "runtime/address.h"

namespace reckon::net {
namespace {

constexpr Duration kResolvedNameLifetime = 60s;

std::optional<UdpEndpoint> select_endpoint(const Result<std::vector<Endpoint>>& endpoints) {
  return endpoints ? std::optional(to_udp_endpoint(endpoints->front())) : std::nullopt;
}

}  // namespace

Result<void> UdpHost::listen(const Address& address) {
  const auto endpoints = net::resolve_address(address, ResolveMode::Blocking);
  RECKON_RETURN_IF_ERROR(endpoints);
  auto socket = UdpSocket::open(loop_, endpoints->front().storage.ss_family, receiver_);
  RECKON_RETURN_IF_ERROR(socket);
  RECKON_RETURN_IF_ERROR((*socket)->bind(endpoints->front()));
  listening_socket_ = std::move(*socket);
  return {};
}

void UdpHost::resolve_address(const Address& address,
                              Callback<std::optional<UdpEndpoint>> on_done) {
  const Result<HostAndPort> parts = parse_address(address);
  if (!parts) return on_done(std::nullopt);
  if (const std::optional<IpAddress> ip = parse_ip_address(parts->host)) {
    return on_done(UdpEndpoint{*ip, parts->port});
  }
  if (const auto entry = resolved_names_.find(parts->host);
      entry != resolved_names_.end() && loop_.get_time() < entry->second.expiry_time) {
    return on_done(UdpEndpoint{entry->second.ip, parts->port});
  }
  resolver_.resolve_name(
      address, guard_,
      [this, host = parts->host,
       on_done = std::move(on_done)](const Result<std::vector<Endpoint>>& endpoints) mutable {
        const std::optional<UdpEndpoint> endpoint = select_endpoint(endpoints);
        if (endpoint)
          resolved_names_[host] = {endpoint->ip, loop_.get_time() + kResolvedNameLifetime};
        on_done(endpoint);
      });
}

size_t UdpHost::get_datagram_size_limit(const IpAddress& destination) {
  return net::get_datagram_size_limit(destination, loop_.get_time());
}

void UdpHost::send_datagrams(const UdpEndpoint& destination, std::string datagrams,
                             size_t datagram_size) {
  const int family = get_address_family(destination.ip);
  std::unique_ptr<UdpSocket>& socket =
      listening_socket_ ? listening_socket_ : (family == AF_INET ? ipv4_socket_ : ipv6_socket_);
  if (!socket) socket = UdpSocket::open(loop_, family, receiver_).value_or(nullptr);
  if (socket) socket->send_datagrams(destination, std::move(datagrams), datagram_size);
}

void UdpHost::fill_random(std::span<uint8_t> output) {
  get_thread_object<EntropyBuffer>().take_bytes(output);
}

std::optional<IpAddress> UdpHost::find_peer_ip(ConnectionId id) const {
  Connection* const connection = connections_.find(id);
  if (connection == nullptr || !connection->is_inbound()) return std::nullopt;
  if (connection->peer_ip) return connection->peer_ip;
  Endpoint peer;
  if (::getpeername(connection->stream.get_socket().get(), peer.get_sockaddr(), &peer.size) == 0) {
    connection->peer_ip = to_udp_endpoint(peer).ip;
  }
  return connection->peer_ip;
}

std::optional<DatagramHost::IssuingKey> UdpHost::find_issuing_key() const {
  const MonotonicTime time = loop_.get_time();
  std::optional<IssuingKey> newest_key;
  for (const auto& [id, key] : ticket_keys_.list_issuing_keys(time)) {
    const Duration lifetime = key.expiry_time - time;
    if (!newest_key || lifetime > newest_key->ticket_lifetime) newest_key = {id, lifetime};
  }
  return newest_key;
}

const DatagramHost::TicketKeySecret* UdpHost::find_ticket_key(uint64_t id) const {
  const TicketKey* const key = ticket_keys_.find_key(id, loop_.get_time());
  return key == nullptr ? nullptr : &key->secret.bytes;
}

}  // namespace reckon::net
