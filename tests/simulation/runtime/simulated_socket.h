#pragma once

#include <deque>
#include <optional>

#include "simulation/runtime/simulated_event_loop.h"
#include "simulation/runtime/simulated_network.h"

namespace reckon {

// One end of a simulated connection, with the frames that it has sent and that are still in flight.
class SimulatedSocket : public std::enable_shared_from_this<SimulatedSocket> {
 public:
  SimulatedSocket(SimulatedTransport& transport, ConnectionId id);

  ConnectionId get_id() const { return id_; }
  Channel get_channel() const { return channel_; }
  bool is_open() const { return is_open_; }
  bool is_established() const { return peer_transport_ != nullptr; }
  // Returns whether TCP would be retransmitting. A paused peer's kernel still acknowledges packets.
  bool is_stalled() const;
  // Null on an outbound connection.
  const std::shared_ptr<const AccessKey>& get_peer_key() const { return peer_key_; }

  void start_handshake(const Destination& destination, Channel channel);
  void send_frame(Frame frame);

  // The peer sees the disconnect after the frames in flight.
  void close_gracefully();
  // Loses a suffix of the frames in flight. The peer sees the disconnect after the others.
  void close_with_reset();
  // Loses a suffix of the frames in flight. The peer sees the disconnect only if it sends a frame.
  void close_silently();

 private:
  struct Packet {
    Duration arrival_time;
    // Empty at the end of the stream.
    std::optional<Frame> frame;
  };

  void schedule_call(Duration delay, void (SimulatedSocket::*method)());
  void attempt_handshake();
  // Spends the CPU time of a handshake at both ends, and then calls attempt_handshake() again.
  void exchange_keys(SimulatedTransport& listener);
  // Calls `on_done` once `transport` has spent `cost_fraction` of a handshake's cost.
  void run_handshake_step(SimulatedTransport& transport, double cost_fraction, Callback<> on_done);
  void handle_handshake_timeout();
  bool is_high_priority() const;
  void charge_frame_cost(const Frame& frame);
  void transmit_packet(std::optional<Frame> frame);
  void schedule_delivery();
  void deliver_packets() { deliver_bytes(0); }
  // A peer that uses CPU time receives only about `read_size` bytes, and the rest in a later read.
  void deliver_bytes(int64_t read_size);
  void schedule_read(SimulatedEventLoop& peer_loop);
  void receive_packet(std::optional<Frame> frame);
  void lose_packets();
  bool is_port_blocked(const SimulatedMachine& peer) const;
  bool has_round_trip(const SimulatedMachine& peer) const;
  void close_with_error(ErrorCode code, std::string message);
  SimulatedMachine* find_peer_machine() const;

  SimulatedTransport& transport_;
  SimulatedNetwork& network_;
  EventQueue& events_;
  ConnectionId id_;
  uint64_t connection_number_ = 0;
  Channel channel_ = Channel::Data;
  Address peer_address_;
  ServerId peer_id_;
  Duration connect_deadline_{};
  // Null until the handshake completes.
  SimulatedTransport* peer_transport_ = nullptr;
  std::weak_ptr<SimulatedSocket> peer_;
  std::shared_ptr<const AccessKey> peer_key_;
  std::deque<Packet> packets_;
  bool is_open_ = true;
  // The acknowledgement of the last delivered frame was lost.
  bool is_unacknowledged_ = false;
  bool is_delivery_scheduled_ = false;
  bool has_started_key_exchange_ = false;
  // The listener dropped the last connection attempt.
  bool is_backlog_full_ = false;
};

}  // namespace reckon
