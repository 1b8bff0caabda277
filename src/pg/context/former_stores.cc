#include "pg/context/former_stores.h"

#include "map/pg_layout.h"
#include "protocol/rebuild.h"

namespace reckon {
namespace {

Task<bool> check_former_shards(const PgContext& context, PgId pg, const PgRecord& record) {
  ReadSlotTablesRequest request{{{pg, 0}}};
  const auto tables = co_await context.services.read_slot_tables(std::move(request));
  if (!tables) co_return false;
  const std::vector<Member>& members = record.get_latest_activation().members;
  if (!tables->contains(pg) || members.empty()) co_return true;
  const NodeId primary = members.front().node_id;
  if (context.map->find_node(primary) == nullptr) co_return false;
  const SurveySlotsRequest survey_request{{pg}};
  const auto surveys = co_await context.messenger.call(
      context.get_destination(primary), survey_request, {context.options.peering_timeout});
  const bool is_redundant =
      surveys && surveys->contains(pg) &&
      are_former_shards_redundant(tables->at(pg), surveys->at(pg), context.self);
  co_return is_redundant;
}

}  // namespace

bool are_former_stores_redundant(const ClusterMap& map, const PgRecord& record,
                                 const Member& self) {
  for (const auto& [store_id, node_id] : record.abandoned_stores) {
    if (node_id == self.node_id) return false;
  }
  // A rebuilt record has no holder for a store that was in the quarantine.
  const bool is_rebuilt = get_rebuild_number(map.get_epoch()) > 0;
  if (!is_rebuilt && std::ranges::count(record.holders, self.node_id, &Holder::node_id) == 0) {
    return true;
  }
  return std::ranges::all_of(record.writable.members, [&](const Member& member) {
    if (member.node_id == self.node_id && member != self) return false;
    const Holder* const holder = record.find_holder(member.store_id);
    return holder != nullptr && is_store_up(map, member.node_id, member.store_id) &&
           holder->ranges.get_prefix_end() >= record.writable.start_after;
  });
}

bool are_former_shards_redundant(const SlotTable& table, const SlotSurvey& survey,
                                 const Member& self) {
  if (survey.table_version != table.version) return false;
  size_t intact_count = 0;
  for (size_t index = 0; index < table.slots.size(); ++index) {
    const Slot& slot = table.slots[index];
    const bool is_intact = slot.is_verified() && survey.intact_slots.contains(index);
    intact_count += is_intact;
    for (const SlotHolder& holder : slot.holders) {
      if (holder.node_id == self.node_id && (holder.store_id != self.store_id || !is_intact))
        return false;
    }
  }
  return intact_count >= table.profile.data_count;
}

Task<void> wait_until_former_stores_are_redundant(const PgContext& context) {
  const MapPointer map = context.map;
  for (const PoolInfo& pool : map->get_pools()) {
    // The pgs may split meanwhile, so the position is a key hash.
    for (uint64_t key_hash = 0;;) {
      const PoolInfo* const current_pool = context.map->find_pool(pool.id);
      const PgId pg = get_pg(current_pool != nullptr ? *current_pool : pool, key_hash);
      const Result<PgRecord> record = co_await context.services.read_pg_record({pg});
      if (has_error_code(record, ErrorCode::PoolNotFound)) break;
      bool is_redundant =
          record && are_former_stores_redundant(*context.map, *record, context.self);
      if (is_redundant && pool.coding)
        is_redundant = co_await check_former_shards(context, pg, *record);
      if (!is_redundant) {
        co_await sleep_for(context.scheduler, context.options.maintenance_interval);
        continue;
      }
      const HashRange range = get_hash_range(pool, pg);
      if (range.last == UINT64_MAX) break;
      key_hash = range.last + 1;
    }
  }
}

}  // namespace reckon
