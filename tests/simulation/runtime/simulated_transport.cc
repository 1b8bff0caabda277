#include "simulation/runtime/simulated_transport.h"

#include "simulation/runtime/frame_socket.h"
#include "simulation/runtime/simulated_machine.h"
#include "simulation/runtime/tcp_socket.h"

namespace reckon {

Result<void> SimulatedTransport::listen(const Destination& self, KeyLookup key_lookup) {
  SimulatedTransport*& listener = network_.listeners_[self.address];
  if (listener != nullptr && listener->is_listening()) {
    return make_error(ErrorCode::IoError, "cannot listen on {}: address in use", self.address);
  }
  listener = this;
  server_id_ = self.server_id;
  key_lookup_ = std::move(key_lookup);
  return {};
}

ConnectionId SimulatedTransport::connect(const Destination& destination, Channel channel) {
  ConnectionId& connection = outbound_connections_[destination].at(static_cast<size_t>(channel));
  if (find_open_socket(connection) == nullptr) {
    std::shared_ptr<SimulatedSocket> socket;
    if (network_.options_.tcp) {
      socket = create_socket<TcpSocket>();
    } else {
      socket = create_socket<FrameSocket>();
    }
    connection = socket->get_id();
    if (process_.is_running()) socket->start_handshake(destination, channel);
  }
  return connection;
}

bool SimulatedTransport::is_connected(const Destination& destination, Channel channel) const {
  const auto entry = outbound_connections_.find(destination);
  if (entry == outbound_connections_.end()) return false;
  const SimulatedSocket* socket = find_open_socket(entry->second.at(static_cast<size_t>(channel)));
  return socket != nullptr && socket->is_established();
}

void SimulatedTransport::set_reverse_connection(const Destination& destination,
                                                ConnectionId connection) {
  const SimulatedSocket* const socket = find_open_socket(connection);
  if (socket != nullptr && socket->get_channel() == Channel::Data) {
    reverse_connections_[destination] = connection;
  }
}

std::optional<ConnectionId> SimulatedTransport::find_reverse_connection(
    const Destination& destination) const {
  const auto entry = reverse_connections_.find(destination);
  if (entry == reverse_connections_.end() || find_open_socket(entry->second) == nullptr) return {};
  return entry->second;
}

void SimulatedTransport::send(ConnectionId connection, Frame frame) {
  if (!frame.continuation.empty()) {
    std::string body(frame.body.view());
    for (const Bytes& part : std::exchange(frame.continuation, {})) body += part.view();
    frame.body = Bytes::from_string(std::move(body));
  }
  RECKON_ASSERT(frame.body.size() <= kMaxFrameBodySize, "message type {} has {} bytes", frame.type,
                frame.body.size());
  SimulatedSocket* const socket = find_open_socket(connection);
  if (socket != nullptr && process_.is_running()) socket->send_frame(std::move(frame));
}

void SimulatedTransport::close(ConnectionId connection) {
  if (SimulatedSocket* const socket = find_open_socket(connection)) socket->close_gracefully();
}

void SimulatedTransport::close_revoked_connections() {
  for (const auto& [connection, socket] : sockets_) {
    if (!socket->get_peer_key()) continue;
    const auto current_key = key_lookup_(socket->get_peer_key()->name);
    if (!current_key || *current_key != *socket->get_peer_key()) socket->close_gracefully();
  }
}

std::string SimulatedTransport::get_peer_host(ConnectionId connection) const {
  const SimulatedSocket* const socket = find_open_socket(connection);
  if (socket == nullptr || !socket->is_established()) return {};
  return socket->get_peer_transport()->get_machine().get_name();
}

bool SimulatedTransport::is_stalled(ConnectionId connection) const {
  const SimulatedSocket* const socket = find_open_socket(connection);
  return socket != nullptr && socket->is_stalled();
}

Duration SimulatedTransport::get_stall_duration(ConnectionId connection) const {
  return is_stalled(connection) ? find_open_socket(connection)->get_stall_duration() : 0s;
}

bool SimulatedTransport::is_transferring(ConnectionId connection) const {
  const SimulatedSocket* const socket = find_open_socket(connection);
  return socket != nullptr && socket->is_transferring();
}

size_t SimulatedTransport::get_partial_frame_size(ConnectionId connection) const {
  const SimulatedSocket* const socket = find_open_socket(connection);
  return socket != nullptr ? socket->get_partial_frame_size() : 0;
}

Duration SimulatedTransport::get_handshake_delay() const {
  const SimulatedEventLoop* const loop = process_.get_event_loop();
  return loop == nullptr ? 0s : loop->get_handshake_delay();
}

void SimulatedTransport::close_stalled_connections(const Destination& destination) {
  const auto close_if_stalled = [this](ConnectionId connection) {
    if (is_stalled(connection)) find_open_socket(connection)->close_with_reset();
  };
  std::ranges::for_each(outbound_connections_[destination], close_if_stalled);
  if (const auto connection = find_reverse_connection(destination)) close_if_stalled(*connection);
}

void SimulatedTransport::reset_connections() {
  for (const auto& [connection, socket] : sockets_) socket->close_with_reset();
}

void SimulatedTransport::abort_connections() {
  for (const auto& [connection, socket] : sockets_) socket->close_silently();
}

SimulatedMachine& SimulatedTransport::get_machine() const { return process_.get_machine(); }

bool SimulatedTransport::is_listening() const { return key_lookup_ && process_.is_running(); }

bool SimulatedTransport::is_backlog_full() const {
  const SimulatedEventLoop* const loop = process_.get_event_loop();
  return loop != nullptr && loop->get_event_count(SimulatedEventLoop::Phase::Handshake) >=
                                network_.options_.listen_backlog;
}

std::shared_ptr<const AccessKey> SimulatedTransport::authenticate_key(
    const AccessKey& presented_key, Channel channel) const {
  std::shared_ptr<const AccessKey> key = key_lookup_(presented_key.name);
  const bool is_accepted =
      key && key->secret == presented_key.secret && may_open_channel(key->role, channel);
  return is_accepted ? key : nullptr;
}

SimulatedSocket* SimulatedTransport::find_open_socket(ConnectionId connection) const {
  const auto socket = sockets_.find(connection);
  return socket != sockets_.end() && socket->second->is_open() ? socket->second.get() : nullptr;
}

void SimulatedTransport::receive_frame(const SimulatedSocket& socket, Frame frame) {
  if (handler_ == nullptr || !process_.is_running()) return;
  EventQueue::set_log_source(get_machine().get_name());
  handler_->handle_frame(socket.get_id(), socket.get_peer_key(), std::move(frame));
}

void SimulatedTransport::report_disconnect(ConnectionId connection, Error reason) {
  process_.defer([this, connection, reason = std::move(reason)] {
    sockets_.erase(connection);
    if (handler_ != nullptr) handler_->handle_disconnect(connection, reason);
  });
}

AccessKey make_test_key(Role role) {
  return {.name = fmt::format("test-role-{}", static_cast<int>(role)),
          .secret = std::string(AccessKey::kSecretSize, static_cast<char>(role)),
          .role = role,
          .pool_rights = {{"*", true, true}}};
}

std::shared_ptr<const AccessKey> find_test_key(std::string_view name) {
  for (const Role role : {Role::Client, Role::Node, Role::Monitor, Role::Admin}) {
    AccessKey key = make_test_key(role);
    if (key.name == name) return std::make_shared<const AccessKey>(std::move(key));
  }
  return nullptr;
}

}  // namespace reckon
