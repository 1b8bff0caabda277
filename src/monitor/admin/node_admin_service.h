#pragma once

#include "monitor/admin/scan_queue.h"
#include "monitor/liveness/liveness_service.h"
#include "monitor/state/change_executor.h"
#include "protocol/admin_messages.h"

namespace reckon {

// Drains, reweights and retires storage nodes, on the leader.
class NodeAdminService {
 public:
  NodeAdminService(const MonitorContext& context, ChangeExecutor& changes,
                   const LivenessService& liveness);

  Task<Result<Epoch>> handle_request(ChangeNodesRequest request);
  Task<Result<Epoch>> handle_request(SetWeightsRequest request);

 private:
  using NodeStates = std::map<NodeId, NodeLiveness>;

  // These fail with Unsafe unless the action is allowed.
  Result<void> check_node_states(const MapEditor& map, const ChangeNodesRequest& request) const;
  // Returns the processes on whose state the decision depends.
  Task<Result<NodeStates>> check_stored_data(const ChangeNodesRequest& request) const;

  const MonitorContext& context_;
  ChangeExecutor& changes_;
  const LivenessService& liveness_;
  ScanQueue<ChangeNodesRequest, NodeStates> stored_data_scans_;
};

}  // namespace reckon
