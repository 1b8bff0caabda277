#pragma once

#include "monitor/liveness/liveness_service.h"

namespace reckon {

// Moves the pgs of each pool with a PoolInfo::conversion to its new failure domain, on the leader.
// One slice moves at a time, because a moving replica takes space on two nodes.
class DomainConverter {
 public:
  DomainConverter(const MonitorContext& context, EditQueue& edits, const LivenessService& liveness);

 private:
  Task<void> run_conversions();
  bool has_full_node(const ClusterMap& map) const;
  Task<bool> have_converted_pgs_moved(PoolInfo pool) const;

  const MonitorContext& context_;
  EditQueue& edits_;
  const LivenessService& liveness_;
  TaskScope tasks_;
};

}  // namespace reckon
