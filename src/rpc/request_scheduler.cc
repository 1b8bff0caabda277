#include "rpc/request_scheduler.h"

#include <cmath>

#include "common/event_counter.h"

namespace reckon {
namespace {

// A request that has taken this many times the highest target latency is probably waiting for a
// failed member.
constexpr int kStallFactor = 8;
// The weight of the latest request in the window size is the inverse of this.
constexpr uint64_t kAverageRequestCount = 4;
// The target latency exceeds `min_target_latency` by the queue delay divided by this.
constexpr int kQueueDelayDivisor = 16;
// A slice lasts this long, or the rest of its loop iteration divided by that. Requests are then
// read faster than they start, which moves a backlog from the sockets into the fair queue.
constexpr Duration kMinSliceDuration = 125us;
constexpr int kSliceDivisor = 16;
// An urgent request waits for about two disk writes on each member.
constexpr Duration kMaxHarmlessWriteDelay = 4ms;
// Each delayed urgent request adds to the pause ratio, so a few of them cost little throughput.
constexpr double kPauseRatioStep = 0.25;
constexpr double kMinPauseRatio = 0.1;
constexpr double kMaxPauseRatio = 1;
constexpr Duration kPauseRatioHalfLife = 2s;

}  // namespace

void RequestScheduler::submit_request(const std::string& key_name, uint64_t size_bytes,
                                      MonotonicTime deadline, Callback<Grant> start) {
  size_bytes = std::max(size_bytes, options_.min_request_bytes);
  uses_spare_capacity_ = queue_.is_empty() && active_bytes_ < window_bytes_;
  queue_.push_item(key_name, size_bytes,
                   {size_bytes, scheduler_.get_time(), deadline, std::move(start)});
  schedule_slice();
}

void RequestScheduler::finish_request(ExecutionId id, bool has_succeeded) {
  const auto node = active_requests_.extract(id);
  if (node.empty()) return;
  const ActiveRequest& request = node.mapped();
  active_bytes_ -= request.size_bytes;
  schedule_slice();
  if (!has_succeeded || (is_starting_ && id == last_id_)) return;

  const MonotonicTime time = scheduler_.get_time();
  const Duration latency = time - request.start_time;
  min_latency_ = std::min(min_latency_.value_or(latency), latency);
  if (const double ratio = get_pause_ratio(time); ratio >= kMinPauseRatio) {
    window_bytes_ = options_.min_window_bytes;
    const double window_share = std::min(1.0, 1.0 * request.size_bytes / window_bytes_);
    pause_end_time_ =
        time + std::chrono::round<Duration>(ratio * window_share *
                                            std::min(latency, get_max_target_latency()));
    return;
  }
  // On a saturated disk the latency is proportional to the bytes in progress. The estimate at most
  // doubles them, because a faster request says little about where the disk saturates.
  const Duration target = get_target_latency();
  const double ratio = 1.0 * target / std::max(latency, target / 2);
  const auto estimate = static_cast<uint64_t>(ratio * request.concurrent_bytes);
  window_bytes_ =
      std::max(options_.min_window_bytes,
               (window_bytes_ * (kAverageRequestCount - 1) + estimate) / kAverageRequestCount);
}

void RequestScheduler::record_urgent_request(Duration write_delay) {
  // A slow disk needs about `min_latency_` for a write, whatever its load.
  if (queue_.is_empty() || !min_latency_ ||
      write_delay <= std::max(kMaxHarmlessWriteDelay, *min_latency_)) {
    return;
  }
  RECKON_COUNT_EVENT("node_bulk_writes_slowed");
  const MonotonicTime time = scheduler_.get_time();
  pause_ratio_ = std::min(get_pause_ratio(time) + kPauseRatioStep, kMaxPauseRatio);
  pause_ratio_time_ = time;
}

double RequestScheduler::get_pause_ratio(MonotonicTime time) const {
  if (pause_ratio_ == 0) return 0;
  return pause_ratio_ * std::exp2(-1.0 * (time - pause_ratio_time_) / kPauseRatioHalfLife);
}

bool RequestScheduler::can_start_request(MonotonicTime time) const {
  const uint64_t extra_bytes = queue_.has_credited_item() ? options_.max_credit_bytes : 0;
  return !queue_.is_empty() && time >= pause_end_time_ &&
         active_bytes_ < window_bytes_ + extra_bytes;
}

void RequestScheduler::schedule_slice() {
  if (queue_.is_empty() || slice_request_time_) return;
  slice_request_time_ = scheduler_.get_time();
  timer_.start(0s, [this] { run_slice(); });
}

void RequestScheduler::run_slice() {
  MonotonicTime time = scheduler_.get_time();
  const MonotonicTime end_time =
      time + std::max(kMinSliceDuration, (time - *slice_request_time_) / kSliceDivisor);
  release_stalled_requests(time);
  while (can_start_request(time) && time < end_time) {
    start_next_request(time);
    time = scheduler_.get_time();
  }
  slice_request_time_.reset();
  if (can_start_request(time)) {
    schedule_slice();
  } else if (!queue_.is_empty()) {
    const MonotonicTime retry_time = time < pause_end_time_ ? pause_end_time_ : get_stall_time();
    timer_.start(retry_time - time, [this] { schedule_slice(); });
  }
}

void RequestScheduler::start_next_request(MonotonicTime time) {
  // If spare capacity were charged, a steady key would lose its credit to one that sends bursts.
  QueuedRequest request = queue_.pop_item(/*is_charged=*/!uses_spare_capacity_);
  last_queue_delay_ = time - request.arrival_time;
  if (time >= request.deadline) return request.start({std::nullopt, last_queue_delay_});
  active_bytes_ += request.size_bytes;
  active_requests_[++last_id_] = {request.size_bytes, active_bytes_, time};
  is_starting_ = true;
  request.start({last_id_, last_queue_delay_});
  is_starting_ = false;
}

// The requests of a stalled pg must not block those of the other pgs.
void RequestScheduler::release_stalled_requests(MonotonicTime time) {
  while (!active_requests_.empty() && get_stall_time() <= time) {
    RECKON_COUNT_EVENT("node_request_stalled");
    active_bytes_ -= active_requests_.extract(active_requests_.begin()).mapped().size_bytes;
  }
}

Duration RequestScheduler::get_target_latency() const {
  const Duration target = options_.min_target_latency.value_or(options_.target_latency) +
                          get_queue_delay() / kQueueDelayDivisor;
  return std::clamp(target, 2 * min_latency_.value_or(0s), get_max_target_latency());
}

Duration RequestScheduler::get_max_target_latency() const {
  return std::max(options_.target_latency, 2 * min_latency_.value_or(0s));
}

MonotonicTime RequestScheduler::get_stall_time() const {
  return active_requests_.begin()->second.start_time + kStallFactor * get_max_target_latency();
}

}  // namespace reckon
