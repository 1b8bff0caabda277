#include <gmock/gmock.h>

#include "common/checksummed_record.h"
#include "paxos/disk_format.h"
#include "paxos/storage.h"
#include "unit/paxos/test_cluster.h"

namespace reckon::paxos {
namespace {

// Safety rule S1 in docs/guarantees.md. M0 leads, and M0 and M2 accept X.
TEST(PaxosRecovery, VoteOfASupersededIncarnationCountsTowardNoQuorum) {
  TestCluster cluster({.monitor_count = 5});
  Simulation& simulation = cluster.get_simulation();
  const auto ids = cluster.wait_for_convergence();
  simulation.run_for(100ms);
  const auto get_machine = [&](size_t rank) { return &cluster.get_machine(ids[rank]); };

  // M0's requests reach only M2, except that those to M4 are delayed. M0 misses M2's recovery.
  bool has_restarted = false;
  std::optional<AcceptRequest> old_heartbeat;
  cluster.get_network().set_frame_filter([&](const SentFrame& sent) {
    if (sent.source != get_machine(0)) {
      return sent.destination == get_machine(0) && sent.frame.kind == FrameKind::Request
                 ? FrameAction::Drop
                 : FrameAction::Deliver;
    }
    if (!old_heartbeat) old_heartbeat = decode<AcceptRequest>(sent.frame.body).value();
    if (sent.destination == get_machine(4)) return FrameAction::Hold;
    return sent.destination == get_machine(2) && !has_restarted ? FrameAction::Deliver
                                                                : FrameAction::Drop;
  });
  ASSERT_TRUE(simulation.run_until([&] { return old_heartbeat.has_value(); }, 1s));
  const DiskSnapshot old_disk = get_machine(2)->get_disk().take_snapshot();
  const auto proposal = cluster.propose(ids[0]);
  simulation.run_for(5ms);

  // M2 forgets X, receives a delayed heartbeat from before X, and recovers from M1, M3 and M4.
  has_restarted = true;
  cluster.restart_monitor(ids[2], old_disk);
  simulation.add_machine("relay")
      .start_process(make_test_key(Role::Monitor))
      .get_messenger()
      .call(get_machine(2)->get_address(), *old_heartbeat, {}, [](const auto&) {});
  ASSERT_TRUE(simulation.run_until(
      [&] { return cluster.get_status(ids[2]).role == ReplicaRole::Follower; }, 250ms));

  // M4 accepts X. M0 now has three acceptances, but only two monitors have X.
  cluster.get_network().release_held_frames();
  simulation.run_for(10ms);
  ASSERT_TRUE(cluster.get_replica(ids[0]).is_leader());
  EXPECT_FALSE(proposal.is_ready());

  // M1, M2 and M3 choose Y for the same epoch.
  get_machine(0)->crash();
  get_machine(4)->crash();
  EXPECT_EQ(cluster.commit_command().epoch, 2);
}

TEST(PaxosRecovery, MonitorWithAnOldOrEmptyDiskDoesNotVote) {
  for (const bool is_empty : {false, true}) {
    TestCluster cluster;
    const auto ids = cluster.wait_for_convergence();
    const DiskSnapshot old_disk = cluster.get_machine(ids[1]).get_disk().take_snapshot();
    cluster.get_network().block_link(cluster.get_machine(ids[0]), cluster.get_machine(ids[2]));
    const TestMap map = cluster.commit_command();
    cluster.get_machine(ids[0]).crash(CrashMode::PowerLoss);
    cluster.restart_monitor(ids[1], is_empty ? DiskSnapshot{} : old_disk);

    cluster.get_simulation().run_for(30s);
    EXPECT_EQ(cluster.find_leader(), std::nullopt);
    EXPECT_EQ(cluster.get_status(ids[1]).role, ReplicaRole::Learner);

    cluster.get_network().heal_partitions();
    cluster.start_monitor(ids[0]);
    cluster.wait_for_convergence();
    EXPECT_TRUE(cluster.collect_hashes(ids[1]).contains(map.hash));
  }
}

TEST(PaxosRecovery, RolledBackLeaderRefusesADelayedFetch) {
  TestCluster cluster;
  Simulation& simulation = cluster.get_simulation();
  const auto ids = cluster.wait_for_convergence();
  const DiskSnapshot old_disk = cluster.get_machine(ids[0]).get_disk().take_snapshot();
  cluster.commit_command();
  const Status status = cluster.get_status(ids[0]);
  const Ballot& ballot = status.promised_ballot;
  cluster.restart_monitor(ids[0], old_disk);

  const FetchRequest request{MonitorId{ids[1]}, ballot, {ballot, status.applied_index}};
  std::string outcome;
  simulation.add_machine("relay")
      .start_process(make_test_key(Role::Monitor))
      .get_messenger()
      .call(
          cluster.get_machine(ids[0]).get_address(), request, {},
          [&](const Result<FetchReply>& reply) { outcome = reply ? "ok" : reply.error().message; });
  ASSERT_TRUE(simulation.run_until([&] { return !outcome.empty(); }, 1s));
  EXPECT_THAT(outcome, testing::HasSubstr("is too old"));
}

TEST(PaxosRecovery, CandidateRefusesALogOlderThanItsSourcePromised) {
  TestCluster cluster;
  Simulation& simulation = cluster.get_simulation();
  SimulatedNetwork& network = cluster.get_network();
  const auto ids = cluster.wait_for_convergence();
  const auto [leader, source, candidate] = std::tuple(ids[0], ids[1], ids[2]);
  const DiskSnapshot old_disk = cluster.get_machine(source).get_disk().take_snapshot();
  network.set_frame_filter([&](const SentFrame& sent) {
    const MessageType type = sent.frame.type;
    if (sent.frame.kind != FrameKind::Request) return FrameAction::Deliver;
    const bool is_dropped =
        (type == AcceptRequest::kType && sent.destination == &cluster.get_machine(candidate)) ||
        (type == PreVoteRequest::kType && sent.source == &cluster.get_machine(source));
    return is_dropped ? FrameAction::Drop : FrameAction::Deliver;
  });
  const TestMap map = cluster.commit_command();
  network.isolate_machine(cluster.get_machine(leader));
  // The source restarts after its promise, while the candidate's own promise waits for its disk.
  auto& disk_options = cluster.get_machine(candidate).get_disk().get_options();
  disk_options = {.min_latency = 200ms, .max_latency = 200ms};
  ASSERT_TRUE(simulation.run_until(
      [&] { return cluster.get_status(source).promised_ballot.proposer == MonitorId{candidate}; },
      5s));
  simulation.run_for(20ms);
  disk_options = {};

  // A duplicate of the candidate's request restores the promise, but not the log.
  cluster.restart_monitor(source, old_disk);
  SimulatedProcess& relay =
      simulation.add_machine("relay").start_process(make_test_key(Role::Monitor));
  const PrepareRequest duplicate{cluster.get_status(candidate).promised_ballot};
  ASSERT_TRUE(simulation
                  .wait_for(relay.get_messenger().call(cluster.get_machine(source).get_address(),
                                                       duplicate, {}))
                  .value()
                  .is_granted);
  EXPECT_TRUE(simulation.run_until(
      [&] { return cluster.get_status(candidate).waiting_for.ends_with("than it promised"); }, 1s));

  network.set_frame_filter(nullptr);
  network.rejoin_machine(cluster.get_machine(leader));
  EXPECT_TRUE(cluster.collect_hashes(cluster.wait_for_convergence()[0]).contains(map.hash));
}

TEST(PaxosRecovery, LearnerVotesOnlyAfterItHasTheLog) {
  TestCluster cluster;
  const uint32_t follower = cluster.wait_for_convergence()[1];
  cluster.get_network().set_frame_filter([](const SentFrame& sent) {
    return sent.frame.type == FetchRequest::kType ? FrameAction::Drop : FrameAction::Deliver;
  });
  cluster.restart_monitor(follower, DiskSnapshot{});
  cluster.get_simulation().run_for(10s);
  EXPECT_EQ(cluster.get_status(follower).role, ReplicaRole::Learner);
  EXPECT_THAT(cluster.get_status(follower).waiting_for, testing::HasSubstr("the leader's log"));
  cluster.get_network().set_frame_filter(nullptr);
  cluster.wait_for_convergence();
}

TEST(PaxosRecovery, RepairsACorruptFileFromTheLeader) {
  for (const char* name : {kSnapshotFileName, kLogFileName}) {
    TestCluster cluster;
    const TestMap map = cluster.commit_command();
    const uint32_t follower = cluster.wait_for_convergence()[1];
    cluster.get_simulation().run_for(100ms);
    cluster.get_machine(follower).get_disk().corrupt_byte(name, 21);
    cluster.restart_monitor(follower);
    EXPECT_NE(cluster.get_monitor(follower).get_map(), map);
    cluster.wait_for_convergence();
    cluster.restart_monitor(follower);
    EXPECT_EQ(cluster.get_monitor(follower).get_map(), map);
  }
}

TEST(PaxosRecovery, RepairsAnUnreadableFileFromTheLeader) {
  TestCluster cluster;
  for (const char* name : {kSnapshotFileName, kLogFileName}) {
    const TestMap map = cluster.commit_command();
    const uint32_t follower = cluster.wait_for_convergence()[1];
    cluster.get_machine(follower).get_disk().find_file(name)->make_sector_unreadable(0);
    cluster.restart_monitor(follower);
    cluster.wait_for_convergence();
    cluster.restart_monitor(follower);
    EXPECT_EQ(cluster.get_monitor(follower).get_map(), map);
  }
}

TEST(PaxosStorage, TornWriteSparesEarlierRecords) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("monitor");
  machine.get_disk().get_options() = {.unsynced_loss_probability = 1, .tear_probability = 1};
  uint64_t durable_index = 0;
  for (int round = 0; round < 100; ++round) {
    SimulatedProcess& process = machine.start_process();
    Storage& storage = process.create_object<Storage>(process, process.get_file_system(), kMiB);
    ASSERT_TRUE(storage.load());
    ASSERT_GE(storage.get_log().get_last_index(), durable_index);
    process.crash_after_disk_operations(round % 15, CrashMode::PowerLoss);
    while (machine.is_running()) {
      storage.append({});
      storage.sync([&, index = storage.get_log().get_last_index()] { durable_index = index; });
      simulation.run_for(10ms);
    }
  }
  EXPECT_GT(durable_index, 100);
}

TEST(PaxosStorage, StaleSectorMakesTheLogAnOldOne) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("monitor");
  SimulatedProcess& process = machine.start_process();
  Storage& storage = process.create_object<Storage>(process, process.get_file_system(), kMiB);
  ASSERT_TRUE(storage.load());
  for (int count = 0; count < 6; ++count) {
    storage.append({});
    storage.sync([] {});
    simulation.run_for(100ms);
  }
  machine.crash(CrashMode::Kill);
  DiskSnapshot files = machine.get_disk().take_snapshot();
  std::string& log = files.at(kLogFileName);
  log.replace(4 * File::kSectorSize, File::kSectorSize,
              log.substr(File::kSectorSize, File::kSectorSize));
  machine.get_disk().restore_snapshot(files);

