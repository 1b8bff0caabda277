#include "client/routing_map.h"

#include <algorithm>

#include "map/map_update.h"

namespace reckon {
namespace {

bool have_same_target_sets(const ClusterMap& left, const ClusterMap& right) {
  return (left.get_shared_settings() == right.get_shared_settings() ||
          std::ranges::equal(left.get_pools(), right.get_pools())) &&
         std::ranges::equal(left.get_nodes(), right.get_nodes()) &&
         std::ranges::all_of(left.get_nodes(), [&](const NodeInfo& node) {
           return left.get_liveness(node.id).is_in == right.get_liveness(node.id).is_in;
         });
}

}  // namespace

RoutingMap::RoutingMap(MapPointer map, const RoutingMap* other)
    : map_(std::move(map)),
      target_sets_(other != nullptr && have_same_target_sets(*map_, *other->map_)
                       ? other->target_sets_
                       : std::make_shared<TargetSetCache>()) {}

ReplicaSet RoutingMap::get_replica_set(PgId pg) const {
  const ReplicaSet target_set = get_target_set(pg);
  return are_all_eligible(target_set) ? target_set : compute_replica_set(*map_, pg);
}

ReplicaSet RoutingMap::get_read_order(PgId pg, uint64_t selector) const {
  ReplicaSet target_set = get_target_set(pg);
  if (target_set.empty()) return target_set;
  std::ranges::rotate(target_set, target_set.begin() + selector % target_set.size());
  if (are_all_eligible(target_set)) return target_set;
  ReplicaSet members = compute_replica_set(*map_, pg);
  std::ranges::sort(members, {}, [&](NodeId node) { return std::ranges::find(target_set, node); });
  return members;
}

uint64_t RoutingMap::prefer_zone(PgId pg, uint64_t selector, std::string_view zone) const {
  if (zone.empty()) return selector;
  const ReplicaSet target_set = get_target_set(pg);
  for (size_t offset = 0; offset < target_set.size(); ++offset) {
    const size_t index = (selector % target_set.size() + offset) % target_set.size();
    if (map_->find_node(target_set[index])->zone == zone &&
        map_->is_eligible(target_set[index], Eligibility::UpAndIn)) {
      return index;
    }
  }
  return selector;
}

bool RoutingMap::is_substitute(PgId pg, NodeId member) const {
  return std::ranges::count(get_target_set(pg), member) == 0;
}

const ListPlan& RoutingMap::get_list_plan(const PoolInfo& pool, const std::string& zone,
                                          uint64_t seed) const {
  const auto [position, is_new] = list_plans_.try_emplace({pool.id, zone});
  if (is_new) position->second = plan_listing(*this, pool, zone, seed);
  return position->second;
}

ReplicaSet RoutingMap::get_target_set(PgId pg) const {
  const PoolInfo* const pool = map_->find_pool(pg.pool);
  const std::optional<uint32_t> ordinal = pool ? find_pg_ordinal(*pool, pg) : std::nullopt;
  if (!ordinal) return {};
  CachedSet& cached =
      target_sets_->try_emplace(pg.pool, get_pg_count(*pool)).first->second[*ordinal];
  if (cached.node_count == 0) {
    for (const NodeId node : compute_target_set(*map_, pg)) {
      cached.node_ids[cached.node_count++] = node.value;
    }
  }
  ReplicaSet nodes;
  for (const uint16_t id : std::span(cached.node_ids).first(cached.node_count)) {
    nodes.push_back({id});
  }
  return nodes;
}

bool RoutingMap::are_all_eligible(const ReplicaSet& nodes) const {
  return std::ranges::all_of(
      nodes, [&](NodeId node) { return map_->is_eligible(node, Eligibility::UpAndIn); });
}

Result<RoutingMapPointer> RoutingMapCache::apply_update(const RoutingMap* base,
                                                        const MapUpdate& update, MapStamp stamp) {
  if (const auto cached = maps_.find(stamp.epoch); cached != maps_.end()) {
    RECKON_RETURN_IF_ERROR(check_stamps_agree(cached->second->get_map()->get_stamp(), stamp));
    return cached->second;
  }
  const Result<MapPointer> map = apply_map_update(base ? base->get_map() : nullptr, update);
  RECKON_RETURN_IF_ERROR(map);
  if (!*map || (*map)->get_stamp() != stamp) {
    return make_error(ErrorCode::ProtocolError, "a map update does not lead to its epoch {}",
                      stamp.epoch);
  }
  const RoutingMap* const newest = maps_.empty() ? nullptr : maps_.rbegin()->second.get();
  auto routing_map = std::make_shared<const RoutingMap>(*map, newest);
  maps_.emplace(stamp.epoch, routing_map);
  if (maps_.size() > kMaxMapCount) maps_.erase(maps_.begin());
  return routing_map;
}

}  // namespace reckon
