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

namespace {

// Returns whether enough splits of `pool` lead to `pg`.
bool is_possible_pg(const PoolInfo& pool, PgId pg) {
  const uint64_t pg_count = uint64_t{pool.pg_count} << pg.get_split_depth();
  return pg.pool == pool.id && pg_count <= kMaxPgCount && pg.get_hash_prefix() < pg_count;
}

}  // namespace

bool has_split(const PoolInfo& pool, PgId pg) {
  const uint32_t depth = pg.get_split_depth();
  return is_possible_pg(pool, pg) &&
         (depth < pool.split_depth ||
          (depth == pool.split_depth && pg.get_hash_prefix() < pool.split_cursor));
}

std::vector<PgId> list_overlapping_pgs(const PoolInfo& pool, PgId pg) {
  if (!is_possible_pg(pool, pg)) return {};
  const auto get_ordinal = [&](uint64_t key_hash) {
    return find_pg_ordinal(pool, get_pg(pool, key_hash)).value_or(0);
  };
  const HashRange range = get_hash_range(pool, pg);
  std::vector<PgId> pgs;
  for (const uint32_t ordinal :
       std::views::iota(get_ordinal(range.first), get_ordinal(range.last) + 1)) {
    const PgId current = get_pg_at(pool, ordinal);
    pgs.push_back(pg.get_relative(current.get_hash_prefix(), current.get_split_depth()));
  }
  return pgs;
}

void advance_split_cursor(PoolInfo& pool) {
  pool.split_cursor = pool.split_limit;
  if (pool.split_cursor < get_completed_pg_count(pool)) return;
  ++pool.split_depth;
  pool.split_cursor = 0;
  pool.split_limit = 0;
}

bool have_same_pgs(const PoolInfo& left, const PoolInfo& right) {
  return left.pg_count == right.pg_count && left.split_depth == right.split_depth &&
         left.split_cursor == right.split_cursor;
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
