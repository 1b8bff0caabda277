#include "monitor/liveness/process_probe.h"

#include "monitor/node_caller.h"

namespace reckon {
namespace {

// The kernel closes the sockets of an exiting process one by one, so the first probe can be reset.
constexpr int kMaxAttemptCount = 4;
// Below the transport's connect timeout, whose error code is that of a refused connection.
constexpr Duration kMaxAttemptTimeout = 1500ms;

}  // namespace

Task<ProcessState> probe_process(const MonitorContext& context, NodeId node_id, BootId boot_id,
                                 bool is_direct, Duration timeout_extension) {
  const bool is_congested = timeout_extension > 0s;
  const Duration timeout =
      std::min(context.options.probe_timeout + timeout_extension, kMaxAttemptTimeout);
  // An attempt that shares an earlier call's connection may get that connection's timeout. After a
  // failed connection, the next one is new.
  bool is_refusal_conclusive = !is_congested;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const NodeInfo* const node = context.state.get_map()->find_node(node_id);
    if (node == nullptr) break;
    const auto reply = co_await call_node(
        context, {node_id, node->address}, ProbeRequest{},
        {.timeout = timeout, .channel = Channel::Control, .is_direct = is_direct});
    if (reply) {
      const bool is_same_process = reply->node_id == node_id && reply->boot_id == boot_id;
      co_return is_same_process ? ProcessState::Running : ProcessState::Exited;
    }
    const ErrorCode code = reply.error().code;
    if (code == ErrorCode::ConnectFailed) {
      if (std::exchange(is_refusal_conclusive, true)) co_return ProcessState::Exited;
    } else if (code == ErrorCode::Timeout && is_congested) {
      is_refusal_conclusive = false;
    } else if (code != ErrorCode::ConnectionLost) {
      break;
    }
  }
  co_return ProcessState::Unknown;
}

}  // namespace reckon
