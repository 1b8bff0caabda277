#pragma once

#include "net/event_loop.h"
#include "net/socket.h"
#include "runtime/datagram_host.h"

namespace reckon::net {

UdpEndpoint to_udp_endpoint(const Endpoint& endpoint);
// Returns nothing for a host name.
std::optional<IpAddress> parse_ip_address(const std::string& host);
// Returns AF_INET or AF_INET6.
int get_address_family(const IpAddress& ip);

// As DatagramHost::get_datagram_size_limit(). Each thread caches the kernel's answers.
size_t get_datagram_size_limit(const IpAddress& destination, MonotonicTime time);

// A non-blocking UDP socket that never fragments. It sends and receives in batches, with
// segmentation offload. It must not be destroyed inside a call to its receiver.
class UdpSocket {
 public:
  // Both fail with IoError. `receiver` outlives the socket.
  static Result<std::unique_ptr<UdpSocket>> open(EventLoop& loop, int family,
                                                 DatagramHost::Receiver& receiver);
  Result<void> bind(Endpoint endpoint);

  ~UdpSocket() { loop_.unwatch_descriptor(socket_.get()); }

  // As DatagramHost::send_datagrams().
  void send_datagrams(const UdpEndpoint& destination, std::string datagrams, size_t datagram_size);

 private:
  struct Message {
    Endpoint destination;
    std::string datagrams;
    uint16_t datagram_size = 0;

    bool is_segmented() const { return datagrams.size() > datagram_size; }
  };

  UdpSocket(EventLoop& loop, int family, FileDescriptor socket, DatagramHost::Receiver& receiver);

  void receive_batch();
  void flush_messages();
  // Returns how many of `messages` were sent or dropped, which is at least one.
  size_t send_batch(std::span<Message> messages);
  void send_unsegmented(Message& message);

  EventLoop& loop_;
  const int family_;
  const FileDescriptor socket_;
  DatagramHost::Receiver& receiver_;
  std::vector<Message> send_queue_;
  LifetimeGuard guard_;
};

}  // namespace reckon::net
