#pragma once

#include "monitor/liveness/join_queue.h"
#include "monitor/liveness/liveness_service.h"

namespace reckon {

// Handles the start of daemons and the graceful stop of storage nodes, on the leader.
class RegistrationService {
 public:
  RegistrationService(const MonitorContext& context, EditQueue& edits, LeaseTable& leases,
                      LivenessService& liveness)
      : context_(context),
        edits_(edits),
        leases_(leases),
        liveness_(liveness),
        joins_(context, liveness) {}

  Task<Result<RegisterNodeRequest::Reply>> handle_request(RegisterNodeRequest request);
  Task<Result<Epoch>> handle_request(StopNodeRequest request);
  Task<Result<Epoch>> handle_request(RegisterMonitorRequest request);

 private:
  // Fails if the node's registered process is running. Otherwise waits for its lease to expire.
  Task<Result<void>> wait_for_previous_process(NodeId id);
  Result<void> register_process(StateDraft& draft, const RegisterNodeRequest& request);
  RegisterNodeRequest::Reply make_reply(const RegisterNodeRequest& request) const;

  const MonitorContext& context_;
  EditQueue& edits_;
  LeaseTable& leases_;
  LivenessService& liveness_;
  JoinQueue joins_;
  // The rack of each host's last registration under this leader, and when its reply is due.
  std::map<std::string, std::pair<std::string, MonotonicTime>> registered_racks_;
};

// Fails with InvalidArgument unless `cluster_id` is 0 or that of `map`.
Result<void> check_cluster_id(const ClusterMap& map, NodeId node_id, ClusterId cluster_id);

// Has no effect if `zone` is empty, or below feature level 5.
Result<void> record_monitor_zone(StateDraft& draft, const Address& address,
                                 const std::string& zone);

}  // namespace reckon
