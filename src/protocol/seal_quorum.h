#pragma once

#include "protocol/pg_record.h"

namespace reckon {

// A store that has sealed an activation.
struct SealResponse {
  Member member;
  // Whether the store has installed that activation and knows of no loss from its log.
  bool has_state = false;
};

// Returns whether the longest log among `responses` is sure to contain every entry that the
// writable `activation` committed. It is if one member has run continuously since the activation.
// A restarted member may have an old disk, so otherwise every member that is not lost must respond,
// even one that is out. See journal/seal-quorum-out-members.md.
bool is_seal_quorum(const ClusterMap& map, const Activation& activation,
                    std::span<const SealResponse> responses);

// Returns whether the members that `map` shows as up are a seal quorum, if all have their state.
bool has_up_seal_quorum(const ClusterMap& map, const Activation& activation);

// Returns whether `map` shows the store of every member as lost, so that no seal quorum exists
// until an operator restores one. False if `map` precedes `activation`.
bool are_all_members_lost(const ClusterMap& map, const Activation& activation);

}  // namespace reckon
