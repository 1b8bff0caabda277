#include "monitor/liveness/failure_detector.h"

#include <absl/container/flat_hash_map.h>

#include "common/event_counter.h"
#include "map/feature_level.h"
#include "monitor/liveness/isolated_nodes.h"
#include "monitor/pg_records/pg_health.h"
#include "rpc/call_router.h"

namespace reckon {
namespace {

// Reports of isolation are ignored for this many timeout extensions after a queue on a link.
constexpr int kBacklogExtensionCount = 3;
constexpr int kOverloadTimeoutFactor = 4;
// For widespread silence with no other sign of overload. It leaves 3.6 s of the bound of P9.
constexpr int kSilenceTimeoutFactor = 2;
// A slow node is in no replica set, so its silence delays no write.
constexpr int kSlowNodeTimeoutFactor = 3;
// An isolation must last for this many round trips of the node's heartbeats.
constexpr int kIsolationRoundTripCount = 2;
// Hosts pause independently, so the simultaneous silence of this many has a common cause.
constexpr size_t kMinSilentHostCount = 3;
// The share of the nodes, beyond one rack, whose symptoms indicate overload. It is lower for
// reports, because a mistake removes a working node, and the peering that follows causes further
// reports.
constexpr size_t kWidespreadSilencePercent = 5;
constexpr size_t kWidespreadReportPercent = 1;

// Returns whether `node_ids` are more than one failed rack and a few failed nodes explain. The
// likely cause is then overload or the monitors' own network, which marking nodes down would
// worsen. `node_ids` are distinct.
bool is_widespread(const ClusterMap& map, std::span<const NodeId> node_ids, size_t percent) {
  absl::flat_hash_map<std::string_view, size_t> rack_counts;
  size_t max_rack_count = 0;
  for (const NodeId id : node_ids) {
    max_rack_count = std::max(max_rack_count, ++rack_counts[map.find_node(id)->rack]);
  }
  const size_t node_count = map.get_nodes().size();
  const size_t unexplained_count = node_ids.size() - std::min(max_rack_count, node_count / 2);
  return unexplained_count >= std::max<size_t>(2, node_count * percent / 100);
}

// Such a link counts as a report of a failing peer. A monitor cannot carry a node's traffic for
// long.
bool is_failing_link(LinkFault fault) {
  return fault == LinkFault::PeerSilent || fault == LinkFault::RelayedByMonitor;
}

}  // namespace

bool is_partial_failure(DownReason reason) {
  return reason == DownReason::PeerReports || reason == DownReason::DiskStalled;
}

void FailureDetector::record_heartbeat(NodeId id, Heartbeat heartbeat) {
  Observation& observation = get_observation(id);
  if (observation.heartbeat && !observation.process_fault &&
      now_ - observation.heartbeat_time > options_.rack_timeout / 2) {
    observation.delayed_until = now_ + options_.heartbeat_timeout;
  }
  observation.heartbeat = std::move(heartbeat);
  observation.heartbeat_time = now_;
  observation.process_fault.reset();
  if (observation.get_queue_delay() > kMinSlowLatency / 4) {
    observation.backlogged_until =
        std::max(observation.backlogged_until, now_ + options_.single_report_delay);
  }
  const Duration extension = observation.get_timeout_extension();
  if (extension > 0s) observation.congested_until = now_ + options_.overload_duration;
  // A shorter queue fails no search for a relay, and variation in the monitors' own response time
  // looks the same. One short burst must not hide an isolation for the whole bound of P9.
  if (extension > CallRouter::kStallCheckDelay) {
    observation.backlogged_until =
        std::max(observation.backlogged_until,
                 std::min(observation.congested_until, now_ + kBacklogExtensionCount * extension));
  }
}

void FailureDetector::record_exit(NodeId id) {
  Observation& observation = get_observation(id);
  if (!observation.process_fault) observation.exit_time = now_;
  observation.process_fault = DownReason::ProcessExited;
}

void FailureDetector::ignore_reports(NodeId id, Duration duration) {
  Observation& observation = get_observation(id);
  observation.reports_ignored_until = now_ + duration;
  observation.reported_fault.reset();
  observation.is_reported_slow = false;
  observation.isolated_since.reset();
  observation.is_isolation_confirmed = false;
}

std::optional<DownReason> FailureDetector::get_suspicion(NodeId id) const {
  const Observation* const observation = observations_.find_value(id);
  return observation != nullptr ? observation->get_suspicion() : std::nullopt;
}

std::vector<std::pair<NodeId, DownReason>> FailureDetector::list_suspicions() const {
  std::vector<std::pair<NodeId, DownReason>> suspicions;
  for (const auto& [id, observation] : observations_) {
    if (observation.awaits_zone_heartbeat) continue;
    if (const auto reason = observation.get_suspicion()) suspicions.emplace_back(id, *reason);
  }
  return suspicions;
}

bool FailureDetector::is_reported_slow(NodeId id) const {
  return observations_.at(id).is_reported_slow;
}

const FailureDetector::Heartbeat* FailureDetector::find_heartbeat(NodeId id) const {
  if (!observations_.contains(id)) return nullptr;
  const Observation& observation = observations_.at(id);
  return observation.heartbeat && !observation.process_fault ? &*observation.heartbeat : nullptr;
}

bool FailureDetector::is_isolated(NodeId id) const {
  return observations_.at(id).isolated_since.has_value();
}

bool FailureDetector::is_degraded(NodeId id) const {
  // The node is idle, so its limit is stricter than the one that its peers apply under load.
  return nodes_with_failing_link_.contains(id) ||
         find_heartbeat(id)->report.latencies.estimate_append_latency() >
             get_latency_limit(median_append_latency_ / 2);
}

std::set<NodeId> FailureDetector::list_absent_peers(NodeId id, const ClusterMap& map) const {
  std::set<NodeId> peers;
  if (const Heartbeat* const heartbeat = find_heartbeat(id)) {
    for (const auto& [peer, fault] : heartbeat->report.link_faults) {
      if (!map.get_liveness(peer).is_up && find_heartbeat(peer) == nullptr) peers.insert(peer);
    }
  }
  return peers;
}

FailureDetector::Observation& FailureDetector::get_observation(NodeId id) {
  Observation* const observation = observations_.find_value(id);
  return observation != nullptr ? *observation
                                : observations_.set_value(id, {.heartbeat_time = now_});
}

bool FailureDetector::is_late(const Observation& observation) const {
  return now_ - observation.heartbeat_time > options_.heartbeat_timeout / 2;
}

void FailureDetector::advance_time(Duration elapsed, const ClusterMap& map) {
  now_ += elapsed;
  observations_.erase_ids([&](NodeId id) { return !map.find_node(id); });
  compute_median_latencies(map);
  const bool are_heartbeats_late = detect_silence(map);
  evaluate_links(map);
  evaluate_reports(map, are_heartbeats_late);
}

void FailureDetector::compute_median_latencies(const ClusterMap& map) {
  std::vector<Duration> queue_delays;
  std::vector<Duration> append_latencies;
  std::vector<Duration> write_latencies;
  for (const auto& [id, observation] : observations_) {
    const NodeLiveness liveness = map.get_liveness(id);
    if (!observation.heartbeat || !liveness.is_up || liveness.is_slow) continue;
    queue_delays.push_back(observation.get_queue_delay());
    append_latencies.push_back(observation.heartbeat->report.latencies.estimate_append_latency());
    write_latencies.push_back(observation.heartbeat->report.latencies.write_latency);
  }
  median_queue_delay_ = compute_lower_median(std::move(queue_delays));
  median_append_latency_ = compute_lower_median(std::move(append_latencies));
  median_write_latency_ = compute_lower_median(std::move(write_latencies));
}

bool FailureDetector::has_slow_disk(const Observation& observation) const {
  return observation.heartbeat && observation.heartbeat->report.latencies.write_latency >
                                      get_latency_limit(median_write_latency_);
}

// If all disks are that slow, appends to any node time out, and which are reported is random.
bool FailureDetector::has_common_disk_delay(const Observation& observation) const {
  const Duration latency = observation.heartbeat->report.latencies.write_latency;
  return latency > kMinSlowLatency && latency <= 2 * median_write_latency_;
}

// An exchange waits in the queue several times. A delay far above the other nodes' is a fault.
bool FailureDetector::is_busy(const Observation& observation) const {
  if (now_ < observation.congested_until) return true;
  const Duration delay = observation.get_queue_delay();
  return delay * kSlowLatencyFactor > kMinSlowLatency &&
         delay <= get_latency_limit(median_queue_delay_);
}

void FailureDetector::evaluate_links(const ClusterMap& map) {
  UnbridgedLinks links;
  nodes_with_failing_link_.clear();
  for (const auto& [id, observation] : observations_) {
    if (!observation.heartbeat || observation.process_fault) continue;
    for (const auto& [peer, fault] : observation.heartbeat->report.link_faults) {
      if (!observations_.contains(peer)) continue;
      if (is_failing_link(fault)) {
        if (map.get_liveness(id).is_up) nodes_with_failing_link_.insert(peer);
        if (map.get_liveness(peer).is_up) nodes_with_failing_link_.insert(id);
      }
      // A node drops packets while its listen backlog or its host is overloaded, and the report of
      // that lasts longer than the load. That does not refute an isolation that preceded the load.
      const NodeId suspect = fault == LinkFault::PeerIsolated ? peer : id;
      if (!observations_.at(suspect).is_isolation_confirmed &&
          now_ < std::max(observation.backlogged_until, observations_.at(peer).backlogged_until)) {
        continue;
      }
      if (fault == LinkFault::PeerIsolated) links.with_isolated_peer.push_back({id, peer});
      if (fault == LinkFault::SenderIsolated) links.with_isolated_reporter.push_back({id, peer});
    }
  }

  // If both ends of a link lack a monitor majority, the one that was selected first stays selected.
  std::ranges::sort(links.with_isolated_reporter, {}, [this](const PeerReport& link) {
    return std::pair(observations_.at(link.reporter).isolated_since.value_or(now_), link.reporter);
  });
  const std::set<NodeId> isolated_nodes = select_isolated_nodes(
      map, links, [this](NodeId id) { return find_heartbeat(id) != nullptr; });
  for (auto& [id, observation] : observations_) {
    if (!isolated_nodes.contains(id)) {
      observation.isolated_since.reset();
    } else if (!observation.isolated_since) {
      observation.isolated_since = now_;
    }
    observation.is_isolation_confirmed =
        now_ - observation.isolated_since.value_or(now_) > compute_isolation_delay(observation);
  }
}

Duration FailureDetector::compute_isolation_delay(const Observation& observation) const {
  // A node measures its link delay from replies, so a new queue shows in its round-trip time first.
  // That time grows without bound while no reply arrives, so it needs a limit.
  const Duration round_trip_time =
      observation.heartbeat ? observation.heartbeat->report.latencies.round_trip_time : 0s;
  return std::max(options_.corroborated_report_delay + observation.get_timeout_extension(),
                  kIsolationRoundTripCount * std::min(round_trip_time, options_.heartbeat_timeout));
}

bool FailureDetector::detect_silence(const ClusterMap& map) {
  std::vector<NodeId> late_nodes;
  // Those of `late_nodes` whose heartbeats have resumed.
  std::vector<NodeId> delayed_nodes;
  for (const NodeInfo& node : map.get_nodes()) {
    Observation& observation = get_observation(node.id);
    if (observation.process_fault) continue;
    // A slow node's late heartbeats are no sign of overload.
    if (map.get_liveness(node.id).is_slow) continue;
    if (is_late(observation)) observation.late_until = now_ + options_.overload_duration;
    if (now_ < observation.late_until && map.get_liveness(node.id).is_up) {
      late_nodes.push_back(node.id);
      if (!is_late(observation)) delayed_nodes.push_back(node.id);
    }
  }

  const bool is_overloaded = is_widespread(map, late_nodes, kWidespreadSilencePercent);
  int timeout_factor = 1;
  if (is_overloaded) {
    // Overload delays heartbeats, while a fault stops them. Without enough other hosts, marking the
    // silent nodes down would gain nothing.
    const auto is_responsive = [&](NodeId id) {
      return find_heartbeat(id) != nullptr && !is_late(observations_.at(id));
    };
    const bool is_fault_likely =
        !is_widespread(map, delayed_nodes, /*percent=*/0) &&
        (map.get_pools().empty() || count_writable_pools_among(map, is_responsive) > 0);
    timeout_factor = is_fault_likely ? kSilenceTimeoutFactor : kOverloadTimeoutFactor;
  }
  for (auto& [id, observation] : observations_) {
    const int factor =
        std::max(timeout_factor, map.get_liveness(id).is_slow ? kSlowNodeTimeoutFactor : 1);
    // Single iterations of a busy event loop take several times its median delay.
    const Duration timeout = std::min(options_.heartbeat_timeout * factor +
                                          kSlowLatencyFactor * observation.get_queue_delay(),
                                      options_.heartbeat_timeout * kOverloadTimeoutFactor) +
                             observation.get_timeout_extension();
    if (!observation.process_fault && now_ - observation.heartbeat_time > timeout) {
      observation.record_timeout();
    }
  }
  detect_silent_rack(map, options_.rack_timeout * timeout_factor);
  detect_silent_zones(map);
  return is_overloaded;
}

void FailureDetector::detect_silent_rack(const ClusterMap& map, Duration timeout) {
  // The last heartbeats of nodes that failed together are up to one heartbeat interval apart.
  const Duration min_silence = timeout * 2 / 3;
  std::vector<NodeId> silent_nodes;
  std::vector<NodeId> late_nodes;
  for (const auto& [id, observation] : observations_) {
    const bool is_silent =
        !observation.process_fault && now_ - observation.heartbeat_time > min_silence;
    if (is_silent) silent_nodes.push_back(id);
    // A burst that fills the link of one rack delays heartbeats in the other racks too.
    if (is_silent || (now_ < observation.delayed_until && !map.get_liveness(id).is_slow)) {
      late_nodes.push_back(id);
    }
  }
  if (silent_nodes.empty() || is_widespread(map, late_nodes, kWidespreadSilencePercent)) return;
  for (const std::string_view rack : list_silent_racks(map, timeout)) {
    RECKON_COUNT_EVENT("monitor_silent_rack_detected");
    for (const NodeId id : silent_nodes) {
      Observation& observation = observations_.at(id);
      if (map.find_node(id)->rack == rack && now_ >= observation.congested_until)
        observation.record_timeout();
    }
  }
}

std::vector<std::string_view> FailureDetector::list_silent_racks(const ClusterMap& map,
                                                                 Duration timeout) const {
  struct Rack {
    size_t node_count = 0;
    size_t silent_count = 0;
    std::set<std::string_view> silent_hosts;
  };
  absl::flat_hash_map<std::string_view, Rack> racks;
  for (const NodeInfo& node : map.get_nodes()) {
    const Duration silence = now_ - observations_.at(node.id).heartbeat_time;
    // An earlier failure is no evidence against the rest of the rack.
    if (silence > 2 * timeout) continue;
    Rack& rack = racks[node.rack];
    ++rack.node_count;
    if (silence < timeout) continue;
    ++rack.silent_count;
    rack.silent_hosts.insert(node.host);
  }
  std::vector<std::string_view> names;
  for (const auto& [name, rack] : racks) {
    if (2 * rack.silent_count > rack.node_count && rack.silent_hosts.size() >= kMinSilentHostCount)
      names.push_back(name);
  }
  return names;
}

// Overload delays the heartbeats of every zone, so it does not extend this timeout.
void FailureDetector::detect_silent_zones(const ClusterMap& map) {
  const Duration timeout = get_zone_timeout();
  struct Zone {
    std::vector<Observation*> nodes;
    size_t responsive_count = 0;
    size_t silent_count = 0;
    std::set<std::string_view> silent_hosts;
  };
  std::map<std::string_view, Zone> zones;
  size_t node_count = 0;
  size_t responsive_count = 0;
  const auto get_silence = [this](const Observation& observation) {
    return now_ - observation.heartbeat_time - observation.get_timeout_extension();
  };
  for (const NodeInfo& node : map.get_nodes()) {
    Observation& observation = observations_.at(node.id);
    observation.awaits_zone_heartbeat = false;
    if (node.zone.empty() || !map.get_liveness(node.id).is_up) continue;
    Zone& zone = zones[node.zone];
    zone.nodes.push_back(&observation);
    ++node_count;
    if (observation.heartbeat && now_ - observation.heartbeat_time < timeout / 2) {
      ++zone.responsive_count;
      ++responsive_count;
    } else if (get_silence(observation) > timeout) {
      ++zone.silent_count;
      zone.silent_hosts.insert(node.host);
    }
  }
  for (const auto& [name, zone] : zones) {
    if (3 * zone.silent_count > 2 * zone.nodes.size() &&
        zone.silent_hosts.size() >= kMinSilentHostCount &&
        3 * (responsive_count - zone.responsive_count) > 2 * (node_count - zone.nodes.size())) {
      RECKON_COUNT_EVENT("monitor_silent_zone_detected");
      for (Observation* const node : zone.nodes) {
        // The last heartbeats of nodes that failed together are up to one interval apart.
        if (!node->process_fault && get_silence(*node) > timeout / 2) node->record_timeout();
      }
    }
    delay_exits_in_silent_zone(zone.nodes);
  }
}

// The monitor that would report the other exits may have failed with the zone.
void FailureDetector::delay_exits_in_silent_zone(std::span<Observation* const> zone_nodes) {
  Duration last_exit_time{};
  std::optional<Duration> last_heartbeat_time;
  for (const Observation* const node : zone_nodes) {
    if (node->process_fault == DownReason::ProcessExited) {
      last_exit_time = std::max(last_exit_time, node->exit_time);
    } else if (!node->process_fault) {
      last_heartbeat_time = std::max(last_heartbeat_time.value_or(0s), node->heartbeat_time);
    }
  }
  if (!last_heartbeat_time || *last_heartbeat_time > last_exit_time) return;
  for (Observation* const node : zone_nodes) {
    node->awaits_zone_heartbeat = node->process_fault == DownReason::ProcessExited &&
                                  now_ <= node->exit_time + get_zone_timeout();
  }
}

void FailureDetector::evaluate_reports(const ClusterMap& map, bool are_heartbeats_late) {
  std::map<NodeId, FaultyNode> suspected;
  if (!are_heartbeats_late) suspected = find_suspected_nodes(map);
  if (!suspected.empty() && !can_exclude_nodes(map, suspected)) suspected.clear();

  for (auto& [id, observation] : observations_) {
    if (suspected.contains(id)) continue;
    observation.suspected_since.reset();
    observation.is_reported_slow = false;
    if (observation.reported_fault && map.get_liveness(id).is_up) {
      observation.reported_fault.reset();
    }
  }
  for (const auto& [id, node] : suspected) record_suspected_fault(map, node);
}

std::map<NodeId, FaultyNode> FailureDetector::find_suspected_nodes(const ClusterMap& map) const {
  const auto is_serving = [&](NodeId id) {
    return map.get_liveness(id).is_up && find_heartbeat(id) != nullptr && !is_isolated(id);
  };
  const auto is_eligible = [&](NodeId id) {
    return is_serving(id) && now_ >= observations_.at(id).reports_ignored_until;
  };
  std::map<NodeId, FaultyNode> suspected;
  std::vector<PeerReport> reports;
  std::set<NodeId> distrusted_nodes;
  for (const auto& [id, observation] : observations_) {
    if (now_ < observation.distrusted_until) distrusted_nodes.insert(id);
    if (!observation.heartbeat || is_late(observation)) continue;
    const NodeReport& report = observation.heartbeat->report;
    // Only a full disk is marked up while it is stalled, so only that one has a grace period.
    if (report.is_disk_stalled && (report.usage.is_full ? is_eligible(id) : is_serving(id))) {
      suspected[id] = {.id = id, .is_corroborated = true};
    }
    if (!is_eligible(id) || is_busy(observation)) continue;
    const auto add_report = [&, reporter = id](NodeId peer) {
      if (peer != reporter && is_eligible(peer) && !is_busy(observations_.at(peer))) {
        reports.push_back({reporter, peer});
      }
    };
    for (const NodeId peer : report.failing_peers) {
      if (!map.get_liveness(id).is_slow && !map.get_liveness(peer).is_slow && is_serving(peer) &&
          !has_common_disk_delay(observations_.at(peer))) {
        add_report(peer);
      }
    }
    for (const auto& [peer, fault] : report.link_faults) {
      if (is_monitor_missing_ && fault == LinkFault::RelayedByMonitor) continue;
      if (is_failing_link(fault)) add_report(peer);
    }
  }
  // A stalled disk explains the reports by and about its node.
  std::erase_if(reports, [&](const PeerReport& report) {
    return suspected.contains(report.reporter) || suspected.contains(report.peer);
  });
  for (const FaultyNode& node : select_faulty_nodes(map, reports, distrusted_nodes)) {
    suspected[node.id] = node;
  }
  return suspected;
}

bool FailureDetector::can_exclude_nodes(const ClusterMap& map,
                                        const std::map<NodeId, FaultyNode>& suspected) {
  // Overload makes a few nodes suspect at a time, so recently suspected nodes count too, as do
  // those that are already down because of reports. Overload slows all disks alike, so it does not
  // explain a slow one. Below feature level 5 those count too, because several nodes that are down
  // may hold every copy of a pg.
  const bool has_slow_flag = map.get_feature_level() >= kRelease05FeatureLevel;
  std::set<NodeId> excluded_nodes;
  std::vector<NodeId> recent_nodes;
  for (auto& [id, observation] : observations_) {
    if (observation.process_fault) continue;
    if (suspected.contains(id) || observation.reported_fault) {
      excluded_nodes.insert(id);
      observation.recently_suspected_until = now_ + options_.overload_duration;
    }
    if (now_ < observation.recently_suspected_until &&
        !(has_slow_flag && has_slow_disk(observation))) {
      recent_nodes.push_back(id);
    }
  }
  if (is_widespread(map, recent_nodes, kWidespreadReportPercent)) {
    if (now_ >= reports_suppressed_until_) RECKON_COUNT_EVENT("monitor_reports_suppressed");
    reports_suppressed_until_ = now_ + options_.overload_duration;
  }
  if (now_ < reports_suppressed_until_) return false;
  if (has_enough_hosts(map, excluded_nodes)) return true;
  // A pool that needs a slow node keeps it up. One that needs a stalled node has nothing to lose.
  const size_t pool_count = count_writable_pools(map, excluded_nodes);
  return pool_count > 0 && pool_count >= count_writable_pools(map, list_stalled_nodes());
}

std::set<NodeId> FailureDetector::list_stalled_nodes() const {
  std::set<NodeId> node_ids;
  for (const auto& [id, observation] : observations_) {
    if (!observation.heartbeat || is_late(observation)) continue;
    const NodeReport& report = observation.heartbeat->report;
    if (report.is_disk_stalled) node_ids.insert(id);
    for (const auto& [peer, fault] : report.link_faults) {
      if (fault == LinkFault::PeerSilent || fault == LinkFault::PeerIsolated) node_ids.insert(peer);
    }
  }
  return node_ids;
}

bool FailureDetector::has_failing_link(const FaultyNode& node) const {
  const auto is_reported = [this](NodeId reporter, NodeId peer) {
    const auto& faults = observations_.at(reporter).heartbeat->report.link_faults;
    return faults.contains(peer) && is_failing_link(faults.at(peer));
  };
  return std::ranges::any_of(node.neighbors, [&](NodeId neighbor) {
    return is_reported(node.id, neighbor) || is_reported(neighbor, node.id);
  });
}

void FailureDetector::record_suspected_fault(const ClusterMap& map, const FaultyNode& node) {
  Observation& observation = observations_.at(node.id);
  if (!observation.suspected_since) observation.suspected_since = now_;
  const Duration delay =
      node.is_corroborated ? options_.corroborated_report_delay : options_.single_report_delay;
  if (now_ - *observation.suspected_since < delay) return;

  if (is_late(observation)) {
    observation.reported_fault = DownReason::HeartbeatTimeout;
    return;
  }
  observation.is_reported_slow = map.get_feature_level() >= kRelease05FeatureLevel &&
                                 !node.neighbors.empty() && !has_failing_link(node);
  if (observation.is_reported_slow) {
    observation.reported_fault.reset();
  } else {
    observation.reported_fault =
        node.neighbors.empty() ? DownReason::DiskStalled : DownReason::PeerReports;
  }
  // Distrusting both ends, or neither, keeps the outcome of this tie-break stable.
  if (node.is_corroborated || now_ < observation.distrusted_until) return;
  observation.distrusted_until = now_ + options_.max_hold_down;
  for (const NodeId neighbor : node.neighbors) {
    observations_.at(neighbor).distrusted_until = observation.distrusted_until;
  }
}

}  // namespace reckon
