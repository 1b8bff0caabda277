#include "rpc/messenger.h"

#include <algorithm>

#include "common/assertion.h"

namespace reckon {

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

void Messenger::add_route(MessageType type, Route route) {
  const bool is_new = routes_.emplace(type, std::move(route)).second;
  RECKON_ASSERT(is_new, "message type {} has two handlers", type);
}

void Messenger::start_call(const Destination& destination, Frame request, CallOptions options,
                           Callback<const Result<Bytes>&> on_reply) {
  const std::optional<ConnectionId> reverse_connection =
      options.prefers_reverse_connection ? transport_.find_reverse_connection(destination)
                                         : std::nullopt;
  const ConnectionId connection =
      reverse_connection ? *reverse_connection : transport_.connect(destination, options.channel);
  add_call(request.call_id, connection, options, std::move(on_reply));
  transport_.send(connection, std::move(request));
}

void Messenger::add_call(uint64_t call_id, ConnectionId connection, CallOptions options,
                         Callback<const Result<Bytes>&> on_reply) {
  const TimerId timer =
      scheduler_.start_timer(options.timeout, [this, call_id] { handle_timeout(call_id); });
  pending_calls_.emplace(
      call_id, PendingCall{connection, timer, options.late_reply_timeout, std::move(on_reply)});
  ++pending_call_counts_[connection];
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
  call.on_reply(make_error(ErrorCode::Timeout, "no reply before the timeout"));
  if (call.late_reply_timeout <= 0s) return;
  add_call(call_id, call.connection, {.timeout = call.late_reply_timeout},
           [on_reply = std::move(call.on_reply)](const Result<Bytes>& body) mutable {
             if (body) on_reply(body);
           });
}

void Messenger::handle_frame(ConnectionId connection, const PeerKey& peer_key, Frame frame) {
  if (frame.kind == FrameKind::Reply || frame.kind == FrameKind::ErrorReply) {
    return handle_reply(connection, std::move(frame));
  }
  const auto route = routes_.find(frame.type);
  if (route == routes_.end()) {
    return reject_frame(
        connection, frame,
        {ErrorCode::ProtocolError, fmt::format("unsupported message type {}", frame.type)});
  }
  const bool is_allowed = peer_key
                              ? std::ranges::count(route->second.allowed_roles, peer_key->role) > 0
                              : route->second.allows_reverse_calls;
  if (!is_allowed) {
    return reject_frame(
        connection, frame,
        {ErrorCode::AccessDenied,
         fmt::format("the role of this key does not permit message type {}", frame.type)});
  }
  route->second.handler(connection, peer_key, frame);
}

void Messenger::handle_reply(ConnectionId connection, Frame frame) {
  const auto call = pending_calls_.find(frame.call_id);
  if (call == pending_calls_.end() || call->second.connection != connection) return;
  if (frame.kind == FrameKind::Reply) return finish_call(frame.call_id, std::move(frame.body));
  const Result<Error> error = decode<Error>(frame.body);
  finish_call(frame.call_id, tl::unexpected(error ? *error : error.error()));
}

void Messenger::reject_frame(ConnectionId connection, const Frame& frame, const Error& error) {
  if (frame.kind != FrameKind::Request) return transport_.close(connection);
  transport_.send(connection, {FrameKind::ErrorReply, frame.type, frame.call_id, encode(error)});
}

void Messenger::handle_disconnect(ConnectionId connection, const Error& reason) {
  if (pending_call_counts_.contains(connection)) {
    std::vector<uint64_t> call_ids;
    for (const auto& [call_id, call] : pending_calls_) {
      if (call.connection == connection) call_ids.push_back(call_id);
    }
    // Hash table order differs between runs, and a simulation must replay exactly.
    std::ranges::sort(call_ids);
    for (const uint64_t call_id : call_ids) finish_call(call_id, tl::unexpected(reason));
  }
  for (auto& listener : disconnect_listeners_) listener(connection);
}

}  // namespace reckon
