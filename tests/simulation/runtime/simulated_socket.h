#pragma once

#include <optional>

#include "simulation/runtime/simulated_event_loop.h"
#include "simulation/runtime/simulated_network.h"

namespace reckon {

// One end of a simulated connection: its identity, its CPU costs and the faults on single frames. A
// subclass carries the frames to the peer.
class SimulatedSocket : public std::enable_shared_from_this<SimulatedSocket> {
 public:
  SimulatedSocket(SimulatedTransport& transport, ConnectionId id);
  virtual ~SimulatedSocket() = default;

  ConnectionId get_id() const { return id_; }
  // Null before the handshake.
  const SimulatedTransport* get_peer_transport() const { return peer_transport_; }
  Channel get_channel() const { return channel_; }
  bool is_open() const { return is_open_; }
  bool is_established() const { return peer_transport_ != nullptr; }
  // Returns whether TCP would be retransmitting. A paused peer's kernel still acknowledges packets.
  virtual bool is_stalled() const = 0;
  // Requires is_stalled().
  virtual Duration get_stall_duration() const = 0;
  // As in Transport.
  virtual bool is_transferring() const { return false; }
  virtual size_t get_partial_frame_size() const { return 0; }
  // Null on an outbound connection.
  const std::shared_ptr<const AccessKey>& get_peer_key() const { return peer_key_; }

  void start_handshake(const Destination& destination, Channel channel);
  void send_frame(Frame frame);

  // As close() on a production socket.
  virtual void close_gracefully() = 0;
  // Loses a suffix of the frames in flight. The peer sees the disconnect after the others.
  virtual void close_with_reset() = 0;
  // Loses a suffix of the frames in flight. The peer sees the disconnect only if it sends a frame.
  virtual void close_silently() = 0;

 protected:
  enum class HandshakeStep : uint8_t { ClientHello, ServerHello, ClientFinished };

  // A process that uses CPU time receives about this many bytes in one read.
  static constexpr int64_t kMaxReadSize = 128 * kKiB;

  template <typename Socket>
  static std::shared_ptr<Socket> share_this(Socket* socket) {
    return {socket->shared_from_this(), socket};
  }

  virtual void start_connection() = 0;
  // An empty `frame` ends the stream.
  virtual void transmit_packet(std::optional<Frame> frame) = 0;

  // Calls `on_done` once `transport` has spent the CPU time of `step`.
  void run_handshake_step(SimulatedTransport& transport, HandshakeStep step, Callback<> on_done);
  SimulatedEventLoop::Phase get_read_phase() const;
  void receive_packet(std::optional<Frame> frame);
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
  // Null until the handshake completes.
  SimulatedTransport* peer_transport_ = nullptr;
  std::shared_ptr<const AccessKey> peer_key_;
  bool is_open_ = true;

 private:
  void charge_frame_cost(const Frame& frame);
};

}  // namespace reckon
