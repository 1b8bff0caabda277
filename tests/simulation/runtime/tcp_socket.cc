#include "simulation/runtime/tcp_socket.h"

#include "runtime/undecided_key.h"
#include "simulation/runtime/simulated_machine.h"

namespace reckon {
namespace {

constexpr size_t kHelloSize = 300;
constexpr size_t kFinishedSize = 60;
// The frame header and the TLS record's header and tag.
constexpr size_t kFrameOverheadSize = 40;

}  // namespace

void TcpSocket::close_gracefully() {
  if (!is_open_) return;
  if (!is_inbound_) return close_with_reset();
  transmit_packet(std::nullopt);
  endpoint_->close_after_writes();
  close_with_error(ErrorCode::ConnectionLost, "connection closed");
}

void TcpSocket::close_with_reset() {
  if (!is_open_) return;
  if (endpoint_) endpoint_->close_with_reset();
  close_silently();
}

void TcpSocket::close_silently() {
  if (endpoint_) endpoint_->close_silently();
  close_with_error(is_established() ? ErrorCode::ConnectionLost : ErrorCode::ConnectFailed,
                   "connection closed");
}

void TcpSocket::start_connection() {
  if (is_open_) send_syn();
}

void TcpSocket::send_syn() {
  SimulatedMachine* const server = find_peer_machine();
  if (server == nullptr) return fail_handshake(ErrorCode::ConnectFailed, "refused");
  const SimulatedTcpOptions options = network_.options_.tcp.value_or(SimulatedTcpOptions());
  const TcpEndpoint::Path path{channel_ == Channel::Bulk ? network_.options_.bulk_latency : 0s,
                               get_packet_weight(nullptr)};
  attach_endpoint(TcpEndpoint::connect(
      network_, transport_.get_machine(), *server, path,
      [&network = network_, address = peer_address_](TcpEndpoint& endpoint) {
        const SimulatedTransport* const listener = network.find_listener(address);
        if (listener == nullptr || !listener->is_listening()) return endpoint.close_with_reset();
        if (!listener->is_backlog_full()) endpoint.accept_syn();
      }));
  events_.schedule_event(options.connect_timeout, [socket = share_this(this)] {
    if (socket->is_open_ && socket->endpoint_->is_connecting())
      socket->fail_handshake(ErrorCode::ConnectFailed, "timed out");
  });
}

double TcpSocket::get_packet_weight(const Frame* frame) const {
  const std::optional<SimulatedTcpOptions>& options = network_.options_.tcp;
  const Role role = is_inbound_ ? peer_key_->role : transport_.key_.role;
  const bool is_load = !options || (role != Role::Node && role != Role::Monitor) ||
                       channel_ == Channel::Relayed ||
                       (frame != nullptr && options->is_load_frame(*frame));
  return is_load ? 1 : options->background_packet_weight;
}

void TcpSocket::attach_endpoint(std::shared_ptr<TcpEndpoint> endpoint) {
  endpoint_ = std::move(endpoint);
  endpoint_->set_event_callback(
      [weak_socket = std::weak_ptr(share_this(this))](TcpEndpoint::Event event) {
        if (const auto socket = weak_socket.lock(); socket && socket->is_open_)
          socket->handle_event(event);
      });
}

void TcpSocket::handle_event(TcpEndpoint::Event event) {
  if (is_established()) return add_unread_frame(std::nullopt);
  if (event == TcpEndpoint::Event::Connected) return send_client_hello();
  fail_handshake(ErrorCode::ConnectFailed,
                 event == TcpEndpoint::Event::Reset ? "refused" : "timed out");
}

void TcpSocket::send_client_hello() {
  start_handshake_timer();
  const ClientHello hello{
      &transport_, share_this(this), connection_number_, channel_, {peer_id_, peer_address_}};
  endpoint_->write_bytes(
      kHelloSize, 0s, [&peer = endpoint_->get_peer(), hello] { accept_connection(peer, hello); });
}

void TcpSocket::accept_connection(TcpEndpoint& endpoint, const ClientHello& hello) {
  SimulatedTransport* const listener =
      hello.transport->network_.find_listener(hello.destination.address);
  if (listener == nullptr || !listener->is_listening() ||
      &listener->get_machine() != &endpoint.get_machine()) {
    return endpoint.close_with_reset();
  }
  const std::shared_ptr<TcpSocket> socket = listener->create_socket<TcpSocket>();
  socket->is_inbound_ = true;
  socket->connection_number_ = hello.connection_number;
  socket->channel_ = hello.channel;
  socket->peer_ = hello.socket;
  socket->attach_endpoint(endpoint.get_shared_pointer());
  socket->run_local_step(HandshakeStep::ServerHello,
                         [&socket = *socket, hello] { socket.send_server_hello(hello); });
}

template <typename Function>
void TcpSocket::write_to_peer(size_t size_bytes, Function on_received) {
  const SimulatedEventLoop* const loop = transport_.process_.get_event_loop();
  endpoint_->write_bytes(size_bytes, loop != nullptr ? loop->get_charged_time() : 0s,
                         [weak_peer = peer_, on_received = std::move(on_received)]() mutable {
                           if (const auto peer = weak_peer.lock(); peer && peer->is_open_)
                             on_received(*peer);
                         });
}

void TcpSocket::send_server_hello(const ClientHello& hello) {
  const auto refuse_connection = [this](ErrorCode code, std::string_view cause) {
    write_to_peer(kFinishedSize,
                  [code, cause](TcpSocket& peer) { peer.fail_handshake(code, cause); });
    close_gracefully();
  };
  if (!transport_.server_id_.matches_name(hello.destination.server_id.format_name())) {
    return refuse_connection(ErrorCode::ConnectFailed, "the address reaches another server");
  }
  peer_key_ = transport_.authenticate_key(hello.transport->key_, channel_);
  if (!peer_key_ && has_undecided_keys(transport_.key_lookup_)) {
    return transport_.confirm_keys_(
        [socket = share_this(this), refuse_connection](bool is_confirmed) {
          if (!socket->is_open_) return;
          if (is_confirmed)
            return refuse_connection(ErrorCode::AccessDenied, "the key was rejected");
          refuse_connection(ErrorCode::ConnectFailed, "the server cannot verify the key yet");
        });
  }
  if (!peer_key_) return refuse_connection(ErrorCode::AccessDenied, "the key was rejected");
  peer_transport_ = hello.transport;
  write_to_peer(kHelloSize, [&listener = transport_,
                             socket = std::weak_ptr(share_this(this))](TcpSocket& peer) {
    peer.run_local_step(HandshakeStep::ClientFinished,
                        [&peer, &listener, socket] { peer.finish_handshake(listener, socket); });
  });
}

void TcpSocket::finish_handshake(SimulatedTransport& listener, std::weak_ptr<TcpSocket> peer) {
  peer_transport_ = &listener;
  peer_ = std::move(peer);
  endpoint_->write_bytes(kFinishedSize, 0s, [] {});
  for (Frame& frame : std::exchange(unsent_frames_, {})) transmit_packet(std::move(frame));
}

void TcpSocket::run_local_step(HandshakeStep step, Callback<> on_done) {
  if (!is_open_) return;
  if (transport_.process_.is_paused()) {
    return transport_.process_.run_after_pause(
        [socket = share_this(this), step, on_done = std::move(on_done)]() mutable {
          socket->run_local_step(step, std::move(on_done));
        });
  }
  run_handshake_step(transport_, step, [this, on_done = std::move(on_done)]() mutable {
    if (is_open_) on_done();
  });
}

void TcpSocket::start_handshake_timer() {
  events_.schedule_event(
      network_.options_.handshake_timeout, [weak_socket = std::weak_ptr(share_this(this))] {
        if (const auto socket = weak_socket.lock(); socket && !socket->is_established()) {
          socket->fail_handshake(ErrorCode::ConnectFailed, "the handshake timed out");
        }
      });
}

void TcpSocket::fail_handshake(ErrorCode code, std::string_view cause) {
  if (endpoint_) endpoint_->close_with_reset();
  close_with_error(code, fmt::format("cannot connect to {}: {}", peer_address_, cause));
}

void TcpSocket::transmit_packet(std::optional<Frame> frame) {
  if (!is_open_) return;
  if (!is_established()) {
    if (frame) unsent_frames_.push_back(std::move(*frame));
    return;
  }
  if (frame) endpoint_->set_packet_weight(get_packet_weight(&*frame));
  const size_t size_bytes = kFrameOverheadSize + (frame ? frame->body.size() : 0);
  write_to_peer(size_bytes, [frame = std::move(frame)](TcpSocket& peer) mutable {
    peer.add_unread_frame(std::move(frame));
  });
}

void TcpSocket::add_unread_frame(std::optional<Frame> frame) {
  // Only the end of the stream can precede the last step of the handshake.
  if (!is_established()) return fail_handshake(ErrorCode::ConnectFailed, "closed by the peer");
  unread_frames_.push_back(std::move(frame));
  if (unread_frames_.size() > network_.options_.max_unread_frame_count) return close_with_reset();
  if (!std::exchange(is_read_scheduled_, true)) schedule_read();
}

void TcpSocket::schedule_read() {
  SimulatedEventLoop* const loop = transport_.process_.get_event_loop();
  if (loop == nullptr) return read_frames(std::numeric_limits<int64_t>::max());
  loop->add_event(get_read_phase(), [socket = share_this(this), loop] {
    loop->charge_cost(loop->get_costs().read_cost);
    socket->read_frames(kMaxReadSize);
  });
}

void TcpSocket::read_frames(int64_t read_size) {
  while (is_open_ && !unread_frames_.empty()) {
    if (transport_.process_.is_paused()) {
      return transport_.process_.run_after_pause(
          [socket = share_this(this)] { socket->schedule_read(); });
    }
    if (read_size <= 0) return schedule_read();
    std::optional<Frame> frame = std::move(unread_frames_.front());
    unread_frames_.pop_front();
    if (frame) {
      read_size -= static_cast<int64_t>(frame->body.size());
    } else {
      endpoint_->close_with_reset();
    }
    receive_packet(std::move(frame));
  }
  is_read_scheduled_ = false;
}

}  // namespace reckon
