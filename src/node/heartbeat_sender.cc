#include "node/heartbeat_sender.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "protocol/link_messages.h"
#include "protocol/preferred_monitor.h"
#include "runtime/backoff.h"

namespace reckon {
namespace {

constexpr Duration kWarningInterval = 10s;
constexpr Duration kLinkTestInterval = 1s;
constexpr size_t kTestedLinkCount = 2;
constexpr Duration kStandbyConnectInterval = 10s;
constexpr Duration kPreferenceCheckInterval = 500ms;

}  // namespace

HeartbeatSender::HeartbeatSender(const NodeOptions& options, Scheduler& scheduler,
                                 Messenger& messenger, MonitorClient& monitors,
                                 const MapFollower& maps, Handler& handler)
    : options_(options),
      scheduler_(scheduler),
      messenger_(messenger),
      monitors_(monitors),
      maps_(maps),
      handler_(handler),
      monitor_index_(options.node_id.value),
      next_warning_time_(scheduler.get_time()),
      key_denials_(scheduler),
      timer_(scheduler) {
  tasks_.spawn(maintain_standby_connections());
  tasks_.spawn(move_to_preferred_monitor());
}

Task<void> HeartbeatSender::maintain_standby_connections() {
  while (true) {
    co_await sleep_for(scheduler_, kStandbyConnectInterval);
    for (const Address& address : monitors_.get_addresses()) {
      messenger_.get_transport().connect(address, Channel::Control);
    }
  }
}

Task<void> HeartbeatSender::move_to_preferred_monitor() {
  Backoff backoff(kPreferenceCheckInterval, kStandbyConnectInterval);
  while (true) {
    co_await sleep_for(scheduler_, kPreferenceCheckInterval);
    const std::optional<size_t> index = find_preferred_index();
    if (!index) {
      backoff.reset();
      continue;
    }
    const size_t fallback_index =
        select_fallback_monitor(options_.node_id, monitors_.get_addresses().size(), *index);
    if (co_await try_move_to_monitor(*index)) continue;
    co_await try_move_to_monitor(fallback_index);
    co_await sleep_for(scheduler_, backoff.get_next_delay(scheduler_));
  }
}

Task<bool> HeartbeatSender::try_move_to_monitor(size_t index) {
  const std::vector<Address>& addresses = monitors_.get_addresses();
  const Address address = addresses[index % addresses.size()];
  if (address == get_monitor_address() || !co_await probe_monitor(address)) co_return false;
  RECKON_COUNT_EVENT("node_moved_to_preferred_monitor");
  monitor_index_ = index;
  record_leader_contact(get_monitor_address());
  co_return true;
}

std::optional<size_t> HeartbeatSender::find_preferred_index() const {
  const MapPointer& map = maps_.get_map();
  if (!map || map->get_nodes().size() < options_.min_balanced_node_count ||
      !is_monitor_confirmed_) {
    return std::nullopt;
  }
  // The addresses are those of the map's monitors.
  const size_t monitor_count = monitors_.get_addresses().size();
  const size_t leader_index = std::ranges::find(map->get_monitors(), leader_id_, &MonitorInfo::id) -
                              map->get_monitors().begin();
  const size_t index = select_preferred_monitor(options_.node_id, monitor_count, leader_index);
  return index == monitor_index_ % monitor_count ? std::nullopt : std::optional(index);
}

Task<bool> HeartbeatSender::probe_monitor(Address address) {
  if (is_stalled(address)) co_return false;
  const Result<HeartbeatReply> reply = co_await messenger_.call(
      address, build_heartbeat(), {options_.heartbeat_interval / 2, Channel::Control});
  co_return reply.has_value() && reply->has_reached_leader;
}

HeartbeatRequest HeartbeatSender::build_heartbeat() {
  HeartbeatRequest request = handler_.build_heartbeat();
  request.report.lacks_leader_contact = maps_.get_max_map_age() >= kMaxLeaderContactAge;
  return request;
}

void HeartbeatSender::restart_heartbeats() {
  has_reached_leader_ = false;
  failure_count_ = 0;
  timer_.start(options_.heartbeat_interval, [this] {
    if (!has_reached_leader_) {
      RECKON_COUNT_EVENT("node_monitor_failover");
      select_next_monitor();
    }
    restart_heartbeats();
  });
  send_heartbeat();
}

const Address& HeartbeatSender::get_monitor_address() const {
  const std::vector<Address>& addresses = monitors_.get_addresses();
  return addresses[monitor_index_ % addresses.size()];
}

bool HeartbeatSender::is_stalled(const Address& address) const {
  const auto connection = connections_.find(address);
  return connection != connections_.end() &&
         messenger_.get_transport().is_stalled(connection->second);
}

void HeartbeatSender::select_next_monitor() {
  is_monitor_confirmed_ = false;
  for (size_t count = 0; count < monitors_.get_addresses().size(); ++count) {
    ++monitor_index_;
    if (!is_stalled(get_monitor_address())) return;
  }
}

void HeartbeatSender::record_leader_contact(const Address& address) {
  has_reached_leader_ = true;
  monitors_.set_monitor(address);
  // In congestion every connection stalls at times, and a new one would take longer.
  if (messenger_.get_timeout_extension() > 0s || std::exchange(is_monitor_confirmed_, true)) return;
  // The requests that wait for an unreachable monitor fail, and are repeated at `address`.
  for (const Address& other_address : monitors_.get_addresses()) {
    if (other_address != address) {
      messenger_.get_transport().close_stalled_connections(other_address);
    }
  }
}

void HeartbeatSender::send_heartbeat() {
  const Address& address = get_monitor_address();
  const MonotonicTime send_time = scheduler_.get_time();
  const HeartbeatRequest request = build_heartbeat();
  // It would arrive late. If only the replies are lost, it would keep up a node that gets no map.
  if (is_stalled(address)) return;
  connections_[address] = messenger_.get_transport().connect(address, Channel::Control);
  messenger_.call(address, request, {options_.leader_timeout, Channel::Control},
                  [this, address, send_time](const Result<HeartbeatReply>& reply) {
                    key_denials_.record_result(address, send_time, reply);
                    if (!reply) return handle_failure(address, reply.error());
                    if (reply->has_reached_leader && address == get_monitor_address()) {
                      leader_id_ = reply->commit_stamp.ballot.proposer;
                      record_leader_contact(address);
                    }
                    if (reply->suspects_partition) ping_random_nodes();
                    handler_.handle_heartbeat_reply(*reply, send_time);
                    watch_map();
                  });
}

// A failure starts the probes of the LinkProber, whose results the later heartbeats report.
void HeartbeatSender::ping_random_nodes() {
  const MapPointer& map = maps_.get_map();
  if (!map || scheduler_.get_time() < next_ping_time_) return;
  next_ping_time_ = scheduler_.get_time() + kLinkTestInterval;
  std::vector<const NodeInfo*> nodes;
  for (const NodeInfo& node : map->get_nodes()) {
    if (node.id != options_.node_id && map->get_liveness(node.id).is_up) nodes.push_back(&node);
  }
  for (size_t count = 0; count < kTestedLinkCount && !nodes.empty(); ++count) {
    const NodeInfo& node = *nodes[scheduler_.generate_random() % nodes.size()];
    std::ignore = messenger_.call({node.id, node.address}, PingRequest{},
                                  {.timeout = options_.heartbeat_interval});
  }
}

void HeartbeatSender::handle_failure(const Address& address, const Error& error) {
  // A node that has joined keeps serving, as it does whenever the monitors are unavailable.
  // Empty monitors know no node key, so one that accepts it while it recovers overrules them.
  is_key_accepted_ |= error.code == ErrorCode::Unavailable;
  const bool is_key_invalid = !maps_.get_map() && !is_key_accepted_ &&
                              key_denials_.is_denied_by_majority(monitors_.get_addresses());
  if (is_key_invalid || error.code == ErrorCode::InvalidArgument ||
      error.code == ErrorCode::MapConflict) {
    return scheduler_.stop_with_error(
        {error.code, fmt::format("monitor {} refused a heartbeat: {}", address, error.message)});
  }
  if (const MonotonicTime now = scheduler_.get_time(); now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn("heartbeat failed monitor={}: {}", address, error.message);
  }
  // A timeout concerns a heartbeat of an earlier interval, which has already caused a move.
  if (error.code != ErrorCode::Timeout && address == get_monitor_address() &&
      ++failure_count_ < monitors_.get_addresses().size()) {
    select_next_monitor();
    send_heartbeat();
  }
}

void HeartbeatSender::watch_map() {
  const Address& address = get_monitor_address();
  if (!watched_monitors_.insert(address).second) return;
  const MapStamp stamp = maps_.get_history().get_stamp();
  messenger_.call(address, WatchMapRequest{stamp},
                  {WatchMapRequest::kMaxWait + options_.leader_timeout, Channel::Control},
                  [this, address, stamp](const Result<WatchMapRequest::Reply>& reply) {
                    watched_monitors_.erase(address);
                    if (!reply) return;
                    handler_.handle_watch_reply(*reply);
                    // Without progress the next heartbeat reply renews the watch, so that a
                    // discarded reply cannot cause a busy loop.
                    if (maps_.get_history().get_stamp() != stamp) watch_map();
                  });
}

}  // namespace reckon
