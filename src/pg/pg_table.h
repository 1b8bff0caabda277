#pragma once

#include "pg/pg.h"

namespace reckon {

// The pgs of one storage node, by id.
class PgTable {
 public:
  explicit PgTable(PgContext& context) : context_(context) {}

  // Returns null if this node neither serves nor holds `id`.
  Pg* find_pg(PgId id) const {
    const auto entry = pgs_.find(id);
    return entry == pgs_.end() ? nullptr : entry->second.get();
  }

  Pg& get_or_create_pg(PgId id);
  // Returns the pgs for which `is_selected` holds, or all of them, sorted.
  std::vector<PgId> list_pgs(bool (*is_selected)(const Pg&) = nullptr) const;
  // Destroys the pg and deletes its data.
  void drop_pg(PgId id);

 private:
  PgContext& context_;
  absl::flat_hash_map<PgId, std::unique_ptr<Pg>> pgs_;
};

}  // namespace reckon
