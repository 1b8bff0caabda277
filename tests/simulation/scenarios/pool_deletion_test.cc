// Deletions and re-creations of the pool, against requests in progress and outdated maps.

#include "client/pool_name.h"
#include "client/stream_reader.h"
#include "client/stream_writer.h"
#include "protocol/list_messages.h"
#include "simulation/runtime/outcome_name.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class PoolDeletion : public Scenario {
 protected:
  using Scenario::Scenario;

  Future<Result<Epoch>> start_deletion(bool deletes_objects) {
    return start_task(tasks, history.delete_pool(cluster, *find_pool(), deletes_objects));
  }

  Result<PoolInfo> create_pool() {
    return cluster.wait_for(history.create_pool(cluster, cluster.get_options().pool));
  }

  void recreate_pool() {
    ASSERT_EQ(wait_for_result(start_deletion(/*deletes_objects=*/true)), "ok");
    ASSERT_TRUE(create_pool());
  }

  const PoolInfo* find_pool() const { return cluster.get_latest_map()->find_pool("default"); }

  void wait_for_phase(PoolPhase phase) {
    wait_until([&] { return find_pool() != nullptr && find_pool()->phase == phase; });
  }

  template <typename Awaitable>
  std::string wait_for_result(Awaitable awaitable) {
    return std::string(get_outcome(cluster.wait_for(std::move(awaitable))));
  }

  std::string get_warnings() {
    const ClusterStatus status = cluster.wait_for(cluster.call_admin(GetStatusRequest{})).value();
    return fmt::format("{}", fmt::join(status.warnings, "\n"));
  }

  // The members still reach each other, and clients reach them.
  void isolate_members() {
    for (const SimulatedServer* const server : cluster.get_servers()) {
      if (server == &a || server == &b || server == &c) continue;
      cluster.get_network().partition_machines(
          {&a.get_machine(), &b.get_machine(), &c.get_machine()}, {&server->get_machine()});
    }
  }

  // Starts a deletion whose first check finds the pool empty. The pool is frozen after `action`.
  Future<Result<Epoch>> start_deletion_around(const std::function<void()>& action) {
    FrameHold& first_check = holds.hold_replies<FindObjectRequest>();
    Future<Result<Epoch>> deletion = start_deletion(/*deletes_objects=*/false);
    wait_for_frame(first_check);
    action();
    holds.release_frames(first_check);
    wait_for_phase(PoolPhase::Frozen);
    return deletion;
  }

  History& history = cluster.get_history();
  SimulatedClient& client = cluster.add_client();
  TaskScope tasks;
};

TEST_F(PoolDeletion, PoolWithAnObjectIsNeitherDeletedNorFrozen) {
  put_value(a, "key", "value");
  const Epoch epoch = cluster.get_latest_map()->get_epoch();
  EXPECT_EQ(wait_for_result(start_deletion(/*deletes_objects=*/false)), "unsafe");
  EXPECT_EQ(cluster.get_latest_map()->get_epoch(), epoch);

  ASSERT_EQ(run_mutation(a, make_delete("key")), "applied");
  EXPECT_EQ(wait_for_result(start_deletion(/*deletes_objects=*/false)), "ok");
  EXPECT_EQ(wait_for_result(history.get_object(client, {"key"})), "pool_not_found");
}

TEST_F(PoolDeletion, PutAfterTheFirstCheckFailsTheDeletionAndWritesResume) {
  EXPECT_EQ(wait_for_result(start_deletion_around([&] { put_value(a, "key", "value"); })),
            "unsafe");
  EXPECT_EQ(read_value(a, "key"), "value");
  EXPECT_EQ(wait_for_result(history.put_object(client, {"other"})), "ok");
}

TEST_F(PoolDeletion, CheckFindsAnObjectThatThePrimaryIndexLacks) {
  put_value(a, "key", "value");
  a.get_faulty_store()->set_wrong_row(pg, {make_object_key("key")}, IndexFaultScope::WholeIndex);
  EXPECT_EQ(wait_for_result(start_deletion(/*deletes_objects=*/false)), "unsafe");
  EXPECT_EQ(read_value(b, "key"), "value");
}

