#include "protocol/damage_report.h"

namespace reckon {
namespace {

std::string describe_object(const ClusterMap& map, const DamagedObject& object) {
  const PoolInfo* const pool = map.find_pool(object.pg.pool);
  if (pool == nullptr || object.name.empty()) return fmt::format("an object in pg {}", object.pg);
  return fmt::format("{:?}", pool->name + '/' + object.name);
}

}  // namespace

void DamageReport::merge_report(const DamageReport& other) {
  irreparable_objects.insert(other.irreparable_objects.begin(), other.irreparable_objects.end());
  differing_pgs.insert(other.differing_pgs.begin(), other.differing_pgs.end());
}

std::optional<std::string> describe_irreparable_objects(const ClusterMap& map,
                                                        const DamageReport& report) {
  if (report.irreparable_objects.empty()) return std::nullopt;
  std::vector<std::string> names;
  for (const DamagedObject& object : report.irreparable_objects) {
    names.push_back(describe_object(map, object));
    if (names.size() == DamageReport::kMaxExampleCount) break;
  }
  return fmt::format(
      "every copy is corrupt of {}; overwrite or delete each object that `reckon scrub status` "
      "lists as irreparable",
      fmt::join(names, ", "));
}

std::optional<std::string> describe_differing_pgs(const DamageReport& report) {
  if (report.differing_pgs.empty()) return std::nullopt;
  return fmt::format("the replicas of pg {}{} differ and are being repaired",
                     *report.differing_pgs.begin(),
                     report.differing_pgs.size() > 1 ? " and others" : "");
}

}  // namespace reckon
