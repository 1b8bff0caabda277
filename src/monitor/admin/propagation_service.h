#pragma once

#include "monitor/admin/propagation_tracker.h"
#include "monitor/relay_messages.h"
#include "monitor/state/edit_queue.h"

namespace reckon {

// Returns a sum of change counters. The epoch would also change with every node failure.
uint64_t get_directory_version(const ReplicatedState& state);

// Makes this monitor tell the others which version of the keys it has.
void serve_key_version(const MonitorContext& context);

// Fails with NotLeader unless `leader` leads, and has no newer keys than this monitor had at the
// start of the call.
Task<Result<void>> check_keys_current(const MonitorContext& context, Address leader,
                                      Duration timeout);

// Reports the processes that lack a change of the keys or buckets, on the leader. The names of the
// gateways are replicated, so that a new leader also knows those that cannot reach it.
class PropagationService {
 public:
  PropagationService(const MonitorContext& context, EditQueue& edits);

  void record_heartbeats(const RelayRequest& request);
  // Succeeds once every later leader knows of the sender.
  Task<Result<void>> record_poll(GetDirectoryRequest request);
  // See ForgetGatewayRequest.
  Result<void> forget_gateway(StateDraft& draft, const std::string& name);

  Task<Result<PropagationReport>> handle_request(CheckPropagationRequest request);

 private:
  void add_nodes(PropagationReport& report) const;
  Task<void> add_monitors(PropagationReport& report) const;
  Task<Result<void>> save_gateways();
  // Returns the last time at which storage nodes can have extended a gateway's lease.
  MonotonicTime get_extension_time() const;
  Task<void> remove_silent_gateways();

  const MonitorContext& context_;
  EditQueue& edits_;
  PropagationTracker tracker_;
  TaskScope tasks_;
};

}  // namespace reckon
