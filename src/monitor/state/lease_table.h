#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/monitor_messages.h"

namespace reckon {

// One leader's upper bounds on when the storage nodes' read leases expire, on its own clock.
class LeaseTable {
 public:
  // Any node may hold an earlier leader's lease for one full period after `leadership_start`.
  LeaseTable(Duration lease_duration, MonotonicTime leadership_start);

  // Records a lease for a heartbeat that was sent before `arrival_time`. `boot_id` and `epoch` are
  // those of the current map.
  void record_lease(NodeId node_id, BootId boot_id, Epoch epoch, MonotonicTime arrival_time);

  // Records that the process `boot_id` has stopped using its leases.
  void release_leases(NodeId node_id, BootId boot_id);

  // Returns when the process's leases that name an epoch below `epoch_limit` have all expired.
  MonotonicTime get_expiry(NodeId node_id, BootId boot_id, Epoch epoch_limit = kMaxEpoch) const;

 private:
  struct NodeLeases {
    // Those of the latest lease.
    BootId boot_id;
    Epoch epoch;
    MonotonicTime expiry = MonotonicTime::min();
    MonotonicTime earlier_epoch_expiry = MonotonicTime::min();
    MonotonicTime earlier_boot_expiry = MonotonicTime::min();
  };

  Duration padded_duration_;
  MonotonicTime inherited_expiry_;
  absl::flat_hash_map<NodeId, NodeLeases> nodes_;
};

}  // namespace reckon
