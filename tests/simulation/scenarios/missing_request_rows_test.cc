// P3 and P9 while a member has yet to fetch the request rows that it lacked when it joined.

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

// `a` misses two puts of one key, and returns as the primary without their rows.
class MissingRequestRows : public Scenario {
 protected:
  MissingRequestRows()
      : Scenario([](ClusterOptions& options) {
          options.node.pg.stage_request_row_count = 1;
          options.node.pg.request_page_row_count = 1;
          options.store.checkpoint_interval_changes = 20;
        }) {}

  void SetUp() override {
    a.crash();
    wait_for_activation({b, c, d});
    first_put = make_put("key", "first");
    ASSERT_EQ(run_mutation(b, first_put), "applied");
    put_value(b, "key", "second");
    fetches = &holds.hold_messages<FetchRequestRowsRequest>();
    a.start();
    wait_for_activation({a, b, c});
    wait_for_frame(*fetches);
    ASSERT_TRUE(lacks_rows(a));
  }

  bool lacks_rows(const SimulatedNode& node) const {
    return !get_replica(node).missing_requests.sequences.is_empty();
  }

  void expect_original_result(SimulatedNode& primary) {
    EXPECT_EQ(run_mutation(primary, first_put), "applied");
    EXPECT_EQ(read_value(primary, "key"), "second");
  }

  // These puts are newer than every missing row, so they need no other node's table.
  void write_until_checkpoint() {
    cluster.run_for(2s);
    const auto count_checkpoints = [&] { return a.get_store()->get_statistics().checkpoint_count; };
    for (const uint64_t count = count_checkpoints();
         count_checkpoints() < count + 2 && !HasFailure();) {
      put_value(a, "other", "value");
    }
  }

  void restart_primary() {
    a.crash(CrashMode::PowerLoss);
    a.start();
    wait_for_activation({a, b, c});
  }

  Mutation first_put;
  FrameHold* fetches = nullptr;
};

TEST_F(MissingRequestRows, PrimaryAsksAMemberForTheRowOfOneRequest) {
  fetches->stop_holding();
  expect_original_result(a);
  Mutation new_put = make_put("key", "third");
  new_put.request_id.creation_time = first_put.request_id.creation_time;
  EXPECT_EQ(run_mutation(a, new_put), "applied");
  EXPECT_EQ(read_value(a, "key"), "third");
  EXPECT_TRUE(lacks_rows(a));
}

TEST_F(MissingRequestRows, StayMissingAfterAReplayAndAfterACheckpoint) {
  for (int count = 0; count < 2; ++count) {
    restart_primary();
    EXPECT_EQ(run_mutation(a, first_put), "unavailable");
    write_until_checkpoint();
  }
  EXPECT_EQ(get_stored_version(a, "key"), 0) << "a range was copied before its request rows";
  fetches->stop_holding();
  expect_original_result(a);
}

TEST_F(MissingRequestRows, AreDurableOnceFetched) {
  write_until_checkpoint();
  fetches->stop_holding();
  wait_until([&] { return !lacks_rows(a); });
  put_value(a, "other", "value");
  holds.hold_messages<FetchRequestRowsRequest>();
  for (int count = 0; count < 2; ++count) {
    restart_primary();
    expect_original_result(a);
    write_until_checkpoint();
  }
}

TEST_F(MissingRequestRows, AreNotTakenAsAbsentFromAMemberThatLacksThem) {
  crash_nodes({b, c, d});
  fetches->stop_holding();
  wait_for_activation({a, e, f});
  EXPECT_EQ(run_mutation(a, first_put), "unavailable");
  write_until_checkpoint();
  EXPECT_TRUE(lacks_rows(a) && lacks_rows(e) && lacks_rows(f));

  d.start();
  wait_for_activation({a, d, e});
  expect_original_result(a);
}

// REC-63. The rows of `a` after its gap fill several pages, of which only the first names the gap.
TEST_F(MissingRequestRows, AreNotTakenAsAbsentFromALaterPage) {
  write_until_checkpoint();
  crash_nodes({b, c, d});
  fetches->stop_holding();
  wait_for_activation({a, e, f});
  cluster.run_for(3s);
  ASSERT_GT(count_events("pg_missing_request_rows_fetched"), 2);
  EXPECT_TRUE(lacks_rows(e) && lacks_rows(f));
  EXPECT_EQ(run_mutation(a, first_put), "unavailable");

  d.start();
  wait_for_activation({a, d, e});
  expect_original_result(a);
}

}  // namespace
}  // namespace reckon::simulation
