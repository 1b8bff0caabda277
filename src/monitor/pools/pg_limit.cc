#include "monitor/pools/pg_limit.h"

#include <cmath>
#include <map>

#include "map/pg_layout.h"

namespace reckon {
namespace {

// The weights of the nodes of one zone, rack or host.
struct DomainWeights {
  double total = 0;
  double maximum = 0;

  void add_node(double weight) {
    total += weight;
    maximum = std::max(maximum, weight);
  }
};

// By zone label, or by rack and host label.
using DomainTable = std::map<std::pair<std::string_view, std::string_view>, DomainWeights>;

// Returns the fraction of the pgs on the busiest node, if each pg takes `replica_count` of
// `domains`. Placement is a weighted draw without replacement, which takes a domain of weight w
// with a probability of about 1 - exp(-w t), for the t at which the probabilities sum to
// `replica_count`.
double estimate_max_share(const DomainTable& domains, uint32_t replica_count) {
  constexpr int kIterationCount = 64;
  double low = 0;
  // Every weight is at least 1, so each probability rounds to 1 at this bound.
  double high = 64;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const double middle = (low + high) / 2;
    double sum = 0;
    for (const auto& [labels, domain] : domains) sum -= std::expm1(-domain.total * middle);
    (sum > replica_count ? high : low) = middle;
  }
  double max_share = domains.empty() ? 1 : 0;
  for (const auto& [labels, domain] : domains) {
    max_share =
        std::max(max_share, -std::expm1(-domain.total * high) * domain.maximum / domain.total);
  }
  return max_share;
}

}  // namespace

uint64_t estimate_pgs_per_node(const ClusterMap& map, std::span<const PoolInfo> pools) {
  DomainTable zones;
  DomainTable racks;
  DomainTable hosts;
  for (const NodeInfo& node : map.get_nodes()) {
    if (node.weight == 0 || !map.is_eligible(node.id, Eligibility::In)) continue;
    zones[{node.zone, {}}].add_node(node.weight);
    racks[{node.rack, {}}].add_node(node.weight);
    hosts[{node.rack, node.host}].add_node(node.weight);
  }
  std::map<std::pair<FailureDomain, uint32_t>, double> pg_counts;
  for (const PoolInfo& pool : pools)
    pg_counts[{pool.failure_domain, get_max_replica_count(pool)}] += get_target_pg_count(pool);

  double total_count = 0;
  for (const auto& [placement, pg_count] : pg_counts) {
    const auto [failure_domain, replica_count] = placement;
    // Placement starts at the pool's domain, and continues while the domains are too few.
    double max_share = 0;
    bool is_used = false;
    for (const auto& [domain, table] :
         {std::pair(FailureDomain::Zone, &zones), std::pair(FailureDomain::Rack, &racks),
          std::pair(FailureDomain::Host, &hosts)}) {
      is_used |= domain == failure_domain;
      if (!is_used) continue;
      max_share = std::max(max_share, estimate_max_share(*table, replica_count));
      if (table->size() >= replica_count) break;
    }
    total_count += pg_count * max_share;
  }
  return std::llround(total_count);
}

Result<void> check_pg_limit(const ClusterMap& map, std::vector<PoolInfo> pools,
                            const PoolInfo& new_pool) {
  std::erase_if(pools, [&](const PoolInfo& pool) { return pool.name == new_pool.name; });
  pools.push_back(new_pool);
  const uint64_t pgs_per_node = estimate_pgs_per_node(map, pools);
  if (pgs_per_node <= kMaxPgsPerNode) return {};
  return make_error(ErrorCode::NoSpace,
                    "with the {} pgs of pool {:?}, a storage node would have {} pgs; the limit is "
                    "{}. Use fewer pgs, delete pools or add nodes",
                    get_target_pg_count(new_pool), new_pool.name, pgs_per_node, kMaxPgsPerNode);
}

}  // namespace reckon
