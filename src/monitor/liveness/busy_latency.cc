#include "monitor/liveness/busy_latency.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "monitor/liveness/failure_detector.h"
#include "protocol/latency_limit.h"

namespace reckon {
namespace {

// A latency is late if it exceeds the baseline by this, and is twice as long.
constexpr Duration kMinLateExcess = 25ms;
// Of the latency that counts as late, while it stays above the baseline.
constexpr Duration kBaselineDoublingTime = 20s;

}  // namespace

std::optional<Duration> measure_busy_node_latency(const ClusterMap& map,
                                                  const FailureDetector& detector) {
  if (map.get_nodes().size() < kMinPacedNodeCount) return std::nullopt;
  std::vector<Duration> latencies;
  for (const NodeInfo& node : map.get_nodes()) {
    const auto* const heartbeat = detector.find_heartbeat(node.id);
    if (heartbeat == nullptr || !heartbeat->report.cpu.value_or(CpuReport{}).has_traffic) continue;
    const NodeLatencies& node_latencies = heartbeat->report.latencies;
    latencies.push_back(node_latencies.estimate_append_latency() +
                        std::max<Duration>(node_latencies.queue_delay, 0s));
  }
  if (latencies.empty()) return std::nullopt;
  return compute_lower_median(std::move(latencies));
}

Duration compute_max_latency(Duration baseline) {
  return baseline + std::max(kMinLateExcess, baseline);
}

Duration raise_baseline(Duration baseline, Duration elapsed) {
  const double factor = std::exp2(1.0 * elapsed / kBaselineDoublingTime);
  return baseline +
         std::chrono::duration_cast<Duration>(compute_max_latency(baseline) / 2 * (factor - 1));
}

}  // namespace reckon
