#pragma once

// Decides when a pg of a pool in PoolPhase::Fencing can never serve again. Pure.

#include <functional>

#include "protocol/pg_record.h"

namespace reckon {

// Returns whether the process that `map` lists for a node has applied the phase.
using PhasePredicate = std::function<bool(NodeId)>;

struct PgFence {
  // No member can commit a write, or confirm a read without a lease.
  bool is_sealed = false;
  // These may serve reads until their leases expire.
  std::vector<Member> unsealed_members;
};

// `map` has the phase, so no further activation can replace those of `record`.
PgFence assess_pg_fence(const ClusterMap& map, const PgRecord& record,
                        const PhasePredicate& has_applied_phase);

}  // namespace reckon
