#include "pg/context/layout_check.h"

#include "common/event_counter.h"
#include "protocol/stored_key.h"

namespace reckon {

bool is_outside_layout(const ClusterMap& map, PgId id) {
  const PoolInfo* const pool = map.find_pool(id.pool);
  return pool != nullptr && !has_pg(*pool, id.get_replica_pg());
}

std::vector<PgId> list_split_results(const ClusterMap& map, PgId id) {
  const PoolInfo* const pool = map.find_pool(id.pool);
  if (pool == nullptr || !has_split(*pool, id)) return {};
  return list_overlapping_pgs(*pool, id);
}

Result<void> check_layout(const ClusterMap& map, Store& store, PgId id) {
  if (is_outside_layout(map, id)) {
    RECKON_COUNT_EVENT("pg_refused_outside_layout");
    return make_error(ErrorCode::Unavailable, "the map of epoch {} has no pg {}", map.get_epoch(),
                      id.get_replica_pg());
  }
  if (id.is_shard_set() ? store.get_shards().has_relative(id) : store.has_relative(id)) {
    RECKON_COUNT_EVENT("pg_refused_beside_relative");
    return make_error(ErrorCode::Unavailable,
                      "store {} has split pg {}, which the map of epoch {} has yet to split again",
                      store.get_store_id(), id.get_replica_pg(), map.get_epoch());
  }
  return {};
}

bool is_key_in_pg(const ClusterMap& map, PgId pg, std::string_view key) {
  const PoolInfo* const pool = map.find_pool(pg.pool);
  return pool != nullptr && get_hash_range(*pool, pg).contains(get_key_hash(key));
}

}  // namespace reckon
