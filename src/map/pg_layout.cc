#include "map/pg_layout.h"

#include <algorithm>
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

// Returns whether `slices` has the bit of the slice in which the hash range of `pg` starts.
bool is_in_slices(const PoolInfo& pool, PgId pg, uint16_t slices) {
  constexpr uint64_t kSliceSize = UINT64_MAX / DomainConversion::kSliceCount + 1;
  return (slices >> (get_hash_range(pool, pg).first / kSliceSize) & 1) != 0;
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
  return pool.conversion && is_in_slices(pool, pg, pool.conversion->pending_slices)
             ? pool.conversion->former_domain
             : pool.failure_domain;
}

uint32_t get_replica_count(const PoolInfo& pool, PgId pg) {
  return pool.replica_change && is_in_slices(pool, pg, pool.replica_change->changed_slices)
             ? pool.replica_change->next_count
             : pool.replica_count;
}

uint32_t get_target_replica_count(const PoolInfo& pool) {
  return pool.replica_change ? pool.replica_change->target_count : pool.replica_count;
}

uint32_t get_min_replica_count(const PoolInfo& pool) {
  const std::optional<ReplicaCountChange>& change = pool.replica_change;
  return change ? std::min({pool.replica_count, change->next_count, change->target_count})
                : pool.replica_count;
}

uint32_t get_max_replica_count(const PoolInfo& pool) {
  const std::optional<ReplicaCountChange>& change = pool.replica_change;
  return change ? std::max({pool.replica_count, change->next_count, change->target_count})
                : pool.replica_count;
}

bool have_same_placement(const PoolInfo& left, const PoolInfo& right) {
  return left.pg_count == right.pg_count && left.replica_count == right.replica_count &&
         left.failure_domain == right.failure_domain && left.conversion == right.conversion &&
         left.replica_change == right.replica_change;
}

}  // namespace reckon
