#include "net/tls_transport.h"

#include <spdlog/spdlog.h>

#include "common/allocation_failure.h"
#include "common/event_counter.h"
#include "common/result.h"
#include "net/parallel_loop.h"
#include "runtime/address.h"

namespace reckon {
namespace {

// Bounds the steps of Bulk connections in each loop iteration. At least one runs.
constexpr Duration kMaxBulkDuration = 100us;
// Replication sends and receives each large put twice, so its steps count for a quarter.
constexpr uint64_t kReplicationStepCost = 1;
constexpr uint64_t kClientStepCost = 4;
// Small frames are sent once they total this size, while they are in the CPU cache. The count per
// iteration is limited, so that backpressure still ends the turn of a peer that reads quickly.
constexpr size_t kEarlyFlushSize = 60 * kKiB;
constexpr int kMaxEarlyFlushCount = 32;
// Writes to this many connections take about ten times as long as waking a thread.
constexpr size_t kMinFlushCountPerThread = 48;
// A transport may have this many sockets when the process is at its limit.
constexpr size_t kMinSocketCount = 6;
constexpr Duration kSocketRetryDelay = 2ms;
constexpr Duration kRefusalLogInterval = 1s;
// Errors cannot be masked, but EPOLLONESHOT reports them only once.
constexpr uint32_t kNoEvents = EPOLLONESHOT;

using State = net::Connection::State;

bool is_server_role(Role role) { return role == Role::Node || role == Role::Monitor; }

}  // namespace

TlsTransport::TlsTransport(EventLoop& loop, AccessKey key, TlsTransportOptions options)
    : loop_(loop), key_(std::move(key)), options_(options) {}

TlsTransport::~TlsTransport() {
  connections_.visit_connections([this](Connection& connection) {
    const FileDescriptor& socket = connection.stream.get_socket();
    if (socket.is_open()) loop_.unwatch_descriptor(socket.get());
    // Its steps on the I/O threads use `guard_`.
    connection.stream.close();
  });
}

Result<void> TlsTransport::listen(const Destination& self, KeyLookup key_lookup) {
  Result<FileDescriptor> socket =
      net::open_listening_socket(self.address, options_.client_dead_peer_timeout);
  RECKON_RETURN_IF_ERROR(socket);
  server_id_ = self.server_id;
  key_lookup_ = std::move(key_lookup);
  listener_.emplace(loop_, std::move(*socket), static_cast<Handler&>(*this));
  if (key_.role == Role::Monitor) {
    tickets_.start_key_rotation();
    loop_.enable_medium_priority();
  }
  return {};
}

ConnectionId TlsTransport::connect(const Destination& destination, Channel channel) {
  if (const Connection* existing = connections_.find_outbound(destination, channel)) {
    return existing->id;
  }
  Connection& connection = connections_.add(std::make_unique<Connection>(
      loop_, destination, counters_, key_, channel, destination.server_id));
  if (channel != Channel::Control) connection.stream.get_session().enable_tickets(tickets_);
  schedule_handshake_step(connection);
  return connection.id;
}

bool TlsTransport::is_connected(const Destination& destination, Channel channel) const {
  const Connection* connection = connections_.find_outbound(destination, channel);
  return connection != nullptr && connection->state == State::Established;
}

// Closing a connection with a request in flight would only cause a retry, and a further eviction.
bool TlsTransport::try_reserve_socket(Connection& connection) {
  const auto is_at_limit = [this] {
    const size_t count = connections_.get_socket_count();
    return count >= options_.max_connection_count ||
           (count >= kMinSocketCount &&
            SocketReservation::get_process_count() >= options_.max_process_connection_count);
  };
  while (is_at_limit() && connection.is_evictable()) {
    Connection* idle =
        connections_.find_idle_connection(loop_.get_time() - options_.connect_timeout);
    if (idle == nullptr) return false;
    close_for_eviction(*idle);
  }
  connections_.reserve_socket(connection);
  return true;
}

void TlsTransport::start_connector(Connection& connection) {
  if (!connection.socket_reservation && !try_reserve_socket(connection)) {
    return connection.handshake_timer.start(
        kSocketRetryDelay, [this, &connection] { schedule_handshake_step(connection); });
  }
  const bool is_server = is_server_role(key_.role);
  connection.connector = std::make_unique<net::Connector>(
      loop_, resolver_, connection.peer.address,
      is_server ? options_.connect_timeout : options_.client_dead_peer_timeout,
      is_server ? options_.dead_peer_timeout : options_.client_dead_peer_timeout,
      [this, &connection](Result<FileDescriptor> socket) {
        if (!socket) return close_connection(connection, socket.error());
        connection.connector.reset();
        start_handshake(connection, std::move(*socket));
      });
}

void TlsTransport::set_reverse_connection(const Destination& destination, ConnectionId id) {
  const Connection* connection = connections_.find(id);
  if (connection != nullptr && connection->stream.get_session().get_channel() == Channel::Data) {
    connections_.set_reverse(destination, *connection);
  }
}

std::optional<ConnectionId> TlsTransport::find_reverse_connection(
    const Destination& destination) const {
  const Connection* connection = connections_.find_reverse(destination);
  return connection != nullptr ? std::optional(connection->id) : std::nullopt;
}

void TlsTransport::send(ConnectionId id, Frame frame) {
  Connection* connection = connections_.find(id);
  if (connection == nullptr) return;
  if (const Result<void> size_check = net::check_body_size(frame.get_body_size()); !size_check) {
    return close_connection(*connection, size_check.error());
  }
  if (frame.kind == FrameKind::Request && connection->unanswered_count++ == 0) {
    connection->progress_time = loop_.get_time();
  }
  if (frame.kind == FrameKind::Request) ++sent_request_count_;
  connection->stream.enqueue(std::move(frame));
  if (connection->stream.get_session().is_established() &&
      !std::exchange(connection->is_flush_scheduled, true)) {
    if (connection->is_control()) {
      flush_queue_.push_front(id);
    } else {
      flush_queue_.push_back(id);
    }
    schedule_output();
  }
  flush_small_frames(*connection);
  while (counters_.queued_bytes > options_.max_queued_bytes) close_longest_queue();
}

void TlsTransport::flush_small_frames(Connection& connection) {
  const size_t queued_size = connection.stream.get_queued_size();
  if (queued_size >= kEarlyFlushSize && queued_size < 2 * kEarlyFlushSize &&
      connection.state == State::Established &&
      connection.stream.get_session().get_channel() == Channel::Data &&
      early_flush_count_ < kMaxEarlyFlushCount) {
    ++early_flush_count_;
    flush_connection(connection);
  }
}

void TlsTransport::close(ConnectionId id) {
  Connection* connection = connections_.find(id);
  if (connection == nullptr) return;
  // Destructors close connections, and cannot throw.
  try {
    close_connection(*connection, {ErrorCode::ConnectionLost, "closed locally"});
  } catch (const std::bad_alloc&) {
    loop_.stop_with_error(make_allocation_error());
  }
}

void TlsTransport::close_revoked_connections() {
  for (Connection* connection : connections_.get_all()) {
    const auto& presented_key = connection->stream.get_session().get_peer_key();
    if (!presented_key) continue;
    const auto current_key = key_lookup_(presented_key->name);
    if (current_key && *current_key == *presented_key) continue;
    close_connection(*connection, {ErrorCode::AccessDenied,
                                   fmt::format("key {:?} was revoked", presented_key->name)});
  }
}

std::string TlsTransport::get_peer_host(ConnectionId id) const {
  const Connection* connection = connections_.find(id);
  if (connection == nullptr) return {};
  return parse_address(connection->peer.address).map(&HostAndPort::host).value_or("");
}

bool TlsTransport::is_stalled(ConnectionId id) const {
  const Connection* connection = connections_.find(id);
  if (connection == nullptr) return false;
  if (connection->connector) return connection->connector->is_waiting_for_peer();
  const Duration reply_wait =
      connection->unanswered_count > 0 ? loop_.get_time() - connection->progress_time : 0s;
  return net::is_losing_packets(connection->stream.get_socket(), reply_wait);
}

Duration TlsTransport::get_stall_duration(ConnectionId id) const {
  const Connection* connection = connections_.find(id);
  if (connection == nullptr || connection->state != State::Established || !is_stalled(id))
    return 0s;
  return std::min(loop_.get_time() - connection->progress_time,
                  net::get_acknowledgement_age(connection->stream.get_socket()));
}

bool TlsTransport::is_transferring(ConnectionId id) const {
  const Connection* connection = connections_.find(id);
  if (connection == nullptr || connection->state != State::Established) return false;
  const net::FrameStream& stream = connection->stream;
  return (stream.has_partial_frame() && net::is_receiving(stream.get_socket())) ||
         (connection->is_bulk() && net::is_sending(stream.get_socket()));
}

size_t TlsTransport::get_partial_frame_size(ConnectionId id) const {
  const Connection* connection = connections_.find(id);
  if (connection == nullptr || !connection->stream.has_partial_frame()) return 0;
  return connection->stream.get_partial_frame_size();
}

void TlsTransport::close_stalled_connections(const Destination& destination) {
  for (Connection* const connection : {connections_.find_outbound(destination, Channel::Control),
                                       connections_.find_outbound(destination, Channel::Data),
                                       connections_.find_outbound(destination, Channel::Bulk),
                                       connections_.find_outbound(destination, Channel::Relayed),
                                       connections_.find_reverse(destination)}) {
    if (connection != nullptr && is_stalled(connection->id)) {
      RECKON_COUNT_EVENT("net_stalled_connection_closed");
      close_connection(*connection, {ErrorCode::Timeout, "the peer was unreachable"});
    }
  }
}

TransportStatistics TlsTransport::get_statistics() const {
  return {connections_.get_count(), handshake_count_,     resumption_count_,
          counters_.received_bytes, counters_.sent_bytes, sent_request_count_};
}

size_t TlsTransport::get_accept_limit() const { return handshake_queue_.get_accept_limit(); }

void TlsTransport::handle_accept(FileDescriptor socket, Address peer_address) {
  if (connections_.get_count() >= options_.max_connection_count && !evict_connection()) return;
  Connection& connection = connections_.add(std::make_unique<Connection>(
      loop_, std::move(peer_address), counters_, key_lookup_, options_.backpressure_threshold_bytes,
      server_id_, &receive_buffers_));
  connection.stream.get_session().enable_tickets(tickets_);
  start_handshake(connection, std::move(socket));
}

bool TlsTransport::evict_connection() {
  Connection* connection = connections_.find_eviction_candidate();
  if (connection == nullptr) return false;
  close_for_eviction(*connection);
  return true;
}

void TlsTransport::close_for_eviction(Connection& connection) {
  RECKON_COUNT_EVENT("net_connection_evicted");
  close_connection(connection, {ErrorCode::Overloaded, "evicted at the connection limit"});
}

// An opening connection is watched with EPOLLONESHOT, so it is silent while in `handshake_queue_`.
void TlsTransport::start_handshake(Connection& connection, FileDescriptor socket) {
  loop_.watch_descriptor(socket.get(), EPOLLONESHOT, [this, &connection](uint32_t events) {
    handle_events(connection, events);
  });
  connection.stream.attach_socket(std::move(socket));
  connection.handshake_timer.start(options_.handshake_timeout, [this, &connection] {
    RECKON_COUNT_EVENT("net_handshake_timed_out");
    close_connection(connection, {ErrorCode::Timeout, "the TLS handshake timed out"});
  });
  schedule_handshake_step(connection);
}

void TlsTransport::schedule_handshake_step(Connection& connection) {
  handshake_queue_.add_connection(connection);
  schedule_output();
}

// Opening the socket is paced too: connect() takes milliseconds when local ports are scarce.
void TlsTransport::run_handshake_step(Connection& connection) {
  if (!connection.stream.get_socket().is_open()) return start_connector(connection);
  if (connection.stream.get_session().is_key_undecided()) return;
  if (connection.is_inbound() && !connection.stream.get_session().has_started()) {
    const net::InputState input = net::poll_input(connection.stream.get_socket());
    if (input == net::InputState::Empty) return flush_connection(connection);
    // A backlog of connections that their clients have abandoned must not cost a key exchange each.
    if (input == net::InputState::Closed) {
      RECKON_COUNT_EVENT("net_handshake_skipped");
      return close_connection(connection, {ErrorCode::IoError, "closed before the handshake"});
    }
  }
  receive_frames(connection);
  if (connection.connector) return;
  if (connection.stream.get_session().is_key_undecided())
    return refuse_undecided_key(connection.id);
  if (connection.state == State::Opening && connection.stream.get_session().is_established()) {
    finish_handshake(connection);
  }
  flush_connection(connection);
}

void TlsTransport::refuse_undecided_key(ConnectionId id) {
  confirm_keys_(guard_.bind([this, id](bool is_confirmed) {
    if (Connection* connection = connections_.find(id)) {
      close_connection(*connection, connection->stream.refuse_key(is_confirmed));
    }
  }));
}

// No frame has been sent, so the handler need not learn of the first attempt.
void TlsTransport::restart_without_ticket(Connection& connection) {
  RECKON_COUNT_EVENT("net_ticket_refused");
  loop_.unwatch_descriptor(connection.stream.get_socket().get());
  connection.handshake_timer.cancel();
  connection.stream.restart_without_ticket();
  start_connector(connection);
}

void TlsTransport::finish_handshake(Connection& connection) {
  ++handshake_count_;
  connection.handshake_timer.cancel();
  connections_.mark_established(connection);
  // Replication completes requests that were already admitted, so it precedes new client requests.
  const net::TlsSession& session = connection.stream.get_session();
  const bool is_replication =
      session.get_channel() == Channel::Data && is_between_nodes(connection);
  connection.is_high_priority = connection.is_control() || is_replication;
  if (connection.is_high_priority) {
    // Paxos and the relayed heartbeats must not queue behind thousands of nodes. A leader that is
    // overloaded then delays only its own nodes, which move to the other monitors.
    const bool is_node_of_monitor =
        listener_ && key_.role == Role::Monitor && !connection.is_peer_monitor();
    loop_.set_watch_priority(connection.stream.get_socket().get(), is_node_of_monitor
                                                                       ? EventLoop::Priority::Medium
                                                                       : EventLoop::Priority::High);
  }
  if (is_server_role(connection.is_inbound() ? session.get_peer_key()->role : key_.role)) {
    net::enable_fast_retransmission(connection.stream.get_socket(), options_.dead_peer_timeout);
  }
  resumption_count_ += session.uses_ticket();
  const AccessKey* client_key = session.uses_ticket() ? nullptr : session.get_peer_key().get();
  for (Frame& frame : tickets_.build_initial_frames(session.get_channel(), client_key)) {
    send(connection.id, std::move(frame));
  }
}

void TlsTransport::broadcast_control_frame(const Frame& frame) {
  for (const Connection* connection : connections_.get_all()) {
    if (connection->is_control() && connection->state == State::Established)
      send(connection->id, frame);
  }
}

void TlsTransport::handle_events(Connection& connection, uint32_t events) {
  if (connection.state == State::Opening) return schedule_handshake_step(connection);
  if (connection.is_bulk() || connection.has_large_replies()) {
    // The step usually runs in this iteration, and flush_connection() then restores the events.
    if (connection.is_bulk_step_scheduled) {
      loop_.set_watched_events(connection.stream.get_socket().get(), kNoEvents);
    }
    connection.ready_events |= events;
    return schedule_bulk_step(connection);
  }
  if (connection.stream.can_receive(events)) receive_frames(connection);
  if (connection.has_large_replies()) return schedule_bulk_step(connection);
  // Replies are sent while the socket and its keys are in the CPU cache. Requests wait for the end
  // of the iteration, because replies on other connections cause further ones.
  if (connection.is_inbound() || !connection.is_flush_scheduled) flush_connection(connection);
}

void TlsTransport::receive_frames(Connection& connection) {
  Result<void> result = connection.stream.receive([&](Frame&& frame) {
    deliver_frame(connection, std::move(frame));
    // Each request on a Bulk connection may read or append 1 MiB, so it gets a step of its own.
    return connection.state != State::Closed && !(connection.is_bulk() && connection.is_inbound());
  });
  if (result) result = charge_partial_frame(connection);
  if (result) return;
  if (result.error().code == ErrorCode::AccessDenied && !connection.is_inbound() &&
      connection.stream.get_session().uses_ticket()) {
    return restart_without_ticket(connection);
  }
  close_connection(connection, result.error());
}

Result<void> TlsTransport::charge_partial_frame(Connection& connection) {
  net::FrameStream& stream = connection.stream;
  if (connection.state == State::Closed || !stream.has_partial_frame()) return {};
  const auto& key = stream.get_session().get_peer_key();
  if (!key || key->role != Role::Client) return {};
  const Result<bool> is_admitted =
      receive_budget_.record_frame(connection.id, key->name, stream.get_partial_frame_size());
  RECKON_RETURN_IF_ERROR(is_admitted);
  stream.set_receiving_paused(!*is_admitted);
  return {};
}

void TlsTransport::resume_receiving(ConnectionId id) {
  Connection& connection = *connections_.find(id);
  connection.stream.set_receiving_paused(false);
  connection.ready_events |= EPOLLIN;
  schedule_bulk_step(connection);
}

void TlsTransport::close_for_stalled_frame(ConnectionId id) {
  close_connection(*connections_.find(id), {ErrorCode::Timeout, "an incomplete frame timed out"});
}

void TlsTransport::deliver_frame(Connection& connection, Frame&& frame) {
  receive_budget_.remove_frame(connection.id);
  // The ticket must precede the first reply, after which a client may close the connection.
  if (connection.state == State::Opening) finish_handshake(connection);
  if (frame.kind == FrameKind::Notice) {
    if (tickets_.handle_frame(frame, !connection.is_inbound(), connection.is_peer_monitor()))
      return;
  } else if (frame.kind != FrameKind::Request && --connection.unanswered_count > 0) {
    connection.progress_time = loop_.get_time();
  }
  if (handler_ == nullptr || loop_.has_failed()) return;
  handler_->handle_frame(connection.id, connection.stream.get_session().get_peer_key(),
                         std::move(frame));
}

void TlsTransport::flush_connection(Connection& connection) {
  if (connection.state == State::Closed || loop_.has_failed()) return;
  connections_.mark_used(connection);
  if (should_offload(connection)) offload_large_frames(connection);
  if (const Result<void> result = connection.stream.flush(); !result) {
    return close_connection(connection, result.error());
  }
  // Otherwise one iteration could admit more writes than its one batch for each peer replicates.
  if (connection.is_high_priority && connection.stream.has_pending_batch()) {
    loop_.limit_normal_dispatch();
  }
  uint32_t events = connection.stream.get_awaited_events();
  if (connection.state == State::Opening) events |= EPOLLONESHOT;
  loop_.set_watched_events(connection.stream.get_socket().get(), events == 0 ? kNoEvents : events);
}

void TlsTransport::schedule_output() {
  if (std::exchange(is_output_scheduled_, true)) return;
  loop_.defer_output(guard_.bind([this] { run_output(); }));
}

void TlsTransport::run_output() {
  is_output_scheduled_ = false;
  early_flush_count_ = 0;
  if (should_flush_in_parallel()) flush_in_parallel();
  for (const ConnectionId id : flush_queue_) {
    if (Connection* connection = connections_.find(id)) {
      connection->is_flush_scheduled = false;
      // The I/O threads have a fair queue of their own.
      const bool is_offloaded = connection->stream.has_io_threads() && should_offload(*connection);
      if (connection->has_large_replies() && !is_offloaded) {
        schedule_bulk_step(*connection);
      } else {
        flush_connection(*connection);
      }
    }
  }
  flush_queue_.clear();
  handshake_queue_.run_steps([this](ConnectionId id) {
    if (Connection* connection = connections_.find(id)) run_handshake_step(*connection);
  });
  if (!bulk_queue_.is_empty()) run_bulk_steps();
  if (!handshake_queue_.is_empty() || !bulk_queue_.is_empty()) schedule_output();
}

// A monitor answers heartbeats in batches. With thousands of nodes, one write for each would take
// half of its loop's time (journal/monitor-load.md).
bool TlsTransport::should_flush_in_parallel() const {
  return key_.role == Role::Monitor && flush_queue_.size() >= 2 * kMinFlushCountPerThread &&
         !loop_.has_failed() && loop_.detect_busy_loop();
}

// The loop waits for the threads, so each stream has one user at a time.
void TlsTransport::flush_in_parallel() {
  RECKON_COUNT_EVENT("net_parallel_flush");
  std::vector<std::pair<Connection*, Result<void>>> flushes;
  flushes.reserve(flush_queue_.size());
  for (const ConnectionId id : flush_queue_) {
    if (Connection* connection = connections_.find(id))
      flushes.emplace_back(connection, Result<void>());
  }
  const size_t worker_count =
      std::min(flush_queue_.size() / kMinFlushCountPerThread - 1, kMaxFlushThreadCount);
  net::run_in_parallel(flush_threads_, worker_count, flushes.size(), [&](size_t index) {
    net::FrameStream& stream = flushes[index].first->stream;
    if (stream.has_io_threads() || stream.get_queued_size() >= kMinBulkSize) return;
    flushes[index].second = catch_allocation_failure([&] { return stream.flush(); });
  });
  for (const auto& [connection, result] : flushes) {
    if (!result) close_connection(*connection, result.error());
  }
}

bool TlsTransport::is_between_nodes(const Connection& connection) const {
  return key_.role == Role::Node &&
         (!connection.is_inbound() ||
          connection.stream.get_session().get_peer_key()->role == Role::Node);
}

// Each access key gets an equal share of the steps, however many connections it has.
net::IoThreadPool::Share TlsTransport::get_share(const Connection& connection) const {
  if (!connection.is_inbound() || is_between_nodes(connection)) return {"", kReplicationStepCost};
  return {connection.stream.get_session().get_peer_key()->name, kClientStepCost};
}

void TlsTransport::schedule_bulk_step(Connection& connection) {
  if (std::exchange(connection.is_bulk_step_scheduled, true)) return;
  const auto [key_name, step_cost] = get_share(connection);
  bulk_queue_.push_item(key_name, step_cost, connection.id);
  schedule_output();
}

void TlsTransport::run_bulk_steps() {
  const MonotonicTime deadline = loop_.get_time() + kMaxBulkDuration;
  do {
    Connection* connection = connections_.find(bulk_queue_.pop_item());
    if (connection == nullptr) continue;
    connection->is_bulk_step_scheduled = false;
    const uint32_t events = std::exchange(connection->ready_events, 0) | EPOLLOUT;
    if (connection->stream.can_receive(events)) receive_frames(*connection);
    flush_connection(*connection);
  } while (!bulk_queue_.is_empty() && loop_.get_time() < deadline);
}

// A frame is faster, and takes less CPU time, without a handoff. A busy server offloads even a
// single frame that it receives, because the thread also computes the checksums.
bool TlsTransport::should_offload(const Connection& connection) const {
  const net::FrameStream& stream = connection.stream;
  if (!stream.has_large_frame() || connection.state != State::Established ||
      connection.is_control()) {
    return false;
  }
  loop_.record_large_frame();
  return loop_.detect_busy_loop() &&
         ((listener_ && stream.has_large_input()) || connection.unanswered_count > 1 ||
          !bulk_queue_.is_empty() ||
          counters_.queued_bytes >= std::min(stream.get_queued_size(), kMiB) + kMinBulkSize);
}

// If the process cannot start a thread, the loop keeps the frames.
void TlsTransport::offload_large_frames(Connection& connection) {
  const auto report_progress = [this, id = connection.id] {
    try {
      loop_.post(guard_.bind([this, id] { handle_io_thread_progress(id); }));
    } catch (const std::bad_alloc&) {
      loop_.post_allocation_failure();
    }
  };
  net::FrameStream& stream = connection.stream;
  if (stream.has_io_threads() ||
      stream.attach_io_threads(loop_.get_io_threads(), get_share(connection), report_progress)) {
    stream.offload_large_frames(inspectors_);
  }
}

void TlsTransport::handle_io_thread_progress(ConnectionId id) {
  Connection* connection = connections_.find(id);
  if (connection == nullptr) return;
  const Result<void> result = connection->stream.check_io_threads();
  if (!result) return close_connection(*connection, result.error());
  handle_events(*connection, EPOLLIN | EPOLLOUT);
}

void TlsTransport::close_longest_queue() {
  Connection* connection = std::ranges::max(connections_.get_all(), {}, [](Connection* candidate) {
    return candidate->stream.get_queued_size();
  });
  RECKON_COUNT_EVENT("net_send_queue_overflowed");
  close_connection(*connection,
                   {ErrorCode::Overloaded, fmt::format("the send queue overflowed at {} bytes",
                                                       connection->stream.get_queued_size())});
}

void TlsTransport::close_connection(Connection& connection, const Error& cause) {
  Error reason{ErrorCode::ConnectFailed,
               fmt::format("connection {} {}: {}", connection.is_inbound() ? "from" : "to",
                           connection.peer.address, cause.message)};
  if (connection.stream.get_session().is_established()) {
    reason.code = ErrorCode::ConnectionLost;
  } else if (cause.code == ErrorCode::AccessDenied) {
    reason.code = ErrorCode::AccessDenied;
  }
  if (connection.is_inbound() &&
      (cause.code == ErrorCode::AccessDenied || cause.code == ErrorCode::ProtocolError)) {
    log_refusal(reason);
  }

  const FileDescriptor& socket = connection.stream.get_socket();
  if (socket.is_open()) loop_.unwatch_descriptor(socket.get());
  connection.stream.close();
  receive_budget_.remove_frame(connection.id);
  connection.connector.reset();
  connection.handshake_timer.cancel();
  // The callback owns the connection, because a caller of this method may still refer to it.
  // So a failed allocation must not destroy it either.
  const auto closed = std::make_shared<std::unique_ptr<Connection>>();
  loop_.defer(guard_.bind([this, closed, reason = std::move(reason)] {
    if (handler_ != nullptr) handler_->handle_disconnect((*closed)->id, reason);
  }));
  *closed = connections_.remove(connection);
}

void TlsTransport::log_refusal(const Error& reason) {
  RECKON_COUNT_EVENT("net_connection_refused");
  const MonotonicTime time = loop_.get_time();
  if (time < next_refusal_log_time_) return;
  next_refusal_log_time_ = time + kRefusalLogInterval;
  spdlog::warn("refused {}", reason.message);
}

}  // namespace reckon
