#pragma once

#include "map/cluster_map.h"
#include "rpc/messenger.h"
#include "rpc/relay_budget.h"

namespace reckon {

// Makes a monitor or storage node a relay: it answers PingRequest and ForwardRequest.
class ForwardingService {
 public:
  // `get_map` may return null. Only addresses in its map are ever contacted.
  ForwardingService(Messenger& messenger, std::function<MapPointer()> get_map);

 private:
  void forward_message(ForwardRequest request, const Responder<ForwardRequest::Reply>& responder);
  Result<Destination> find_destination(const ForwardRequest& request) const;

  Messenger& messenger_;
  std::function<MapPointer()> get_map_;
  // Separate, so that clients cannot displace replication.
  RelayBudget client_budget_;
  RelayBudget node_budget_;
};

// Makes a storage node handle the messages that relays forward to it.
void accept_forwarded_messages(Messenger& messenger, KeyLookup find_key);

}  // namespace reckon
