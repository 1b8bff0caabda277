#pragma once

#include "client/request_router.h"
#include "rpc/fair_scheduler.h"

namespace reckon::gateway {

// For the FairScheduler of each thread.
const FairSchedulerOptions& get_scheduler_options();

// Sends the requests of one user through the client of a gateway's thread. Each names the user, so
// that storage nodes charge it to the user's share. While users compete, each also waits in the
// thread's FairScheduler, which keeps the queues of the shared window and connections short.
class UserRouter final : public RequestRouter {
 public:
  UserRouter(RequestRouter& shared_router, FairScheduler& scheduler, std::string user_name)
      : RequestRouter(&shared_router), scheduler_(scheduler), user_name_(std::move(user_name)) {}

  const std::string& get_user_name() const { return user_name_; }

  void send_read(std::string_view pool, ReadRequest request, CallOptions options,
                 Callback<Result<ReadResult>> on_done) override;
  void send_mutation(std::string_view pool, MutateRequest request, Duration timeout,
                     Callback<Result<MutationResult>> on_done) override;
  void send_listing(NodeId node, ListRequest request, ListTimeouts timeouts,
                    Callback<Result<ListResult>> on_done) override;

 private:
  // Calls `send(remaining_time, on_done)` when it is this user's turn in `queue`.
  template <typename T, typename Function>
  void schedule_request(RequestScheduler& queue, uint64_t size_bytes, Duration timeout,
                        Callback<Result<T>> on_done, Function send);

  FairScheduler& scheduler_;
  const std::string user_name_;
};

}  // namespace reckon::gateway
