#include "simulation/checks/service_checker.h"

#include "common/event_counter.h"
#include "map/map_editor.h"
#include "monitor/pg_records/pg_health.h"
#include "monitor/state/witness_set.h"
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
  for (int number = 0; names_by_pg.size() < pool.pg_count; ++number) {
    const ObjectName name{fmt::format("service/{}", number), pool.name};
    names_by_pg.try_emplace(cluster_.locate_key(name.key), 1, name);
  }
  for (const ObjectName& name : cluster_.get_history().list_names()) {
    if (name.pool == pool.name) names_by_pg[cluster_.locate_key(name.key)].push_back(name);
  }
  for (auto& [pg, names] : names_by_pg) {
    tasks_.spawn(check_pg(pg, std::move(names), cluster_.get_time() + duration));
  }
  const bool has_ended = cluster_.run_until([this] { return tasks_.get_task_count() == 0; },
                                            duration + 2 * kPromisedMaxStall);
  RECKON_ASSERT(has_ended, "an operation outlasted its timeout");
  return std::exchange(longest_stall_, {});
}

// Writes the first of `names`. The others may need a holder that is no longer a member.
Task<void> ServiceChecker::check_pg(PgId pg, std::vector<ObjectName> names, Duration end_time) {
  Scheduler& scheduler = cluster_.get_admin_process();
  while (cluster_.get_time() < end_time) {
    const Duration start_time = cluster_.get_time();
    const Duration deadline = start_time + max_stall_;
    const bool was_promised = is_promised(pg);
    const ObjectName read_name = cluster_.get_random().draw_element(names);
    Result<void> result = co_await write_and_read(names.front(), read_name, deadline);
    while (!result && cluster_.get_time() + 50ms < deadline) {
      co_await sleep_for(scheduler, 20ms);
      result = co_await write_and_read(names.front(), read_name, deadline);
    }
    if (!result && !co_await can_witness_returns()) {
      RECKON_COUNT_EVENT("simulator_service_exempted");
    } else if (was_promised) {
      RECKON_COUNT_EVENT("simulator_service_checked");
      if (!result) log_cluster_state(cluster_);
      RECKON_ASSERT(result, "P9: pg {} did not serve within {} ms from {:.3f} s: {}", pg,
                    max_stall_ / 1ms, start_time / 1.0s, result.error().message);
      longest_stall_ = std::max(longest_stall_, cluster_.get_time() - start_time);
    }
    co_await sleep_for(scheduler, cluster_.get_random().draw_log_uniform_duration(50ms, 1s));
  }
}

Task<Result<void>> ServiceChecker::write_and_read(ObjectName written_name, ObjectName read_name,
                                                  Duration deadline) {
  const auto get_timeout = [&] { return std::max<Duration>(deadline - cluster_.get_time(), 1us); };
  History& history = cluster_.get_history();
  const PutOptions put_options{.timeout = get_timeout()};
  RECKON_CO_RETURN_IF_ERROR(co_await history.put_object(client_, written_name, 10, put_options));
  const StatOptions stat_options{.timeout = get_timeout()};
  const Result<ObjectStat> stat = co_await history.stat_object(client_, read_name, stat_options);
  if (!has_error_code(stat, ErrorCode::NotFound)) RECKON_CO_RETURN_IF_ERROR(stat);
  co_return {};
}

Task<bool> ServiceChecker::can_witness_returns() {
  auto listing = co_await cluster_.call_admin(ListNodesRequest{});
  if (!listing) co_return true;
  const size_t stable_count = std::ranges::count_if(core_nodes_, [&](NodeId id) {
    return listing->nodes[id].last_down_event.value_or(DownEvent{}).epoch <= first_epoch_;
  });
  const MapPointer map = cluster_.get_latest_map();
  co_return stable_count >= cluster_.get_options().pool.replica_count ||
      core_nodes_.size() >= count_required_witnesses(*map, select_witnesses(*map).nodes.size());
}

bool ServiceChecker::is_promised(PgId pg) const {
  const MapPointer map = cluster_.get_latest_map();
  MapEditor editor(map);
  for (const NodeInfo& node : map->get_nodes()) {
    NodeLiveness liveness = map->get_liveness(node.id);
    liveness.is_up = core_nodes_.contains(node.id);
    if (!cluster_.get_node(node.id).is_running_as({node.id, node.store_id, liveness.boot_id})) {
      ++liveness.boot_id.value;
    }
    RECKON_ASSERT(editor.set_liveness(node.id, liveness));
  }
  return !assess_availability(*editor.build_map(), *cluster_.find_pg_record(pg)).is_blocked;
}

}  // namespace reckon::simulation
