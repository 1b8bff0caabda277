#include "monitor/liveness/slow_node_detector.h"

#include <algorithm>
#include <ranges>

#include "protocol/latency_limit.h"

namespace reckon {
namespace {

// Bursts of steal on healthy machines reach about 30%, and end before a change of members pays off.
constexpr double kMinStalledPercent = 33;
// Load stalls the nodes that share cores too, and each marked node adds to the load of the others.
constexpr double kMinStallRatio = 4;
// These multiply the threshold for a candidate, and for a node that is marked slow.
constexpr double kConfirmationFactor = 0.75;
constexpr double kRecoveryFactor = 0.5;
// A node that joins its replica sets peers and copies, which stalls the other nodes of its machine.
constexpr Duration kJoinGracePeriod = 2s;
// After this long, the report of a slow node no longer reflects its former load.
constexpr Duration kUnloadedReportDelay = 3s;
// A node that is busier than both limits has a hot key, which would stall its substitute too.
constexpr uint32_t kMinHotBusyPercent = 30;
constexpr uint32_t kHotBusyFactor = 3;
// The share of its period after which a node returns early.
constexpr double kEarlyReturnShare = 0.125;
constexpr uint32_t kMaxReportedPercent = 50;
// Bounds the work of one call.
constexpr size_t kMaxSuspectCount = 64;
constexpr uint32_t kMaxRecurrenceCount = 16;

SlowEvent get_last_event(const SlowNodeDetector::Evidence& evidence) {
  return evidence.last_event.value_or(SlowEvent{});
}

}  // namespace

std::map<NodeId, std::string_view> SlowNodeDetector::advance_time(
    Duration elapsed, const ClusterMap& map, const std::map<NodeId, Evidence>& evidence) {
  std::erase_if(states_, [&](const auto& entry) { return !evidence.contains(entry.first); });
  update_median(map, evidence);
  SlowReasons slow_nodes;
  for (const auto& [id, node] : evidence) {
    const bool is_slow = map.get_liveness(id).is_slow;
    update_state(id, node, is_slow, elapsed);
    if (is_slow) slow_nodes[id] = get_last_event(node).reason;
  }

  std::map<NodeId, std::string_view> returning_nodes;
  const auto return_node = [&](double min_share, std::string_view cause) {
    const std::optional<NodeId> id = find_recovered_node(evidence, slow_nodes, min_share);
    if (id) returning_nodes[slow_nodes.extract(*id).key()] = cause;
    return id.has_value();
  };
  // One node at a time, so that their pgs do not queue for peering.
  const size_t stalled_count =
      std::ranges::count(std::views::values(slow_nodes), SlowReason::CpuStalls);
  return_node(stalled_count > get_max_count() ? kEarlyReturnShare : 1, "it has recovered");

  std::map<NodeId, SlowEvent> candidates;
  for (const auto& [id, reason] : rank_suspects(map, evidence)) {
    if (can_add_node(map, slow_nodes, id, reason) ||
        (can_avoid_nodes(map, {{id, reason}}) &&
         return_node(kEarlyReturnShare, "it has recovered, and a slower node must leave") &&
         can_add_node(map, slow_nodes, id, reason))) {
      slow_nodes[id] = reason;
      candidates[id] = make_event(id, evidence.at(id), reason);
    }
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

void SlowNodeDetector::update_median(const ClusterMap& map,
                                     const std::map<NodeId, Evidence>& evidence) {
  std::vector<uint32_t> stalled_percents;
  std::vector<uint32_t> busy_percents;
  bool has_traffic = false;
  for (const auto& [id, node] : evidence) {
    if (!node.cpu || map.get_liveness(id).is_slow) continue;
    stalled_percents.push_back(node.cpu->stalled_percent);
    busy_percents.push_back(std::min(node.cpu->busy_percent, 100U));
    has_traffic |= node.cpu->has_traffic;
  }
  if (stalled_percents.empty()) return;
  median_ = {.stalled_percent = compute_lower_median(std::move(stalled_percents)),
             .busy_percent = compute_lower_median(std::move(busy_percents)),
             .has_traffic = has_traffic};
}

double SlowNodeDetector::get_threshold() const {
  return std::max(kMinStalledPercent, kMinStallRatio * median_.stalled_percent);
}

// The load of the slow nodes may take half of the idle time of the others.
size_t SlowNodeDetector::get_max_count() const {
  const size_t percent = std::min(options_.max_percent, (100 - median_.busy_percent) / 2);
  return std::max<size_t>(1, states_.size() * percent / 100);
}

void SlowNodeDetector::update_state(NodeId id, const Evidence& evidence, bool is_slow,
                                    Duration elapsed) {
  NodeState& state = states_[id];
  if (!is_slow || !evidence.cpu || evidence.is_degraded) {
    state.recovered_duration = 0s;
  } else if (!median_.has_traffic ||
             evidence.cpu->stalled_percent <= kRecoveryFactor * get_threshold()) {
    // Nodes without traffic take fewer samples, so their median is no reference.
    state.recovered_duration += elapsed;
  } else {
    // With noisy reports, no healthy node would be below the limit for a whole period.
    state.recovered_duration = std::max<Duration>(state.recovered_duration - elapsed, 0s);
  }
  state.eligible_duration = is_slow ? 0s : state.eligible_duration + elapsed;
  state.slow_duration = is_slow ? state.slow_duration + elapsed : 0s;
  state.has_stalled_without_load =
      state.slow_duration >= kUnloadedReportDelay &&
      (state.has_stalled_without_load ||
       (median_.has_traffic && get_last_event(evidence).reason == SlowReason::CpuStalls &&
        evidence.cpu.value_or(CpuReport{}).stalled_percent >= get_threshold()));
}

std::optional<SlowReason> SlowNodeDetector::find_reason(NodeId id, const Evidence& evidence) const {
  if (evidence.is_reported) return SlowReason::PeerReports;
  if (!evidence.cpu || !evidence.cpu->has_traffic ||
      states_.at(id).eligible_duration < kJoinGracePeriod ||
      evidence.cpu->busy_percent >
          std::max(kMinHotBusyPercent, kHotBusyFactor * median_.busy_percent)) {
    return std::nullopt;
  }
  const double factor = candidates_.contains(id) ? kConfirmationFactor : 1;
  if (evidence.cpu->stalled_percent < factor * get_threshold()) return std::nullopt;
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
                      evidence.at(suspect.first).cpu.value_or(CpuReport{}).stalled_percent,
                      suspect.first);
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
                               : get_max_count();
  return slow_nodes.size() <= max_count && can_avoid_nodes(map, slow_nodes);
}

std::optional<NodeId> SlowNodeDetector::find_recovered_node(
    const std::map<NodeId, Evidence>& evidence, const SlowReasons& slow_nodes,
    double min_share) const {
  if (slow_nodes.empty()) return std::nullopt;
  const auto get_share = [&](NodeId id) {
    const NodeState& state = states_.at(id);
    const double share =
        1.0 * state.recovered_duration / get_period(get_last_event(evidence.at(id)));
    // The end of such stalls is evidence of a recovery.
    return state.has_stalled_without_load && share >= kEarlyReturnShare ? 1 + share : share;
  };
  const NodeId id = std::ranges::max(std::views::keys(slow_nodes), {}, get_share);
  return get_share(id) >= min_share ? std::optional(id) : std::nullopt;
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
