#include "simulation/runtime/tcp_endpoint.h"

#include "simulation/runtime/simulated_machine.h"

namespace reckon {
namespace {

constexpr size_t kHeaderSize = 66;
constexpr Duration kMinRetransmissionTimeout = 200ms;
constexpr Duration kAcknowledgementDelay = 40ms;
constexpr double kMaxCongestionWindow = 256;
// CUBIC's factor.
constexpr double kWindowDecrease = 0.7;
constexpr size_t kThinStreamSegmentCount = 4;

}  // namespace

TcpEndpoint::TcpEndpoint(SimulatedNetwork& network, SimulatedMachine& machine, Path path,
                         State state)
    : network_(network),
      events_(network.events_),
      options_(network.options_.tcp.value_or(SimulatedTcpOptions())),
      machine_(machine),
      path_(path),
      is_client_(state == State::SynSent),
      state_(state) {}

std::shared_ptr<TcpEndpoint> TcpEndpoint::connect(SimulatedNetwork& network,
                                                  SimulatedMachine& client,
                                                  SimulatedMachine& server, Path path,
                                                  Callback<TcpEndpoint&> on_syn) {
  const auto pair = std::make_shared<std::pair<TcpEndpoint, TcpEndpoint>>(
      TcpEndpoint(network, client, path, State::SynSent),
      TcpEndpoint(network, server, path, State::Established));
  std::shared_ptr<TcpEndpoint> endpoint(pair, &pair->first);
  pair->first.self_ = endpoint;
  pair->first.peer_ = &pair->second;
  pair->second.self_ = std::shared_ptr<TcpEndpoint>(pair, &pair->second);
  pair->second.peer_ = &pair->first;
  pair->second.on_syn_ = std::move(on_syn);
  endpoint->send_packet(PacketKind::Syn);
  endpoint->set_timer(endpoint->retransmission_timeout_);
  return endpoint;
}

void TcpEndpoint::accept_syn() { send_packet(PacketKind::SynAck); }

void TcpEndpoint::write_bytes(size_t size_bytes, Duration delay, Callback<> on_received) {
  if (state_ != State::Established) return;
  written_size_ += size_bytes;
  writes_.push_back({written_size_, size_bytes, std::move(on_received)});
  // The writes of one loop iteration share packets.
  if (std::exchange(is_flush_scheduled_, true)) return;
  events_.schedule_event(delay, [self = self_.lock()] {
    self->is_flush_scheduled_ = false;
    self->send_segments();
  });
}

void TcpEndpoint::close_after_writes() {
  if (state_ == State::Established) state_ = State::Closing;
}

void TcpEndpoint::close_with_reset() {
  if (state_ == State::Established || state_ == State::Closing) send_packet(PacketKind::Reset);
  state_ = State::Closed;
}

void TcpEndpoint::send_packet(PacketKind kind, uint64_t segment_index, size_t size_bytes) {
  const Duration time = events_.get_time();
  const Packet packet{
      kind,      ++last_packet_number_, time, echoed_send_time_, received_number_, segment_index,
      size_bytes};
  unacknowledged_size_ = 0;
  if (!machine_.has_power()) return;
  Duration delay{};
  if (SimulatedLink* const link = machine_.get_link();
      link != nullptr && link != peer_->machine_.get_link()) {
    const std::optional<Duration> queue_delay = link->enqueue_packet(
        SimulatedLink::Direction::Egress, time, kHeaderSize + size_bytes, path_.packet_weight);
    if (!queue_delay) return;
    delay = *queue_delay;
  }
  delay += network_.draw_latency() + path_.extra_latency;
  // The packets of one connection are not reordered.
  last_arrival_time_ = std::max(last_arrival_time_, time + delay);
  events_.schedule_event(last_arrival_time_ - time,
                         [peer = peer_->self_.lock(), packet] { peer->enter_link(packet); });
}

void TcpEndpoint::enter_link(const Packet& packet) {
  const SimulatedMachine& source = peer_->machine_;
  if (!network_.is_reachable(source, machine_) ||
      (is_client_ ? network_.is_port_blocked(machine_, source)
                  : network_.is_port_blocked(source, machine_))) {
    return;
  }
  SimulatedLink* const link = machine_.get_link();
  if (link == nullptr || link == source.get_link()) return receive_packet(packet);
  const std::optional<Duration> delay =
      link->enqueue_packet(SimulatedLink::Direction::Ingress, events_.get_time(),
                           kHeaderSize + packet.size_bytes, path_.packet_weight);
  if (delay)
    events_.schedule_event(*delay, [self = self_.lock(), packet] { self->receive_packet(packet); });
}

void TcpEndpoint::receive_packet(const Packet& packet) {
  if (packet.kind == PacketKind::Reset) return close_with_event(Event::Reset);
  if (state_ == State::Closed || (state_ == State::Closing && packet.kind == PacketKind::Data)) {
    state_ = State::Closed;
    return send_packet(PacketKind::Reset);
  }
  received_number_ = packet.number;
  if (unacknowledged_size_ == 0 && packet.kind != PacketKind::Ack)
    echoed_send_time_ = packet.send_time;
  if (packet.kind == PacketKind::Syn) return on_syn_(*this);
  if (packet.kind == PacketKind::SynAck) {
    if (state_ != State::SynSent) return send_packet(PacketKind::Ack);
    state_ = State::Established;
    retransmission_count_ = 0;
    timer_deadline_ = Duration::max();
    record_round_trip(events_.get_time() - packet.echoed_send_time);
    return on_event_(Event::Connected);
  }
  if (!smoothed_round_trip_time_) record_round_trip(events_.get_time() - packet.echoed_send_time);
  handle_acknowledgement(packet);
  if (packet.kind == PacketKind::Data) receive_segment(packet);
}

void TcpEndpoint::receive_segment(const Packet& packet) {
  if (packet.segment_index < next_segment_index_) return send_packet(PacketKind::Ack);
  std::vector<Segment>& segments = peer_->segments_;
  const uint64_t first_index = peer_->first_segment_index_;
  // An acknowledged segment after a gap stays in `segments`, so the index is valid.
  uint64_t& ack_number = segments.at(packet.segment_index - first_index).ack_number;
  ack_number = std::min(ack_number, last_packet_number_ + 1);
  uint64_t received_size = 0;
  while (next_segment_index_ - first_index < segments.size() &&
         segments[next_segment_index_ - first_index].ack_number != kNotReceived) {
    received_size = segments[next_segment_index_++ - first_index].end_offset;
  }
  const bool is_first_unacknowledged = unacknowledged_size_ == 0;
  unacknowledged_size_ += packet.size_bytes;
  if (next_segment_index_ != packet.segment_index + 1 ||
      unacknowledged_size_ > options_.max_segment_size) {
    send_packet(PacketKind::Ack);
  } else if (is_first_unacknowledged) {
    schedule_acknowledgement();
  }
  std::list<Write>& writes = peer_->writes_;
  if (received_size > 0) partial_write_time_ = events_.get_time();
  while (!writes.empty() && writes.front().end_offset <= received_size) {
    if (writes.front().end_offset == received_size) partial_write_time_ = Duration::min();
    Callback<> on_received = std::move(writes.front().on_received);
    writes.pop_front();
    on_received();
  }
  const bool is_partial = !writes.empty() && partial_write_time_ != Duration::min();
  partial_write_size_ = is_partial ? writes.front().size_bytes : 0;
}

void TcpEndpoint::schedule_acknowledgement() {
  events_.schedule_event(kAcknowledgementDelay,
                         [self = self_.lock(), number = last_packet_number_] {
                           if (!self->is_closed() && self->last_packet_number_ == number)
                             self->send_packet(PacketKind::Ack);
                         });
}

void TcpEndpoint::handle_acknowledgement(const Packet& packet) {
  if (segments_.empty()) return;
  const bool is_window_full =
      static_cast<double>(2 * count_segments_in_flight()) >= congestion_window_;
  bool has_new_acknowledgement = false;
  for (Segment& segment : segments_) {
    if (segment.is_acknowledged) continue;
    if (segment.ack_number <= packet.number) {
      has_new_acknowledgement = segment.is_acknowledged = true;
      segment.is_lost = false;
      if (!is_window_full) continue;
      congestion_window_ += congestion_window_ < slow_start_threshold_ ? 1 : 1 / congestion_window_;
      congestion_window_ = std::min(congestion_window_, kMaxCongestionWindow);
    } else if (segment.packet_number < packet.received_number && !segment.is_lost) {
      // As in RACK: a packet that was sent later has arrived.
      segment.is_lost = true;
      if (segment.packet_number > recovery_packet_number_) reduce_window();
    }
  }
  if (has_new_acknowledgement) record_round_trip(events_.get_time() - packet.echoed_send_time);
  const auto first_unacknowledged = std::ranges::find(segments_, false, &Segment::is_acknowledged);
  if (first_unacknowledged != segments_.begin()) {
    first_segment_index_ += first_unacknowledged - segments_.begin();
    segments_.erase(segments_.begin(), first_unacknowledged);
    retransmission_count_ = 0;
    has_sent_loss_probe_ = false;
    progress_time_ = events_.get_time();
    start_loss_timer();
  }
  if (state_ == State::Closing && segments_.empty() && sent_size_ == written_size_)
    state_ = State::Closed;
  if (!is_flush_scheduled_) send_segments();
}

// RFC 6298, with Linux's lower bound on the deviation term.
void TcpEndpoint::record_round_trip(Duration round_trip_time) {
  if (!smoothed_round_trip_time_) {
    smoothed_round_trip_time_ = round_trip_time;
    round_trip_deviation_ = round_trip_time / 2;
  }
  const Duration error = round_trip_time - *smoothed_round_trip_time_;
  round_trip_deviation_ += (std::chrono::abs(error) - round_trip_deviation_) / 4;
  *smoothed_round_trip_time_ += error / 8;
  retransmission_timeout_ =
      *smoothed_round_trip_time_ + std::max(4 * round_trip_deviation_, kMinRetransmissionTimeout);
}

void TcpEndpoint::send_segments() {
  if (is_closed()) return;
  const bool was_idle = segments_.empty();
  size_t count = count_segments_in_flight();
  const auto has_room = [&] { return static_cast<double>(count + 1) <= congestion_window_; };
  for (size_t position = 0; position < segments_.size() && has_room(); ++position) {
    if (!segments_[position].is_lost) continue;
    send_segment(position);
    ++count;
  }
  for (; sent_size_ < written_size_ && has_room(); ++count) {
    const size_t size_bytes = std::min(written_size_ - sent_size_, options_.max_segment_size);
    sent_size_ += size_bytes;
    segments_.push_back({sent_size_, size_bytes});
    send_segment(segments_.size() - 1);
  }
  if (!was_idle) return;
  progress_time_ = events_.get_time();
  start_loss_timer();
}

void TcpEndpoint::send_segment(size_t position) {
  Segment& segment = segments_[position];
  send_packet(PacketKind::Data, first_segment_index_ + position, segment.size_bytes);
  segment.packet_number = last_packet_number_;
  segment.is_lost = false;
}

size_t TcpEndpoint::count_segments_in_flight() const {
  return std::ranges::count_if(segments_, [](const Segment& segment) {
    return !segment.is_acknowledged && !segment.is_lost;
  });
}

void TcpEndpoint::reduce_window() {
  congestion_window_ = slow_start_threshold_ = std::max(kWindowDecrease * congestion_window_, 2.0);
  recovery_packet_number_ = last_packet_number_;
}

void TcpEndpoint::start_loss_timer() {
  timer_deadline_ = Duration::max();
  if (segments_.empty()) return;
  // The peer may delay the acknowledgement of a single segment.
  const Duration probe_timeout = 2 * smoothed_round_trip_time_.value_or(1s) +
                                 (segments_.size() == 1 ? kMinRetransmissionTimeout : 2ms);
  set_timer(std::min(probe_timeout, retransmission_timeout_));
}

void TcpEndpoint::set_timer(Duration delay) {
  timer_deadline_ = events_.get_time() + delay;
  if (timer_event_time_ <= timer_deadline_) return;
  timer_event_time_ = timer_deadline_;
  events_.schedule_event(delay, [self = self_.lock()] { self->handle_timer(); });
}

void TcpEndpoint::handle_timer() {
  const Duration time = events_.get_time();
  if (time != timer_event_time_) return;
  timer_event_time_ = Duration::max();
  if (is_closed() || timer_deadline_ == Duration::max()) return;
  if (time < timer_deadline_) return set_timer(timer_deadline_ - time);
  if (state_ == State::SynSent) {
    send_packet(PacketKind::Syn);
    return set_timer(retransmission_timeout_ *= 2);
  }
  if (std::exchange(has_sent_loss_probe_, true)) return handle_retransmission_timeout();
  send_segment(segments_.size() - 1);
  set_timer(retransmission_timeout_);
}

void TcpEndpoint::handle_retransmission_timeout() {
  const Duration remaining_time = progress_time_ + options_.dead_peer_timeout - events_.get_time();
  if (remaining_time <= 0s) return close_with_event(Event::TimedOut);
  if (retransmission_count_++ == 0) reduce_window();
  congestion_window_ = 1;
  for (Segment& segment : segments_) segment.is_lost = !segment.is_acknowledged;
  send_segment(0);
  if (segments_.size() >= kThinStreamSegmentCount ||
      retransmission_count_ > options_.linear_retransmission_count) {
    retransmission_timeout_ *= 2;
  }
  set_timer(std::min(retransmission_timeout_, remaining_time));
}

void TcpEndpoint::close_with_event(Event event) {
  if (std::exchange(state_, State::Closed) != State::Closed && on_event_) on_event_(event);
}

}  // namespace reckon
