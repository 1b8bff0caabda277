#include "monitor/leader_router.h"

#include <absl/cleanup/cleanup.h>

#include "monitor/state/suspended_access.h"
#include "protocol/rebuild.h"

namespace reckon {
namespace {

// Longer than any caller waits. A change of the leader ends a forwarded request sooner.
constexpr Duration kForwardingTimeout = 30s;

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

// Keys of these roles can read secrets or change rights.
bool is_privileged(const AccessKey& key) {
  return key.role == Role::Admin || key.role == Role::Gateway;
}

// The nodes ignore such a leader, so none of its changes would take effect.
Result<void> check_no_later_rebuild(const MonitorContext& context, const RelayRequest& request) {
  const uint64_t rebuild_number = get_rebuild_number(context.state.get_map()->get_epoch());
  for (const auto& [id, heartbeat] : request.heartbeats) {
    if (get_rebuild_number(heartbeat.applied_epoch) <= rebuild_number) continue;
    return make_error(ErrorCode::Unsafe,
                      "storage node {} has epoch {}, so the directory of monitor {} is from before "
                      "the last `reckon monitor recover`; start the monitors on their current "
                      "directories, or run that command again",
                      id, heartbeat.applied_epoch, context.options.id);
  }
  return {};
}

}  // namespace

void LeaderRouter::route_request(std::unique_ptr<AnyRequest> request,
                                 const RouteResponder& responder) {
  const AccessKey& key = responder.get_peer_key();
  // A learner's keys may be from before a rebuild, so their version proves nothing.
  if (is_privileged(key) && !context_.check_recovered()) return send_redirect(responder);
  if (request->get_type() != GetStatusRequest::kType) {
    const Result<void> is_active =
        check_key_not_suspended(context_.state.get_cluster_record(), key.name);
    if (!is_active && key.role == Role::Admin) {
      return responder.send_result(forward_error(is_active));
    }
  }
  if (key.role != Role::Monitor) {
    request->set_origin(
        key.name, context_.messenger.get_transport().get_peer_host(responder.get_connection()),
        connection_offset_ + responder.get_connection().value);
  }
  const size_t max_count = context_.options.max_pending_request_count;
  if ((leadership_ ? leadership_->requests : forwarded_requests_).get_task_count() >= max_count) {
    return responder.send_result(
        make_error(ErrorCode::Overloaded, "the leader has {} pending requests", max_count));
  }
  if (const Address leader = context_.get_remote_leader_address();
      !leader.empty() && key.role != Role::Monitor) {
    return forward_request(leader, std::move(request), responder);
  }
  serve_request(std::move(request), responder);
}

void LeaderRouter::send_redirect(const RouteResponder& responder) const {
  responder.send_reply(LeaderRedirect{context_.get_remote_leader_address()});
}

void LeaderRouter::serve_request(std::unique_ptr<AnyRequest> request,
                                 const RouteResponder& responder) {
  if (!leadership_) return send_redirect(responder);
  auto send_result = [this, responder](Result<ReplyEncoder> encoder) {
    if (has_error_code(encoder, ErrorCode::NotLeader)) return send_redirect(responder);
    if (!encoder) return responder.send_result(forward_error(encoder));
    context_.replica.wait_for_full_replication(
        [responder, encoder = std::move(*encoder),
         stamp = context_.replica.get_commit_stamp()](bool is_fully_replicated) mutable {
          responder.send_encoded_reply(encoder(stamp, is_fully_replicated));
        });
  };
  leadership_->requests.spawn(run_request<ReplyEncoder>(execute_request(std::move(request)),
                                                        guard_.bind(std::move(send_result))));
}

Task<Result<LeaderRouter::ReplyEncoder>> LeaderRouter::execute_request(
    std::unique_ptr<AnyRequest> request) {
  co_return co_await request->execute_on(*leadership_);
}

void LeaderRouter::forward_request(const Address& leader, std::unique_ptr<AnyRequest> request,
                                   const RouteResponder& responder) {
  RECKON_COUNT_EVENT("monitor_request_forwarded");
  if (leader != forwarding_leader_ || !leader_check_timer_.is_running()) check_forwarding_leader();
  forwarded_requests_.spawn(run_request<Bytes>(
      call_leader(leader, std::move(request), is_privileged(responder.get_peer_key())),
      guard_.bind([responder](const Result<Bytes>& result) {
        if (result) return responder.send_encoded_reply(*result);
        if (is_unanswered(result) || result.error().code == ErrorCode::NotLeader) {
          return responder.send_reply(LeaderRedirect{});
        }
        responder.send_result(forward_error(result));
      })));
}

// The leader trusts this monitor's check of the caller's key, but a follower that is catching up
// may have kept that key past its revocation.
Task<Result<Bytes>> LeaderRouter::call_leader(Address leader, std::unique_ptr<AnyRequest> request,
                                              bool has_privileged_caller) {
  if (has_privileged_caller) {
    RECKON_CO_RETURN_IF_ERROR(co_await check_keys_current(context_, leader, kForwardingTimeout));
  }
  co_return co_await request->call_leader(context_.messenger, leader, kForwardingTimeout);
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
  if (const Result<void> checked = check_no_later_rebuild(context_, request); !checked) {
    on_done(make_not_leader_error());
    return context_.scheduler.stop_with_error(checked.error());
  }
  leadership_->propagation.record_heartbeats(request);
  leadership_->requests.spawn(run_request<RelayRequest::Reply>(
      leadership_->liveness.handle_request(std::move(request)), guard_.bind(std::move(on_done))));
}

}  // namespace reckon
