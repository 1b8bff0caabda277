#include "protocol/seal_quorum.h"

#include <algorithm>

namespace reckon {

bool is_seal_quorum(const ClusterMap& map, const Activation& activation,
                    std::span<const SealResponse> responses) {
  if (activation.members.empty()) return true;

  size_t state_count = 0;
  bool is_out_member_absent = false;
  for (const Member& member : activation.members) {
    const auto response = std::ranges::find_if(responses, [&](const SealResponse& candidate) {
      return candidate.member.store_id == member.store_id;
    });
    if (response == responses.end()) {
      if (is_store_lost(map, member.node_id, member.store_id)) continue;
      const NodeLiveness liveness = map.get_liveness(member.node_id);
      if (liveness.is_in || liveness.is_up) return false;
      is_out_member_absent = true;
    } else if (response->has_state) {
      if (response->member.boot_id == member.boot_id) return true;
      ++state_count;
    }
  }
  return state_count > (is_out_member_absent ? activation.members.size() / 2 : 0);
}

}  // namespace reckon
