#pragma once

#include "net/connection_table.h"
#include "net/resolver.h"
#include "net/udp/udp_socket.h"

namespace reckon::net {

// The production DatagramHost. It has no socket until it listens or sends.
class UdpHost final : public DatagramHost {
 public:
  UdpHost(EventLoop& loop, Resolver& resolver, const AccessKey& key, const TicketKeys& ticket_keys,
          const ConnectionTable& connections)
      : loop_(loop),
        resolver_(resolver),
        key_(key),
        ticket_keys_(ticket_keys),
        connections_(connections) {}

  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  Result<void> listen(const Address& address) override;
  void resolve_address(const Address& address,
                       Callback<std::optional<UdpEndpoint>> on_done) override;
  size_t get_datagram_size_limit(const IpAddress& destination) override;
  void send_datagrams(const UdpEndpoint& destination, std::string datagrams,
                      size_t datagram_size) override;
  void fill_random(std::span<uint8_t> output) override;
  const AccessKey& get_access_key() const override { return key_; }
  std::optional<IpAddress> find_peer_ip(ConnectionId id) const override;
  std::optional<IssuingKey> find_issuing_key() const override;
  const TicketKeySecret* find_ticket_key(uint64_t id) const override;

 private:
  struct ResolvedName {
    IpAddress ip;
    MonotonicTime expiry_time;
  };

  EventLoop& loop_;
  Resolver& resolver_;
  const AccessKey& key_;
  const TicketKeys& ticket_keys_;
  const ConnectionTable& connections_;
  Receiver receiver_;
  // If it is set, it carries all datagrams.
  std::unique_ptr<UdpSocket> listening_socket_;
  std::unique_ptr<UdpSocket> ipv4_socket_;
  std::unique_ptr<UdpSocket> ipv6_socket_;
  // By host, which several nodes share.
  absl::flat_hash_map<std::string, ResolvedName> resolved_names_;
  LifetimeGuard guard_;
};

}  // namespace reckon::net
