#include "store/log/write_throttle.h"

namespace reckon {
namespace {

// Even if compaction is stuck, writers get a fraction of the smallest segment in each interval, so
// that deletes and peering, which queue behind puts, are never blocked indefinitely.
constexpr Duration kRefillInterval = 50ms;
constexpr uint64_t kRefillDivisor = 32;
// Writers that are released one at a time return one at a time, and each pads its own batch.
constexpr int64_t kMinReleaseSize = 16 * File::kSectorSize;

}  // namespace

void WriteThrottle::sync_records(Callback<> on_durable) {
  waiters_.push_back({std::exchange(unsynced_bytes_, 0), std::move(on_durable)});
  log_.sync_records([this] {
    waiters_[durable_count_++].cost_bytes += log_.take_padding_bytes();
    release_waiters();
    if (durable_count_ > 0) ++state_.statistics.throttled_sync_count;
  });
}

void WriteThrottle::limit_credit(uint64_t max_credit_bytes) {
  credit_bytes_ = std::min<int64_t>(credit_bytes_.value_or(max_credit_bytes), max_credit_bytes);
}

void WriteThrottle::add_credit(uint64_t byte_count) {
  if (credit_bytes_) *credit_bytes_ += byte_count;
  release_waiters();
}

void WriteThrottle::stop_throttling() {
  credit_bytes_.reset();
  release_waiters();
}

void WriteThrottle::release_waiters() {
  const int64_t min_credit_bytes = credit_bytes_ > 0 ? -kMinReleaseSize : 0;
  while (durable_count_ > 0 && (!credit_bytes_ || *credit_bytes_ > min_credit_bytes)) {
    Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    --durable_count_;
    if (credit_bytes_) *credit_bytes_ -= waiter.cost_bytes;
    waiter.on_durable();
  }
  if (durable_count_ > 0 && !refill_timer_.is_running()) {
    refill_timer_.start(kRefillInterval,
                        [this] { add_credit(state_.options.min_segment_bytes / kRefillDivisor); });
  }
}

}  // namespace reckon
