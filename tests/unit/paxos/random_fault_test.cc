// Runs seeds 1 to 300. For others:
//   PAXOS_FIRST_SEED=5000 PAXOS_SEED_COUNT=1 paxos_test --gtest_filter='PaxosRandomFaults.*'

#include <gtest/gtest.h>

#include "common/event_counter.h"
#include "unit/paxos/test_cluster.h"

namespace reckon::paxos {
namespace {

// Injects faults under load. Checks that no epoch has two maps, that no deposed leader is
// confirmed, that the commits that must survive do, and that the monitors converge afterwards.
class RandomFaultRun {
 public:
  RandomFaultRun(uint64_t seed, bool changes_members)
      : monitor_count_(seed % 2 == 0 && !changes_members ? 3 : 5),
        changes_members_(changes_members),
        has_disk_faults_(seed % 3 != 0),
        has_witnesses_(seed % 3 != 1),
        cluster_({monitor_count_,
                  seed,
                  {.max_batch_bytes = 64 + seed % 7 * 200,
                   .max_pipeline_depth = 4,
                   .snapshot_threshold_bytes = 100 + seed % 5 * 1000},
                  Bytes::from_string(std::string(300, 'p')),
                  changes_members && seed % 2 == 0 ? 2U : 0U}),
        old_disks_(monitor_count_, std::vector<DiskSnapshot>(1)) {}

  void run() {
    cluster_.wait_for_convergence();
    if (has_witnesses_) cluster_.start_witnesses(3 + draw_below(3));
    cluster_.get_network().get_options() = {.stall_probability = draw_below(3) * 0.005,
                                            .reset_probability = draw_below(3) * 0.002,
                                            .duplicate_probability = draw_below(3) * 0.01};
    const uint32_t steps_per_fault = 2 + draw_below(12);
    for (int step = 0; step < 1000; ++step) {
      for (const uint32_t id : cluster_.list_running_monitors()) apply_load(id);
      if (draw_below(steps_per_fault) == 0) inject_fault(draw_below(monitor_count_));
      cluster_.get_simulation().run_for(draw_below(2) == 0 ? draw_below(1000) * 1us
                                                           : draw_below(150) * 1ms);
    }
    stop_faults();
    cluster_.wait_for_convergence();
    cluster_.commit_command();
    const std::set<uint64_t> hashes = cluster_.collect_hashes(cluster_.wait_for_convergence()[0]);
    for (const TestMap& map : required_maps_) {
      ASSERT_TRUE(hashes.contains(map.hash)) << "epoch " << map.epoch << " was lost";
    }
  }

 private:
  uint32_t draw_below(uint64_t limit) {
    return cluster_.get_simulation().get_random().draw_bits() % limit;
  }

  void apply_load(uint32_t id) {
    const Status status = cluster_.get_status(id);
    if (status.role != ReplicaRole::Learner) damaged_monitors_.erase(id);
    if (status.role != ReplicaRole::Leader) return;
    if (changes_members_) change_members(cluster_.get_replica(id));
    for (uint32_t count = draw_below(4); count > 0; --count) {
      cluster_.propose(id, [this, id](const Result<TestMap>& map) {
        if (map) publish_map(*map, cluster_.get_replica(id).get_commit_stamp());
      });
    }
    const bool is_deposed = status.promised_ballot < cluster_.get_history().highest_leader_ballot;
    cluster_.get_replica(id).confirm_leadership([is_deposed](const Result<void>& result) {
      EXPECT_FALSE(result && is_deposed) << "a deposed leader was confirmed";
    });
  }

  // Stands for MembershipService, which has each change witnessed before the next.
  void change_members(Replica& leader) {
    if (draw_below(20) == 0) changed_id_ = draw_below(monitor_count_);
    MemberChange change{{changed_id_}};
    if (!leader.get_members().contains(change.id)) {
      change.address = cluster_.get_machine(changed_id_).get_address();
    }
    if (!leader.prepare_member_change(change)) return;
    for (uint32_t id = 0; id < TestCluster::kWitnessCount; ++id) {
      if (!cluster_.get_witness(id).state.admit_stamp(leader.get_commit_stamp())) return;
    }
    leader.change_members(change, [](const Result<void>&) {});
    changed_id_ = draw_below(monitor_count_);
  }

  // Every commit must survive, unless a cold start relies on witnesses and meets a rolled-back
  // disk. Then those that kReplicaCount witnesses have seen must survive.
  void publish_map(const TestMap& map, const CommitStamp& stamp) {
    uint32_t witness_count = 0;
    for (uint32_t id = first_informed_witness_; id < TestCluster::kWitnessCount; ++id) {
      witness_count += cluster_.get_witness(id).state.admit_stamp(stamp);
    }
    if (!has_disk_faults_ || !has_witnesses_ || witness_count >= TestCluster::kReplicaCount) {
      required_maps_.push_back(map);
    }
  }

