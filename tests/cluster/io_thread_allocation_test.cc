// The I/O threads of a client keep running after an allocation has failed on its event loop.

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <atomic>
#include <list>
#include <thread>

#include "failing_allocator.h"
#include "net/io_thread_pool.h"

namespace reckon::net {
namespace {

TEST(IoThreadAllocation, FailureInAddSocketLeavesTheOtherSocketsUsable) {
  constexpr size_t kSocketCount = 20;
  std::list<FileDescriptor> descriptors;
  std::atomic<bool> has_run_step = false;
  IoThreadPool pool([] { ADD_FAILURE() << "an I/O thread is out of memory"; });
  // The thread's allocations precede the step, so none of them is made to fail.
  pool.set_max_thread_count(1);
  const auto run_step = [&](IoThreadPool::Direction) {
    has_run_step = true;
    return IoThreadPool::StepResult::Done;
  };
  size_t failure_count = 0;
  std::vector<IoThreadPool::SocketId> ids;
  while (ids.size() < kSocketCount) {
    // It is always writable.
    const int descriptor = descriptors.emplace_back(::eventfd(0, EFD_CLOEXEC)).get();
    std::optional<IoThreadPool::SocketId> new_id;
    for (int64_t number = 1; !new_id; ++number) {
      start_allocation_failures(number, /*min_size=*/0, /*is_lasting=*/true);
      try {
        new_id = pool.add_socket(descriptor, {}, run_step);
      } catch (const std::bad_alloc&) {
        ++failure_count;
      }
      ASSERT_NE(stop_allocation_failures(), new_id.has_value());
      for (const IoThreadPool::SocketId id : ids) {
        pool.start_steps(id, IoThreadPool::Direction::Send);
        while (!has_run_step.exchange(false)) std::this_thread::yield();
      }
    }
    ids.push_back(*new_id);
  }
  EXPECT_GE(failure_count, kSocketCount);
}

}  // namespace
}  // namespace reckon::net
