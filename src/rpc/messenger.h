#pragma once

// Typed calls and notices over a Transport.
//
// A message is an aggregate with `static constexpr MessageType kType`. A request also has
// `using Reply = ...`; a notice has none and gets no answer. Ranges of message types:
//
//   100-199  client to storage node      400-499  admin or client to monitor
//   200-299  storage node to storage node  500-599  monitor to monitor
//   300-399  storage node to monitor     600-699  Paxos
//     1-99   any process to any server

#include <absl/container/flat_hash_map.h>

#include "protocol/link_messages.h"
#include "rpc/call_router.h"
#include "rpc/datagram_sender.h"
#include "rpc/frame_builder.h"
#include "runtime/task.h"
#include "runtime/transport.h"

namespace reckon {

struct CallOptions {
  Duration timeout = 1s;
  Channel channel = Channel::Data;
  // A reply that arrives within this long after `timeout` is still delivered, as a second result.
  Duration late_reply_timeout = 0s;
  // Uses the transport's reverse connection, if there is one, which may save a handshake. The peer
  // must allow_reverse_calls() for the request.
  bool prefers_reverse_connection = false;
  // The call uses no relay, even if the direct link is known to be broken.
  bool is_direct = false;
  // `timeout` restarts while Transport::is_transferring(). Set it for a large request or reply,
  // whose repetition would queue behind the first copy on a slow link.
  bool waits_for_transfer = false;
  // The message may be a datagram while its connection is open. A request may then arrive twice
  // or out of order, and a notice may be lost. The call still fails if the connection does.
  bool allows_datagram = false;
};

// Answers one request, now or later. If it is dropped unused, the caller times out. It must not be
// used after the transport is destroyed.
template <typename Reply>
class Responder {
 public:
  Responder(FrameSender& sender, ConnectionId connection, std::shared_ptr<const AccessKey> peer_key,
            const Frame& request)
      : sender_(&sender),
        connection_(connection),
        peer_key_(std::move(peer_key)),
        type_(request.type),
        call_id_(request.call_id) {}

  void send_reply(const Reply& reply) const {
    sender_->send(connection_, build_frame(FrameKind::Reply, type_, call_id_, reply));
  }

  void send_encoded_reply(Bytes body) const {
    sender_->send(connection_, {FrameKind::Reply, type_, call_id_, std::move(body)});
  }

  void send_result(const Result<Reply>& result) const {
    if (result) return send_reply(*result);
    sender_->send(connection_, {FrameKind::ErrorReply, type_, call_id_, encode(result.error())});
  }

  ConnectionId get_connection() const { return connection_; }
  const AccessKey& get_peer_key() const { return *peer_key_; }
  // If true, get_connection() leads to a relay, and not to the caller.
  bool is_forwarded() const { return type_ == ForwardedRequest::kType; }

 private:
  friend class Messenger;

  FrameSender* sender_;
  ConnectionId connection_;
  std::shared_ptr<const AccessKey> peer_key_;
  MessageType type_;
  uint64_t call_id_;
};

// Returns whether a call failed because its peer was unreachable or silent.
template <typename Reply>
bool is_unanswered(const Result<Reply>& reply) {
  return has_error_code(reply, ErrorCode::Timeout) ||
         has_error_code(reply, ErrorCode::ConnectFailed) ||
         has_error_code(reply, ErrorCode::ConnectionLost);
}

// Not thread-safe. No callback runs inside the call that registers it, or after destruction.
class Messenger final : private TransportHandler {
 public:
  Messenger(Scheduler& scheduler, Transport& transport);
  ~Messenger() override;

