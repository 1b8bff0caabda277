#pragma once

#include <boost/intrusive/list.hpp>

#include "client/operation.h"
#include "protocol/list_messages.h"

namespace reckon {

struct ListTimeouts {
  Duration timeout{};
  // Unless a relay leads to the node, the call fails this long after its first attempt if the node
  // is silent, or if a connection has failed. The caller then asks other members.
  Duration silence_timeout{};
  Duration error_timeout{};
};

// Reads and mutates the stored keys of any pool for one logical client. If a pool is deleted under
// a request that has had no effect, the router resolves the pool's name again.
//
// Each `on_done` runs once, within `options.timeout` and never inside the call, unless the router
// is destroyed first. It must not destroy the router.
class RequestRouter {
 public:
  explicit RequestRouter(ClientContext& context);
  virtual ~RequestRouter();

  // The router fills in the request's header, pool id and request id.
  void read_key(std::string_view pool, ReadRequest request, CallOptions options,
                Callback<Result<ReadResult>> on_done) {
    send_read(pool, std::move(request), options, std::move(on_done));
  }
  void mutate_key(std::string_view pool, Mutation mutation, Duration timeout,
                  Callback<Result<MutationResult>> on_done) {
    send_mutation(pool, {.mutation = std::move(mutation)}, timeout, std::move(on_done));
  }

  Future<Result<ReadResult>> read_key(std::string_view pool, ReadRequest request,
                                      CallOptions options);
  Future<Result<MutationResult>> mutate_key(std::string_view pool, Mutation mutation,
                                            Duration timeout);

  // Every request to a storage node passes one of these. For the last, see list_on_node().
  virtual void send_read(std::string_view pool, ReadRequest request, CallOptions options,
                         Callback<Result<ReadResult>> on_done);
  virtual void send_mutation(std::string_view pool, MutateRequest request, Duration timeout,
                             Callback<Result<MutationResult>> on_done);
  virtual void send_listing(NodeId node, ListRequest request, ListTimeouts timeouts,
                            Callback<Result<ListResult>> on_done);

  // Starts a new `operation`, which owns itself, and tells it of each new map and relay.
  void start_operation(Operation& operation);

  // Runs `task`, starting after this call, and passes its result to `on_done`.
  template <typename T>
  void run_task(Task<T> task, std::type_identity_t<Callback<T>> on_done) {
    tasks_.spawn(await_task(std::move(task), std::move(on_done)));
  }

  ClientSession& get_session() { return *root_.session_; }
  const ClientSession& get_session() const { return *root_.session_; }
  ClientContext& get_context() const { return root_.session_->context; }
  RequestRouter& get_root() const { return root_; }

 protected:
  // For a router that passes its requests to `root`, and uses the session of that.
  explicit RequestRouter(RequestRouter* root) : root_(*root) {}

 private:
  template <typename T>
  Task<void> await_task(Task<T> task, Callback<T> on_done) {
    co_await wait_for_iteration_end(get_context().scheduler);
    on_done(co_await task);
  }

  // Calls `retry(pool, remaining_time, on_done)` once `pool` is in the map, or reports the error.
  template <typename T, typename Function>
  void retry_with_pool(std::string_view pool, Duration timeout, Callback<Result<T>> on_done,
                       Function retry);

  RequestRouter& root_ = *this;
  // Only the root has one.
  std::unique_ptr<ClientSession> session_;
  boost::intrusive::list<Operation, boost::intrusive::constant_time_size<false>> operations_;
  TaskScope tasks_;
};

}  // namespace reckon
