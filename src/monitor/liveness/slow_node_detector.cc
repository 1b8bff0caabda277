#include "monitor/liveness/slow_node_detector.h"

#include "protocol/latency_limit.h"

namespace reckon {

void SlowNodeDetector::record_heartbeat(NodeId node, ConnectionId path, Duration round_trip_time) {
  samples_[node] = {path, round_trip_time};
}

void SlowNodeDetector::update_shares() {
  for (auto& [node, share] : diverted_shares_) --share;
  std::erase_if(diverted_shares_, [](const auto& entry) { return entry.second == 0; });

  std::map<ConnectionId, std::vector<Duration>> times_by_path;
  for (const auto& [node, sample] : samples_) {
    times_by_path[sample.path].push_back(sample.round_trip_time);
  }
  std::map<ConnectionId, Duration> medians;
  for (auto& [path, times] : times_by_path) medians[path] = compute_lower_median(std::move(times));
  for (const auto& [node, sample] : std::exchange(samples_, {})) {
    const Duration median = medians[sample.path];
    if (sample.round_trip_time - median < std::max(kMinExcess, median)) continue;
    uint32_t& share = diverted_shares_[node];
    share = std::min(share + kShareIncrease, SlowNode::kWholeShare);
  }
}

const std::vector<SlowNode>& SlowNodeDetector::list_slow_nodes(MonotonicTime time) {
  if (time < next_update_time_) return slow_nodes_;
  next_update_time_ = time + kUpdateInterval;
  update_shares();

  slow_nodes_.clear();
  for (const auto& [node, share] : diverted_shares_) slow_nodes_.push_back({node, share});
  if (slow_nodes_.size() > kMaxCount) {
    std::ranges::nth_element(slow_nodes_, slow_nodes_.begin() + kMaxCount, std::greater(),
                             &SlowNode::diverted_share);
    slow_nodes_.resize(kMaxCount);
    std::ranges::sort(slow_nodes_, {}, &SlowNode::id);
  }
  return slow_nodes_;
}

}  // namespace reckon
