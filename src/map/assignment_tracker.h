#pragma once

#include "map/placement.h"

namespace reckon {

struct PgAssignment {
  PgId pg;
  // Empty if the pool was deleted.
  ReplicaSet replica_set;
};

// Follows the pgs of one storage node across epochs without recomputing every pg.
class AssignmentTracker {
 public:
  explicit AssignmentTracker(NodeId node_id);

  // Moves to `map`, which may skip epochs. Returns, sorted by pg, each pg whose replica set
  // contained or now contains the node and has changed, in its nodes, their order or a boot id.
  std::vector<PgAssignment> advance_map(const MapPointer& map);
};

}  // namespace reckon
