#include "monitor/liveness/rack_replacement.h"

#include "monitor/pg_records/pg_health.h"
#include "protocol/holder_release.h"

namespace reckon {

// A new leader has no report of an absent node, so the others' bytes for each unit of weight stand
// for it. Every absent node counts, because each of them is marked out in time.
bool can_replace_rack(const ClusterMap& map, const NodeInfo& absent_node,
                      absl::FunctionRef<const NodeUsage*(NodeId)> find_usage) {
  // A zone pool copies the rack's data within its zone.
  const bool is_within_zone =
      std::ranges::count(map.get_pools(), FailureDomain::Zone, &PoolInfo::failure_domain) > 0;
  double in_weight = 0;
  double present_weight = 0;
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;
  for (const NodeInfo& node : map.get_nodes()) {
    const NodeLiveness liveness = map.get_liveness(node.id);
    if (!liveness.is_in || node.weight == 0) continue;
    if (is_within_zone && node.zone != absent_node.zone) continue;
    in_weight += node.weight;
    const NodeUsage* const usage = liveness.is_up ? find_usage(node.id) : nullptr;
    if (usage == nullptr) continue;
    present_weight += node.weight;
    used_bytes += usage->used_bytes;
    capacity_bytes += usage->capacity_bytes;
  }
  if (present_weight == 0 || !has_enough_hosts(map)) return false;
  const double projected_bytes = static_cast<double>(used_bytes) * in_weight / present_weight;
  return has_spare_space(static_cast<uint64_t>(projected_bytes), capacity_bytes);
}

}  // namespace reckon
