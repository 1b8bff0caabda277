#pragma once

// Which pgs a pool has, and which key hashes belong to each. No other code derives either from
// PoolInfo::pg_count or PgId::index.

#include <optional>
#include <ranges>
#include <vector>

#include "map/map_types.h"

namespace reckon {

// Both ends are included.
struct HashRange {
  uint64_t first = 0;
  uint64_t last = 0;

  bool contains(uint64_t key_hash) const { return first <= key_hash && key_hash <= last; }

  friend bool operator==(HashRange, HashRange) = default;
};

// Returns the pg count before the doubling that is in progress, if any.
inline uint32_t get_completed_pg_count(const PoolInfo& pool) {
  return pool.pg_count << pool.split_depth;
}

inline uint32_t get_pg_count(const PoolInfo& pool) {
  return get_completed_pg_count(pool) + pool.split_cursor;
}

inline uint32_t get_target_pg_count(const PoolInfo& pool) {
  return pool.pg_count << pool.target_split_depth;
}

// A pg's ordinal is its position in the order of the hash ranges, below get_pg_count(). It indexes
// arrays, and is valid only while have_same_pgs(). Empty if `pool` has no such pg, as for a shard
// set.
inline std::optional<uint32_t> find_pg_ordinal(const PoolInfo& pool, PgId pg) {
  if (pg.pool != pool.id || pg.is_shard_set()) return std::nullopt;
  const uint32_t prefix = pg.get_hash_prefix();
  const uint32_t depth = pg.get_split_depth();
  if (depth == pool.split_depth + 1 && prefix < 2 * pool.split_cursor) return prefix;
  if (depth == pool.split_depth && prefix >= pool.split_cursor &&
      prefix < get_completed_pg_count(pool)) {
    return prefix + pool.split_cursor;
  }
  return std::nullopt;
}

// Requires `ordinal` < get_pg_count(pool).
inline PgId get_pg_at(const PoolInfo& pool, uint32_t ordinal) {
  return ordinal < 2 * pool.split_cursor
             ? PgId::make(pool.id, ordinal, pool.split_depth + 1)
             : PgId::make(pool.id, ordinal - pool.split_cursor, pool.split_depth);
}

inline bool has_pg(const PoolInfo& pool, PgId pg) { return find_pg_ordinal(pool, pg).has_value(); }

// Returns a lazy range of the pgs of `pool`, by ordinal. `pool` must outlive it.
inline auto list_pg_ids(const PoolInfo& pool) {
  return std::views::iota(uint32_t{0}, get_pg_count(pool)) |
         std::views::transform([&pool](uint32_t ordinal) { return get_pg_at(pool, ordinal); });
}

// Returns the pg whose hash range contains `key_hash`.
inline PgId get_pg(const PoolInfo& pool, uint64_t key_hash) {
  const auto child_prefix =
      static_cast<uint32_t>(((key_hash >> 32) * get_completed_pg_count(pool)) >> 31);
  return child_prefix < 2 * pool.split_cursor
             ? PgId::make(pool.id, child_prefix, pool.split_depth + 1)
             : PgId::make(pool.id, child_prefix / 2, pool.split_depth);
}

// `pg` may have any split depth, and may be a shard set. Its hash prefix must be below
// `pool.pg_count` times 2 to the power of that depth.
HashRange get_hash_range(const PoolInfo& pool, PgId pg);

// Returns whether descendants have replaced `pg` in `pool`. A shard set has split if its pg has.
bool has_split(const PoolInfo& pool, PgId pg);

// Returns the pgs of `pool` that have key hashes of `pg`, by ordinal: its descendants, itself, or
// its ancestor. For a shard set, returns shard sets of the same slot. Empty if no split of `pool`
// can lead to `pg`.
std::vector<PgId> list_overlapping_pgs(const PoolInfo& pool, PgId pg);

// Replaces the parents below `split_limit` by their children, and completes the doubling if they
// were the last.
void advance_split_cursor(PoolInfo& pool);

// Returns whether two versions of a pool have the same pgs.
bool have_same_pgs(const PoolInfo& left, const PoolInfo& right);

// Differs from `pool.failure_domain` for a pg that awaits its conversion.
FailureDomain get_failure_domain(const PoolInfo& pool, PgId pg);

// Differs from `pool.replica_count` for some pgs during a PoolInfo::replica_change.
uint32_t get_replica_count(const PoolInfo& pool, PgId pg);

// Returns the replica count that the operator has set.
uint32_t get_target_replica_count(const PoolInfo& pool);
// These return the bounds of the counts that the pgs of `pool` have until they reach that target.
uint32_t get_min_replica_count(const PoolInfo& pool);
uint32_t get_max_replica_count(const PoolInfo& pool);

// Returns whether two versions of a pool place each pg that both have alike, on any nodes.
bool have_same_placement(const PoolInfo& left, const PoolInfo& right);

}  // namespace reckon
