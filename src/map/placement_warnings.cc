#include "map/placement_warnings.h"

#include <map>

namespace reckon {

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
    warnings.push_back(fmt::format(
        "pool \"{}\" {} {} replicas in only {} {}{}", names.front(),
        names.size() == 1 ? "has" : fmt::format("and {} more have", names.size() - 1),
        replica_count, domain_count, format_failure_domain(domain), domain_count == 1 ? "" : "s"));
  }
  return warnings;
}

}  // namespace reckon
