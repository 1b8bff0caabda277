#pragma once

#include "protocol/messenger.h"
#include "protocol/object.h"

namespace reckon {

struct ClientCoreOptions {
  std::vector<Address> monitor_addresses;
  // A larger object is split into chunks of this size. At most kMaxInlineSize.
  size_t chunk_size = kMaxInlineSize;
};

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
class ClientContext {
 public:
  ClientContext(Scheduler& scheduler, Messenger& messenger, ClientCoreOptions options);

  const ClientCounters& get_counters() const;
};

}  // namespace reckon
