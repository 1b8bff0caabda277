#include "client/send_window.h"

#include "unit/client/scripted_cluster.h"

namespace reckon {
namespace {

constexpr MonotonicTime kStart(100s);

// Sends until the window closes or `max_count` requests were sent.
std::vector<SendWindow::Send> fill_window(SendWindow& window, MonotonicTime time,
                                          size_t max_count) {
  std::vector<SendWindow::Send> sends;
  while (sends.size() < max_count && window.is_open(time, /*age=*/0s)) {
    sends.push_back(window.record_send(time));
  }
  return sends;
}

SendWindow make_window(Duration base_latency) {
  SendWindow window;
  window.record_reply(window.record_send(kStart - base_latency), kStart);
  return window;
}

TEST(SendWindow, ScalesTheQueueToTheTargetDelayUntilTheLimitExpires) {
  SendWindow window = make_window(0s);
  window.record_reply(fill_window(window, kStart, 1000).at(999), kStart + 800ms);
  EXPECT_EQ(fill_window(window, kStart + 800ms, 1000).size(), 250);
  EXPECT_TRUE(window.is_open(kStart + 800ms, SendWindow::kPriorityAge));
  EXPECT_EQ(fill_window(window, kStart + 4s, 1000).size(), 1000);
}

TEST(SendWindow, IgnoresALateReplyThatWasOvertaken) {
  SendWindow window = make_window(0s);
  const auto sends = fill_window(window, kStart, 2);
  window.record_reply(sends[1], kStart + 1ms);
  window.record_reply(sends[0], kStart + 800ms);
  EXPECT_EQ(fill_window(window, kStart + 800ms, 1000).size(), 1000);
}

TEST(SendWindow, DoesNotLimitAConnectionWithALongRoundTrip) {
  SendWindow window = make_window(300ms);
  window.record_reply(window.record_send(kStart), kStart + 350ms);
  EXPECT_EQ(fill_window(window, kStart + 350ms, 1000).size(), 1000);
}

TEST_F(ScriptedClusterTest, PutsForAnOverloadedNodeWaitInTheClient) {
  ASSERT_TRUE(put_key());
  get_primary().reply_delay = 600ms;
  ASSERT_TRUE(put_key());
  get_primary().request_ids.clear();

  const std::array puts = {start_put(), start_put(), start_put()};
  EXPECT_EQ(get_outcome(put_key(/*timeout=*/300ms)), "unavailable");
  EXPECT_EQ(get_primary().request_ids.size(), SendWindow::kMinLimit);
  for (const auto& put : puts) EXPECT_EQ(get_outcome(simulation.wait_for(put)), "ok");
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
