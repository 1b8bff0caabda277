// A stream's call fails only if it makes no progress for its own timeout.

#include "client/stream_reader.h"
#include "simulation/objects/object_cluster.h"

namespace reckon::simulation {
namespace {

using IdleStreamTest = ObjectClusterTest;

TEST_F(IdleStreamTest, ContinuesAfterAnOutageBetweenTwoCalls) {
  const std::string data = generate_data(30 * kChunkSize);
  ASSERT_TRUE(put_data(kKey, data));
  StreamReader reader = cluster.wait_for(StreamReader::open(router, {kPool, kKey}, {})).value();
  StreamWriter writer(router, {kPool, "copy"}, {});
  const auto copy_chunks = [&](size_t chunk_count) {
    for (size_t index = 0; index < chunk_count; ++index) {
      const Result<Bytes> chunk = cluster.wait_for(reader.read());
      ASSERT_EQ(get_outcome(chunk), "ok");
      ASSERT_EQ(get_outcome(cluster.wait_for(writer.write(*chunk))), "ok");
    }
  };
  copy_chunks(4);
  cluster.run_for(1s);
  cluster.get_network().set_frame_filter([](const SentFrame& sent) {
    const bool is_request =
        decode_message<ReadRequest>(sent) || decode_message<MutateRequest>(sent);
    return is_request ? FrameAction::Drop : FrameAction::Deliver;
  });
  copy_chunks(1);
  cluster.run_for(kDefaultTimeout + 100ms);
  cluster.get_network().set_frame_filter(nullptr);
  copy_chunks(25);
  ASSERT_TRUE(cluster.wait_for(writer.finish({})));
  EXPECT_EQ(get_data("copy"), data);
}

class SlowStream : public testing::Test {
 protected:
  // A chunk takes over 40% of the timeout.
  static constexpr double kSlowBytesPerSecond = 250e3;

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.network.tcp.emplace();
    options.client_links = {1, {.bytes_per_second = 10 * kSlowBytesPerSecond}};
    return options;
  }

  void reduce_link_rate() {
    client.get_machine().get_link()->get_options().bytes_per_second = kSlowBytesPerSecond;
  }

  Future<Result<Version>> start_put() {
    Future<Result<Version>> version;
    client.get_core().put("default", "film", data, {}, version.get_callback());
    return version;
  }

