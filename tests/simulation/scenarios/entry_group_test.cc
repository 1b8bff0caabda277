#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

// Only the first of the two entries of one mutation reaches the followers.
class PartlyReplicatedGroup : public Scenario {
 protected:
  PartlyReplicatedGroup()
      : Scenario([](ClusterOptions& options) {
          options.node.pg.peer_timeout = 10s;
          // Once a reply is late, each append has one entry.
          options.node.pg.append_window = {.target_delay = 1us, .min_limit = 1};
        }) {}

  void SetUp() override {
    FrameHold& replies = holds.hold_replies<AppendRequest>();
    const MutateFuture slow_put = start_mutation(a, make_put("key", "old"));
    cluster.run_for(600ms);
    holds.release_frames(replies);
    ASSERT_EQ(wait_for_outcome(slow_put), "applied");

    cluster.get_network().set_frame_filter([](const SentFrame& sent) {
      const auto append = decode_message<AppendRequest>(sent);
      const bool ends_group =
          append && !append->entries.empty() && !append->entries.back().is_continued;
      return ends_group ? FrameAction::Hold : FrameAction::Deliver;
    });
    mutation.companions = {make_put("key", "second").object};
    reply = start_mutation(a, mutation);
    cluster.run_for(100ms);
    ASSERT_EQ(get_replica(b).get_end(), 2);
    ASSERT_EQ(get_replica(c).get_end(), 2);
    cluster.get_network().set_frame_filter(nullptr);
  }

  Mutation mutation = make_put("key", "first");
  MutateFuture reply;
};

TEST_F(PartlyReplicatedGroup, CommitsOnlyWithItsLastEntry) {
  EXPECT_FALSE(reply.is_ready());
  EXPECT_EQ(read_value(a, "key"), "old");
  cluster.get_network().release_held_frames();
  EXPECT_EQ(wait_for_outcome(reply), "applied");
  EXPECT_EQ(read_value(b, "key"), "second");
}

TEST_F(PartlyReplicatedGroup, IsDiscardedByPeeringAndExecutesOnRetry) {
  a.crash(CrashMode::PowerLoss);
  wait_for_activation({b, c, d});
  EXPECT_EQ(read_value(b, "key"), "old");
  EXPECT_EQ(run_mutation(b, mutation), "applied");
  EXPECT_EQ(read_value(b, "key"), "second");
}

}  // namespace
}  // namespace reckon::simulation
