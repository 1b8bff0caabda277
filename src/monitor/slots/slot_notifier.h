#pragma once

#include <deque>

#include "monitor/monitor_context.h"

namespace reckon {

// Delivers NotifySlotChangesRequest, on the leader. The changes for one node share a request, and
// the rate of requests is bounded, because each makes its receiver read tables.
class SlotNotifier {
 public:
  // Tells every node that changes under earlier leaders may have been omitted.
  explicit SlotNotifier(const MonitorContext& context);

  // `version` must be confirmed.
  void add_change(NodeId id, PgId pg, uint64_t version);

 private:
  // Merges `changes` into the node's next request.
  void enqueue_changes(NodeId id, NotifySlotChangesRequest changes);
  Task<void> send_pending_requests();
  Task<void> send_request(NodeId id);

  const MonitorContext& context_;
  std::map<NodeId, NotifySlotChangesRequest> pending_requests_;
  // The keys of `pending_requests_`, oldest first.
  std::deque<NodeId> pending_nodes_;
  // The nodes with a request in flight.
  std::set<NodeId> called_nodes_;
  TaskScope calls_;
  TaskScope sender_;
};

}  // namespace reckon
