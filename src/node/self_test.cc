#include "node/self_test.h"

#include "protocol/latency_limit.h"

namespace reckon {
namespace {

constexpr size_t kSampleCount = 7;
// A disk with a limit on operations per second completes a single write quickly.
constexpr int kWritesPerBurst = 4;

}  // namespace

SelfTest::SelfTest(const NodeOptions& options, Scheduler& scheduler, const Transport& transport,
                   WitnessFile& witness)
    : options_(options),
      scheduler_(scheduler),
      transport_(transport),
      witness_(witness),
      last_sample_time_(scheduler.get_time()),
      answered_send_time_(scheduler.get_time()) {}

NodeLatencies SelfTest::measure_latencies(Duration log_write_delay) {
  const MonotonicTime now = scheduler_.get_time();
  const Duration timer_delay =
      now - std::exchange(last_sample_time_, now) - options_.heartbeat_interval;
  const Duration unanswered_duration = now - answered_send_time_ - options_.heartbeat_interval;
  if (samples_.size() == kSampleCount) samples_.pop_front();
  samples_.push_back({.queue_delay = std::max(timer_delay, transport_.get_handshake_delay()),
                      .round_trip_time = std::max(round_trip_time_, unanswered_duration),
                      .write_latency = std::max(witness_.get_write_latency(), log_write_delay)});
  return {compute_median(&NodeLatencies::queue_delay),
          compute_median(&NodeLatencies::round_trip_time),
          compute_median(&NodeLatencies::write_latency), link_delay_.get_queue_delay(now)};
}

Duration SelfTest::compute_median(Duration NodeLatencies::* field) const {
  std::vector<Duration> values(samples_.size());
  std::ranges::transform(samples_, values.begin(), field);
  return compute_lower_median(std::move(values));
}

void SelfTest::record_heartbeat_reply(const HeartbeatReply& reply, MonotonicTime send_time) {
  const MonotonicTime now = scheduler_.get_time();
  // Any other reply may have waited for an unreachable leader.
  if (reply.has_reached_leader) link_delay_.record_round_trip(now - send_time, now);
  if (send_time < answered_send_time_) return;
  answered_send_time_ = send_time;
  round_trip_time_ = now - send_time;
}

void SelfTest::set_node_state(NodeLiveness liveness) {
  if (liveness.is_up && !liveness.is_slow) {
    tasks_.cancel_all();
  } else if (tasks_.get_task_count() == 0) {
    tasks_.spawn(run_test_writes());
  }
}

Task<void> SelfTest::run_test_writes() {
  while (true) {
    for (int index = 0; index < kWritesPerBurst; ++index) co_await witness_.rewrite_state();
    co_await sleep_for(scheduler_, 2 * options_.heartbeat_interval);
  }
}

}  // namespace reckon
