#pragma once

#include "map/cluster_map.h"
#include "node/node_options.h"
#include "protocol/messenger.h"

namespace reckon {

// Opens the connections between a restarted node and its peers before the node rejoins, so that
// several hundred TLS handshakes do not delay the peering of its pgs (journal/rack-return.md).
class PeerConnector {
 public:
  PeerConnector(const NodeOptions& options, Messenger& messenger);

  // Connects, in both directions, to the nodes that serve `pgs` under `map`. Returns within
  // `peer_connect_timeout`. Failures are ignored, because connections also open on demand.
  Task<void> connect_to_peers(MapPointer map, std::vector<PgId> pgs);

 private:
  const NodeOptions& options_;
  Messenger& messenger_;
};

}  // namespace reckon
