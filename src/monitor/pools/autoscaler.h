#pragma once

#include <absl/container/flat_hash_map.h>

#include "monitor/liveness/liveness_service.h"
#include "monitor/pools/autoscale_policy.h"
#include "monitor/pools/pool_splitter.h"
#include "monitor/state/change_executor.h"

namespace reckon {

// Raises the target pg count of autoscaled pools from the activity that the nodes report, on the
// leader.
class Autoscaler {
 public:
  Autoscaler(const MonitorContext& context, ChangeExecutor& changes,
             const LivenessService& liveness, PoolSplitter& splitter);

  Task<Result<ReportPoolActivityRequest::Reply>> handle_request(ReportPoolActivityRequest request);

  // For `reckon status`.
  std::vector<std::string> list_warnings() const;

 private:
  struct NodeActivity {
    MonotonicTime report_time;
    std::map<PoolId, PoolActivity> pools;
  };

  Task<void> scale_pools();
  Task<Result<Epoch>> raise_pg_count(PoolId id, uint32_t pg_count);
  void replace_report(NodeActivity& node, std::map<PoolId, PoolActivity> pools);
  void expire_reports();
  ClusterActivity measure_cluster(const ClusterMap& map) const;

  const MonitorContext& context_;
  ChangeExecutor& changes_;
  const LivenessService& liveness_;
  PoolSplitter& splitter_;
  absl::flat_hash_map<NodeId, NodeActivity> nodes_;
  // The sums over `nodes_`.
  std::map<PoolId, PoolActivity> pools_;
  // The names of the pools that needed more pgs in the last round than they could get.
  std::vector<std::string> limited_pools_;
  TaskScope tasks_;
};

}  // namespace reckon
