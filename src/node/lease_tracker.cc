#include "node/lease_tracker.h"

#include "common/event_counter.h"

namespace reckon {
namespace {

// TCP needs about this many round trips to replace a lost packet.
constexpr int kRenewalRoundTripCount = 4;

}  // namespace

void LeaseTracker::add_lease(const ReadLease& lease, MonotonicTime send_time) {
  std::erase_if(pending_leases_, [&](const auto& entry) { return entry.second <= send_time; });
  const MonotonicTime expiry_time = send_time + lease.duration;
  MonotonicTime& latest = pending_leases_.try_emplace(lease.epoch, expiry_time).first->second;
  latest = std::max(latest, expiry_time);
  round_trip_time_ = scheduler_.get_time() - send_time;
  advance_epoch(applied_epoch_);
}

void LeaseTracker::advance_epoch(Epoch epoch) {
  applied_epoch_ = epoch;
  while (!pending_leases_.empty() && pending_leases_.begin()->first <= epoch) {
    expiry_time_ = std::max(expiry_time_, pending_leases_.begin()->second);
    pending_leases_.erase(pending_leases_.begin());
    renewal_deadline_ =
        scheduler_.get_time() + renewal_margin_ + kRenewalRoundTripCount * round_trip_time_;
  }
  if (!waiters_.empty()) timer_.start(0s, [this] { resume_waiters(); });
}

Future<bool> LeaseTracker::wait_for_lease(MonotonicTime time) {
  Future<bool> result;
  const MonotonicTime now = scheduler_.get_time();
  if (has_lease(time) || has_released_ || now >= renewal_deadline_) {
    result.get_callback()(has_lease(time));
    return result;
  }
  RECKON_COUNT_EVENT("node_read_waited_for_lease");
  waiters_.emplace(time, result.get_callback());
  if (!timer_.is_running()) timer_.start(renewal_deadline_ - now, [this] { resume_waiters(); });
  return result;
}

void LeaseTracker::resume_waiters() {
  const MonotonicTime now = scheduler_.get_time();
  while (!waiters_.empty()) {
    const bool is_covered = has_lease(waiters_.begin()->first);
    if (!is_covered && !has_released_ && now < renewal_deadline_) {
      return timer_.start(renewal_deadline_ - now, [this] { resume_waiters(); });
    }
    waiters_.extract(waiters_.begin()).mapped()(is_covered);
  }
}

}  // namespace reckon
