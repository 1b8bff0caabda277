#include "store/index/split_table.h"

#include <algorithm>
#include <bit>

#include "common/assertion.h"
#include "protocol/stored_key.h"

namespace reckon {
namespace {

bool is_in_upper_child(PgId parent, uint32_t pool_pg_count, uint64_t key_hash) {
  const uint32_t prefix_bit_count = std::countr_zero(pool_pg_count) + parent.get_split_depth();
  return key_hash << prefix_bit_count >> 63 != 0;
}

}  // namespace

void SplitTable::record_split(PgId parent, uint32_t pool_pg_count,
                              std::optional<SourceId> new_source) {
  SplitPool& pool = pools[parent.pool];
  RECKON_ASSERT(pool.pg_count == 0 || pool.pg_count == pool_pg_count,
                "pg={} pool_pg_count={} recorded_pg_count={}", parent, pool_pg_count,
                pool.pg_count);
  pool = {pool_pg_count, std::max(pool.max_split_depth, parent.get_split_depth() + 1)};
  const std::span<const SourceId> inherited = get_sources(parent);
  std::vector<SourceId> sources(inherited.begin(), inherited.end());
  if (new_source) sources.push_back(*new_source);
  if (sources.empty()) return;
  sources_by_pg.erase(parent);
  sources_by_pg[parent.get_lower_child()] = sources;
  sources_by_pg[parent.get_upper_child()] = std::move(sources);
}

std::vector<PgId> SplitTable::remove_source(SourceId source) {
  std::vector<PgId> migrated_pgs;
  for (auto& [pg, sources] : sources_by_pg) {
    std::erase(sources, source);
    if (sources.empty()) migrated_pgs.push_back(pg);
  }
  for (const PgId pg : migrated_pgs) sources_by_pg.erase(pg);
  return migrated_pgs;
}

std::span<const SourceId> SplitTable::get_sources(PgId pg) const {
  const auto position = sources_by_pg.find(pg);
  if (position == sources_by_pg.end()) return {};
  return position->second;
}

bool SplitTable::has_key(PgId pg, std::string_view key) const {
  const auto pool = pg.get_split_depth() == 0 ? pools.end() : pools.find(pg.pool);
  if (pool == pools.end()) return true;
  const uint64_t key_hash = get_key_hash(key);
  for (; pg.get_split_depth() > 0; pg = pg.get_parent()) {
    const bool is_upper_child = pg == pg.get_parent().get_upper_child();
    if (is_in_upper_child(pg.get_parent(), pool->second.pg_count, key_hash) != is_upper_child) {
      return false;
    }
  }
  return true;
}

bool SplitTable::has_splits(PoolId pool) const {
  const auto position = pools.find(pool);
  return position != pools.end() && position->second.max_split_depth > 0;
}

SplitTable::Lineage SplitTable::list_lineage(PgId pg, uint64_t key_hash) const {
  Lineage lineage = {pg};
  const auto pool = pools.find(pg.pool);
  while (pool != pools.end() && pg.get_split_depth() < pool->second.max_split_depth) {
    pg = is_in_upper_child(pg, pool->second.pg_count, key_hash) ? pg.get_upper_child()
                                                                : pg.get_lower_child();
    lineage.push_back(pg);
  }
  return lineage;
}

std::optional<PgId> SplitTable::find_heir(SourceId source, uint64_t key_hash) const {
  for (const PgId pg : list_lineage(source.pg, key_hash)) {
    if (std::ranges::count(get_sources(pg), source) > 0) return pg;
  }
  return std::nullopt;
}

}  // namespace reckon
