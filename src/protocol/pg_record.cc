#include "protocol/pg_record.h"

#include <algorithm>

namespace reckon {

const Member* Activation::find_member(StoreId store_id) const {
  const auto member = std::ranges::find(members, store_id, &Member::store_id);
  return member == members.end() ? nullptr : &*member;
}

RangeSet truncate_holder_ranges(RangeSet ranges) {
  std::vector<SequenceRange>& list = ranges.ranges;
  if (list.size() > kMaxHolderRangeCount) {
    list.erase(list.begin() + 1, list.end() - (kMaxHolderRangeCount - 1));
  }
  return ranges;
}

const Holder* PgRecord::find_holder(StoreId store_id) const {
  const auto holder = std::ranges::find(holders, store_id, &Holder::store_id);
  return holder == holders.end() ? nullptr : &*holder;
}

std::vector<Member> get_members(const ClusterMap& map, std::span<const NodeId> replica_set) {
  std::vector<Member> members;
  members.reserve(replica_set.size());
  for (const NodeId node_id : replica_set) {
    members.push_back(
        {node_id, map.find_node(node_id)->store_id, map.get_liveness(node_id).boot_id});
  }
  return members;
}

bool is_store_lost(const ClusterMap& map, NodeId node_id, StoreId store_id) {
  const NodeInfo* const node = map.find_node(node_id);
  return node == nullptr || node->store_id != store_id || map.get_liveness(node_id).is_lost;
}

bool is_store_up(const ClusterMap& map, NodeId node_id, StoreId store_id) {
  return map.get_liveness(node_id).is_up && !is_store_lost(map, node_id, store_id);
}

bool is_store_down(const ClusterMap& map, NodeId node_id, StoreId store_id) {
  return !map.get_liveness(node_id).is_up && !is_store_lost(map, node_id, store_id);
}

}  // namespace reckon
