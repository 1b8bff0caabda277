#include "monitor/rebuild/split_rebuild.h"

namespace reckon {

void adopt_split(PoolInfo& pool, PgId pg) {
  if (pg.get_split_depth() == 0) return;
  const PgId parent = pg.get_parent();
  if (has_split(pool, parent) || list_overlapping_pgs(pool, pg).empty()) return;
  // The limit of an earlier doubling is passed.
  const uint32_t limit = pool.split_depth == parent.get_split_depth() ? pool.split_limit : 0;
  pool.target_split_depth = std::max(pool.target_split_depth, pg.get_split_depth());
  pool.split_depth = parent.get_split_depth();
  pool.split_limit = parent.get_hash_prefix() + 1;
  advance_split_cursor(pool);
  if (pool.is_splitting()) pool.split_limit = std::max(pool.split_limit, limit);
}

}  // namespace reckon
