#pragma once

#include "monitor/monitor_context.h"

namespace reckon {

// Sends new epochs to waiting storage nodes and node addresses to starting clients, on every
// monitor.
class MapPublisher {
 public:
  explicit MapPublisher(const MonitorContext& context);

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
  Result<BootstrapRequest::Reply> make_bootstrap_reply() const;

  const MonitorContext& context_;
  // A later watch replaces an earlier one on the same connection.
  std::map<ConnectionId, Watch> watches_;
  MonotonicTime earliest_publication_time_ = MonotonicTime::min();
  MapStamp logged_stamp_;
  Timer timer_;
};

}  // namespace reckon
