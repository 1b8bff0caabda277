#pragma once

#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {

// Checks P9: keeps a client writing and reading every pg of the first pool, and aborts if a pg that
// `core_nodes` alone could serve takes longer than `max_stall` to do so.
//
// The caller ensures that the client, `core_nodes` and a majority of voting monitors run and can
// all reach each other, and that `core_nodes` include R eligible hosts. The other conditions are
// evaluated here, from the committed pg record and the simulated processes, with no function of the
// product.
class ServiceChecker {
 public:
  static constexpr Duration kPromisedMaxStall = 5s;

  ServiceChecker(CheckedCluster& cluster, SimulatedClient& client, std::set<NodeId> core_nodes,
                 Duration max_stall = kPromisedMaxStall);

  // A failure does not count if `is_exempt` then returns true, because P1 takes precedence.
  void set_exemption(std::function<bool()> is_exempt) { is_exempt_ = std::move(is_exempt); }

  // Runs for `duration`, and until every operation has ended. Returns the longest stall of a pg
  // that the promise covers.
  Duration check_service(Duration duration);

 private:
  Task<void> check_pg(std::vector<ObjectName> names, Duration end_time);
  Task<Result<void>> write_and_read(ObjectName written_name, ObjectName read_name,
                                    bool reads_content, Duration deadline);
  bool is_covered_by_p9(PgId pg) const;
  // Returns whether the pg is coded, and the core has all holders of k complete slots.
  bool are_shards_covered_by_p9(PgId pg) const;
  bool is_in_core(NodeId node_id, StoreId store_id) const;

  CheckedCluster& cluster_;
  SimulatedClient& client_;
  std::set<NodeId> core_nodes_;
  Duration max_stall_;
  std::function<bool()> is_exempt_;
  // Splits do not raise the rate of puts, since the smallest simulated stores compact only about
  // six a second. All pgs still start at once.
  int64_t pause_factor_ = 1;
  Duration longest_stall_{};
  TaskScope tasks_;
};

}  // namespace reckon::simulation
