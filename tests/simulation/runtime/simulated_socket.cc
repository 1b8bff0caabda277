#include "simulation/runtime/simulated_socket.h"

#include "simulation/runtime/simulated_machine.h"

namespace reckon {

using Phase = SimulatedEventLoop::Phase;

SimulatedSocket::SimulatedSocket(SimulatedTransport& transport, ConnectionId id)
    : transport_(transport), network_(transport.network_), events_(network_.events_), id_(id) {}

void SimulatedSocket::start_handshake(const Destination& destination, Channel channel) {
  channel_ = channel;
  connection_number_ = ++network_.last_connection_number_;
  peer_address_ = destination.address;
  peer_id_ = destination.server_id;
  run_handshake_step(transport_, HandshakeStep::ClientHello, [this] { start_connection(); });
}

void SimulatedSocket::send_frame(Frame frame) {
  charge_frame_cost(frame);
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
      channel_ != Channel::Relayed && random.draw_bool(options.duplicate_probability)) {
    events_.schedule_event(random.draw_log_uniform_duration(1us, options.max_stall),
                           [socket = shared_from_this(), copy = sent.frame] {
                             if (socket->is_open_) socket->transmit_packet(copy);
                           });
  }
  transmit_packet(std::move(sent.frame));
  if (random.draw_bool(options.reset_probability)) {
    events_.schedule_event(network_.draw_latency() / 2,
                           [socket = shared_from_this()] { socket->close_with_reset(); });
  }
}

void SimulatedSocket::run_handshake_step(SimulatedTransport& transport, HandshakeStep step,
                                         Callback<> on_done) {
  SimulatedEventLoop* const loop = transport.process_.get_event_loop();
  if (loop == nullptr) return on_done();
  const double cost_fraction = step == HandshakeStep::ServerHello ? 1 : 0.5;
  loop->add_event(
      Phase::Handshake,
      [socket = shared_from_this(), loop, cost_fraction, on_done = std::move(on_done)]() mutable {
        if (!socket->is_open_) return;
        loop->charge_cost(
            std::chrono::duration_cast<Duration>(cost_fraction * loop->get_costs().handshake_cost));
        socket->events_.schedule_event(
            loop->get_charged_time(),
            [socket, on_done = std::move(on_done)]() mutable { on_done(); });
      },
      /*is_first=*/step == HandshakeStep::ClientFinished);
}

Phase SimulatedSocket::get_read_phase() const {
  const bool is_replication =
      channel_ == Channel::Data && transport_.key_.role == Role::Node &&
      (peer_transport_->key_.role == Role::Node || peer_transport_->key_.role == Role::Monitor);
  return channel_ == Channel::Control || is_replication ? Phase::HighPriorityRead
                                                        : Phase::NormalRead;
}

void SimulatedSocket::charge_frame_cost(const Frame& frame) {
  if (SimulatedEventLoop* const loop = transport_.process_.get_event_loop()) {
    loop->charge_cost(loop->get_costs().get_frame_cost(frame.body.size()));
  }
}

void SimulatedSocket::receive_packet(std::optional<Frame> frame) {
  if (!frame) return close_with_error(ErrorCode::ConnectionLost, "connection closed by the peer");
  charge_frame_cost(*frame);
  SentFrame sent{find_peer_machine(), &transport_.get_machine(), connection_number_,
                 std::move(*frame)};
  for (const auto& observer : network_.delivery_observers_) observer(sent);
  transport_.receive_frame(*this, std::move(sent.frame));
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
