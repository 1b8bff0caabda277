// Creations and deletions of one pool name, while the clients use it.

#include <spdlog/spdlog.h>

#include "map/pg_layout.h"
#include "simulation/campaign/fault_context.h"
#include "simulation/campaign/workload.h"

namespace reckon::simulation {
namespace {

// The members of one pg still reach each other and the clients, so they serve without a lease.
Task<void> isolate_members(FaultContext& context, PgId pg) {
  const PgRecord* const record = context.cluster.find_pg_record(pg);
  if (record == nullptr) co_return;
  std::vector<const SimulatedServer*> members;
  members.reserve(record->writable.members.size());
  for (const Member& member : record->writable.members) {
    members.push_back(&context.cluster.get_node(member.node_id));
  }
  const std::vector<SimulatedServer*> servers = context.cluster.get_servers();
  const auto change_links = [&](const auto& change_link) {
    for (const SimulatedServer* const server : servers) {
      if (std::ranges::count(members, server) > 0) continue;
      for (const SimulatedServer* const member : members) {
        change_link(member->get_machine(), server->get_machine());
        change_link(server->get_machine(), member->get_machine());
      }
    }
  };
  spdlog::info("isolate the members of pg {}", pg);
  change_links([&](const auto&... ends) { context.network.block_link(ends...); });
  co_await context.sleep_for(context.random.draw_duration(500ms, 5s));
  change_links([&](const auto&... ends) { context.network.unblock_link(ends...); });
}

// Returns whether the pool was deleted.
Task<bool> try_deletions(FaultContext& context, PoolInfo pool) {
  while (true) {
    co_await context.sleep_for(context.random.draw_log_uniform_duration(10ms, 4s));
    if (context.cluster.get_time() >= context.end_time) co_return false;
    if (context.random.draw_bool(0.15)) {
      const MapPointer map = context.cluster.get_latest_map();
      const PoolInfo* const current = map ? map->find_pool(pool.id) : nullptr;
      context.tasks.spawn(isolate_members(context, get_pg(current ? *current : pool, 0)));
    }
    const bool deletes_objects = context.random.draw_bool(0.4);
    spdlog::info("delete pool {} deletes_objects={}", pool.id, deletes_objects);
    const Result<Epoch> epoch =
        co_await context.history.delete_pool(context.cluster, pool, deletes_objects);
    spdlog::info("deletion of pool {}: {}", pool.id, epoch ? "ok" : epoch.error().message);
    if (epoch) co_return true;
  }
}

// The monitors refuse some of these.
Task<void> change_failure_domain(FaultContext& context) {
  const UpdatePoolRequest request{
      .pool = PoolId{1},
      .failure_domain = context.random.draw_element(
          {FailureDomain::Host, FailureDomain::Rack, FailureDomain::Zone})};
  spdlog::info("set failure domain {}", format_failure_domain(*request.failure_domain));
  co_await context.cluster.call_admin(request);
}

// The damage that the first count tolerates is allowed again as soon as that count is reported.
Task<void> end_replica_change(FaultContext& context) {
  while (true) {
    const SimulatedMonitor* const leader = context.cluster.find_leader();
    if (leader != nullptr && !context.cluster.get_latest_map()->get_pools()[0].replica_change) {
      co_return context.budget.end_replica_change();
    }
    co_await context.sleep_for(20ms);
  }
}

// Sets another replica count, and then the first one again, during or after that change.
Task<void> change_replica_count(FaultContext& context) {
  const uint32_t first_count = context.cluster.get_options().pool.replica_count;
  const uint32_t count = context.random.draw_integer(2, kMaxReplicaCount);
  if (count == first_count || !context.budget.begin_replica_change(count)) co_return;
  spdlog::info("set replica count {}", count);
  // The monitors refuse a count that does not suit the erasure code.
  co_await context.cluster.call_admin(UpdatePoolRequest{.pool = PoolId{1}, .replica_count = count});
  co_await context.sleep_for(context.random.draw_log_uniform_duration(200ms, 15s));
  spdlog::info("set replica count {}", first_count);
  while (!co_await context.cluster.call_admin(
      UpdatePoolRequest{.pool = PoolId{1}, .replica_count = first_count})) {
    co_await context.sleep_for(100ms);
  }
  context.background_tasks.spawn(end_replica_change(context));
}

}  // namespace

Task<void> cycle_pool(FaultContext& context) {
  // One operator at a time, so that History knows when the pool exists.
  if (std::exchange(context.has_created_pool, true)) co_return;
  CreatePoolRequest request = context.cluster.get_options().pool;
  request.name = Workload::kTemporaryPoolName;
  const bool is_smaller = std::exchange(request.replica_count, context.temporary_replica_count) >
                          context.temporary_replica_count;
  context.is_cycling_pool = true;
  for (bool is_absent = true; is_absent && context.cluster.get_time() < context.end_time;) {
    request.pg_count = context.random.draw_element({1, 2, 4});
    Result<PoolInfo> pool = co_await context.history.create_pool(context.cluster, request);
    // The code may not suit the replica count, or the nodes that are now in.
    if (has_error_code(pool, ErrorCode::InvalidArgument) && std::exchange(request.coding, {})) {
      pool = co_await context.history.create_pool(context.cluster, request);
    }
    RECKON_ASSERT(pool, "a free pool name was refused: {}", pool.error().message);
    spdlog::info("created pool {}", pool->id);
    is_absent = co_await try_deletions(context, *pool);
    while (!is_absent && is_smaller) {
      co_await context.sleep_for(100ms);
      is_absent =
          (co_await context.history.delete_pool(context.cluster, *pool, /*deletes_objects=*/true))
              .has_value();
    }
    co_await context.sleep_for(context.random.draw_log_uniform_duration(100us, 1s));
  }
  context.is_cycling_pool = false;
}

std::vector<Fault> list_pool_changes() {
  return {{"temporary_pool", cycle_pool},
          {"failure_domain_change", change_failure_domain},
          {"replica_count_change", change_replica_count}};
}

}  // namespace reckon::simulation
