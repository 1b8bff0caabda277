#pragma once

// A former member is released once every member has the history. A substitute copies it for that
// purpose only while it has spare space.

#include <algorithm>
#include <set>

#include "protocol/pg_record.h"

namespace reckon {

inline constexpr uint64_t kMaxOptionalCopyPercent = 80;

// Returns the warning about the substitutes `node_ids`, which are above that limit.
std::string describe_waiting_substitutes(const std::set<NodeId>& node_ids);

inline bool has_spare_space(uint64_t used_bytes, uint64_t capacity_bytes) {
  return used_bytes < capacity_bytes / 100 * kMaxOptionalCopyPercent;
}

// Returns whether placement may assign data to the store of `holder` once its node is up.
inline bool is_store_in(const ClusterMap& map, const Holder& holder) {
  return !is_store_lost(map, holder.node_id, holder.store_id) &&
         map.get_liveness(holder.node_id).is_in && map.find_node(holder.node_id)->weight > 0;
}

// A former substitute has too little data to justify the copy, unless its node is being drained. A
// slow node is expected to return, like one that is down.
inline bool has_holder_awaiting_release(const ClusterMap& map, const PgRecord& record) {
  return std::ranges::any_of(record.holders, [&](const Holder& holder) {
    return record.writable.find_member(holder.store_id) == nullptr &&
           is_store_up(map, holder.node_id, holder.store_id) &&
           (!is_store_in(map, holder) ||
            (holder.ranges.get_prefix_end() > 0 && !map.get_liveness(holder.node_id).is_slow));
  });
}

}  // namespace reckon
