#pragma once

#include "datagram/datagram_server.h"
#include "node/access_key_table.h"
#include "node/map_follower.h"
#include "node/peer_datagram_sender.h"

namespace reckon {

// Receives and sends datagrams on the node's port, from the first map with the node's boot id on.
class DatagramService {
 public:
  DatagramService(const NodeOptions& options, Messenger& messenger, MapFollower& maps,
                  const ClusterClock& clock, const AccessKeyTable& keys);

  std::optional<IpAddress> find_peer_ip(ConnectionId connection) const {
    return server_.find_peer_ip(connection);
  }
  const datagram::DatagramServer::Statistics& get_statistics() const {
    return server_.get_statistics();
  }

 private:
  PeerDatagramSender sender_;
  datagram::DatagramServer server_;
  bool has_started_ = false;
};

}  // namespace reckon
