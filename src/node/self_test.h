#pragma once

#include <deque>

#include "node/node_options.h"
#include "node/witness_file.h"

namespace reckon {

// Detects packet loss and a slow disk on this node. A node that is down gets no requests, so
// without this the monitors could only test it by marking it up. See journal/degraded-nodes.md.
class SelfTest {
 public:
  SelfTest(const NodeOptions& options, Scheduler& scheduler, WitnessFile& witness);

  void record_heartbeat_reply(MonotonicTime send_time);

  // The disk is tested only while the node is down.
  void set_node_state(bool is_up);

  bool is_degraded() const { return is_network_slow() || is_disk_slow(); }

 private:
  bool is_network_slow() const;
  bool is_disk_slow() const;
  Task<void> run_test_writes();

  const NodeOptions& options_;
  Scheduler& scheduler_;
  WitnessFile& witness_;
  // When the last few heartbeats that needed no retransmission were answered, oldest first.
  std::deque<MonotonicTime> fast_reply_times_;
  // The consecutive test writes that were slow, including one in progress.
  uint32_t slow_write_count_ = 0;
  TaskScope tasks_;
};

}  // namespace reckon
