// Key creations and revocations, which stand for every admin change that must not be lost.

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "simulation/campaign/fault_context.h"

namespace reckon::simulation {
namespace {

// A key is created once and revoked at most once, after an acknowledged creation.
Task<void> change_key(FaultContext& context) {
  auto& keys = context.acknowledged_keys;
  const auto created = std::ranges::find_if(keys, [](const auto& entry) { return entry.second; });
  if (created != keys.end() && context.random.draw_bool()) {
    const std::string name = keys.extract(created).key();
    spdlog::info("revoke key {}", name);
    if (co_await context.cluster.call_admin(RevokeKeyRequest{name}, 2s)) keys[name] = false;
    co_return;
  }
  AccessKey key = make_test_key(Role::Client);
  key.name = fmt::format("key{}", context.random.draw_bits());
  spdlog::info("create key {}", key.name);
  // Without a timeout there is no retry, whose delayed predecessor could undo the revocation.
  if (co_await context.cluster.call_admin(CreateKeyRequest{key}, 0s)) keys[key.name] = true;
}

// Leaves the change on the disk of only one monitor, which then misses a cold start.
Task<void> roll_back_key_change(FaultContext& context) {
  SimulatedMonitor& absent = context.draw_monitor();
  std::vector<SimulatedMonitor*> stopped_monitors;
  std::vector<std::pair<SimulatedMonitor*, DiskSnapshot>> snapshots;
  for (SimulatedMonitor& monitor : context.cluster.get_monitors()) {
    if (&monitor == &absent) continue;
    if (snapshots.size() < stopped_monitors.size()) {
      snapshots.emplace_back(&monitor, monitor.get_disk().take_snapshot());
    } else {
      context.supervisor.prevent_restart(monitor);
      monitor.crash(context.draw_crash_mode());
      stopped_monitors.push_back(&monitor);
    }
  }
  std::ignore = co_await context.cluster.call_admin(ListKeysRequest{}, 2s);
  co_await change_key(context);

  if (context.random.draw_bool(0.8)) {
    for (SimulatedNode& node : context.cluster.get_nodes()) node.crash(CrashMode::PowerLoss);
  }
  context.supervisor.prevent_restart(absent);
  absent.crash(CrashMode::PowerLoss);
  for (auto& [monitor, snapshot] : snapshots) {
    if (context.budget.reserve_damage(*monitor)) monitor->restore_disk(std::move(snapshot));
  }
  for (SimulatedMonitor* monitor : stopped_monitors) context.supervisor.allow_restart(*monitor);
  co_await context.sleep_for(context.random.draw_duration(1s, 5s));
  context.supervisor.allow_restart(absent);
}

}  // namespace

std::vector<Fault> list_key_changes() {
  return {{"key_change", change_key}, {"key_change_rollback", roll_back_key_change}};
}

void check_acknowledged_keys(FaultContext& context) {
  // The campaign does not limit how many nodes are absent while a store is damaged, which the
  // guarantee does.
  if (context.acknowledged_keys.empty() || context.budget.has_damaged_or_removed_store()) return;
  const Result<std::vector<AccessKey>> keys =
      context.cluster.wait_for(context.cluster.call_admin(ListKeysRequest{}));
  RECKON_ASSERT(keys, "{}", keys.error().message);
  for (const auto& [name, exists] : context.acknowledged_keys) {
    RECKON_COUNT_EVENT("simulator_key_change_checked");
    RECKON_ASSERT((std::ranges::count(*keys, name, &AccessKey::name) > 0) == exists,
                  "P2: the acknowledged {} of key {} is lost", exists ? "creation" : "revocation",
                  name);
  }
}

}  // namespace reckon::simulation
