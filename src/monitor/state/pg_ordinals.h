#pragma once

#include <map>

#include "map/cluster_map.h"
#include "map/pg_layout.h"

namespace reckon {

// The pgs of some pools, for a table that has one array for each pool, indexed by ordinal.
class PgOrdinals {
 public:
  // Empty for a pg that no pool has.
  std::optional<uint32_t> find_ordinal(PgId pg) const {
    const auto pool = pools_.find(pg.pool);
    return pool == pools_.end() ? std::nullopt : find_pg_ordinal(pool->second, pg);
  }

  // Requires a known pool, and `ordinal` below its pg count.
  PgId get_pg(PoolId pool, uint32_t ordinal) const { return get_pg_at(pools_.at(pool), ordinal); }

  // Adopts the pgs of `pool`, and returns whether they differ from the previous ones. Each pg gets,
  // in each of `arrays`, the element of the previous pg that had its first key hash. The arrays of
  // a new pool are only resized.
  template <typename... Elements>
  bool update_pool(const PoolInfo& pool, std::vector<Elements>&... arrays) {
    const auto [entry, is_new] = pools_.try_emplace(pool.id);
    if (!is_new && have_same_pgs(entry->second, pool)) return false;
    if (is_new) {
      (arrays.resize(get_pg_count(pool)), ...);
    } else {
      (rearrange_array(arrays, entry->second, pool), ...);
    }
    entry->second = {.id = pool.id,
                     .pg_count = pool.pg_count,
                     .split_depth = pool.split_depth,
                     .split_cursor = pool.split_cursor};
    return true;
  }

  void erase_deleted_pools(const ClusterMap& map) {
    std::erase_if(pools_, [&](const auto& entry) { return !map.find_pool(entry.first); });
  }

 private:
  template <typename Element>
  static void rearrange_array(std::vector<Element>& array, const PoolInfo& previous_pool,
                              const PoolInfo& pool) {
    std::vector<Element> elements;
    elements.reserve(get_pg_count(pool));
    std::optional<uint32_t> last_ordinal;
    for (const PgId pg : list_pg_ids(pool)) {
      const PgId previous_pg = reckon::get_pg(previous_pool, get_hash_range(pool, pg).first);
      const uint32_t ordinal = find_pg_ordinal(previous_pool, previous_pg).value();
      if (std::exchange(last_ordinal, ordinal) == ordinal) {
        elements.push_back(elements.back());
      } else {
        elements.push_back(std::move(array[ordinal]));
      }
    }
    array = std::move(elements);
  }

  // Only the fields that determine the pgs.
  std::map<PoolId, PoolInfo> pools_;
};

}  // namespace reckon