  CheckedCluster cluster{/*seed=*/1, make_options()};
  SimulatedClient& client = cluster.add_client();
  const Bytes data = Bytes::from_string(std::string(12 * kMiB, 'x'));
};

TEST_F(SlowStream, TransfersSucceedOnASlowLink) {
  reduce_link_rate();
  EXPECT_EQ(get_outcome(cluster.wait_for(start_put())), "ok");
  for (const uint64_t offset : {uint64_t{0}, kMiB - 100}) {
    const Future<Result<Object>> read;
    client.get_core().get("default", "film", {.offset = offset}, read.get_callback());
    const Result<Object> object = cluster.wait_for(read);
    ASSERT_EQ(get_outcome(object), "ok");
    EXPECT_TRUE(object->data == data.slice(offset));
  }
}

// The reply takes 17 s, and one chunk of it 4 s.
TEST_F(SlowStream, OnlyAReplyOfSeveralChunksRestartsTheTimeoutOfAGet) {
  ASSERT_TRUE(cluster.wait_for(start_put()));
  reduce_link_rate();
  const auto get_range = [&](uint64_t length, Duration timeout) {
    const Future<Result<Object>> read;
    client.get_core().get("default", "film", {0, length, timeout}, read.get_callback());
    return cluster.wait_for(read);
  };
  const Duration start_time = cluster.get_time();
  EXPECT_TRUE(get_range(4 * kMiB, 6s).value().data == data.slice(0, 4 * kMiB));
  // The replies to the hedges have not shared the link.
  EXPECT_LE((cluster.get_time() - start_time) / 1s, 22);
  EXPECT_EQ(get_outcome(get_range(kMiB, 2s)), "unavailable");
}

TEST_F(SlowStream, PutSucceedsIfItsLinkBecomesSlow) {
  const Future<Result<Version>> put = start_put();
  cluster.run_for(1s);
  ASSERT_FALSE(put.is_ready());
  reduce_link_rate();
  EXPECT_EQ(get_outcome(cluster.wait_for(put)), "ok");
}

class SlowGet : public SlowStream, public testing::WithParamInterface<double> {};

TEST_P(SlowGet, SucceedsIfItsLinkBecomesSlow) {
  ASSERT_TRUE(cluster.wait_for(start_put()));
  const Future<Result<Object>> read;
  client.get_core().get("default", "film", {}, read.get_callback());
  cluster.run_for(1s);
  ASSERT_FALSE(read.is_ready());
  client.get_machine().get_link()->get_options().bytes_per_second = GetParam();
  EXPECT_EQ(get_outcome(cluster.wait_for(read)), "ok");
}

// At the first rate, repeating a chunk suffices. At the second, its timeout must restart.
INSTANTIATE_TEST_SUITE_P(BytesPerSecond, SlowGet, testing::Values(250e3, 150e3));

TEST_F(SlowStream, PutFailsOneTimeoutAfterItsLinkStops) {
  const Future<Result<Version>> put = start_put();
  cluster.run_for(1s);
  client.get_machine().get_link()->get_options().is_up = false;
  const Duration start_time = cluster.get_time();
  EXPECT_EQ(get_outcome(cluster.wait_for(put)), "unavailable");
  // The writer then tries to delete its marker for one send timeout.
  EXPECT_LE((cluster.get_time() - start_time) / 1ms, (kDefaultTimeout + 3s) / 1ms);
}

// One chunk of each stream takes half of the timeout.
TEST_F(SlowStream, ConcurrentGetsSucceed) {
  ASSERT_TRUE(cluster.wait_for(start_put()));
  const std::vector<Future<Result<Object>>> reads(12);
  for (const auto& read : reads) {
    client.get_core().get("default", "film", {.length = 8 * kMiB}, read.get_callback());
  }
  for (const auto& read : reads) EXPECT_EQ(get_outcome(cluster.wait_for(read)), "ok");
}

// The clients share a link, as the threads of a gateway do. One chunk of each stream takes half of
// the timeout.
size_t count_failed_gets_of_several_clients(uint64_t seed) {
  constexpr size_t kChunkSize = 128 * kKiB;
  constexpr size_t kClientCount = 8;
  constexpr size_t kStreamCount = 2 * kClientCount;
  ClusterOptions options;
  options.network.tcp.emplace();
  options.client.chunk_size = kChunkSize;
  options.client_links = {1, {.bytes_per_second = kStreamCount * kChunkSize / 5.0}};
  CheckedCluster cluster(seed, options);
  std::vector<ClientCore*> clients(kClientCount);
  for (ClientCore*& client : clients) client = &cluster.add_client().get_core();
  const Future<Result<Version>> put;
  clients.front()->put("default", "film", Bytes::from_string(std::string(10 * kChunkSize, 'x')), {},
                       put.get_callback());
  EXPECT_TRUE(cluster.wait_for(put));
  const std::vector<Future<Result<Object>>> reads(kStreamCount);
  for (size_t index = 0; index < kStreamCount; ++index) {
    clients[index % kClientCount]->get("default", "film", {}, reads[index].get_callback());
    cluster.run_for(200ms);
  }
  size_t failure_count = 0;
  for (const auto& read : reads) failure_count += cluster.wait_for(read) ? 0 : 1;
  return failure_count;
}

TEST(SlowStreamsOfSeveralClients, ConcurrentGetsSucceed) {
  // The order in which the streams get their first chunks decides which of them read ahead.
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    EXPECT_EQ(count_failed_gets_of_several_clients(seed), 0) << "seed " << seed;
  }
}

// Gets start three times as fast as the link carries them. Transfers continue throughout, but must
// not keep the backlog waiting for eight timeouts.
TEST(SlowStreamsOfAnOverloadedClient, LeaveNoBacklogAfterOneTimeoutForEachChunk) {
  constexpr size_t kChunkSize = 128 * kKiB;
  constexpr int kChunkCount = 2;
  ClusterOptions options;
  options.network.tcp.emplace();
  options.client.chunk_size = kChunkSize;
  options.client_links = {1, {.bytes_per_second = kChunkCount * kChunkSize}};
  CheckedCluster cluster(/*seed=*/1, options);
  ClientCore& client = cluster.add_client().get_core();
  const Future<Result<Version>> put;
  client.put("default", "film", Bytes::from_string(std::string(kChunkCount * kChunkSize, 'x')), {},
             put.get_callback());
  ASSERT_TRUE(cluster.wait_for(put));
  const std::vector<Future<Result<Object>>> reads(120);
  for (const auto& read : reads) {
    client.get("default", "film", {}, read.get_callback());
    cluster.run_for(333ms);
  }
  const Duration end_time = cluster.get_time();
  for (const auto& read : reads) std::ignore = cluster.wait_for(read);
  EXPECT_LE((cluster.get_time() - end_time) / 1ms, (kChunkCount * kDefaultTimeout + 2s) / 1ms);
}

}  // namespace
}  // namespace reckon::simulation
