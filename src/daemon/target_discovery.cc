#include "daemon/target_discovery.h"

#include <nlohmann/json.hpp>

#include "protocol/metrics_messages.h"

namespace reckon {
namespace {

// A late reply serves the next listing.
constexpr CallOptions kDiscoveryCallOptions{.timeout = 1s, .late_reply_timeout = 10s};

Address replace_wildcard_host(const Address& address, const Address& advertised_address) {
  if (!address.starts_with("0.0.0.0:") && !address.starts_with("[::]:")) return address;
  return advertised_address.substr(0, advertised_address.rfind(':')) +
         address.substr(address.rfind(':'));
}

}  // namespace

Future<> TargetDiscovery::refresh_target(const Destination& server, std::optional<BootId> boot_id) {
  const Future<> finished;
  messenger_.call(server, GetMetricsAddressRequest{}, kDiscoveryCallOptions,
                  guard_.bind([this, server, boot_id, finished](const Result<Address>& address) {
                    if (address) {
                      targets_[server.server_id] = {replace_wildcard_host(*address, server.address),
                                                    boot_id};
                    }
                    finished.get_callback()();
                  }));
  return finished;
}

Task<std::string> TargetDiscovery::build_document(MapPointer map) {
  std::vector<Future<>> refreshes;
  for (const MonitorInfo& monitor : map->get_monitors()) {
    refreshes.push_back(refresh_target({monitor.id, monitor.address}, std::nullopt));
  }
  for (const NodeInfo& node : map->get_nodes()) {
    const NodeLiveness liveness = map->get_liveness(node.id);
    if (liveness.is_up && targets_[node.id].boot_id != liveness.boot_id) {
      refreshes.push_back(refresh_target({node.id, node.address}, liveness.boot_id));
    }
  }
  for (const Future<>& refresh : refreshes) co_await refresh;

  nlohmann::json groups = nlohmann::json::array();
  const auto add_group = [&](ServerId id, std::map<std::string, std::string> labels) {
    const Address& address = targets_[id].metrics_address;
    labels["instance"] = id.format_name();
    if (!address.empty()) groups.push_back({{"targets", {address}}, {"labels", labels}});
  };
  for (const MonitorInfo& monitor : map->get_monitors()) {
    add_group(monitor.id, {{"role", "monitor"}});
  }
  for (const NodeInfo& node : map->get_nodes()) {
    nlohmann::json labels{{"role", "node"}, {"rack", node.rack}, {"host", node.host}};
    if (!node.zone.empty()) labels["zone"] = node.zone;
    add_group(node.id, std::move(labels));
  }
  co_return groups.dump(2, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace);
}

}  // namespace reckon
