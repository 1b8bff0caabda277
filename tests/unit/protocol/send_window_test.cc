#include "rpc/send_window.h"

#include <gmock/gmock.h>

namespace reckon {
namespace {

constexpr MonotonicTime kStart(100s);

// Sends until the window closes or `max_count` requests were sent.
std::vector<SendWindow::Send> fill_window(SendWindow& window, MonotonicTime time,
                                          size_t max_count) {
  std::vector<SendWindow::Send> sends;
  while (sends.size() < max_count && window.is_open(time)) {
    sends.push_back(window.record_send(time));
  }
  return sends;
}

void record_base_latency(SendWindow& window, Duration base_latency) {
  window.record_reply(window.record_send(kStart - base_latency), kStart);
}

TEST(SendWindow, ScalesTheQueueToTheTargetDelayUntilTheLimitExpires) {
  SendWindow window(SendWindowOptions{});
  record_base_latency(window, 0s);
  window.record_reply(fill_window(window, kStart, 1000).at(999), kStart + 800ms);
  EXPECT_EQ(fill_window(window, kStart + 800ms, 1000).size(), 250);
  EXPECT_EQ(fill_window(window, kStart + 4s, 1000).size(), 1000);
}

TEST(SendWindow, IgnoresALateReplyThatWasOvertaken) {
  SendWindow window(SendWindowOptions{});
  record_base_latency(window, 0s);
  const auto sends = fill_window(window, kStart, 2);
  window.record_reply(sends[1], kStart + 1ms);
  window.record_reply(sends[0], kStart + 800ms);
  EXPECT_EQ(fill_window(window, kStart + 800ms, 1000).size(), 1000);
}

TEST(SendWindow, UnorderedWindowCountsAnOvertakenRequestUntilItsReply) {
  SendWindow window({.is_ordered = false});
  record_base_latency(window, 0s);
  const auto sends = fill_window(window, kStart, 3);
  window.record_reply(sends[2], kStart + 1ms);
  window.record_reply(sends[0], kStart + 800ms);
  EXPECT_EQ(fill_window(window, kStart + 800ms, 1000).size(), 1);
}

TEST(SendWindow, TimelyRepliesRenewTheLimitWhileRequestsWait) {
  SendWindow window(SendWindowOptions{});
  record_base_latency(window, 0s);
  window.record_reply(window.record_send(kStart), kStart + 250ms);
  const auto sends = fill_window(window, kStart + 1100ms, 1000);
  std::array<SendWindow::Waiter, 10> waiters;
  for (SendWindow::Waiter& waiter : waiters) {
    window.add_waiter(waiter, [&] { window.record_send(kStart + 1200ms); });
  }
  window.record_reply(sends.back(), kStart + 1200ms);
  EXPECT_FALSE(window.is_open(kStart + 1500ms));
}

TEST(SendWindow, LimitDoesNotExpireWhileRequestsWait) {
  SendWindow window(SendWindowOptions{});
  window.record_overload(kStart);
  fill_window(window, kStart, 1000);
  SendWindow::Waiter waiter;
  window.add_waiter(waiter, [] {});
  EXPECT_EQ(fill_window(window, kStart + 1min, 1000).size(), 1);
  waiter.unlink();
  EXPECT_EQ(fill_window(window, kStart + 1min, 1000).size(), 1000);
}

TEST(SendWindow, ProbeReopensAWindowThatIsFullOfLostRequests) {
  SendWindow window(SendWindowOptions{});
  window.record_reply(window.record_send(kStart - 2s), kStart);
  ASSERT_EQ(fill_window(window, kStart, 1000).size(), 2);
  EXPECT_FALSE(window.is_open(kStart + 1999ms));

  const auto probes = fill_window(window, kStart + 2s, 1000);
  ASSERT_EQ(probes.size(), 1);
  window.record_reply(probes[0], kStart + 2001ms);
  EXPECT_TRUE(window.is_open(kStart + 2001ms));
}

TEST(SendWindow, OverloadErrorHalvesTheQueue) {
  SendWindow window(SendWindowOptions{});
  const auto sends = fill_window(window, kStart, 100);
  window.record_overload(kStart);
  window.record_failure(sends.back(), kStart);
  EXPECT_EQ(fill_window(window, kStart, 1000).size(), 50);
}

TEST(SendWindow, OldestRequestOfABatchSetsTheLimit) {
  SendWindow window(SendWindowOptions{});
  record_base_latency(window, 0s);
  const SendWindow::Send oldest_send = window.record_send(kStart, 100);
  const SendWindow::Send newest_send = window.record_send(kStart + 1700ms);
  window.record_reply(oldest_send, kStart + 2s);
  window.record_reply(newest_send, kStart + 2s);
  EXPECT_EQ(fill_window(window, kStart + 2s, 1000).size(), 10);
}

TEST(SendWindow, DoesNotLimitAConnectionWithALongRoundTrip) {
  SendWindow window(SendWindowOptions{});
  record_base_latency(window, 300ms);
  window.record_reply(window.record_send(kStart), kStart + 350ms);
  EXPECT_EQ(fill_window(window, kStart + 350ms, 1000).size(), 1000);
}

TEST(SendWindow, ResumesWaitersInOrderWhileItIsOpen) {
  SendWindow window(SendWindowOptions{});
  record_base_latency(window, 0s);
  const MonotonicTime time = kStart + 800ms;
  window.record_reply(window.record_send(kStart), time);
  const auto sends = fill_window(window, time, 1000);
  ASSERT_EQ(sends.size(), 2);

  std::array<SendWindow::Waiter, 4> waiters;
  std::vector<size_t> resumed_indices;
  for (size_t index = 0; index < waiters.size(); ++index) {
    window.add_waiter(waiters[index], [&, index] {
      resumed_indices.push_back(index);
      window.record_send(time);
    });
  }
  waiters[1].unlink();
  window.record_failure(sends[0], time);
  EXPECT_THAT(resumed_indices, testing::ElementsAre(0));
  window.record_reply(sends[1], time + 800ms);
  EXPECT_THAT(resumed_indices, testing::ElementsAre(0, 2));
}

}  // namespace
}  // namespace reckon
