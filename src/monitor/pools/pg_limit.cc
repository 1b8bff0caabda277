#include "monitor/pools/pg_limit.h"

#include <cmath>
#include <map>

namespace reckon {

uint64_t estimate_pgs_per_node(const ClusterMap& map, std::span<const PoolInfo> pools) {
  struct Weights {
    double total = 0;
    double maximum = 0;

    void add_node(double weight) {
      total += weight;
      maximum = std::max(maximum, weight);
    }
    double get_max_share() const { return total > 0 ? maximum / total : 1; }
  };
  Weights cluster;
  std::map<std::string_view, Weights> racks;
  for (const NodeInfo& node : map.get_nodes()) {
    if (node.weight == 0 || !map.is_eligible(node.id, Eligibility::In)) continue;
    cluster.add_node(node.weight);
    racks[node.rack].add_node(node.weight);
  }
  double max_rack_share = 0;
  for (const auto& [name, rack] : racks) {
    max_rack_share = std::max(max_rack_share, rack.get_max_share());
  }

  double pg_count = 0;
  for (const PoolInfo& pool : pools) {
    const bool uses_every_rack =
        pool.failure_domain == FailureDomain::Rack && racks.size() <= pool.replica_count;
    pg_count += pool.pg_count * std::clamp(pool.replica_count * cluster.get_max_share(),
                                           uses_every_rack ? max_rack_share : 0.0, 1.0);
  }
  return std::llround(pg_count);
}

}  // namespace reckon