  // Calls `on_reply` once with a Result<Request::Reply>: the reply, the peer's error, or
  // Timeout, ConnectFailed, ConnectionLost, AccessDenied or ProtocolError. Never retries.
  // Only `options.late_reply_timeout` can cause a second call. Returns the call's connection.
  template <typename Request, typename Function>
  ConnectionId call(const Destination& destination, const Request& request, CallOptions options,
                    Function on_reply) {
    return call_for_encoded_reply(
        destination, request, options,
        [on_reply = std::move(on_reply)](const Result<Bytes>& body) mutable {
          using Reply = typename Request::Reply;
          on_reply(body ? decode<Reply>(*body) : Result<Reply>(forward_error(body)));
        });
  }

  template <typename Request>
  Future<Result<typename Request::Reply>> call(const Destination& destination,
                                               const Request& request, CallOptions options) {
    Future<Result<typename Request::Reply>> reply;
    call(destination, request, options, reply.get_callback());
    return reply;
  }

  // As call(), but does not decode the reply.
  template <typename Request>
  ConnectionId call_for_encoded_reply(const Destination& destination, const Request& request,
                                      CallOptions options,
                                      Callback<const Result<Bytes>&> on_reply) {
    return start_call(destination,
                      build_frame(FrameKind::Request, Request::kType, ++last_call_id_, request),
                      options, std::move(on_reply));
  }

  template <typename Notice>
  void send_notice(const Destination& destination, const Notice& notice,
                   Channel channel = Channel::Data) {
    send_notice(destination, notice, CallOptions{.channel = channel});
  }

  template <typename Notice>
  void send_notice(const Destination& destination, const Notice& notice,
                   const CallOptions& options) {
    send_notice_frame(destination, build_frame(FrameKind::Notice, Notice::kType, 0, notice),
                      options);
  }

  // Registers `handler(Message, Responder<Message::Reply>)` for a request, or `handler(Message)`
  // for a notice. A peer whose key has none of `allowed_roles` gets AccessDenied.
  template <typename Message, typename Function>
  void register_handler(std::vector<Role> allowed_roles, Function handler) {
    add_route(Message::kType,
              {std::move(allowed_roles), [this, handler = std::move(handler)](
                                             FrameSender& sender, ConnectionId connection,
                                             const PeerKey& peer_key, const Frame& frame) mutable {
                 Result<Message> message = decode<Message>(frame.body, get_decode_limits(peer_key));
                 if (!message) return reject_frame(sender, connection, frame, message.error());
                 if constexpr (requires { typename Message::Reply; }) {
                   handler(std::move(*message),
                           Responder<typename Message::Reply>(sender, connection, peer_key, frame));
                 } else {
                   handler(std::move(*message));
                 }
               }});
  }

  // `inspect` may get a large message before its handler does. See FrameInspector.
  template <typename Message>
  void register_inspector(void (*inspect)(const Message&)) {
    transport_.add_frame_inspector(
        Message::kType, [inspect](const PeerKey& peer_key, const Bytes& body) {
          if (const auto message = decode<Message>(body, get_decode_limits(peer_key)))
            inspect(*message);
        });
  }

  // Makes the registered handler of `Request` also serve outbound connections, whose peer has
  // proved that it has this process's key. The handler must not call Responder::get_peer_key().
  template <typename Request>
  void allow_reverse_calls() {
    routes_.at(Request::kType).allows_reverse_calls = true;
  }

  // Passes `message` to its handler as if `sender_key` had sent it. The reply goes to `responder`.
  void dispatch_enclosed_message(EnclosedMessage message,
                                 const std::shared_ptr<const AccessKey>& sender_key,
                                 const Responder<ForwardedRequest::Reply>& responder);

  // Passes `frame` to its handler, which answers through `sender`. An invalid notice closes
  // `connection`, if the transport has it.
  void dispatch_frame(FrameSender& sender, ConnectionId connection,
                      const std::shared_ptr<const AccessKey>& peer_key, const Frame& frame);

