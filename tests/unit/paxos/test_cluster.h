#pragma once

#include <set>

#include "paxos/replica.h"
#include "simulation/runtime/simulation.h"

namespace reckon::paxos {

// Stands for a cluster map: every command starts an epoch, whose hash covers all earlier commands.
struct TestMap {
  uint64_t epoch = 0;
  uint64_t hash = 0;

  friend bool operator==(const TestMap&, const TestMap&) = default;
};

// What the monitors of one cluster have applied, across restarts.
struct TestHistory {
  std::map<uint64_t, uint64_t> hash_by_epoch;
  std::map<uint64_t, uint64_t> parent_by_hash;
  // Of any leader that became ready.
  Ballot highest_leader_ballot;
};

// Fails the test if it computes another hash for an epoch than any monitor before it.
class TestMonitor final : public StateMachine {
 public:
  TestMonitor(SimulatedProcess& process, Options options, TestHistory& history);

  Replica& get_replica() { return replica_; }
  const TestMap& get_map() const { return state_.first; }
  const Bytes& get_padding() const { return state_.second; }

  Bytes apply_command(const Bytes& command) override;
  void skip_identifiers(uint64_t count) override { advance_epoch(count, "skip"); }
  SnapshotEncoder capture_snapshot() const override {
    return [state = state_] { return encode(state); };
  }
  Result<void> load_snapshot(const Bytes& snapshot) override;
  WitnessSet get_witnesses() const override;
  void start_leading() override;
  void stop_leading() override;

 private:
  void advance_epoch(uint64_t count, std::string_view command);

  TestHistory& history_;
  std::pair<TestMap, Bytes> state_;
  bool is_leading_ = false;
  Replica replica_;
};

struct TestClusterOptions {
  uint32_t monitor_count = 3;
  uint64_t seed = 1;
  Options replica;
  // Part of every snapshot.
  Bytes padding;
  // The last of the monitors, which start empty and are not members.
  uint32_t spare_count = 0;
};

// Simulated monitors, and kWitnessCount storage nodes that only send witness reports.
class TestCluster {
 public:
  static constexpr uint32_t kWitnessCount = 5;
  static constexpr uint32_t kReplicaCount = 3;

  struct TestWitness {
    bool is_reporting = false;
    WitnessState state;
  };

  // Creates the directories and starts every monitor.
  explicit TestCluster(TestClusterOptions options = {});

  Simulation& get_simulation() { return simulation_; }
  SimulatedNetwork& get_network() { return simulation_.get_network(); }
  SimulatedMachine& get_machine(uint32_t id) { return *machines_[id]; }
  TestMonitor& get_monitor(uint32_t id) { return *monitors_[id]; }
  Replica& get_replica(uint32_t id) { return monitors_[id]->get_replica(); }
  Status get_status(uint32_t id) { return get_replica(id).get_status(); }
  TestWitness& get_witness(uint32_t id) { return witnesses_[id]; }
  const TestHistory& get_history() const { return history_; }
  std::vector<uint32_t> list_running_monitors() const;
  // Returns the hashes of the map of monitor `id` and of all its predecessors.
  std::set<uint64_t> collect_hashes(uint32_t id) const;

  void start_monitor(uint32_t id);
  // Kills the monitor if it runs, and starts it, from `disk` if that is given.
  void restart_monitor(uint32_t id, const std::optional<DiskSnapshot>& disk = std::nullopt);
  // Later starts of monitor `id` are on a new machine, whose address is returned.
  Address move_monitor(uint32_t id);
  // The first `count` witnesses report from now on.
  void start_witnesses(uint32_t count = kWitnessCount);

  // Returns the running leader with the highest ballot.
  std::optional<uint32_t> find_leader();
  uint32_t wait_for_leader();
  // Waits until the running members all vote, follow one leader and have one map. Returns their
  // ids, with the leader's first.
  std::vector<uint32_t> wait_for_convergence();

  // Proposes a unique command of at least `size_bytes`. The result is the map that it produced.
  void propose(uint32_t id, Callback<Result<TestMap>> on_done, size_t size_bytes = 0);
  Future<Result<TestMap>> propose(uint32_t id, size_t size_bytes = 0);
  // Proposes a command at the leader and waits until it commits.
  TestMap commit_command();
  Future<Result<void>> confirm_leadership(uint32_t id);

 private:
  std::vector<uint32_t> list_running_members();
  bool has_converged();
  void send_witness_reports(SimulatedProcess& process);

  TestClusterOptions options_;
  TestHistory history_;
  std::vector<TestWitness> witnesses_{kWitnessCount};
  uint64_t command_count_ = 0;
  std::vector<SimulatedMachine*> machines_;
  std::vector<TestMonitor*> monitors_;
  Simulation simulation_;
};

}  // namespace reckon::paxos
