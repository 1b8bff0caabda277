#include "common/event_counter.h"
#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

// A scan of the large pool yields 64 times, and so takes longer than a message.
class ScanQueueTest : public MonitorFixture {
 protected:
  ScanQueueTest() {
    RECKON_ASSERT(call_leader(CreatePoolRequest{.name = "large", .pg_count = 32'768}));
    simulation_.get_network().get_options() = {.min_latency = 1us, .max_latency = 1us};
    simulation_.run_for(500ms);
    scan_count_ = 0;
  }

  template <typename Request>
  Task<void> send_request(Request request) {
    const auto reply = co_await connections_.at(Role::Admin)->call_leader(std::move(request), {});
    if (reply) co_return;
    EXPECT_THAT(reply, fails_with(ErrorCode::Overloaded));
    ++refused_count_;
  }

  void wait_for_replies() {
    wait_until([&] { return requests_.get_task_count() == 0; });
  }

  std::atomic<uint64_t>& scan_count_ = get_event_counter("monitor_pg_records_scanned");
  size_t refused_count_ = 0;
  TaskScope requests_;
};

TEST_F(ScanQueueTest, EqualRequestsShareOneScan) {
  for (int index = 0; index < 80; ++index) {
    requests_.spawn(send_request(GetStatusRequest{}));
    requests_.spawn(send_request(ListNodesRequest{}));
    requests_.spawn(send_request(PreviewStopRequest{{NodeId{0}}}));
    requests_.spawn(send_request(ChangeNodesRequest{NodeAction::Remove, {NodeId{99}}}));
  }
  wait_for_replies();
  // For each type, one scan for the first request and one for the others.
  EXPECT_EQ(scan_count_.load(), 4 * 2);
  EXPECT_EQ(refused_count_, 0);
}

TEST_F(ScanQueueTest, RequestDoesNotShareAScanThatBeganBeforeIt) {
  requests_.spawn(send_request(GetStatusRequest{}));
  wait_until([&] { return scan_count_ == 1; });
  requests_.spawn(send_request(GetStatusRequest{}));
  wait_for_replies();
  EXPECT_EQ(scan_count_.load(), 2);
}

TEST_F(ScanQueueTest, RefusesRequestsBeyondTheLimitOfOneScan) {
  for (size_t index = 0; index < 1 + options_.max_requests_per_scan + 5; ++index) {
    requests_.spawn(send_request(GetStatusRequest{}));
  }
  wait_for_replies();
  EXPECT_EQ(refused_count_, 5);
  EXPECT_TRUE(call_leader(GetStatusRequest{}));
}

TEST_F(ScanQueueTest, RefusesScansBeyondTheQueueLimit) {
  const size_t accepted_count = 1 + options_.max_queued_scan_count;
  for (uint32_t index = 0; index < accepted_count + 5; ++index) {
    requests_.spawn(send_request(ChangeNodesRequest{NodeAction::Remove, {NodeId{100 + index}}}));
  }
  wait_for_replies();
  EXPECT_EQ(scan_count_.load(), accepted_count);
  EXPECT_EQ(refused_count_, 5);
}

TEST_F(ScanQueueTest, QueuedRequestsMoveToTheNextLeader) {
  const SimulatedMachine* const leader = monitor_machines_[wait_for_leader()];
  SimulatedNetwork::Machines followers(monitor_machines_.begin(), monitor_machines_.end());
  std::erase(followers, leader);
  simulation_.get_network().partition_machines({leader}, followers);
  for (int index = 0; index < 10; ++index) requests_.spawn(send_request(GetStatusRequest{}));
  wait_for_replies();
  EXPECT_EQ(refused_count_, 0);
}

}  // namespace
}  // namespace reckon
