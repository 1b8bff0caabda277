#pragma once

#include "monitor/liveness_service.h"
#include "protocol/admin_messages.h"

namespace reckon {

// Answers the admin requests that change nothing, on the leader. Pg states are computed on demand,
// never per epoch.
class StatusService {
 public:
  StatusService(const MonitorContext& context, const LivenessService& liveness);

  Task<Result<ClusterStatus>> handle_request(GetStatusRequest request);
  Task<Result<MapUpdate>> handle_request(ReadMapRequest request);
  Task<Result<ListNodesRequest::Reply>> handle_request(ListNodesRequest request);
  Task<Result<PgSummary>> handle_request(PreviewStopRequest request);

  // At most MonitorOptions::statistics_interval old. Absent early in a leadership.
  const std::optional<PgSummary>& get_recent_summary() const { return recent_summary_; }

 private:
  Task<void> refresh_summary();
  Task<PgSummary> summarize_pgs(MapPointer map);
  bool is_pg_peering(const ClusterMap& map, PgId pg, const PgRecord& record) const;

  // Returns the nodes that are up in `map` but have not yet reported on their pgs under it.
  std::set<NodeId> find_lagging_nodes(const ClusterMap& map) const;
  // Waits, for at most a lease duration, until no node lags behind the current map.
  Task<void> wait_for_reports();

  std::vector<std::string> list_node_warnings(const ClusterMap& map) const;

  const MonitorContext& context_;
  const LivenessService& liveness_;
  std::optional<PgSummary> recent_summary_;
  TaskScope tasks_;
};

}  // namespace reckon
