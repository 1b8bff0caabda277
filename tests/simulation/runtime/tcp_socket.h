#pragma once

#include "simulation/runtime/simulated_socket.h"
#include "simulation/runtime/tcp_endpoint.h"

namespace reckon {

// Sends a TLS handshake of one round trip, and then frames, through a TcpEndpoint. It holds the
// frames that have arrived until its process reads them.
class TcpSocket final : public SimulatedSocket {
 public:
  using SimulatedSocket::SimulatedSocket;

  bool is_stalled() const override { return !endpoint_ || endpoint_->is_stalled(); }
  Duration get_stall_duration() const override {
    return is_established() ? endpoint_->get_time_since_progress() : 0s;
  }
  bool is_transferring() const override {
    return is_established() && (endpoint_->is_receiving() ||
                                (get_channel() == Channel::Bulk && endpoint_->is_sending()));
  }
  size_t get_partial_frame_size() const override {
    return is_established() ? endpoint_->get_partial_write_size() : 0;
  }
  // An outbound socket resets the connection, as SO_LINGER makes a production socket do.
  void close_gracefully() override;
  void close_with_reset() override;
  void close_silently() override;

  void send_syn();

 private:
  struct ClientHello {
    SimulatedTransport* transport;
    std::weak_ptr<TcpSocket> socket;
    uint64_t connection_number;
    Channel channel;
    Destination destination;
  };

  void start_connection() override;
  void transmit_packet(std::optional<Frame> frame) override;

  // `frame` is null for the handshake.
  double get_packet_weight(const Frame* frame) const;
  void attach_endpoint(std::shared_ptr<TcpEndpoint> endpoint);
  void handle_event(TcpEndpoint::Event event);
  void send_client_hello();
  static void accept_connection(TcpEndpoint& endpoint, const ClientHello& hello);
  void send_server_hello(const ClientHello& hello);
  void finish_handshake(SimulatedTransport& listener, std::weak_ptr<TcpSocket> peer);
  // As run_handshake_step() in this process, once it is not paused, if the socket is still open
  // then.
  void run_local_step(HandshakeStep step, Callback<> on_done);
  void start_handshake_timer();
  void fail_handshake(ErrorCode code, std::string_view cause);
  // Calls `on_received` with the peer's socket, unless that has closed.
  template <typename Function>
  void write_to_peer(size_t size_bytes, Function on_received);

  void add_unread_frame(std::optional<Frame> frame);
  void schedule_read();
  void read_frames(int64_t read_size);

  std::shared_ptr<TcpEndpoint> endpoint_;
  std::weak_ptr<TcpSocket> peer_;
  bool is_inbound_ = false;
  // These wait for the handshake.
  std::vector<Frame> unsent_frames_;
  // An empty element ends the stream.
  std::list<std::optional<Frame>> unread_frames_;
  bool is_read_scheduled_ = false;
};

}  // namespace reckon
