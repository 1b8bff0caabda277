#include "pg/pg_table.h"

namespace reckon {

Pg& PgTable::get_or_create_pg(PgId id) {
  std::unique_ptr<Pg>& pg = pgs_[id];
  if (!pg) pg = std::make_unique<Pg>(context_, id);
  return *pg;
}

std::vector<PgId> PgTable::list_pgs(bool (*is_selected)(const Pg&)) const {
  std::vector<PgId> ids;
  for (const auto& [id, pg] : pgs_) {
    if (is_selected == nullptr || is_selected(*pg)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

void PgTable::drop_pg(PgId id) {
  pgs_.erase(id);
  context_.store.drop_pg(id);
}

}  // namespace reckon
