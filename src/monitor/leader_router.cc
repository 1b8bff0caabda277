#include "monitor/leader_router.h"

#include <absl/cleanup/cleanup.h>

#include "monitor/state/suspended_access.h"

namespace reckon {
namespace {

tl::unexpected<Error> make_not_leader_error() {
  return make_error(ErrorCode::NotLeader, "this monitor is not the leader");
}

// Passes the result of `task` to `on_done`, or NotLeader if the task is cancelled.
template <typename Reply>
Task<void> run_request(Task<Result<Reply>> task, Callback<Result<Reply>> on_done) {
  absl::Cleanup report_cancellation = [&] { on_done(make_not_leader_error()); };
  Result<Reply> result = co_await task;
  std::move(report_cancellation).Cancel();
  on_done(std::move(result));
}

}  // namespace

bool LeaderRouter::is_privileged(const AccessKey& key) {
  return key.role == Role::Admin || key.role == Role::Gateway;
}

Result<Address> LeaderRouter::admit_request(const AccessKey& key, bool allows_suspended_key) const {
  // A learner's keys may be from before a rebuild, so their version proves nothing.
  if (is_privileged(key) && !context_.check_recovered()) return make_not_leader_error();
  if (key.role == Role::Admin && !allows_suspended_key) {
    RECKON_RETURN_IF_ERROR(check_key_not_suspended(context_.state.get_cluster_record(), key.name));
  }
  const size_t max_count = context_.options.max_pending_request_count;
  if ((leadership_ ? leadership_->requests : forwarded_requests_).get_task_count() >= max_count) {
    return make_error(ErrorCode::Overloaded, "the leader has {} pending requests", max_count);
  }
  if (key.role == Role::Monitor) return Address();
  return context_.get_remote_leader_address();
}

void LeaderRouter::serve_request(Task<Result<ReplyEncoder>> execution, RouteResponder responder) {
  if (!leadership_) return send_error(responder, make_not_leader_error().value());
  auto send_result = [this, responder = std::move(responder)](Result<ReplyEncoder> encoder) {
    if (!encoder) return send_error(responder, encoder.error());
    context_.replica.wait_for_full_replication(
        [responder, encoder = std::move(*encoder),
         stamp = context_.replica.get_commit_stamp()](bool is_fully_replicated) mutable {
          responder.send_encoded_reply(encoder(stamp, is_fully_replicated));
        });
  };
  leadership_->requests.spawn(
      run_request<ReplyEncoder>(std::move(execution), guard_.bind(std::move(send_result))));
}

void LeaderRouter::send_error(const RouteResponder& responder, const Error& error) const {
  if (error.code != ErrorCode::NotLeader) return responder.send_result(tl::unexpected(error));
  responder.send_reply(LeaderRedirect{context_.get_remote_leader_address()});
}

void LeaderRouter::forward_request(const Address& leader, Task<Result<Bytes>> call,
                                   RouteResponder responder) {
  RECKON_COUNT_EVENT("monitor_request_forwarded");
  if (leader != forwarding_leader_ || !leader_check_timer_.is_running()) check_forwarding_leader();
  forwarded_requests_.spawn(run_request<Bytes>(
      std::move(call), guard_.bind([responder = std::move(responder)](const Result<Bytes>& result) {
        if (result) return responder.send_encoded_reply(*result);
        if (is_unanswered(result) || result.error().code == ErrorCode::NotLeader) {
          return responder.send_reply(LeaderRedirect{});
        }
        responder.send_result(forward_error(result));
      })));
}

void LeaderRouter::check_forwarding_leader() {
  const Address leader = context_.get_remote_leader_address();
  if (std::exchange(forwarding_leader_, leader) != leader) forwarded_requests_.cancel_all();
  leader_check_timer_.start(context_.options.paxos.tick_interval, [this] {
    if (forwarded_requests_.get_task_count() > 0) check_forwarding_leader();
  });
}

void LeaderRouter::route_relay(RelayRequest request,
                               Callback<Result<RelayRequest::Reply>> on_done) {
  if (!leadership_) return on_done(make_not_leader_error());
  leadership_->propagation.record_heartbeats(request);
  leadership_->requests.spawn(run_request<RelayRequest::Reply>(
      leadership_->liveness.handle_request(std::move(request)), guard_.bind(std::move(on_done))));
}

}  // namespace reckon
