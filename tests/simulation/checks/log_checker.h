#pragma once

#include "simulation/checks/call_observer.h"
#include "simulation/checks/map_checker.h"
#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// Reconstructs each pg's committed log from the frames and from all stores, and checks:
//   P1  at the moment of an acknowledgement, the entry would survive a power loss on all R members;
//   P3  each request has one sequence number and one outcome, and each sequence number one request;
//   P8  a store has every write that it claims, or a later version of the key.
// It so detects divergence when it happens, even if no client ever reads the result.
//
// The log of a child starts as its parent's, with the versions of its own keys. Whatever a parent
// commits, even after that, counts as committed in its descendants too.
class LogChecker {
 public:
  // The P1 check replays R stores, so it applies to a random `durability_check_fraction` of writes.
  LogChecker(SimulatedCluster& cluster, const MapChecker& maps, double durability_check_fraction);

  // Adds the entries that the running stores have committed since the last call.
  void collect_commits();
  void check_claims();

  // These return what is known to be committed. The rows are by key, and include tombstones.
  Sequence get_committed(PgId pg) { return get_log(pg).committed; }
  const std::map<std::string, ObjectInfo>& get_latest_rows(PgId pg) {
    return get_log(pg).latest_rows;
  }
  // Returns `pg`, or else its deepest descendants that have been seen.
  std::vector<PgId> list_leaves(PgId pg) const;
  // Calls `observer` when a primary first sends an undisputed locator that replaces content.
  void set_locator_observer(std::function<void(PgId, ActivationId, ShardId)> observer) {
    locator_observer_ = std::move(observer);
  }

 private:
  struct Proposal {
    RequestRow row;
    std::string key;
    ObjectInfo info;
  };

  struct PgLog {
    // The entries that were sent in each activation and are not known to be committed.
    std::map<ActivationId, std::map<Sequence, Proposal>> proposals;
    std::map<Sequence, RequestRow> rows;
    absl::flat_hash_map<RequestId, Sequence> sequences;
    // The kind of each applied version, by key.
    std::map<std::string, std::map<Sequence, ObjectKind>> versions;
    std::map<std::string, ObjectInfo> latest_rows;
    Sequence committed = 0;
  };

  PgLog& get_log(PgId pg);
  // Calls `change` for `pg` and each of its descendants that has been seen.
  void change_logs(PgId pg, const std::function<void(PgId, PgLog&)>& change);
  void observe_frame(const SentFrame& sent);
  void report_new_locators(const AppendRequest& append);
  void record_proposals(PgId pg, ActivationId activation, const std::vector<LogEntry>& entries);
  void commit_proposals(const SimulatedNode& node, PgId pg, ActivationId activation,
                        Sequence through);
  void record_commit(const SimulatedNode& node, PgId pg, const RequestRow& row);
  void add_committed_row(const SimulatedNode& node, PgId pg, PgLog& log, const RequestRow& row);
  void add_committed_version(PgId pg, PgLog& log, const Proposal& proposal);
  void check_acknowledgement(const ObservedCall<MutateRequest>& call);
  void check_durability(SimulatedNode& primary, PgId pg, uint64_t key_hash, const RequestRow& row);
  void check_replica_claims(const SimulatedNode& node, PgId pg);

  SimulatedCluster& cluster_;
  const MapChecker& maps_;
  double durability_check_fraction_;
  // Separate from the simulation's, so that the fraction does not change the run.
  SeededRandom sampling_random_{1};
  std::map<PgId, PgLog> logs_;
  std::function<void(PgId, ActivationId, ShardId)> locator_observer_;
  // How far collect_commits() has read each replica in each of its activations.
  std::map<std::tuple<NodeId, PgId, ActivationId>, Sequence> collected_through_;
};

}  // namespace reckon::simulation
