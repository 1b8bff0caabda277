#include "monitor/admin/propagation_tracker.h"

namespace reckon {
namespace {

constexpr std::string_view kRelease02Suffix = " (release 0.2)";

std::string make_release_02_name(const std::string& host) {
  return host + std::string(kRelease02Suffix);
}

}  // namespace

std::string get_gateway_name(const GetDirectoryRequest& request) {
  if (request.has_lease) return request.gateway_name;
  // A monitor of release 0.2 forwards neither the name nor the host.
  return request.sender_host.empty() ? "" : make_release_02_name(request.sender_host);
}

PropagationTracker::PropagationTracker(const std::set<std::string>& gateway_names,
                                       MonotonicTime start_time)
    : node_return_time_(start_time) {
  for (const std::string& name : gateway_names) gateways_[name].poll_time = start_time;
}

void PropagationTracker::record_heartbeat(NodeId id, BootId boot_id, uint64_t key_version,
                                          MonotonicTime time) {
  NodeState& node = nodes_[id];
  if (boot_id < node.boot_id) return;
  if (boot_id != node.boot_id) node = {boot_id};
  // Half, since the node's own measurement includes the delay of the replies.
  if (node.key_version == 0 || time - node.heartbeat_time >= kMinLeaderOutage / 2) {
    node_return_time_ = time;
  }
  node.key_version = std::max(node.key_version, key_version);
  node.heartbeat_time = time;
}

void PropagationTracker::record_poll(const GetDirectoryRequest& request, MonotonicTime time) {
  const std::string name = get_gateway_name(request);
  // A new gateway is the upgrade of the one on its host, unless that polls again.
  if (!gateways_.contains(name)) gateways_.erase(make_release_02_name(request.sender_host));
  gateways_[name] = {request.known_version, time};
}

void PropagationTracker::remove_silent_gateways(MonotonicTime time) {
  std::erase_if(gateways_, [&](const auto& entry) { return entry.second.poll_time < time; });
}

std::set<std::string> PropagationTracker::list_gateway_names() const {
  std::set<std::string> names;
  for (const auto& [name, gateway] : gateways_) names.insert(name);
  return names;
}

bool PropagationTracker::has_node_confirmed(NodeId id, BootId boot_id, uint64_t key_version) const {
  const auto node = nodes_.find(id);
  return node != nodes_.end() && node->second.boot_id == boot_id &&
         node->second.key_version >= key_version;
}

size_t PropagationTracker::count_silent_nodes(const PropagationReport& report,
                                              MonotonicTime time) const {
  return std::ranges::count_if(report.unconfirmed.nodes, [&](NodeId id) {
    const auto node = nodes_.find(id);
    return node == nodes_.end() || time - node->second.heartbeat_time >= kMinLeaderOutage / 2;
  });
}

void PropagationTracker::add_gateways(PropagationReport& report, MonotonicTime time) const {
  // A node without a leader extends the lease of a gateway that reaches it.
  const bool has_silent_node = count_silent_nodes(report, time) > 0;
  for (const auto& [name, gateway] : gateways_) {
    if (gateway.directory_version >= report.version.directory) continue;
    const MonotonicTime expiry_time =
        std::max(gateway.poll_time, node_return_time_) + add_drift_margin(kDirectoryLeaseDuration);
    const bool has_expired =
        !name.ends_with(kRelease02Suffix) && !has_silent_node && time >= expiry_time;
    (has_expired ? report.inactive : report.unconfirmed).gateways.insert(name);
  }
}

}  // namespace reckon
