#include "simulation/runtime/simulated_socket.h"

#include "simulation/runtime/simulated_machine.h"

namespace reckon {
namespace {

constexpr int64_t kMaxReadSize = 128 * kKiB;

using Phase = SimulatedEventLoop::Phase;

}  // namespace

SimulatedSocket::SimulatedSocket(SimulatedTransport& transport, ConnectionId id)
    : transport_(transport), network_(transport.network_), events_(network_.events_), id_(id) {}

void SimulatedSocket::start_handshake(const Destination& destination, Channel channel) {
  channel_ = channel;
  connection_number_ = ++network_.last_connection_number_;
  peer_address_ = destination.address;
  peer_id_ = destination.server_id;
  run_handshake_step(transport_, 0.5, [this] {
    connect_deadline_ = events_.get_time() + network_.options_.connect_timeout;
    schedule_call(2 * network_.draw_latency(), &SimulatedSocket::attempt_handshake);
  });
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
  const SimulatedEventLoop* const listener_loop = listener->process_.get_event_loop();
  is_backlog_full_ =
      !has_started_key_exchange_ && listener_loop != nullptr &&
      listener_loop->get_event_count(Phase::Handshake) >= network_.options_.listen_backlog;
  if (is_backlog_full_ || !has_round_trip(listener->get_machine()) ||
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
  if ((listener_loop != nullptr || transport_.process_.get_event_loop() != nullptr) &&
      !std::exchange(has_started_key_exchange_, true)) {
    return exchange_keys(*listener);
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

void SimulatedSocket::exchange_keys(SimulatedTransport& listener) {
  schedule_call(network_.options_.handshake_timeout, &SimulatedSocket::handle_handshake_timeout);
  run_handshake_step(listener, 1, [this] {
    run_handshake_step(transport_, 0.5, [this] { attempt_handshake(); });
  });
}

void SimulatedSocket::run_handshake_step(SimulatedTransport& transport, double cost_fraction,
                                         Callback<> on_done) {
  SimulatedEventLoop* const loop = transport.process_.get_event_loop();
  if (loop == nullptr) return on_done();
  const bool is_last_step = has_started_key_exchange_ && &transport == &transport_;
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
      is_last_step);
}

void SimulatedSocket::handle_handshake_timeout() {
  if (peer_transport_ != nullptr) return;
  close_with_error(ErrorCode::ConnectFailed, "the handshake timed out");
}

bool SimulatedSocket::is_high_priority() const {
  return channel_ == Channel::Control ||
         (channel_ == Channel::Data && transport_.key_.role == Role::Node &&
          peer_transport_->key_.role == Role::Node);
}

void SimulatedSocket::charge_frame_cost(const Frame& frame) {
  if (SimulatedEventLoop* const loop = transport_.process_.get_event_loop()) {
    const SimulatedCpuOptions& costs = loop->get_costs();
    loop->charge_cost(costs.frame_cost + costs.kibibyte_cost * frame.body.size() / kKiB);
  }
}

void SimulatedSocket::transmit_packet(std::optional<Frame> frame) {
  Duration delay = network_.draw_latency();
  if (channel_ == Channel::Bulk) delay += network_.options_.bulk_latency;
  if (const auto* loop = transport_.process_.get_event_loop()) delay += loop->get_charged_time();
  packets_.push_back({events_.get_time() + delay, std::move(frame)});
  schedule_delivery();
}

void SimulatedSocket::schedule_delivery() {
  if (is_delivery_scheduled_ || packets_.empty() || peer_transport_ == nullptr) return;
  is_delivery_scheduled_ = true;
  // Unlike schedule_call(), this closure is small enough to need no allocation.
  events_.schedule_event(packets_.front().arrival_time - events_.get_time(),
                         [socket = shared_from_this()] { socket->deliver_packets(); });
}

void SimulatedSocket::schedule_read(SimulatedEventLoop& peer_loop) {
  if (packets_.size() > network_.options_.max_unread_frame_count) close_with_reset();
  peer_loop.add_event(is_high_priority() ? Phase::HighPriorityRead : Phase::NormalRead,
                      [socket = shared_from_this(), &peer_loop] {
                        peer_loop.charge_cost(peer_loop.get_costs().read_cost);
                        socket->deliver_bytes(kMaxReadSize);
                      });
}

void SimulatedSocket::deliver_bytes(int64_t read_size) {
  const std::shared_ptr<SimulatedSocket> peer = peer_.lock();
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

void SimulatedSocket::receive_packet(std::optional<Frame> frame) {
  if (!frame) return close_with_error(ErrorCode::ConnectionLost, "connection closed by the peer");
  charge_frame_cost(*frame);
  SentFrame sent{find_peer_machine(), &transport_.get_machine(), connection_number_,
                 std::move(*frame)};
  for (const auto& observer : network_.delivery_observers_) observer(sent);
  transport_.receive_frame(*this, std::move(sent.frame));
}

bool SimulatedSocket::is_stalled() const {
  if (is_backlog_full_) return true;
  const SimulatedMachine* const peer = find_peer_machine();
  return peer != nullptr && !has_round_trip(*peer) &&
         (!is_established() || is_unacknowledged_ ||
          (!packets_.empty() && packets_.front().arrival_time < events_.get_time()));
}

bool SimulatedSocket::is_port_blocked(const SimulatedMachine& peer) const {
  const SimulatedMachine* const machine = &transport_.get_machine();
  return network_.blocked_ports_.contains(peer_key_ ? std::pair(&peer, machine)
                                                    : std::pair(machine, &peer));
}

bool SimulatedSocket::has_round_trip(const SimulatedMachine& peer) const {
  return network_.is_reachable(transport_.get_machine(), peer) &&
         network_.is_reachable(peer, transport_.get_machine()) && !is_port_blocked(peer);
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
