#include "monitor/liveness/liveness_service.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "map/feature_level.h"
#include "monitor/liveness/rack_replacement.h"
#include "monitor/pg_records/pg_health.h"

namespace reckon {
namespace {

// About one heartbeat interval.
constexpr Duration kSlowNodeInterval = 100ms;
// A tick visits every node, so from 2,000 nodes on this keeps its share of the loop constant.
constexpr Duration kMinTickIntervalPerNode = 10us;

// A heartbeat proves that a node is still alive only if it follows the epoch that marked the node
// down or lost. A delayed earlier one would bring a dead node back, and undo `reckon node lost`.
bool can_return(const ReplicatedState& state, NodeId id, Epoch heartbeat_epoch) {
  const NodeRecord& record = state.get_node_record(id);
  if (record.is_stopped) return false;
  const ClusterMap& map = *state.get_map();
  if (map.get_liveness(id).is_lost) {
    return heartbeat_epoch == map.get_epoch() &&
           !state.get_pg_records().find_abandoning_pg(map.find_node(id)->store_id);
  }
  return !record.last_down_event || heartbeat_epoch >= record.last_down_event->epoch;
}

absl::flat_hash_set<std::string_view> list_up_racks(const ClusterMap& map) {
  absl::flat_hash_set<std::string_view> racks;
  for (const NodeInfo& node : map.get_nodes()) {
    if (map.get_liveness(node.id).is_up) racks.insert(node.rack);
  }
  return racks;
}

// Returns whether `node_ids` would make a further pool writable, or too few hosts are up for any.
// A node with a stalled disk stays up until it can be replaced, but completes no write.
bool are_needed_as_hosts(const ClusterMap& map, const std::set<NodeId>& node_ids,
                         absl::FunctionRef<bool(NodeId)> is_stalled) {
  if (!has_enough_hosts(map) && count_writable_pools(map, {}) == 0) return true;
  const auto is_up = [&](NodeId id) {
    const NodeLiveness liveness = map.get_liveness(id);
    return liveness.is_up && liveness.is_in;
  };
  const auto is_working = [&](NodeId id) { return is_up(id) && !is_stalled(id); };
  const auto adds_pool = [&](const auto& is_counted) {
    const auto is_usable = [&](NodeId id) { return is_counted(id) || node_ids.contains(id); };
    return count_writable_pools_among(map, is_usable) > count_writable_pools_among(map, is_counted);
  };
  return adds_pool(is_up) || adds_pool(is_working);
}

}  // namespace

LivenessService::LivenessService(const MonitorContext& context, EditQueue& edits,
                                 LeaseTable& leases)
    : context_(context),
      options_(context.options.failure_detector),
      edits_(edits),
      leases_(leases),
      detector_(options_),
      slow_nodes_(context.options.slow_nodes),
      return_limiter_(options_) {
  tasks_.spawn(run_ticks());
  tasks_.spawn(release_needed_nodes());
  tasks_.spawn(save_node_states());
}

Task<Result<RelayRequest::Reply>> LivenessService::handle_request(RelayRequest request) {
  const MonotonicTime arrival_time = context_.scheduler.get_time();
  for (auto& [id, heartbeat] : request.heartbeats) {
    if (!is_current_process(id, heartbeat.boot_id)) continue;
    detector_.record_heartbeat(id, {heartbeat.applied_epoch, std::move(heartbeat.report)});
  }
  for (const auto& [id, boot_id] : request.exited_processes) {
    if (is_current_process(id, boot_id)) detector_.record_exit(id);
  }

  // The round proves that no later leader existed when the heartbeats were sent. Such a leader
  // waits one full period, which therefore covers these leases.
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());

