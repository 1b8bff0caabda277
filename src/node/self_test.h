#pragma once

#include <deque>

#include "node/link_delay_estimator.h"
#include "node/node_options.h"
#include "node/witness_file.h"
#include "protocol/monitor_messages.h"

namespace reckon {

// Measures this node's event loop, network and disk. The monitors compare the results of all nodes.
// A node that is down or slow gets no writes, so without this they could only test it by its
// return. See journal/degraded-nodes.md.
class SelfTest {
 public:
  SelfTest(const NodeOptions& options, Scheduler& scheduler, const Transport& transport,
           WitnessFile& witness);

  // Call this at each heartbeat, which is at most NodeOptions::heartbeat_interval after the last.
  // Returns the medians of the last few samples, which one pause does not affect.
  // `log_write_delay` is the age of the log write in progress.
  NodeLatencies measure_latencies(Duration log_write_delay);
  void record_heartbeat_reply(const HeartbeatReply& reply, MonotonicTime send_time);

  // A node makes test writes only while it is down or slow.
  void set_node_state(NodeLiveness liveness);

 private:
  Duration compute_median(Duration NodeLatencies::* field) const;
  Task<void> run_test_writes();

  const NodeOptions& options_;
  Scheduler& scheduler_;
  const Transport& transport_;
  WitnessFile& witness_;
  MonotonicTime last_sample_time_;
  // These describe the latest heartbeat that was answered.
  MonotonicTime answered_send_time_;
  Duration round_trip_time_{};
  LinkDelayEstimator link_delay_;
  // Oldest first.
  std::deque<NodeLatencies> samples_;
  TaskScope tasks_;
};

}  // namespace reckon
