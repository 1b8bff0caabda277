#pragma once

#include "client/map_tracker.h"

namespace reckon {

// Finds relays to unreachable nodes by pings, for all operations of one logical client. A request
// follows only on a path that works, because a relay that fails after it has forwarded a mutation
// leaves the outcome unknown.
class RelaySearch {
 public:
  RelaySearch(ClientContext& context, MapTracker& map_tracker, Callback<> on_relay_found)
      : context_(context), map_tracker_(map_tracker), on_relay_found_(std::move(on_relay_found)) {}

  // Asks the next server for a path to `target`, at the cost of the budget. The caller has been
  // waiting since `start_time`. Unless `may_connect`, a server without a connection is only polled.
  void search_relay(NodeId target, MonotonicTime start_time, bool may_connect);
  // Call it for each attempt through a relay. A direct reply of `target` ends the use of the relay.
  void test_direct_link(NodeId target);

 private:
  const ClusterMap& get_map() const { return *map_tracker_.get_routing_map()->get_map(); }
  void send_ping(const Destination& relay, NodeId target);
  void handle_ping_reply(const Destination& relay, NodeId target, MonotonicTime send_time,
                         const Result<PingRequest::Reply>& reply);

  ClientContext& context_;
  MapTracker& map_tracker_;
  Callback<> on_relay_found_;
  LifetimeGuard guard_;
};

}  // namespace reckon
