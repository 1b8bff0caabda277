#include "client/attempts/relay_table.h"

#include <absl/algorithm/container.h>

namespace reckon {
namespace {

// A prime above any node count, so that its multiples visit every node, in distant racks.
constexpr uint64_t kNodeStride = 2'654'435'761;
// Enough for a storage node to find a relay of its own.
constexpr Duration kRelayPingTimeout = 1s;
// A monitor is polled at most once in this interval, unless it serves as a relay.
constexpr Duration kMonitorPollInterval = 3s;
// Relays, failed pings and outdated maps are forgotten after this long.
constexpr Duration kStateLifetime = 5s;

}  // namespace

RelayTable::RelayTable(Scheduler& scheduler, Transport& transport, NodeHealth& health,
                       MonitorConnection::UseCounts& monitor_use_counts,
                       const std::vector<Address>& configured_monitors)
    : transport_(transport),
      health_(health),
      monitor_use_counts_(monitor_use_counts),
      configured_monitors_(configured_monitors),
      first_monitor_index_(scheduler.generate_random()),
      node_cursor_(scheduler.generate_random()),
      idle_timer_(scheduler) {}

Destination RelayTable::select_server(const ClusterMap& map, const Query& query,
                                      MonotonicTime time) {
  const std::optional<Destination> node = find_responsive_node(map, query, time);
  if (node && has_recently_replied(*node, time)) return *node;
  // Unlike a monitor, a node that cannot reach the target finds a relay or gets it marked down.
  const bool needs_node = query.target && std::exchange(has_monitor_ping_failed_, false);
  if (!needs_node) {
    if (std::optional<Destination> monitor = select_monitor(map, query, time)) return *monitor;
  }
  return node ? *node : select_any_node(map, query, time);
}

bool RelayTable::is_cut_off(MonotonicTime time) const {
  return health_.get_silence_duration(time) >= kMonitorDelay;
}

bool RelayTable::has_recently_replied(const Destination& server, MonotonicTime time) {
  return get_last_reply_time(server) >= time - kMonitorDelay;
}

MonotonicTime RelayTable::get_last_reply_time(const Destination& server) {
  const std::optional<NodeId> node = server.server_id.get_node_id();
  return node ? health_.get_last_reply_time(*node) : servers_[server].last_reply_time;
}

bool RelayTable::is_suitable(const Destination& server, const Query& query, MonotonicTime time) {
  if ((query.target && server.server_id == *query.target) ||
      absl::c_linear_search(query.excluded_servers, server)) {
    return false;
  }
  const auto entry = servers_.find(server);
  if (entry == servers_.end()) return true;
  const ServerState state = entry->second;
  const bool is_poll_overdue = state.unanswered_poll_time > get_last_reply_time(server) &&
                               state.unanswered_poll_time <= time - query.poll_timeout;
  const bool is_ping_overdue = state.unanswered_ping_time > time - kStateLifetime &&
                               state.unanswered_ping_time <= time - kRelayPingTimeout;
  return !is_poll_overdue && !(query.target && is_ping_overdue) &&
         state.outdated_map_time <= time - kStateLifetime;
}

std::optional<Destination> RelayTable::find_responsive_node(const ClusterMap& map,
                                                            const Query& query,
                                                            MonotonicTime time) {
  std::optional<Destination> best_node;
  std::pair best_rank(false, MonotonicTime::min());
  for (const NodeInfo& node : map.get_nodes()) {
    const MonotonicTime reply_time = health_.get_last_reply_time(node.id);
    // A node that is down but answers usually lacks its links to the others.
    const std::pair rank(reply_time >= time - kMonitorDelay && map.get_liveness(node.id).is_up,
                         reply_time);
    if (rank <= best_rank || health_.is_silent(node.id)) continue;
    Destination destination{node.id, node.address};
    if (!is_suitable(destination, query, time)) continue;
    best_node = std::move(destination);
    best_rank = rank;
  }
  return best_node;
}

std::optional<Destination> RelayTable::select_monitor(const ClusterMap& map, const Query& query,
                                                      MonotonicTime time) {
  std::vector<Destination> monitors;
  const std::span<const MonitorInfo> members = map.get_monitors();
  monitors.reserve(members.size() + configured_monitors_.size());
  for (size_t offset = 0; offset < members.size(); ++offset) {
    monitors.emplace_back(members[(first_monitor_index_ + offset) % members.size()].address);
  }
  // The map may be older than the addresses of all monitors.
  monitors.insert(monitors.end(), configured_monitors_.begin(), configured_monitors_.end());

  const bool has_waited = is_cut_off(time) || time - query.start_time >= kMonitorDelay;
  for (const Destination& monitor : monitors) {
    if (query.target && (has_waited || has_relays()) && has_recently_replied(monitor, time) &&
        is_suitable(monitor, query, time)) {
      return monitor;
    }
  }
  if (!has_waited) return std::nullopt;
  for (const Destination& monitor : monitors) {
    if (servers_[monitor].last_poll_time <= time - kMonitorPollInterval) return monitor;
  }
  return std::nullopt;
}

Destination RelayTable::select_any_node(const ClusterMap& map, const Query& query,
                                        MonotonicTime time) {
  const std::span<const NodeInfo> nodes = map.get_nodes();
  // The map may be so old that only nodes which it shows as down are running. After a whole cycle
  // without a candidate, any node is better than none.
  for (size_t step_count = 0;; ++step_count) {
    const NodeInfo& node = nodes[++node_cursor_ * kNodeStride % nodes.size()];
    Destination destination{node.id, node.address};
    if (step_count == 2 * nodes.size() ||
        ((step_count >= nodes.size() || map.get_liveness(node.id).is_up) &&
         !health_.is_silent(node.id) && is_suitable(destination, query, time))) {
      return destination;
    }
  }
}

void RelayTable::record_poll(const Destination& server, MonotonicTime time) {
  const MonotonicTime last_reply_time = get_last_reply_time(server);
  ServerState& state = servers_[server];
  state.last_poll_time = last_poll_time_ = time;
  if (state.unanswered_poll_time <= last_reply_time) state.unanswered_poll_time = time;
}

void RelayTable::record_poll_reply(const Destination& server, bool is_current, MonotonicTime time) {
  ServerState& state = servers_[server];
  state.last_reply_time = last_poll_reply_time_ = time;
  state.outdated_map_time = is_current ? MonotonicTime::min() : time;
}

void RelayTable::record_ping(const Destination& relay, MonotonicTime time) {
  ServerState& state = servers_[relay];
  if (state.unanswered_ping_time <= time - kStateLifetime) state.unanswered_ping_time = time;
  if (relay.server_id.get_node_id()) return;
  monitor_connections_[relay.address] =
      std::make_unique<MonitorConnection>(transport_, monitor_use_counts_, relay);
  record_relayed_send();
}

void RelayTable::record_ping_reply(const Destination& relay, NodeId target, bool has_reached_target,
                                   MonotonicTime time) {
  ServerState& state = servers_[relay];
  state.last_reply_time = time;
  state.unanswered_ping_time = MonotonicTime::min();
  if (!has_reached_target || !health_.is_unreachable(target)) return;
  relays_.insert_or_assign(target, relay);
  record_relayed_send();
}

const Destination* RelayTable::find_relay(NodeId target) {
  if (relays_.empty()) return nullptr;
  if (!health_.is_unreachable(target)) relays_.erase(target);
  const auto entry = relays_.find(target);
  return entry == relays_.end() ? nullptr : &entry->second;
}

void RelayTable::remove_relay(NodeId target, const Destination& relay) {
  const auto entry = relays_.find(target);
  if (entry != relays_.end() && entry->second == relay) relays_.erase(entry);
}

void RelayTable::record_relayed_send() {
  idle_timer_.start(kStateLifetime, [this] {
    relays_.clear();
    monitor_connections_.clear();
  });
}

}  // namespace reckon
