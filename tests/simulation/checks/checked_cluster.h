#pragma once

#include "simulation/checks/boot_recorder.h"
#include "simulation/checks/convergence.h"
#include "simulation/checks/history.h"
#include "simulation/checks/log_checker.h"
#include "simulation/checks/map_checker.h"
#include "simulation/checks/quorum_checker.h"
#include "simulation/checks/shard_checker.h"
#include "simulation/checks/shard_convergence.h"

namespace reckon::simulation {

// A simulated cluster that aborts, with a message that names the promise, when one is broken.
//
//   CheckedCluster cluster(seed, {});
//   SimulatedClient& client = cluster.add_client();
//   cluster.wait_for(cluster.get_history().put_object(client, {"key"}));
//   SimulatedNode& primary =
//   cluster.get_node(cluster.get_replica_set(cluster.locate_key("key"))[0]);
//   primary.crash(CrashMode::PowerLoss);
//   cluster.wait_for(cluster.get_history().get_object(client, {"key"}));
//   primary.start();
//   cluster.check_final_state();
class CheckedCluster : public SimulatedCluster {
 public:
  static constexpr Duration kLivenessTimeout = 10min;

  // Returns once every pg serves. See LogChecker for `durability_check_fraction`.
  CheckedCluster(uint64_t seed, ClusterOptions options, double durability_check_fraction = 1);

  History& get_history() { return history_; }
  ShardChecker& get_shard_checker() { return shard_checker_; }
  const BootRecorder& get_boots() const { return boots_; }
  std::vector<MapPointer> list_maps_since(Epoch first_epoch) const {
    return map_checker_.list_maps_since(first_epoch);
  }

  // For a test that plants false claims. check_final_state() still checks them.
  void skip_periodic_claim_checks() { checks_claims_periodically_ = false; }

  // Runs until `condition` holds. Aborts with its error after kLivenessTimeout.
  void wait_until(const std::function<Result<void>(SimulatedCluster&)>& condition);

  // Requires that all faults have ended. Waits for convergence, writes to every pg, reads every key
  // through a new client, and checks the history.
  void check_final_state();

  // Follows check_final_state(). Cuts the power of R - 1 nodes and a minority of the monitors for
  // good; in a zone pool, one of those nodes takes its zone along, and is the only one if the pool
  // is coded. With no operator, every key must then read back, and every pg accept a write if R
  // hosts remain.
  void check_survival_of_maximum_loss();

 private:
  void run_periodic_checks(uint64_t round_number);
  void read_all_keys(SimulatedClient& client);
  void write_all_pgs(SimulatedClient& client);

  MapChecker map_checker_;
  QuorumChecker quorum_checker_;
  LogChecker log_checker_;
  ShardChecker shard_checker_{*this, map_checker_, log_checker_};
  History history_;
  BootRecorder boots_{*this};
  bool checks_claims_periodically_ = true;
};

}  // namespace reckon::simulation
