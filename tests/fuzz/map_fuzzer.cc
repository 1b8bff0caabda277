// A map update either fails without effect, or gives a map that can be placed and passed on.

#include "fuzz/fuzz_target.h"
#include "map/assignment_tracker.h"
#include "map/map_history.h"
#include "map/synthetic_map.h"

namespace reckon {
namespace {

constexpr uint32_t kMaxTrackedPgCount = 256;

// Random bytes rarely have the right envelope and cluster id, so some inputs are given both.
MapUpdate consume_update(FuzzedDataProvider& input, ClusterId cluster_id) {
  const bool is_raw = input.ConsumeBool();
  const Bytes bytes = Bytes::copy_from(input.ConsumeRemainingBytesAsString());
  Result<MapUpdateContent> content = decode<MapUpdateContent>(bytes);
  if (is_raw || !content) return {bytes};
  for (MapDelta& delta : content->deltas) delta.cluster_id = cluster_id;
  return encode_map_update(*content);
}

void check_placement(const MapPointer& base, const MapPointer& map) {
  uint64_t pg_count = 0;
  for (const PoolInfo& pool : map->get_pools()) {
    pg_count += pool.pg_count;
    for (const NodeId node_id : compute_replica_set(*map, get_pg(pool, UINT64_MAX))) {
      RECKON_ASSERT(map->find_node(node_id) != nullptr && map->get_liveness(node_id).is_up);
    }
  }
  if (pg_count > kMaxTrackedPgCount) return;
  AssignmentTracker tracker(NodeId{0});
  tracker.advance_map(base);
  tracker.advance_map(map);
}

void check_forwarded_updates(const MapPointer& base, const MapHistory& history) {
  for (const MapUpdate& update :
       {history.make_client_update(base->get_epoch()), history.make_snapshot()}) {
    const Result<MapPointer> map = apply_map_update(base, update);
    RECKON_ASSERT(!map || (*map)->get_stamp() == history.get_stamp());
  }
  RECKON_ASSERT(apply_map_update(nullptr, history.make_snapshot()));
}

}  // namespace

void check_input(FuzzedDataProvider& input) {
  static const MapPointer base =
      *make_synthetic_map({.node_count = 6, .rack_count = 3, .pg_count = 4});
  static const MapUpdate full_map = encode_full_map(*base);
  MapHistory history;
  RECKON_ASSERT(history.apply_update(full_map));

  const auto maps = history.apply_update(consume_update(input, base->get_cluster_id()));
  if (!maps || maps->empty()) {
    RECKON_ASSERT(history.get_stamp() == base->get_stamp());
    return;
  }
  RECKON_ASSERT(history.get_stamp().epoch > base->get_epoch());
  check_placement(base, history.get_map());
  check_forwarded_updates(base, history);
}

}  // namespace reckon
