#pragma once

#include <optional>
#include <set>

#include "map/map_delta.h"
#include "paxos/state_machine.h"

namespace reckon {

// Returns the storage nodes that a cold start consults if it recovers `map`.
paxos::WitnessSet select_witnesses(const ClusterMap& map);

// Returns the nodes that `delta` adds to select_witnesses(`map`), or removes from it.
std::set<NodeId> list_changed_witnesses(const ClusterMap& map, const MapDelta& delta);

// Returns how many nodes of `map` that are not lost must persist a commit's stamp, so that every
// cold start that consults at least `min_witness_count` nodes gets a report from one of them.
size_t count_required_witnesses(const ClusterMap& map, size_t min_witness_count);

// What is known about all the maps that a cold start could recover.
struct RecoverableMaps {
  // These two are as in ClusterRecord.
  size_t min_witness_count = 0;
  std::optional<std::set<NodeId>> changed_witnesses;
  // Nodes that are up in each of the maps.
  std::set<NodeId> required_reporters;
};

// Returns whether every cold start gets a report from one of `witnesses`, the nodes that have
// persisted a commit's stamp. `map` is the current one. R required reporters suffice, because at
// most R - 1 may be absent. So do R nodes that are at least half of the witnesses of each map.
bool is_commit_witnessed(const ClusterMap& map, const RecoverableMaps& recoverable,
                         const std::set<NodeId>& witnesses);

}  // namespace reckon
