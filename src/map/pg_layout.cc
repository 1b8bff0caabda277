#include "map/pg_layout.h"

#include <bit>

namespace reckon {

HashRange get_hash_range(const PoolInfo& pool, PgId pg) {
  const uint32_t prefix_bit_count = std::countr_zero(pool.pg_count) + pg.get_split_depth();
  const uint64_t suffix_mask = UINT64_MAX >> prefix_bit_count;
  // The sum overflows only without prefix bits, where the prefix is 0.
  const uint64_t first = pg.get_hash_prefix() * (suffix_mask + 1);
  return {first, first | suffix_mask};
}

FailureDomain get_failure_domain(const PoolInfo& pool, PgId pg) {
  if (!pool.conversion) return pool.failure_domain;
  constexpr uint64_t kSliceSize = UINT64_MAX / DomainConversion::kSliceCount + 1;
  const uint64_t slice = get_hash_range(pool, pg).first / kSliceSize;
  return (pool.conversion->pending_slices >> slice & 1) != 0 ? pool.conversion->former_domain
                                                             : pool.failure_domain;
}

bool have_same_placement(const PoolInfo& left, const PoolInfo& right) {
  return left.pg_count == right.pg_count && left.replica_count == right.replica_count &&
         left.failure_domain == right.failure_domain && left.conversion == right.conversion;
}

}  // namespace reckon
