#include "simulation/campaign/fault_budget.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "simulation/checks/convergence.h"
#include "simulation/checks/shard_convergence.h"
#include "simulation/checks/store_inspection.h"

namespace reckon::simulation {
namespace {

uint64_t count_checkpoints(const SimulatedNode& node) {
  return node.is_running() ? node.get_store()->get_statistics().checkpoint_count : 0;
}

bool can_hold_slots(ErasureProfile profile,
                    const std::map<std::string, size_t>& host_counts_by_domain) {
  size_t slot_count = 0;
  for (const auto& [domain, host_count] : host_counts_by_domain) {
    slot_count += std::min<size_t>(host_count, profile.parity_count);
  }
  return slot_count >= profile.get_slot_count();
}

}  // namespace

bool FaultBudget::reserve_damage(SimulatedNode& node) {
  const size_t damaged_count = damaged_stores_.size() + !damaged_stores_.contains(node.get_id());
  if (damaged_count >= std::min(replica_count_, changed_replica_count_.value_or(UINT32_MAX))) {
    return false;
  }
  // The next checkpoint may have begun before the damage.
  damaged_stores_[node.get_id()] = {&node.get_process(), count_checkpoints(node) + 2};
  has_damaged_store_ = true;
  return true;
}

bool FaultBudget::reserve_damage(const SimulatedMonitor& monitor) {
  return 2 * (count_damaged_monitors() + !monitor.is_damaged()) < monitor_count_;
}

bool FaultBudget::set_monitor_count(size_t count) {
  if (2 * count_damaged_monitors() >= count) return false;
  monitor_count_ = count;
  return true;
}

size_t FaultBudget::count_damaged_monitors() const {
  return std::ranges::count_if(cluster_.get_monitors(), &SimulatedMonitor::is_damaged);
}

std::vector<SimulatedNode*> FaultBudget::list_remaining_hosts(
    const SimulatedNode* excluded_node) const {
  std::set<std::pair<std::string, std::string>> labels;
  std::vector<SimulatedNode*> hosts;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (&node != excluded_node && !removed_nodes_.contains(node.get_id()) &&
        labels.emplace(node.get_options().rack, node.get_options().host).second) {
      hosts.push_back(&node);
    }
  }
  return hosts;
}

bool FaultBudget::begin_replica_change(uint32_t count) {
  if (changed_replica_count_ || damaged_stores_.size() >= count ||
      list_remaining_hosts(nullptr).size() < count) {
    return false;
  }
  changed_replica_count_ = count;
  return true;
}

bool FaultBudget::reserve_removal(const SimulatedNode& node) {
  const std::vector<SimulatedNode*> hosts = list_remaining_hosts(&node);
  const CreatePoolRequest& pool = cluster_.get_options().pool;
  std::map<std::string, size_t> host_counts_by_domain;
  for (SimulatedNode* const host : hosts) {
    const NodeOptions& options = host->get_options();
    const std::string& domain = pool.failure_domain == FailureDomain::Zone   ? options.zone
                                : pool.failure_domain == FailureDomain::Rack ? options.rack
                                                                             : options.host;
    ++host_counts_by_domain[domain];
  }
  if (hosts.size() < std::max(pool.replica_count, changed_replica_count_.value_or(0))) return false;
  if (pool.coding && !can_hold_slots(*pool.coding->profile, host_counts_by_domain)) return false;
  return removed_nodes_.insert(node.get_id()).second;
}

void FaultBudget::release_repaired_damage() {
  for (SimulatedMonitor& monitor : cluster_.get_monitors()) {
    if (monitor.is_damaged() && monitor.is_voting()) monitor.clear_damage();
  }
  for (SimulatedNode& node : cluster_.get_nodes()) {
    const auto damage = damaged_stores_.find(node.get_id());
    if (damage == damaged_stores_.end() || !is_repaired(node, damage->second)) continue;
    RECKON_COUNT_EVENT("simulator_store_damage_repaired");
    spdlog::info("the damage to {} is repaired", node.get_name());
    node.clear_damage();
    damaged_stores_.erase(damage);
  }
}

bool FaultBudget::is_repaired(SimulatedNode& node, StoreDamage& damage) {
  if (damage.process->is_running() && count_checkpoints(node) < damage.safe_checkpoint_count) {
    return false;
  }
  std::set<PgId>& verified_pgs = damage.verified_pgs;
  // Without a leader, the records of the running monitors may be stale.
  const MapPointer map = cluster_.get_latest_map();
  if (!map || !cluster_.find_leader()) return false;
  std::set<PgId> replicated_pgs;
  const std::vector<PgId> pgs = list_all_pgs(*map);
  for (const PgId pg : pgs) {
    if (!verified_pgs.contains(pg) && check_pg_replication(cluster_, pg) &&
        check_pg_shards(cluster_, pg)) {
      replicated_pgs.insert(pg);
    }
  }
  // A running store may count as a replica only because it has not yet noticed its corruption.
  if (replicated_pgs.empty() || (node.is_running() && !check_disk_integrity(node))) return false;
  verified_pgs.merge(replicated_pgs);
  if (!std::ranges::includes(verified_pgs, pgs)) return false;
  // A stopped node that can return still has its damaged disk.
  if (node.is_running() || node.get_disk().list_files().empty()) return true;
  verified_pgs.clear();
  return false;
}

}  // namespace reckon::simulation
