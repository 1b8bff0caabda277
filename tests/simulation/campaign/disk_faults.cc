// Slow, full, failing, empty, old and corrupt disks.

#include <spdlog/spdlog.h>

#include <ranges>

#include "runtime/numbered_files.h"
#include "simulation/campaign/fault_context.h"
#include "store/log/log_record.h"

namespace reckon::simulation {
namespace {

template <typename Server>
Server& draw_target(FaultContext& context) {
  if constexpr (std::is_same_v<Server, SimulatedNode>) {
    return context.draw_node();
  } else {
    return context.draw_monitor();
  }
}

Task<void> apply_disk_options(FaultContext& context, SimulatedServer& server,
                              SimulatedDiskOptions options) {
  spdlog::info("degrade the disk of {}", server.get_name());
  server.get_disk().get_options() = options;
  co_await context.sleep_for_fault_duration();
  spdlog::info("repair the disk of {}", server.get_name());
  server.get_disk().get_options() = context.cluster.get_options().disk;
}

Task<void> slow_disk(FaultContext& context) {
  const Duration latency = context.random.draw_log_uniform_duration(10ms, 4s);
  return apply_disk_options(context, context.draw_server(), {.max_latency = latency});
}

Task<void> fill_disk(FaultContext& context) {
  SimulatedServer& server = context.draw_server();
  const uint64_t free_bytes = context.random.draw_element({0 * kKiB, 16 * kKiB, 64 * kKiB});
  return apply_disk_options(context, server,
                            {.capacity_bytes = server.get_disk().get_used_bytes() + free_bytes});
}

Task<void> fail_syncs(FaultContext& context) {
  SimulatedServer& server = context.draw_server();
  co_await apply_disk_options(context, server, {.sync_failure_probability = 0.2});
  co_await context.sleep_for_fault_duration();
  spdlog::info("evict the page cache of {}", server.get_name());
  server.get_disk().evict_clean_sectors();
}

// An outage of shared block storage, which damages no disk and therefore needs no budget.
Task<void> fail_holder_disks(FaultContext& context) {
  const SimulatedDiskOptions options = context.random.draw_bool()
                                           ? SimulatedDiskOptions{.sync_failure_probability = 1}
                                           : SimulatedDiskOptions{.is_offline = true};
  for (SimulatedNode* node : context.list_target_holders()) {
    context.tasks.spawn(apply_disk_options(context, *node, options));
  }
  co_return;
}

Task<void> disconnect_disk(FaultContext& context) {
  return apply_disk_options(context, context.draw_server(), {.is_offline = true});
}

template <typename Server>
Task<void> wipe_disk(FaultContext& context) {
  auto& server = draw_target<Server>(context);
  if (!context.budget.reserve_damage(server)) co_return;
  spdlog::info("wipe {}", server.get_name());
  server.crash(context.draw_crash_mode());
  server.wipe_disk();
  co_await context.keep_stopped(&server);
}

// Takes a snapshot now, and restores it after `delay`.
template <typename Server>
Task<void> restore_snapshot_later(FaultContext& context, Server* server, Duration delay) {
  const Duration snapshot_time = context.cluster.get_time();
  DiskSnapshot snapshot = server->get_disk().take_snapshot();
  // Among simultaneous rollbacks, the jitter decides which get the budget.
  co_await context.sleep_for(delay + context.random.draw_duration(0us, 100us));
  server->crash(context.draw_crash_mode());
  if (context.budget.reserve_damage(*server)) {
    spdlog::info("roll {} back to {:.6f}", server->get_name(), snapshot_time / 1.0s);
    server->restore_disk(std::move(snapshot));
  }
  co_await context.keep_stopped(server);
}

template <typename Server>
Task<void> roll_back_disk(FaultContext& context) {
  const Duration delay = context.random.draw_log_uniform_duration(50ms, 10s);
  return restore_snapshot_later(context, &draw_target<Server>(context), delay);
}

// The snapshot has entries that the node could not replicate, and that its peers then supersede.
Task<void> roll_back_to_divergent_log(FaultContext& context) {
  SimulatedNode& node = context.draw_node();
  for (const SimulatedServer* peer : context.cluster.get_servers()) {
    context.network.block_link(node.get_machine(), peer->get_machine());
  }
  co_await context.sleep_for(500ms);
  context.tasks.spawn(restore_snapshot_later(context, &node, context.random.draw_duration(2s, 6s)));
  co_await context.sleep_for(context.random.draw_duration(100ms, 1s));
  node.crash(context.draw_crash_mode());
  for (const SimulatedServer* peer : context.cluster.get_servers()) {
    context.network.unblock_link(node.get_machine(), peer->get_machine());
  }
}

// All `servers` restart, as many as the budget allows from snapshots of one moment. The old disks
// then agree with each other, and no running process contradicts them.
template <typename Server>
void roll_back_together(FaultContext& context, std::deque<Server>& servers, Duration delay) {
  for (Server& server : servers) {
    context.tasks.spawn(restore_snapshot_later(context, &server, delay));
  }
}

Task<void> roll_back_cluster(FaultContext& context) {
  const Duration delay = context.random.draw_log_uniform_duration(200ms, 6s);
  roll_back_together(context, context.cluster.get_monitors(), delay);
  if (context.random.draw_bool()) roll_back_together(context, context.cluster.get_nodes(), delay);
  co_return;
}

// As above for the holders of one pg, while the monitors and the substitutes keep running.
Task<void> roll_back_holders(FaultContext& context) {
  const Duration delay = context.random.draw_log_uniform_duration(100ms, 3s);
  for (SimulatedNode* node : context.list_target_holders()) {
    context.tasks.spawn(restore_snapshot_later(context, node, delay));
  }
  co_return;
}

enum class DamageKind : uint8_t { CorruptByte, UnreadableSector };

template <typename Server, DamageKind kKind>
Task<void> damage_disk(FaultContext& context) {
  auto& server = draw_target<Server>(context);
  const DiskSnapshot files = server.get_disk().take_snapshot();
  if (files.empty() || !context.budget.reserve_damage(server)) co_return;
  for (int count = context.random.draw_element({1, 1, 5}); count > 0; --count) {
    const auto [name, contents] = context.random.draw_element(files);
    // Preallocated space at the end of a file holds nothing to corrupt.
    const size_t last_offset = contents.find_last_not_of('\0');
    if (last_offset == std::string::npos) continue;
    const uint64_t offset = context.random.draw_integer(0, last_offset);
    spdlog::info("damage offset {} of file {} on {}", offset, name, server.get_name());
    if (kKind == DamageKind::CorruptByte) {
      server.corrupt_disk(name, offset);
    } else {
      // An unreadable sector matters in preallocated space too.
      const uint64_t distance = context.random.draw_element({0, 0, 1, 4}) * File::kSectorSize;
      server.make_sector_unreadable(name, std::min(offset + distance, contents.size() - 1));
    }
  }
  // A monitor reads its disk only when it starts.
  if (std::is_same_v<Server, SimulatedMonitor> || context.random.draw_bool(0.3)) server.crash();
}

// Corrupts a range near the end of the log, which the next start replays. A short range leaves the
// summaries of its batches intact, and a long one does not.
Task<void> corrupt_recent_log(FaultContext& context) {
  SimulatedNode& node = context.draw_node();
  node.crash(context.draw_crash_mode());
  const DiskSnapshot files = node.get_disk().take_snapshot();
  for (const auto& [name, contents] : std::views::reverse(files)) {
    const size_t last_offset = contents.find_last_not_of('\0');
    const bool is_log_segment = name.starts_with("segment-") &&
                                name < make_numbered_name("segment-", kFirstRelocationSegment);
    if (!is_log_segment || last_offset == std::string::npos) continue;
    if (!context.budget.reserve_damage(node)) break;
    const uint64_t first =
        last_offset - context.random.draw_integer(0, std::min(last_offset, 32 * kKiB));
    const uint64_t last =
        std::min(last_offset, first + context.random.draw_element({0, 200, 2000, 16000}));
    spdlog::info("corrupt offsets {} to {} of file {} on {}", first, last, name, node.get_name());
    for (uint64_t offset = first; offset <= last; ++offset) node.corrupt_disk(name, offset);
    break;
  }
  // Then no member has run continuously, so the damaged one takes part in peering.
  if (context.random.draw_bool()) {
    for (SimulatedNode* holder : context.list_target_holders()) holder->crash();
  }
  co_return;
}

}  // namespace

Task<void> roll_back_node(FaultContext& context, SimulatedNode& node, Duration delay) {
  return restore_snapshot_later(context, &node, delay);
}

std::vector<Fault> list_disk_faults() {
  return {{"slow_disk", slow_disk},
          {"full_disk", fill_disk},
          {"sync_failure", fail_syncs},
          {"holder_disk_failure", fail_holder_disks},
          {"disk_outage", disconnect_disk},
          {"node_wipe", wipe_disk<SimulatedNode>},
          {"monitor_wipe", wipe_disk<SimulatedMonitor>},
          {"node_rollback", roll_back_disk<SimulatedNode>},
          {"monitor_rollback", roll_back_disk<SimulatedMonitor>},
          {"divergent_rollback", roll_back_to_divergent_log},
          {"holder_rollback", roll_back_holders},
          {"cluster_rollback", roll_back_cluster},
          {"node_corruption", damage_disk<SimulatedNode, DamageKind::CorruptByte>},
          {"node_read_error", damage_disk<SimulatedNode, DamageKind::UnreadableSector>},
          {"log_corruption", corrupt_recent_log},
          {"monitor_corruption", damage_disk<SimulatedMonitor, DamageKind::CorruptByte>},
          {"monitor_read_error", damage_disk<SimulatedMonitor, DamageKind::UnreadableSector>}};
}

}  // namespace reckon::simulation
