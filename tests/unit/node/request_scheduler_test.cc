#include "rpc/request_scheduler.h"

#include <gtest/gtest.h>

#include <deque>

#include "node/node_options.h"
#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

// Sends a backlog of 1 MiB writes through a scheduler to a model of a disk that serves them in
// order.
class RequestSchedulerTest : public testing::Test {
 protected:
  void submit_writes(size_t write_count) {
    for (size_t index = 0; index < write_count; ++index) {
      scheduler_.submit_request(
          "key", kMiB, MonotonicTime::max(), [this](RequestScheduler::Grant grant) {
            disk_idle_time_ = std::max(disk_idle_time_, process_.get_time()) + transfer_time_;
            const Duration queue_delay = disk_idle_time_ - process_.get_time();
            max_queue_delay_ = std::max(max_queue_delay_, queue_delay);
            process_.start_timer(queue_delay + round_trip_time_, [this, id = *grant.id] {
              ++finished_count_;
              scheduler_.finish_request(id, /*has_succeeded=*/true);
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
  RequestSchedulerOptions options_;
  RequestScheduler scheduler_{options_, process_};
  Duration transfer_time_ = 1ms;
  Duration round_trip_time_ = 2ms;
  MonotonicTime disk_idle_time_;
  // What a small write would have waited for the disk.
  Duration max_queue_delay_{};
  size_t finished_count_ = 0;
};

TEST_F(RequestSchedulerTest, KeepsTheDiskBusyAndItsQueueShort) {
  EXPECT_GT(run_writes(1000), 0.98);
  EXPECT_LT(max_queue_delay_ / 1ms, 25);
}

TEST_F(RequestSchedulerTest, KeyThatUsedOnlySpareCapacityPassesABurst) {
  const RequestSchedulerOptions options{.max_credit_bytes = 5 * kMiB};
  RequestScheduler scheduler(options, process_);
  size_t finished_count = 0;
  const auto send_steady_request = [&] {
    scheduler.submit_request("steady", kMiB, MonotonicTime::max(),
                             [&](RequestScheduler::Grant grant) {
                               scheduler.finish_request(grant.id.value(), /*has_succeeded=*/true);
                               ++finished_count;
                             });
    simulation_.run_for(1ms);
  };
  for (int count = 0; count < 20; ++count) send_steady_request();
  for (int count = 0; count < 20; ++count) {
    scheduler.submit_request("burst", kMiB, MonotonicTime::max(), [](RequestScheduler::Grant) {});
  }
  simulation_.run_for(1ms);
  send_steady_request();
  EXPECT_EQ(finished_count, 21);
}

TEST_F(RequestSchedulerTest, ShrinksWhenTheDiskSlowsDown) {
  run_writes(1000);
  transfer_time_ = 5ms;
  run_writes(50);
  EXPECT_GT(run_writes(1000), 0.98);
  EXPECT_LT(max_queue_delay_ / 1ms, 30);
}

TEST_F(RequestSchedulerTest, KeepsTheDiskBusyIfTheRoundTripExceedsTheTargetLatency) {
  round_trip_time_ = 2 * options_.target_latency;
  run_writes(1000);
  EXPECT_GT(run_writes(1000), 0.95);
}

TEST_F(RequestSchedulerTest, UrgentRequestsThatFindLongWritesShortenTheQueueForAWhile) {
  options_ = NodeOptions().scheduler.bulk_write;
  std::optional<Duration> write_delay;
  Timer timer(process_);
  const std::function<void()> send_urgent_request = [&] {
    if (write_delay) scheduler_.record_urgent_request(*write_delay);
    timer.start(50ms, send_urgent_request);
  };
  send_urgent_request();
  write_delay = 3ms;
  EXPECT_GT(run_writes(1000), 0.98);

  write_delay = 10ms;
  run_writes(1000);
  // One write at a time takes 3 ms, and the pause after it at most as long.
  EXPECT_NEAR(run_writes(1000), 0.17, 0.01);
  EXPECT_EQ(max_queue_delay_, transfer_time_);

  write_delay.reset();
  simulation_.run_for(10s);
  EXPECT_GT(run_writes(1000), 0.98);
}

TEST_F(RequestSchedulerTest, UrgentRequestsDoNotSlowADiskThatIsAlwaysSlow) {
  round_trip_time_ = 30ms;
  run_writes(1000);
  submit_writes(1000);
  for (int count = 0; count < 10; ++count) scheduler_.record_urgent_request(25ms);
  simulation_.run_for(500ms);
  EXPECT_GT(finished_count_, 1400);
}

TEST_F(RequestSchedulerTest, PrimariesThatShareADiskHaveSimilarLatenciesInAClosedLoop) {
  constexpr size_t kWriteCount = 5000;
  options_ = NodeOptions().scheduler.bulk_write;
  std::deque<RequestScheduler> primaries;
  while (primaries.size() < 6) primaries.emplace_back(options_, process_);
  std::vector<Duration> latencies;
  const std::function<void()> submit_write = [&] {
    RequestScheduler* const primary = &primaries[process_.generate_random() % primaries.size()];
    auto start = [&, primary, submit_time = process_.get_time()](RequestScheduler::Grant grant) {
      disk_idle_time_ = std::max(disk_idle_time_, process_.get_time()) + transfer_time_;
      process_.start_timer(disk_idle_time_ - process_.get_time() + round_trip_time_,
                           [&, primary, submit_time, id = *grant.id] {
                             primary->finish_request(id, /*has_succeeded=*/true);
                             latencies.push_back(process_.get_time() - submit_time);
                             submit_write();
                           });
    };
    primary->submit_request("key", kMiB, MonotonicTime::max(), start);
  };
  const MonotonicTime start_time = process_.get_time();
  for (int count = 0; count < 96; ++count) submit_write();
  ASSERT_TRUE(simulation_.run_until([&] { return latencies.size() >= kWriteCount; }, 1h));

  EXPECT_GT(1.0 * kWriteCount * transfer_time_ / (process_.get_time() - start_time), 0.98);
  std::ranges::sort(latencies);
  EXPECT_LT(1.0 * latencies[kWriteCount * 99 / 100] / latencies[kWriteCount / 2], 2);
}

TEST_F(RequestSchedulerTest, StalledWritesDelayOthersOnlyBriefly) {
  std::vector<RequestScheduler::ExecutionId> stalled_ids;
  for (int index = 0; index < 2; ++index) {
    scheduler_.submit_request(
        "key", kMiB, MonotonicTime::max(),
        [&](RequestScheduler::Grant grant) { stalled_ids.push_back(*grant.id); });
  }
  EXPECT_GT(run_writes(1000), 0.8);
  ASSERT_EQ(stalled_ids.size(), 2);
  for (const auto id : stalled_ids) scheduler_.finish_request(id, /*has_succeeded=*/true);
  EXPECT_GT(run_writes(1000), 0.98);
}

TEST_F(RequestSchedulerTest, StartsWritesInOrderWhenEachIsRefusedAtOnce) {
  size_t started_count = 0;
  for (size_t index = 0; index < 100; ++index) {
    scheduler_.submit_request("key", kMiB, MonotonicTime::max(),
                              [&, index](RequestScheduler::Grant grant) {
                                EXPECT_EQ(started_count++, index);
                                scheduler_.finish_request(*grant.id, /*has_succeeded=*/false);
                              });
  }
  simulation_.run_for(5ms);
  EXPECT_EQ(started_count, 100);
}

TEST_F(RequestSchedulerTest, KeysShareTheBytesEquallyWhateverTheirRequestSizes) {
  std::map<std::string, uint64_t> started_bytes;
  for (const auto& key : {std::pair{"large", kMiB}, std::pair{"small", kMiB / 8}}) {
    for (uint64_t offset = 0; offset < 100 * kMiB; offset += key.second) {
      scheduler_.submit_request(key.first, key.second, MonotonicTime::max(),
                                [&, key](RequestScheduler::Grant grant) {
                                  started_bytes[key.first] += key.second;
                                  EXPECT_NEAR(started_bytes["large"], started_bytes["small"], kMiB);
                                  scheduler_.finish_request(*grant.id, /*has_succeeded=*/true);
                                });
    }
  }
  EXPECT_FALSE(scheduler_.is_below_share("small"));
  EXPECT_TRUE(scheduler_.is_below_share("other"));
  simulation_.run_for(5ms);
  EXPECT_EQ(started_bytes["small"], 100 * kMiB);
  EXPECT_FALSE(scheduler_.is_below_share("other"));
}

// Submits requests of one key to `scheduler`, and never finishes them.
void submit_pending_requests(RequestScheduler& scheduler, const std::string& key_name,
                             size_t request_count, size_t& started_count) {
  for (size_t index = 0; index < request_count; ++index) {
    scheduler.submit_request(key_name, kMiB, MonotonicTime::max(),
                             [&](RequestScheduler::Grant /*grant*/) { ++started_count; });
  }
}

TEST_F(RequestSchedulerTest, CreditOfAnIdleKeyPassesTheWindowAndIsBounded) {
  const RequestSchedulerOptions options = FairSchedulerOptions().bulk_write;
  RequestScheduler scheduler(options, process_);
  for (int count = 0; count < 100; ++count) {
    scheduler.submit_request("heavy", kMiB, MonotonicTime::max(),
                             [&](RequestScheduler::Grant grant) {
                               scheduler.finish_request(*grant.id, /*has_succeeded=*/true);
                             });
  }
  size_t heavy_count = 0;
  size_t light_count = 0;
  submit_pending_requests(scheduler, "heavy", 20, heavy_count);
  simulation_.run_for(5ms);
  // Requests that finished inside `start` have not widened the window.
  EXPECT_EQ(heavy_count, 1);

  submit_pending_requests(scheduler, "light", 20, light_count);
  simulation_.run_for(5ms);
  EXPECT_EQ(light_count, 4);
  for (const char* const name : {"a", "b", "c"}) {
    submit_pending_requests(scheduler, name, 20, light_count);
  }
  simulation_.run_for(5ms);
  EXPECT_EQ(light_count * kMiB, options.max_credit_bytes);
  EXPECT_EQ(heavy_count, 1);
}

TEST_F(RequestSchedulerTest, EachKeyPaysForTheSizeOfItsOwnReads) {
  const FairSchedulerOptions options;
  FairScheduler scheduler(options, process_);
  scheduler.record_read_size("large", kMiB / 2);
  scheduler.record_read_size("small", kKiB);
  // A stat says nothing about the next get.
  scheduler.record_read_size("large", 0);
  EXPECT_EQ(scheduler.estimate_read_size("large", {}), kMiB / 2);
  EXPECT_EQ(scheduler.estimate_read_size("large", {.length = 100}), 100);
  EXPECT_EQ(scheduler.estimate_read_size("small", {}), kKiB);
}

TEST(FairQueue, KeepsTheOrderOfABackloggedKeyWhileManyOthersComeAndGo) {
  FairQueue<int> queue(/*max_credit=*/10);
  for (int index = 0; index < 1000; ++index) queue.push_item("heavy", 2, index);
  for (int index = 0; index < 1000; ++index) {
    queue.push_item(std::to_string(index), 1, -1);
    ASSERT_EQ(queue.pop_item(), -1);
    ASSERT_EQ(queue.pop_item(), index);
  }
  EXPECT_TRUE(queue.is_empty());
}

TEST_F(RequestSchedulerTest, RequestWhoseDeadlinePassesInTheQueueDoesNotExecute) {
  submit_writes(100);
  const Future<RequestScheduler::Grant> result;
  scheduler_.submit_request("key", kMiB, process_.get_time() + 50ms, result.get_callback());
  const RequestScheduler::Grant grant = simulation_.wait_for(result);
  EXPECT_FALSE(grant.id);
  EXPECT_GT(grant.queue_delay, 50ms);
}

}  // namespace
}  // namespace reckon
