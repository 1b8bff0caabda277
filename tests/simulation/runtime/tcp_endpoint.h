#pragma once

#include <list>

#include "simulation/runtime/simulated_network.h"

namespace reckon {

// The kernel's side of one end of a TCP connection, modelled on Linux: the SYN exchange, delayed
// and selective acknowledgements, a congestion window, the tail loss probe, the retransmission
// timeout (RTO) and TCP_USER_TIMEOUT. The receive buffer has no limit. Packets carry sizes, not
// data.
class TcpEndpoint {
 public:
  // Applies to the packets of both directions.
  struct Path {
    Duration extra_latency{};
    // As in SimulatedLink::enqueue_packet().
    double packet_weight = 1;
  };

  enum class Event : uint8_t { Connected, Reset, TimedOut };

  // Sends a SYN and returns the client's endpoint. `on_syn` runs for each SYN that arrives.
  static std::shared_ptr<TcpEndpoint> connect(SimulatedNetwork& network, SimulatedMachine& client,
                                              SimulatedMachine& server, Path path,
                                              Callback<TcpEndpoint&> on_syn);

  const SimulatedMachine& get_machine() const { return machine_; }
  std::shared_ptr<TcpEndpoint> get_shared_pointer() const { return self_.lock(); }
  TcpEndpoint& get_peer() const { return *peer_; }
  void set_event_callback(Callback<Event> on_event) { on_event_ = std::move(on_event); }
  void set_packet_weight(double weight) {
    path_.packet_weight = peer_->path_.packet_weight = weight;
  }
  bool is_closed() const { return state_ == State::Closed; }
  bool is_connecting() const { return state_ == State::SynSent; }
  bool is_stalled() const { return is_connecting() || retransmission_count_ > 0; }
  Duration get_time_since_progress() const { return events_.get_time() - progress_time_; }
  // Returns whether segments are unacknowledged, and none has timed out.
  bool is_sending() const { return !segments_.empty() && retransmission_count_ == 0; }
  // Returns whether a part of one of the peer's writes has arrived recently.
  bool is_receiving() const {
    return events_.get_time() - 2 * retransmission_timeout_ < partial_write_time_;
  }
  // Returns the size of the peer's write of which a part has arrived, or else 0.
  size_t get_partial_write_size() const { return partial_write_size_; }

  // For `on_syn`, which otherwise drops the SYN.
  void accept_syn();
  // Appends `size_bytes` to the stream after `delay`. Calls `on_received` once the peer's kernel
  // has them and all earlier bytes. The callbacks of an endpoint must not own it or its peer.
  void write_bytes(size_t size_bytes, Duration delay, Callback<> on_received);
  // Closes once the peer has acknowledged every byte. Until then, answers new data with a reset.
  void close_after_writes();
  // Sends one reset, which may be lost.
  void close_with_reset();
  void close_silently() { state_ = State::Closed; }

 private:
  enum class State : uint8_t { SynSent, Established, Closing, Closed };
  enum class PacketKind : uint8_t { Syn, SynAck, Data, Ack, Reset };

  static constexpr uint64_t kNotReceived = std::numeric_limits<uint64_t>::max();

  struct Packet {
    PacketKind kind;
    // Counts the packets of the sender.
    uint64_t number;
    Duration send_time;
    // Of the first packet since the sender's previous acknowledgement, as in the timestamp option.
    Duration echoed_send_time;
    // Of the latest packet that the sender has received.
    uint64_t received_number;
    uint64_t segment_index;
    size_t size_bytes;
  };

  struct Segment {
    uint64_t end_offset;
    size_t size_bytes;
    // Of its latest transmission.
    uint64_t packet_number = 0;
    // The peer's packets from this number on acknowledge the segment. The peer sets it.
    uint64_t ack_number = kNotReceived;
    bool is_acknowledged = false;
    bool is_lost = false;
  };

  struct Write {
    uint64_t end_offset;
    size_t size_bytes;
    Callback<> on_received;
  };

  TcpEndpoint(SimulatedNetwork& network, SimulatedMachine& machine, Path path, State state);

  void send_packet(PacketKind kind, uint64_t segment_index = 0, size_t size_bytes = 0);
  void enter_link(const Packet& packet);
  void receive_packet(const Packet& packet);
  void receive_segment(const Packet& packet);
  void handle_acknowledgement(const Packet& packet);
  void schedule_acknowledgement();
  void record_round_trip(Duration round_trip_time);

  void send_segments();
  void send_segment(size_t position);
  size_t count_segments_in_flight() const;
  void reduce_window();
  void start_loss_timer();
  void set_timer(Duration delay);
  void handle_timer();
  void handle_retransmission_timeout();
  void close_with_event(Event event);

  Callback<TcpEndpoint&> on_syn_;
  Callback<Event> on_event_;
  SimulatedNetwork& network_;
  EventQueue& events_;
  const SimulatedTcpOptions options_;
  SimulatedMachine& machine_;
  Path path_;
  const bool is_client_;
  State state_;
  // Both endpoints are one allocation, which their sockets, packets and timers share.
  std::weak_ptr<TcpEndpoint> self_;
  TcpEndpoint* peer_ = nullptr;
  uint64_t last_packet_number_ = 0;
  Duration last_arrival_time_{};

  // The sender. `segments_` starts at the first unacknowledged segment.
  std::list<Write> writes_;
  std::vector<Segment> segments_;
  uint64_t first_segment_index_ = 0;
  uint64_t written_size_ = 0;
  uint64_t sent_size_ = 0;
  double congestion_window_ = 10;
  double slow_start_threshold_ = std::numeric_limits<double>::max();
  // The loss of a packet up to this number does not reduce the window again.
  uint64_t recovery_packet_number_ = 0;
  std::optional<Duration> smoothed_round_trip_time_;
  Duration round_trip_deviation_{};
  Duration retransmission_timeout_ = 1s;
  int retransmission_count_ = 0;
  bool has_sent_loss_probe_ = false;
  bool is_flush_scheduled_ = false;
  Duration progress_time_{};
  Duration timer_deadline_ = Duration::max();
  Duration timer_event_time_ = Duration::max();

  // The receiver.
  uint64_t next_segment_index_ = 0;
  uint64_t received_number_ = 0;
  size_t unacknowledged_size_ = 0;
  Duration echoed_send_time_{};
  // Of the latest segment in order, unless that completed a write.
  Duration partial_write_time_ = Duration::min();
  size_t partial_write_size_ = 0;
};

}  // namespace reckon
