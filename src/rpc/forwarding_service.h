#pragma once

#include "map/cluster_map.h"
#include "rpc/messenger.h"
#include "rpc/relay_budget.h"
#include "rpc/relay_limiter.h"

namespace reckon {

// Makes a monitor or storage node a relay: it answers PingRequest and ForwardRequest.
class ForwardingService {
 public:
  // `get_map` may return null. Only addresses in its map are ever contacted. A monitor passes
  // `limiter`, which applies to the calls of clients.
  ForwardingService(Messenger& messenger, std::function<MapPointer()> get_map,
                    RelayLimiter* limiter = nullptr);

 private:
  struct Reservation {
    RelayBudget* budget = nullptr;
    size_t size_bytes = 0;
    // Whether `limiter_` applies to the call.
    bool is_limited = false;
  };

  void forward_message(ForwardRequest request, const Responder<ForwardRequest::Reply>& responder);
  Result<Destination> find_destination(const ForwardRequest& request) const;
  Task<void> forward_call(Destination destination, ForwardedRequest request, CallOptions options,
                          Reservation reservation, Responder<ForwardRequest::Reply> responder);
  // Calls `on_failure` once the node is down or its link has stalled.
  Task<void> watch_destination(Destination destination, Callback<> on_failure);

  Messenger& messenger_;
  std::function<MapPointer()> get_map_;
  RelayLimiter* limiter_;
  // Separate, so that clients cannot displace replication.
  RelayBudget client_budget_;
  RelayBudget node_budget_;
  TaskScope tasks_;
};

// Makes a storage node handle the messages that relays forward to it.
void accept_forwarded_messages(Messenger& messenger, KeyLookup find_key);

}  // namespace reckon
