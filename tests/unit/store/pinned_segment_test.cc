#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

// An idle pg has an uncommitted entry, while another pg's overwrites cause compaction.
class PinnedSegment : public SimulatedStoreTest {
 protected:
  // The second round tests the state that a checkpoint has restored.
  void reclaim_segments() {
    for (int round = 0; round < 2; ++round) {
      for (int count = 0; count < 500; ++count) {
        put_object("overwritten", 4096);
        sync_changes();
      }
      run_for(10s);
      force_checkpoint();
      ASSERT_TRUE(restart_store());
    }
  }

  const PgId idle_pg{kTestPg.pool, kTestPg.index + 1};
  const LogEntry entry = make_test_entry(make_test_object("uncommitted", 1, 100));
};

TEST_F(PinnedSegment, KeepsAStagedEntry) {
  const ActivationId activation{Epoch{1}, 1};
  get_store().add_stage(idle_pg, {activation, 0, {entry}});
  reclaim_segments();
  const auto& stages = get_store().get_replica(idle_pg).stages;
  ASSERT_TRUE(stages.contains(activation));
  EXPECT_THAT(stages.at(activation).tail, testing::ElementsAre(entry));
}

TEST_F(PinnedSegment, KeepsAPendingEntry) {
  get_store().append_entry(idle_pg, entry);
  reclaim_segments();
  EXPECT_THAT(get_store().get_replica(idle_pg).pending, testing::ElementsAre(entry));
}

}  // namespace
}  // namespace reckon
