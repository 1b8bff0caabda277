#pragma once

#include "protocol/monitor_messages.h"
#include "rpc/messenger.h"

namespace reckon {

// One request to a monitor for node addresses. Destruction cancels it, and closes the connection
// unless another call uses it. Running clients therefore cost the monitors nothing, and a busy
// monitor skips the handshake of a client that another monitor has answered.
class BootstrapCall {
 public:
  // The number of calls on each connection of a Messenger.
  using CallCounts = absl::flat_hash_map<ConnectionId, size_t>;

  // `on_reply` may destroy the call.
  BootstrapCall(Messenger& messenger, CallCounts& call_counts, const Address& monitor,
                Duration timeout, Callback<Result<BootstrapRequest::Reply>> on_reply);
  ~BootstrapCall();

 private:
  Transport& transport_;
  CallCounts& call_counts_;
  const ConnectionId connection_;
  LifetimeGuard guard_;
};

}  // namespace reckon
