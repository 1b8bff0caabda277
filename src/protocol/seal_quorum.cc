#include "protocol/seal_quorum.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace reckon {

bool is_seal_quorum(const ClusterMap& map, const Activation& activation,
                    std::span<const SealResponse> responses) {
  if (activation.members.empty()) return true;

  bool has_state = false;
  bool is_member_absent = false;
  for (const Member& member : activation.members) {
    const auto response = std::ranges::find_if(responses, [&](const SealResponse& candidate) {
      return candidate.member.store_id == member.store_id;
    });
    if (response == responses.end()) {
      is_member_absent |= !is_store_lost(map, member.node_id, member.store_id);
    } else if (response->has_state) {
      if (response->member.boot_id == member.boot_id) return true;
      has_state = true;
    }
  }
  return has_state && !is_member_absent;
}

bool has_up_seal_quorum(const ClusterMap& map, const Activation& activation) {
  absl::InlinedVector<SealResponse, kMaxReplicaCount> responses;
  for (Member member : activation.members) {
    if (!is_store_up(map, member.node_id, member.store_id)) continue;
    member.boot_id = map.get_liveness(member.node_id).boot_id;
    responses.push_back({.member = member, .has_state = true});
  }
  return is_seal_quorum(map, activation, responses);
}

bool are_all_members_lost(const ClusterMap& map, const Activation& activation) {
  return !activation.members.empty() && activation.id.epoch <= map.get_epoch() &&
         std::ranges::all_of(activation.members, [&](const Member& member) {
           return is_store_lost(map, member.node_id, member.store_id);
         });
}

}  // namespace reckon
