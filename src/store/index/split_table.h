#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "store/index/sequence_table.h"

namespace reckon {

// A split changes no row. The rows of the parent become a source: each belongs to the descendant
// that its key hash selects, until it migrates to that descendant's own generation. See
// journal/row-migration.md.
struct SourceId {
  PgId pg;
  Generation generation = 0;

  friend auto operator<=>(const SourceId&, const SourceId&) = default;
};

struct SplitPool {
  // PoolInfo::pg_count.
  uint32_t pg_count = 0;
  // The highest depth that a split in this store has produced.
  uint32_t max_split_depth = 0;
};

// Relates the rows and records of split pgs, or of split shard sets, to their descendants.
struct SplitTable {
  using Lineage = absl::InlinedVector<PgId, 8>;

  // The pools of which the store has had a pg with a split depth above 0.
  absl::btree_map<PoolId, SplitPool> pools;
  // The sources that may have rows of each pg.
  absl::btree_map<PgId, std::vector<SourceId>> sources_by_pg;

  void record_pg_count(PoolId pool, uint32_t pg_count) {
    pools.try_emplace(pool, SplitPool{pg_count});
  }
  // Passes the sources of `parent` to both children, and `new_source` with them.
  void record_split(PgId parent, uint32_t pool_pg_count, std::optional<SourceId> new_source);
  // Returns the pgs whose last source it was.
  std::vector<PgId> remove_source(SourceId source);

  std::span<const SourceId> get_sources(PgId pg) const;
  // Returns false if a split has given `key`, a stored key, to another pg.
  bool has_key(PgId pg, std::string_view key) const;
  // Returns whether the store has ever split a pg of `pool`.
  bool has_splits(PoolId pool) const;
  // Returns `pg`, and the descendant with `key_hash` at each depth that the store may have.
  Lineage list_lineage(PgId pg, uint64_t key_hash) const;
  // Returns the pg of a row of `source`, or nothing if that pg has been dropped.
  std::optional<PgId> find_heir(SourceId source, uint64_t key_hash) const;

  // Returns the first pg of list_lineage() that `pgs` contains, or else `pg`.
  PgId resolve_pg(PgId pg, uint64_t key_hash, const auto& pgs) const {
    for (const PgId candidate : list_lineage(pg, key_hash)) {
      if (pgs.contains(candidate)) return candidate;
    }
    return pg;
  }
};

// Returns the share of `total`, a sum over the rows of `source`, that `heir` is expected to have.
template <typename Integer>
Integer estimate_share(Integer total, SourceId source, PgId heir) {
  return total >> (heir.get_split_depth() - source.pg.get_split_depth());
}

// These two search a set or map of PgId, which for the second must be ordered.
std::optional<PgId> find_ancestor_in(const auto& pgs, PgId pg) {
  while (pg.get_split_depth() > 0) {
    pg = pg.get_parent();
    if (pgs.contains(pg)) return pg;
  }
  return std::nullopt;
}

bool has_descendant_in(const auto& pgs, PgId pg) {
  constexpr uint32_t kPrefixCount = 1U << PgId::kSplitDepthShift;
  for (PgId first = pg, last = pg; last.get_hash_prefix() < kPrefixCount / 2 && !pgs.empty();) {
    first = first.get_lower_child();
    last = last.get_upper_child();
    if (pgs.lower_bound(first) != pgs.upper_bound(last)) return true;
  }
  return false;
}

}  // namespace reckon
