// The part of LeaderRouter that is instantiated for each request type. Logic that does not depend
// on the type belongs in leader_router.cc, where it is compiled and analyzed once.

#include "monitor/leader_router.h"

namespace reckon {
namespace {

// Has the encoding of LeaderRequest<Request>, and one Responder type for every `Request`.
template <typename Request>
struct RoutedRequest {
  static constexpr MessageType kType = Request::kType;
  using Reply = std::variant<LeaderRedirect>;

  Request body;
};

}  // namespace

template <typename Request, typename Service>
class LeaderRouter::TypedRequest final : public AnyRequest {
 public:
  TypedRequest(RoutedRequest<Request>&& message, Service Leadership::* service)
      : message_(std::move(message)), service_(service) {}

  MessageType get_type() const override { return Request::kType; }

  void set_origin(const std::string& key_name, const std::string& host,
                  uint64_t connection) override {
    if constexpr (ChangeRequest<Request>) message_.body.origin.key_name = key_name;
    if constexpr (std::is_same_v<Request, GetDirectoryRequest>) {
      message_.body.sender_host = host;
      message_.body.sender_connection = message_.body.has_unique_name ? 0 : connection;
    }
  }

  Task<Result<Bytes>> call_leader(Messenger& messenger, Address leader, Duration timeout) override {
    const Future<Result<Bytes>> reply;
    messenger.call_for_encoded_reply(leader, message_, {timeout}, reply.get_callback());
    co_return co_await reply;
  }

  Task<Result<ReplyEncoder>> execute_on(Leadership& leadership) override {
    using Body = typename Request::Reply;
    Result<Body> body = co_await (leadership.*service_).handle_request(std::move(message_.body));
    if (!body) co_return forward_error(body);
    co_return ReplyEncoder(std::bind_front(encode_reply<Body>, std::move(*body)));
  }

 private:
  RoutedRequest<Request> message_;
  Service Leadership::* service_;
};

template <typename Request, typename Service>
void LeaderRouter::add_route(std::vector<Role> roles, Service Leadership::* service) {
  using Message = RoutedRequest<Request>;
  // A follower forwards only what the role of its own caller permits.
  roles.push_back(Role::Monitor);
  context_.messenger.register_handler<Message>(
      std::move(roles), [this, service](Message&& message, const RouteResponder& responder) {
        route_request(std::make_unique<TypedRequest<Request, Service>>(std::move(message), service),
                      responder);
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
  add_route<ReadSlotTablesRequest>({Role::Node}, &Leadership::slots);
  add_route<UpdateSlotTableRequest>({Role::Node}, &Leadership::slots);
  add_route<CheckCommitRequest>({Role::Node}, &Leadership::commits);
  add_route<ReportPoolActivityRequest>({Role::Node}, &Leadership::autoscaler);

  add_route<GetStatusRequest>({Role::Admin}, &Leadership::status);
  add_route<ReadMapRequest>({Role::Admin}, &Leadership::status);
  add_route<ListNodesRequest>({Role::Admin}, &Leadership::status);
  add_route<PreviewStopRequest>({Role::Admin}, &Leadership::status);
  add_route<BeginChangeRequest>({Role::Admin, Role::Gateway}, &Leadership::changes);
  add_route<ListChangesRequest>({Role::Admin}, &Leadership::changes);
  add_route<ChangeNodesRequest>({Role::Admin}, &Leadership::node_admin);
  add_route<SetWeightsRequest>({Role::Admin}, &Leadership::node_admin);
  add_route<ResetPgsRequest>({Role::Admin}, &Leadership::pg_resets);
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
  add_route<RequireClientLevelRequest>({Role::Admin}, &Leadership::feature_levels);
  add_route<ReplaceMonitorRequest>({Role::Admin}, &Leadership::membership);
  add_route<ChangeMonitorsRequest>({Role::Admin}, &Leadership::membership);

  add_route<GetDirectoryRequest>({Role::Admin, Role::Gateway}, &Leadership::gateways);
  add_route<ForgetGatewayRequest>({Role::Admin}, &Leadership::gateways);
  add_route<DeleteBucketRequest>({Role::Admin, Role::Gateway}, &Leadership::pool_deleter);
  add_route<UpdateBucketRequest>({Role::Admin, Role::Gateway}, &Leadership::gateways);
}

}  // namespace reckon
