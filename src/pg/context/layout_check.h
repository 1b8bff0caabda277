#pragma once

// How a node treats pg ids while its map, its store and its peers are at different sides of a
// split. See journal/pg-split.md.

#include "map/cluster_map.h"
#include "map/pg_layout.h"
#include "store/store.h"

namespace reckon {

// Returns whether `map` has the pool of `id`, a pg or shard set, but not `id`: it has split, or a
// monitor cold start has undone the split that made it.
bool is_outside_layout(const ClusterMap& map, PgId id);

// Returns the pgs or shard sets that have replaced `id` in `map`, or none if it has not split.
std::vector<PgId> list_split_results(const ClusterMap& map, PgId id);

// Fails with Unavailable if `id`, a pg or shard set, is outside the layout of `map`, or if `store`
// has an ancestor or a descendant of it. What the store then lacks under `id` proves nothing.
Result<void> check_layout(const ClusterMap& map, Store& store, PgId id);

// Returns whether `key` belongs to `pg`. False if `map` lacks the pool.
bool is_key_in_pg(const ClusterMap& map, PgId pg, std::string_view key);

// Moves the value of each key of `values` that has split to the keys that replace it in `map`. One
// that has a value keeps it, unless `is_older(own, inherited)`: a late reply can add the parent's
// again, long after its split.
template <typename ValuesByPg, typename Compare>
void inherit_split_values(const ClusterMap& map, ValuesByPg& values, Compare is_older) {
  std::vector<PgId> parents;
  for (const auto& [id, value] : values) {
    if (!list_split_results(map, id).empty()) parents.push_back(id);
  }
  for (const PgId parent : parents) {
    const auto entry = values.extract(parent);
    for (const PgId id : list_split_results(map, parent)) {
      auto& value = values.try_emplace(id, entry.mapped()).first->second;
      if (is_older(value, entry.mapped())) value = entry.mapped();
    }
  }
}

template <typename ValuesByPg>
void inherit_split_values(const ClusterMap& map, ValuesByPg& values) {
  inherit_split_values(map, values, [](const auto&, const auto&) { return false; });
}

}  // namespace reckon
