#pragma once

#include <map>

#include "protocol/monitor_messages.h"
#include "runtime/task.h"

namespace reckon {

// The node's read lease. A granted lease becomes usable when the node has applied its epoch.
//
// On a congested link, each lease has expired when it arrives. It still covers the reads that
// arrived before its expiry, so they wait for it and need no message of their own.
class LeaseTracker {
 public:
  // `renewal_margin` extends the time after which the next lease is overdue.
  explicit LeaseTracker(Scheduler& scheduler, Duration renewal_margin = 0s)
      : scheduler_(scheduler), renewal_margin_(renewal_margin) {}

  // Records the answer to the heartbeat that was sent at `send_time`.
  void add_lease(const ReadLease& lease, MonotonicTime send_time);

  // Call this after the pgs have seen `epoch`.
  void advance_epoch(Epoch epoch);

  // No lease is usable afterwards, whenever it is granted.
  void release_leases() { has_released_ = true; }

  bool has_lease(MonotonicTime time) const { return time < expiry_time_ && !has_released_; }
  // Returns has_lease(`time`) once that is true, or the next lease is overdue.
  Future<bool> wait_for_lease(MonotonicTime time);

 private:
  void resume_waiters();

  Scheduler& scheduler_;
  const Duration renewal_margin_;
  Epoch applied_epoch_;
  MonotonicTime expiry_time_ = MonotonicTime::min();
  // The expiry times of the leases that name an epoch after `applied_epoch_`.
  std::map<Epoch, MonotonicTime> pending_leases_;
  bool has_released_ = false;
  // The round-trip time of the last heartbeat with a lease.
  Duration round_trip_time_{};
  // When the next lease is overdue.
  MonotonicTime renewal_deadline_ = MonotonicTime::min();
  // By the argument of wait_for_lease().
  std::multimap<MonotonicTime, Callback<bool>> waiters_;
  Timer timer_{scheduler_};
};

}  // namespace reckon