  // `router` may be null.
  void set_router(CallRouter* router) { router_ = router; }
  // `sender` may be null. It must be destroyed before this object.
  void set_datagram_sender(DatagramSender* sender) { datagram_sender_ = sender; }
  // With a router, each call to a storage node, including those in flight, waits this much longer
  // before it is reported to the router or times out.
  void set_timeout_extension(Duration extension) { timeout_extension_ = extension; }
  Duration get_timeout_extension() const { return timeout_extension_; }

  // Replaces the ProtocolError that answers a request without a handler.
  void set_unhandled_error(Error error) { unhandled_error_ = std::move(error); }

  // `listener` learns of every closed connection, inbound or outbound.
  void add_disconnect_listener(Callback<ConnectionId> listener);

  // Returns the number of calls that the closing of `connection` would fail.
  size_t count_pending_calls(ConnectionId connection) const {
    const auto entry = pending_call_counts_.find(connection);
    return entry == pending_call_counts_.end() ? 0 : entry->second;
  }

  Scheduler& get_scheduler() { return scheduler_; }
  Transport& get_transport() { return transport_; }

 private:
  using PeerKey = std::shared_ptr<const AccessKey>;

  struct Route {
    std::vector<Role> allowed_roles;
    Callback<FrameSender&, ConnectionId, const PeerKey&, const Frame&> handler;
    bool allows_reverse_calls = false;
  };

  struct PendingCall {
    ConnectionId connection;
    TimerId timer;
    CallOptions options;
    // The storage node at the other end of `connection`, if the router must learn of a failure.
    std::optional<NodeId> node_id;
    Callback<const Result<Bytes>&> on_reply;
    // The part of `timeout_extension_` that the call has used.
    Duration extension{};
    // The part of the timeout that remains after `timer` fires.
    Duration remaining_time = options.timeout;
  };

  static DecodeLimits get_decode_limits(const PeerKey& peer_key);

  void handle_frame(ConnectionId connection, const PeerKey& peer_key, Frame frame) override;
  void handle_disconnect(ConnectionId connection, const Error& reason) override;
  void handle_reply(ConnectionId connection, Frame frame);

  // Returns the handler of `type`, if `peer_key` may use it.
  Result<Route*> find_route(MessageType type, const PeerKey& peer_key);
  const Destination& route_frame(const Destination& destination, Frame& frame,
                                 const CallOptions& options);
  void report_failure(const PendingCall& call, bool is_blocked, bool is_overdue);
  void add_route(MessageType type, Route route);
  void reject_frame(FrameSender& sender, ConnectionId connection, const Frame& frame,
                    const Error& error);
  ConnectionId start_call(const Destination& destination, Frame request, CallOptions options,
                          Callback<const Result<Bytes>&> on_reply);
  void send_notice_frame(const Destination& destination, Frame notice, const CallOptions& options);
  bool can_send_datagram(const Destination& destination, const Destination& next_hop,
                         const CallOptions& options) const;
  // `request` belongs to a pending call. If it gets no reply, it is repeated on the connection.
  bool try_send_datagram(NodeId node_id, const Frame& request);
  void add_call(uint64_t call_id, PendingCall call, Duration timer_delay);
  PendingCall remove_call(uint64_t call_id);
  void finish_call(uint64_t call_id, const Result<Bytes>& body);
  void handle_timeout(uint64_t call_id);

  Scheduler& scheduler_;
  Transport& transport_;
  CallRouter* router_ = nullptr;
  DatagramSender* datagram_sender_ = nullptr;
  Duration timeout_extension_{};
  uint64_t last_call_id_ = 0;
  std::optional<Error> unhandled_error_;
  absl::flat_hash_map<MessageType, Route> routes_;
  absl::flat_hash_map<uint64_t, PendingCall> pending_calls_;
  // Lets a disconnect skip the scan of `pending_calls_` for connections without calls.
  absl::flat_hash_map<ConnectionId, size_t> pending_call_counts_;
  std::vector<Callback<ConnectionId>> disconnect_listeners_;
};

}  // namespace reckon
