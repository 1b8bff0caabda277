#include "simulation/checks/shard_checker.h"

#include <ranges>

#include "common/event_counter.h"
#include "simulation/checks/store_inspection.h"

namespace reckon::simulation {
namespace {

// A rebuild of the monitors raises the epoch by this, and its tables start at that epoch.
constexpr uint64_t kRebuildEpochStep = 1'000'000'000'000;

// Calls `observer` with the request and the body of each reply that the leader sends.
template <typename Request, typename Observer>
void observe_leader_calls(SimulatedCluster& cluster, Observer observer) {
  observe_calls<LeaderRequest<Request>>(cluster, [observer](const auto& call) {
    if (const auto* reply = std::get_if<LeaderReply<typename Request::Reply>>(&call.reply)) {
      observer(call.request.body, reply->body);
    }
  });
}

SlotTablePointer find_known_table(const SimulatedNode& node, PgId pg) {
  return node.get_storage_node()->get_pg_host()->get_context().slot_tables.find_table(pg);
}

PgId get_root(PgId id) { return id.get_split_depth() == 0 ? id : get_root(id.get_parent()); }

}  // namespace

ShardChecker::ShardChecker(SimulatedCluster& cluster, const MapChecker& maps, LogChecker& log)
    : cluster_(cluster), maps_(maps), log_(log) {
  cluster.set_shard_observer(this);
  log.set_locator_observer(std::bind_front(&ShardChecker::check_proposal, this));
  cluster.get_network().add_frame_observer(std::bind_front(&ShardChecker::observe_frame, this));
  observe_leader_calls<ReadSlotTablesRequest>(cluster, [this](const auto&, const auto& tables) {
    for (const auto& [pg, table] : tables) record_table(pg, table);
  });
  observe_leader_calls<UpdateSlotTableRequest>(
      cluster, [this](const auto& request, const auto& table) { record_table(request.pg, table); });
}

void ShardChecker::observe_frame(const SentFrame& sent) {
  if (!cluster_.find_node(sent.source)) return;
  const auto request = decode_message<LeaderRequest<UpdateSlotTableRequest>>(sent);
  if (request && !request->body.update.verified_slots.empty()) check_release(request->body);
}

void ShardChecker::record_start(SimulatedNode& node) {
  DiskShards disk{node.get_store()->get_store_id()};
  if (!node.get_store()->get_shards().list_sets().empty()) {
    StoreCopy copy(node.get_disk().take_snapshot(), node.get_store_options());
    for (const auto& [set, shard] : copy.list_shards()) {
      if (!shard.is_corrupt) add_shard(node, disk, set, {shard.id, shard.key_hash});
    }
  }
  const DiskShards previous = std::exchange(disks_[node.get_id()], disk);
  if (node.is_damaged() || previous.store_id != disk.store_id) return;
  for (const auto& [set, ids] : previous.sets) {
    RECKON_ASSERT(std::ranges::includes(disk.sets[set], ids),
                  "P1: the restart of {} lost an acknowledged shard of set {}", node.get_name(),
                  set);
  }
}

void ShardChecker::record_write(SimulatedNode& node, PgId set, ShardId id, uint64_t key_hash) {
  add_shard(node, disks_.at(node.get_id()), set, {id, key_hash});
}

void ShardChecker::add_shard(const SimulatedNode& node, DiskShards& disk, PgId set,
                             KeyedShard shard) const {
  RECKON_ASSERT(set.get_split_depth() == 0 || maps_.contains_key_hash(set, shard.second),
                "P1: set {} of {} has version {} of another pg", set, node.get_name(),
                shard.first.version);
  disk.sets[get_root(set)].insert(shard);
}

void ShardChecker::record_removal(SimulatedNode& node, PgId set, std::optional<ShardId> id) {
  std::erase_if(disks_.at(node.get_id()).sets[get_root(set)], [&](const KeyedShard& shard) {
    return shard.first == id.value_or(shard.first) &&
           (set.get_split_depth() == 0 || maps_.contains_key_hash(set, shard.second));
  });
  if (id) return check_erasure(node, set.get_replica_pg(), *id);
  if (node.get_map()->get_settings().is_pool_deleted(set.pool)) deleted_pools_.insert(set.pool);
  check_locators(set.get_replica_pg());
}

const SlotTable& ShardChecker::get_table(PgId pg) {
  const SlotTable& table = tables_[pg];
  if (pg.get_split_depth() == 0) return table;
  const SlotTable& inherited = get_table(pg.get_parent());
  return inherited.version > table.version ? inherited : table;
}

void ShardChecker::record_table(PgId pg, const SlotTable& table) {
  const SlotTable& known = get_table(pg);
  RECKON_ASSERT(table.version != known.version || table == known,
                "the slot table of pg {} has two contents at version {}", pg, table.version);
  if (table.version <= known.version) return;
  check_placement(pg, table);
  tables_[pg] = table;
  check_locators(pg);
}

std::vector<const SimulatedNode*> ShardChecker::list_serving_members(
    PgId pg, ActivationId activation) const {
  std::vector<const SimulatedNode*> nodes;
  const PgRecord* const record = cluster_.find_pg_record(pg);
  if (record == nullptr || record->get_latest_activation().id != activation) return nodes;
  for (const Member& member : record->writable.members) {
    const SimulatedNode& node = cluster_.get_node(member.node_id);
    if (node.is_running_as(member) &&
        find_writable_member(*node.get_storage_node()->get_pg_host(), pg, activation)) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

void ShardChecker::check_proposal(PgId pg, ActivationId activation, ShardId id) {
  const std::vector<const SimulatedNode*> members = list_serving_members(pg, activation);
  if (members.empty() || allows_data_loss_ || deleted_pools_.contains(pg.pool)) return;
  check_locator(pg, id);
  for (const SimulatedNode* const node : members) {
    const SlotTablePointer table = find_known_table(*node, pg);
    RECKON_ASSERT(table && list_intact_slots(pg, *table, id).count() >= table->profile.data_count,
                  "P5: {} has no table that lists the shards of version {} of pg {}",
                  node->get_name(), id.version, pg);
  }
}

void ShardChecker::check_placement(PgId pg, const SlotTable& table) {
  // A rebuild of the monitors lists every set that a store reports, even one that was released.
  has_rebuilt_tables_ |= table.version >= kRebuildEpochStep;
  if (has_rebuilt_tables_) return;
  const FailureDomain domain = cluster_.get_options().pool.failure_domain;
  std::map<std::string, SlotSet> slots_by_host;
  std::map<std::string, SlotSet> slots_by_domain;
  for (size_t index = 0; index < table.slots.size(); ++index) {
    for (const SlotHolder& holder : table.slots[index].holders) {
      if (is_damaged(holder)) continue;
      const NodeOptions& node = cluster_.get_node(holder.node_id).get_options();
      RECKON_ASSERT(slots_by_host[node.host].set(index).count() == 1,
                    "P1: host {} has two slots of pg {}", node.host, pg);
      if (domain == FailureDomain::Host) continue;
      const std::string& name = domain == FailureDomain::Zone ? node.zone : node.rack;
      RECKON_ASSERT(slots_by_domain[name].set(index).count() <= table.profile.parity_count,
                    "P1: {} has over {} slots of pg {}", name, table.profile.parity_count, pg);
    }
  }
}

void ShardChecker::check_release(const UpdateSlotTableRequest& request) {
  for (const SimulatedNode* const node :
       list_serving_members(request.pg, request.update.activation)) {
    const SlotTablePointer table = find_known_table(*node, request.pg);
    RECKON_ASSERT(table && table->version >= request.update.base_version,
                  "P5: slots of pg {} are verified before {} has table version {}", request.pg,
                  node->get_name(), request.update.base_version);
  }
}

void ShardChecker::check_erasure(const SimulatedNode& node, PgId pg, ShardId id) {
  log_.collect_commits();
  RECKON_ASSERT(id.version <= log_.get_committed(pg),
                "P1: {} erases a shard of version {} of pg {}, which is not committed",
                node.get_name(), id.version, pg);
  for (const ObjectInfo& info : std::views::values(log_.get_latest_rows(pg))) {
    const bool is_current = info.exists() && info.get_version() == ObjectVersion{id.version} &&
                            (!info.is_coded() || info.content_hash == id.content_hash);
    RECKON_ASSERT(!is_current, "P1: {} erases a shard of the current version {} of pg {}",
                  node.get_name(), id.version, pg);
  }
}

void ShardChecker::check_locators(PgId pg) {
  if (allows_data_loss_ || deleted_pools_.contains(pg.pool)) return;
  log_.collect_commits();
  for (const PgId leaf : log_.list_leaves(pg)) {
    for (const ObjectInfo& info : std::views::values(log_.get_latest_rows(leaf))) {
      if (info.is_coded() && !info.is_disputed) check_locator(leaf, ShardId::from_locator(info));
    }
  }
}

void ShardChecker::check_locator(PgId pg, ShardId id) {
  RECKON_COUNT_EVENT("simulator_locator_checked");
  const SlotTable& table = get_table(pg);
  RECKON_ASSERT(table.version > 0, "pg {} has a locator but no slot table", pg);
  const SlotSet slots = list_intact_slots(pg, table, id);
  RECKON_ASSERT(slots.count() >= table.profile.data_count,
                "P1: version {} of pg {} has only {} shards on the holders of table version {}",
                id.version, pg, slots.count(), table.version);
  for (size_t index = 0; index < table.slots.size(); ++index) {
    const Slot& slot = table.slots[index];
    RECKON_ASSERT(
        slots[index] || !slot.is_complete ||
            std::ranges::any_of(slot.holders, std::bind_front(&ShardChecker::is_damaged, this)),
        "P1: slot {} of pg {} is complete at table version {}, but lacks version {}", index, pg,
        table.version, id.version);
  }
}

SlotSet ShardChecker::list_intact_slots(PgId pg, const SlotTable& table, ShardId id) const {
  SlotSet slots;
  for (size_t index = 0; index < table.slots.size(); ++index) {
    slots[index] = std::ranges::any_of(table.slots[index].holders, [&](const SlotHolder& holder) {
      if (is_damaged(holder)) return false;
      const auto& sets = disks_.at(holder.node_id).sets;
      const auto set = sets.find(get_root(pg).get_shard_set(index));
      if (set == sets.end()) return false;
      return std::any_of(
          set->second.lower_bound({id, 0}), set->second.upper_bound({id, UINT64_MAX}),
          [&](const KeyedShard& shard) { return maps_.contains_key_hash(pg, shard.second); });
    });
  }
  return slots;
}

bool ShardChecker::is_damaged(const SlotHolder& holder) const {
  const auto disk = disks_.find(holder.node_id);
  return disk == disks_.end() || disk->second.store_id != holder.store_id ||
         cluster_.get_node(holder.node_id).is_damaged();
}

}  // namespace reckon::simulation
