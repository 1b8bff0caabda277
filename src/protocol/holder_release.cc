#include "protocol/holder_release.h"

#include "protocol/cluster_status.h"

namespace reckon {

std::string describe_waiting_substitutes(const std::set<NodeId>& node_ids) {
  return fmt::format(
      "a drain or move of data waits for space on {}: a substitute for a node that is down stops "
      "copying at {}% of its disk; start the nodes that are down, drain the substitute, or add "
      "nodes",
      format_node_ids(node_ids), kMaxOptionalCopyPercent);
}

}  // namespace reckon
