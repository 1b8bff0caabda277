#include "client/attempts/relay_table.h"

namespace reckon {
namespace {

// A prime above any node count, so that its multiples visit every node, in distant racks.
constexpr uint64_t kNodeStride = 2'654'435'761;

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
  return health_.get_silence_duration(time) >= durations::kOutage;
}

bool RelayTable::has_recently_replied(const Destination& server, MonotonicTime time) {
  return get_last_reply_time(server) >= time - durations::kOutage;
}

MonotonicTime RelayTable::get_last_reply_time(const Destination& server) {
  const std::optional<NodeId> node = server.server_id.get_node_id();
  return node ? health_.get_last_reply_time(*node) : servers_[server].last_reply_time;
}

bool RelayTable::is_suitable(const Destination& server, const Query& query, MonotonicTime time) {
  if (query.target && server.server_id == *query.target) return false;
  const auto entry = servers_.find(server);
  if (entry == servers_.end()) return true;
  const ServerState state = entry->second;
  const bool is_poll_overdue = state.unanswered_poll_time > get_last_reply_time(server) &&
                               state.unanswered_poll_time <= time - query.poll_timeout;
  // The timeout is enough for a storage node to find a relay of its own.
  const bool is_ping_overdue = state.unanswered_ping_time > time - durations::kServiceBound &&
                               (state.unanswered_ping_time <= time - durations::kMaxTimeout ||
                                state.pinged_target == query.target);
  return !is_poll_overdue && !(query.target && is_ping_overdue) &&
         state.outdated_map_time <= time - durations::kServiceBound;
}

std::optional<Destination> RelayTable::find_responsive_node(const ClusterMap& map,
                                                            const Query& query,
                                                            MonotonicTime time) {
  std::optional<Destination> best_node;
  std::pair best_rank(false, MonotonicTime::min());
  for (const NodeInfo& node : map.get_nodes()) {
    const MonotonicTime reply_time = health_.get_last_reply_time(node.id);
    // A node that is down but answers usually lacks its links to the others.
    const std::pair rank(reply_time >= time - durations::kOutage && map.get_liveness(node.id).is_up,
                         reply_time);
    if (rank <= best_rank || health_.is_silent(node.id)) continue;
    Destination destination{node.id, node.address};
    if (!is_suitable(destination, query, time)) continue;
    best_node = std::move(destination);
    best_rank = rank;
  }
  return best_node;
}

std::vector<Destination> RelayTable::list_monitors(const ClusterMap& map) const {
  std::vector<Destination> monitors;
  const std::span<const MonitorInfo> members = map.get_monitors();
  monitors.reserve(members.size() + configured_monitors_.size());
  for (size_t offset = 0; offset < members.size(); ++offset) {
    monitors.emplace_back(members[(first_monitor_index_ + offset) % members.size()].address);
  }
  // The map may be older than the addresses of all monitors.
  monitors.insert(monitors.end(), configured_monitors_.begin(), configured_monitors_.end());
  return monitors;
}

std::optional<Destination> RelayTable::select_monitor(const ClusterMap& map, const Query& query,
                                                      MonotonicTime time) {
  const bool has_waited = is_cut_off(time) || time - query.start_time >= durations::kOutage;
  for (const Destination& monitor : list_monitors(map)) {
    if (query.target && (has_waited || has_relays()) && has_recently_replied(monitor, time) &&
        is_suitable(monitor, query, time)) {
      return monitor;
    }
  }
  return has_waited ? find_due_monitor(map, time) : std::nullopt;
}

std::optional<Destination> RelayTable::find_due_monitor(const ClusterMap& map, MonotonicTime time) {
  for (const Destination& monitor : list_monitors(map)) {
    if (servers_[monitor].last_poll_time <= time - durations::kMonitorPollInterval) return monitor;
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

void RelayTable::record_ping(const Destination& relay, NodeId target, MonotonicTime time) {
  ServerState& state = servers_[relay];
  if (state.unanswered_ping_time <= time - durations::kServiceBound)
    state.unanswered_ping_time = time;
  state.pinged_target = target;
  if (relay.server_id.get_node_id()) return;
  monitor_connections_[relay.address] =
      std::make_unique<MonitorConnection>(transport_, monitor_use_counts_, relay);
  record_relayed_send();
}

void RelayTable::record_ping_reply(const Destination& relay, MonotonicTime time) {
  ServerState& state = servers_[relay];
  state.last_reply_time = time;
  state.unanswered_ping_time = MonotonicTime::min();
}

bool RelayTable::add_relay(NodeId target, const Destination& server, MonotonicTime send_time,
                           MonotonicTime time) {
  const Relay* const relay = find_relay(target);
  if (health_.get_last_reply_time(target) > send_time ||
      (relay != nullptr && (relay->server == server || relay->found_time > send_time))) {
    return false;
  }
  relays_.insert_or_assign(target, Relay{server, ++last_relay_id_, time});
  record_relayed_send();
  return true;
}

const RelayTable::Relay* RelayTable::find_relay(NodeId target) {
  if (relays_.empty()) return nullptr;
  const auto entry = relays_.find(target);
  if (entry == relays_.end()) return nullptr;
  if (health_.get_last_reply_time(target) <= entry->second.found_time) return &entry->second;
  relays_.erase(entry);
  return nullptr;
}

void RelayTable::remove_relay(NodeId target, uint32_t relay_id) {
  const auto entry = relays_.find(target);
  if (entry != relays_.end() && entry->second.id == relay_id) relays_.erase(entry);
}

MonotonicTime RelayTable::get_next_ping_time(NodeId target) const {
  if (next_ping_times_.empty()) return MonotonicTime::min();
  const auto entry = next_ping_times_.find(target);
  return entry == next_ping_times_.end() ? MonotonicTime::min() : entry->second;
}

void RelayTable::record_relayed_send() {
  idle_timer_.start(durations::kServiceBound, [this] {
    relays_.clear();
    monitor_connections_.clear();
  });
}

}  // namespace reckon
