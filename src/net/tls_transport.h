#pragma once

#include <deque>

#include "common/fair_queue.h"
#include "net/connection_table.h"
#include "net/event_loop.h"
#include "net/handshake_queue.h"
#include "net/listener.h"
#include "net/thread_pool.h"
#include "net/transport_options.h"
#include "net/udp/udp_host.h"
#include "runtime/transport.h"

namespace reckon {

struct TransportStatistics {
  size_t connection_count = 0;
  uint64_t handshake_count = 0;
  // The handshakes that used a ticket.
  uint64_t resumption_count = 0;
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
  // Includes those that still wait for their connection.
  uint64_t sent_request_count = 0;
};

// The production Transport: TCP and TLS 1.3 with a pre-shared key. It must not be destroyed inside
// a call to its own handler.
class TlsTransport final : public Transport, private net::Listener::Handler {
 public:
  // Outbound connections present `key`.
  TlsTransport(EventLoop& loop, AccessKey key, TlsTransportOptions options = {});
  ~TlsTransport() override;

  DatagramHost& get_datagram_host() override { return udp_host_; }
  void set_handler(TransportHandler* handler) override { handler_ = handler; }
  // Call it once, at start-up: unlike connect(), it blocks while it resolves a host name.
  Result<void> listen(const Destination& self, KeyLookup key_lookup) override;
  ConnectionId connect(const Destination& destination, Channel channel) override;
  bool is_connected(const Destination& destination, Channel channel) const override;
  void set_reverse_connection(const Destination& destination, ConnectionId id) override;
  std::optional<ConnectionId> find_reverse_connection(
      const Destination& destination) const override;
  void send(ConnectionId id, Frame frame) override;
  void close(ConnectionId id) override;
  void close_revoked_connections() override;
  std::string get_peer_host(ConnectionId id) const override;
  bool is_stalled(ConnectionId id) const override;
  Duration get_stall_duration(ConnectionId id) const override;
  bool is_transferring(ConnectionId id) const override;
  size_t get_partial_frame_size(ConnectionId id) const override;
  Duration get_handshake_delay() const override { return handshake_queue_.get_delay(); }
  void close_stalled_connections(const Destination& destination) override;

  TransportStatistics get_statistics() const;
  net::TicketExchange& get_tickets() { return tickets_; }

 private:
  using Connection = net::Connection;

  static constexpr size_t kMaxFlushThreadCount = 3;

  size_t get_accept_limit() const override;
  void handle_accept(FileDescriptor socket, Address peer_address) override;
  bool evict_connection() override;

  // Returns false if `connection` must wait until another one is idle.
  bool try_reserve_socket(Connection& connection);
  void start_connector(Connection& connection);
  void start_handshake(Connection& connection, FileDescriptor socket);
  void schedule_handshake_step(Connection& connection);
  void run_handshake_step(Connection& connection);
  void refuse_undecided_key(ConnectionId id);
  void restart_without_ticket(Connection& connection);
  void finish_handshake(Connection& connection);
  void broadcast_control_frame(const Frame& frame);

  void handle_events(Connection& connection, uint32_t events);
  void receive_frames(Connection& connection);
  Result<void> charge_partial_frame(Connection& connection);
  void resume_receiving(ConnectionId id);
  void close_for_stalled_frame(ConnectionId id);
  void deliver_frame(Connection& connection, Frame&& frame);
  void flush_connection(Connection& connection);
  void flush_small_frames(Connection& connection);
  void schedule_output();
  void run_output();
  bool should_flush_in_parallel() const;
  // Writes the small frames of the connections in `flush_queue_`, which stay in that queue.
  void flush_in_parallel();

  bool is_between_nodes(const Connection& connection) const;
  net::IoThreadPool::Share get_share(const Connection& connection) const;
  void schedule_bulk_step(Connection& connection);
  void run_bulk_steps();
  bool should_offload(const Connection& connection) const;
  void offload_large_frames(Connection& connection);
  void handle_io_thread_progress(ConnectionId id);

  void close_for_eviction(Connection& connection);
  void close_longest_queue();
  void close_connection(Connection& connection, const Error& cause);
  void log_refusal(const Error& reason);

  EventLoop& loop_;
  const AccessKey key_;
  const TlsTransportOptions options_;
  TransportHandler* handler_ = nullptr;
  ServerId server_id_;
  KeyLookup key_lookup_;
  std::optional<net::Listener> listener_;
  net::Resolver resolver_{loop_};

  net::StreamCounters counters_;
  uint64_t handshake_count_ = 0;
  uint64_t resumption_count_ = 0;
  uint64_t sent_request_count_ = 0;
  net::TicketExchange tickets_{loop_, options_.ticket_key_lifetime,
                               [this](const Frame& frame) { broadcast_control_frame(frame); }};
  MonotonicTime next_refusal_log_time_;
  BufferPool receive_buffers_{loop_};
  net::ConnectionTable connections_;
  net::ReceiveBudget receive_budget_{
      loop_, options_.receive_budget,
      [this](ConnectionId id) { return connections_.find(id)->stream.count_missing_bytes(); },
      [this](ConnectionId id) { resume_receiving(id); },
      [this](ConnectionId id) { close_for_stalled_frame(id); }};
  net::UdpHost udp_host_{loop_, resolver_, key_, tickets_.get_keys(), connections_};

  // The work of run_output(). A connection is in each queue at most once.
  net::HandshakeQueue handshake_queue_{loop_};
  std::deque<ConnectionId> flush_queue_;
  FairQueue<ConnectionId> bulk_queue_;
  bool is_output_scheduled_ = false;
  int early_flush_count_ = 0;
  net::ThreadPool flush_threads_{kMaxFlushThreadCount};
  LifetimeGuard guard_;
};

}  // namespace reckon
