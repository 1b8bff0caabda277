#include "monitor/liveness/quarantine_drain.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <vector>

#include "map/feature_level.h"
#include "monitor/pg_records/pg_health.h"

namespace reckon {
namespace {

constexpr double kMaxReceiverFillRatio = 0.9;

// Estimates from the weights, because placing every pg takes too long for a monitor.
bool have_peers_room(const ClusterMap& map, const FailureDetector& detector, const NodeInfo& node) {
  std::vector<std::pair<const NodeInfo*, NodeUsage>> receivers;
  std::set<std::string_view> racks;
  double total_live_bytes = 0;
  for (const NodeInfo& peer : map.get_nodes()) {
    if (peer.id == node.id || !map.is_eligible(peer.id, Eligibility::UpAndIn)) continue;
    const FailureDetector::Heartbeat* const heartbeat = detector.find_heartbeat(peer.id);
    if (heartbeat == nullptr) return false;
    const NodeReport& report = heartbeat->report;
    // That peer will be out too.
    if (report.has_quarantine && report.usage.is_full) continue;
    receivers.emplace_back(&peer, report.usage);
    racks.insert(peer.rack);
    total_live_bytes += report.usage.live_bytes;
  }
  const auto sum_weights = [&] {
    double weight = 0;
    for (const auto& [peer, usage] : receivers) weight += peer->weight;
    return weight;
  };
  if (sum_weights() == 0) return false;
  const double moved_bytes = total_live_bytes / sum_weights() * node.weight;
  const bool needs_every_rack = std::ranges::any_of(map.get_pools(), [&](const PoolInfo& pool) {
    return pool.failure_domain == FailureDomain::Rack && pool.replica_count >= racks.size();
  });
  if (needs_every_rack && racks.contains(node.rack)) {
    std::erase_if(receivers,
                  [&](const auto& receiver) { return receiver.first->rack != node.rack; });
  }
  const double moved_bytes_per_weight = moved_bytes / sum_weights();
  return std::ranges::all_of(receivers, [&](const auto& receiver) {
    const auto& [peer, usage] = receiver;
    return !usage.is_full && usage.used_bytes + moved_bytes_per_weight * peer->weight <=
                                 kMaxReceiverFillRatio * usage.capacity_bytes;
  });
}

}  // namespace

bool should_drain_for_quarantine(const ClusterMap& map, const FailureDetector& detector,
                                 const NodeInfo& node) {
  const bool is_out = !map.get_liveness(node.id).is_in;
  const FailureDetector::Heartbeat* const heartbeat = detector.find_heartbeat(node.id);
  if (heartbeat == nullptr) return is_out;
  if (!heartbeat->report.has_quarantine) return false;
  if (is_out) return has_enough_hosts(map);
  return heartbeat->report.usage.is_full && map.get_feature_level() >= kRelease04FeatureLevel &&
         !map.get_settings().is_in_maintenance && has_enough_hosts(map, {node.id}) &&
         have_peers_room(map, detector, node);
}

}  // namespace reckon
