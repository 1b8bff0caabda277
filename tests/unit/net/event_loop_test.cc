#include "net/event_loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <csignal>
#include <latch>

#include "common/result.h"

namespace reckon {
namespace {

using testing::ElementsAre;

FileDescriptor create_readable_descriptor() { return FileDescriptor(::eventfd(1, 0)); }

TEST(EventLoop, FiresTimersInOrderAndNeverEarly) {
  EventLoop loop;
  std::vector<TimerId> ids;
  std::vector<TimerId> fired_ids;
  for (const Duration delay : {9ms, 1ms, 5ms}) {
    ids.push_back(loop.start_timer(delay, [&, index = ids.size()] {
      EXPECT_GE(loop.get_time(), ids[index].deadline);
      fired_ids.push_back(ids[index]);
    }));
  }
  loop.cancel_timer(loop.start_timer(0ms, [] { FAIL(); }));
  loop.start_timer(Duration::max(), [] { FAIL(); });
  loop.start_timer(10ms, [&] { loop.stop(); });
  ASSERT_TRUE(loop.run());
  std::ranges::sort(ids);
  EXPECT_EQ(fired_ids, ids);
}

TEST(EventLoop, RunsOutputAfterNestedDeferredCallbacks) {
  EventLoop loop;
  std::vector<std::string> order;
  loop.defer_output([&] { order.emplace_back("output"); });
  loop.defer([&] { loop.defer([&] { order.emplace_back("deferred"); }); });
  loop.stop();
  ASSERT_TRUE(loop.run());
  EXPECT_THAT(order, ElementsAre("deferred", "output"));
}

TEST(EventLoop, RunUntilSendsQueuedOutputBeforeItPolls) {
  EventLoop loop;
  std::vector<std::string> order;
  loop.post([&] { order.emplace_back("posted"); });
  loop.defer_output([&] { order.emplace_back("output"); });
  loop.run_until([&] { return order.size() == 2; });
  EXPECT_THAT(order, ElementsAre("output", "posted"));
}

TEST(EventLoop, EndlessDeferralDoesNotStarveTimers) {
  EventLoop loop;
  const std::function<void()> defer_again = [&] { loop.defer(defer_again); };
  defer_again();
  loop.start_timer(1ms, [&] { loop.stop(); });
  EXPECT_TRUE(loop.run());
}

TEST(EventLoop, RunsEveryCallbackPostedBeforeStopInOrder) {
  constexpr int kCallbackCount = 100'000;
  EventLoop loop;
  int run_count = 0;
  const std::jthread poster([&] {
    for (int index = 0; index < kCallbackCount; ++index) {
      loop.post([&, index] { ASSERT_EQ(run_count++, index); });
    }
    loop.stop();
  });
  ASSERT_TRUE(loop.run());
  EXPECT_EQ(run_count, kCallbackCount);
}

TEST(EventLoop, RunsBackgroundWorkConcurrentlyAndCompletesOnItsOwnThread) {
  constexpr int kThreadCount = 3;
  EventLoop loop(kThreadCount);
  std::latch all_started(kThreadCount);
  int done_count = 0;
  for (int index = 0; index < kThreadCount; ++index) {
    loop.run_in_background([&] { all_started.arrive_and_wait(); },
                           [&, loop_thread = std::this_thread::get_id()] {
                             EXPECT_EQ(std::this_thread::get_id(), loop_thread);
                             if (++done_count == kThreadCount) loop.stop();
                           });
  }
  EXPECT_TRUE(loop.run());
}

TEST(EventLoop, RunsNoCallbackAfterStopWithError) {
  EventLoop loop;
  loop.start_timer(0ms, [&] { loop.stop_with_error({ErrorCode::IoError, "sync failed"}); });
  loop.start_timer(0ms, [] { FAIL(); });
  loop.defer([] { FAIL(); });
  loop.defer_output([] { FAIL(); });
  EXPECT_TRUE(has_error_code(loop.run(), ErrorCode::IoError));
}

TEST(EventLoopDeathTest, ReportsEachTerminationSignal) {
  const auto count_signals = [] {
    EventLoop loop;
    int signal_count = 0;
    loop.handle_termination_signals([&] {
      if (++signal_count == 2) std::_Exit(signal_count);
      std::raise(SIGINT);
    });
    std::raise(SIGTERM);
    std::ignore = loop.run();
  };
  EXPECT_EXIT(count_signals(), testing::ExitedWithCode(2), "");
}

TEST(EventLoop, DiscardsTheEventsOfADescriptorWhoseNumberIsReused) {
  EventLoop loop;
  const FileDescriptor first = create_readable_descriptor();
  FileDescriptor second = create_readable_descriptor();
  loop.watch_descriptor(first.get(), [&] {
    loop.unwatch_descriptor(first.get());
    loop.unwatch_descriptor(second.get());
    second = {};
    second = FileDescriptor(::eventfd(0, 0));
    loop.watch_descriptor(second.get(), EPOLLIN, [](uint32_t) { FAIL(); });
    loop.stop();
  });
  loop.watch_descriptor(second.get(), EPOLLIN, [](uint32_t) { FAIL(); });
  EXPECT_TRUE(loop.run());
}

TEST(EventLoop, RunsACallbackPostedDuringAFullBatchOfHighPriorityEvents) {
  EventLoop loop;
  std::vector<FileDescriptor> descriptors(net::Poller::kBatchSize);
  for (FileDescriptor& descriptor : descriptors) {
    descriptor = create_readable_descriptor();
    loop.watch_descriptor(descriptor.get(), [&] {
      eventfd_t value = 0;
      ::eventfd_read(descriptor.get(), &value);
    });
    bool has_iterated = false;
    loop.defer([&] { has_iterated = true; });
    loop.run_until([&] { return has_iterated; });
  }
  bool has_run = false;
  loop.post([&] { has_run = true; });
  for (const FileDescriptor& descriptor : descriptors) ::eventfd_write(descriptor.get(), 1);
  loop.start_timer(5s, [&] { loop.stop_with_error({}); });
  loop.run_until([&] { return has_run; });
  EXPECT_TRUE(has_run);
}

TEST(EventLoop, LimitedDispatchReturnsToHighPriorityDescriptorsSooner) {
  EventLoop loop;
  const std::array descriptors = {create_readable_descriptor(), create_readable_descriptor(),
                                  create_readable_descriptor()};
  std::string order;
  loop.watch_descriptor(descriptors[0].get(), [&] {
    order += 'H';
    loop.limit_normal_dispatch();
  });
  const auto serve_descriptor = [&](char name) {
    order += name;
    std::this_thread::sleep_for(300us);
  };
  loop.watch_descriptor(descriptors[1].get(), EPOLLIN, [&](uint32_t) { serve_descriptor('a'); });
  loop.watch_descriptor(descriptors[2].get(), EPOLLIN, [&](uint32_t) { serve_descriptor('b'); });
  loop.run_until([&] { return order.size() >= 8; });
  EXPECT_EQ(order, "HaHbHaHb");
}

TEST(EventLoop, BacklogOfMediumPriorityDelaysOnlyNormalDescriptors) {
  constexpr size_t kBatchSize = net::Poller::kBatchSize;
  EventLoop loop;
  loop.enable_medium_priority();
  std::vector<FileDescriptor> descriptors;
  std::string order;
  const auto add_descriptors = [&](size_t count, char name, EventLoop::Priority priority) {
    for (size_t index = 0; index < count; ++index) {
      const int descriptor = descriptors.emplace_back(create_readable_descriptor()).get();
      loop.watch_descriptor(descriptor, EPOLLIN, [&order, name](uint32_t) {
        order += name;
        // Without the backlog, up to four normal descriptors would share an iteration.
        if (name == 'n') std::this_thread::sleep_for(500us);
      });
      loop.set_watch_priority(descriptor, priority);
    }
  };
  add_descriptors(kBatchSize / 2, 'n', EventLoop::Priority::Normal);
  add_descriptors(2 * kBatchSize, 'M', EventLoop::Priority::Medium);
  add_descriptors(1, 'H', EventLoop::Priority::High);
  const std::string iteration = "H" + std::string(kBatchSize, 'M') + "n";
  loop.run_until([&] { return order.size() >= 3 * iteration.size(); });
  EXPECT_EQ(order, iteration + iteration + iteration);
}

TEST(EventLoop, EmulatedProcessesReadAllTheirInputBeforeATimerFires) {
  EventLoop loop;
  loop.set_emulated_process_count(100'000);
  std::vector<FileDescriptor> descriptors(2 * net::Poller::kBatchSize + 1);
  size_t read_count = 0;
  for (FileDescriptor& descriptor : descriptors) {
    descriptor = create_readable_descriptor();
    loop.watch_descriptor(descriptor.get(), EPOLLIN, [&](uint32_t) {
      std::this_thread::sleep_for(10us);
      eventfd_t value = 0;
      read_count += ::eventfd_read(descriptor.get(), &value) == 0;
    });
  }
  loop.start_timer(0s, [&] {
    EXPECT_EQ(read_count, descriptors.size());
    loop.stop();
  });
  ASSERT_TRUE(loop.run());
}

TEST(EventLoop, ServesBusyDescriptorsRoundRobinWithoutDelayingHighPriorityOnes) {
  EventLoop loop;
  std::vector<FileDescriptor> descriptors;
  std::vector<int> call_counts(600);
  int consecutive_normal_count = 0;
  for (int& call_count : call_counts) {
    descriptors.push_back(create_readable_descriptor());
    loop.watch_descriptor(descriptors.back().get(), EPOLLIN, [&](uint32_t) {
      std::this_thread::sleep_for(100us);
      EXPECT_LE(++consecutive_normal_count, 21);
      if (++call_count == 3) loop.stop();
    });
  }
  const FileDescriptor high_priority = create_readable_descriptor();
  loop.watch_descriptor(high_priority.get(), [&] { consecutive_normal_count = 0; });
  ASSERT_TRUE(loop.run());
  EXPECT_EQ(std::ranges::min(call_counts), 2);
}

}  // namespace
}  // namespace reckon
