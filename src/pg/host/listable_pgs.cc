#include "pg/host/listable_pgs.h"

#include <algorithm>

#include "common/event_counter.h"

namespace reckon {

ActiveMember* ListablePgs::find_member(PgId id) const {
  Pg* const pg = pgs_.find_pg(id);
  return pg == nullptr ? nullptr : pg->get_membership().get_active_member();
}

bool ListablePgs::watch_pg(PgId id) {
  RECKON_COUNT_EVENT("pg_visited_for_listing");
  ActiveMember* const member = find_member(id);
  if (member == nullptr || !member->is_writable() ||
      context_.store.get_replica(id).claims.get_prefix_end() <
          member->get_context().get_committed()) {
    return false;
  }
  // Commits raise the watermark and the claims together, so only the end of the activation matters.
  member->get_read_barrier().set_end_listener(
      guard_.bind([this, id] { std::erase(pg_indexes_[id.pool], id.index); }));
  return true;
}

std::vector<uint32_t> ListablePgs::select_pgs(const ListRequest& request) {
  if (!context_.services.has_read_lease()) return {};
  const uint64_t drop_count = context_.store.get_drop_count();
  if (std::exchange(drop_count_, drop_count) != drop_count) pg_indexes_.clear();

  std::vector<uint32_t>& listable = pg_indexes_[request.pool];
  std::vector<uint32_t> added;
  std::ranges::set_difference(request.pg_indexes, listable, std::back_inserter(added));
  std::erase_if(added, [&](uint32_t index) { return !watch_pg({request.pool, index}); });
  listable.insert(listable.end(), added.begin(), added.end());
  if (!added.empty()) std::ranges::sort(listable);

  std::vector<uint32_t> selected;
  selected.reserve(request.pg_indexes.size());
  std::ranges::set_intersection(request.pg_indexes, listable, std::back_inserter(selected));
  for (const PgId id : context_.store.list_uncommitted_pgs()) {
    if (id.pool != request.pool) continue;
    const auto position = std::ranges::lower_bound(selected, id.index);
    if (position != selected.end() && *position == id.index &&
        !find_member(id)->get_read_barrier().is_range_open(request.range, request.end_key)) {
      selected.erase(position);
    }
  }
  return selected;
}

}  // namespace reckon
