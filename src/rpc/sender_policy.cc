#include "rpc/sender_policy.h"

namespace reckon {
namespace {

constexpr Duration kMinProbeInterval = 500ms;
// After this long without a reply, an outage is more likely than the overload that was estimated.
constexpr Duration kEstimateLifetime = 3s;
// Added to the target delay of reads, divided by the count of requests in flight.
constexpr Duration kSmallWindowExtraDelay = 320ms;

}  // namespace

bool SenderPolicy::try_start_extra_send(MonotonicTime time) {
  if (!budget_.has_credit() && last_reply_time_ < time - kMinProbeInterval) return false;
  return budget_.try_spend_credit(time, 2 * std::max(kMinProbeInterval, get_timeout()));
}

bool SenderPolicy::try_start_poll(MonotonicTime time) {
  const Duration timeout = last_reply_time_ > time - kEstimateLifetime ? get_timeout() : 0s;
  return budget_.try_spend_credit(time, std::max(kMinProbeInterval, timeout));
}

void SenderPolicy::record_reply(RequestKind kind, const SendWindow::Sample& sample,
                                bool affects_timeout) {
  last_reply_time_ = sample.end_time;
  if (affects_timeout) latencies_.record_latency(sample.end_time - sample.send_time);
  SendWindow& window = get_window(kind);
  if (kind == RequestKind::Read) {
    // Senders see equal delays, so with equal targets one with a small window would never catch up.
    const auto in_flight_count = static_cast<int64_t>(window.get_in_flight_count());
    window.set_target_delay(SendWindowOptions().target_delay +
                            kSmallWindowExtraDelay / std::max<int64_t>(1, in_flight_count));
  }
  window.record_sample(sample);
  budget_.record_reply(window.is_prompt(sample) && !window.is_limited(sample.end_time),
                       windows_.get_in_flight_count());
}

void SenderPolicy::record_refused_connection(const SendWindow::Sample& sample) {
  if (!get_window(RequestKind::Read).is_prompt(sample)) return;
  budget_.record_reply(/*is_prompt=*/true, windows_.get_in_flight_count());
}

bool SenderPolicy::record_silence(RequestKind kind, const SendWindow::Sample& sample) {
  if (windows_.is_overtaken(sample.send_time)) return false;
  get_window(kind).record_sample(sample);
  // No disk makes every peer silent.
  if (kind != RequestKind::Read) get_window(RequestKind::Read).record_sample(sample);
  return true;
}

}  // namespace reckon
