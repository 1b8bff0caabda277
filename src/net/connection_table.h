#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/intrusive/list.hpp>

#include "net/connector.h"
#include "net/descriptor_limit.h"
#include "net/frame_stream.h"
#include "runtime/datagram_host.h"

namespace reckon::net {

struct Connection : boost::intrusive::list_base_hook<> {
  template <typename... StreamArguments>
  Connection(Scheduler& scheduler, Destination destination, StreamArguments&&... arguments)
      : stream(std::forward<StreamArguments>(arguments)...),
        peer(std::move(destination)),
        handshake_timer(scheduler) {}

  bool is_inbound() const { return stream.get_session().is_server(); }
  bool is_control() const { return stream.get_session().get_channel() == Channel::Control; }
  bool is_bulk() const { return stream.get_session().get_channel() == Channel::Bulk; }
  // Whether a client's replies need more than one write.
  bool has_large_replies() const {
    return stream.get_queued_size() >= kMinBulkSize && is_inbound() && !is_high_priority &&
           state == State::Established;
  }
  // Requires an established session.
  bool is_peer_monitor() const {
    return is_inbound() ? stream.get_session().get_peer_key()->role == Role::Monitor
                        : !peer.server_id.get_node_id();
  }
  // Of the Control connections, only a monitor's established ones to nodes may be closed at the
  // connection limit. After one call to each node, they would otherwise leave no socket for
  // requests.
  bool is_evictable() const { return !is_control() || (!is_inbound() && !is_peer_monitor()); }

  enum class State : uint8_t { Opening, Established, Closed };

  // ConnectionTable maintains these two.
  ConnectionId id;
  State state = State::Opening;

  bool is_high_priority = false;
  bool is_flush_scheduled = false;
  bool is_bulk_step_scheduled = false;
  // The epoll events for which that step was scheduled.
  uint32_t ready_events = 0;
  // The requests that were sent on the connection, less the replies.
  int64_t unanswered_count = 0;
  // While that is positive, the time of the last reply or of the first unanswered request.
  MonotonicTime progress_time;
  std::optional<SocketReservation> socket_reservation;
  FrameStream stream;
  // Of an inbound connection, only the address is known.
  Destination peer;
  // Caches the result of DatagramHost::find_peer_ip().
  std::optional<IpAddress> peer_ip;
  // Set while an outbound connection has no socket.
  std::unique_ptr<Connector> connector;
  Timer handshake_timer;
};

// Owns the open connections of a transport, finds them, and chooses which to close under pressure.
class ConnectionTable {
 public:
  Connection& add(std::unique_ptr<Connection> connection);
  void reserve_socket(Connection& connection);
  void mark_established(Connection& connection);
  void mark_used(Connection& connection);
  // `destination` is the peer of the inbound `connection`.
  void set_reverse(const Destination& destination, const Connection& connection);
  std::unique_ptr<Connection> remove(Connection& connection);

  // Each returns null if there is no such connection.
  Connection* find(ConnectionId id) const;
  Connection* find_outbound(const Destination& destination, Channel channel) const;
  Connection* find_reverse(const Destination& destination) const;
  // Returns the least recently used connection, among the evictable ones. While more than a
  // quarter of all connections are opening, returns the oldest of those instead, so that peers
  // without a key cannot displace the rest.
  Connection* find_eviction_candidate();
  // Returns the least recently used evictable connection that has no unanswered request, or whose
  // `progress_time` precedes `min_progress_time`.
  Connection* find_idle_connection(MonotonicTime min_progress_time);

  std::vector<Connection*> get_all() const;
  // Allocates nothing. `function` must not add or remove a connection.
  void visit_connections(auto function) const {
    for (const auto& [id, connection] : connections_) function(*connection);
  }
  size_t get_count() const { return connections_.size(); }
  size_t get_socket_count() const { return socket_count_; }

 private:
  using List = boost::intrusive::list<Connection>;

  auto& get_outbound_index(const Connection& connection);
  void unlink(Connection& connection);

  ConnectionId last_id_;
  size_t socket_count_ = 0;
  absl::flat_hash_map<ConnectionId, std::unique_ptr<Connection>> connections_;
  // Indexed by channel.
  std::array<absl::flat_hash_map<Destination, Connection*>, kChannelCount> outbound_connections_;
  // An entry outlives its connection. There is at most one for each storage node address.
  absl::flat_hash_map<Destination, ConnectionId> reverse_connection_ids_;
  // The evictable connections, oldest first.
  List opening_;
  List established_;
};

}  // namespace reckon::net
