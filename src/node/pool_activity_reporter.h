#pragma once

#include "node/client_service.h"
#include "node/monitor_client.h"
#include "protocol/pool_activity.h"

namespace reckon {

// Tells the leader the size and the load of each pool on this node, for autoscaling.
class PoolActivityReporter {
 public:
  PoolActivityReporter(NodeId node_id, Scheduler& scheduler, Store& store, const MapFollower& maps,
                       ClientService& clients, MonitorClient& monitors);

 private:
  Task<void> send_reports();
  // `loads` cover the last `duration`.
  std::map<PoolId, PoolActivity> measure_pools(const PoolLoads& loads, Duration duration) const;

  NodeId node_id_;
  Scheduler& scheduler_;
  Store& store_;
  const MapFollower& maps_;
  ClientService& clients_;
  MonitorClient& monitors_;
  TaskScope tasks_;
};

}  // namespace reckon