  const ClusterMap& map = *context_.state.get_map();
  RelayRequest::Reply reply{
      .lease = {map.get_epoch(), context_.options.lease_duration},
      .access_key_version = context_.state.get_cluster_record().access_keys.version,
      .suspects_partition = arrival_time < partition_suspicion_end_time_};
  for (const auto& [id, heartbeat] : request.heartbeats) {
    reply.absent_peers.merge(detector_.list_absent_peers(id, map));
    if (!is_current_process(id, heartbeat.boot_id) || !map.get_liveness(id).is_up ||
        detector_.get_suspicion(id)) {
      continue;
    }
    if (map.get_liveness(id).is_slow || slow_nodes_.get_candidates().contains(id)) {
      reply.confirmed_processes[id] = heartbeat.boot_id;
    } else {
      leases_.record_lease(id, heartbeat.boot_id, map.get_epoch(), arrival_time);
      reply.lease_holders[id] = heartbeat.boot_id;
    }
  }
  co_return reply;
}

void LivenessService::admit_process(StateDraft& draft, NodeId id) {
  const bool was_up = draft.get_map().get_liveness(id).is_up;
  if (was_up) record_failure(draft, id, DownReason::ProcessExited);
  detector_.record_heartbeat(id, {});
  detector_.ignore_reports(id, options_.single_report_delay);
  if (is_holding_down(id)) return;
  const bool is_returning = !was_up && draft.get_node_record(id).last_down_event;
  if (!is_returning ||
      return_limiter_.admit_node(*context_.state.get_map(), *draft.get_map().find_node(id),
                                 context_.scheduler.get_time())) {
    draft.mark_node_up(id);
  }
}

LivenessService::NodeState& LivenessService::get_node_state(NodeId id) {
  if (NodeState* const state = node_states_.find_value(id)) return *state;
  const NodeRecord record = context_.state.get_node_record(id);
  return node_states_.set_value(id, {FlapDamper(options_, record), record.down_duration});
}

bool LivenessService::is_current_process(NodeId id, BootId boot_id) const {
  return boot_id != BootId{} && context_.state.get_map()->get_liveness(id).boot_id == boot_id;
}

bool LivenessService::is_holding_down(NodeId id) {
  return get_node_state(id).damper.is_holding_down(
      context_.state.get_cluster_record().is_damping_enabled);
}

Task<void> LivenessService::run_ticks() {
  while (true) {
    const MonotonicTime start_time = context_.scheduler.get_time();
    const Duration interval = std::max<Duration>(
        options_.tick_interval,
        std::ssize(context_.state.get_map()->get_nodes()) * kMinTickIntervalPerNode);
    co_await sleep_for(context_.scheduler, interval);
    // While this process was paused or starved it could not hear the nodes, so that time is
    // omitted.
    const Duration elapsed = std::min(context_.scheduler.get_time() - start_time, 2 * interval);

    const ClusterMap& map = *context_.state.get_map();
    detector_.set_monitor_missing(context_.replica.get_status().quorum.size() <
                                  context_.replica.get_members().size());
    detector_.advance_time(elapsed, map);
    mark_returned_nodes_up(map, elapsed);
    detect_partition(map);
    mark_suspects_down(map);
    evaluate_slow_nodes(map, elapsed);
    mark_candidates_slow(map);
    if (!map.get_settings().is_in_maintenance) mark_absent_nodes_out(map, elapsed);
  }
}

void LivenessService::mark_returned_nodes_up(const ClusterMap& map, Duration elapsed) {
  held_down_nodes_.clear();
  std::set<NodeId> ready_nodes;
  for (const NodeInfo& node : map.get_nodes()) {
    if (evaluate_return(map, node, elapsed)) ready_nodes.insert(node.id);
  }
  for (const NodeId id :
       return_limiter_.select_nodes(map, ready_nodes, context_.scheduler.get_time())) {
    held_down_nodes_.erase(id);
    mark_node_up(id, options_.single_report_delay);
  }
}

