#include "client/map_queries.h"

#include "client/object_requests.h"

namespace reckon {

Task<Result<ObjectLocation>> locate_object(RequestRouter& router, std::string pool, std::string key,
                                           Duration timeout) {
  RECKON_CO_RETURN_IF_ERROR(validate_key(key));
  MapTracker& map_tracker = router.get_session().map_tracker;
  const RetrySchedule schedule(router.get_context(), timeout);
  RECKON_CO_RETURN_IF_ERROR(co_await map_tracker.refresh_map(schedule.get_start_time(), schedule));
  const Result<PoolInfo> pool_info = co_await map_tracker.wait_for_pool(std::move(pool), schedule);
  RECKON_CO_RETURN_IF_ERROR(pool_info);

  const PgId pg = get_pg(*pool_info, hash_object_name(key));
  ObjectLocation location{map_tracker.get_stamp().epoch.value, pg.pool.value, pg.index};
  for (const NodeId node : map_tracker.get_routing_map()->get_replica_set(pg)) {
    location.node_ids.push_back(node.value);
  }
  co_return location;
}

Task<Result<std::vector<std::string>>> list_pool_names(RequestRouter& router, Duration timeout) {
  MapTracker& map_tracker = router.get_session().map_tracker;
  const RetrySchedule schedule(router.get_context(), timeout);
  RECKON_CO_RETURN_IF_ERROR(co_await map_tracker.confirm_map(schedule));
  std::vector<std::string> names;
  for (const PoolInfo& pool : map_tracker.get_routing_map()->get_map()->get_pools()) {
    names.push_back(pool.name);
  }
  std::ranges::sort(names);
  co_return names;
}

}  // namespace reckon
