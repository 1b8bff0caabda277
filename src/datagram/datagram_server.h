#pragma once

#include <absl/container/btree_map.h>

#include "datagram/reassembler.h"
#include "datagram/replay_filter.h"
#include "map/cluster_map.h"
#include "protocol/cluster_clock.h"
#include "rpc/messenger.h"

namespace reckon::datagram {

// Passes the authentic, fresh requests among a storage node's datagrams to the handlers of its
// Messenger, each at most once. It keeps no state for a client. Not thread-safe.
class DatagramServer final : private FrameSender {
 public:
  struct Options {
    NodeId node_id;
    // The requests and notices that may arrive as datagrams.
    std::vector<MessageType> message_types;
    KeyLookup key_lookup;
    // Gets the replies and refusals that reach the node's port.
    std::function<void(std::string_view)> handle_reply = [](std::string_view /*datagram*/) {};
    // Supplies the seeds for starting clients. Returns null unless the map is known to be current.
    std::function<MapPointer()> get_current_map = [] { return nullptr; };
  };

  struct Statistics {
    // Without those of other nodes.
    uint64_t request_count = 0;
    uint64_t refusal_count = 0;
    uint64_t duplicate_count = 0;
  };

  DatagramServer(Messenger& messenger, const ClusterClock& clock, Options options);
  ~DatagramServer() override;

  // After a failure, which it logs, clients use connections.
  // `boot_id` is from a committed map, so that no later run of the node can have it.
  void listen(const Address& address, BootId boot_id);

  // As DatagramHost::find_peer_ip(), but also for the id of an unanswered exchange.
  std::optional<IpAddress> find_peer_ip(ConnectionId connection) const;
  const Statistics& get_statistics() const { return statistics_; }

 private:
  // A request that awaits its reply.
  struct Exchange {
    UdpEndpoint client;
    RandomId request_id{};
    TicketSecret secret;
    std::shared_ptr<const AccessKey> key;
    size_t datagram_size_limit = 0;
    ClusterTime start_time;
  };

  void handle_datagram(const UdpEndpoint& source, std::string_view datagram);
  // Returns false if the client should use a connection.
  bool handle_fragment(const UdpEndpoint& source, const Fragment& fragment);
  void dispatch_request(Exchange exchange, const Frame& request);
  void send(ConnectionId exchange_id, Frame reply) override;
  void send_refusal(const UdpEndpoint& client, const RandomId& request_id);

  Messenger& messenger_;
  DatagramHost& host_;
  const ClusterClock& clock_;
  const Options options_;
  BootId boot_id_;
  Reassembler reassembler_;
  ReplayFilter replay_filter_;
  // Each exchange is a connection of its own to the handlers. No transport reaches these ids.
  ConnectionId last_exchange_id_{uint64_t{1} << 63};
  absl::btree_map<ConnectionId, Exchange> exchanges_;
  Statistics statistics_;
};

}  // namespace reckon::datagram