bool LivenessService::evaluate_return(const ClusterMap& map, const NodeInfo& node,
                                      Duration elapsed) {
  NodeState& state = get_node_state(node.id);
  // An isolated node is not merely held down: it would stall its pgs even if one of them needs it.
  const FailureDetector::Heartbeat* const heartbeat =
      detector_.is_isolated(node.id) ? nullptr : detector_.find_heartbeat(node.id);
  const bool can_serve = heartbeat != nullptr && !heartbeat->report.is_disk_stalled;
  const bool is_degraded = heartbeat != nullptr && (!can_serve || detector_.is_degraded(node.id));
  if (!map.get_liveness(node.id).is_up) {
    if (is_degraded) state.damper.record_measured_fault();
    if (detector_.is_isolated(node.id)) state.damper.record_isolation();
  }
  state.damper.advance_time(elapsed, can_serve && !is_degraded);
  if (state.has_edit_in_flight) return false;

  if (map.get_liveness(node.id).is_up) {
    state.down_duration = {};
  } else if (heartbeat != nullptr &&
             can_return(context_.state, node.id, heartbeat->applied_epoch)) {
    held_down_nodes_.insert(node.id);
    return can_serve && !is_holding_down(node.id);
  }
  return false;
}

// Otherwise each isolated node would be found only once a request needs its links (P9).
void LivenessService::detect_partition(const ClusterMap& map) {
  const auto is_newly_isolated = [&](NodeId id) {
    return detector_.is_isolated(id) && map.get_liveness(id).is_up &&
           detector_.find_heartbeat(id) != nullptr;
  };
  if (std::ranges::any_of(map.get_nodes(), is_newly_isolated, &NodeInfo::id)) {
    partition_suspicion_end_time_ = context_.scheduler.get_time() + options_.heartbeat_timeout;
  }
}

void LivenessService::mark_suspects_down(const ClusterMap& map) {
  std::vector<std::pair<NodeId, DownReason>> suspects = detector_.list_suspicions();
  std::erase_if(suspects, [&](const auto& suspect) {
    return !map.get_liveness(suspect.first).is_up ||
           get_node_state(suspect.first).has_edit_in_flight;
  });
  const MonotonicTime now = context_.scheduler.get_time();
  if (std::exchange(suspect_count_, suspects.size()) < suspects.size()) last_suspicion_time_ = now;

  const auto is_leased = [&](const auto& suspect) { return has_lease(map, suspect.first); };
  if (suspects.size() < options_.mass_failure_node_count) {
    std::erase_if(suspects, is_leased);
  } else if (now < last_suspicion_time_ + options_.mass_failure_delay &&
             std::ranges::all_of(suspects, is_leased)) {
    // Further nodes of the same failure may follow, and should share the epoch.
    return;
  } else {
    RECKON_COUNT_EVENT("monitor_mass_failure");
  }
  for (const auto& [id, reason] : suspects) mark_node_down(id, reason);
}

bool LivenessService::has_lease(const ClusterMap& map, NodeId id) const {
  return context_.scheduler.get_time() < leases_.get_expiry(id, map.get_liveness(id).boot_id);
}

void LivenessService::evaluate_slow_nodes(const ClusterMap& map, Duration elapsed) {
  if (map.get_feature_level() < kRelease05FeatureLevel) return;
  unevaluated_duration_ += elapsed;
  if (unevaluated_duration_ < kSlowNodeInterval) return;

  std::map<NodeId, SlowNodeDetector::Evidence> evidence;
  for (const NodeInfo& node : map.get_nodes()) {
    const NodeLiveness liveness = map.get_liveness(node.id);
    if (!liveness.is_up || !liveness.is_in) continue;
    SlowNodeDetector::Evidence& entry = evidence.try_emplace(evidence.end(), node.id)->second;
    if (const NodeRecord* const record = context_.state.find_node_record(node.id)) {
      entry.last_event = record->last_slow_event;
    }
    const FailureDetector::Heartbeat* const heartbeat = detector_.find_heartbeat(node.id);
    if (heartbeat == nullptr) continue;
    entry.cpu = heartbeat->report.cpu;
    entry.is_reported = detector_.is_reported_slow(node.id);
    entry.is_degraded = detector_.is_degraded(node.id);
    entry.is_full = heartbeat->report.usage.is_full;
  }
  for (const auto& [id, cause] :
       slow_nodes_.advance_time(std::exchange(unevaluated_duration_, {}), map, evidence)) {
    if (get_node_state(id).has_edit_in_flight) continue;
    tasks_.spawn(
        commit_node_edit(id, [id, cause](StateDraft& draft) { draft.clear_slow_flag(id, cause); }));
  }
}

