#include "client/send_window.h"

#include "common/event_counter.h"

namespace reckon {
namespace {

// A late reply limits the window for this many times its latency, which leaves time for the next
// reply to renew the limit.
constexpr int kLimitDurationFactor = 4;
constexpr Duration kMaxLimitDuration = 4s;

}  // namespace

void SendWindow::record_reply(const Send& send, MonotonicTime time) {
  // A reply that a later one has overtaken was slow to execute, not slow to be read.
  if (send.number <= dequeued_count_) return;
  dequeued_count_ = send.number;
  const Duration latency = time - send.time;
  min_latency_ = std::min(min_latency_, latency);
  const Duration target_latency = min_latency_ + kMaxQueueDelay;
  if (latency <= target_latency) {
    ++limit_;
    return;
  }
  if (!is_limited(time)) RECKON_COUNT_EVENT("client_send_window_limited");
  // The latency is proportional to the length of the queue.
  limit_ = std::max<uint64_t>(kMinLimit, send.queued_count * target_latency / latency);
  limit_expiry_time_ = time + std::min(kLimitDurationFactor * latency, kMaxLimitDuration);
}

}  // namespace reckon
