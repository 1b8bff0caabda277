#include "pg/peering/pg_table.h"

#include "common/assertion.h"
#include "common/event_counter.h"
#include "pg/context/layout_check.h"

namespace reckon {

PgTable::PgTable(PgContext& context) : context_(context) {
  context.get_observed_age = [this](PgId id, Sequence sequence) {
    Pg* const pg = find_pg(id);
    return pg != nullptr ? pg->get_membership().get_replica().get_min_age(sequence) : Duration();
  };
}

Pg& PgTable::get_or_create_pg(PgId id) {
  Pg* const pg = find_pg(id);
  return pg != nullptr ? *pg : add_pg(Replica(context_.store, id, &context_.scheduler));
}

Pg& PgTable::add_pg(Replica replica) {
  const PgId id = replica.get_pg();
  RECKON_ASSERT(!ids_.contains(id), "pg {} already exists", id);
  ids_.insert(id);
  return *(pgs_[id] = std::make_unique<Pg>(context_, roles_, std::move(replica)));
}

void PgTable::erase_pg(PgId id) {
  // A suspended pg may still have waiting requests, whose callbacks must run.
  find_pg(id)->resume_work();
  pgs_.erase(id);
  ids_.erase(id);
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

std::vector<PoolId> PgTable::list_pools() const {
  std::vector<PoolId> pools;
  for (auto id = ids_.begin(); id != ids_.end(); id = ids_.upper_bound({id->pool, UINT32_MAX})) {
    if (context_.map->find_pool(id->pool) != nullptr) pools.push_back(id->pool);
  }
  return pools;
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
  erase_pg(id);
  context_.store.drop_pg(id);
}

std::vector<PgId> PgTable::apply_layout() {
  const std::vector<PgId> stored_ids = context_.store.list_pgs();
  std::vector<PgId> new_ids;
  for (const PgId id : list_pgs()) {
    if (!is_outside_layout(*context_.map, id)) continue;
    Pg& pg = *find_pg(id);
    const bool is_retained = pg.get_membership().can_be_retained();
    pg.set_members({}, context_.map->get_epoch());
    // The requests that wait for the pg fail, and their clients get the map.
    pg.resume_work();
    if (!std::ranges::binary_search(stored_ids, id)) {
      erase_pg(id);
    } else if (has_split(*context_.map->find_pool(id.pool), id)) {
      split_pg(id, is_retained, new_ids);
    }
  }
  return new_ids;
}

void PgTable::split_pg(PgId id, bool is_retained, std::vector<PgId>& new_ids) {
  RECKON_COUNT_EVENT("pg_split");
  const PoolInfo& pool = *context_.map->find_pool(id.pool);
  context_.store.split_pg(id, pool.pg_count);
  const Replica parent = find_pg(id)->get_membership().get_replica();
  erase_pg(id);
  for (const PgId child : {id.get_lower_child(), id.get_upper_child()}) {
    Pg& pg = add_pg(Replica(parent, child));
    if (has_split(pool, child)) {
      split_pg(child, is_retained, new_ids);
      continue;
    }
    if (is_retained) pg.get_membership().inherit_retention();
    new_ids.push_back(child);
  }
}

}  // namespace reckon
