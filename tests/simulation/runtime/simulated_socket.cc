#include "simulation/runtime/simulated_socket.h"

#include "simulation/runtime/simulated_machine.h"

namespace reckon {

SimulatedSocket::SimulatedSocket(SimulatedTransport& transport, ConnectionId id)
    : transport_(transport), network_(transport.network_), events_(network_.events_), id_(id) {}

void SimulatedSocket::start_handshake(const Destination& destination, Channel channel) {
  channel_ = channel;
  connection_number_ = ++network_.last_connection_number_;
  peer_address_ = destination.address;
  peer_id_ = destination.server_id;
  connect_deadline_ = events_.get_time() + network_.options_.connect_timeout;
  schedule_call(2 * network_.draw_latency(), &SimulatedSocket::attempt_handshake);
}

void SimulatedSocket::send_frame(Frame frame) {
  SentFrame sent{&transport_.get_machine(), find_peer_machine(), connection_number_,
                 std::move(frame)};
  const FrameAction action = network_.inspect_frame(sent);
  if (action == FrameAction::Drop) return;
  if (action == FrameAction::Hold) {
    network_.held_frames_.push_back({std::move(sent), [socket = shared_from_this()](Frame held) {
                                       socket->transmit_packet(std::move(held));
                                     }});
    return;
  }
  SeededRandom& random = events_.get_random();
  const SimulatedNetworkOptions& options = network_.options_;
  if (transport_.is_listening() && peer_transport_ != nullptr && peer_transport_->is_listening() &&
      random.draw_bool(options.duplicate_probability)) {
    events_.schedule_event(random.draw_log_uniform_duration(1us, options.max_stall),
                           [socket = shared_from_this(), copy = sent.frame] {
                             if (socket->is_open_) socket->transmit_packet(copy);
                           });
  }
  transmit_packet(std::move(sent.frame));
  if (random.draw_bool(options.reset_probability)) {
    schedule_call(network_.draw_latency() / 2, &SimulatedSocket::close_with_reset);
  }
}

void SimulatedSocket::close_gracefully() {
  if (!is_open_) return;
  transmit_packet(std::nullopt);
  close_with_error(ErrorCode::ConnectionLost, "connection closed");
}

void SimulatedSocket::close_with_reset() {
  if (!is_open_) return;
  lose_packets();
  close_gracefully();
}

void SimulatedSocket::close_silently() {
  lose_packets();
  close_with_error(ErrorCode::ConnectionLost, "connection aborted");
}

void SimulatedSocket::schedule_call(Duration delay, void (SimulatedSocket::*method)()) {
  events_.schedule_event(delay, std::bind_front(method, shared_from_this()));
}

void SimulatedSocket::attempt_handshake() {
  if (!is_open_) return;
  const auto fail_handshake = [&](ErrorCode code, std::string_view cause) {
    close_with_error(code, fmt::format("cannot connect to {}: {}", peer_address_, cause));
  };
  SimulatedTransport* const listener = network_.find_listener(peer_address_);
  if (listener == nullptr) return fail_handshake(ErrorCode::ConnectFailed, "refused");
  if (!network_.is_reachable(transport_.get_machine(), listener->get_machine()) ||
      !network_.is_reachable(listener->get_machine(), transport_.get_machine()) ||
      listener->process_.is_paused() || transport_.process_.is_paused()) {
    if (events_.get_time() >= connect_deadline_) {
      return fail_handshake(ErrorCode::ConnectFailed, "timed out");
    }
    return schedule_call(network_.options_.retransmit_interval,
                         &SimulatedSocket::attempt_handshake);
  }
  if (!listener->is_listening()) return fail_handshake(ErrorCode::ConnectFailed, "refused");
  if (!listener->server_id_.matches_name(peer_id_.format_name())) {
    return fail_handshake(ErrorCode::ConnectFailed, "the address reaches another server");
  }
  std::shared_ptr<const AccessKey> key = listener->key_lookup_(transport_.key_.name);
  if (!key || key->secret != transport_.key_.secret || !may_open_channel(key->role, channel_)) {
    return fail_handshake(ErrorCode::AccessDenied, "the key was rejected");
  }
  const std::shared_ptr<SimulatedSocket> peer = listener->create_socket();
  peer->connection_number_ = connection_number_;
  peer->channel_ = channel_;
  peer->peer_key_ = std::move(key);
  peer->peer_transport_ = &transport_;
  peer->peer_ = weak_from_this();
  peer_transport_ = listener;
  peer_ = peer;
  schedule_delivery();
}

void SimulatedSocket::transmit_packet(std::optional<Frame> frame) {
  const Duration transfer_time = channel_ == Channel::Bulk ? network_.options_.bulk_latency : 0s;
  packets_.push_back(
      {events_.get_time() + network_.draw_latency() + transfer_time, std::move(frame)});
  schedule_delivery();
}

void SimulatedSocket::schedule_delivery() {
  if (is_delivery_scheduled_ || packets_.empty() || peer_transport_ == nullptr) return;
  is_delivery_scheduled_ = true;
  // Unlike schedule_call(), this closure is small enough to need no allocation.
  events_.schedule_event(packets_.front().arrival_time - events_.get_time(),
                         [socket = shared_from_this()] { socket->deliver_packets(); });
}

void SimulatedSocket::deliver_packets() {
  const std::shared_ptr<SimulatedSocket> peer = peer_.lock();
  const SimulatedMachine& machine = transport_.get_machine();
  const SimulatedMachine& peer_machine = peer_transport_->get_machine();
  while (!packets_.empty() && packets_.front().arrival_time <= events_.get_time()) {
    const bool is_peer_open = peer && peer->is_open_;
    // A closed peer answers with a reset, which needs the reverse link.
    if (!network_.is_reachable(machine, peer_machine) ||
        (!is_peer_open && !network_.is_reachable(peer_machine, machine))) {
      const SimulatedNetworkOptions& options = network_.options_;
      if (events_.get_time() < packets_.front().arrival_time + options.retransmit_timeout) {
        return schedule_call(options.retransmit_interval, &SimulatedSocket::deliver_packets);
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
          [socket = shared_from_this()] { socket->deliver_packets(); });
    } else {
      std::optional<Frame> frame = std::move(packets_.front().frame);
      packets_.pop_front();
      peer->receive_packet(std::move(frame));
    }
  }
  is_delivery_scheduled_ = false;
  schedule_delivery();
}

void SimulatedSocket::receive_packet(std::optional<Frame> frame) {
  if (!frame) return close_with_error(ErrorCode::ConnectionLost, "connection closed by the peer");
  SentFrame sent{find_peer_machine(), &transport_.get_machine(), connection_number_,
                 std::move(*frame)};
  for (const auto& observer : network_.delivery_observers_) observer(sent);
  transport_.receive_frame(*this, std::move(sent.frame));
}

void SimulatedSocket::lose_packets() {
  packets_.resize(events_.get_random().draw_integer(0, packets_.size()));
}

void SimulatedSocket::close_with_error(ErrorCode code, std::string message) {
  if (std::exchange(is_open_, false)) transport_.report_disconnect(id_, {code, std::move(message)});
}

SimulatedMachine* SimulatedSocket::find_peer_machine() const {
  const SimulatedTransport* const peer =
      peer_transport_ != nullptr ? peer_transport_ : network_.find_listener(peer_address_);
  return peer == nullptr ? nullptr : &peer->get_machine();
}

}  // namespace reckon
