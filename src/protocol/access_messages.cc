#include "protocol/access_messages.h"

#include "protocol/cluster_status.h"

namespace reckon {

std::string format_processes(const ProcessSet& processes) {
  std::vector<std::string> parts;
  if (!processes.nodes.empty()) parts.push_back(format_node_ids(processes.nodes));
  for (const MonitorId id : processes.monitors) parts.push_back(fmt::format("monitor {}", id));
  for (const std::string& name : processes.gateways) parts.push_back("gateway " + name);
  return fmt::to_string(fmt::join(parts, "; "));
}

}  // namespace reckon
