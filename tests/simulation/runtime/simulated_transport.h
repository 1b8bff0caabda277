#pragma once

#include <absl/container/btree_map.h>

#include "simulation/runtime/simulated_datagram_host.h"
#include "simulation/runtime/simulated_socket.h"

namespace reckon {

class SimulatedProcess;

// The connections of one process.
class SimulatedTransport final : public Transport {
 public:
  SimulatedTransport(SimulatedProcess& process, SimulatedNetwork& network, AccessKey key)
      : process_(process), network_(network), key_(std::move(key)) {}

  DatagramHost& get_datagram_host() override { return datagram_host_; }
  void set_handler(TransportHandler* handler) override { handler_ = handler; }
  Result<void> listen(const Destination& self, KeyLookup key_lookup) override;
  ConnectionId connect(const Destination& destination, Channel channel) override;
  bool is_connected(const Destination& destination, Channel channel) const override;
  void set_reverse_connection(const Destination& destination, ConnectionId connection) override;
  std::optional<ConnectionId> find_reverse_connection(
      const Destination& destination) const override;
  void send(ConnectionId connection, Frame frame) override;
  void close(ConnectionId connection) override;
  void close_revoked_connections() override;
  std::string get_peer_host(ConnectionId connection) const override;
  bool is_stalled(ConnectionId connection) const override;
  Duration get_stall_duration(ConnectionId connection) const override;
  bool is_transferring(ConnectionId connection) const override;
  size_t get_partial_frame_size(ConnectionId connection) const override;
  Duration get_handshake_delay() const override;
  void close_stalled_connections(const Destination& destination) override;

  // Closes every connection and loses some of the frames in flight.
  void reset_connections();
  // As above, but without telling the peers.
  void abort_connections();

 private:
  friend class FrameSocket;
  friend class SimulatedDatagramHost;
  friend class SimulatedSocket;
  friend class TcpSocket;

  SimulatedMachine& get_machine() const;
  bool is_listening() const;
  bool is_backlog_full() const;
  // Returns the listener's copy of `presented_key`, or null if that may not open `channel`.
  std::shared_ptr<const AccessKey> authenticate_key(const AccessKey& presented_key,
                                                    Channel channel) const;

  template <typename Socket>
  std::shared_ptr<Socket> create_socket() {
    ++last_connection_.value;
    auto socket = std::make_shared<Socket>(*this, last_connection_);
    sockets_[last_connection_] = socket;
    return socket;
  }

  SimulatedSocket* find_open_socket(ConnectionId connection) const;
  void receive_frame(const SimulatedSocket& socket, Frame frame);
  void report_disconnect(ConnectionId connection, Error reason);

  SimulatedProcess& process_;
  SimulatedNetwork& network_;
  AccessKey key_;
  SimulatedDatagramHost datagram_host_{process_, network_, key_};
  ServerId server_id_;
  KeyLookup key_lookup_;
  TransportHandler* handler_ = nullptr;
  ConnectionId last_connection_;
  // A socket stays here until its disconnect is reported.
  absl::btree_map<ConnectionId, std::shared_ptr<SimulatedSocket>> sockets_;
  // The latest connection to each destination, by channel.
  absl::flat_hash_map<Destination, std::array<ConnectionId, kChannelCount>> outbound_connections_;
  std::map<Destination, ConnectionId> reverse_connections_;
};

// Returns a key with `role` and rights to every pool, which find_test_key() accepts.
AccessKey make_test_key(Role role);
// A KeyLookup.
std::shared_ptr<const AccessKey> find_test_key(std::string_view name);

}  // namespace reckon
