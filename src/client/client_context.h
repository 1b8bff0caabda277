#pragma once

#include "client/bootstrap_call.h"
#include "client/client_options.h"
#include "client/hedge_budget.h"
#include "client/hedge_delay.h"
#include "client/hot_key_detector.h"
#include "client/node_health.h"
#include "client/poll_throttle.h"
#include "client/routing_map.h"
#include "rpc/link_prober.h"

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

  Scheduler& scheduler;
  Messenger& messenger;
  const ClientCoreOptions options;

  BootstrapCall::CallCounts bootstrap_call_counts;
  RoutingMapCache maps;
  NodeHealth node_health{messenger.get_transport()};
  LinkProber links{LinkProber::Mode::Client, scheduler, messenger};
  HotKeyDetector hot_keys;
  HedgeDelay hedge_delay{options.hedge_delay, 2 * options.hedge_delay};
  // Separate, so that slow nodes cannot use up the credit for leaving one that has stopped.
  HedgeBudget slow_node_budget{scheduler.get_time()};
  HedgeBudget silent_node_budget{scheduler.get_time()};
  PollThrottle poll_throttle;
  ClientCounters counters;
  // Setting this makes every deadline expire.
  bool is_closed = false;
};

}  // namespace reckon
