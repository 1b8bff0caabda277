#pragma once

#include "datagram/wire_format.h"
#include "simulation/runtime/simulated_network.h"

namespace reckon {

class SimulatedProcess;

// The UDP socket of one process. Datagrams have their real bytes. The host also decrypts what its
// process sends, so that the network's observers and filter see each message as a frame.
//
// Each process has its own IP address, and all know the same ticket keys.
class SimulatedDatagramHost final : public DatagramHost {
 public:
  // The process presents `key` to servers.
  SimulatedDatagramHost(SimulatedProcess& process, SimulatedNetwork& network, const AccessKey& key);

  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  Result<void> listen(const Address& /*address*/) override { return {}; }
  void resolve_address(const Address& address,
                       Callback<std::optional<UdpEndpoint>> on_done) override;
  size_t get_datagram_size_limit(const IpAddress& destination) override;
  void send_datagrams(const UdpEndpoint& destination, std::string datagrams,
                      size_t datagram_size) override;
  void fill_random(std::span<uint8_t> output) override;
  const AccessKey& get_access_key() const override { return key_; }
  std::optional<IpAddress> find_peer_ip(ConnectionId connection) const override;
  std::optional<IssuingKey> find_issuing_key() const override;
  const TicketKeySecret* find_ticket_key(uint64_t id) const override;

 private:
  struct Message {
    UdpEndpoint destination;
    std::vector<std::string> datagrams;
    datagram::CommonHeader header;
    datagram::TicketSecret secret;
    // Empty for a refusal, and once the delivery observers have seen it.
    std::optional<SentFrame> sent;
    absl::flat_hash_set<size_t> delivered_indexes;
  };

  struct Packet {
    SimulatedDatagramHost* source;
    std::shared_ptr<Message> message;
    size_t index;

    const std::string& get_datagram() const { return message->datagrams[index]; }
  };

  // Returns the host that has `endpoint` now, or null.
  SimulatedDatagramHost* find_host(const UdpEndpoint& endpoint) const;
  void decrypt_message(Message& message);
  void charge_cost(size_t size_bytes) const;
  // Returns the delay in this host's link, or nothing if the link drops `packet`.
  std::optional<Duration> pass_link(const Packet& packet, const SimulatedDatagramHost& peer) const;

  void transmit_message(const std::shared_ptr<Message>& message);
  void schedule_arrival(const Packet& packet, Duration delay);
  void receive_packet(const Packet& packet);
  void schedule_read(const Packet& packet);
  void deliver_packet(const Packet& packet);

  SimulatedProcess& process_;
  SimulatedNetwork& network_;
  EventQueue& events_;
  const AccessKey& key_;
  const UdpEndpoint endpoint_;
  Receiver receiver_;
  // Of the received requests.
  absl::flat_hash_map<datagram::RandomId, datagram::TicketSecret> request_secrets_;
  mutable TicketKeySecret ticket_key_{};
};

}  // namespace reckon
