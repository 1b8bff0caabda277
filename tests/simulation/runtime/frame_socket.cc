#include "simulation/runtime/frame_socket.h"

#include "runtime/undecided_key.h"
#include "simulation/runtime/simulated_machine.h"

namespace reckon {

void FrameSocket::start_connection() {
  connect_deadline_ = events_.get_time() + network_.options_.connect_timeout;
  schedule_call(2 * network_.draw_latency(), &FrameSocket::attempt_handshake);
}

void FrameSocket::close_gracefully() {
  if (!is_open_) return;
  transmit_packet(std::nullopt);
  close_with_error(ErrorCode::ConnectionLost, "connection closed");
}

void FrameSocket::close_with_reset() {
  if (!is_open_) return;
  lose_packets();
  close_gracefully();
}

void FrameSocket::close_silently() {
  lose_packets();
  close_with_error(ErrorCode::ConnectionLost, "connection aborted");
}

void FrameSocket::schedule_call(Duration delay, void (FrameSocket::*method)()) {
  events_.schedule_event(delay, std::bind_front(method, share_this(this)));
}

void FrameSocket::attempt_handshake() {
  if (!is_open_) return;
  const auto fail_handshake = [this](ErrorCode code, std::string_view cause) {
    close_with_error(code, fmt::format("cannot connect to {}: {}", peer_address_, cause));
  };
  SimulatedTransport* const listener = network_.find_listener(peer_address_);
  if (listener == nullptr) return fail_handshake(ErrorCode::ConnectFailed, "refused");
  const SimulatedEventLoop* const listener_loop = listener->process_.get_event_loop();
  is_backlog_full_ = !has_started_key_exchange_ && listener->is_backlog_full();
  if (is_backlog_full_ || !has_round_trip(listener->get_machine()) ||
      listener->process_.is_paused() || transport_.process_.is_paused()) {
    if (events_.get_time() >= connect_deadline_) {
      return fail_handshake(ErrorCode::ConnectFailed, "timed out");
    }
    return schedule_call(network_.options_.retransmit_interval, &FrameSocket::attempt_handshake);
  }
  if (!listener->is_listening()) return fail_handshake(ErrorCode::ConnectFailed, "refused");
  if (!listener->server_id_.matches_name(peer_id_.format_name())) {
    return fail_handshake(ErrorCode::ConnectFailed, "the address reaches another server");
  }
  if ((listener_loop != nullptr || transport_.process_.get_event_loop() != nullptr) &&
      !std::exchange(has_started_key_exchange_, true)) {
    return exchange_keys(*listener);
  }
  std::shared_ptr<const AccessKey> key = listener->authenticate_key(transport_.key_, channel_);
  if (!key && has_undecided_keys(listener->key_lookup_)) {
    // The listener's process may end during the wait.
    schedule_call(network_.options_.handshake_timeout, &FrameSocket::handle_handshake_timeout);
    return listener->confirm_keys_([socket = share_this(this), fail_handshake](bool is_confirmed) {
      if (!socket->is_open_) return;
      if (is_confirmed) return fail_handshake(ErrorCode::AccessDenied, "the key was rejected");
      fail_handshake(ErrorCode::ConnectFailed, "the server cannot verify the key yet");
    });
  }
  if (!key) return fail_handshake(ErrorCode::AccessDenied, "the key was rejected");
  const std::shared_ptr<FrameSocket> peer = listener->create_socket<FrameSocket>();
  peer->connection_number_ = connection_number_;
  peer->channel_ = channel_;
  peer->peer_key_ = std::move(key);
  peer->peer_transport_ = &transport_;
  peer->peer_ = share_this(this);
  peer_transport_ = listener;
  peer_ = peer;
  schedule_delivery();
}

void FrameSocket::exchange_keys(SimulatedTransport& listener) {
  schedule_call(network_.options_.handshake_timeout, &FrameSocket::handle_handshake_timeout);
  run_handshake_step(listener, HandshakeStep::ServerHello, [this] {
    run_handshake_step(transport_, HandshakeStep::ClientFinished, [this] { attempt_handshake(); });
  });
}

void FrameSocket::handle_handshake_timeout() {
  if (peer_transport_ != nullptr) return;
  close_with_error(ErrorCode::ConnectFailed, "the handshake timed out");
}

void FrameSocket::transmit_packet(std::optional<Frame> frame) {
  Duration delay = network_.draw_latency();
  if (channel_ == Channel::Bulk) delay += network_.options_.bulk_latency;
  if (const auto* loop = transport_.process_.get_event_loop()) delay += loop->get_charged_time();
  packets_.push_back({events_.get_time() + delay, std::move(frame)});
  schedule_delivery();
}

void FrameSocket::schedule_delivery() {
  if (is_delivery_scheduled_ || packets_.empty() || peer_transport_ == nullptr) return;
  is_delivery_scheduled_ = true;
  // Unlike schedule_call(), this closure is small enough to need no allocation.
  events_.schedule_event(packets_.front().arrival_time - events_.get_time(),
                         [socket = share_this(this)] { socket->deliver_packets(); });
}

void FrameSocket::schedule_read(SimulatedEventLoop& peer_loop) {
  if (packets_.size() > network_.options_.max_unread_frame_count) close_with_reset();
  peer_loop.add_event(get_read_phase(), [socket = share_this(this), &peer_loop] {
    peer_loop.charge_cost(peer_loop.get_costs().read_cost);
    socket->deliver_bytes(kMaxReadSize);
  });
}

void FrameSocket::deliver_bytes(int64_t read_size) {
  const std::shared_ptr<FrameSocket> peer = peer_.lock();
  const SimulatedMachine& machine = transport_.get_machine();
  const SimulatedMachine& peer_machine = peer_transport_->get_machine();
  while (!packets_.empty() && packets_.front().arrival_time <= events_.get_time()) {
    const bool is_peer_open = peer && peer->is_open_;
    // A closed peer answers with a reset, which needs the reverse link.
    is_unacknowledged_ = !network_.is_reachable(peer_machine, machine);
    if (!network_.is_reachable(machine, peer_machine) || is_port_blocked(peer_machine) ||
        (!is_peer_open && is_unacknowledged_)) {
      const SimulatedNetworkOptions& options = network_.options_;
      if (events_.get_time() < packets_.front().arrival_time + options.retransmit_timeout) {
        return schedule_call(options.retransmit_interval, &FrameSocket::deliver_packets);
      }
      packets_.clear();
      close_with_error(ErrorCode::ConnectionLost, "connection timed out");
    } else if (!is_peer_open) {
      packets_.clear();
      // A peer that closed in an orderly way delivers its frames in flight first.
      if (!peer || peer->packets_.empty()) {
        close_with_error(ErrorCode::ConnectionLost, "connection reset by the peer");
      }
    } else if (peer_transport_->process_.is_paused()) {
      return peer_transport_->process_.run_after_pause(
          [socket = share_this(this)] { socket->deliver_packets(); });
    } else if (peer_transport_->process_.get_event_loop() != nullptr && read_size <= 0) {
      return schedule_read(*peer_transport_->process_.get_event_loop());
    } else {
      std::optional<Frame> frame = std::move(packets_.front().frame);
      packets_.pop_front();
      if (frame) read_size -= static_cast<int64_t>(frame->body.size());
      peer->receive_packet(std::move(frame));
    }
  }
  is_delivery_scheduled_ = false;
  schedule_delivery();
}

bool FrameSocket::is_stalled() const {
  if (is_backlog_full_) return true;
  const SimulatedMachine* const peer = find_peer_machine();
  return peer != nullptr && !has_round_trip(*peer) &&
         (!is_established() || is_unacknowledged_ ||
          (!packets_.empty() && packets_.front().arrival_time < events_.get_time()));
}

bool FrameSocket::is_port_blocked(const SimulatedMachine& peer) const {
  const SimulatedMachine* const machine = &transport_.get_machine();
  return peer_key_ ? network_.is_port_blocked(peer, *machine)
                   : network_.is_port_blocked(*machine, peer);
}

bool FrameSocket::has_round_trip(const SimulatedMachine& peer) const {
  return network_.is_reachable(transport_.get_machine(), peer) &&
         network_.is_reachable(peer, transport_.get_machine()) && !is_port_blocked(peer);
}

void FrameSocket::lose_packets() {
  packets_.resize(events_.get_random().draw_integer(0, packets_.size()));
}

}  // namespace reckon
