#include "monitor/liveness/process_probe.h"

#include "monitor/node_caller.h"

namespace reckon {

Task<ProcessState> probe_process(const MonitorContext& context, NodeId node_id, BootId boot_id,
                                 bool is_direct) {
  // The kernel closes the sockets of an exiting process one by one, so the first probe can be
  // reset.
  constexpr int kMaxAttemptCount = 3;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const NodeInfo* const node = context.state.get_map()->find_node(node_id);
    if (node == nullptr) break;
    const auto reply = co_await call_node(context, {node_id, node->address}, ProbeRequest{},
                                          {.timeout = context.options.probe_timeout,
                                           .channel = Channel::Control,
                                           .is_direct = is_direct});
    if (reply && reply->node_id == node_id && reply->boot_id == boot_id) {
      co_return ProcessState::Running;
    }
    if (reply || has_error_code(reply, ErrorCode::ConnectFailed)) co_return ProcessState::Exited;
    if (!has_error_code(reply, ErrorCode::ConnectionLost)) break;
  }
  co_return ProcessState::Unknown;
}

}  // namespace reckon
