#pragma once

#include "client/client_core.h"
#include "gateway/auth/directory_cache.h"
#include "gateway/gateway_options.h"
#include "gateway/payload/transfer_cache.h"
#include "net/event_loop.h"

namespace reckon::gateway {

// What all threads of a gateway share.
struct SharedState {
  const GatewayOptions options;
  DirectoryCache directory;
  MemoryBudget memory{options.memory_limit_bytes};
  TransferCache transfers{options.cache_size_bytes};
  std::atomic<uint32_t> connection_count = 0;
};

// What the requests of one thread use.
struct Services {
  Duration get_timeout() const { return shared.options.cluster_timeout; }

  SharedState& shared;
  EventLoop& loop;
  ClientCore& client;
  LeaderConnection& leader;
};

}  // namespace reckon::gateway
