#include "pg/holders/copy_count.h"

#include "map/placement.h"
#include "protocol/holder_release.h"

namespace reckon {

size_t count_fewest_live_copies(const ClusterMap& map, const PgRecord& record, StoreId self,
                                const RangeSet& ranges) {
  return count_copies(record, ranges, [&](const Holder& holder) {
    return holder.store_id != self && is_store_up(map, holder.node_id, holder.store_id);
  });
}

bool has_recorded_history(const PgRecord& record, const Member& member) {
  const Holder* const holder = record.find_holder(member.store_id);
  return record.writable.find_member(member.store_id) != nullptr && holder != nullptr &&
         holder->ranges.get_prefix_end() >= record.writable.start_after;
}

bool should_copy_history(const ClusterMap& map, PgId pg, const PgRecord& record,
                         const Member& member, const RangeSet& missing, bool has_spare_space) {
  const ReplicaSet target_set = compute_target_set(map, pg);
  if (std::ranges::count(target_set, member.node_id) > 0 ||
      count_fewest_live_copies(map, record, member.store_id, missing) <= 1) {
    return true;
  }
  const std::vector<Member>& members = record.writable.members;
  // Each of the other members has the whole history, or is copying it.
  const size_t substitute_count = std::ranges::count_if(members, [&](const Member& other) {
    return std::ranges::count(target_set, other.node_id) == 0;
  });
  const size_t other_copy_count = count_copies(record, missing, [&](const Holder& holder) {
    return record.writable.find_member(holder.store_id) == nullptr && is_store_in(map, holder);
  });
  return other_copy_count < substitute_count ||
         (has_spare_space && has_holder_awaiting_release(map, record));
}

}  // namespace reckon
