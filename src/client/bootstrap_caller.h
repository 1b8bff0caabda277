#pragma once

#include "protocol/messenger.h"
#include "protocol/monitor_messages.h"

namespace reckon {

// Asks monitors for node addresses, and closes each connection after its last reply, so that
// running clients cost the monitors nothing.
class BootstrapCaller {
 public:
  explicit BootstrapCaller(Messenger& messenger) : messenger_(messenger) {}

  void call_monitor(const Address& address, Duration timeout,
                    Callback<Result<BootstrapRequest::Reply>> on_reply);

 private:
  Messenger& messenger_;
  absl::flat_hash_map<ConnectionId, size_t> pending_call_counts_;
  LifetimeGuard guard_;
};

}  // namespace reckon
