#include "monitor/liveness/slow_node_detector.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

#include "protocol/latency_limit.h"

namespace reckon {
namespace {

// A node is slow if it runs for this much less of the time than the median node.
constexpr double kMarginShare = 0.2;
// One report suffices only if it is this many spreads, or about four standard deviations, above the
// median. Otherwise the node's mean must exceed the margin.
constexpr double kSpreadFactor = 6;
// Load stalls the nodes that share cores too, and they all approach saturation together. So a slow
// node must also have this multiple of the typical node's stalls.
constexpr double kMinStallRatio = 4;
// The margin grows to this multiple as the slow nodes approach `max_percent`, so that brief bursts
// of steal on many machines do not fill the limit.
constexpr double kMarginFactorAtLimit = 1.6;
// The shares at which the pressure starts to rise, and reaches 1: the upper quartile of the healthy
// nodes' stalls, which rises earlier than their median, and the median of the busy shares.
constexpr std::pair<double, double> kStalledPressureRange{4, 9};
constexpr std::pair<double, double> kBusyPressureRange{60, 80};
// At a pressure of 1, this share of `max_percent` remains for the worst nodes.
constexpr double kSaturatedLimitShare = 0.25;
// The slow nodes above the limit return one in each interval, once the pressure is this much higher
// than the one that would have admitted them.
constexpr double kPressureHysteresis = 0.4;
constexpr Duration kSurplusReturnInterval = 500ms;
// The interval is shorter in proportion in a larger cluster.
constexpr size_t kNodeCountPerSurplusReturn = 100;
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
// Near saturation, every node seems to recover when it loses its load. Above this pressure, a node
// therefore replaces only one that had less than this share of its stalls.
constexpr double kMaxReplacementPressure = 0.5;
constexpr double kReplacedStallShare = 0.5;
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

  duration_since_surplus_return_ += elapsed;
  if (const std::optional<NodeId> id = select_surplus_node(slow_nodes)) {
    returning_nodes[*id] = "the other nodes lack the CPU time for its load";
    duration_since_surplus_return_ = 0s;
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
    states_.at(id).marked_stalled_percent =
        evidence.at(id).cpu.value_or(CpuReport{}).stalled_percent;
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
  size_t active_count = 0;
  for (const auto& [id, node] : evidence) {
    if (!node.cpu || map.get_liveness(id).is_slow) continue;
    stalled_percents.push_back(node.cpu->stalled_percent);
    busy_percents.push_back(node.cpu->busy_percent);
    active_count += node.cpu->has_traffic;
  }
  const auto slow_count = std::ranges::count_if(
      std::views::keys(evidence), [&](NodeId id) { return map.get_liveness(id).is_slow; });
  used_limit_share_ = std::min(1.0, static_cast<double>(slow_count) / get_max_count(0));
  if (stalled_percents.empty()) return;
  std::ranges::sort(stalled_percents);
  median_ = {.stalled_percent = std::min(compute_lower_median(stalled_percents), 99U),
             .busy_percent = compute_lower_median(std::move(busy_percents)),
             .has_traffic = active_count > 0};
  const double weight = compute_mean_weight(elapsed);
  typical_stalled_percent_ += weight * (median_.stalled_percent - typical_stalled_percent_);
  typical_busy_percent_ += weight * (median_.busy_percent - typical_busy_percent_);
  const double quartile = stalled_percents[(stalled_percents.size() - 1) / 4];
  spread_ = std::max(median_.stalled_percent - quartile, spread_ * (1 - weight));
  const auto healthy_end = std::ranges::upper_bound(
      stalled_percents, median_.stalled_percent + get_stall_margin(), std::less<double>());
  upper_stalled_percent_ = stalled_percents[(healthy_end - stalled_percents.begin() - 1) * 3 / 4];
  mean_upper_stalled_percent_ += weight * (upper_stalled_percent_ - mean_upper_stalled_percent_);
}

double SlowNodeDetector::get_margin() const {
  return kMarginShare * (100 - median_.stalled_percent);
}

double SlowNodeDetector::get_stall_margin() const {
  const double typical_percent =
      std::max<double>(median_.stalled_percent, typical_stalled_percent_);
  return std::max(get_margin() * std::lerp(1.0, kMarginFactorAtLimit, used_limit_share_),
                  (kMinStallRatio - 1) * typical_percent);
}

double SlowNodeDetector::get_peak_pressure() const {
  return compute_pressure(std::max(upper_stalled_percent_, mean_upper_stalled_percent_));
}

double SlowNodeDetector::compute_pressure(double stalled_percent) const {
  const auto scale_percent = [](double percent, std::pair<double, double> range) {
    return (percent - range.first) / (range.second - range.first);
  };
  return std::max({0.0, scale_percent(stalled_percent, kStalledPressureRange),
                   scale_percent(typical_busy_percent_, kBusyPressureRange)});
}

size_t SlowNodeDetector::get_max_count(double pressure) const {
  const double share = std::lerp(1.0, kSaturatedLimitShare, std::clamp(pressure, 0.0, 1.0));
  return std::max<size_t>(1,
                          static_cast<size_t>(share * states_.size() * options_.max_percent / 100));
}

std::optional<NodeId> SlowNodeDetector::select_surplus_node(const SlowReasons& slow_nodes) const {
  std::vector<NodeId> node_ids;
  for (const auto& [id, reason] : slow_nodes) {
    if (reason == SlowReason::CpuStalls) node_ids.push_back(id);
  }
  const auto rate = static_cast<int64_t>(1 + states_.size() / kNodeCountPerSurplusReturn);
  const double pressure = compute_pressure(mean_upper_stalled_percent_);
  if (duration_since_surplus_return_ < kSurplusReturnInterval / rate ||
      node_ids.size() <= get_max_count(pressure - kPressureHysteresis)) {
    return std::nullopt;
  }
  return std::ranges::min(node_ids, {},
                          [this](NodeId id) { return states_.at(id).estimate_loaded_stalls(); });
}

bool SlowNodeDetector::has_stalls(NodeId id, const CpuReport& cpu) const {
  const double margin = get_stall_margin();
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
  } else if (!median_.has_traffic || state.mean_stalled_percent <=
                                         median_.stalled_percent + kRecoveryFactor * get_margin()) {
    // Nodes without traffic take fewer samples, so their median is no reference.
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
  const size_t max_count = is_reported
                               ? std::max<size_t>(1, states_.size() * kMaxReportedPercent / 100)
                               : get_max_count(get_peak_pressure());
  return slow_nodes.size() <= max_count && can_avoid_nodes(map, slow_nodes);
}

std::optional<NodeId> SlowNodeDetector::find_replaceable_node(
    const ClusterMap& map, const std::map<NodeId, Evidence>& evidence, SlowReasons slow_nodes,
    NodeId id, SlowReason reason) const {
  const double max_stalled_percent =
      reason == SlowReason::CpuStalls && get_peak_pressure() > kMaxReplacementPressure
          ? kReplacedStallShare * states_.at(id).mean_stalled_percent
          : std::numeric_limits<double>::infinity();
  std::vector<NodeId> recovered_ids;
  for (const NodeId slow_id : std::views::keys(slow_nodes)) {
    const NodeState& state = states_.at(slow_id);
    const Duration period = get_period(get_last_event(evidence.at(slow_id)));
    if (state.recovered_duration > period / kEarlyReturnDivisor &&
        state.estimate_loaded_stalls() < max_stalled_percent) {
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
