#include "monitor/admin/restarted_holders.h"

#include "monitor/admin/slot_survey.h"

namespace reckon {
namespace {

// No earlier process can have left an older state of its disk.
constexpr BootId kFirstBootId{1};

}  // namespace

Task<void> RestartedHolders::survey_primaries(ScanPriority priority) {
  const MapPointer map = context_.state.get_map();
  const std::map<NodeId, BootId> boot_ids = update_processes(*map);
  if (boot_ids.empty()) co_return;

  std::map<NodeId, BootId> compared_processes = boot_ids;
  PgsByNode pgs_by_primary;
  const auto add_pg = [&](PgId pg, const PgRecord& record) {
    const SlotTable* const table = context_.state.get_slot_tables().find_table(pg);
    if (table == nullptr) return;
    bool needs_survey = false;
    Epoch min_epoch;
    for (const Slot& slot : table->slots) {
      const NodeId id = slot.holders.front().node_id;
      if (!boot_ids.contains(id) || is_compared(*map, pg, id)) continue;
      // The comparison that is about to verify a slot may precede the restart.
      compared_processes.erase(id);
      needs_survey |= slot.is_verified();
      min_epoch = std::max(min_epoch, processes_.at(id).epoch);
    }
    const std::optional<NodeId> primary = find_up_primary(*map, record);
    if (!needs_survey || !primary) return;
    const FailureDetector::Heartbeat* const heartbeat = detector_.find_heartbeat(*primary);
    if (heartbeat != nullptr && heartbeat->applied_epoch >= min_epoch) {
      pgs_by_primary[*primary].push_back(pg);
    }
  };
  std::vector<PoolInfo> coded_pools;
  std::ranges::copy_if(map->get_pools(), std::back_inserter(coded_pools),
                       [](const PoolInfo& pool) { return pool.coding.has_value(); });
  if (!coded_pools.empty()) co_await context_.scan_pg_records(coded_pools, add_pg, priority);
  for (const auto& [id, boot_id] : compared_processes) {
    Process& process = processes_.at(id);
    if (process.boot_id == boot_id) process = {boot_id, process.epoch, /*is_fully_compared=*/true};
  }

  if (pgs_by_primary.empty()) co_return;
  const SurveySlotsRequest::Reply surveys =
      co_await query_primaries(context_, *map, std::move(pgs_by_primary));
  constexpr size_t kSliceSize = 512;
  for (size_t recorded_count = 0; const auto& [pg, survey] : surveys) {
    if (++recorded_count % kSliceSize == 0) co_await sleep_for(context_.scheduler, 1us);
    record_survey(boot_ids, pg, survey);
  }
}

std::vector<NodeId> RestartedHolders::list_uncompared_nodes(const ClusterMap& map, PgId pg,
                                                            const SlotTable& table) const {
  std::vector<NodeId> node_ids;
  for (const Slot& slot : table.slots) {
    const auto [node_id, store_id] = slot.holders.front();
    if (slot.is_verified() && !is_compared(map, pg, node_id) &&
        is_store_up(map, node_id, store_id)) {
      node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

std::map<NodeId, BootId> RestartedHolders::update_processes(const ClusterMap& map) {
  std::map<NodeId, BootId> boot_ids;
  for (const NodeInfo& node : map.get_nodes()) {
    const NodeLiveness liveness = map.get_liveness(node.id);
    if (!liveness.is_up || liveness.boot_id == kFirstBootId) continue;
    Process& process = processes_[node.id];
    if (process.boot_id != liveness.boot_id) process = {liveness.boot_id, map.get_epoch()};
    if (!process.is_fully_compared) boot_ids.emplace(node.id, liveness.boot_id);
  }
  return boot_ids;
}

bool RestartedHolders::is_compared(const ClusterMap& map, PgId pg, NodeId id) const {
  const BootId boot_id = map.get_liveness(id).boot_id;
  if (boot_id == kFirstBootId) return true;
  const auto entry = processes_.find(id);
  if (entry == processes_.end() || entry->second.boot_id != boot_id) return false;
  return entry->second.is_fully_compared || entry->second.compared_pgs.contains(pg);
}

void RestartedHolders::record_survey(const std::map<NodeId, BootId>& boot_ids, PgId pg,
                                     const SlotSurvey& survey) {
  const SlotTable* const table = context_.state.get_slot_tables().find_table(pg);
  if (table == nullptr || table->version != survey.table_version) return;
  for (size_t index = 0; index < table->slots.size(); ++index) {
    const auto surveyed = boot_ids.find(table->slots[index].holders.front().node_id);
    if (surveyed == boot_ids.end() || !survey.intact_slots.contains(index)) continue;
    Process& process = processes_.at(surveyed->first);
    if (process.boot_id == surveyed->second && !process.is_fully_compared) {
      process.compared_pgs.insert(pg);
    }
  }
}

}  // namespace reckon
