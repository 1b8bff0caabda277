#include "node/bulk_write_window.h"

#include "common/event_counter.h"

namespace reckon {
namespace {

// A write that has taken this many times the target latency is probably waiting for a failed
// member.
constexpr int kStallFactor = 8;
// The weight of the latest write in the window size is the inverse of this.
constexpr uint64_t kAverageWriteCount = 4;

}  // namespace

void BulkWriteWindow::submit_write(uint64_t size_bytes, Callback<WriteId> start) {
  queued_writes_.push_back({size_bytes, std::move(start)});
  schedule_writes(0s);
}

void BulkWriteWindow::finish_write(WriteId id, bool has_committed) {
  const auto node = active_writes_.extract(id);
  if (node.empty()) return;
  const ActiveWrite& write = node.mapped();
  active_bytes_ -= write.size_bytes;
  schedule_writes(0s);
  if (!has_committed) return;

  const Duration latency = scheduler_.get_time() - write.start_time;
  min_latency_ = std::min(min_latency_.value_or(latency), latency);
  // On a saturated disk the latency is proportional to the bytes in progress. The estimate at most
  // doubles them, because a faster write says little about where the disk saturates.
  const Duration target = get_target_latency();
  const double ratio = 1.0 * target / std::max(latency, target / 2);
  const auto estimate = static_cast<uint64_t>(ratio * write.concurrent_bytes);
  window_bytes_ =
      std::max(options_.min_window_bytes,
               (window_bytes_ * (kAverageWriteCount - 1) + estimate) / kAverageWriteCount);
}

void BulkWriteWindow::schedule_writes(Duration delay) {
  if (!queued_writes_.empty()) timer_.start(delay, [this] { start_writes(); });
}

void BulkWriteWindow::start_writes() {
  release_stalled_writes();
  while (!queued_writes_.empty() && active_bytes_ < window_bytes_) {
    QueuedWrite write = std::move(queued_writes_.front());
    queued_writes_.pop_front();
    active_bytes_ += write.size_bytes;
    active_writes_[++last_id_] = {write.size_bytes, active_bytes_, scheduler_.get_time()};
    write.start(last_id_);
  }
  if (!active_writes_.empty()) schedule_writes(get_stall_delay());
}

// The writes of a stalled pg must not block those of the other pgs.
void BulkWriteWindow::release_stalled_writes() {
  while (!active_writes_.empty() && get_stall_delay() <= 0s) {
    RECKON_COUNT_EVENT("node_bulk_write_stalled");
    active_bytes_ -= active_writes_.extract(active_writes_.begin()).mapped().size_bytes;
  }
}

Duration BulkWriteWindow::get_target_latency() const {
  return std::max(options_.target_latency, 2 * min_latency_.value_or(0s));
}

Duration BulkWriteWindow::get_stall_delay() const {
  return active_writes_.begin()->second.start_time + kStallFactor * get_target_latency() -
         scheduler_.get_time();
}

}  // namespace reckon
