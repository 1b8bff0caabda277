#include "monitor/state/lease_table.h"

namespace reckon {

LeaseTable::LeaseTable(Duration lease_duration, MonotonicTime leadership_start)
    : padded_duration_(add_drift_margin(lease_duration)),
      inherited_expiry_(leadership_start + padded_duration_) {}

void LeaseTable::record_lease(NodeId node_id, BootId boot_id, Epoch epoch,
                              MonotonicTime arrival_time) {
  NodeLeases& leases = nodes_[node_id];
  if (leases.boot_id != boot_id) {
    leases = {.boot_id = boot_id,
              .earlier_boot_expiry = std::max(leases.expiry, leases.earlier_boot_expiry)};
  }
  if (leases.epoch != epoch) {
    leases.epoch = epoch;
    leases.earlier_epoch_expiry = leases.expiry;
  }
  leases.expiry = std::max(leases.expiry, arrival_time + padded_duration_);
}

void LeaseTable::release_leases(NodeId node_id, BootId boot_id) {
  const auto entry = nodes_.find(node_id);
  if (entry == nodes_.end() || entry->second.boot_id != boot_id) return;
  entry->second.expiry = entry->second.earlier_epoch_expiry = MonotonicTime::min();
}

MonotonicTime LeaseTable::get_expiry(NodeId node_id, BootId boot_id, Epoch epoch_limit) const {
  const auto entry = nodes_.find(node_id);
  if (entry == nodes_.end()) return inherited_expiry_;
  const NodeLeases& leases = entry->second;
  if (leases.boot_id != boot_id) return std::max(inherited_expiry_, leases.earlier_boot_expiry);
  return std::max(inherited_expiry_,
                  leases.epoch < epoch_limit ? leases.expiry : leases.earlier_epoch_expiry);
}

}  // namespace reckon
