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

Result<SlotTableSet> SlotTableSet::decode_tables(EncodedTables encoded_tables,
                                                 const ClusterMap& map) {
  SlotTableSet set;
  for (const auto& [pool, encodings] : encoded_tables.pools) {
    const PoolInfo* const info = map.find_pool(pool);
    if (info == nullptr || get_pg_count(*info) != encodings.size()) {
      return make_error(ErrorCode::ProtocolError,
                        "the {} slot tables of pool {} do not fit the map", encodings.size(), pool);
    }
    set.ordinals_.update_pool(*info);
    std::vector<SlotTable>& tables = set.tables_[pool];
    for (const Bytes& encoding : encodings) {
      Result<SlotTable> table = decode_table(encoding.view(), encoded_tables.holders);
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
  ordinals_.erase_deleted_pools(map);
  std::erase_if(tables_, is_deleted);
  std::erase_if(encoded_tables_.pools, is_deleted);
  for (const PoolInfo& pool : map.get_pools()) {
    if (!pool.coding) continue;
    const bool has_new_pgs =
        ordinals_.update_pool(pool, tables_[pool.id], encoded_tables_.pools[pool.id]);
    // No node may get a child's table before the split is confirmed.
    if (has_new_pgs && get_pg_count(pool) > pool.pg_count) ++change_count_;
  }
}

const SlotTable* SlotTableSet::find_table(PgId pg) const {
  const std::optional<uint32_t> ordinal = ordinals_.find_ordinal(pg);
  if (!ordinal) return nullptr;
  const SlotTable& table = tables_.at(pg.pool)[*ordinal];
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
  if (records.find_record(request.pg) == nullptr) return records.make_unknown_pg_error(request.pg);
  if (table == nullptr) {
    return make_error(ErrorCode::PoolNotFound, "pg {} has no slot table", request.pg);
  }
  return apply_slot_update(*table, *records.find_record(request.pg), request.update);
}

void SlotTableSet::set_table(PgId pg, SlotTable table) {
  const std::optional<uint32_t> ordinal = ordinals_.find_ordinal(pg);
  if (!ordinal) return;
  encoded_tables_.pools[pg.pool][*ordinal] = encode_table(table);
  tables_[pg.pool][*ordinal] = std::move(table);
  ++change_count_;
}

Bytes SlotTableSet::encode_table(const SlotTable& table) {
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
  return encode(packed);
}

void SlotTableSet::skip_versions(uint64_t count) {
  for (auto& [pool, tables] : tables_) {
    for (uint32_t ordinal = 0; ordinal < tables.size(); ++ordinal) {
      SlotTable& table = tables[ordinal];
      if (table.version == 0) continue;
      table.version += count;
      set_table(ordinals_.get_pg(pool, ordinal), std::move(table));
    }
  }
}

}  // namespace reckon
