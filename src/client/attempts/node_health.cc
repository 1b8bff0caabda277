#include "client/attempts/node_health.h"

#include <algorithm>

#include "protocol/latency_limit.h"

namespace reckon {
namespace {

constexpr int kLossSampleCount = 64;
// Above the share that two losses cause.
constexpr double kMaxLossShare = 0.035;
// For this long after a cut-off, its backlog overflows the queues.
constexpr Duration kCutOffBacklogDuration = 3s;
// An older loss says nothing about the current load.
constexpr Duration kMaxLossAge = 5s;
constexpr size_t kWidespreadQueueDivisor = 4;
// One hot key causes a queue for the nodes of three machines, with typically four nodes each.
constexpr size_t kHotKeyNodeCount = 12;

}  // namespace

void NodeHealth::record_reply(NodeId node, MonotonicTime time) {
  State& state = get_state(node);
  state.last_reply_time = time;
  state.clear_marks();
  if (get_silence_duration(time) >= durations::kOutage) {
    outage_start_time_ = *silence_start_time_;
    outage_end_time_ = time;
  }
  silence_start_time_.reset();
}

void NodeHealth::record_delivery(NodeId node, MonotonicTime send_time, MonotonicTime time,
                                 bool repeats_mutation) {
  State& state = get_state(node);
  loss_share_ -= loss_share_ / kLossSampleCount;
  if (!state.has_lost_packet) return;
  if (send_time < *state.silent_time) {
    // The packet was only late.
    loss_share_ = std::max(0.0, loss_share_ - 1.0 / kLossSampleCount);
    return;
  }

  // An outage also ends when the client finds one of few reachable nodes, but those lose no packet
  // during it.
  const bool has_cut_off_ended =
      get_silence_duration(time) >= durations::kOutage
          ? *state.silent_time >= *silence_start_time_
          : *state.silent_time >= outage_start_time_ &&
                outage_end_time_ > std::max(*state.silent_time, time - kCutOffBacklogDuration);
  if (has_cut_off_ended) {
    std::ranges::for_each(states_, &State::clear_marks);
    loss_share_ = 1;
    transient_loss_end_time_ = backlog_end_time_ = time + kCutOffBacklogDuration;
  } else if (*state.silent_time > time - kMaxLossAge &&
             (repeats_mutation || !state.may_hold_packets) &&
             std::exchange(last_loss_node_, node) != node) {
    state.loss_time = *state.silent_time;
    transient_loss_end_time_ = state.loss_end_time = time + kMaxLossAge;
  }
}

void NodeHealth::refute_loss(NodeId node, MonotonicTime send_time) {
  State& state = get_state(node);
  if (send_time >= state.loss_time) return;
  state.loss_time = state.loss_end_time = MonotonicTime::min();
  transient_loss_end_time_ = std::max(
      backlog_end_time_, std::ranges::max(states_, {}, &State::loss_end_time).loss_end_time);
}

void NodeHealth::mark_packet_lost(NodeId node, bool may_be_held) {
  State& state = get_state(node);
  state.may_hold_packets = may_be_held && (state.may_hold_packets || !state.has_lost_packet);
  if (std::exchange(state.has_lost_packet, true)) return;
  loss_share_ = std::min(1.0, loss_share_ + 1.0 / kLossSampleCount);
}

bool NodeHealth::has_transient_loss(MonotonicTime time) const {
  return loss_share_ > kMaxLossShare && time < transient_loss_end_time_;
}

void NodeHealth::record_timely_answer(MonotonicTime send_time) {
  last_answered_send_time_ = std::max(last_answered_send_time_, send_time);
}

void NodeHealth::mark_silent(NodeId node, bool is_unreachable, MonotonicTime time) {
  State& state = get_state(node);
  state.is_unreachable |= is_unreachable;
  if (state.silent_time) return;
  state.silent_time = time;
  state.next_probe_time = time + durations::kStep;
}

const SlowNode* NodeHealth::find_slow_node(NodeId node) const {
  const auto entry = std::ranges::lower_bound(slow_nodes_, node, {}, &SlowNode::id);
  return entry != slow_nodes_.end() && entry->id == node ? &*entry : nullptr;
}

Duration NodeHealth::get_timeout_extension(NodeId node) const {
  const SlowNode* const slow_node = find_slow_node(node);
  return slow_node == nullptr ? 0s : compute_timeout_extension(slow_node->link_delay);
}

bool NodeHealth::has_widespread_queues(size_t node_count) const {
  const size_t queue_count = std::ranges::count_if(slow_nodes_, [](const SlowNode& node) {
    return compute_timeout_extension(node.link_delay) > 0s;
  });
  return queue_count > std::max(kHotKeyNodeCount, node_count / kWidespreadQueueDivisor);
}

void NodeHealth::record_host_speed(const NodeInfo& node, bool is_slow, MonotonicTime time) {
  if (is_slow) {
    slow_host_times_[node.host] = time;
  } else if (!slow_host_times_.empty()) {
    slow_host_times_.erase(node.host);
  }
}

bool NodeHealth::is_host_slow(const NodeInfo& node, MonotonicTime time) const {
  const auto entry = slow_host_times_.find(node.host);
  return entry != slow_host_times_.end() && time < entry->second + kSlowHostDuration;
}

void NodeHealth::record_map(const MapPointer& map, MonotonicTime time) {
  if (newest_map_ && map->get_epoch() <= newest_map_->get_epoch()) return;
  const MapPointer previous_map = std::exchange(newest_map_, map);
  if (!previous_map) return;
  for (const NodeInfo& node : map->get_nodes()) {
    if (!has_come_up(*previous_map, *map, node.id)) continue;
    State& state = get_state(node.id);
    state = {.rejoin_end_time = time + durations::kOutage,
             .in_flight_count = state.in_flight_count};
    transport_.close_stalled_connections({node.id, node.address});
  }
}

bool NodeHealth::is_faulty(NodeId node) {
  const State& state = get_state(node);
  return state.silent_time && *state.silent_time <= last_answered_send_time_;
}

bool NodeHealth::may_select_node(NodeId node, MonotonicTime time) {
  const State& state = get_state(node);
  return time >= state.rejoin_end_time && (!state.silent_time || time >= state.next_probe_time);
}

bool NodeHealth::try_select_node(NodeId node, MonotonicTime time) {
  if (!may_select_node(node, time)) return false;
  get_state(node).next_probe_time = time + durations::kStep;
  return true;
}

NodeHealth::State& NodeHealth::get_state(NodeId node) {
  if (node.value >= states_.size()) states_.resize(node.value + 1);
  return states_[node.value];
}

}  // namespace reckon
