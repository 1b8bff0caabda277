#pragma once

// Reconciles the pgs that stores report with a pool that may have split since, or since its map.
// Pure. A store that has the parent of a pg will give both children a copy of its state.

#include <map>

#include "map/pg_layout.h"

namespace reckon {

// Advances `pool` until no ancestor of `pg` is among its pgs. No store can undo a split, so any
// child proves one.
void adopt_split(PoolInfo& pool, PgId pg);

// Returns the reports of `pg` and of its ancestors.
template <typename Report>
std::vector<Report> collect_reports(const std::map<PgId, std::vector<Report>>& reports_by_pg,
                                    PgId pg) {
  std::vector<Report> reports;
  for (;; pg = pg.get_parent()) {
    if (const auto entry = reports_by_pg.find(pg); entry != reports_by_pg.end()) {
      reports.insert(reports.end(), entry->second.begin(), entry->second.end());
    }
    if (pg.get_split_depth() == 0) return reports;
  }
}

}  // namespace reckon
