#include "monitor/state/slot_table_set.h"

#include "common/stored_value.h"
#include "map/pg_layout.h"

namespace reckon {

Result<SlotTableSet> SlotTableSet::decode_tables(EncodedTables encoded_tables) {
  SlotTableSet set;
  for (const auto& [pool, encodings] : encoded_tables) {
    std::vector<SlotTable>& tables = set.tables_[pool];
    for (const std::string_view encoding : encodings) {
      Result<SlotTable> table = encoding.empty() ? SlotTable() : decode_stored<SlotTable>(encoding);
      RECKON_RETURN_IF_ERROR(table);
      tables.push_back(std::move(*table));
    }
  }
  set.encoded_tables_ = std::move(encoded_tables);
  return set;
}

void SlotTableSet::update_pools(const ClusterMap& map) {
  const auto is_deleted = [&](const auto& entry) { return !map.find_pool(entry.first); };
  std::erase_if(tables_, is_deleted);
  std::erase_if(encoded_tables_, is_deleted);
  for (const PoolInfo& pool : map.get_pools()) {
    if (!pool.coding) continue;
    tables_[pool.id].resize(get_pg_count(pool));
    encoded_tables_[pool.id].resize(get_pg_count(pool));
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
  encoded_tables_[pg.pool][pg.index] = encode_stored(table).view();
  pool->second[pg.index] = std::move(table);
  ++change_count_;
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
