// Additions and removals of monitors, and the loss and rebuild of their state.

#include <spdlog/spdlog.h>

#include "common/checksummed_record.h"
#include "common/stored_value.h"
#include "map/map_update.h"
#include "protocol/access_messages.h"
#include "protocol/membership_messages.h"
#include "simulation/campaign/fault_context.h"
#include "simulation/checks/state_dump.h"
#include "simulation/cluster/simulated_rebuild.h"

namespace reckon::simulation {
namespace {

// Longer than any fault that needs no monitor.
constexpr Duration kOutageDuration = 1min;

// Adds or removes monitor `id`. Until that is acknowledged, the smaller count limits the damage.
Task<void> toggle_member(FaultContext& context, std::set<uint32_t>& member_ids, uint32_t id) {
  const size_t previous_count = member_ids.size();
  ChangeMonitorsRequest request{MonitorId{id}};
  if (member_ids.erase(id) == 0) {
    member_ids.insert(id);
    request.address = context.cluster.get_monitors()[id].get_options().listen_address;
  }
  while (!context.budget.set_monitor_count(std::min(previous_count, member_ids.size()))) {
    co_await context.sleep_for(200ms);
  }
  spdlog::info("{} monitor{}", request.address ? "add" : "remove", id);
  while (request.origin.id == ChangeId{}) {
    request.origin.id =
        (co_await context.cluster.call_admin(BeginChangeRequest{})).value_or(ChangeId{});
  }
  while (true) {
    const Result<Epoch> epoch = co_await context.cluster.call_admin(request);
    if (epoch) break;
    context.last_admin_error = epoch.error().message;
    co_await context.sleep_for(100ms);
  }
  context.budget.set_monitor_count(member_ids.size());
}

// Ends with the first members, which the final checks assume. Removed monitors keep running.
Task<void> resize_monitors(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  if (context.has_replaced_monitor || std::exchange(context.has_resized_monitors, true)) co_return;
  std::set<uint32_t> member_ids;
  for (uint32_t id = 0; id < cluster.get_options().monitor_count; ++id) member_ids.insert(id);
  while (cluster.get_monitors().size() < paxos::kMaxMemberCount) cluster.add_spare_monitor();
  while (cluster.get_time() < context.end_time) {
    const uint32_t id = context.random.draw_integer(0, paxos::kMaxMemberCount - 1);
    if (member_ids.size() == 3 && member_ids.contains(id)) continue;
    co_await toggle_member(context, member_ids, id);
    co_await context.sleep_for(context.random.draw_log_uniform_duration(1ms, 3s));
  }
  for (uint32_t id = 0; id < paxos::kMaxMemberCount; ++id) {
    if (member_ids.contains(id) == (id < cluster.get_options().monitor_count)) continue;
    co_await toggle_member(context, member_ids, id);
  }
}

// Returns the epoch in the map file `name` of `node`, without the node's own code for that file.
Epoch read_saved_epoch(const SimulatedNode& node, const std::string& name) {
  struct MapFileContents {
    uint64_t rebuild_number = 0;
    uint64_t fingerprint = 0;
    MapUpdate map;
  };
  Bytes record = Bytes::from_string(node.get_disk().take_durable_snapshot()[name]);
  const Result<Bytes> body = take_checksummed_record(record, 2, name);
  if (!body) return {};
  const MapPointer map =
      apply_map_update(nullptr, decode_stored<MapFileContents>(*body).value().map).value();
  return map ? map->get_epoch() : Epoch{};
}

// Declares the stopped nodes lost, and each node for which the command then asks.
Task<void> run_rebuild(FaultContext& context, SimulatedMonitor& survivor) {
  RebuildOptions options;
  Epoch saved_epoch;
  for (const SimulatedNode& node : context.cluster.get_nodes()) {
    if (!node.is_running()) {
      options.lost_node_ids.insert(node.get_id());
    } else if (!node.is_damaged()) {
      saved_epoch = std::max({saved_epoch, read_saved_epoch(node, "cluster-map"),
                              read_saved_epoch(node, "cluster-map-spare")});
    }
  }
  while (true) {
    const Result<RebuildSummary> summary = co_await start_rebuild(survivor, options);
    co_await context.sleep_for(1ms);
    survivor.crash(context.draw_crash_mode());
    if (summary) {
      RECKON_ASSERT(summary->incomplete_pgs.empty() && summary->undecided_node_ids.empty(),
                    "P1: the rebuild gave up data");
      RECKON_ASSERT(summary->newest_epoch >= saved_epoch,
                    "the rebuild used epoch {}, but an intact disk has {}", summary->newest_epoch,
                    saved_epoch);
      co_return context.history.record_lost_epochs(summary->newest_epoch);
    }
    // A pool was created just before the outage. The history shows whether it had any write.
    if (summary.error().message.starts_with("no node has reported")) {
      options.accepts_data_loss = true;
      continue;
    }
    auto& nodes = context.cluster.get_nodes();
    const auto emptied = std::ranges::find_if(nodes, [&](const SimulatedNode& node) {
      return summary.error().message.starts_with(
          fmt::format("node {} runs on a new directory", node.get_id()));
    });
    if (emptied == nodes.end()) log_cluster_state(context.cluster);
    RECKON_ASSERT(emptied != nodes.end(), "P1: the rebuild failed: {}", summary.error().message);
    options.lost_node_ids.insert(emptied->get_id());
    // The node was rolled back to a former store, which can take no part.
    const Store* const store = emptied->get_store();
    if (store == nullptr || !store->list_pgs().empty()) emptied->wipe_disk();
  }
}

// Checks that no revoked key is valid, and then confirms the suspended access that was not revoked.
Task<Result<void>> review_access(FaultContext& context,
                                 std::map<std::string, bool> acknowledged_keys) {
  const auto is_revoked = [&](const AccessKey& key) {
    return acknowledged_keys.contains(key.name) && !acknowledged_keys.at(key.name);
  };
  const auto keys = co_await context.cluster.call_admin(ListKeysRequest{});
  RECKON_CO_RETURN_IF_ERROR(keys);
  RECKON_ASSERT(std::ranges::none_of(*keys, is_revoked), "the rebuild restored a revoked key");
  const auto suspended = co_await context.cluster.call_admin(ListSuspendedAccessRequest{});
  RECKON_CO_RETURN_IF_ERROR(suspended);
  ResolveSuspendedAccessRequest confirmation{.is_confirmed = true};
  for (const AccessKey& key : suspended->keys) {
    if (is_revoked(key)) {
      RECKON_CO_RETURN_IF_ERROR(co_await context.cluster.call_admin(RevokeKeyRequest{key.name}));
    } else {
      confirmation.key_names.insert(key.name);
    }
  }
  for (const auto& [pool, access] : suspended->buckets) confirmation.pools.insert(pool);
  RECKON_CO_RETURN_IF_ERROR(co_await context.cluster.call_admin(confirmation));
  co_return {};
}

// Stops the cluster while the last faults are in progress, and rebuilds the monitors from an old
// copy of one. The restart would hide a stuck process from the final check, so few runs have this.
Task<void> rebuild_monitors(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  SimulatedMonitor& survivor = cluster.get_monitors().front();
  if (std::exchange(context.has_drawn_rebuild, true) || survivor.is_damaged() ||
      !context.random.draw_bool(0.3)) {
    co_return;
  }
  DiskSnapshot old_disk = survivor.get_disk().take_snapshot();
  co_await context.sleep_for(std::max<Duration>(context.end_time - cluster.get_time(), 0s));
  co_await context.wait_for_protocol_step();
  // These operators need the result of each change, which a rebuild can lose.
  if (context.is_cycling_pool || context.has_resized_monitors) co_return;
  spdlog::info("stop every server for a rebuild");
  for (SimulatedServer* server : cluster.get_servers()) {
    context.supervisor.prevent_restart(*server);
    server->crash(context.draw_crash_mode());
  }
  co_await context.sleep_for(kOutageDuration);

  for (SimulatedMonitor& monitor : cluster.get_monitors()) {
    if (context.random.draw_bool()) monitor.wipe_disk();
  }
  survivor.restore_disk(std::move(old_disk));
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (context.random.draw_bool(0.4) && context.budget.reserve_damage(node)) node.wipe_disk();
    context.supervisor.allow_restart(node);
  }
  co_await context.sleep_for(1s);
  co_await run_rebuild(context, survivor);
  const auto acknowledged_keys = std::exchange(context.acknowledged_keys, {});
  for (SimulatedMonitor& monitor : cluster.get_monitors()) {
    context.supervisor.allow_restart(monitor);
  }
  while (!co_await review_access(context, acknowledged_keys)) co_await context.sleep_for(100ms);
}

}  // namespace

std::vector<Fault> list_monitor_changes() {
  return {{"monitor_resize", resize_monitors}, {"monitor_rebuild", rebuild_monitors}};
}

}  // namespace reckon::simulation
