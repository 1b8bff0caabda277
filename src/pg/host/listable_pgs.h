#pragma once

#include <absl/container/flat_hash_map.h>

#include "pg/peering/pg_table.h"
#include "protocol/list_messages.h"

namespace reckon {

// Remembers the pgs that are in a writable activation and have their whole history in this store,
// so that a listing need not visit them.
class ListablePgs {
 public:
  ListablePgs(PgContext& context, const PgTable& pgs) : context_(context), pgs_(pgs) {}

  // Returns those of `request` that pass their read barriers now for every key of its range. They
  // have their whole history until Store::get_drop_count() changes.
  std::vector<uint32_t> select_pgs(const ListRequest& request);

 private:
  // Returns null unless this node serves `id`.
  ActiveMember* find_member(PgId id) const;
  // Returns whether `id` is listable, and then removes it from `pg_indexes_` once it is not.
  bool watch_pg(PgId id);

  PgContext& context_;
  const PgTable& pgs_;
  // Store::get_drop_count() when `pg_indexes_` was last empty.
  uint64_t drop_count_ = 0;
  // Ascending. Only pgs that were requested.
  absl::flat_hash_map<PoolId, std::vector<uint32_t>> pg_indexes_;
  LifetimeGuard guard_;
};

}  // namespace reckon
