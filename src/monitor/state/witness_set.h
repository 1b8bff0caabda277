#pragma once

#include <set>

#include "map/cluster_map.h"
#include "paxos/state_machine.h"

namespace reckon {

// Returns the storage nodes that a cold start consults if it recovers `map`.
paxos::WitnessSet select_witnesses(const ClusterMap& map);

// Returns how many nodes of `map` that are not lost must persist a commit's stamp, so that every
// cold start that consults at least `min_witness_count` nodes gets a report from one of them.
size_t count_required_witnesses(const ClusterMap& map, size_t min_witness_count);

// Returns whether every cold start gets a report from one of `witnesses`, the nodes that have
// persisted a commit's stamp. `required_reporters` are up in every map that a cold start can
// recover, so R of them suffice. So do count_required_witnesses() of any nodes.
bool is_commit_witnessed(const ClusterMap& map, size_t min_witness_count,
                         const std::set<NodeId>& required_reporters,
                         const std::set<NodeId>& witnesses);

}  // namespace reckon
