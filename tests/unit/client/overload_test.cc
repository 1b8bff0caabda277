#include "unit/client/scripted_cluster.h"

namespace reckon {
namespace {

TEST_F(ScriptedClusterTest, PutsForAnOverloadedNodeWaitInTheClient) {
  ASSERT_TRUE(put_key());
  get_primary().reply_delay = 600ms;
  ASSERT_TRUE(put_key());
  get_primary().request_ids.clear();

  const std::array puts = {start_put(), start_put(), start_put()};
  EXPECT_EQ(get_outcome(put_key(/*timeout=*/300ms)), "unavailable");
  EXPECT_EQ(get_primary().request_ids.size(), SendWindowOptions{}.min_limit);
  for (const auto& put : puts) EXPECT_EQ(get_outcome(simulation.wait_for(put)), "ok");
}

TEST_F(ScriptedClusterTest, SlowPutsDoNotDelayReads) {
  ASSERT_TRUE(put_key());
  get_primary().reply_delay = 600ms;
  ASSERT_TRUE(put_key());
  const std::array puts = {start_put(), start_put(), start_put()};
  NodeSendWindows& windows = context.node_health.get_send_windows(get_members().front());
  EXPECT_FALSE(windows.get_window(RequestKind::Mutation).is_open(process.get_time()));
  EXPECT_TRUE(windows.get_window(RequestKind::Read).is_open(process.get_time()));
}

TEST_F(ScriptedClusterTest, ManyPutsThatTimeOutAtASilentNodeAreNotAllSentAgain) {
  ASSERT_TRUE(put_key());
  simulation.run_for(1ms);
  get_primary().reply_delay = 1h;
  for (int index = 0; index < 100; ++index) std::ignore = start_put();
  simulation.run_for(1s);
  get_primary().request_ids.clear();
  simulation.run_for(3s);
  EXPECT_LT(get_primary().request_ids.size(), 10);
}

TEST_F(ScriptedClusterTest, UnsentPutFailsAfterAThirdOfItsTimeout) {
  ASSERT_TRUE(put_key());
  get_primary().reply_delay = 600ms;
  ASSERT_TRUE(put_key());

  const std::array puts = {start_put(), start_put()};
  const MonotonicTime start_time = process.get_time();
  EXPECT_EQ(get_outcome(put_key(/*timeout=*/900ms)), "unavailable");
  EXPECT_GE(process.get_time() - start_time, 300ms);
  EXPECT_LT(process.get_time() - start_time, 400ms);
}

}  // namespace
}  // namespace reckon
