#pragma once

#include <array>
#include <span>

#include "runtime/callback.h"
#include "runtime/transport.h"

namespace reckon {

// An IPv4 address has the IPv4-mapped form.
using IpAddress = std::array<uint8_t, 16>;

struct UdpEndpoint {
  IpAddress ip{};
  uint16_t port = 0;

  friend auto operator<=>(const UdpEndpoint&, const UdpEndpoint&) = default;
};

// Fits into the smallest MTU of IPv6.
inline constexpr size_t kMinDatagramSizeLimit = 1200;

// What src/datagram needs from the operating system and from the Transport that owns this object:
// unauthenticated datagrams, secure random bytes and the cluster's ticket keys. Not thread-safe.
class DatagramHost {
 public:
  // `datagram` is valid during the call.
  using Receiver = Callback<const UdpEndpoint& /*source*/, std::string_view /*datagram*/>;
  using TicketKeySecret = std::array<uint8_t, 32>;

  struct IssuingKey {
    uint64_t id = 0;
    // Of a ticket that is issued now.
    Duration ticket_lifetime{};
  };

  virtual ~DatagramHost() = default;

  // `receiver` may be null, and never runs inside a call to the host.
  virtual void set_receiver(Receiver receiver) = 0;
  // Without this call, datagrams are sent from an ephemeral port. May block to resolve `address`.
  virtual Result<void> listen(const Address& address) = 0;

  // Calls `on_done`, inside this call if `address` needs no lookup, with nothing after a failure.
  virtual void resolve_address(const Address& address,
                               Callback<std::optional<UdpEndpoint>> on_done) = 0;
  // Returns the largest datagram within the path MTU, and at least kMinDatagramSizeLimit.
  virtual size_t get_datagram_size_limit(const IpAddress& destination) = 0;
  // Sends `datagrams` in parts of `datagram_size` bytes, of which the last may be shorter, by the
  // end of the loop iteration. Each may be lost, duplicated or delayed.
  virtual void send_datagrams(const UdpEndpoint& destination, std::string datagrams,
                              size_t datagram_size) = 0;

  // The bytes are unpredictable, and differ between threads and after fork().
  virtual void fill_random(std::span<uint8_t> output) = 0;

  // Returns the key that the transport presents to servers.
  virtual const AccessKey& get_access_key() const = 0;
  // Returns the address from which the open, inbound `connection` was established.
  virtual std::optional<IpAddress> find_peer_ip(ConnectionId connection) const = 0;
  virtual std::optional<IssuingKey> find_issuing_key() const = 0;
  // Returns null if the key is unknown or has expired. The result is valid until the next event.
  virtual const TicketKeySecret* find_ticket_key(uint64_t id) const = 0;
};

}  // namespace reckon
