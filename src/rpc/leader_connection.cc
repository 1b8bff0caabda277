#include "rpc/leader_connection.h"

#include <algorithm>

#include "common/assertion.h"

namespace reckon {

std::vector<Address> list_monitor_addresses(const ClusterMap& map) {
  std::vector<Address> addresses;
  for (const MonitorInfo& monitor : map.get_monitors()) addresses.push_back(monitor.address);
  return addresses;
}

LeaderConnection::LeaderConnection(Scheduler& scheduler, Messenger& messenger,
                                   std::vector<Address> monitor_addresses)
    : scheduler_(scheduler), messenger_(messenger) {
  set_monitor_addresses(std::move(monitor_addresses));
  presumed_leader_ = monitor_addresses_.front();
}

void LeaderConnection::set_monitor_addresses(std::vector<Address> monitor_addresses) {
  RECKON_ASSERT(!monitor_addresses.empty());
  // Former members may still have a quorum, on directories from before their replacement.
  if (std::ranges::count(monitor_addresses_, presumed_leader_) > 0 &&
      std::ranges::count(monitor_addresses, presumed_leader_) == 0) {
    presumed_leader_ = monitor_addresses.front();
  }
  monitor_addresses_ = std::move(monitor_addresses);
}

void LeaderConnection::switch_monitor(const Address& failed_address,
                                      const Address& leader_address) {
  if (presumed_leader_ != failed_address) return;
  if (!leader_address.empty()) {
    presumed_leader_ = leader_address;
    return;
  }
  // The index advances independently of redirections, so stale ones cannot form a cycle.
  if (monitor_addresses_[next_monitor_index_ % monitor_addresses_.size()] == failed_address) {
    ++next_monitor_index_;
  }
  presumed_leader_ = monitor_addresses_[next_monitor_index_++ % monitor_addresses_.size()];
}

}  // namespace reckon
