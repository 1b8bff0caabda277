#include "monitor/node_caller.h"

namespace reckon {
namespace {

// Well below the shortest timeout of a call, MonitorOptions::probe_timeout.
constexpr Duration kStallCheckInterval = 50ms;
constexpr size_t kNodeRelayCount = 3;

std::vector<Destination> select_relays(const MonitorContext& context, NodeId target_id) {
  const ClusterMap& map = *context.state.get_map();
  std::vector<const NodeInfo*> nodes;
  for (const NodeInfo& node : map.get_nodes()) {
    if (node.id != target_id && map.get_liveness(node.id).is_up) nodes.push_back(&node);
  }
  std::vector<Destination> relays;
  for (size_t index = 0; index < std::min(kNodeRelayCount, nodes.size()); ++index) {
    const size_t offset = context.scheduler.generate_random() % (nodes.size() - index);
    std::swap(nodes[index], nodes[index + offset]);
    relays.emplace_back(nodes[index]->id, nodes[index]->address);
  }
  for (const auto& [id, address] : context.replica.get_members()) {
    if (id != context.options.id) relays.emplace_back(id, address);
  }
  return relays;
}

// The attempts of one call. Setting `result_` destroys this object, so each does that last.
class NodeCall {
 public:
  NodeCall(const MonitorContext& context, NodeId node_id, EnclosedMessage message, Duration timeout)
      : context_(context),
        request_{.node_id = node_id,
                 .epoch = context.state.get_map()->get_epoch(),
                 .message = std::move(message)},
        deadline_(context.scheduler.get_time() + timeout) {}

  Future<Result<Bytes>> start_attempts(ConnectionId connection,
                                       Future<Result<Bytes>> direct_reply) {
    attempts_.spawn(watch_connection(connection));
    attempts_.spawn(wait_for_direct_reply(std::move(direct_reply)));
    return result_;
  }

 private:
  Task<void> wait_for_direct_reply(Future<Result<Bytes>> direct_reply) {
    Result<Bytes> reply = co_await direct_reply;
    if (!is_unanswered(reply)) co_return result_.get_callback()(std::move(reply));
    direct_error_ = reply.error();
    start_relayed_attempts();
    end_failed_attempt();
  }

  // The kernel of a busy node acknowledges packets, so overload causes no relayed attempt.
  Task<void> watch_connection(ConnectionId connection) {
    do {
      co_await sleep_for(context_.scheduler, kStallCheckInterval);
    } while (!context_.messenger.get_transport().is_stalled(connection));
    start_relayed_attempts();
  }

  void start_relayed_attempts() {
    const Duration timeout = deadline_ - context_.scheduler.get_time();
    if (timeout <= 0s || std::exchange(has_used_relays_, true)) return;
    RECKON_COUNT_EVENT("monitor_node_call_relayed");
    for (const Destination& relay : select_relays(context_, request_.node_id)) {
      const Future<Result<Bytes>> reply;
      context_.messenger.call_for_encoded_reply(relay, request_, {timeout}, reply.get_callback());
      ++attempt_count_;
      attempts_.spawn(wait_for_relayed_reply(reply));
    }
  }

  Task<void> wait_for_relayed_reply(Future<Result<Bytes>> relayed_reply) {
    Result<Bytes> reply = co_await relayed_reply;
    // A relay with outdated keys may deny a key that the node accepts.
    if (is_unanswered(reply) || has_error_code(reply, ErrorCode::AccessDenied)) {
      co_return end_failed_attempt();
    }
    result_.get_callback()(std::move(reply));
  }

  void end_failed_attempt() {
    if (--attempt_count_ == 0) result_.get_callback()(tl::unexpected(direct_error_));
  }

  const MonitorContext& context_;
  const ForwardRequest request_;
  const MonotonicTime deadline_;
  Future<Result<Bytes>> result_;
  Error direct_error_;
  bool has_used_relays_ = false;
  // The attempts in flight.
  size_t attempt_count_ = 1;
  TaskScope attempts_;
};

}  // namespace

Task<Result<Bytes>> wait_for_node_answer(const MonitorContext& context, Destination node,
                                         EnclosedMessage message, CallOptions options,
                                         Future<Result<Bytes>> direct_reply) {
  if (options.is_direct) co_return co_await direct_reply;
  NodeCall call(context, *node.server_id.get_node_id(), std::move(message), options.timeout);
  co_return co_await call.start_attempts(
      context.messenger.get_transport().connect(node, options.channel), std::move(direct_reply));
}

}  // namespace reckon
