// Large transfers must not fill the connections and logs that small requests pass through.

#include <gtest/gtest.h>

#include "simulation/checks/call_observer.h"
#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {
namespace {

constexpr const char* kPool = "default";
constexpr size_t kLargeSize = 256 * kKiB;

class HeadOfLineTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options;
    options.pool.pg_count = 1;
    options.node.mutation_limits.max_bytes = 16 * kLargeSize;
    return options;
  }

  Future<Result<Version>> start_put(const std::string& key, const Bytes& data) {
    Future<Result<Version>> version;
    client_.put(kPool, key, data, {}, version.get_callback());
    return version;
  }

  Future<Result<Object>> start_get(const std::string& key, const GetOptions& options = {}) {
    Future<Result<Object>> object;
    client_.get(kPool, key, options, object.get_callback());
    return object;
  }

  Bytes generate_data(size_t size) {
    return Bytes::create(size, [&](char* data) {
      std::generate_n(data, size, [&] { return cluster_.get_random().draw_integer('a', 'z'); });
    });
  }

  CheckedCluster cluster_{1, make_options()};
  ClientCore& client_ = cluster_.add_client().get_core();
  const Bytes small_ = generate_data(100);
  const Bytes large_ = generate_data(kLargeSize);
};

TEST_F(HeadOfLineTest, SmallReplyFollowsAtMostOneLargeReplyOnItsConnection) {
  ASSERT_TRUE(cluster_.wait_for(start_put("key", large_)));
  std::map<uint64_t, size_t> large_reply_counts;
  std::set<uint64_t> small_reply_connections;
  cluster_.get_network().set_frame_filter([&](const SentFrame& sent) {
    if (sent.frame.type == ReadRequest::kType && sent.frame.kind == FrameKind::Reply) {
      if (sent.frame.body.size() >= kMinBulkSize) {
        ++large_reply_counts[sent.connection_number];
      } else {
        small_reply_connections.insert(sent.connection_number);
      }
    }
    return FrameAction::Deliver;
  });

  std::vector<Future<Result<Object>>> large_reads(20);
  for (size_t offset = 0; offset < large_reads.size(); ++offset) {
    large_reads[offset] = start_get("key", {.offset = offset});
  }
  const auto small_read = start_get("key", {.offset = kLargeSize - 10});
  const auto empty_read = start_get("key", {.offset = kLargeSize});
  EXPECT_EQ(cluster_.wait_for(small_read).value().data, large_.slice(kLargeSize - 10));
  EXPECT_TRUE(cluster_.wait_for(empty_read).value().data.empty());
  for (size_t offset = 0; offset < large_reads.size(); ++offset) {
    EXPECT_TRUE(cluster_.wait_for(large_reads[offset]).value().data == large_.slice(offset));
  }
  cluster_.get_network().set_frame_filter(nullptr);

  ASSERT_FALSE(small_reply_connections.empty());
  for (const uint64_t connection : small_reply_connections) {
    EXPECT_LE(large_reply_counts[connection], 1);
  }
}

TEST_F(HeadOfLineTest, LargeGetOnAnIdleConnectionTakesOneRequest) {
  ASSERT_TRUE(cluster_.wait_for(start_put("key", large_)));
  // Opens the connection to the member that serves the key.
  ASSERT_TRUE(cluster_.wait_for(start_get("key")));
  const auto request_count = std::make_shared<int>();
  observe_calls<ReadRequest>(cluster_, [request_count](const auto&) { ++*request_count; });
  EXPECT_TRUE(cluster_.wait_for(start_get("key")).value().data == large_);
  EXPECT_EQ(*request_count, 1);
}

TEST_F(HeadOfLineTest, SmallPutOvertakesLargePutsThatFillTheAdmissionLimit) {
  ASSERT_TRUE(cluster_.wait_for(start_put("first", large_)));
  ASSERT_TRUE(cluster_.wait_for(start_put("first", small_)));
  for (SimulatedNode& node : cluster_.get_nodes()) {
    SimulatedDiskOptions& disk = node.get_machine().get_disk().get_options();
    disk.min_latency = disk.max_latency = 10ms;
  }
  std::vector<Future<Result<Version>>> large_puts(16);
  for (auto& put : large_puts) put = start_put("large", large_);
  cluster_.run_for(2ms);
  const Version small_version = cluster_.wait_for(start_put("small", small_)).value();
  const auto overtaken_count = std::ranges::count_if(
      large_puts, [&](const auto& put) { return cluster_.wait_for(put).value() > small_version; });
  EXPECT_EQ(overtaken_count,
            large_puts.size() - NodeOptions().scheduler.bulk_write.min_window_bytes / kLargeSize);
}

TEST_F(HeadOfLineTest, GetAssemblesChunksOnBackgroundThreadsInOrder) {
  const Bytes data = generate_data(9 * kMiB + 5);
  ASSERT_TRUE(cluster_.wait_for(start_put("key", data)));
  EXPECT_TRUE(cluster_.wait_for(start_get("key", {.offset = 3})).value().data == data.slice(3));
}

}  // namespace
}  // namespace reckon::simulation