  void inject_fault(uint32_t id) {
    SimulatedMachine& machine = cluster_.get_machine(id);
    const SimulatedMachine& other_machine = cluster_.get_machine(draw_below(monitor_count_));
    if (!machine.is_running()) return restart_monitor(id);
    if (machine.get_process().is_paused()) return machine.get_process().resume();
    old_disks_[id].push_back(machine.get_disk().take_snapshot());
    switch (draw_below(14)) {
      case 0:
        return machine.crash(CrashMode::Kill);
      case 1:
        return machine.get_process().crash_after_disk_operations(draw_below(8),
                                                                 CrashMode::PowerLoss);
      case 2:
        machine.crash(CrashMode::PowerLoss);
        return restart_monitor(id);
      case 3:
        return machine.get_process().pause();
      case 4:
        return cluster_.get_network().isolate_machine(machine);
      case 5:
      case 6:
        return cluster_.get_network().block_link(machine, other_machine);
      case 7:
        machine.get_disk().get_options().max_latency = draw_below(2) == 0 ? 1ms : 400ms;
        return;
      case 8:
        first_informed_witness_ = draw_below(TestCluster::kWitnessCount + 2);
        return;
      case 9:
        // Often leaves no majority of voters, and no running monitor with the latest commit.
        cluster_.get_machine(cluster_.find_leader().value_or(id)).crash(CrashMode::PowerLoss);
        machine.crash(CrashMode::PowerLoss);
        return restart_monitor(id);
      default:
        return cluster_.get_network().heal_partitions();
    }
  }

  // At most a minority has a disk that is empty, old or corrupt and has not yet recovered.
  void restart_monitor(uint32_t id) {
    SimulatedDisk& disk = cluster_.get_machine(id).get_disk();
    const size_t max_damaged_count = changes_members_ ? 1 : monitor_count_ / 2;
    if (has_disk_faults_ && damaged_monitors_.size() < max_damaged_count && draw_below(3) > 0) {
      damaged_monitors_.insert(id);
      disk.restore_snapshot(old_disks_[id][draw_below(old_disks_[id].size())]);
      for (const auto& [name, contents] : disk.take_snapshot()) {
        if (!contents.empty() && draw_below(6) == 0) {
          disk.corrupt_byte(name, draw_below(contents.size()));
        }
      }
    }
    cluster_.start_monitor(id);
  }

  void stop_faults() {
    cluster_.get_network().heal_partitions();
    cluster_.get_network().get_options() = {};
    for (uint32_t id = 0; id < monitor_count_; ++id) {
      SimulatedMachine& machine = cluster_.get_machine(id);
      machine.get_disk().get_options() = {};
      if (!machine.is_running()) cluster_.start_monitor(id);
      machine.get_process().crash_after_disk_operations(SIZE_MAX, CrashMode::Kill);
      machine.get_process().resume();
    }
    cluster_.get_simulation().run_for(5s);
  }

  const uint32_t monitor_count_;
  const bool changes_members_;
  const bool has_disk_faults_;
  const bool has_witnesses_;
  TestCluster cluster_;
  // For each monitor, an empty disk and earlier copies of its disk.
  std::vector<std::vector<DiskSnapshot>> old_disks_;
  std::set<uint32_t> damaged_monitors_;
  // Witnesses with a lower id learn of no commits.
  uint32_t first_informed_witness_ = 0;
  uint32_t changed_id_ = 0;
  std::vector<TestMap> required_maps_;
};

uint64_t get_environment_integer(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

void run_seeds(bool changes_members) {
  const uint64_t first_seed = get_environment_integer("PAXOS_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + get_environment_integer("PAXOS_SEED_COUNT", 300);
  for (uint64_t seed = first_seed; seed < end_seed && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("PAXOS_FIRST_SEED={} PAXOS_SEED_COUNT=1", seed));
    RandomFaultRun(seed, changes_members).run();
  }
  for (const auto& [name, count] : get_event_counts()) fmt::print("{:>10} {}\n", count, name);
}

TEST(PaxosRandomFaults, StaysSafeAndConverges) { run_seeds(/*changes_members=*/false); }

TEST(PaxosRandomFaults, StaysSafeWhileMembersChange) { run_seeds(/*changes_members=*/true); }

}  // namespace
}  // namespace reckon::paxos
