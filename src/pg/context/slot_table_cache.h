#pragma once

#include <absl/container/flat_hash_map.h>

#include "pg/context/layout_check.h"
#include "protocol/slot_table.h"

namespace reckon {

using SlotTablePointer = std::shared_ptr<const SlotTable>;

// The latest slot table that this process has seen of each of its pgs. With it, a member reads
// coded records while the monitors are unreachable.
class SlotTableCache {
 public:
  // Returns null if no table is known.
  SlotTablePointer find_table(PgId pg) const {
    const auto entry = tables_.find(pg);
    return entry == tables_.end() ? nullptr : entry->second;
  }

  // Keeps `table` unless a later one is known, and returns the one that is kept.
  SlotTablePointer record_table(PgId pg, const SlotTable& table) {
    SlotTablePointer& known = tables_[pg];
    if (!known || known->version < table.version) known = std::make_shared<const SlotTable>(table);
    return known;
  }

  // A child's first table is the last one of its parent.
  void split_tables(const ClusterMap& map) {
    inherit_split_values(map, tables_,
                         [](const SlotTablePointer& own, const SlotTablePointer& inherited) {
                           return own->version < inherited->version;
                         });
  }

  // Removes the tables of the pgs for which `is_unused(pg)` holds.
  void erase_tables(auto is_unused) {
    absl::erase_if(tables_, [&](const auto& entry) { return is_unused(entry.first); });
  }

 private:
  absl::flat_hash_map<PgId, SlotTablePointer> tables_;
};

}  // namespace reckon
