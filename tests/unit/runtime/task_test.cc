#include "runtime/task.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

Task<int> double_value(Future<int> input) { co_return 2 * co_await input; }

Task<void> store_doubled(Future<int> input, std::shared_ptr<int> output) {
  *output = co_await double_value(input);
}

Task<void> cancel_own_scope(TaskScope* scope, Future<int> input, std::shared_ptr<int> output) {
  scope->cancel_all();
  *output = 1;
  *output = co_await input;
}

class TaskTest : public testing::Test {
 protected:
  Future<int> input_;
  std::shared_ptr<int> output_ = std::make_shared<int>(0);
  TaskScope scope_;
};

TEST_F(TaskTest, ResumesWithTheFirstValue) {
  scope_.spawn(store_doubled(input_, output_));
  EXPECT_EQ(scope_.get_task_count(), 1);
  input_.get_callback()(21);
  input_.get_callback()(50);
  EXPECT_EQ(*output_, 42);
  EXPECT_EQ(scope_.get_task_count(), 0);
}

TEST_F(TaskTest, RefusesASecondWaiter) {
  scope_.spawn(store_doubled(input_, output_));
  EXPECT_DEATH(scope_.spawn(store_doubled(input_, output_)), "already has a waiter");
}

TEST_F(TaskTest, AcceptsAWaiterAfterTheFirstIsCancelled) {
  scope_.spawn(store_doubled(input_, output_));
  scope_.cancel_all();
  scope_.spawn(store_doubled(input_, output_));
  input_.get_callback()(21);
  EXPECT_EQ(*output_, 42);
}

TEST_F(TaskTest, DoesNotSuspendOnReadyFuture) {
  input_.get_callback()(4);
  scope_.spawn(store_doubled(input_, output_));
  EXPECT_EQ(*output_, 8);
}

TEST_F(TaskTest, CancellationDestroysTheFrameAndIgnoresLaterCallbacks) {
  scope_.spawn(store_doubled(input_, output_));
  scope_.cancel_all();
  EXPECT_EQ(output_.use_count(), 1);
  input_.get_callback()(21);
  EXPECT_EQ(*output_, 0);
}

TEST_F(TaskTest, RunningTaskIsCancelledAtItsNextSuspension) {
  scope_.spawn(cancel_own_scope(&scope_, input_, output_));
  input_.get_callback()(2);
  EXPECT_EQ(*output_, 1);
  EXPECT_EQ(output_.use_count(), 1);
}

}  // namespace
}  // namespace reckon
