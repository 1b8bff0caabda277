#include "map/placement_warnings.h"

#include <map>

namespace reckon {

std::vector<std::string> list_placement_warnings(const ClusterMap& map, Eligibility eligibility) {
  const uint32_t rack_count = map.get_rack_count(eligibility);
  std::map<uint32_t, std::vector<std::string_view>> names_by_replica_count;
  for (const PoolInfo& pool : map.get_pools()) {
    if (pool.failure_domain == FailureDomain::Rack && rack_count > 0 &&
        rack_count < pool.replica_count) {
      names_by_replica_count[pool.replica_count].push_back(pool.name);
    }
  }
  std::vector<std::string> warnings;
  warnings.reserve(names_by_replica_count.size());
  for (const auto& [replica_count, names] : names_by_replica_count) {
    warnings.push_back(
        fmt::format("pool \"{}\" {} {} replicas in only {} {}", names.front(),
                    names.size() == 1 ? "has" : fmt::format("and {} more have", names.size() - 1),
                    replica_count, rack_count, rack_count == 1 ? "rack" : "racks"));
  }
  return warnings;
}

}  // namespace reckon
