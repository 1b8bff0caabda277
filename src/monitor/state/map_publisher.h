#pragma once

#include "monitor/monitor_context.h"

namespace reckon {

// Sends new epochs to waiting storage nodes, and the map to clients that start or reach no node, on
// every monitor.
class MapPublisher {
 public:
  MapPublisher(const MonitorContext& context, std::function<ClusterTime()> get_cluster_time);

  // Answers the waiting nodes after the current batch of committed entries, or after a pause
  // if it has recently answered many.
  void schedule_publication();

 private:
  struct Watch {
    Epoch epoch;
    MonotonicTime deadline;
    Responder<WatchMapRequest::Reply> responder;
  };

  void handle_watch(WatchMapRequest request, Responder<WatchMapRequest::Reply> responder);
  // Replies to each watch that has a newer epoch or has reached its deadline.
  void answer_watches();
  Result<BootstrapRequest::Reply> make_bootstrap_reply(const BootstrapRequest& request) const;

  const MonitorContext& context_;
  std::function<ClusterTime()> get_cluster_time_;
  // A later watch replaces an earlier one on the same connection.
  std::map<ConnectionId, Watch> watches_;
  MonotonicTime earliest_publication_time_ = MonotonicTime::min();
  MapStamp logged_stamp_;
  Timer timer_;
};

}  // namespace reckon
