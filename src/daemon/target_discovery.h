#pragma once

#include <map>

#include "map/cluster_map.h"
#include "rpc/messenger.h"

namespace reckon {

// Lists the metrics endpoints of all monitors and storage nodes, for Prometheus's HTTP service
// discovery. It sends nothing between listings, and asks each run of a node only once.
class TargetDiscovery {
 public:
  explicit TargetDiscovery(Messenger& messenger) : messenger_(messenger) {}

  // Calls `on_done` with a JSON document, within a second. A process that does not answer keeps its
  // last address, so that Prometheus reports it as down.
  void list_targets(MapPointer map, Callback<std::string> on_done) {
    tasks_.spawn(forward_result(build_document(std::move(map)), std::move(on_done)));
  }

 private:
  struct Target {
    // Empty until the process has answered.
    Address metrics_address;
    // The run of a storage node that has answered.
    std::optional<BootId> boot_id;
  };

  Task<std::string> build_document(MapPointer map);
  Future<> refresh_target(const Destination& server, std::optional<BootId> boot_id);

  Messenger& messenger_;
  std::map<ServerId, Target> targets_;
  TaskScope tasks_;
  LifetimeGuard guard_;
};

}  // namespace reckon
