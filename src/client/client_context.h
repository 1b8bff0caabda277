#pragma once

#include "client/bootstrap_call.h"
#include "client/client_options.h"
#include "client/hot_key_detector.h"
#include "client/node_health.h"
#include "client/routing_map.h"
#include "rpc/link_prober.h"
#include "rpc/sender_policy.h"

namespace reckon {

// Totals over the logical clients of one ClientContext.
struct ClientCounters {
  uint64_t map_update_bytes = 0;
  // Full maps received by clients that already had a map.
  uint64_t full_map_fetch_count = 0;
  uint64_t monitor_request_count = 0;
  uint64_t map_poll_count = 0;
  uint64_t retry_count = 0;
  uint64_t hedge_count = 0;
  // Replies with NotPgOwner.
  uint64_t rejection_count = 0;
};

// What the logical clients of one thread share: connections and their health, immutable maps and
// computed placements. No client learns of an epoch through it. Not thread-safe.
struct ClientContext {
  ClientContext(Scheduler& scheduler, Messenger& messenger, ClientCoreOptions options)
      : scheduler(scheduler), messenger(messenger), options(std::move(options)) {}
  ClientContext(const ClientContext&) = delete;

  const ClientCounters& get_counters() const { return counters; }
  SenderPolicy& get_policy(Channel channel) {
    return channel == Channel::Bulk ? bulk_policy : data_policy;
  }

  Scheduler& scheduler;
  Messenger& messenger;
  const ClientCoreOptions options;

  BootstrapCall::CallCounts bootstrap_call_counts;
  RoutingMapCache maps;
  NodeHealth node_health{scheduler, messenger.get_transport()};
  LinkProber links{LinkProber::Mode::Client, scheduler, messenger};
  HotKeyDetector hot_keys;
  SenderPolicy data_policy{scheduler, options.hedge_delay};
  // Separate, because a large transfer takes much longer than a small request.
  SenderPolicy bulk_policy{scheduler, options.bulk_hedge_delay};
  ClientCounters counters;
  // Setting this makes every deadline expire.
  bool is_closed = false;
};

}  // namespace reckon
