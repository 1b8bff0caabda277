#pragma once

#include "monitor/monitor_context.h"

namespace reckon {

// Refuses the storage nodes that have seen a commit which the monitors have lost unnoticed, as when
// all of them start on old directories. On the leader.
class CommitChecker {
 public:
  explicit CommitChecker(const MonitorContext& context) : context_(context) {}

  Task<Result<CheckCommitRequest::Reply>> handle_request(CheckCommitRequest request);

  // For `reckon status`. Names the refused nodes that have not registered since.
  std::vector<std::string> list_warnings() const;

 private:
  const MonitorContext& context_;
  // The boot id in the map at the time of each refusal.
  std::map<NodeId, BootId> refused_nodes_;
};

}  // namespace reckon
