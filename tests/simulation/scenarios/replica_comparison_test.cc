#include "pg/holders/copy_page.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class ReplicaComparison : public Scenario {
 protected:
  // Has `nodes` miss a put, an overwrite and a deletion, and then claim them, as release 0.1 could
  // after an incomplete scan.
  void claim_missed_writes(const Nodes& nodes, const Nodes& interim_members) {
    for (const std::string key : {"overwritten", "deleted"}) put_value(a, key, "old");
    cluster.run_for(3s);
    crash_nodes(nodes);
    wait_for_activation(interim_members);
    for (const std::string key : {"overwritten", "created"}) put_value(a, key, "new");
    ASSERT_EQ(run_mutation(a, make_delete("deleted")), "applied");
    cluster.skip_periodic_claim_checks();
    start_nodes(nodes);
    for (SimulatedNode& node : nodes) {
      Store& store = *node.get_store();
      store.commit_entries(pg, store.get_replica(pg).get_end());
      store.add_claim(pg, {0, get_replica(a).committed});
    }
    wait_for_activation({a, b, c});
    ASSERT_EQ(get_stored_version(c, "created"), 0);
  }

  void check_repair() {
    wait_until([&] { return get_digest(b) == get_digest(a) && get_digest(c) == get_digest(a); });
    for (SimulatedNode& node : Nodes{a, b, c}) {
      EXPECT_EQ(read_value(node, "created"), "new");
      EXPECT_EQ(read_value(node, "overwritten"), "new");
      EXPECT_EQ(read_value(node, "deleted"), "not_found");
    }
  }

  VersionDigest get_digest(const SimulatedNode& node) const {
    return node.get_store()->get_contents(pg).digest;
  }
};

TEST_F(ReplicaComparison, ScrubRepairsTwoMembersThatAgreeOnTheWrongContents) {
  claim_missed_writes({b, c}, {a, d, e});
  a.get_store()->start_scrub();
  check_repair();
}

TEST_F(ReplicaComparison, HealthShowsADifferenceUntilItIsRepaired) {
  claim_missed_writes({c}, {a, b, d});
  cluster.get_network().set_frame_filter([](const SentFrame& sent) {
    return decode_message<CopyRequest>(sent) ? FrameAction::Drop : FrameAction::Deliver;
  });
  a.get_store()->start_scrub();
  cluster.run_for(20s);
  const ClusterStatus status = cluster.wait_for(cluster.call_admin(GetStatusRequest{})).value();
  EXPECT_EQ(status.health, Health::Degraded);
  EXPECT_EQ(status.warnings,
            std::vector{fmt::format("the replicas of pg {} differ and are being repaired", pg)});

  cluster.get_network().set_frame_filter(nullptr);
  check_repair();
}

TEST_F(ReplicaComparison, EqualReplicasAreComparedDuringWritesWithoutADifference) {
  a.get_store()->start_scrub();
  for (int index = 0; count_events("pg_replicas_compared") < 2; ++index) {
    ASSERT_LT(index, 3000);
    std::ignore = start_mutation(a, make_put(std::to_string(index % 10), "value"));
    cluster.run_for(1ms);
  }
  EXPECT_EQ(count_events("pg_replicas_differed"), 0);
}

TEST(CopyPage, IsIncompleteWithoutAVerifiedVersion) {
  CopyReply page{.after = 2, .verified_sequences = {{{0, 3}, {4, 5}}}};
  page.objects.push_back({.info = {.sequence = 5}});
  EXPECT_FALSE(is_complete_page(page, {0, 5}));
  page.corrupt_objects.push_back({.info = {.sequence = 3}});
  EXPECT_TRUE(is_complete_page(page, {0, 5}));
  EXPECT_FALSE(is_complete_page(page, {3, 5}));
}

TEST(CopyPage, IsNotMergedIfADeletionOfItsVersionsMayHaveBeenPurged) {
  const CopyReply page{.claimed_prefix_end = 5};
  EXPECT_TRUE(can_merge_page({.claims = {{{0, 9}}}, .purge_floor = 5}, page, {0, 5}));
  EXPECT_FALSE(can_merge_page({.claims = {{{0, 9}}}, .purge_floor = 6}, page, {0, 5}));
  EXPECT_FALSE(can_merge_page({}, page, {0, 5}));
}

}  // namespace
}  // namespace reckon::simulation
