#include "map/split_rules.h"

#include <bit>

#include "map/pg_layout.h"

namespace reckon {

Result<void> check_can_split_pgs(const MapEditor& map) {
  return map.check_can_require_client_level(kRelease05FeatureLevel, "splitting pgs");
}

Result<void> set_target_pg_count(MapEditor& map, PoolInfo& pool, uint32_t pg_count) {
  const uint32_t min_pg_count = get_completed_pg_count(pool) * (pool.is_splitting() ? 2 : 1);
  if (!std::has_single_bit(pg_count) || pg_count < min_pg_count || pg_count > kMaxPgCount) {
    return make_error(ErrorCode::InvalidArgument,
                      "the pg count is {}; for pool {:?} it must be a power of two from {} to {}, "
                      "because pgs never merge",
                      pg_count, pool.name, min_pg_count, kMaxPgCount);
  }
  if (pg_count > get_target_pg_count(pool)) {
    RECKON_RETURN_IF_ERROR(check_can_split_pgs(map));
    RECKON_RETURN_IF_ERROR(map.raise_min_client_level(kRelease05FeatureLevel));
  }
  pool.target_split_depth = std::countr_zero(pg_count / pool.pg_count);
  return {};
}

}  // namespace reckon
