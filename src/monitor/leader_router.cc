#include "monitor/leader_router.h"

#include <absl/cleanup/cleanup.h>

#include "monitor/state/suspended_access.h"

namespace reckon {
namespace {

// Longer than any caller waits. A change of the leader ends a forwarded request sooner.
constexpr Duration kForwardingTimeout = 30s;

tl::unexpected<Error> make_not_leader_error() {
  return make_error(ErrorCode::NotLeader, "this monitor is not the leader");
}

// Passes the result of `task` to `on_done`, or NotLeader if the task is cancelled.
template <typename Reply, typename Function>
Task<void> run_request(Task<Result<Reply>> task, Function on_done) {
  absl::Cleanup report_cancellation = [&] { on_done(make_not_leader_error()); };
  Result<Reply> result = co_await task;
  std::move(report_cancellation).Cancel();
  on_done(std::move(result));
}

// Keys of these roles can read secrets or change rights.
bool is_privileged(const AccessKey& key) {
  return key.role == Role::Admin || key.role == Role::Gateway;
}

// The leader trusts this monitor's check of the caller's key, but a follower that is catching up
// may have kept that key past its revocation.
template <typename Message>
Task<Result<Bytes>> call_leader(const MonitorContext& context, Address leader, Message message,
                                bool has_privileged_caller) {
  if (has_privileged_caller) {
    RECKON_CO_RETURN_IF_ERROR(co_await check_keys_current(context, leader, kForwardingTimeout));
  }
  const Future<Result<Bytes>> reply;
  context.messenger.call_for_encoded_reply(leader, message, {kForwardingTimeout},
                                           reply.get_callback());
  co_return co_await reply;
}

}  // namespace

template <typename Message>
void LeaderRouter::forward_request(const Address& leader, const Message& message,
                                   Responder<typename Message::Reply> responder) {
  RECKON_COUNT_EVENT("monitor_request_forwarded");
  if (leader != forwarding_leader_ || !leader_check_timer_.is_running()) check_forwarding_leader();
  const bool has_privileged_caller = is_privileged(responder.get_peer_key());
  forwarded_requests_.spawn(
      run_request(call_leader(context_, leader, message, has_privileged_caller),
                  guard_.bind([responder = std::move(responder)](const Result<Bytes>& result) {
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

template <typename Request, typename Service, typename Function>
void LeaderRouter::start_request(Request request, Service Leadership::* service, Function on_done) {
  if (!leadership_) return on_done(make_not_leader_error());
  leadership_->requests.spawn(
      run_request(((*leadership_).*service).handle_request(std::move(request)),
                  guard_.bind(std::move(on_done))));
}

template <typename Request, typename Service>
void LeaderRouter::add_route(std::vector<Role> roles, Service Leadership::* service) {
  using Message = LeaderRequest<Request>;
  using Body = typename Request::Reply;
  const auto send_result = [this](const Responder<typename Message::Reply>& responder,
                                  Result<Body> result) {
    if (result) {
      LeaderReply<Body> reply{context_.replica.get_commit_stamp(), std::move(*result)};
      context_.replica.wait_for_full_replication(
          [responder, reply = std::move(reply)](bool is_fully_replicated) mutable {
            reply.is_fully_replicated = is_fully_replicated;
            responder.send_reply(std::move(reply));
          });
    } else if (result.error().code == ErrorCode::NotLeader) {
      responder.send_reply(LeaderRedirect{context_.get_remote_leader_address()});
    } else {
      responder.send_result(forward_error(result));
    }
  };
  // A follower forwards only what the role of its own caller permits.
  roles.push_back(Role::Monitor);
  context_.messenger.register_handler<Message>(
      std::move(roles), [=, this](Message message, Responder<typename Message::Reply> responder) {
        const AccessKey& key = responder.get_peer_key();
        // A learner's keys may be from before a rebuild, so their version proves nothing.
        if (is_privileged(key) && !context_.check_recovered()) {
          return responder.send_reply(LeaderRedirect{context_.get_remote_leader_address()});
        }
        if constexpr (!std::is_same_v<Request, GetStatusRequest>) {
          const Result<void> is_active =
              check_key_not_suspended(context_.state.get_cluster_record(), key.name);
          if (!is_active && key.role == Role::Admin) {
            return responder.send_result(forward_error(is_active));
          }
        }
        if constexpr (ChangeRequest<Request>) {
          if (key.role != Role::Monitor) message.body.origin.key_name = key.name;
        }
        const size_t max_count = context_.options.max_pending_request_count;
        if ((leadership_ ? leadership_->requests : forwarded_requests_).get_task_count() >=
            max_count) {
          return responder.send_result(
              make_error(ErrorCode::Overloaded, "the leader has {} pending requests", max_count));
        }
        if (const Address leader = context_.get_remote_leader_address();
            !leader.empty() && key.role != Role::Monitor) {
          return forward_request(leader, message, std::move(responder));
        }
        start_request(std::move(message.body), service,
                      std::bind_front(send_result, std::move(responder)));
      });
}

LeaderRouter::LeaderRouter(const MonitorContext& context) : context_(context) {
  serve_key_version(context);
  add_route<RegisterNodeRequest>({Role::Node}, &Leadership::registration);
  add_route<RegisterMonitorRequest>({}, &Leadership::registration);
  add_route<StopNodeRequest>({Role::Node}, &Leadership::registration);
  add_route<ReadPgRecordRequest>({Role::Node}, &Leadership::pg_records);
  add_route<ActivatePgRequest>({Role::Node}, &Leadership::pg_records);
  add_route<UpdateHolderRequest>({Role::Node}, &Leadership::pg_records);

  add_route<GetStatusRequest>({Role::Admin}, &Leadership::status);
  add_route<ReadMapRequest>({Role::Admin}, &Leadership::status);
  add_route<ListNodesRequest>({Role::Admin}, &Leadership::status);
  add_route<PreviewStopRequest>({Role::Admin}, &Leadership::status);
  add_route<BeginChangeRequest>({Role::Admin, Role::Gateway}, &Leadership::changes);
  add_route<ListChangesRequest>({Role::Admin}, &Leadership::changes);
  add_route<ChangeNodesRequest>({Role::Admin}, &Leadership::node_admin);
  add_route<SetWeightsRequest>({Role::Admin}, &Leadership::node_admin);
  add_route<CreatePoolRequest>({Role::Admin, Role::Gateway}, &Leadership::pool_admin);
  add_route<UpdatePoolRequest>({Role::Admin}, &Leadership::pool_admin);
  add_route<DeletePoolRequest>({Role::Admin}, &Leadership::pool_deleter);
  add_route<UpdateSettingsRequest>({Role::Admin}, &Leadership::cluster_admin);
  add_route<CreateKeyRequest>({Role::Admin}, &Leadership::cluster_admin);
  add_route<UpdateKeyRequest>({Role::Admin}, &Leadership::cluster_admin);
  add_route<ListKeysRequest>({Role::Admin}, &Leadership::cluster_admin);
  add_route<RevokeKeyRequest>({Role::Admin}, &Leadership::cluster_admin);
  add_route<ListSuspendedAccessRequest>({Role::Admin}, &Leadership::cluster_admin);
  add_route<ResolveSuspendedAccessRequest>({Role::Admin}, &Leadership::cluster_admin);
  add_route<CheckPropagationRequest>({Role::Admin, Role::Gateway}, &Leadership::propagation);
  add_route<FinalizeUpgradeRequest>({Role::Admin}, &Leadership::feature_levels);
  add_route<ReplaceMonitorRequest>({Role::Admin}, &Leadership::membership);
  add_route<ChangeMonitorsRequest>({Role::Admin}, &Leadership::membership);

  add_route<GetDirectoryRequest>({Role::Admin, Role::Gateway}, &Leadership::gateways);
  add_route<DeleteBucketRequest>({Role::Admin, Role::Gateway}, &Leadership::pool_deleter);
  add_route<UpdateBucketRequest>({Role::Admin, Role::Gateway}, &Leadership::gateways);
}

void LeaderRouter::route_relay(RelayRequest request,
                               Callback<Result<RelayRequest::Reply>> on_done) {
  if (leadership_) leadership_->propagation.record_heartbeats(request);
  start_request(std::move(request), &Leadership::liveness, std::move(on_done));
}

}  // namespace reckon
