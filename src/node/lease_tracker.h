#pragma once

#include <map>

#include "protocol/monitor_messages.h"

namespace reckon {

// The node's read lease. A granted lease becomes usable when the node has applied its epoch.
class LeaseTracker {
 public:
  // Records the answer to the heartbeat that was sent at `send_time`.
  void add_lease(const ReadLease& lease, MonotonicTime send_time);

  // Call this after the pgs have seen `epoch`.
  void advance_epoch(Epoch epoch);

  // No lease is usable afterwards, whenever it is granted.
  void release_leases() { has_released_ = true; }

  bool has_lease(MonotonicTime now) const { return now < expiry_time_ && !has_released_; }

 private:
  Epoch applied_epoch_;
  MonotonicTime expiry_time_ = MonotonicTime::min();
  // The expiry times of the leases that name an epoch after `applied_epoch_`.
  std::map<Epoch, MonotonicTime> pending_leases_;
  bool has_released_ = false;
};

}  // namespace reckon