TEST_F(PoolDeletion, CheckWaitsForAPendingPut) {
  FrameHold& appends = holds.hold_messages<AppendRequest>();
  MutateFuture put;
  const auto deletion = start_deletion_around([&] {
    put = start_mutation(a, make_put("key", "value"));
    wait_for_frame(appends);
  });
  cluster.run_for(200ms);
  holds.release_frames(appends);
  EXPECT_EQ(wait_for_outcome(put), "applied");
  EXPECT_EQ(wait_for_result(deletion), "unsafe");
}

TEST_F(PoolDeletion, CheckWaitsUntilThePrimaryIsFrozen) {
  FrameHold& watches = holds.hold_replies<WatchMapRequest>({.destination = &a});
  FrameHold& heartbeats = holds.hold_replies<HeartbeatRequest>({.destination = &a});
  const auto deletion = start_deletion_around([] {});
  cluster.run_for(200ms);
  put_value(a, "key", "value");
  holds.release_frames(watches);
  holds.release_frames(heartbeats);
  EXPECT_EQ(wait_for_result(deletion), "unsafe");
}

TEST_F(PoolDeletion, FrozenPrimaryRefusesAPutAfterTheCheck) {
  const auto deletion = start_deletion_around([] {});
  FrameHold& second_check = holds.hold_replies<FindObjectRequest>();
  cluster.run_for(200ms);
  EXPECT_EQ(run_mutation(a, make_put("key", "value")), "unavailable");
  EXPECT_EQ(read_value(a, "key"), "not_found");
  holds.release_frames(second_check);
  EXPECT_EQ(wait_for_result(deletion), "ok");
}

TEST_F(PoolDeletion, WritesResumeIfTheCheckGetsNoAnswer) {
  const auto deletion = start_deletion_around([&] { holds.hold_messages<FindObjectRequest>(); });
  cluster.run_for(200ms);
  EXPECT_EQ(wait_for_result(history.put_object(client, {"key"})), "ok");
  EXPECT_EQ(wait_for_result(deletion), "unavailable");
}

TEST_F(PoolDeletion, OnlyOneOfSeveralOverlappingRequestsSucceeds) {
  const auto first = start_deletion_around([&] { holds.hold_messages<FindObjectRequest>(); });
  const auto forcing = start_deletion(/*deletes_objects=*/true);
  wait_for_phase(PoolPhase::Fencing);
  const auto joining = start_deletion(/*deletes_objects=*/true);
  EXPECT_EQ(wait_for_result(first), "pool_not_found");
  EXPECT_EQ(wait_for_result(forcing), "ok");
  EXPECT_EQ(wait_for_result(joining), "pool_not_found");
}

TEST_F(PoolDeletion, NewLeaderResumesEachPhaseWithoutARequest) {
  std::ignore = start_deletion_around([&] { holds.hold_messages<FindObjectRequest>(); });
  tasks.cancel_all();
  SimulatedMonitor& first_leader = *cluster.find_leader();
  first_leader.crash();
  first_leader.start();
  holds.stop_all_holds();
  wait_for_phase(PoolPhase::Fencing);
  SimulatedMonitor& second_leader = *cluster.find_leader();
  second_leader.crash();
  second_leader.start();
  wait_until([&] { return find_pool() == nullptr; });
}

TEST_F(PoolDeletion, NameStaysReservedWhileIsolatedMembersServe) {
  ASSERT_EQ(wait_for_result(history.put_object(client, {"key"})), "ok");
  isolate_members();
  const auto deletion = start_deletion(/*deletes_objects=*/true);
  cluster.run_for(30s);
  EXPECT_EQ(wait_for_result(history.put_object(client, {"key"})), "ok");
  ASSERT_FALSE(deletion.is_ready());
  EXPECT_EQ(get_outcome(create_pool()), "unavailable");
  const std::string expected_warning = "pool \"default\" is being deleted: waiting for " +
                                       format_node_ids({a.get_id(), b.get_id(), c.get_id()});
  EXPECT_NE(get_warnings().find(expected_warning), std::string::npos) << get_warnings();

  cluster.get_network().heal_partitions();
  EXPECT_EQ(wait_for_result(deletion), "ok");
  ASSERT_TRUE(create_pool());
  EXPECT_EQ(wait_for_result(history.get_object(client, {"key"})), "not_found");
}

