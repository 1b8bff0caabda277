#pragma once

#include "monitor/state/replicated_state.h"

namespace reckon {

// Describes why the monitors may lose their quorum with one zone. Empty unless the nodes have
// several zones.
std::vector<std::string> list_monitor_zone_warnings(const ClusterMap& map,
                                                    const ClusterRecord& record);

// Describes the zones that are down.
std::vector<std::string> list_down_zone_warnings(const ClusterMap& map);

}  // namespace reckon
