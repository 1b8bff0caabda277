#pragma once

// Which pgs a pool has, and which key hashes belong to each. No other code derives either from
// PoolInfo::pg_count or PgId::index.

#include <optional>
#include <ranges>

#include "map/map_types.h"

namespace reckon {

// Both ends are included.
struct HashRange {
  uint64_t first = 0;
  uint64_t last = 0;

  bool contains(uint64_t key_hash) const { return first <= key_hash && key_hash <= last; }

  friend bool operator==(HashRange, HashRange) = default;
};

inline uint32_t get_pg_count(const PoolInfo& pool) { return pool.pg_count; }

// A pg's ordinal is its position in the order of the hash ranges, below get_pg_count(). It indexes
// arrays, and is valid only for pools of the same layout. Empty if `pool` has no such pg, as for a
// shard set.
inline std::optional<uint32_t> find_pg_ordinal(const PoolInfo& pool, PgId pg) {
  if (pg.pool != pool.id || pg.index >= pool.pg_count) return std::nullopt;
  return pg.index;
}

// Requires `ordinal` < get_pg_count(pool).
inline PgId get_pg_at(const PoolInfo& pool, uint32_t ordinal) { return {pool.id, ordinal}; }

inline bool has_pg(const PoolInfo& pool, PgId pg) { return find_pg_ordinal(pool, pg).has_value(); }

// Returns a lazy range of the pgs of `pool`, by ordinal. `pool` must outlive it.
inline auto list_pg_ids(const PoolInfo& pool) {
  return std::views::iota(uint32_t{0}, get_pg_count(pool)) |
         std::views::transform([&pool](uint32_t ordinal) { return get_pg_at(pool, ordinal); });
}

// Returns the pg whose hash range contains `key_hash`.
inline PgId get_pg(const PoolInfo& pool, uint64_t key_hash) {
  return {pool.id, static_cast<uint32_t>(((key_hash >> 32) * pool.pg_count) >> 32)};
}

// `pg` may have any split depth, and may be a shard set. Its hash prefix must be below
// `pool.pg_count` times 2 to the power of that depth.
HashRange get_hash_range(const PoolInfo& pool, PgId pg);

// Differs from `pool.failure_domain` for a pg that awaits its conversion.
FailureDomain get_failure_domain(const PoolInfo& pool, PgId pg);

// Returns whether two versions of a pool have the same pgs, and place them alike on any nodes.
bool have_same_placement(const PoolInfo& left, const PoolInfo& right);

}  // namespace reckon
