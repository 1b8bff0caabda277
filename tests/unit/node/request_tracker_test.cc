#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include "unit/node/node_fixture.h"

namespace reckon {
namespace {

class RequestTrackerTest : public NodeFixture {
 protected:
  RequestTrackerTest() {
    start_node_and_wait_for_lease();
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "test", std::make_shared<spdlog::sinks::ostream_sink_st>(log_)));
  }
  ~RequestTrackerTest() override { spdlog::set_default_logger(previous_logger_); }

  void set_disk_latency(Duration latency) {
    SimulatedDiskOptions& options = machine_.get_disk().get_options();
    options.min_latency = options.max_latency = latency;
  }

  std::ostringstream log_;
  const std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
};

TEST_F(RequestTrackerTest, LogsOnlyASlowPutAndNamesTheDisk) {
  ASSERT_TRUE(call_node(make_put_request("fast")));
  EXPECT_THAT(log_.str(), testing::Not(testing::HasSubstr("slow request")));
  set_disk_latency(700ms);
  ASSERT_TRUE(call_node(make_put_request("slow")));
  EXPECT_THAT(log_.str(), testing::ContainsRegex("slow request operation=put .* stage=disk "));
}

TEST_F(RequestTrackerTest, NamesTheQueueForALargePutBehindOthers) {
  ASSERT_TRUE(call_node(make_put_request("fast")));
  set_disk_latency(100ms);
  const std::string data(kMiB, 'x');
  for (int index = 0; index < 30; ++index) std::ignore = send_request(make_put_request(data));
  ASSERT_TRUE(call_node(make_put_request(data)));
  EXPECT_THAT(log_.str(), testing::HasSubstr(" stage=queue "));
}

}  // namespace
}  // namespace reckon