  const auto contents = read_directory(machine.start_process().get_file_system());
  ASSERT_TRUE(contents);
  EXPECT_EQ(contents->log.get_last_index(), 2);
  EXPECT_EQ(contents->append_offset, 5 * File::kSectorSize);
}

TEST(PaxosDirectory, RefusesAnEvenMemberCountAndASecondCreation) {
  Simulation simulation;
  FileSystem& file_system = simulation.add_machine("monitor").start_process().get_file_system();
  const Members one_member = {{MonitorId{0}, "a:1"}};
  const Members two_members = {{MonitorId{0}, "a:1"}, {MonitorId{1}, "b:1"}};
  EXPECT_TRUE(has_error_code(create_replica_directory(file_system, two_members, {}),
                             ErrorCode::InvalidArgument));
  EXPECT_TRUE(create_replica_directory(file_system, one_member, {}));
  EXPECT_TRUE(has_error_code(create_replica_directory(file_system, one_member, {}),
                             ErrorCode::AlreadyExists));
}

TEST(PaxosDirectory, RefusesANewerFormatVersion) {
  Simulation simulation;
  FileSystem& file_system = simulation.add_machine("monitor").start_process().get_file_system();
  ASSERT_TRUE(replace_file(file_system, kLogFileName, make_checksummed_record(3, "").view()));
  EXPECT_THAT(read_directory(file_system).error().message, testing::HasSubstr("format version 3"));
}

}  // namespace
}  // namespace reckon::paxos
