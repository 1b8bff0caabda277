#include "monitor/admin/status_service.h"

#include <bit>

#include "map/placement.h"
#include "map/placement_warnings.h"
#include "map/replica_count_change.h"
#include "map/slot_placer.h"
#include "monitor/admin/copy_survey.h"
#include "monitor/admin/zone_warnings.h"
#include "monitor/state/suspended_access.h"
#include "protocol/holder_release.h"

namespace reckon {
namespace {

std::string describe_pg_state(PgState state, const PgSummary& summary) {
  switch (state) {
    case PgState::Blocked:
      if (summary.needed_nodes.empty()) return "blocked: no node that is not lost can serve them";
      return "blocked: waiting for " + format_node_ids(summary.needed_nodes);
    case PgState::ReadOnly:
      return "read-only: waiting for as many hosts as the pool has replicas, or for disk space";
    case PgState::Peering:
      return "peering";
    case PgState::Degraded:
      return "degraded: some data has too few copies on nodes that are up";
    default:
      return "moving data to a new replica set";
  }
}

std::vector<std::string> list_pg_warnings(const PgSummary& summary) {
  std::vector<std::string> warnings;
  for (const auto& [state, count] : summary.counts) {
    if (state == PgState::Healthy) continue;
    std::string warning = fmt::format("{} {} {}", count, count == 1 ? "pg is" : "pgs are",
                                      describe_pg_state(state, summary));
    if (const auto examples = summary.examples.find(state); examples != summary.examples.end()) {
      warning += fmt::format(" (pg {}{})", fmt::join(examples->second, ", "),
                             examples->second.size() < count ? ", ..." : "");
    }
    warnings.insert(warnings.begin(), std::move(warning));
  }
  if (summary.min_spare_slot_count.value_or(1) <= 0) {
    warnings.emplace_back("some erasure-coded data may have no spare shard on nodes that are up");
  }
  if (summary.misplaced_pg_count > 0) {
    warnings.push_back(
        fmt::format("the shards of {} pgs may not survive the loss of one host, rack or zone until "
                    "they have moved",
                    summary.misplaced_pg_count));
  }
  return warnings;
}

std::vector<std::string> list_coding_warnings(const ClusterMap& map) {
  std::vector<std::string> warnings;
  for (const PoolInfo& pool : map.get_pools()) {
    if (!pool.coding || pool.phase == PoolPhase::Fencing) continue;
    const Result<void> fits =
        SlotPlacer(map, pool.failure_domain, pool.coding->profile).check_profile_fits();
    if (fits) continue;
    warnings.push_back(fmt::format("pool {:?} cannot place all its shards: {}; add nodes",
                                   pool.name, fits.error().message));
  }
  return warnings;
}

std::vector<std::string> list_link_warnings(const ClusterMap& map,
                                            const FailureDetector& detector) {
  constexpr size_t kMaxWarningCount = 20;
  std::map<std::pair<NodeId, std::string_view>, std::set<NodeId>> reporters;
  for (const NodeInfo& node : map.get_nodes()) {
    const FailureDetector::Heartbeat* const heartbeat = detector.find_heartbeat(node.id);
    if (heartbeat == nullptr) continue;
    for (const auto& [peer, fault] : heartbeat->report.link_faults) {
      reporters[{peer, describe_link_fault(fault)}].insert(node.id);
    }
  }
  std::vector<std::string> warnings;
  for (const auto& [link, node_ids] : reporters) {
    if (warnings.size() == kMaxWarningCount) {
      warnings.emplace_back("more links are broken; see `reckon node list --json`");
      break;
    }
    warnings.push_back(fmt::format("the link from {} to node {} is broken ({})",
                                   format_node_ids(node_ids), link.first, link.second));
  }
  return warnings;
}

NodeUsage sum_usage(const ClusterMap& map, const FailureDetector& detector) {
  NodeUsage total;
  for (const NodeInfo& node : map.get_nodes()) {
    const FailureDetector::Heartbeat* const heartbeat = detector.find_heartbeat(node.id);
    if (heartbeat == nullptr || !map.get_liveness(node.id).is_up) continue;
    const NodeUsage& usage = heartbeat->report.usage;
    total.capacity_bytes += usage.capacity_bytes;
    total.used_bytes += usage.used_bytes;
    total.live_bytes += usage.live_bytes;
    total.object_count += usage.object_count;
    total.is_full |= usage.is_full;
  }
  return total;
}

void add_recovery_progress(ClusterStatus& status, const ClusterMap& map,
                           const FailureDetector& detector) {
  constexpr std::chrono::duration<double> kMaxTime = 100 * 365 * 24h;
  std::chrono::duration<double> max_time{};
  for (const NodeInfo& node : map.get_nodes()) {
    const FailureDetector::Heartbeat* const heartbeat = detector.find_heartbeat(node.id);
    if (heartbeat == nullptr || !map.get_liveness(node.id).is_up) continue;
    const auto [remaining_bytes, rate] = heartbeat->report.recovery;
    if (remaining_bytes == 0) continue;
    status.remaining_recovery_bytes += remaining_bytes;
    max_time = std::max(
        max_time, rate > 0 ? std::chrono::duration<double>(1s) * remaining_bytes / rate : kMaxTime);
  }
  if (max_time < kMaxTime) status.remaining_recovery_time = std::chrono::ceil<Duration>(max_time);
}

// Requires a report under the current members of `pg`.
bool is_reported_as_peering(const NodeReport& report, PgId pg) {
  const std::vector<PgId>& pgs = report.peering_pgs;
  const bool is_omitted = pgs.size() == NodeReport::kMaxPeeringPgCount && pg > pgs.back();
  return is_omitted || std::ranges::binary_search(pgs, pg);
}

// The retained members serve reads, and the primary starts the pg when a write needs it. A primary
// that does not report the pg has deferred it as empty, and starts it for any request. One that
// moves to entirely new members, as in a split, starts at once.
bool is_routine_failover(const ClusterMap& map, const FailureDetector& detector, PgId pg,
                         const PgRecord& record) {
  const std::vector<Member> members = get_members(map, compute_replica_set(map, pg));
  const FailureDetector::Heartbeat* const primary = detector.find_heartbeat(members[0].node_id);
  if (primary == nullptr) return false;
  if (primary->applied_epoch >= map.get_epoch() && !record.writable.members.empty() &&
      !is_reported_as_peering(primary->report, pg)) {
    return true;
  }
  const auto is_running = [&](const Member& member) {
    const NodeLiveness liveness = map.get_liveness(member.node_id);
    return liveness.is_up && liveness.boot_id == member.boot_id;
  };
  return !primary->report.has_overdue_peering && !record.read_only &&
         std::ranges::any_of(record.writable.members, is_running);
}

void add_damage(ClusterStatus& status, const ClusterMap& map, const FailureDetector& detector) {
  DamageReport damage;
  for (const NodeInfo& node : map.get_nodes()) {
    const FailureDetector::Heartbeat* const heartbeat = detector.find_heartbeat(node.id);
    if (heartbeat != nullptr && map.get_liveness(node.id).is_up) {
      damage.merge_report(heartbeat->report.damage);
    }
  }
  if (auto warning = describe_irreparable_objects(map, damage)) {
    status.pgs.min_copy_count = 0;
    status.warnings.insert(status.warnings.begin(), std::move(*warning));
  }
  if (auto warning = describe_disputed_objects(map, damage)) {
    status.warnings.push_back(std::move(*warning));
  }
  if (auto warning = describe_differing_pgs(damage)) status.warnings.push_back(std::move(*warning));
  if (auto warning = describe_unknown_pools(map, damage)) {
    status.warnings.push_back(std::move(*warning));
  }
}

void add_waiting_substitutes(std::set<NodeId>& node_ids, const ClusterMap& map,
                             const FailureDetector& detector, PgId pg, const PgRecord& record) {
  if (!has_holder_awaiting_release(map, record)) return;
  for (const Holder& holder : record.holders) {
    const FailureDetector::Heartbeat* const heartbeat = detector.find_heartbeat(holder.node_id);
    if (heartbeat == nullptr || record.writable.find_member(holder.store_id) == nullptr ||
        holder.ranges.get_prefix_end() >= record.writable.start_after) {
      continue;
    }
    const NodeUsage& usage = heartbeat->report.usage;
    if (!has_spare_space(usage.used_bytes, usage.capacity_bytes) &&
        std::ranges::count(compute_target_set(map, pg), holder.node_id) == 0) {
      node_ids.insert(holder.node_id);
    }
  }
}

// These leave the health ok, because a large cluster may always have some.
std::vector<std::string> list_slow_node_warnings(const ReplicatedState& state,
                                                 const ClusterMap& map) {
  std::map<SlowReason, std::set<NodeId>> nodes_by_reason;
  for (const NodeInfo& node : map.get_nodes()) {
    if (!map.get_liveness(node.id).is_slow) continue;
    const SlowEvent event = state.get_node_record(node.id).last_slow_event.value_or(SlowEvent{});
    nodes_by_reason[event.reason].insert(node.id);
  }
  std::vector<std::string> warnings;
  warnings.reserve(nodes_by_reason.size());
  for (const auto& [reason, node_ids] : nodes_by_reason) {
    warnings.push_back(
        fmt::format("{} {} slow and in no replica set ({}); if that lasts, repair or drain {}",
                    format_node_ids(node_ids), node_ids.size() == 1 ? "is" : "are",
                    describe_slow_reason(reason), node_ids.size() == 1 ? "it" : "them"));
  }
  return warnings;
}

std::string describe_replica_change(const PoolInfo& pool) {
  return fmt::format(
      "pool {:?} is changing its replica count to {}, so some data has only {}; {} of {} slices "
      "of its pgs have been set to {}, and the next waits for their copies, for space and for as "
      "many hosts",
      pool.name, get_target_replica_count(pool), get_min_replica_count(pool),
      count_finished_slices(pool), DomainConversion::kSliceCount, get_step_replica_count(pool));
}

// Returns whether a lower replica count is about to leave all members of `pg` among `node_ids`.
bool will_keep_only_nodes(const ClusterMap& map, PgId pg, const std::set<NodeId>& node_ids) {
  const PoolInfo& pool = *map.find_pool(pg.pool);
  if (!pool.replica_change) return false;
  const ReplicaSet members = compute_replica_set(map, pg);
  return members.size() > get_target_replica_count(pool) &&
         std::all_of(members.begin(), members.begin() + get_target_replica_count(pool),
                     [&](NodeId id) { return node_ids.contains(id); });
}

// These leave the health ok, but last long.
std::vector<std::string> list_operator_tasks(const ReplicatedState& state, const ClusterMap& map) {
  std::set<NodeId> dead_nodes;
  for (const NodeInfo& node : map.get_nodes()) {
    const NodeLiveness liveness = map.get_liveness(node.id);
    if (!liveness.is_up && !liveness.is_in && !liveness.is_lost &&
        !state.get_node_record(node.id).is_drained) {
      dead_nodes.insert(node.id);
    }
  }
  std::vector<std::string> warnings = list_monitor_zone_warnings(map, state.get_cluster_record());
  if (!dead_nodes.empty()) {
    warnings.push_back(
        fmt::format("{} stayed down and {} marked out; restart each, or run `reckon node lost`",
                    format_node_ids(dead_nodes), dead_nodes.size() == 1 ? "was" : "were"));
  }
  if (auto warning = describe_undersized_pools(map)) warnings.push_back(std::move(*warning));
  for (const PoolInfo& pool : map.get_pools()) {
    if (const std::optional<DomainConversion>& conversion = pool.conversion) {
      warnings.push_back(fmt::format(
          "pool {:?} is being converted from failure domain {} to {}, in step {} of {}; that waits "
          "while a node is full",
          pool.name, format_failure_domain(conversion->former_domain),
          format_failure_domain(pool.failure_domain),
          DomainConversion::kSliceCount - std::popcount(conversion->pending_slices),
          DomainConversion::kSliceCount));
    }
    if (pool.replica_change) warnings.push_back(describe_replica_change(pool));
    if (!pool.has_reached_quota) continue;
    warnings.push_back(fmt::format("pool {:?} has reached its quota and refuses puts", pool.name));
  }
  return warnings;
}

}  // namespace

StatusService::StatusService(const MonitorContext& context, const LivenessService& liveness,
                             const ReturnConfirmer& returns, const CommitChecker& commits,
                             const PoolDeleter& pool_deleter, const QuotaEnforcer& quotas,
                             const PoolSplitter& splitter, const Autoscaler& autoscaler)
    : context_(context),
      liveness_(liveness),
      returns_(returns),
      commits_(commits),
      pool_deleter_(pool_deleter),
      quotas_(quotas),
      splitter_(splitter),
      autoscaler_(autoscaler),
      status_scans_(context,
                    [this](const auto& /*request*/, MonotonicTime arrival_time) {
                      return build_status(arrival_time);
                    }),
      node_list_scans_(context,
                       [this](const auto& /*request*/, MonotonicTime arrival_time) {
                         return list_nodes(arrival_time);
                       }),
      preview_scans_(context, [this](const auto& request, MonotonicTime /*arrival_time*/) {
        return preview_stop(request);
      }) {
  tasks_.spawn(refresh_summary());
}

Task<Result<ClusterStatus>> StatusService::handle_request(GetStatusRequest request) {
  return status_scans_.wait_for_scan(request);
}

Task<Result<ClusterStatus>> StatusService::build_status(MonotonicTime arrival_time) {
  co_await wait_for_reports(arrival_time);
  co_await restarted_holders_.survey_primaries(ScanPriority::Foreground);
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  const MapPointer map = context_.state.get_map();
  ClusterStatus status = co_await assess_cluster(map, ScanPriority::Foreground);
  status.map = encode_full_map(*map);
  co_return status;
}

Task<ClusterStatus> StatusService::assess_cluster(MapPointer map, ScanPriority priority) {
  ClusterStatus status{.leader = context_.options.id,
                       .quorum = context_.replica.get_status().quorum,
                       .usage = sum_usage(*map, liveness_.get_detector()),
                       .settings = context_.state.get_settings()};
  const std::vector<std::string> node_warnings = list_node_warnings(*map);
  std::set<NodeId> uncompared_nodes;
  status.pgs = co_await summarize_pgs(map, priority, status.waiting_substitutes, uncompared_nodes);

  status.warnings = list_pg_warnings(status.pgs);
  if (!uncompared_nodes.empty()) {
    status.warnings.push_back(
        fmt::format("{} restarted, and some shards there count only once they have been compared",
                    format_node_ids(uncompared_nodes)));
  }
  if (!status.waiting_substitutes.empty()) {
    status.warnings.push_back(describe_waiting_substitutes(status.waiting_substitutes));
  }
  add_recovery_progress(status, *map, liveness_.get_detector());
  add_damage(status, *map, liveness_.get_detector());
  for (const MonitorInfo& monitor : map->get_monitors()) {
    if (std::ranges::count(status.quorum, monitor.id) > 0) continue;
    status.warnings.push_back(
        fmt::format("monitor {} ({}) is not in the quorum", monitor.id, monitor.address));
  }
  if (auto warning = describe_suspended_access(context_.state)) {
    status.warnings.push_back(std::move(*warning));
  }
  std::ranges::copy(commits_.list_warnings(), std::back_inserter(status.warnings));
  std::ranges::copy(list_down_zone_warnings(*map), std::back_inserter(status.warnings));
  std::ranges::copy(node_warnings, std::back_inserter(status.warnings));
  std::ranges::copy(returns_.list_warnings(), std::back_inserter(status.warnings));
  std::ranges::copy(pool_deleter_.list_warnings(), std::back_inserter(status.warnings));
  std::ranges::copy(quotas_.list_warnings(), std::back_inserter(status.warnings));
  std::ranges::copy(list_link_warnings(*map, liveness_.get_detector()),
                    std::back_inserter(status.warnings));
  std::ranges::copy(list_placement_warnings(*map, Eligibility::UpAndIn),
                    std::back_inserter(status.warnings));
  std::ranges::copy(list_coding_warnings(*map), std::back_inserter(status.warnings));
  if (status.pgs.get_unavailable_count() == status.pgs.failover_count) {
    status.health = status.warnings.empty() ? Health::Ok : Health::Degraded;
  }
  std::ranges::copy(list_slow_node_warnings(context_.state, *map),
                    std::back_inserter(status.warnings));
  std::ranges::copy(list_operator_tasks(context_.state, *map), std::back_inserter(status.warnings));
  std::ranges::copy(autoscaler_.list_warnings(), std::back_inserter(status.warnings));
  std::ranges::copy(splitter_.describe_progress(), std::back_inserter(status.warnings));
  co_return status;
}

Task<Result<MapUpdate>> StatusService::handle_request(ReadMapRequest request) {
  // Commands resolve pool names in this map.
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  if (!request.epoch) co_return encode_full_map(*context_.state.get_map());
  const Result<MapPointer> map = context_.state.get_archive().build_map(*request.epoch);
  RECKON_CO_RETURN_IF_ERROR(map);
  co_return encode_full_map(**map);
}

Task<Result<ListNodesRequest::Reply>> StatusService::handle_request(ListNodesRequest request) {
  return node_list_scans_.wait_for_scan(request);
}

Task<Result<ListNodesRequest::Reply>> StatusService::list_nodes(MonotonicTime arrival_time) {
  co_await wait_for_reports(arrival_time);
  absl::flat_hash_map<StoreId, uint64_t> held_pg_counts;
  absl::flat_hash_map<NodeId, uint64_t> former_store_pg_counts;
  absl::flat_hash_map<StoreId, uint64_t> shard_set_counts;
  co_await context_.scan_pg_records(context_.state.get_map(), [&](PgId pg, const PgRecord& record) {
    const ClusterMap& current_map = *context_.state.get_map();
    const auto is_former_store = [&](const auto& holder) {
      const NodeInfo* const node = current_map.find_node(holder.node_id);
      return node != nullptr && node->store_id != holder.store_id;
    };
    for (const Holder& holder : record.holders) {
      ++held_pg_counts[holder.store_id];
      if (is_former_store(holder) && holds_unreachable_data(current_map, record, holder)) {
        ++former_store_pg_counts[holder.node_id];
      }
    }
    const SlotTable* const table = context_.state.get_slot_tables().find_table(pg);
    for (const SlotHolder& holder : list_slot_holders(table)) {
      ++shard_set_counts[holder.store_id];
      if (is_former_store(holder) && has_unreachable_shards(current_map, record, *table)) {
        ++former_store_pg_counts[holder.node_id];
      }
    }
  });

  const ClusterMap& map = *context_.state.get_map();
  ListNodesRequest::Reply reply{.map = encode_full_map(map)};
  for (const NodeInfo& node : map.get_nodes()) {
    const NodeRecord record = context_.state.get_node_record(node.id);
    NodeStatus& status = reply.nodes[node.id];
    status = {.is_drained = record.is_drained,
              .is_held_down = liveness_.get_held_down_nodes().contains(node.id),
              .last_down_event = record.last_down_event,
              .held_pg_count = held_pg_counts[node.store_id] + shard_set_counts[node.store_id] +
                               former_store_pg_counts[node.id],
              .former_store_pg_count = former_store_pg_counts[node.id],
              .last_slow_event = record.last_slow_event,
              .shard_set_count = shard_set_counts[node.store_id]};
    if (const auto* heartbeat = liveness_.get_detector().find_heartbeat(node.id)) {
      status.applied_epoch = heartbeat->applied_epoch;
      status.report = heartbeat->report;
    }
  }
  co_return reply;
}

Task<Result<PgSummary>> StatusService::handle_request(PreviewStopRequest request) {
  return preview_scans_.wait_for_scan(std::move(request));
}

Task<Result<PgSummary>> StatusService::preview_stop(const PreviewStopRequest& request) {
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  const FailureDetector& detector = liveness_.get_detector();
  const CopySurvey survey = co_await survey_copies(context_, request.node_ids);
  MapEditor editor(survey.map);
  // A slow node returns as soon as a pool needs it.
  for (const NodeInfo& node : survey.map->get_nodes()) {
    NodeLiveness liveness = editor.get_liveness(node.id);
    liveness.is_slow = false;
    RECKON_CO_RETURN_IF_ERROR(editor.set_liveness(node.id, liveness));
  }
  for (const NodeId id : request.node_ids) {
    NodeLiveness liveness = editor.get_liveness(id);
    liveness.is_up = false;
    RECKON_CO_RETURN_IF_ERROR(editor.set_liveness(id, liveness));
  }
  const MapPointer map = editor.build_map();
  const auto has_full_member = [&](const ClusterMap& placement, PgId pg) {
    return std::ranges::any_of(compute_replica_set(placement, pg), [&](NodeId id) {
      const FailureDetector::Heartbeat* const heartbeat = detector.find_heartbeat(id);
      return heartbeat != nullptr && heartbeat->report.usage.is_full;
    });
  };
  PgSummary summary{.unverified_nodes = survey.unverified_nodes};
  co_await visit_surveyed_records(
      context_, survey, [&](PgId pg, const PgRecord& record, const SlotTable* table) {
        add_pg_to_summary(
            summary, *map, pg, record,
            {.gets_full_member = has_full_member(*map, pg) && !has_full_member(*survey.map, pg)},
            table);
        const PgAvailability availability = assess_availability(*map, record, table);
        // A pool with two replicas has one copy during any restart.
        if ((get_replica_count(*map, pg) > 2 &&
             (availability.copy_count == 1 || availability.spare_slot_count == 0)) ||
            will_keep_only_nodes(*survey.map, pg, request.node_ids)) {
          summary.needed_nodes.insert(request.node_ids.begin(), request.node_ids.end());
        }
      });
  co_return summary;
}

Task<void> StatusService::refresh_summary() {
  while (true) {
    co_await wait_for_reports(context_.scheduler.get_time());
    co_await restarted_holders_.survey_primaries(ScanPriority::Background);
    recent_status_ = co_await assess_cluster(context_.state.get_map(), ScanPriority::Background);
    co_await sleep_for(context_.scheduler, context_.options.statistics_interval);
  }
}

Task<PgSummary> StatusService::summarize_pgs(MapPointer map, ScanPriority priority,
                                             std::set<NodeId>& waiting_substitutes,
                                             std::set<NodeId>& uncompared_nodes) {
  PgSummary summary;
  const auto add_pg = [&](PgId pg, const PgRecord& record) {
    const ClusterMap& current_map = *context_.state.get_map();
    const uint64_t peering_count = summary.get_count(PgState::Peering);
    const SlotTable* const table = context_.state.get_slot_tables().find_table(pg);
    PgObservation observation = observe_pg(current_map, pg, record);
    // No locator commits before the first writable activation.
    if (table != nullptr && !record.writable.members.empty()) {
      for (const NodeId id : restarted_holders_.list_uncompared_nodes(current_map, pg, *table)) {
        uncompared_nodes.insert(id);
        ++observation.uncompared_slot_count;
      }
    }
    add_pg_to_summary(summary, current_map, pg, record, std::move(observation), table);
    summary.failover_count +=
        summary.get_count(PgState::Peering) > peering_count &&
        is_routine_failover(current_map, liveness_.get_detector(), pg, record);
    add_waiting_substitutes(waiting_substitutes, current_map, liveness_.get_detector(), pg, record);
  };
  co_await context_.scan_pg_records(map, add_pg, priority);
  co_return summary;
}

PgObservation StatusService::observe_pg(const ClusterMap& map, PgId pg,
                                        const PgRecord& record) const {
  const std::vector<Member> members = get_members(map, compute_replica_set(map, pg));
  const auto find_report = [this](NodeId id) -> const NodeReport* {
    const auto* const heartbeat = liveness_.get_detector().find_heartbeat(id);
    return heartbeat == nullptr ? nullptr : &heartbeat->report;
  };
  const auto has_irreparable_object = [&](const Member& member) {
    const NodeReport* const report = find_report(member.node_id);
    return report != nullptr &&
           std::ranges::count(report->damage.irreparable_objects, pg, &DamagedObject::pg) > 0;
  };
  return {.is_peering = is_pg_peering(pg, record, members),
          .unresponsive_members = list_unresponsive_members(members, find_report),
          .has_irreparable_object = std::ranges::any_of(members, has_irreparable_object)};
}

bool StatusService::is_pg_peering(PgId pg, const PgRecord& record,
                                  const std::vector<Member>& members) const {
  if (members.empty() || members != record.get_latest_activation().members) return true;
  // Only the primary knows whether an activation with the right members has been sealed.
  const auto* const heartbeat = liveness_.get_detector().find_heartbeat(members.front().node_id);
  return heartbeat != nullptr && is_reported_as_peering(heartbeat->report, pg);
}

std::set<NodeId> StatusService::find_lagging_nodes(const ClusterMap& map) const {
  std::set<NodeId> lagging_nodes;
  for (const NodeInfo& node : map.get_nodes()) {
    if (!map.get_liveness(node.id).is_up) continue;
    const auto* const heartbeat = liveness_.get_detector().find_heartbeat(node.id);
    if (heartbeat == nullptr || heartbeat->applied_epoch < map.get_epoch()) {
      lagging_nodes.insert(node.id);
    }
  }
  return lagging_nodes;
}

Task<void> StatusService::wait_for_reports(MonotonicTime start_time) {
  const MapPointer map = context_.state.get_map();
  const MonotonicTime deadline = start_time + context_.options.lease_duration;
  while (!find_lagging_nodes(*map).empty() && context_.scheduler.get_time() < deadline) {
    co_await sleep_for(context_.scheduler, context_.options.failure_detector.tick_interval);
  }
}

std::vector<std::string> StatusService::list_node_warnings(const ClusterMap& map) const {
  const FailureDetector& detector = liveness_.get_detector();
  const std::set<NodeId> lagging_nodes = find_lagging_nodes(map);
  std::map<std::string, std::set<NodeId>> nodes_by_condition;
  for (const NodeInfo& node : map.get_nodes()) {
    const auto add_condition = [&](const std::string& text) {
      nodes_by_condition[text].insert(node.id);
    };
    if (const NodeLiveness liveness = map.get_liveness(node.id); !liveness.is_up) {
      const auto event = context_.state.get_node_record(node.id).last_down_event;
      if (!liveness.is_in) continue;
      const bool is_held_down = liveness_.get_held_down_nodes().contains(node.id);
      add_condition(fmt::format(
          "{} in {} ({})", is_held_down ? "held down" : "down", node.rack,
          event ? describe_down_reason(event->reason) : "not registered since the rebuild"));
    } else if (const std::optional<DownReason> reason = detector.get_suspicion(node.id)) {
      add_condition(fmt::format("about to be marked down ({})", describe_down_reason(*reason)));
    } else if (lagging_nodes.contains(node.id)) {
      add_condition(fmt::format("not yet at epoch {}", map.get_epoch()));
    } else {
      const NodeReport& report = detector.find_heartbeat(node.id)->report;
      if (report.usage.is_full) add_condition("full and refusing puts");
      if (report.has_quarantine && report.usage.is_full) {
        add_condition("out of space beside a quarantine; drain and cancel, or add disk space");
      }
      if (report.has_corrupt_objects) add_condition("holding corrupt objects that await repair");
      if (report.has_corrupt_objects && report.usage.is_full) {
        add_condition("full, so the repair of corrupt objects may wait for space");
      }
      if (report.is_disk_stalled) add_condition("reporting a stalled disk");
    }
  }
  std::vector<std::string> warnings;
  warnings.reserve(nodes_by_condition.size());
  for (const auto& [condition, node_ids] : nodes_by_condition) {
    warnings.push_back(fmt::format("{} {} {}", format_node_ids(node_ids),
                                   node_ids.size() == 1 ? "is" : "are", condition));
  }
  return warnings;
}

}  // namespace reckon
