#include "monitor/admin/propagation_tracker.h"

namespace reckon {
namespace {

constexpr std::string_view kRelease02Suffix = " (release 0.2)";

bool has_gateway_lease(const std::string& name) { return !name.ends_with(kRelease02Suffix); }

bool has_lease_expired(const std::string& name, MonotonicTime start_time, MonotonicTime time) {
  return has_gateway_lease(name) && time >= start_time + add_drift_margin(kDirectoryLeaseDuration);
}

}  // namespace

std::string get_gateway_name(const GetDirectoryRequest& request) {
  if (request.has_lease) return request.gateway_name;
  // A monitor of release 0.2 forwards neither the name nor the host.
  return request.sender_host.empty() ? "" : request.sender_host + std::string(kRelease02Suffix);
}

PropagationTracker::PropagationTracker(const std::set<std::string>& gateway_names,
                                       MonotonicTime start_time) {
  for (const std::string& name : gateway_names) gateways_[name][{}].time = start_time;
}

void PropagationTracker::record_heartbeat(NodeId id, const RelayedHeartbeat& heartbeat,
                                          bool has_leader, MonotonicTime time) {
  NodeState& node = nodes_.contains(id) ? nodes_.at(id) : nodes_.set_value(id, {});
  if (heartbeat.boot_id < node.boot_id) return;
  if (heartbeat.boot_id != node.boot_id) node = {heartbeat.boot_id};
  node.key_version = std::max(node.key_version, heartbeat.access_key_version);
  node.return_time = get_outage_time(id, time);
  node.contact_time = has_leader ? std::optional(time) : std::nullopt;
}

void PropagationTracker::record_poll(const GetDirectoryRequest& request, MonotonicTime time) {
  const std::string name = get_gateway_name(request);
  Sender sender{request.sender_connection};
  if (!request.has_unique_name && sender.connection == 0) {
    sender.directory_version = request.known_version;
  }
  std::map<Sender, Poll>& polls = gateways_[name];
  if (!request.has_stopped) {
    polls[sender] = {request.known_version, time};
  } else if (!sender.directory_version) {
    polls.erase(sender);
  }
  if (polls.empty()) gateways_.erase(name);
}

void PropagationTracker::remove_expired_gateways(MonotonicTime time, MonotonicTime extension_time) {
  for (auto& gateway : gateways_) {
    const std::string& name = gateway.first;
    std::erase_if(gateway.second, [&](const auto& entry) {
      return has_lease_expired(name, std::max(entry.second.time, extension_time), time);
    });
  }
  std::erase_if(gateways_, [](const auto& entry) { return entry.second.empty(); });
}

std::set<std::string> PropagationTracker::list_gateway_names() const {
  std::set<std::string> names;
  for (const auto& [name, polls] : gateways_) names.insert(name);
  return names;
}

bool PropagationTracker::has_node_confirmed(NodeId id, BootId boot_id, uint64_t key_version) const {
  const NodeState* const node = nodes_.find_value(id);
  return node != nullptr && node->boot_id == boot_id && node->key_version >= key_version;
}

MonotonicTime PropagationTracker::get_outage_time(NodeId id, MonotonicTime time) const {
  const NodeState* const node = nodes_.find_value(id);
  if (node == nullptr) return time;
  const std::optional<MonotonicTime>& contact_time = node->contact_time;
  return contact_time && time - *contact_time < kMaxLeaderContactAge ? node->return_time : time;
}

bool PropagationTracker::has_extended_lease(MonotonicTime time,
                                            MonotonicTime extension_time) const {
  for (const auto& [name, polls] : gateways_) {
    if (has_lease_expired(name, extension_time, time)) continue;
    for (const auto& [connection, poll] : polls) {
      if (has_gateway_lease(name) && time - poll.time >= kMinLeaderOutage) return true;
    }
  }
  return false;
}

void PropagationTracker::add_gateways(PropagationReport& report, MonotonicTime time,
                                      MonotonicTime extension_time) const {
  for (const auto& [name, polls] : gateways_) {
    std::optional<MonotonicTime> start_time;
    for (const auto& [connection, poll] : polls) {
      if (poll.directory_version >= report.version.directory) continue;
      start_time = std::max(start_time.value_or(extension_time), poll.time);
    }
    if (!start_time) continue;
    const bool has_expired = has_lease_expired(name, *start_time, time);
    (has_expired ? report.inactive : report.unconfirmed).gateways.insert(name);
  }
}

}  // namespace reckon
