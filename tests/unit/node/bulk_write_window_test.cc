#include "node/bulk_write_window.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

// Sends a backlog of 1 MiB writes through a window to a model of a disk that serves them in order.
class BulkWriteWindowTest : public testing::Test {
 protected:
  void submit_writes(size_t write_count) {
    for (size_t index = 0; index < write_count; ++index) {
      window_.submit_write(kMiB, [this](BulkWriteWindow::WriteId id) {
        disk_idle_time_ = std::max(disk_idle_time_, process_.get_time()) + transfer_time_;
        const Duration queue_delay = disk_idle_time_ - process_.get_time();
        max_queue_delay_ = std::max(max_queue_delay_, queue_delay);
        process_.start_timer(queue_delay + round_trip_time_, [this, id] {
          ++finished_count_;
          window_.finish_write(id, /*has_committed=*/true);
        });
      });
    }
  }

  // Returns the fraction of the time for which the disk was busy.
  double run_writes(size_t write_count) {
    finished_count_ = 0;
    max_queue_delay_ = 0s;
    const MonotonicTime start_time = process_.get_time();
    submit_writes(write_count);
    EXPECT_TRUE(simulation_.run_until([&] { return finished_count_ == write_count; }, 1h));
    return 1.0 * write_count * transfer_time_ / (process_.get_time() - start_time);
  }

  Simulation simulation_;
  SimulatedProcess& process_ =
      simulation_.add_machine("node").start_process(make_test_key(Role::Node));
  BulkWriteOptions options_;
  BulkWriteWindow window_{options_, process_};
  Duration transfer_time_ = 1ms;
  Duration round_trip_time_ = 2ms;
  MonotonicTime disk_idle_time_;
  // What a small write would have waited for the disk.
  Duration max_queue_delay_{};
  size_t finished_count_ = 0;
};

TEST_F(BulkWriteWindowTest, KeepsTheDiskBusyAndItsQueueShort) {
  EXPECT_GT(run_writes(1000), 0.98);
  EXPECT_LT(max_queue_delay_ / 1ms, 25);
}

TEST_F(BulkWriteWindowTest, ShrinksWhenTheDiskSlowsDown) {
  run_writes(1000);
  transfer_time_ = 5ms;
  run_writes(50);
  EXPECT_GT(run_writes(1000), 0.98);
  EXPECT_LT(max_queue_delay_ / 1ms, 30);
}

TEST_F(BulkWriteWindowTest, KeepsTheDiskBusyIfTheRoundTripExceedsTheTargetLatency) {
  round_trip_time_ = 2 * options_.target_latency;
  run_writes(1000);
  EXPECT_GT(run_writes(1000), 0.95);
}

TEST_F(BulkWriteWindowTest, StalledWritesDelayOthersOnlyBriefly) {
  std::vector<BulkWriteWindow::WriteId> stalled_ids;
  for (int index = 0; index < 2; ++index) {
    window_.submit_write(kMiB, [&](BulkWriteWindow::WriteId id) { stalled_ids.push_back(id); });
  }
  EXPECT_GT(run_writes(1000), 0.8);
  ASSERT_EQ(stalled_ids.size(), 2);
  for (const auto id : stalled_ids) window_.finish_write(id, /*has_committed=*/true);
  EXPECT_GT(run_writes(1000), 0.98);
}

TEST_F(BulkWriteWindowTest, StartsWritesInOrderWhenEachIsRefusedAtOnce) {
  size_t started_count = 0;
  for (size_t index = 0; index < 100; ++index) {
    window_.submit_write(kMiB, [&, index](BulkWriteWindow::WriteId id) {
      EXPECT_EQ(started_count++, index);
      window_.finish_write(id, /*has_committed=*/false);
    });
  }
  simulation_.run_for(5ms);
  EXPECT_EQ(started_count, 100);
}

}  // namespace
}  // namespace reckon
