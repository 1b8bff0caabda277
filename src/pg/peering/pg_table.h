#pragma once

#include "pg/peering/pg.h"

namespace reckon {

// The pgs of one storage node, by id.
class PgTable {
 public:
  explicit PgTable(PgContext& context);

  // Returns null if this node neither serves nor holds `id`.
  Pg* find_pg(PgId id) const {
    const auto entry = pgs_.find(id);
    return entry == pgs_.end() ? nullptr : entry->second.get();
  }

  Pg& get_or_create_pg(PgId id);
  // Returns the pgs for which `is_selected` holds, or all of them, sorted.
  std::vector<PgId> list_pgs(bool (*is_selected)(const Pg&) = nullptr) const;
  // Returns the lowest `max_count` ids from `first_id` on, sorted.
  std::vector<PgId> list_pgs_from(PgId first_id, size_t max_count) const;
  std::vector<PgId> list_pool_pgs(PoolId pool) const {
    return {ids_.lower_bound({pool, 0}), ids_.upper_bound({pool, UINT32_MAX})};
  }
  // Returns the pools of the map that have a pg here, sorted.
  std::vector<PoolId> list_pools() const;
  const PgRoles& get_roles() const { return roles_; }
  // Resumes at most `max_count` suspended pgs, and returns whether none is left.
  bool resume_pgs(size_t max_count);
  // Destroys the pg, of which this node is no member, and deletes its data.
  void drop_pg(PgId id);

  // Seals the pgs that are outside the layout of the node's map, and splits those that it has
  // split, also in the store. Returns the new pgs, which await Pg::set_members().
  std::vector<PgId> apply_layout();

 private:
  Pg& add_pg(Replica replica);
  void erase_pg(PgId id);
  // Appends the descendants of `id` that the map has to `new_ids`.
  void split_pg(PgId id, bool is_retained, std::vector<PgId>& new_ids);

  PgContext& context_;
  PgRoles roles_;
  // The keys of `pgs_`.
  absl::btree_set<PgId> ids_;
  absl::flat_hash_map<PgId, std::unique_ptr<Pg>> pgs_;
};

}  // namespace reckon
