#pragma once

#include "map/cluster_map.h"
#include "node/node_options.h"
#include "protocol/messenger.h"

namespace reckon {

// Prepares the connections of a node that returns, so that neither several hundred TLS handshakes
// nor TCP's retransmission backoff delay the peering of its pgs (journal/rack-return.md).
class PeerConnector {
 public:
  PeerConnector(const NodeOptions& options, Messenger& messenger);

  // Connects, in both directions, to the nodes that serve `pgs` under `map`. Returns within
  // `peer_connect_timeout`. Failures are ignored, because connections also open on demand.
  Task<void> connect_to_peers(MapPointer map, std::vector<PgId> pgs);

  // Closes the stalled connections to each node that has come up, or all of them if this node has.
  void advance_map(const MapPointer& map);

 private:
  const NodeOptions& options_;
  Messenger& messenger_;
  MapPointer map_;
};

}  // namespace reckon
