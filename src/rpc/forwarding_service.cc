#include "rpc/forwarding_service.h"

#include "common/event_counter.h"
#include "protocol/object.h"

namespace reckon {
namespace {

// Independent of the sender's timeout, which could otherwise release a reservation before the
// reply.
constexpr Duration kForwardingTimeout = 5s;
// Counted for each call in addition to its body, which bounds the number of small calls.
constexpr size_t kCallOverheadBytes = 4 * kKiB;

// Above TCP's minimum retransmission timeout, before which no link shows as stalled.
constexpr Duration kStallCheckInterval = 250ms;

Channel choose_next_channel(const ForwardRequest& request, Role sender_role) {
  const bool is_replication = sender_role == Role::Node && (request.channel == Channel::Data ||
                                                            request.channel == Channel::Bulk);
  return is_replication ? request.channel : Channel::Relayed;
}

// A reply cannot be refused, so a client's call reserves an object's maximum size. Servers
// limit their own transfers.
size_t get_cost_bytes(const EnclosedMessage& message, bool is_client_call) {
  const bool reserves_reply = is_client_call && message.type != PingRequest::kType;
  return message.body.size() + (reserves_reply ? kMaxInlineSize : kCallOverheadBytes);
}

}  // namespace

ForwardingService::ForwardingService(Messenger& messenger, std::function<MapPointer()> get_map,
                                     RelayLimiter* limiter)
    : messenger_(messenger), get_map_(std::move(get_map)), limiter_(limiter) {
  const std::vector roles{Role::Client, Role::Node, Role::Monitor, Role::Admin, Role::Gateway};
  messenger.register_handler<PingRequest>(
      roles, [](PingRequest /*request*/, const auto& responder) { responder.send_reply({}); });
  messenger.register_handler<ForwardRequest>(
      roles, std::bind_front(&ForwardingService::forward_message, this));
}

Result<Destination> ForwardingService::find_destination(const ForwardRequest& request) const {
  const MapPointer map = get_map_();
  const NodeInfo* const node = map ? map->find_node(request.node_id) : nullptr;
  if (node == nullptr) {
    return make_error(ErrorCode::ConnectFailed, "the relay has no node {} in its map",
                      request.node_id);
  }
  if (map->get_epoch() > request.epoch && !map->get_liveness(node->id).is_up) {
    return make_error(ErrorCode::Unavailable, "node {} is down at epoch {}", node->id,
                      map->get_epoch());
  }
  if (request.message.body.size() > ForwardRequest::kMaxBodySize) {
    return make_error(ErrorCode::ConnectFailed, "the relay refuses a message of {} bytes",
                      request.message.body.size());
  }
  return Destination{node->id, node->address};
}

void ForwardingService::forward_message(ForwardRequest request,
                                        const Responder<ForwardRequest::Reply>& responder) {
  const Result<Destination> destination = find_destination(request);
  if (!destination) return responder.send_result(forward_error(destination));

  const AccessKey& key = responder.get_peer_key();
  const Channel channel = choose_next_channel(request, key.role);
  if (request.is_notice && channel != Channel::Relayed) {
    RECKON_COUNT_EVENT("rpc_message_forwarded");
    return messenger_.send_notice(
        *destination, ForwardedRequest{key.name, key.secret, std::move(request.message)}, channel);
  }

  const bool is_client_call = channel == Channel::Relayed && key.role != Role::Monitor;
  const Reservation reservation{is_client_call ? &client_budget_ : &node_budget_,
                                get_cost_bytes(request.message, is_client_call),
                                limiter_ != nullptr && is_client_call && key.role != Role::Node};
  if ((reservation.is_limited && !limiter_->can_forward_to(request.node_id)) ||
      !reservation.budget->try_reserve_bytes(key.name, reservation.size_bytes)) {
    RECKON_COUNT_EVENT("rpc_forwarding_refused");
    static const Result<ForwardRequest::Reply> refusal =
        make_error(ErrorCode::ConnectFailed, "the relay is busy, or has no link to the node");
    return responder.send_result(refusal);
  }
  RECKON_COUNT_EVENT("rpc_message_forwarded");
  // A client's call may continue through this process's own relay. That relay is then called by a
  // storage node, so no path has more than two relays.
  const CallOptions options{.timeout = kForwardingTimeout,
                            .channel = channel,
                            .is_direct = key.role == Role::Node,
                            .waits_for_transfer = channel == Channel::Bulk};
  tasks_.spawn(forward_call(*destination, {key.name, key.secret, std::move(request.message)},
                            options, reservation, responder));
}

Task<void> ForwardingService::forward_call(Destination destination, ForwardedRequest request,
                                           CallOptions options, Reservation reservation,
                                           Responder<ForwardRequest::Reply> responder) {
  const Future<Result<Bytes>> future;
  messenger_.call_for_encoded_reply(destination, request, options, future.get_callback());
  TaskScope scope;
  if (reservation.is_limited) {
    limiter_->charge_call(request.message.body.size());
    // Calls to a few silent nodes would otherwise hold the whole budget until their timeout.
    scope.spawn(watch_destination(std::move(destination), [future] {
      future.get_callback()(make_error(ErrorCode::ConnectionLost, "the relay has lost the node"));
    }));
  }
  const Result<Bytes> reply = co_await future;
  reservation.budget->release_bytes(request.key_name, reservation.size_bytes);
  if (reply) {
    if (reservation.is_limited) limiter_->charge_reply(reply->size());
    co_return responder.send_encoded_reply(*reply);
  }
  Error error = reply.error();
  // AccessDenied may concern the key of this relay instead of the sender's.
  if (is_unanswered(reply) || error.code == ErrorCode::AccessDenied) {
    error.code = ErrorCode::ConnectionLost;
  }
  responder.send_result(tl::unexpected(std::move(error)));
}

Task<void> ForwardingService::watch_destination(Destination destination, Callback<> on_failure) {
  const NodeId id = *destination.server_id.get_node_id();
  const bool was_up = get_map_()->get_liveness(id).is_up;
  const ConnectionId connection = messenger_.get_transport().connect(destination, Channel::Relayed);
  do {
    co_await sleep_for(limiter_->get_scheduler(), kStallCheckInterval);
  } while (!limiter_->check_stall(id, connection) &&
           (!was_up || get_map_()->get_liveness(id).is_up));
  on_failure();
}

void accept_forwarded_messages(Messenger& messenger, KeyLookup find_key) {
  messenger.register_handler<ForwardedRequest>(
      {Role::Node, Role::Monitor}, [&messenger, find_key = std::move(find_key)](
                                       ForwardedRequest request, const auto& responder) {
        const std::shared_ptr<const AccessKey> key = find_key(request.key_name);
        if (!key || key->secret != request.key_secret) {
          return responder.send_result(
              make_error(ErrorCode::AccessDenied, "key {:?} is not valid", request.key_name));
        }
        // One request could otherwise pass through any number of relays.
        if (request.message.type == ForwardRequest::kType) {
          return responder.send_result(
              make_error(ErrorCode::ProtocolError, "a ForwardRequest cannot be forwarded"));
        }
        messenger.dispatch_enclosed_message(std::move(request.message), key, responder);
      });
}

}  // namespace reckon
