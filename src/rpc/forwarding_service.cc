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

ForwardingService::ForwardingService(Messenger& messenger, std::function<MapPointer()> get_map)
    : messenger_(messenger), get_map_(std::move(get_map)) {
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

  RECKON_COUNT_EVENT("rpc_message_forwarded");
  const AccessKey& key = responder.get_peer_key();
  const Channel channel = choose_next_channel(request, key.role);
  const ForwardedRequest forwarded{key.name, key.secret, std::move(request.message)};
  if (request.is_notice && channel != Channel::Relayed) {
    return messenger_.send_notice(*destination, forwarded, channel);
  }

  const bool is_client_call = channel == Channel::Relayed && key.role != Role::Monitor;
  RelayBudget& budget = is_client_call ? client_budget_ : node_budget_;
  const size_t cost_bytes = get_cost_bytes(forwarded.message, is_client_call);
  if (!budget.try_reserve_bytes(key.name, cost_bytes)) {
    return responder.send_result(make_error(
        ErrorCode::ConnectFailed, "the relay has too many calls in flight for key {:?}", key.name));
  }
  // A client's call may continue through this process's own relay. That relay is then called by a
  // storage node, so no path has more than two relays.
  const CallOptions options{
      .timeout = kForwardingTimeout, .channel = channel, .is_direct = key.role == Role::Node};
  messenger_.call_for_encoded_reply(
      *destination, forwarded, options,
      [&budget, cost_bytes, responder](const Result<Bytes>& reply) {
        budget.release_bytes(responder.get_peer_key().name, cost_bytes);
        if (reply) return responder.send_encoded_reply(*reply);
        Error error = reply.error();
        // AccessDenied may concern the key of this relay instead of the sender's.
        if (is_unanswered(reply) || error.code == ErrorCode::AccessDenied) {
          error.code = ErrorCode::ConnectionLost;
        }
        responder.send_result(tl::unexpected(std::move(error)));
      });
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
