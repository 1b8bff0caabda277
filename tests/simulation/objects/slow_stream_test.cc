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

TEST(SlowStream, TransfersOnALinkThatTakesAQuarterOfTheTimeoutForAChunk) {
  ClusterOptions options;
  options.network.tcp.emplace();
  options.client_links = {1, {.bytes_per_second = 400e3}};
  CheckedCluster cluster(/*seed=*/1, options);
  ClientCore& client = cluster.add_client().get_core();
  const Bytes data = Bytes::from_string(std::string(10 * kMiB, 'x'));
  EXPECT_EQ(get_outcome(cluster.wait_for(
                put_large_object(client.get_router(), {"default", "film"}, data, {}))),
            "ok");
  const Future<Result<Object>> read;
  client.get("default", "film", {}, read.get_callback());
  const Result<Object> object = cluster.wait_for(read);
  ASSERT_EQ(get_outcome(object), "ok");
  EXPECT_TRUE(object->data == data);
}

}  // namespace
}  // namespace reckon::simulation
