#pragma once

#include <optional>
#include <set>

#include "map/map_delta.h"
#include "paxos/state_machine.h"

namespace reckon {

// Returns the value by which a cold start tells the hosts of `map` apart. Below feature level 5, a
// leader may have had a commit witnessed on one host, so each node counts as a host.
uint64_t get_witness_host(const ClusterMap& map, const NodeInfo& node);

// Returns n such that a cold start that recovers `map` hears from one of any n nodes on distinct
// hosts that are up in it. From feature level 4, a pool with one replica beside larger ones lowers
// n only to 2.
uint32_t count_required_reporters(const ClusterMap& map);

// Returns the storage nodes that a cold start consults if it recovers `map`.
paxos::WitnessSet select_witnesses(const ClusterMap& map);

// Returns the witnesses of each map that `deltas`, which follow `map` in the log, lead to.
std::vector<paxos::WitnessSet> select_later_witnesses(MapPointer map, std::vector<MapDelta> deltas);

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
  // As in ClusterRecord.
  uint32_t former_reporter_count = 0;
};

// Returns whether every cold start gets a report from one of `witnesses`, the nodes that have
// persisted a commit's stamp. `map` is the current one. Required reporters suffice on as many hosts
// as count_required_reporters() returns for any of the maps. So do R nodes that are at least half
// of the witnesses of each map.
bool is_commit_witnessed(const ClusterMap& map, const RecoverableMaps& recoverable,
                         const std::set<NodeId>& witnesses);

}  // namespace reckon
