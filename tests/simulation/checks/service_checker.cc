#include "simulation/checks/service_checker.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "simulation/checks/state_dump.h"

namespace reckon::simulation {

ServiceChecker::ServiceChecker(CheckedCluster& cluster, SimulatedClient& client,
                               std::set<NodeId> core_nodes, Duration max_stall)
    : cluster_(cluster),
      client_(client),
      core_nodes_(std::move(core_nodes)),
      max_stall_(max_stall) {}

Duration ServiceChecker::check_service(Duration duration) {
  const CreatePoolRequest& pool = cluster_.get_options().pool;
  std::map<PgId, std::vector<ObjectName>> names_by_pg;
  const uint32_t pg_count = get_pg_count(*cluster_.get_latest_map()->find_pool(pool.name));
  for (int number = 0; names_by_pg.size() < pg_count; ++number) {
    const ObjectName name{fmt::format("service/{}", number), pool.name};
    names_by_pg.try_emplace(cluster_.locate_key(name.key), 1, name);
  }
  for (const ObjectName& name : cluster_.get_history().list_names()) {
    if (name.pool == pool.name) names_by_pg[cluster_.locate_key(name.key)].push_back(name);
  }
  const uint32_t full_rate_pg_count = std::max(pool.pg_count, pool.coding ? 4U : 8U);
  pause_factor_ = (pg_count + full_rate_pg_count - 1) / full_rate_pg_count;
  for (auto& [pg, names] : names_by_pg) {
    tasks_.spawn(check_pg(std::move(names), cluster_.get_time() + duration));
  }
  const bool has_ended = cluster_.run_until([this] { return tasks_.get_task_count() == 0; },
                                            duration + 2 * kPromisedMaxStall);
  RECKON_ASSERT(has_ended, "an operation outlasted its timeout");
  return std::exchange(longest_stall_, {});
}

// Writes the first of `names`. The others may need a holder that is no longer a member.
Task<void> ServiceChecker::check_pg(std::vector<ObjectName> names, Duration end_time) {
  Scheduler& scheduler = cluster_.get_admin_process();
  while (cluster_.get_time() < end_time) {
    const Duration start_time = cluster_.get_time();
    const Duration deadline = start_time + max_stall_;
    const ObjectName read_name = cluster_.get_random().draw_element(names);
    // These two differ if the pg has split.
    const PgId pg = cluster_.locate_key(names.front().key);
    const PgId read_pg = cluster_.locate_key(read_name.key);
    const bool was_covered = is_covered_by_p9(pg) && is_covered_by_p9(read_pg);
    const Result<void> result = co_await write_and_read(
        names.front(), read_name, are_shards_covered_by_p9(read_pg), deadline);
    if (!result && is_exempt_ && is_exempt_()) {
      RECKON_COUNT_EVENT("simulator_service_exempted");
    } else if (was_covered) {
      RECKON_COUNT_EVENT("simulator_service_checked");
      if (!result) log_cluster_state(cluster_);
      RECKON_ASSERT(result, "P9: pg {} did not serve within {} ms from {:.3f} s: {}", pg,
                    max_stall_ / 1ms, start_time / 1.0s, result.error().message);
      const Duration stall = cluster_.get_time() - start_time;
      if (stall > max_stall_ / 2) spdlog::info("pg {} stalled for {} ms", pg, stall / 1ms);
      longest_stall_ = std::max(longest_stall_, stall);
    }
    const Duration pause = cluster_.get_random().draw_log_uniform_duration(50ms, 1s);
    co_await sleep_for(scheduler, pause_factor_ * pause);
  }
}

Task<Result<void>> ServiceChecker::write_and_read(ObjectName written_name, ObjectName read_name,
                                                  bool reads_content, Duration deadline) {
  const auto get_timeout = [&] { return std::max<Duration>(deadline - cluster_.get_time(), 1us); };
  History& history = cluster_.get_history();
  const PutOptions put_options{.timeout = get_timeout()};
  RECKON_CO_RETURN_IF_ERROR(co_await history.put_object(client_, written_name, 10, put_options));
  const StatOptions stat_options{.timeout = get_timeout()};
  const Result<ObjectStat> stat = co_await history.stat_object(client_, read_name, stat_options);
  if (!has_error_code(stat, ErrorCode::NotFound)) RECKON_CO_RETURN_IF_ERROR(stat);
  if (!stat || !reads_content) co_return {};
  RECKON_COUNT_EVENT("simulator_coded_service_checked");
  const GetOptions get_options{.timeout = get_timeout()};
  RECKON_CO_RETURN_IF_ERROR(co_await history.get_object(client_, read_name, get_options));
  co_return {};
}

bool ServiceChecker::is_in_core(NodeId node_id, StoreId store_id) const {
  if (!core_nodes_.contains(node_id)) return false;
  const Store* const store = cluster_.get_node(node_id).get_store();
  RECKON_ASSERT(store, "node{} has no fault, but has stopped", node_id);
  return store->get_store_id() == store_id;
}

bool ServiceChecker::are_shards_covered_by_p9(PgId pg) const {
  const SlotTable* const table = cluster_.find_slot_table(pg);
  const auto is_reachable = [this](const Slot& slot) {
    return slot.is_complete && std::ranges::all_of(slot.holders, [this](const SlotHolder& holder) {
             return is_in_core(holder.node_id, holder.store_id);
           });
  };
  return table && std::ranges::count_if(table->slots, is_reachable) >= table->profile.data_count;
}

bool ServiceChecker::is_covered_by_p9(PgId pg) const {
  const PgRecord& record = *cluster_.find_pg_record(pg);
  const std::vector<Member>& members = record.writable.members;
  const auto is_reachable = [this](const Member& member) {
    return is_in_core(member.node_id, member.store_id);
  };
  const bool has_continuous_member = std::ranges::any_of(members, [&](const Member& member) {
    return is_reachable(member) && cluster_.get_boots().has_run_continuously(member);
  });
  if (!has_continuous_member && !std::ranges::all_of(members, is_reachable)) return false;

  // The members hold every later sequence number.
  std::multimap<Sequence, Sequence> held_ranges;
  for (const Holder& holder : record.holders) {
    if (!is_in_core(holder.node_id, holder.store_id)) continue;
    for (const SequenceRange range : holder.ranges.ranges)
      held_ranges.emplace(range.after, range.through);
  }
  Sequence prefix_end = 0;
  for (const auto& [after, through] : held_ranges) {
    if (after <= prefix_end) prefix_end = std::max(prefix_end, through);
  }
  return prefix_end >= record.writable.start_after;
}

}  // namespace reckon::simulation
