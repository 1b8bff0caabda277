#include "node/lease_tracker.h"

namespace reckon {

void LeaseTracker::add_lease(const ReadLease& lease, MonotonicTime send_time) {
  std::erase_if(pending_leases_, [&](const auto& entry) { return entry.second <= send_time; });
  const MonotonicTime expiry_time = send_time + lease.duration;
  MonotonicTime& latest = pending_leases_.try_emplace(lease.epoch, expiry_time).first->second;
  latest = std::max(latest, expiry_time);
  advance_epoch(applied_epoch_);
}

void LeaseTracker::advance_epoch(Epoch epoch) {
  applied_epoch_ = epoch;
  while (!pending_leases_.empty() && pending_leases_.begin()->first <= epoch) {
    expiry_time_ = std::max(expiry_time_, pending_leases_.begin()->second);
    pending_leases_.erase(pending_leases_.begin());
  }
}

}  // namespace reckon
