#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// Checks P5 by causality: between the request for a boot id, an activation or a lease and its
// grant, the granting leader must have received replies from a majority of its members.
//
// The members come from the leader's committed maps and from the operator's requests, not from its
// Paxos state. Until a `monitor add` or `remove` is acknowledged, the members before and after it
// are both accepted.
class QuorumChecker {
 public:
  explicit QuorumChecker(SimulatedCluster& cluster);

 private:
  using Members = std::set<MonitorId>;

  struct MonitorHistory {
    // When this monitor last received a reply from each other one.
    std::map<MonitorId, Duration> reply_times;
    // When each set was last in this monitor's map.
    std::map<Members, Duration> member_times;
    // When each leader last gave it leases to pass on.
    std::map<MonitorId, Duration> lease_sources;
  };

  struct MembershipChange {
    MonitorId id;
    bool is_addition = false;
    Duration end_time = Duration::max();
  };

  void observe_membership();
  void observe_grants();
  // Null unless `machine` runs a monitor.
  SimulatedMonitor* find_monitor(const SimulatedMachine* machine);
  void record_members(SimulatedMonitor& monitor);
  // Returns each set that may have been in force on `leader` at some moment since `time`.
  std::vector<Members> list_possible_members(MonitorId leader, Duration time);
  bool has_received_from_majority(MonitorId leader, Duration time);
  void check_grant(MonitorId leader, Duration request_time, std::string_view grant);

  SimulatedCluster& cluster_;
  std::map<MonitorId, MonitorHistory> histories_;
  std::map<ChangeId, MembershipChange> changes_;
  // The time of the first send of each request that can be repeated.
  std::map<uint64_t, Duration> registration_times_;
  std::map<std::pair<PgId, ActivationId>, Duration> activation_times_;
};

}  // namespace reckon::simulation
