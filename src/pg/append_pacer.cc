#include "pg/append_pacer.h"

namespace reckon {
namespace {

// Half of kSlowLatencyFactor.
constexpr int kMaxLatencyFactor = 4;
constexpr int kEstimateStepDivisor = 16;

}  // namespace

void AppendPacer::record_result(SendWindow& window, const SendWindow::Send& send,
                                const Result<AppendReply>& result) {
  const MonotonicTime time = scheduler_.get_time();
  if (!result && !has_error_code(result, ErrorCode::Timeout)) {
    return window.record_failure(send, time);
  }
  // The steps cancel when one sample in four is below the estimate.
  const Duration step = typical_latency_ / kEstimateStepDivisor;
  typical_latency_ += time - send.time > typical_latency_ ? step + 1us : -3 * step;
  window.record_reply(send, time,
                      std::min(kMaxLatencyFactor * typical_latency_, options_.peer_timeout / 2));
}

}  // namespace reckon
