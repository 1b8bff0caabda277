#include "net/thread_pool.h"

#include <gtest/gtest.h>

#include <future>

#include "common/units.h"

namespace reckon::net {
namespace {

TEST(ThreadPool, AddsAThreadOnlyAfterEveryThreadHasStalled) {
  for (const std::chrono::milliseconds stall_timeout : {20ms, 3'600'000ms}) {
    std::promise<void> release;
    std::promise<void> completion;
    ThreadPool pool(/*max_thread_count=*/1, stall_timeout);
    std::promise<void> start;
    pool.submit([&start, released = release.get_future()] {
      start.set_value();
      released.wait();
    });
    start.get_future().wait();
    std::this_thread::sleep_for(30ms);
    pool.submit([&completion] { completion.set_value(); });
    const bool expects_thread = stall_timeout < 30ms;
    EXPECT_EQ(completion.get_future().wait_for(expects_thread ? 60s : 100ms),
              expects_thread ? std::future_status::ready : std::future_status::timeout);
    release.set_value();
    pool.wait_until_idle();
  }
}

TEST(ThreadPool, SerialPoolNeverRunsTwoItemsAtOnce) {
  std::promise<void> release;
  std::promise<void> completion;
  ThreadPool pool{ThreadPool::Serial()};
  pool.submit([released = release.get_future()] { released.wait(); });
  std::this_thread::sleep_for(1100ms);
  pool.submit([&completion] { completion.set_value(); });
  EXPECT_EQ(completion.get_future().wait_for(100ms), std::future_status::timeout);
  release.set_value();
  pool.wait_until_idle();
}

}  // namespace
}  // namespace reckon::net
