#include "node/self_test.h"

#include <spdlog/spdlog.h>

namespace reckon {
namespace {

// The minimum retransmission timeout of TCP on Linux.
constexpr Duration kMaxFastReplyLatency = 200ms;
// Half of the heartbeats must be fast. A node without a lease sends them to each monitor in turn,
// and a minority of those may be unreachable.
constexpr int kFastReplyCount = 5;
constexpr int kHeartbeatCount = 10;
constexpr uint32_t kSlowWriteCount = 2;

}  // namespace

SelfTest::SelfTest(const NodeOptions& options, Scheduler& scheduler, WitnessFile& witness)
    : options_(options),
      scheduler_(scheduler),
      witness_(witness),
      fast_reply_times_(kFastReplyCount, scheduler.get_time()) {}

void SelfTest::record_heartbeat_reply(MonotonicTime send_time) {
  const MonotonicTime now = scheduler_.get_time();
  if (now - send_time >= kMaxFastReplyLatency) return;
  fast_reply_times_.pop_front();
  fast_reply_times_.push_back(now);
}

void SelfTest::set_node_state(bool is_up) {
  if (is_up) {
    tasks_.cancel_all();
    slow_write_count_ = 0;
  } else if (tasks_.get_task_count() == 0) {
    tasks_.spawn(run_test_writes());
  }
}

bool SelfTest::is_network_slow() const {
  return scheduler_.get_time() - fast_reply_times_.front() >
         kHeartbeatCount * options_.heartbeat_interval;
}

bool SelfTest::is_disk_slow() const { return slow_write_count_ >= kSlowWriteCount; }

Task<void> SelfTest::run_test_writes() {
  Timer timer(scheduler_);
  while (true) {
    const uint32_t previous_count = slow_write_count_;
    timer.start(options_.peer_health.min_slow_latency, [this] {
      if (++slow_write_count_ == kSlowWriteCount) {
        spdlog::warn("test writes to the disk exceed latency_ms={}, which extends a hold-down",
                     options_.peer_health.min_slow_latency / 1ms);
      }
    });
    co_await witness_.rewrite_state();
    timer.cancel();
    if (slow_write_count_ == previous_count) slow_write_count_ = 0;
    co_await sleep_for(scheduler_, 2 * options_.heartbeat_interval);
  }
}

}  // namespace reckon
