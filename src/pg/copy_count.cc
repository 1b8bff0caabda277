#include "pg/copy_count.h"

#include "map/placement.h"

namespace reckon {
namespace {

size_t count_fewest_holders(const PgRecord& record, const RangeSet& ranges,
                            const auto& is_counted) {
  // Element n is the part of `ranges` that has at least n counted holders.
  std::vector<RangeSet> coverage{ranges};
  for (const Holder& holder : record.holders) {
    if (!is_counted(holder)) continue;
    coverage.emplace_back();
    for (size_t count = coverage.size() - 1; count > 0; --count) {
      coverage[count].add(coverage[count - 1].get_intersection(holder.ranges));
    }
  }
  return std::ranges::count(coverage, ranges) - 1;
}

// Returns whether placement may assign data to the store of `holder` once its node is up.
bool is_store_in(const ClusterMap& map, const Holder& holder) {
  return !is_store_lost(map, holder.node_id, holder.store_id) &&
         map.get_liveness(holder.node_id).is_in && map.find_node(holder.node_id)->weight > 0;
}

// The release needs the history on every member. A former substitute has too little data to justify
// that copy, unless its node is being drained.
bool is_awaiting_release(const ClusterMap& map, const PgRecord& record, const Holder& holder) {
  return record.writable.find_member(holder.store_id) == nullptr &&
         is_store_up(map, holder.node_id, holder.store_id) &&
         (holder.ranges.get_prefix_end() > 0 || !is_store_in(map, holder));
}

}  // namespace

size_t count_fewest_live_copies(const ClusterMap& map, const PgRecord& record, StoreId self,
                                const RangeSet& ranges) {
  return count_fewest_holders(record, ranges, [&](const Holder& holder) {
    return holder.store_id != self && is_store_up(map, holder.node_id, holder.store_id);
  });
}

bool needs_substitute_copy(const ClusterMap& map, PgId pg, const PgRecord& record,
                           const RangeSet& missing, bool has_spare_space) {
  const ReplicaSet target_set = compute_target_set(map, pg);
  const std::vector<Member>& members = record.writable.members;
  // Each of the other members has the whole history, or is copying it.
  const size_t substitute_count = std::ranges::count_if(members, [&](const Member& member) {
    return std::ranges::count(target_set, member.node_id) == 0;
  });
  const size_t other_copy_count = count_fewest_holders(record, missing, [&](const Holder& holder) {
    return record.writable.find_member(holder.store_id) == nullptr && is_store_in(map, holder);
  });
  return other_copy_count < substitute_count ||
         std::ranges::any_of(
             record.holders,
             [&](const Holder& holder) {
               return has_spare_space && is_awaiting_release(map, record, holder);
             });
}

}  // namespace reckon
