#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "monitor/state/pg_record_table.h"
#include "protocol/slot_messages.h"

namespace reckon {

// A new or reassigned table. Has no effect unless its version follows that of the pg's table, or is
// 1 for a pg without one.
struct SlotAssignment {
  PgId pg;
  SlotTable table;
};

// The slot table of every pg that has one. Pure and deterministic.
class SlotTableSet {
 public:
  // A table names each holder by its index in `holders`. That makes it a quarter of the size
  // (journal/slot-tables.md).
  struct EncodedTables {
    // Every store that has had a slot.
    std::vector<SlotHolder> holders;
    // The tables of each coded pool, by ordinal. A pg without a table has no bytes.
    std::map<PoolId, std::vector<Bytes>> pools;

    bool empty() const { return pools.empty(); }
  };

  // Restores the result of get_encoded_tables() under `map`.
  static Result<SlotTableSet> decode_tables(EncodedTables encoded_tables, const ClusterMap& map);

  // Admits the pgs of the coded pools of `map`, and drops the tables of deleted pools. The
  // children of a split get copies of their parent's table.
  void update_pools(const ClusterMap& map);

  // Returns null if `pg` has no table.
  const SlotTable* find_table(PgId pg) const;
  const EncodedTables& get_encoded_tables() const { return encoded_tables_; }
  // Increases with every change of a table in this object.
  uint64_t get_change_count() const { return change_count_; }

  void assign_table(const SlotAssignment& assignment);
  // Has no effect if compute_update() fails.
  void update_table(const UpdateSlotTableRequest& request, const PgRecordTable& records);
  // Returns the table that update_table() would set. Fails for an unknown pg as `records` says,
  // with PoolNotFound if there is no table, and as apply_slot_update() does.
  Result<SlotTable> compute_update(const UpdateSlotTableRequest& request,
                                   const PgRecordTable& records) const;

  // Has no effect unless `pg` is in a coded pool.
  void set_table(PgId pg, SlotTable table);

  // Adds `count` to the version of every table.
  void skip_versions(uint64_t count);

 private:
  Bytes encode_table(const SlotTable& table);

  PgOrdinals ordinals_;
  // Version 0 means no table.
  std::map<PoolId, std::vector<SlotTable>> tables_;
  // See PgRecordTable::encoded_records_.
  EncodedTables encoded_tables_;
  // The indexes of `encoded_tables_.holders`.
  absl::flat_hash_map<std::pair<NodeId, StoreId>, uint32_t> holder_indexes_;
  uint64_t change_count_ = 0;
};

}  // namespace reckon