void LivenessService::mark_candidates_slow(const ClusterMap& map) {
  for (const auto& [id, event] : slow_nodes_.get_candidates()) {
    const FailureDetector::Heartbeat* const heartbeat = detector_.find_heartbeat(id);
    if (!map.is_eligible(id, Eligibility::UpAndIn) || heartbeat == nullptr || has_lease(map, id) ||
        get_node_state(id).has_edit_in_flight) {
      continue;
    }
    RECKON_COUNT_EVENT("monitor_node_marked_slow");
    spdlog::warn(
        "marking node {} slow: {} stalled_percent={} median_stalled_percent={} min_duration_s={}",
        id, describe_slow_reason(event.reason),
        heartbeat->report.cpu.value_or(CpuReport{}).stalled_percent,
        slow_nodes_.get_median_stalled_percent(), slow_nodes_.get_period(event) / 1s);
    tasks_.spawn(
        commit_node_edit(id, [id, event](StateDraft& draft) { draft.mark_node_slow(id, event); }));
  }
}

void LivenessService::mark_absent_nodes_out(const ClusterMap& map, Duration elapsed) {
  std::map<std::string_view, std::vector<NodeId>> absent_nodes_by_rack;
  for (const NodeInfo& node : map.get_nodes()) {
    const NodeLiveness liveness = map.get_liveness(node.id);
    if (liveness.is_in && !liveness.is_up && !map.is_zone_down(node.zone)) {
      absent_nodes_by_rack[node.rack].push_back(node.id);
    }
  }
  if (absent_nodes_by_rack.empty()) return rack_down_durations_.clear();
  const absl::flat_hash_set<std::string_view> up_racks = list_up_racks(map);
  std::erase_if(rack_down_durations_, [&](const auto& entry) {
    return !absent_nodes_by_rack.contains(entry.first) || up_racks.contains(entry.first);
  });
  for (const auto& [rack, absent_nodes] : absent_nodes_by_rack) {
    const bool is_whole_rack = !up_racks.contains(rack);
    if (is_whole_rack && !evaluate_absent_rack(map, *map.find_node(absent_nodes[0]), elapsed)) {
      continue;
    }
    for (const NodeId id : absent_nodes) {
      NodeState& state = get_node_state(id);
      if (!is_whole_rack) {
        state.down_duration += elapsed;
        if (state.down_duration < options_.out_timeout) continue;
      }
      if (state.has_edit_in_flight) continue;
      RECKON_COUNT_EVENT("monitor_node_marked_out");
      spdlog::warn("marking node {} out: it has been down for longer than out_timeout", id);
      tasks_.spawn(commit_node_edit(id, [id](StateDraft& draft) { draft.mark_node_out(id); }));
    }
  }
}

bool LivenessService::evaluate_absent_rack(const ClusterMap& map, const NodeInfo& absent_node,
                                           Duration elapsed) {
  Duration& down_duration = rack_down_durations_[absent_node.rack];
  down_duration += elapsed;
  return down_duration / kRackOutTimeoutFactor >= options_.out_timeout &&
         can_replace_rack(map, absent_node, [this](NodeId id) {
           const FailureDetector::Heartbeat* const heartbeat = detector_.find_heartbeat(id);
           return heartbeat != nullptr ? &heartbeat->report.usage : nullptr;
         });
}

