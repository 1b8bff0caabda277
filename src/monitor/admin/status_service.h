#pragma once

#include "monitor/admin/restarted_holders.h"
#include "monitor/admin/scan_queue.h"
#include "monitor/liveness/liveness_service.h"
#include "monitor/pg_records/pg_health.h"
#include "monitor/pools/autoscaler.h"
#include "monitor/pools/pool_deleter.h"
#include "monitor/pools/pool_splitter.h"
#include "monitor/pools/quota_enforcer.h"
#include "monitor/state/commit_checker.h"
#include "monitor/state/return_confirmer.h"
#include "protocol/admin_messages.h"

namespace reckon {

// Answers the admin requests that change nothing, on the leader. Pg states are computed on demand,
// never per epoch.
class StatusService {
 public:
  StatusService(const MonitorContext& context, const LivenessService& liveness,
                const ReturnConfirmer& returns, const CommitChecker& commits,
                const PoolDeleter& pool_deleter, const QuotaEnforcer& quotas,
                const PoolSplitter& splitter, const Autoscaler& autoscaler);

  Task<Result<ClusterStatus>> handle_request(GetStatusRequest request);
  Task<Result<MapUpdate>> handle_request(ReadMapRequest request);
  Task<Result<ListNodesRequest::Reply>> handle_request(ListNodesRequest request);
  Task<Result<PgSummary>> handle_request(PreviewStopRequest request);

  // At most MonitorOptions::statistics_interval old. Absent early in a leadership.
  const std::optional<ClusterStatus>& get_recent_status() const { return recent_status_; }

 private:
  Task<Result<ClusterStatus>> build_status(MonotonicTime arrival_time);
  // Sets every field but `map`.
  Task<ClusterStatus> assess_cluster(MapPointer map, ScanPriority priority);
  Task<Result<ListNodesRequest::Reply>> list_nodes(MonotonicTime arrival_time);
  Task<Result<PgSummary>> preview_stop(const PreviewStopRequest& request);

  Task<void> refresh_summary();
  // Adds to `waiting_substitutes` those whose lack of space delays the release of a holder, and to
  // `uncompared_nodes` those of RestartedHolders::list_uncompared_nodes().
  Task<PgSummary> summarize_pgs(MapPointer map, ScanPriority priority,
                                std::set<NodeId>& waiting_substitutes,
                                std::set<NodeId>& uncompared_nodes);
  // Returns what the latest heartbeats of the pg's current replica set say about it.
  PgObservation observe_pg(const ClusterMap& map, PgId pg, const PgRecord& record) const;
  bool is_pg_peering(PgId pg, const PgRecord& record, const std::vector<Member>& members) const;

  // Returns the nodes that are up in `map` but have not yet reported on their pgs under it.
  std::set<NodeId> find_lagging_nodes(const ClusterMap& map) const;
  // Waits until no node lags behind the current map, or a lease duration after `start_time`.
  Task<void> wait_for_reports(MonotonicTime start_time);

  std::vector<std::string> list_node_warnings(const ClusterMap& map) const;

  const MonitorContext& context_;
  const LivenessService& liveness_;
  const ReturnConfirmer& returns_;
  const CommitChecker& commits_;
  const PoolDeleter& pool_deleter_;
  const QuotaEnforcer& quotas_;
  const PoolSplitter& splitter_;
  const Autoscaler& autoscaler_;
  RestartedHolders restarted_holders_{context_, liveness_.get_detector()};
  std::optional<ClusterStatus> recent_status_;
  ScanQueue<GetStatusRequest> status_scans_;
  ScanQueue<ListNodesRequest> node_list_scans_;
  ScanQueue<PreviewStopRequest> preview_scans_;
  TaskScope tasks_;
};

}  // namespace reckon
