#include "protocol/damage_report.h"

namespace reckon {
namespace {

std::string describe_object(const ClusterMap& map, const DamagedObject& object) {
  const PoolInfo* const pool = map.find_pool(object.pg.pool);
  if (pool == nullptr || object.name.empty()) return fmt::format("an object in pg {}", object.pg);
  return fmt::format("{:?}", pool->name + '/' + object.name);
}

std::string describe_examples(const ClusterMap& map, const std::set<DamagedObject>& objects) {
  std::vector<std::string> names;
  for (const DamagedObject& object : objects) {
    names.push_back(describe_object(map, object));
    if (names.size() == DamageReport::kMaxExampleCount) break;
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

void DamageReport::merge_report(const DamageReport& other) {
  irreparable_objects.insert(other.irreparable_objects.begin(), other.irreparable_objects.end());
  differing_pgs.insert(other.differing_pgs.begin(), other.differing_pgs.end());
  disputed_objects.insert(other.disputed_objects.begin(), other.disputed_objects.end());
  unknown_pools.insert(other.unknown_pools.begin(), other.unknown_pools.end());
}

std::optional<std::string> describe_irreparable_objects(const ClusterMap& map,
                                                        const DamageReport& report) {
  if (report.irreparable_objects.empty()) return std::nullopt;
  return fmt::format(
      "every copy is corrupt of {}; overwrite or delete each object that `reckon scrub status` "
      "lists as irreparable",
      describe_examples(map, report.irreparable_objects));
}

std::optional<std::string> describe_disputed_objects(const ClusterMap& map,
                                                     const DamageReport& report) {
  if (report.disputed_objects.empty()) return std::nullopt;
  return fmt::format(
      "the replicas disagreed on the deletion of {}; delete, overwrite or `reckon scrub restore` "
      "each object that `reckon scrub status` lists as disputed",
      describe_examples(map, report.disputed_objects));
}

std::optional<std::string> describe_differing_pgs(const DamageReport& report) {
  if (report.differing_pgs.empty()) return std::nullopt;
  return fmt::format("the replicas of pg {}{} differ and are being repaired",
                     *report.differing_pgs.begin(),
                     report.differing_pgs.size() > 1 ? " and others" : "");
}

std::optional<std::string> describe_unknown_pools(const ClusterMap& map,
                                                  const DamageReport& report) {
  if (report.unknown_pools.empty()) return std::nullopt;
  const bool has_lost_splits = std::ranges::any_of(
      report.unknown_pools, [&](PoolId id) { return map.find_pool(id) != nullptr; });
  return fmt::format(
      "storage nodes keep data of pool ids [{}], whose {} the monitors have lost; run "
      "`reckon monitor recover` to restore each pool",
      fmt::join(report.unknown_pools, ", "), has_lost_splits ? "pg splits" : "creation");
}

}  // namespace reckon
