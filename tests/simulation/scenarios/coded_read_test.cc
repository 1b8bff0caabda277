#include "protocol/shard_messages.h"
#include "simulation/scenarios/coding_scenario.h"

namespace reckon::simulation {
namespace {

class CodedRead : public CodingScenario {
 protected:
  // Returns the holders that are not `a`, in the order of their slots.
  Nodes list_remote_holders() {
    Nodes holders;
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      if (&get_holder(slot) != &a) holders.emplace_back(get_holder(slot));
    }
    return holders;
  }

  // Leaves `a` with one shard less than it needs, unless `outer_holder` answers.
  void destroy_other_shards(ShardId id) {
    holds.hold_messages<ShardDamageNotice>();
    holds.hold_messages<WriteShardRequest>();
    for (SlotIndex offset = 2; offset < kSlotCount; ++offset) {
      destroy_shard((outer_slot + offset) % kSlotCount, id);
    }
  }

  Duration measure_read_time() {
    const MonotonicTime start_time = get_pg_host(a).get_context().scheduler.get_time();
    EXPECT_EQ(read_value(a, "key"), kValue);
    return get_pg_host(a).get_context().scheduler.get_time() - start_time;
  }
};

TEST_F(CodedRead, SilentHolderDelaysOneReadByTheHedgeDelayAndTheNextNotAtAll) {
  put_coded_value("key");
  measure_read_time();
  const FrameHold& replies =
      holds.hold_replies<ReadShardRequest>({&list_remote_holders().front().get(), &a});
  const Duration hedged_time = measure_read_time();
  EXPECT_GE(hedged_time, 30ms);
  EXPECT_LT(hedged_time, 100ms);
  EXPECT_LT(measure_read_time(), 30ms);
  EXPECT_EQ(replies.frame_count, 1);
}

TEST_F(CodedRead, DelayOfEveryHolderAddsNoRequestToTheNextRead) {
  put_coded_value("key");
  const auto count_shard_reads = [&] {
    uint64_t count = 0;
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      count += get_pg_host(get_holder(slot)).get_shard_service().get_statistics().read_count;
    }
    return count;
  };
  FrameHold& replies = holds.hold_replies<ReadShardRequest>();
  ASSERT_EQ(read_value(a, "key"), "unavailable");
  replies.stop_holding();
  cluster.run_for(100ms);
  ASSERT_EQ(count_shard_reads(), kSlotCount);
  EXPECT_EQ(read_value(a, "key"), kValue);
  cluster.run_for(100ms);
  EXPECT_EQ(count_shard_reads(), kSlotCount + 2);
}

TEST_F(CodedRead, ReplyReportsOnlyTheWaitBeyondTheHedgeDelay) {
  put_coded_value("key");
  const ReadRequest request{{a.get_map()->get_stamp()}, pg.pool, make_object_key("key")};
  SimulatedProcess& client =
      cluster.add_machine("reader").start_process(make_test_key(Role::Client));
  const auto start_read = [&] {
    return client.get_messenger().call(a.get_destination(), request, {10s});
  };
  EXPECT_EQ(cluster.wait_for(start_read())->header.peering_delay, 0ms);

  FrameHold& replies = holds.hold_replies<ReadShardRequest>();
  const auto read = start_read();
  cluster.run_for(300ms);
  holds.release_frames(replies);
  const ReadRequest::Reply reply = cluster.wait_for(read).value();
  EXPECT_EQ(reply.body.data.view(), kValue);
  EXPECT_GT(reply.header.peering_delay, 250ms);
  EXPECT_LT(reply.header.peering_delay, 290ms);
}

TEST_F(CodedRead, ReplyReportsAShortWaitForHoldersOnlyDuringARepair) {
  put_coded_value("key");
  const ReadRequest request{{a.get_map()->get_stamp()}, pg.pool, make_object_key("key")};
  SimulatedProcess& client =
      cluster.add_machine("reader").start_process(make_test_key(Role::Client));
  const auto measure_reported_delay = [&](size_t copy_count) {
    const RecoveryThrottle::Permit permit(get_pg_host(a).get_context().recovery_throttle,
                                          copy_count);
    FrameHold& replies = holds.hold_replies<ReadShardRequest>();
    const auto read = client.get_messenger().call(a.get_destination(), request, {10s});
    cluster.run_for(20ms);
    holds.release_frames(replies);
    return cluster.wait_for(read).value().header.peering_delay;
  };
  EXPECT_EQ(measure_reported_delay(RecoveryThrottle::kLowestPriority), 0ms);
  EXPECT_GT(measure_reported_delay(/*copy_count=*/2), 10ms);
}

TEST_F(CodedRead, NeededHolderIsReachedThroughARelay) {
  destroy_other_shards(put_coded_value("key"));
  cluster.get_network().block_link(a.get_machine(), outer_holder.get_machine());
  cluster.get_network().block_link(outer_holder.get_machine(), a.get_machine());
  std::string value;
  for (int attempt = 0; attempt < 5 && value != kValue; ++attempt) {
    value = read_value(a, "key");
    ASSERT_NE(value, "corrupt");
  }
  EXPECT_EQ(value, kValue);
}

TEST_F(CodedRead, NeededHolderIsAskedWhileItIsDownButRunning) {
  destroy_other_shards(put_coded_value("key"));
  holds.hold_messages<HeartbeatRequest>({.source = &outer_holder});
  holds.hold_replies<ProbeRequest>({.source = &outer_holder});
  const NodeId holder_id = get_table().slots[outer_slot].holders.front().node_id;
  wait_until([&] { return !a.get_map()->get_liveness(holder_id).is_up; });
  EXPECT_EQ(read_value(a, "key"), kValue);
}

TEST_F(CodedRead, StoppedHolderThatMayHaveANeededShardMakesTheObjectUnavailableAndNotCorrupt) {
  destroy_other_shards(put_coded_value("key"));
  outer_holder.crash();
  cluster.run_for(3s);
  EXPECT_EQ(read_value(a, "key"), "unavailable");
  outer_holder.start();
  cluster.run_for(3s);
  EXPECT_EQ(read_value(a, "key"), kValue);
}

TEST_F(CodedRead, MemberWithoutATableGetsItFromAnotherWhileTheMonitorsAreDown) {
  put_coded_value("key");
  for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.crash();
  cluster.run_for(1s);
  get_pg_host(b).get_context().slot_tables.erase_tables([](PgId /*pg*/) { return true; });
  EXPECT_EQ(read_value(b, "key"), kValue);
  EXPECT_EQ(count_events("pg_slot_table_from_member"), 1);
}

TEST_F(CodedRead, ReadUsesTheFormerHolderUntilTheShardsHaveMoved) {
  destroy_other_shards(put_coded_value("key"));
  drain_outer_holder();
  cluster.run_for(2s);
  EXPECT_EQ(read_value(a, "key"), kValue);
}

}  // namespace
}  // namespace reckon::simulation
