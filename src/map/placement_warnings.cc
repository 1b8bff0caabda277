#include "map/placement_warnings.h"

#include <algorithm>
#include <map>

#include "map/pg_layout.h"

namespace reckon {
namespace {

// With fewer replicas of a pool for each node, the fullest of many nodes has over twice the mean.
constexpr size_t kMinReplicasPerNode = 8;
// In a smaller cluster, even one pg uses a quarter of the nodes.
constexpr size_t kMinNodeCount = 12;

std::string describe_pools(std::span<const std::string_view> names) {
  return fmt::format("pool \"{}\" {}", names.front(),
                     names.size() == 1 ? "has" : fmt::format("and {} more have", names.size() - 1));
}

}  // namespace

std::vector<std::string> list_placement_warnings(const ClusterMap& map, Eligibility eligibility) {
  const auto count_domains = [&](FailureDomain domain) {
    return domain == FailureDomain::Zone ? map.get_zone_count(eligibility)
                                         : map.get_rack_count(eligibility);
  };
  std::map<std::pair<FailureDomain, uint32_t>, std::vector<std::string_view>> names_by_placement;
  for (const PoolInfo& pool : map.get_pools()) {
    const uint32_t domain_count = count_domains(pool.failure_domain);
    if (pool.failure_domain != FailureDomain::Host && domain_count > 0 &&
        domain_count < pool.replica_count) {
      names_by_placement[{pool.failure_domain, pool.replica_count}].push_back(pool.name);
    }
  }
  std::vector<std::string> warnings;
  warnings.reserve(names_by_placement.size());
  for (const auto& [placement, names] : names_by_placement) {
    const auto [domain, replica_count] = placement;
    const uint32_t domain_count = count_domains(domain);
    warnings.push_back(fmt::format("{} {} replicas in only {} {}{}", describe_pools(names),
                                   replica_count, domain_count, format_failure_domain(domain),
                                   domain_count == 1 ? "" : "s"));
  }
  return warnings;
}

std::optional<std::string> describe_undersized_pools(const ClusterMap& map) {
  const size_t node_count = std::ranges::count_if(
      map.get_straw_table().get_nodes(),
      [&](const StrawNode& node) { return map.is_eligible(node.id, Eligibility::In); });
  if (node_count < kMinNodeCount) return std::nullopt;
  std::vector<std::string_view> names;
  for (const PoolInfo& pool : map.get_pools()) {
    if (pool.quota_bytes == 0 && !pool.is_autoscaled && pool.phase == PoolPhase::Active &&
        get_target_pg_count(pool) * pool.replica_count < kMinReplicasPerNode * node_count) {
      names.push_back(pool.name);
    }
  }
  if (names.empty()) return std::nullopt;
  return fmt::format(
      "{} too few pgs for {} nodes, so data and load are uneven; run `reckon pool set {} "
      "--autoscale on`, or set a quota if the data will stay small",
      describe_pools(names), node_count, names.front());
}

}  // namespace reckon
