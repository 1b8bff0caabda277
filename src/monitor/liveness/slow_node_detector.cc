#include "monitor/liveness/slow_node_detector.h"

#include <algorithm>
#include <ranges>

#include "protocol/latency_limit.h"

namespace reckon {
namespace {

// A node is slow if it runs for this much less of the time than the median node.
constexpr double kMarginShare = 0.2;
// One report suffices only if it is this many spreads, or about four standard deviations, above the
// median. Otherwise the node's mean must exceed the margin.
constexpr double kSpreadFactor = 6;
// These multiply the margin for a candidate, and for a node that is marked slow.
constexpr double kConfirmationFactor = 0.75;
constexpr double kRecoveryFactor = 0.5;
constexpr Duration kMeanTimeConstant = 2s;
// A node that joins its replica sets peers and copies, which stalls the other nodes of its machine.
constexpr Duration kJoinGracePeriod = 2s;
// A node that is busier than both limits has a hot key, which would stall its substitute too.
constexpr uint32_t kMinHotBusyPercent = 30;
constexpr uint32_t kHotBusyFactor = 3;
// At a limit, a node returns after this share of its period if a slower one can then leave.
constexpr int kEarlyReturnDivisor = 8;
constexpr uint32_t kMaxReportedPercent = 50;
// Bounds the work of one call.
constexpr size_t kMaxSuspectCount = 64;
constexpr uint32_t kMaxRecurrenceCount = 16;

double compute_mean_weight(Duration elapsed) {
  return std::min(1.0, std::chrono::duration<double>(elapsed) / kMeanTimeConstant);
}

SlowEvent get_last_event(const SlowNodeDetector::Evidence& evidence) {
  return evidence.last_event.value_or(SlowEvent{});
}

}  // namespace

std::map<NodeId, std::string_view> SlowNodeDetector::advance_time(
    Duration elapsed, const ClusterMap& map, const std::map<NodeId, Evidence>& evidence) {
  std::erase_if(states_, [&](const auto& entry) { return !evidence.contains(entry.first); });
  update_statistics(elapsed, map, evidence);

  std::map<NodeId, std::string_view> returning_nodes;
  SlowReasons slow_nodes;
  for (const auto& [id, node] : evidence) {
    const bool is_slow = map.get_liveness(id).is_slow;
    update_state(id, node, is_slow, elapsed);
    if (!is_slow) continue;
    slow_nodes[id] = get_last_event(node).reason;
    // One node at a time, so that their pgs do not queue for peering.
    if (returning_nodes.empty() &&
        states_.at(id).recovered_duration >= get_period(get_last_event(node))) {
      returning_nodes[id] = "it has recovered";
    }
  }

  std::map<NodeId, SlowEvent> candidates;
  for (const auto& [id, reason] : rank_suspects(map, evidence)) {
    if (!can_add_node(map, slow_nodes, id, reason)) {
      const auto replaced_id = find_replaceable_node(map, evidence, slow_nodes, id, reason);
      if (!replaced_id) continue;
      returning_nodes[*replaced_id] = "it has recovered, and a slower node must leave";
      slow_nodes.erase(*replaced_id);
    }
    slow_nodes[id] = reason;
    candidates[id] = make_event(id, evidence.at(id), reason);
  }
  candidates_ = std::move(candidates);
  return returning_nodes;
}

Duration SlowNodeDetector::get_period(const SlowEvent& event) const {
  Duration period = options_.initial_period;
  for (uint32_t count = 0; count < event.recurrence_count && period < options_.max_period;
       ++count) {
    period = std::min(2 * period, options_.max_period);
  }
  return period;
}

void SlowNodeDetector::update_statistics(Duration elapsed, const ClusterMap& map,
                                         const std::map<NodeId, Evidence>& evidence) {
  std::vector<uint32_t> stalled_percents;
  std::vector<uint32_t> busy_percents;
  for (const auto& [id, node] : evidence) {
    if (!node.cpu || map.get_liveness(id).is_slow) continue;
    stalled_percents.push_back(node.cpu->stalled_percent);
    busy_percents.push_back(node.cpu->busy_percent);
  }
  if (stalled_percents.empty()) return;
  std::ranges::sort(stalled_percents);
  median_ = {.stalled_percent = std::min(compute_lower_median(stalled_percents), 99U),
             .busy_percent = compute_lower_median(std::move(busy_percents))};
  const double quartile = stalled_percents[(stalled_percents.size() - 1) / 4];
  spread_ =
      std::max(median_.stalled_percent - quartile, spread_ * (1 - compute_mean_weight(elapsed)));
}

double SlowNodeDetector::get_margin() const {
  return kMarginShare * (100 - median_.stalled_percent);
}

bool SlowNodeDetector::has_stalls(NodeId id, const CpuReport& cpu) const {
  const double margin = get_margin();
  const double factor = candidates_.contains(id) ? kConfirmationFactor : 1;
  const double excess = static_cast<double>(cpu.stalled_percent) - median_.stalled_percent;
  const double mean_excess = states_.at(id).mean_stalled_percent - median_.stalled_percent;
  return excess > factor * std::max(margin, kSpreadFactor * spread_) ||
         (mean_excess > factor * margin && excess > kRecoveryFactor * margin);
}

void SlowNodeDetector::update_state(NodeId id, const Evidence& evidence, bool is_slow,
                                    Duration elapsed) {
  NodeState& state = states_[id];
  if (evidence.cpu) {
    state.mean_stalled_percent +=
        compute_mean_weight(elapsed) * (evidence.cpu->stalled_percent - state.mean_stalled_percent);
  }
  if (!is_slow || !evidence.cpu || evidence.is_degraded) {
    state.recovered_duration = 0s;
  } else if (state.mean_stalled_percent <=
             median_.stalled_percent + kRecoveryFactor * get_margin()) {
    state.recovered_duration += elapsed;
  } else {
    // With noisy reports, no healthy node would be below the limit for a whole period.
    state.recovered_duration = std::max<Duration>(state.recovered_duration - elapsed, 0s);
  }
  state.eligible_duration = is_slow ? 0s : state.eligible_duration + elapsed;
}

std::optional<SlowReason> SlowNodeDetector::find_reason(NodeId id, const Evidence& evidence) const {
  if (evidence.is_reported) return SlowReason::PeerReports;
  if (!evidence.cpu || !evidence.cpu->has_traffic ||
      states_.at(id).eligible_duration < kJoinGracePeriod ||
      evidence.cpu->busy_percent >
          std::max(kMinHotBusyPercent, kHotBusyFactor * median_.busy_percent)) {
    return std::nullopt;
  }
  if (!has_stalls(id, *evidence.cpu)) return std::nullopt;
  return SlowReason::CpuStalls;
}

std::vector<std::pair<NodeId, SlowReason>> SlowNodeDetector::rank_suspects(
    const ClusterMap& map, const std::map<NodeId, Evidence>& evidence) const {
  // A full substitute would refuse the puts that the slow node still takes.
  const bool allows_stalls = options_.max_percent > 0 &&
                             std::ranges::none_of(std::views::values(evidence), &Evidence::is_full);
  std::vector<std::pair<NodeId, SlowReason>> suspects;
  for (const auto& [id, node] : evidence) {
    if (map.get_liveness(id).is_slow) continue;
    const std::optional<SlowReason> reason = find_reason(id, node);
    if (reason && (allows_stalls || *reason != SlowReason::CpuStalls)) {
      suspects.emplace_back(id, *reason);
    }
  }
  std::ranges::sort(suspects, std::greater(), [&](const auto& suspect) {
    return std::tuple(suspect.second == SlowReason::PeerReports,
                      states_.at(suspect.first).mean_stalled_percent, suspect.first);
  });
  if (suspects.size() > kMaxSuspectCount) suspects.resize(kMaxSuspectCount);
  return suspects;
}

bool SlowNodeDetector::can_add_node(const ClusterMap& map, SlowReasons slow_nodes, NodeId id,
                                    SlowReason reason) const {
  const bool is_reported = reason == SlowReason::PeerReports;
  if (is_reported) {
    // StateDraft::restore_required_nodes() returns these if necessary.
    std::erase_if(slow_nodes,
                  [](const auto& entry) { return entry.second == SlowReason::CpuStalls; });
  }
  slow_nodes[id] = reason;
  const uint32_t max_percent = is_reported ? kMaxReportedPercent : options_.max_percent;
  return slow_nodes.size() <= std::max<size_t>(1, states_.size() * max_percent / 100) &&
         can_avoid_nodes(map, slow_nodes);
}

std::optional<NodeId> SlowNodeDetector::find_replaceable_node(
    const ClusterMap& map, const std::map<NodeId, Evidence>& evidence, SlowReasons slow_nodes,
    NodeId id, SlowReason reason) const {
  std::vector<NodeId> recovered_ids;
  for (const NodeId slow_id : std::views::keys(slow_nodes)) {
    const Duration duration = states_.at(slow_id).recovered_duration;
    if (duration > get_period(get_last_event(evidence.at(slow_id))) / kEarlyReturnDivisor) {
      recovered_ids.push_back(slow_id);
    }
  }
  if (recovered_ids.empty()) return std::nullopt;
  // A node of the same rack relieves the limits on both the count and the capacity.
  const NodeId replaced_id = std::ranges::max(recovered_ids, {}, [&](NodeId slow_id) {
    return std::pair(map.find_node(slow_id)->rack == map.find_node(id)->rack,
                     states_.at(slow_id).recovered_duration);
  });
  slow_nodes.erase(replaced_id);
  if (!can_add_node(map, std::move(slow_nodes), id, reason)) return std::nullopt;
  return replaced_id;
}

SlowEvent SlowNodeDetector::make_event(NodeId id, const Evidence& evidence,
                                       SlowReason reason) const {
  SlowEvent event{.reason = reason};
  if (evidence.last_event &&
      states_.at(id).eligible_duration < 2 * get_period(*evidence.last_event)) {
    event.recurrence_count =
        std::min(evidence.last_event->recurrence_count + 1, kMaxRecurrenceCount);
  }
  return event;
}

}  // namespace reckon