TEST_F(PoolDeletion, FinishesOnceEveryMemberIsDeclaredLost) {
  put_value(a, "key", "value");
  crash_nodes({a, b, c});
  const auto deletion = start_deletion(/*deletes_objects=*/true);
  cluster.run_for(5s);
  change_nodes(NodeAction::DeclareLost, {a, b});
  cluster.run_for(5s);
  EXPECT_FALSE(deletion.is_ready());
  change_nodes(NodeAction::DeclareLost, {c});
  EXPECT_EQ(wait_for_result(deletion), "ok");
}

TEST_F(PoolDeletion, DataStaysUntilNoColdStartCanUndoTheDeletion) {
  put_value(a, "key", "value");
  cluster.run_for(1s);
  SimulatedMonitor& follower =
      cluster.get_monitors()[(cluster.find_leader()->get_options().id.value + 1) % 3];
  follower.crash();
  crash_nodes({c, d, e, f});
  const auto deletion = start_deletion(/*deletes_objects=*/true);
  cluster.run_for(20s);
  ASSERT_NE(find_pool(), nullptr);
  EXPECT_EQ(get_stored_version(a, "key"), 1);
  follower.start();
  EXPECT_EQ(wait_for_result(deletion), "ok");
}

TEST_F(PoolDeletion, ResumesAfterAPowerLossOfEveryServer) {
  put_value(a, "key", "value");
  isolate_members();
  const auto deletion = start_deletion(/*deletes_objects=*/true);
  wait_for_phase(PoolPhase::Fencing);
  for (SimulatedServer* const server : cluster.get_servers()) server->crash(CrashMode::PowerLoss);
  cluster.get_network().heal_partitions();
  for (SimulatedServer* const server : cluster.get_servers()) server->start();
  EXPECT_EQ(wait_for_result(deletion), "ok");
}

class PoolDeletionWithLongLeases : public PoolDeletion {
 protected:
  PoolDeletionWithLongLeases()
      : PoolDeletion([](ClusterOptions& options) { options.monitor.lease_duration = 5s; }) {}
};

TEST_F(PoolDeletionWithLongLeases, WaitsForTheLeaseOfAnUnsealedMember) {
  put_value(a, "key", "value");
  cluster.run_for(1s);
  isolate_from_servers(c);
  ASSERT_EQ(read_value(c, "key"), "value");
  ASSERT_EQ(wait_for_result(start_deletion(/*deletes_objects=*/true)), "ok");
  EXPECT_EQ(read_value(c, "key"), "unavailable");
}

class PoolRecreation : public PoolDeletion {
 protected:
  PoolRecreation()
      : PoolDeletion([](ClusterOptions& options) {
          options.client.chunk_size = kChunkSize;
          options.client.chunk_window = 1;
        }) {}

  RequestRouter& get_router() { return client.get_core().get_router(); }

  static constexpr size_t kChunkSize = 1000;
};

TEST_F(PoolRecreation, FirstCallsOfAnExistingClientReachTheNewPool) {
  ASSERT_EQ(wait_for_result(history.put_object(client, {"key"})), "ok");
  recreate_pool();
  EXPECT_EQ(wait_for_result(history.get_object(client, {"key"})), "not_found");
  recreate_pool();
  EXPECT_EQ(wait_for_result(history.put_object(client, {"key"})), "ok");
  recreate_pool();
  EXPECT_EQ(wait_for_result(history.put_object(client, {"key"}, 3 * kChunkSize)), "ok");
  recreate_pool();
  EXPECT_EQ(wait_for_result(history.list_objects(client, "default")), "ok");
}

TEST_F(PoolRecreation, PutWaitsForTheRefusalOfItsSendToTheOldPool) {
  ASSERT_EQ(wait_for_result(history.put_object(client, {"key"})), "ok");
  recreate_pool();
  FrameHold& refusal = holds.hold_replies<MutateRequest>();
  const auto put = history.put_object(client, {"key"});
  cluster.run_for(1s);
  holds.release_frames(refusal);
  EXPECT_EQ(wait_for_result(put), "ok");
}

