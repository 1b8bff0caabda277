#include "monitor/admin/zone_warnings.h"

namespace reckon {

std::vector<std::string> list_monitor_zone_warnings(const ClusterMap& map,
                                                    const ClusterRecord& record) {
  if (map.get_zone_count(Eligibility::In) < 2) return {};
  std::map<std::string_view, std::vector<MonitorId>> ids_by_zone;
  for (const MonitorInfo& monitor : map.get_monitors()) {
    const auto zone = record.monitor_zones.find(monitor.address);
    ids_by_zone[zone == record.monitor_zones.end() ? std::string_view() : zone->second].push_back(
        monitor.id);
  }
  const size_t monitor_count = map.get_monitors().size();
  std::vector<std::string> warnings;
  for (const auto& [zone, ids] : ids_by_zone) {
    if (zone.empty()) {
      warnings.push_back(fmt::format(
          "the zone of monitor {} is unknown, so the quorum may not survive the loss of a zone; "
          "restart with --zone",
          fmt::join(ids, ", ")));
    } else if (2 * ids.size() >= monitor_count) {
      warnings.push_back(fmt::format(
          "zone {:?} has {} of the {} monitors, so the others are no majority without it; spread "
          "the monitors over three zones",
          zone, ids.size(), monitor_count));
    }
  }
  return warnings;
}

std::vector<std::string> list_down_zone_warnings(const ClusterMap& map) {
  std::vector<std::string> warnings;
  for (const std::string& zone : map.get_straw_table().get_zone_names()) {
    if (!map.is_zone_down(zone)) continue;
    warnings.push_back(fmt::format(
        "zone {0:?} is down, and its nodes are not marked out; if it will not return, run `reckon "
        "node lost --zone {0:?}`",
        zone));
  }
  return warnings;
}

}  // namespace reckon
