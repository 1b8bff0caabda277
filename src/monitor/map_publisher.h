#pragma once

#include "monitor/monitor_context.h"

namespace reckon {

// Sends new epochs to waiting storage nodes and node addresses to starting clients, on every
// monitor.
class MapPublisher {
 public:
  explicit MapPublisher(const MonitorContext& context);

  // Answers the waiting nodes after the current batch of committed entries.
  void schedule_publication();

 private:
  struct Watch {
    Epoch epoch;
    MonotonicTime deadline;
    Responder<WatchMapRequest::Reply> responder;
  };

  void handle_watch(WatchMapRequest request, Responder<WatchMapRequest::Reply> responder);
  // Replies and returns true if there is a newer epoch or the deadline has passed.
  bool answer_watch(const Watch& watch, MonotonicTime now) const;
  void answer_watches();
  Result<BootstrapRequest::Reply> make_bootstrap_reply() const;

  const MonitorContext& context_;
  // A later watch replaces an earlier one on the same connection.
  std::map<ConnectionId, Watch> watches_;
  Timer timer_;
};

}  // namespace reckon
