#pragma once

#include "simulation/checks/call_observer.h"
#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// Checks, on every frame:
//   P2  each epoch has one map, and no participant's epoch decreases, even across a restart;
//       a monitor is a participant only while it votes, and must publish no map before;
//   P3  a node answers a client only for a pg that it owns at its own epoch;
//   P6  a client that has the current topology gets a delta, not a full map.
class MapChecker {
 public:
  explicit MapChecker(SimulatedCluster& cluster);

  // Returns the maps from `first_epoch` on that any participant has had, in no particular order.
  std::vector<MapPointer> list_maps_since(Epoch first_epoch) const;
  // Returns whether `key_hash` belongs to `id`, a pg or shard set of any split depth. Its pool may
  // have been deleted.
  bool contains_key_hash(PgId id, uint64_t key_hash) const;

 private:
  struct Participant {
    std::function<MapPointer()> get_map;
    MapPointer last_map;
    Duration last_check_time{};
    // When each earlier epoch was last seen to be current.
    std::map<Epoch, Duration> end_times;
  };

  void check_participant(const SimulatedMachine& machine);
  std::function<MapPointer()> make_map_getter(const SimulatedMachine& machine);
  void check_map_update(const SimulatedNode& node, Epoch request_epoch, const MapUpdate& update);
  void check_read(const ObservedCall<ReadRequest>& call);
  void check_mutation(const ObservedCall<MutateRequest>& call);

  SimulatedCluster& cluster_;
  absl::flat_hash_map<Epoch, MapPointer> maps_;
  // As each pool was first seen.
  std::map<PoolId, PoolInfo> pools_;
  absl::flat_hash_map<const SimulatedMachine*, Participant> participants_;
};

}  // namespace reckon::simulation
