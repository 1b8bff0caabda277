#include "pg/peering/pg_table.h"

namespace reckon {

PgTable::PgTable(PgContext& context) : context_(context) {
  context.get_observed_age = [this](PgId id, Sequence sequence) {
    Pg* const pg = find_pg(id);
    return pg != nullptr ? pg->get_membership().get_replica().get_min_age(sequence) : Duration();
  };
}

Pg& PgTable::get_or_create_pg(PgId id) {
  std::unique_ptr<Pg>& pg = pgs_[id];
  if (!pg) {
    pg = std::make_unique<Pg>(context_, roles_, id);
    ids_.insert(id);
  }
  return *pg;
}

std::vector<PgId> PgTable::list_pgs(bool (*is_selected)(const Pg&)) const {
  std::vector<PgId> ids;
  for (const PgId id : ids_) {
    if (is_selected == nullptr || is_selected(*find_pg(id))) ids.push_back(id);
  }
  return ids;
}

std::vector<PgId> PgTable::list_pgs_from(PgId first_id, size_t max_count) const {
  std::vector<PgId> ids;
  for (auto id = ids_.lower_bound(first_id); id != ids_.end() && ids.size() < max_count; ++id) {
    ids.push_back(*id);
  }
  return ids;
}

bool PgTable::resume_pgs(size_t max_count) {
  std::deque<PgId>& ids = roles_.suspended_pgs;
  for (size_t count = 0; count < max_count && !ids.empty(); ++count) {
    Pg* const pg = find_pg(ids.front());
    ids.pop_front();
    if (pg != nullptr) pg->resume_work();
  }
  return ids.empty();
}

void PgTable::drop_pg(PgId id) {
  pgs_.erase(id);
  ids_.erase(id);
  context_.store.drop_pg(id);
}

}  // namespace reckon
