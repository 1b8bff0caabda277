#pragma once

#include "client/relay_search.h"

namespace reckon {

// The identity and map of one logical client.
struct ClientSession {
  // `on_path_change` runs after each increase of the epoch, and when a relay has been found.
  ClientSession(ClientContext& client_context, const std::function<void()>& on_path_change)
      : context(client_context),
        map_tracker(context, on_path_change),
        relay_search(context, map_tracker, on_path_change) {}

  // Requires that there is one.
  const ClusterMap& get_map() const { return *map_tracker.get_routing_map()->get_map(); }

  ClientContext& context;
  MapTracker map_tracker;
  RelaySearch relay_search;
  const uint64_t client_id = context.scheduler.generate_random();
  uint64_t last_request_number = 0;
};

}  // namespace reckon
