#include "rpc/messenger.h"

#include <algorithm>

#include "common/assertion.h"
#include "map/map_types.h"
#include "runtime/role_names.h"

namespace reckon {
namespace {

// The longest lists in a client's request are the pg indexes of a listing, and a few conditions.
constexpr DecodeLimits kClientDecodeLimits{.max_integer_count = kMaxPgCount,
                                           .max_element_count = 64};

// Any other call to a storage node has one check for a stall.
bool is_checked_repeatedly(const CallOptions& options) {
  return options.waits_for_transfer || options.channel == Channel::Relayed;
}

// A client asks a relay only after it has waited for the node itself.
Duration get_check_interval(const CallOptions& options) {
  return CallRouter::kStallCheckDelay / (options.channel == Channel::Relayed ? 2 : 1);
}

Task<void> poll_route(Scheduler& scheduler, std::function<bool()> has_changed,
                      Callback<> on_change) {
  while (true) {
    co_await sleep_for(scheduler, CallRouter::kStallCheckDelay);
    if (has_changed()) co_return on_change();
  }
}

}  // namespace

Messenger::Messenger(Scheduler& scheduler, Transport& transport)
    : scheduler_(scheduler), transport_(transport) {
  transport_.set_handler(this);
}

Messenger::~Messenger() {
  transport_.set_handler(nullptr);
  for (const auto& [call_id, call] : pending_calls_) scheduler_.cancel_timer(call.timer);
}

void Messenger::add_disconnect_listener(Callback<ConnectionId> listener) {
  disconnect_listeners_.push_back(std::move(listener));
}

DecodeLimits Messenger::get_decode_limits(const PeerKey& peer_key) {
  return peer_key && peer_key->role == Role::Client ? kClientDecodeLimits : DecodeLimits{};
}

void Messenger::add_route(MessageType type, Route route) {
  const bool is_new = routes_.emplace(type, std::move(route)).second;
  RECKON_ASSERT(is_new, "message type {} has two handlers", type);
}

const Destination& Messenger::route_frame(const Destination& destination, Frame& frame,
                                          const CallOptions& options) {
  const bool is_routed = router_ && !options.is_direct && destination.server_id.get_node_id();
  return is_routed ? router_->route_frame(destination, frame, options) : destination;
}

ConnectionId Messenger::start_call(const Destination& destination, Frame request,
                                   CallOptions options, Callback<const Result<Bytes>&> on_reply) {
  const Destination& next_hop = route_frame(destination, request, options);
  if (next_hop.server_id != destination.server_id) {
    options.prefers_reverse_connection = false;
    // The connection to a relay stays open when the relay's own link to `destination` breaks. The
    // call therefore fails once the router has left that relay, so that the caller repeats it.
    const auto has_changed = [this, destination, options, relay_id = next_hop.server_id] {
      Frame empty_frame;
      const ServerId hop_id = route_frame(destination, empty_frame, options).server_id;
      // A lossy direct link returns so often that no long transfer would complete.
      if (options.channel == Channel::Bulk && hop_id == destination.server_id) return false;
      return hop_id != relay_id;
    };
    const auto fail_call = [this, call_id = request.call_id] {
      finish_call(call_id, make_error(ErrorCode::ConnectionLost, "the relay is no longer in use"));
    };
    // `on_reply` owns the scope, so polling ends with the call.
    auto scope = std::make_unique<TaskScope>();
    scope->spawn(poll_route(scheduler_, has_changed, fail_call));
    // A relay that lacks the key does not prove that `destination` would refuse it.
    on_reply = [on_reply = std::move(on_reply),
                scope = std::move(scope)](const Result<Bytes>& body) mutable {
      if (!has_error_code(body, ErrorCode::AccessDenied)) return on_reply(body);
      on_reply(make_error(ErrorCode::ConnectFailed, "{}", body.error().message));
    };
  }
  const std::optional<ConnectionId> reverse_connection =
      options.prefers_reverse_connection ? transport_.find_reverse_connection(destination)
                                         : std::nullopt;
  const ConnectionId connection =
      reverse_connection ? *reverse_connection : transport_.connect(next_hop, options.channel);
  const std::optional<NodeId> node_id = router_ ? next_hop.server_id.get_node_id() : std::nullopt;
  add_call(request.call_id, {connection, {}, options, node_id, std::move(on_reply)},
           node_id || is_checked_repeatedly(options)
               ? std::min(options.timeout, get_check_interval(options))
               : options.timeout);
  if (!can_send_datagram(destination, next_hop, options) ||
      !try_send_datagram(*destination.server_id.get_node_id(), request)) {
    transport_.send(connection, std::move(request));
  }
  return connection;
}

void Messenger::send_notice_frame(const Destination& destination, Frame notice,
                                  const CallOptions& options) {
  const Destination& next_hop = route_frame(destination, notice, options);
  if (!can_send_datagram(destination, next_hop, options) ||
      !datagram_sender_->try_send_notice(*destination.server_id.get_node_id(), notice)) {
    transport_.send(transport_.connect(next_hop, options.channel), std::move(notice));
  }
}

bool Messenger::can_send_datagram(const Destination& destination, const Destination& next_hop,
                                  const CallOptions& options) const {
  return options.allows_datagram && datagram_sender_ != nullptr &&
         next_hop.server_id == destination.server_id && destination.server_id.get_node_id() &&
         transport_.is_connected(destination, options.channel);
}

bool Messenger::try_send_datagram(NodeId node_id, const Frame& request) {
  return datagram_sender_->try_send_request(
      node_id, request, [this, request = Frame(request)](const Result<Bytes>& body) mutable {
        const auto call = pending_calls_.find(request.call_id);
        if (call == pending_calls_.end()) return;
        if (!needs_connection(body)) return finish_call(request.call_id, body);
        transport_.send(call->second.connection, std::move(request));
      });
}

void Messenger::add_call(uint64_t call_id, PendingCall call, Duration timer_delay) {
  call.timer = scheduler_.start_timer(timer_delay, [this, call_id] { handle_timeout(call_id); });
  call.remaining_time -= timer_delay;
  ++pending_call_counts_[call.connection];
  pending_calls_.emplace(call_id, std::move(call));
}

void Messenger::report_failure(const PendingCall& call, bool is_blocked, bool is_overdue) {
  if (router_ == nullptr || !call.node_id) return;
  router_->handle_failed_call(
      {*call.node_id, call.connection, is_blocked, is_overdue, call.options.is_direct});
}

Messenger::PendingCall Messenger::remove_call(uint64_t call_id) {
  PendingCall call = std::move(pending_calls_.extract(call_id).mapped());
  scheduler_.cancel_timer(call.timer);
  if (--pending_call_counts_[call.connection] == 0) pending_call_counts_.erase(call.connection);
  return call;
}

void Messenger::finish_call(uint64_t call_id, const Result<Bytes>& body) {
  remove_call(call_id).on_reply(body);
}

void Messenger::handle_timeout(uint64_t call_id) {
  PendingCall call = remove_call(call_id);
  if (call.node_id && call.extension < timeout_extension_) {
    // In steps, because the congestion may end meanwhile.
    const Duration step =
        std::min(timeout_extension_ - call.extension, CallRouter::kStallCheckDelay);
    call.extension += step;
    call.remaining_time += step;
    return add_call(call_id, std::move(call), step);
  }
  if (call.options.waits_for_transfer && transport_.is_transferring(call.connection)) {
    // The transfer may end just before the next check.
    call.remaining_time = call.options.timeout + CallRouter::kStallCheckDelay;
  }
  const Duration remaining_time = call.remaining_time;
  const bool is_stalled = call.node_id && transport_.is_stalled(call.connection);
  if (is_stalled || remaining_time <= 0s) report_failure(call, is_stalled, /*is_overdue=*/true);
  if (remaining_time > 0s) {
    const Duration delay = is_checked_repeatedly(call.options)
                               ? std::min(remaining_time, get_check_interval(call.options))
                               : remaining_time;
    return add_call(call_id, std::move(call), delay);
  }

  call.on_reply(make_error(ErrorCode::Timeout, "no reply before the timeout"));
  const Duration timeout = call.options.late_reply_timeout;
  if (timeout <= 0s) return;
  add_call(call_id,
           {.connection = call.connection,
            .options = {timeout},
            .on_reply =
                [on_reply = std::move(call.on_reply)](const Result<Bytes>& body) mutable {
                  if (body) on_reply(body);
                }},
           timeout);
}

void Messenger::handle_frame(ConnectionId connection, const PeerKey& peer_key, Frame frame) {
  if (frame.kind == FrameKind::Reply || frame.kind == FrameKind::ErrorReply) {
    if (router_ != nullptr) router_->handle_reply(connection);
    return handle_reply(connection, std::move(frame));
  }
  dispatch_frame(transport_, connection, peer_key, frame);
}

void Messenger::dispatch_frame(FrameSender& sender, ConnectionId connection,
                               const PeerKey& peer_key, const Frame& frame) {
  const Result<Route*> route = find_route(frame.type, peer_key);
  if (!route) return reject_frame(sender, connection, frame, route.error());
  (*route)->handler(sender, connection, peer_key, frame);
}

void Messenger::dispatch_enclosed_message(EnclosedMessage message, const PeerKey& sender_key,
                                          const Responder<ForwardedRequest::Reply>& responder) {
  // As a notice, an invalid message would close the connection of the relay.
  const Frame frame{FrameKind::Request, responder.type_, responder.call_id_,
                    std::move(message.body)};
  const Result<Route*> route = find_route(message.type, sender_key);
  if (!route) return responder.send_result(forward_error(route));
  (*route)->handler(*responder.sender_, responder.connection_, sender_key, frame);
}

Result<Messenger::Route*> Messenger::find_route(MessageType type, const PeerKey& peer_key) {
  const auto route = routes_.find(type);
  if (route == routes_.end()) {
    if (unhandled_error_) return tl::unexpected(*unhandled_error_);
    return make_error(ErrorCode::ProtocolError,
                      "this server's release does not support the request (type {})", type);
  }
  const bool is_allowed = peer_key
                              ? std::ranges::count(route->second.allowed_roles, peer_key->role) > 0
                              : route->second.allows_reverse_calls;
  if (is_allowed) return &route->second;
  if (!peer_key) {
    return make_error(ErrorCode::AccessDenied, "a reverse connection cannot carry request type {}",
                      type);
  }
  return make_error(ErrorCode::AccessDenied, "key {:?} has role {}, but needs role {}",
                    peer_key->name, get_role_name(peer_key->role),
                    get_role_name(route->second.allowed_roles.at(0)));
}

void Messenger::handle_reply(ConnectionId connection, Frame frame) {
  const auto call = pending_calls_.find(frame.call_id);
  if (call == pending_calls_.end() || call->second.connection != connection) return;
  if (frame.kind == FrameKind::Reply) return finish_call(frame.call_id, std::move(frame.body));
  const Result<Error> error = decode<Error>(frame.body);
  finish_call(frame.call_id, tl::unexpected(error ? *error : error.error()));
}

void Messenger::reject_frame(FrameSender& sender, ConnectionId connection, const Frame& frame,
                             const Error& error) {
  if (frame.kind != FrameKind::Request) return transport_.close(connection);
  sender.send(connection, {FrameKind::ErrorReply, frame.type, frame.call_id, encode(error)});
}

void Messenger::handle_disconnect(ConnectionId connection, const Error& reason) {
  if (pending_call_counts_.contains(connection)) {
    std::vector<uint64_t> call_ids;
    for (const auto& [call_id, call] : pending_calls_) {
      if (call.connection == connection) call_ids.push_back(call_id);
    }
    // Hash table order differs between runs, and a simulation must replay exactly.
    std::ranges::sort(call_ids);
    for (const uint64_t call_id : call_ids) {
      if (reason.code != ErrorCode::AccessDenied) {
        report_failure(pending_calls_.at(call_id), /*is_blocked=*/true, /*is_overdue=*/false);
      }
      finish_call(call_id, tl::unexpected(reason));
    }
  }
  for (auto& listener : disconnect_listeners_) listener(connection);
}

}  // namespace reckon
