#include "monitor/liveness/congestion_detector.h"

#include "protocol/latency_limit.h"

namespace reckon {

void CongestionDetector::record_heartbeat(NodeId node, ConnectionId path,
                                          const NodeReport& report) {
  if (return_end_times_.contains(node)) return;
  const bool has_stalls = report.cpu && report.cpu->stalled_percent >= kMinStalledPercent;
  samples_[node] = {path, report.latencies, has_stalls && report.latencies.link_delay < kMinExcess};
}

void CongestionDetector::detect_outage(NodeId node, const NodeLatencies& latencies,
                                       MonotonicTime time) {
  const auto [entry, is_first] = heartbeat_times_.try_emplace(node, time);
  const bool follows_outage =
      is_first || time - std::exchange(entry->second, time) >= kMinOutageDuration;
  if (latencies.link_delay < kMinExcess && follows_outage) record_returning_node(node, time);
}

void CongestionDetector::record_returning_node(NodeId node, MonotonicTime time) {
  return_end_times_[node] = time + kReturnDuration;
}

void CongestionDetector::update_shares() {
  for (auto& [id, node] : nodes_) --node.diverted_share;
  std::erase_if(nodes_, [](const auto& entry) { return entry.second.diverted_share == 0; });

  std::map<ConnectionId, std::vector<Duration>> times_by_path;
  for (const auto& [node, sample] : samples_) {
    times_by_path[sample.path].push_back(sample.latencies.round_trip_time);
  }
  std::map<ConnectionId, Duration> medians;
  for (auto& [path, times] : times_by_path) medians[path] = compute_lower_median(std::move(times));
  for (const auto& [id, sample] : std::exchange(samples_, {})) {
    const Duration median = medians[sample.path];
    const bool has_late_heartbeats =
        sample.latencies.round_trip_time - median >= std::max(kMinExcess, median) &&
        !sample.is_explained_by_stalls;
    // Heartbeats overtake the queue for the CPU. Clients that took it for a broken link would all
    // open connections, whose handshakes keep the node overloaded.
    const Duration cpu_delay = sample.latencies.queue_delay >= kMinCpuDelay
                                   ? std::min(sample.latencies.queue_delay, kMaxCpuDelay)
                                   : 0s;
    if (has_late_heartbeats || cpu_delay > 0s) {
      uint32_t& share = nodes_.try_emplace(id, SlowNode{id}).first->second.diverted_share;
      share = std::min(share + kShareIncrease, SlowNode::kWholeShare);
    }
    if (const auto entry = nodes_.find(id); entry != nodes_.end()) {
      // A hot key moves between its members, so a queue that has just drained may return.
      entry->second.link_delay = std::max(entry->second.link_delay * 7 / 8,
                                          std::chrono::duration_cast<std::chrono::milliseconds>(
                                              std::max(sample.latencies.link_delay, cpu_delay)));
    }
  }
}

const std::vector<SlowNode>& CongestionDetector::list_slow_nodes(MonotonicTime time) {
  if (time < next_update_time_) return slow_nodes_;
  next_update_time_ = time + kUpdateInterval;
  update_shares();
  std::erase_if(return_end_times_, [&](const auto& entry) { return entry.second <= time; });

  slow_nodes_.clear();
  for (const auto& [id, node] : nodes_) slow_nodes_.push_back(node);
  if (slow_nodes_.size() > kMaxCount) {
    std::ranges::nth_element(slow_nodes_, slow_nodes_.begin() + kMaxCount, std::greater(),
                             &SlowNode::diverted_share);
    slow_nodes_.resize(kMaxCount);
    std::ranges::sort(slow_nodes_, {}, &SlowNode::id);
  }
  return slow_nodes_;
}

}  // namespace reckon
