#include "protocol/seal_quorum.h"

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

}  // namespace reckon
