#include "monitor/state/slot_table_set.h"

#include "common/codec.h"
#include "map/pg_layout.h"

namespace reckon {
namespace {

struct PackedSlot {
  static constexpr bool kHasFixedLayout = true;
  std::vector<uint32_t> holder_indexes;
  bool is_complete = false;
};

struct PackedTable {
  uint64_t version = 0;
  ErasureProfile profile;
  std::vector<PackedSlot> slots;
};

Result<SlotTable> decode_table(std::string_view encoding, std::span<const SlotHolder> holders) {
  if (encoding.empty()) return SlotTable();
  const Result<PackedTable> packed = decode<PackedTable>(encoding);
  RECKON_RETURN_IF_ERROR(packed);
  SlotTable table{packed->version, packed->profile};
  table.slots.reserve(packed->slots.size());
  for (const auto& [holder_indexes, is_complete] : packed->slots) {
    Slot& slot = table.slots.emplace_back(Slot{.is_complete = is_complete});
    for (const uint32_t index : holder_indexes) {
      if (index >= holders.size()) {
        return make_error(ErrorCode::ProtocolError, "a slot table names holder {} of {}", index,
                          holders.size());
      }
      slot.holders.push_back(holders[index]);
    }
  }
  return table;
}

}  // namespace

Result<SlotTableSet> SlotTableSet::decode_tables(EncodedTables encoded_tables) {
  SlotTableSet set;
  for (const auto& [pool, encodings] : encoded_tables.pools) {
    std::vector<SlotTable>& tables = set.tables_[pool];
    for (const std::string_view encoding : encodings) {
      Result<SlotTable> table = decode_table(encoding, encoded_tables.holders);
      RECKON_RETURN_IF_ERROR(table);
      tables.push_back(std::move(*table));
    }
  }
  for (const auto& [node_id, store_id] : encoded_tables.holders) {
    set.holder_indexes_.try_emplace({node_id, store_id}, set.holder_indexes_.size());
  }
  set.encoded_tables_ = std::move(encoded_tables);
  return set;
}

void SlotTableSet::update_pools(const ClusterMap& map) {
  const auto is_deleted = [&](const auto& entry) { return !map.find_pool(entry.first); };
  std::erase_if(tables_, is_deleted);
  std::erase_if(encoded_tables_.pools, is_deleted);
  for (const PoolInfo& pool : map.get_pools()) {
    if (!pool.coding) continue;
    tables_[pool.id].resize(get_pg_count(pool));
    encoded_tables_.pools[pool.id].resize(get_pg_count(pool));
  }
}

const SlotTable* SlotTableSet::find_table(PgId pg) const {
  const auto pool = tables_.find(pg.pool);
  if (pool == tables_.end() || pg.index >= pool->second.size()) return nullptr;
  const SlotTable& table = pool->second[pg.index];
  return table.version > 0 ? &table : nullptr;
}

void SlotTableSet::assign_table(const SlotAssignment& assignment) {
  const SlotTable* const table = find_table(assignment.pg);
  if (assignment.table.version != (table != nullptr ? table->version : 0) + 1) return;
  set_table(assignment.pg, assignment.table);
}

void SlotTableSet::update_table(const UpdateSlotTableRequest& request,
                                const PgRecordTable& records) {
  Result<SlotTable> table = compute_update(request, records);
  if (table) set_table(request.pg, std::move(*table));
}

Result<SlotTable> SlotTableSet::compute_update(const UpdateSlotTableRequest& request,
                                               const PgRecordTable& records) const {
  const SlotTable* const table = find_table(request.pg);
  if (table == nullptr) {
    return make_error(ErrorCode::PoolNotFound, "pg {} has no slot table", request.pg);
  }
  return apply_slot_update(*table, *records.find_record(request.pg), request.update);
}

void SlotTableSet::set_table(PgId pg, SlotTable table) {
  const auto pool = tables_.find(pg.pool);
  if (pool == tables_.end() || pg.index >= pool->second.size()) return;
  encoded_tables_.pools[pg.pool][pg.index] = encode_table(table);
  pool->second[pg.index] = std::move(table);
  ++change_count_;
}

std::string SlotTableSet::encode_table(const SlotTable& table) {
  PackedTable packed{table.version, table.profile};
  packed.slots.reserve(table.slots.size());
  for (const Slot& slot : table.slots) {
    PackedSlot& packed_slot =
        packed.slots.emplace_back(PackedSlot{.is_complete = slot.is_complete});
    for (const SlotHolder& holder : slot.holders) {
      const auto [entry, is_new] =
          holder_indexes_.try_emplace({holder.node_id, holder.store_id}, holder_indexes_.size());
      if (is_new) encoded_tables_.holders.push_back(holder);
      packed_slot.holder_indexes.push_back(entry->second);
    }
  }
  return std::string(encode(packed).view());
}

void SlotTableSet::skip_versions(uint64_t count) {
  for (auto& [pool, tables] : tables_) {
    for (PgId pg{pool, 0}; pg.index < tables.size(); ++pg.index) {
      SlotTable& table = tables[pg.index];
      if (table.version == 0) continue;
      table.version += count;
      set_table(pg, std::move(table));
    }
  }
}

}  // namespace reckon
