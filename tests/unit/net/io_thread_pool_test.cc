#include "net/io_thread_pool.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <atomic>
#include <future>
#include <latch>
#include <list>

#include "common/units.h"

namespace reckon::net {
namespace {

class IoThreadPoolTest : public testing::Test {
 protected:
  using Direction = IoThreadPool::Direction;
  using StepResult = IoThreadPool::StepResult;

  // The socket is writable. Its peer is the last of `descriptors_`.
  std::optional<IoThreadPool::SocketId> add_socket(std::string key_name,
                                                   IoThreadPool::StepFunction run_step) {
    std::array<int, 2> sockets{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    for (const int socket : sockets) descriptors_.emplace_back(socket);
    return pool_->add_socket(sockets[0], {std::move(key_name)}, std::move(run_step));
  }

  void start_sender(std::string key_name, IoThreadPool::StepFunction run_step) {
    pool_->start_steps(add_socket(std::move(key_name), std::move(run_step)).value(),
                       Direction::Send);
  }

  std::list<FileDescriptor> descriptors_;
  // Tests destroy it before the variables that their steps use.
  std::optional<IoThreadPool> pool_{std::in_place, [] { ADD_FAILURE() << "out of memory"; }};
};

TEST_F(IoThreadPoolTest, StartsThreadsOnlyOnDemandAndUpToItsLimit) {
  pool_->set_max_thread_count(0);
  EXPECT_FALSE(add_socket("", nullptr));
  pool_->set_max_thread_count(2);
  EXPECT_EQ(pool_->get_thread_count(), 0);
  ASSERT_TRUE(add_socket("", nullptr));
  EXPECT_EQ(pool_->get_thread_count(), 1);

  std::latch started(8);
  for (int count = 0; count < 8; ++count) {
    start_sender("", [&, is_first = true](Direction) mutable {
      if (std::exchange(is_first, false)) started.count_down();
      return StepResult::Continue;
    });
  }
  started.wait();
  EXPECT_EQ(pool_->get_thread_count(), 2);
  pool_.reset();
}

TEST_F(IoThreadPoolTest, KeysGetEqualSharesWhateverTheirSocketCounts) {
  pool_->set_max_thread_count(1);
  std::atomic<int> heavy_step_count = 0;
  for (int count = 0; count < 40; ++count) {
    start_sender("heavy", [&](Direction) {
      ++heavy_step_count;
      return StepResult::Continue;
    });
  }
  std::promise<int> heavy_share;
  start_sender("light", [&, step_count = 0, initial_count = 0](Direction) mutable {
    if (step_count == 0) initial_count = heavy_step_count;
    if (step_count++ < 1000) return StepResult::Continue;
    heavy_share.set_value(heavy_step_count - initial_count);
    return StepResult::Done;
  });
  EXPECT_NEAR(heavy_share.get_future().get(), 1000, 50);
  pool_.reset();
}

TEST_F(IoThreadPoolTest, WaitingDirectionRunsOnceTheSocketIsReady) {
  std::array<std::promise<void>, 2> steps;
  const auto id = add_socket("", [&](Direction direction) {
    steps[static_cast<size_t>(direction)].set_value();
    return StepResult::Done;
  });
  pool_->start_steps(id.value(), Direction::Receive);
  pool_->start_steps(id.value(), Direction::Send);
  steps[1].get_future().wait();
  const std::future<void> received = steps[0].get_future();
  EXPECT_EQ(received.wait_for(10ms), std::future_status::timeout);
  ASSERT_EQ(::send(descriptors_.back().get(), "x", 1, 0), 1);
  received.wait();
  pool_.reset();
}

TEST_F(IoThreadPoolTest, StartDuringTheLastStepIsNotLostAndRemovalWaitsForAStep) {
  std::atomic<int> started_count = 0;
  std::atomic<int> ended_count = 0;
  std::latch restarted(1);
  const auto id = add_socket("", [&](Direction) {
    ++started_count;
    restarted.wait();
    std::this_thread::sleep_for(20ms);
    ++ended_count;
    return StepResult::Done;
  });
  pool_->start_steps(id.value(), Direction::Send);
  while (started_count < 1) std::this_thread::yield();
  pool_->start_steps(id.value(), Direction::Send);
  restarted.count_down();
  while (started_count < 2) std::this_thread::yield();
  pool_->remove_socket(id.value());
  EXPECT_EQ(ended_count, 2);
}

}  // namespace
}  // namespace reckon::net
