#pragma once

#include "map/cluster_map.h"
#include "paxos/state_machine.h"

namespace reckon {

// Returns the storage nodes that a cold start consults if it recovers `map`.
paxos::WitnessSet select_witnesses(const ClusterMap& map);

// Returns how many nodes of `map` that are not lost must persist a commit's stamp, so that every
// cold start that consults at least `min_witness_count` nodes gets a report from one of them.
size_t count_required_witnesses(const ClusterMap& map, size_t min_witness_count);

}  // namespace reckon
