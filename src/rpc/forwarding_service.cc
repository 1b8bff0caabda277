#include "rpc/forwarding_service.h"

#include "common/event_counter.h"

namespace reckon {
namespace {

constexpr Duration kMaxTimeout = 10s;
// Counted for each call in addition to its body, which bounds the number of small calls.
constexpr size_t kCallOverheadBytes = 4 * kKiB;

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
  const size_t size_bytes = request.message.body.size();
  if (size_bytes > ForwardRequest::kMaxBodySize || bytes_in_flight_ >= kMaxBytesInFlight) {
    return make_error(ErrorCode::ConnectFailed,
                      "the relay refuses a message of {} bytes with {} bytes in flight", size_bytes,
                      bytes_in_flight_);
  }
  return Destination{node->id, node->address};
}

void ForwardingService::forward_message(ForwardRequest request,
                                        const Responder<ForwardRequest::Reply>& responder) {
  const Result<Destination> destination = find_destination(request);
  if (!destination) return responder.send_result(forward_error(destination));

  RECKON_COUNT_EVENT("rpc_message_forwarded");
  const AccessKey& key = responder.get_peer_key();
  const Channel channel = request.is_bulk ? Channel::Bulk : Channel::Data;
  const ForwardedRequest forwarded{key.name, key.secret, std::move(request.message)};
  if (request.timeout <= 0s) return messenger_.send_notice(*destination, forwarded, channel);

  const size_t cost_bytes = forwarded.message.body.size() + kCallOverheadBytes;
  bytes_in_flight_ += cost_bytes;
  // A client's call may continue through this process's own relay. That relay is then called by a
  // storage node, so no path has more than two relays.
  const CallOptions options{.timeout = std::min(request.timeout, kMaxTimeout),
                            .channel = channel,
                            .is_direct = key.role == Role::Node};
  messenger_.call_for_encoded_reply(
      *destination, forwarded, options, [this, cost_bytes, responder](const Result<Bytes>& reply) {
        bytes_in_flight_ -= cost_bytes;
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
