#include "pg/context/append_pacer.h"

namespace reckon {
namespace {

// Half of kSlowLatencyFactor.
constexpr int kMaxLatencyFactor = 4;
constexpr int kEstimateStepDivisor = 16;

}  // namespace

void AppendPacer::record_result(SendWindow& window, MonotonicTime send_time, size_t entry_count,
                                const Result<AppendReply>& result) {
  const MonotonicTime time = scheduler_.get_time();
  if (result || has_error_code(result, ErrorCode::Timeout)) {
    // The steps cancel when one sample in four is below the estimate.
    const Duration step = typical_latency_ / kEstimateStepDivisor;
    typical_latency_ += time - send_time > typical_latency_ ? step + 1us : -3 * step;
    window.set_target_delay(
        std::max(options_.append_window.target_delay,
                 std::min(kMaxLatencyFactor * typical_latency_, options_.peer_timeout / 2)));
    if (entry_count > 0)
      window.record_sample(
          {.send_time = send_time, .end_time = time, .request_count = entry_count});
  }
  window.remove_requests(entry_count);
}

}  // namespace reckon
