// The part of LeaderRouter that is instantiated for each request type. Logic that does not depend
// on the type belongs in leader_router.cc, where it is compiled and analyzed once.

#include "monitor/leader_router.h"

namespace reckon {
namespace {

// Longer than any caller waits. A change of the leader ends a forwarded request sooner.
constexpr Duration kForwardingTimeout = 30s;

// Has the encoding of LeaderRequest<Request>, and one Responder type for every `Request`.
template <typename Request>
struct RoutedRequest {
  static constexpr MessageType kType = Request::kType;
  using Reply = std::variant<LeaderRedirect>;

  Request body;
};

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

template <typename Request, typename Service>
Task<Result<LeaderRouter::ReplyEncoder>> LeaderRouter::execute_request(
    Request request, Service Leadership::* service) {
  Result<typename Request::Reply> body =
      co_await ((*leadership_).*service).handle_request(std::move(request));
  if (!body) co_return forward_error(body);
  co_return ReplyEncoder(std::bind_front(encode_reply<typename Request::Reply>, std::move(*body)));
}

template <typename Request, typename Service>
void LeaderRouter::add_route(std::vector<Role> roles, Service Leadership::* service) {
  using Message = RoutedRequest<Request>;
  // A follower forwards only what the role of its own caller permits.
  roles.push_back(Role::Monitor);
  context_.messenger.register_handler<Message>(
      std::move(roles), [this, service](Message message, RouteResponder responder) {
        const AccessKey& key = responder.get_peer_key();
        const Result<Address> leader =
            admit_request(key, std::is_same_v<Request, GetStatusRequest>);
        if (!leader) return send_error(responder, leader.error());
        if constexpr (ChangeRequest<Request>) {
          if (key.role != Role::Monitor) message.body.origin.key_name = key.name;
        }
        if (!leader->empty()) {
          auto call = call_leader(context_, *leader, std::move(message), is_privileged(key));
          return forward_request(*leader, std::move(call), std::move(responder));
        }
        serve_request(execute_request(std::move(message.body), service), std::move(responder));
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

}  // namespace reckon
