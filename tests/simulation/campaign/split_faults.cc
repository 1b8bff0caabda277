// Splits of pgs, and the faults that aim at their steps.

#include <spdlog/spdlog.h>

#include "map/pg_layout.h"
#include "simulation/campaign/fault_context.h"

namespace reckon::simulation {
namespace {

constexpr uint32_t kMaxSplitPgCount = 16;
constexpr uint32_t kMaxSplitDepth = 4;

Task<void> split_first_pool(FaultContext& context) {
  co_await request_split(context.cluster, context.cluster.get_options().pool.name);
}

// The temporary pool and the buckets are short-lived, so this keeps trying.
Task<void> split_other_pools(FaultContext& context) {
  for (int count = 0; count < 8 && context.cluster.get_time() < context.end_time; ++count) {
    if (const MapPointer map = context.cluster.get_latest_map()) {
      for (const PoolInfo& pool : map->get_pools()) {
        if (pool.id != PoolId{1}) co_await request_split(context.cluster, pool.name);
      }
    }
    co_await context.sleep_for(context.random.draw_log_uniform_duration(50ms, 1s));
  }
}

// Asks for a split, and returns whether the monitors commit the limit of a batch soon.
Task<bool> wait_for_split_limit(FaultContext& context) {
  context.tasks.spawn(split_first_pool(context));
  const Duration deadline = context.cluster.get_time() + 1s;
  while (context.cluster.get_time() < deadline) {
    const MapPointer map = context.cluster.get_latest_map();
    const PoolInfo* const pool = map ? map->find_pool(PoolId{1}) : nullptr;
    if (pool != nullptr && pool->split_limit > pool->split_cursor) co_return true;
    co_await context.sleep_for(200us);
  }
  co_return false;
}

Task<void> crash_during_split(FaultContext& context) {
  if (!co_await wait_for_split_limit(context)) co_return;
  co_await context.sleep_for(context.random.draw_log_uniform_duration(100us, 300ms));
  for (int count = context.random.draw_element({1, 1, 3}); count > 0; --count) {
    SimulatedServer& server = context.draw_server();
    spdlog::info("crash {} during a split", server.get_name());
    server.crash(context.draw_crash_mode());
    context.tasks.spawn(context.keep_stopped(&server));
  }
}

// The node learns of the split late, and may still have its lease for the parent.
Task<void> isolate_during_split(FaultContext& context) {
  if (!co_await wait_for_split_limit(context)) co_return;
  const SimulatedNode& node = context.draw_node();
  const std::vector<SimulatedServer*> servers = context.cluster.get_servers();
  spdlog::info("isolate {} during a split", node.get_name());
  for (const SimulatedServer* const server : servers) {
    context.network.block_link(server->get_machine(), node.get_machine());
  }
  co_await context.sleep_for_fault_duration();
  for (const SimulatedServer* const server : servers) {
    context.network.unblock_link(server->get_machine(), node.get_machine());
  }
}

// The disk has the parent, and the map its descendants.
Task<void> roll_back_across_split(FaultContext& context) {
  context.tasks.spawn(split_first_pool(context));
  const Duration delay = context.random.draw_log_uniform_duration(100ms, 5s);
  return roll_back_node(context, context.draw_node(), delay);
}

// Only the leader keeps the commit of the cursor, and every server stops before the nodes have
// witnessed it. The others then start without the leader.
Task<void> lose_split_cursor(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  if (!co_await wait_for_split_limit(context)) co_return;
  SimulatedMonitor* const leader = cluster.find_leader();
  if (leader == nullptr || cluster.get_monitors().size() != 3) co_return;
  const uint32_t leader_id = leader->get_options().id.value;
  SimulatedMonitor& stopped = cluster.get_monitors()[(leader_id + 1) % 3];
  SimulatedMonitor& restored = cluster.get_monitors()[(leader_id + 2) % 3];
  if (restored.is_damaged()) co_return;
  const DiskSnapshot old_disk = restored.get_disk().take_snapshot();
  const uint32_t pg_count = get_pg_count(*cluster.get_latest_map()->find_pool(PoolId{1}));
  context.supervisor.prevent_restart(stopped);
  stopped.crash();
  const auto has_split = [&](const SimulatedNode& node) {
    const PoolInfo* const pool = node.get_map() ? node.get_map()->find_pool(PoolId{1}) : nullptr;
    return pool != nullptr && get_pg_count(*pool) > pg_count;
  };
  const Duration deadline = cluster.get_time() + 1s;
  while (cluster.get_time() < deadline && std::ranges::none_of(cluster.get_nodes(), has_split)) {
    co_await context.sleep_for(200us);
  }
  co_await context.sleep_for(context.random.draw_log_uniform_duration(200us, 20ms));
  context.supervisor.allow_restart(stopped);
  if (cluster.get_monitors().size() != 3 || !context.budget.reserve_damage(restored)) co_return;
  spdlog::info("lose the split cursor on {}", restored.get_name());
  for (SimulatedNode& node : cluster.get_nodes()) node.crash();
  leader->crash(CrashMode::PowerLoss);
  restored.restore_disk(old_disk);
  context.supervisor.prevent_restart(*leader);
  co_await context.sleep_for(context.random.draw_duration(3s, 15s));
  context.supervisor.allow_restart(*leader);
}

Task<void> start_first_split(FaultContext& context) {
  const Duration duration = context.end_time - context.cluster.get_time();
  co_await context.sleep_for(context.random.draw_duration(0s, duration / 2));
  co_await split_first_pool(context);
}

}  // namespace

Task<bool> request_split(SimulatedCluster& cluster, std::string pool_name) {
  const MapPointer map = cluster.get_latest_map();
  const PoolInfo* const pool = map ? map->find_pool(pool_name) : nullptr;
  if (pool == nullptr) co_return false;
  const uint32_t max_pg_count =
      std::max(2 * pool->pg_count, std::min(pool->pg_count << kMaxSplitDepth, kMaxSplitPgCount));
  const uint32_t pg_count = std::min(
      get_target_pg_count(*pool) * cluster.get_random().draw_element({2, 2, 2, 4}), max_pg_count);
  spdlog::info("split pool {} into {} pgs", pool->id, pg_count);
  const UpdatePoolRequest request{.pool = pool->id, .pg_count = pg_count};
  co_return (co_await cluster.call_admin(request, 2s)).has_value();
}

void add_split_faults(FaultContext& context, std::vector<Fault>& faults) {
  context.tasks.spawn(start_first_split(context));
  const size_t weight = faults.size() / 10 + 1;
  for (const Fault& fault :
       {Fault{"split", split_first_pool}, Fault{"other_pool_split", split_other_pools},
        Fault{"crash_during_split", crash_during_split},
        Fault{"isolation_during_split", isolate_during_split},
        Fault{"rollback_across_split", roll_back_across_split},
        Fault{"lost_split_cursor", lose_split_cursor}}) {
    if (context.random.draw_bool()) faults.insert(faults.end(), weight, fault);
  }
}

}  // namespace reckon::simulation
