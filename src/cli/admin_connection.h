#pragma once

#include "cli/command.h"
#include "config/client_config.h"
#include "net/tls_transport.h"
#include "protocol/admin_messages.h"
#include "rpc/access_propagation.h"

namespace reckon {

// Blocking calls to the monitors, for admin commands. Not thread-safe.
class AdminConnection {
 public:
  // Reads the configuration file. The first call connects.
  static Result<std::unique_ptr<AdminConnection>> open(const ConnectionArguments& arguments);

  AdminConnection(const ClientConfig& config, Duration timeout);

  const std::vector<Address>& get_monitor_addresses() const { return config_.monitor_addresses; }
  const std::string& get_key_name() const { return config_.key.name; }

  // Fails with Unavailable if no leader answers within the connection's timeout or `max_timeout`.
  template <typename Request>
  Result<typename Request::Reply> call_leader(Request request,
                                              Duration max_timeout = Duration::max()) {
    const LeaderCallOptions options{std::min(timeout_, max_timeout), get_attempt_timeout()};
    return wait_for(leader_.call_leader(std::move(request), options)).map([](auto&& reply) {
      return std::move(reply.body);
    });
  }

  // Sends `request` once to each of `addresses`, concurrently.
  template <typename Request>
  std::vector<Result<typename Request::Reply>> call_monitors(const std::vector<Address>& addresses,
                                                             const Request& request) {
    std::vector<Future<Result<typename Request::Reply>>> futures;
    futures.reserve(addresses.size());
    for (const Address& address : addresses) {
      futures.push_back(messenger_.call(address, request, {get_attempt_timeout()}));
    }
    std::vector<Result<typename Request::Reply>> replies;
    replies.reserve(futures.size());
    for (const auto& future : futures) replies.push_back(wait_for(future));
    return replies;
  }

  // Sends `request` once to each storage node that is up in `map`, concurrently. A node is
  // expected to reply after `reply_delay`.
  template <typename Request>
  std::map<NodeId, Result<typename Request::Reply>> call_up_nodes(const ClusterMap& map,
                                                                  const Request& request,
                                                                  Duration reply_delay = 0s) {
    std::map<NodeId, Future<Result<typename Request::Reply>>> futures;
    for (const NodeInfo& node : map.get_nodes()) {
      if (!map.get_liveness(node.id).is_up) continue;
      futures[node.id] =
          messenger_.call({node.id, node.address}, request, {timeout_ + reply_delay});
    }
    std::map<NodeId, Result<typename Request::Reply>> replies;
    for (const auto& [id, future] : futures) replies.emplace(id, wait_for(future));
    return replies;
  }

  // Returns the leader's map of `epoch`, by default the current one.
  Result<MapPointer> read_map(std::optional<Epoch> epoch = {},
                              Duration max_timeout = Duration::max());

  // Sends later calls to the monitors of `map`, for a command that may outlast the configured ones.
  void follow_monitors(const ClusterMap& map);

  // Waits until every process has the current keys and buckets, and reports those that lack them.
  Result<PropagationReport> wait_for_propagation() {
    return wait_for(reckon::wait_for_propagation(loop_, leader_, {}, timeout_));
  }

 private:
  Duration get_attempt_timeout() const { return std::min<Duration>(timeout_, 1s); }

  template <typename Awaitable, typename T>
  Task<void> store_result(Awaitable awaitable, std::optional<T>& result) {
    result = co_await awaitable;
    loop_.stop();
  }

  // Runs the loop until `awaitable`, a Task or a Future of a Result, completes.
  template <template <typename> typename Awaitable, typename T>
  T wait_for(Awaitable<T> awaitable) {
    std::optional<T> result;
    TaskScope tasks;
    tasks.spawn(store_result(std::move(awaitable), result));
    RECKON_RETURN_IF_ERROR(loop_.run());
    return std::move(*result);
  }

  ClientConfig config_;
  Duration timeout_;
  EventLoop loop_;
  TlsTransport transport_;
  Messenger messenger_;
  LeaderConnection leader_;
};

// Fails with ProtocolError unless `update` is a full map.
Result<MapPointer> decode_full_map(const MapUpdate& update);

}  // namespace reckon