TEST_F(PoolRecreation, PutThatTheOldPoolMayHaveAppliedIsNotSentToTheNewOne) {
  FrameHold& replies = holds.hold_replies<MutateRequest>();
  const auto put = history.put_object(client, {"key"});
  wait_for_frame(replies);
  recreate_pool();
  replies.stop_holding();
  EXPECT_EQ(wait_for_result(put), "outcome_unknown");
  EXPECT_EQ(wait_for_result(history.get_object(client, {"key"})), "not_found");
}

TEST_F(PoolRecreation, OutdatedNodesDoNotProveThatAPoolIsAbsent) {
  ASSERT_EQ(wait_for_result(start_deletion(/*deletes_objects=*/true)), "ok");
  EXPECT_EQ(wait_for_result(history.get_object(client, {"key"})), "pool_not_found");
  isolate_members();
  cluster.get_network().partition_machines({&client.get_machine()},
                                           {&d.get_machine(), &e.get_machine(), &f.get_machine()});
  // A monitor would relay the client's calls to those nodes.
  for (const SimulatedMonitor& monitor : cluster.get_monitors()) {
    cluster.get_network().block_port(client.get_machine(), monitor.get_machine());
  }
  ASSERT_TRUE(create_pool());
  EXPECT_EQ(wait_for_result(history.get_object(client, {"key"})), "unavailable");
}

TEST_F(PoolRecreation, VersionFromTheOldPoolMeetsNoCondition) {
  const Version old_version = cluster.wait_for(history.put_object(client, {"key"})).value();
  recreate_pool();
  const Version new_version =
      cluster.wait_for(history.put_object(cluster.add_client(), {"key"})).value();
  EXPECT_GT(new_version, old_version);
  EXPECT_EQ(wait_for_result(history.remove_object(client, {"key"}, {old_version})),
            "condition_failed");
  EXPECT_EQ(wait_for_result(history.remove_object(client, {"key"}, {new_version})), "ok");
}

TEST_F(PoolRecreation, OpenStreamsFailAndLeaveTheNewPoolUnchanged) {
  ASSERT_EQ(wait_for_result(history.put_object(client, {"key"}, 3 * kChunkSize)), "ok");
  StreamReader reader =
      cluster.wait_for(StreamReader::open(get_router(), {"default", "key"}, {})).value();
  StreamWriter writer(get_router(), {"default", "other"}, {});
  ASSERT_TRUE(cluster.wait_for(writer.write(Bytes::from_string(std::string(3 * kChunkSize, 'x')))));
  recreate_pool();
  ASSERT_EQ(wait_for_result(history.put_object(client, {"key"}, 3 * kChunkSize)), "ok");

  EXPECT_EQ(wait_for_result(reader.read()), "object_changed");
  EXPECT_EQ(wait_for_result(writer.finish({})), "unavailable");
  EXPECT_EQ(wait_for_result(history.get_object(client, {"other"})), "not_found");
}

TEST_F(PoolRecreation, PinnedNameNeverReachesTheNewPool) {
  const std::string pinned_name = pin_pool_name("default", pg.pool);
  const auto put_object = [&] {
    return wait_for_result(get_router().mutate_key(pinned_name, make_put("key", "value"), 10s));
  };
  EXPECT_EQ(put_object(), "ok");
  ASSERT_EQ(wait_for_result(start_deletion(/*deletes_objects=*/true)), "ok");
  EXPECT_EQ(put_object(), "pool_not_found");
  ASSERT_TRUE(create_pool());
  EXPECT_EQ(put_object(), "unavailable");
}

TEST_F(PoolDeletion, NewWriterUsesTheNewPoolDespiteAnIsolatedNode) {
  SimulatedClient& client = cluster.add_client();
  ASSERT_TRUE(cluster.wait_for(history.put_object(client, {"key"}, 20)));
  isolate_from_servers(a);
  wait_for_activation({b, c, d});
  recreate_pool();
  for (const SimulatedServer* const server : cluster.get_servers()) {
    if (server == &a) continue;
    cluster.get_network().partition_machines({&client.get_machine()}, {&server->get_machine()});
  }
  StreamWriter writer(client.get_core().get_router(), {"default", "key"}, {});
  writer.pin_pool(nullptr);
  cluster.run_for(4s);
  cluster.get_network().heal_partitions();
  cluster.run_for(2s);
  EXPECT_EQ(wait_for_result(writer.finish({})), "ok");
}

}  // namespace
}  // namespace reckon::simulation
