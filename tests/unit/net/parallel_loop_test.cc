#include "net/parallel_loop.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>

namespace reckon::net {
namespace {

TEST(ParallelLoop, RunsEachItemOnceBeforeItReturns) {
  ThreadPool threads(/*max_thread_count=*/3);
  for (size_t item_count = 0; item_count < 500; ++item_count) {
    std::vector<int> call_counts(item_count);
    run_in_parallel(threads, /*worker_count=*/3, item_count,
                    [&](size_t index) { ++call_counts[index]; });
    ASSERT_THAT(call_counts, testing::Each(1));
  }
}

TEST(ParallelLoop, RunsItemsOnTheCallerAndEveryWorkerAtOnce) {
  ThreadPool threads(/*max_thread_count=*/3);
  std::latch started_items(4);
  std::vector<std::thread::id> thread_ids(4);
  run_in_parallel(threads, /*worker_count=*/3, thread_ids.size(), [&](size_t index) {
    started_items.arrive_and_wait();
    thread_ids[index] = std::this_thread::get_id();
  });
  EXPECT_THAT(thread_ids, testing::Contains(std::this_thread::get_id()).Times(1));
}

TEST(ParallelLoop, DoesNotWaitForAWorkerThatHasNotStarted) {
  std::promise<void> release;
  ThreadPool threads(ThreadPool::Serial{});
  threads.submit([released = release.get_future()] { released.wait(); });
  size_t call_count = 0;
  run_in_parallel(threads, /*worker_count=*/1, /*item_count=*/10, [&](size_t) { ++call_count; });
  EXPECT_EQ(call_count, 10);
  release.set_value();
  threads.wait_until_idle();
  EXPECT_EQ(call_count, 10);
}

}  // namespace
}  // namespace reckon::net
