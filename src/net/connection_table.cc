#include "net/connection_table.h"

namespace reckon::net {

auto& ConnectionTable::get_outbound_index(const Connection& connection) {
  return outbound_connections_[static_cast<size_t>(connection.stream.get_session().get_channel())];
}

Connection& ConnectionTable::add(std::unique_ptr<Connection> connection) {
  ++last_id_.value;
  Connection& added = *(connections_[last_id_] = std::move(connection));
  added.id = last_id_;
  if (!added.is_inbound()) get_outbound_index(added)[added.peer] = &added;
  if (added.is_inbound()) reserve_socket(added);
  if (!added.is_control()) opening_.push_back(added);
  return added;
}

void ConnectionTable::reserve_socket(Connection& connection) {
  connection.socket_reservation.emplace();
  ++socket_count_;
}

void ConnectionTable::mark_established(Connection& connection) {
  unlink(connection);
  connection.state = Connection::State::Established;
  if (connection.is_evictable()) established_.push_back(connection);
}

void ConnectionTable::mark_used(Connection& connection) {
  if (connection.state != Connection::State::Established || !connection.is_linked()) return;
  established_.splice(established_.end(), established_, established_.iterator_to(connection));
}

void ConnectionTable::set_reverse(const Destination& destination, const Connection& connection) {
  reverse_connection_ids_[destination] = connection.id;
}

std::unique_ptr<Connection> ConnectionTable::remove(Connection& connection) {
  unlink(connection);
  connection.state = Connection::State::Closed;
  socket_count_ -= connection.socket_reservation.has_value();
  connection.socket_reservation.reset();
  if (!connection.is_inbound()) get_outbound_index(connection).erase(connection.peer);
  return std::move(connections_.extract(connection.id).mapped());
}

void ConnectionTable::unlink(Connection& connection) {
  List& list = connection.state == Connection::State::Opening ? opening_ : established_;
  if (connection.is_linked()) list.erase(list.iterator_to(connection));
}

Connection* ConnectionTable::find(ConnectionId id) const {
  const auto entry = connections_.find(id);
  return entry == connections_.end() ? nullptr : entry->second.get();
}

Connection* ConnectionTable::find_outbound(const Destination& destination, Channel channel) const {
  const auto& index = outbound_connections_[static_cast<size_t>(channel)];
  const auto entry = index.find(destination);
  return entry == index.end() ? nullptr : entry->second;
}

Connection* ConnectionTable::find_reverse(const Destination& destination) const {
  const auto entry = reverse_connection_ids_.find(destination);
  return entry == reverse_connection_ids_.end() ? nullptr : find(entry->second);
}

Connection* ConnectionTable::find_eviction_candidate() {
  List& list = established_.empty() || 4 * opening_.size() > get_count() ? opening_ : established_;
  return list.empty() ? nullptr : &list.front();
}

Connection* ConnectionTable::find_idle_connection(MonotonicTime min_progress_time) {
  for (Connection& connection : established_) {
    if (connection.unanswered_count <= 0 || connection.progress_time < min_progress_time)
      return &connection;
  }
  return nullptr;
}

std::vector<Connection*> ConnectionTable::get_all() const {
  std::vector<Connection*> connections;
  connections.reserve(connections_.size());
  for (const auto& [id, connection] : connections_) connections.push_back(connection.get());
  return connections;
}

}  // namespace reckon::net