Task<void> LivenessService::release_needed_nodes() {
  while (true) {
    co_await sleep_for(context_.scheduler, options_.heartbeat_timeout / 2);
    if (held_down_nodes_.empty()) continue;

    const MapPointer map = context_.state.get_map();
    const auto is_stalled = [this](NodeId id) {
      const FailureDetector::Heartbeat* const heartbeat = detector_.find_heartbeat(id);
      return heartbeat != nullptr && heartbeat->report.is_disk_stalled;
    };
    std::set<NodeId> needed_nodes = held_down_nodes_;
    std::erase_if(needed_nodes, is_stalled);
    if (!are_needed_as_hosts(*map, needed_nodes, is_stalled)) needed_nodes.clear();
    const auto add_needed_nodes = [&](PgId pg, const PgRecord& record) {
      // A record that is newer than `map` may have members that `map` shows as down.
      const ClusterMap& current_map = *context_.state.get_map();
      const SlotTable* const table = context_.state.get_slot_tables().find_table(pg);
      if (table == nullptr && !has_holder_among(current_map, record, held_down_nodes_)) return;
      std::set<NodeId> node_ids = assess_availability(current_map, record, table).needed_nodes;
      std::erase_if(node_ids, [this](NodeId id) { return !held_down_nodes_.contains(id); });
      // A stalled disk blocks the writes of all its pgs, and none can peer with it. Only if it
      // waits for space can it serve reads, and it returns if the pg needs it after the others
      // have.
      if (!std::ranges::all_of(node_ids, is_stalled)) std::erase_if(node_ids, is_stalled);
      std::erase_if(node_ids, [&](NodeId id) {
        return is_stalled(id) && !detector_.find_heartbeat(id)->report.usage.is_full;
      });
      needed_nodes.merge(node_ids);
    };
    co_await context_.scan_pg_records(map, add_needed_nodes, ScanPriority::Background);
    for (const NodeId id : needed_nodes) {
      if (held_down_nodes_.erase(id) == 0) continue;
      RECKON_COUNT_EVENT("monitor_needed_node_released");
      mark_node_up(id, options_.overload_duration);
    }
  }
}

Task<void> LivenessService::save_node_states() {
  while (true) {
    co_await sleep_for(context_.scheduler, options_.node_state_save_interval);
    std::ignore = co_await edits_.commit_edit([this](StateDraft& draft) -> Result<void> {
      for (const auto& [id, state] : node_states_) {
        if (draft.get_map().find_node(id) != nullptr) save_node_state(draft, id, state);
      }
      return {};
    });
  }
}

void LivenessService::save_node_state(StateDraft& draft, NodeId id, const NodeState& state) {
  const uint32_t penalty = state.damper.get_penalty();
  const Duration down_duration = draft.get_map().get_liveness(id).is_up ? 0s : state.down_duration;
  const NodeRecord saved = draft.get_node_record(id);
  if (saved.flap_penalty != penalty) draft.edit_node_record(id).flap_penalty = penalty;
  if (saved.down_duration != down_duration) {
    draft.edit_node_record(id).down_duration = down_duration;
  }
}

void LivenessService::record_failure(StateDraft& draft, NodeId id, DownReason reason) {
  NodeState& state = get_node_state(id);
  state.damper.record_failure(reason);
  save_node_state(draft, id, state);
  draft.mark_node_down(id, reason);
}

void LivenessService::mark_node_up(NodeId id, Duration report_grace_period) {
  spdlog::info("marking node {} up", id);
  detector_.ignore_reports(id, report_grace_period);
  tasks_.spawn(commit_node_edit(id, [id](StateDraft& draft) {
    if (!draft.get_node_record(id).is_stopped) draft.mark_node_up(id);
  }));
}

void LivenessService::mark_node_down(NodeId id, DownReason reason) {
  tasks_.spawn(commit_node_edit(id, [this, id, reason](StateDraft& draft) {
    RECKON_COUNT_EVENT("monitor_node_marked_down");
    spdlog::warn("marking node {} down: {}", id, describe_down_reason(reason));
    record_failure(draft, id, reason);
  }));
}

Task<void> LivenessService::commit_node_edit(NodeId id, Callback<StateDraft&> edit) {
  const NodeLiveness liveness = context_.state.get_map()->get_liveness(id);
  get_node_state(id).has_edit_in_flight = true;
  // If the edit fails, a later tick repeats it.
  std::ignore = co_await edits_.commit_edit([&](StateDraft& draft) -> Result<void> {
    // A node that was removed before this call has the same, empty liveness.
    if (draft.get_map().find_node(id) != nullptr && draft.get_map().get_liveness(id) == liveness) {
      edit(draft);
    }
    return {};
  });
  get_node_state(id).has_edit_in_flight = false;
}

}  // namespace reckon
