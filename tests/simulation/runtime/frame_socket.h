#pragma once

#include <deque>

#include "simulation/runtime/simulated_socket.h"

namespace reckon {

// Delivers each frame whole after a latency, and holds the frames that it has sent until then. It
// needs one event for each frame, and does not model congestion.
class FrameSocket final : public SimulatedSocket {
 public:
  using SimulatedSocket::SimulatedSocket;

  bool is_stalled() const override;
  Duration get_stall_duration() const override {
    return is_established() && !packets_.empty()
               ? events_.get_time() - packets_.front().arrival_time
               : 0s;
  }
  // The peer sees the disconnect after the frames in flight.
  void close_gracefully() override;
  void close_with_reset() override;
  void close_silently() override;

 private:
  struct Packet {
    Duration arrival_time;
    // Empty at the end of the stream.
    std::optional<Frame> frame;
  };

  void start_connection() override;
  void transmit_packet(std::optional<Frame> frame) override;

  void schedule_call(Duration delay, void (FrameSocket::*method)());
  void attempt_handshake();
  // Spends the CPU time of a handshake at both ends, and then calls attempt_handshake() again.
  void exchange_keys(SimulatedTransport& listener);
  void handle_handshake_timeout();
  void schedule_delivery();
  void deliver_packets() { deliver_bytes(0); }
  // A peer that uses CPU time receives only about `read_size` bytes, and the rest in a later read.
  void deliver_bytes(int64_t read_size);
  void schedule_read(SimulatedEventLoop& peer_loop);
  void lose_packets();
  bool is_port_blocked(const SimulatedMachine& peer) const;
  bool has_round_trip(const SimulatedMachine& peer) const;

  Duration connect_deadline_{};
  std::weak_ptr<FrameSocket> peer_;
  std::deque<Packet> packets_;
  // The acknowledgement of the last delivered frame was lost.
  bool is_unacknowledged_ = false;
  bool is_delivery_scheduled_ = false;
  bool has_started_key_exchange_ = false;
  // The listener dropped the last connection attempt.
  bool is_backlog_full_ = false;
};

}  // namespace reckon
