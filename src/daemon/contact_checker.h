#pragma once

#include "node/storage_node.h"

namespace reckon {

// Tells a node that is cut off from one that only lacks monitors, since the last map of both shows
// them as up.
class ContactChecker {
 public:
  ContactChecker(Scheduler& scheduler, StorageNode& node, NodeId id);

  // Fails if neither a monitor leader nor a peer has recently confirmed the map. Peers of the same
  // rack count only if no other rack is up.
  Result<void> check_contact() const;

 private:
  Task<void> confirm_periodically();
  Task<bool> confirm_with_peer(MapPointer map);

  Scheduler& scheduler_;
  StorageNode& node_;
  const NodeId id_;
  MonotonicTime contact_time_ = scheduler_.get_time();
  // Changes only after a failure, so that an outage of the monitors opens one connection.
  uint64_t peer_index_ = scheduler_.generate_random();
  TaskScope task_;
};

}  // namespace reckon
