#include "node/load_sampler.h"

#include "unit/node/node_fixture.h"

namespace reckon {
namespace {

TEST(LoadTable, BoundsItsRowsAndReportsTheBusiestClients) {
  LoadTable table;
  table.add_request({"many-requests"}, PoolId{1}, {.read_count = 100});
  table.add_request({"many-bytes"}, PoolId{1}, {.read_count = 1, .read_bytes = kMiB});
  for (size_t index = 0; index < 2 * LoadTable::kMaxRowCount; ++index) {
    table.add_request({std::to_string(index)}, PoolId{1}, {.read_count = 2, .read_bytes = 1});
  }
  table.add_request({"many-requests"}, PoolId{1}, {.read_count = 100});

  const LoadSample sample = table.build_sample(1s);
  EXPECT_EQ(sample.total.read_count, 201 + 4 * LoadTable::kMaxRowCount);
  EXPECT_EQ(sample.keys.size(), LoadTable::kMaxRowCount);
  EXPECT_EQ(sample.keys.at("many-requests").read_count, 200);
  ASSERT_EQ(sample.clients.size(), 2 * LoadTable::kReportedClientCount);
  EXPECT_EQ(sample.clients.front().key_name, "many-requests");
  EXPECT_EQ(sample.clients[LoadTable::kReportedClientCount].key_name, "many-bytes");
}

TEST(RequestOrigin, FormatsBothAddressFamilies) {
  const IpAddress ipv4{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 192, 0, 2, 1};
  const IpAddress ipv6{0x20, 0x01, 0x0d, 0xb8};
  EXPECT_EQ(RequestOrigin{.ip = ipv4}.format_address(), "192.0.2.1");
  EXPECT_EQ(RequestOrigin{.ip = ipv6}.format_address(), "2001:db8::");
}

class LoadSamplerTest : public NodeFixture {
 protected:
  LoadSamplerTest() {
    keys_.keys.insert(keys_.keys.begin(), make_test_key(Role::Admin));
    restart_client(make_test_key(Role::Admin));
    start_node_and_wait_for_lease();
  }
};

TEST_F(LoadSamplerTest, CountsOnlyTheRequestsOfItsDurationAndRefusalsAsErrors) {
  ASSERT_TRUE(call_node(make_put_request("before")));
  const auto reply = send_request(SampleLoadRequest{1s});
  ASSERT_TRUE(call_node(make_put_request("data")));
  ReadRequest read = make_read_request();
  read.header.user_name = "viewer";
  ASSERT_TRUE(call_node(read));
  read.pool = PoolId{9};
  ASSERT_TRUE(call_node(read));

  const LoadSample sample = simulation_.wait_for(reply).value();
  EXPECT_EQ(sample.total.write_count, 1);
  EXPECT_EQ(sample.total.written_bytes, 4);
  EXPECT_EQ(sample.keys.at("viewer").read_count, 2);
  EXPECT_EQ(sample.keys.at("viewer").read_bytes, 4);
  EXPECT_EQ(sample.keys.at("viewer").error_count, 1);
  EXPECT_EQ(sample.pools.at(kPoolId).error_count, 0);
}

TEST_F(LoadSamplerTest, LimitsTheSamplesAndEndsThoseOfAClosedConnection) {
  EXPECT_TRUE(has_error_code(call_node(SampleLoadRequest{2min}), ErrorCode::InvalidArgument));
  for (size_t index = 0; index < LoadSampler::kMaxSampleCount; ++index) {
    std::ignore = send_request(SampleLoadRequest{1min});
  }
  EXPECT_TRUE(has_error_code(call_node(SampleLoadRequest{1s}), ErrorCode::Overloaded));

  restart_client(make_test_key(Role::Admin));
  simulation_.run_for(1s);
  EXPECT_TRUE(call_node(SampleLoadRequest{1s}));
}

}  // namespace
}  // namespace reckon
