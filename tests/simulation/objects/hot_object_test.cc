// Objects whose data is served by cache nodes.

#include <gtest/gtest.h>

#include "client/cache_read.h"
#include "common/event_counter.h"
#include "protocol/cache_messages.h"
#include "simulation/checks/call_observer.h"
#include "simulation/checks/checked_cluster.h"
#include "simulation/runtime/outcome_name.h"

namespace reckon::simulation {
namespace {

class HotObjectTest : public testing::Test {
 protected:
  static constexpr size_t kChunkSize = 1000;
  static constexpr const char* kKey = "segment";
  static constexpr size_t kCacheSize = 64 * kKiB;

  static ClusterOptions make_options(FeatureLevel feature_level) {
    ClusterOptions options{.node_count = 12, .feature_level = feature_level};
    options.client.chunk_size = kChunkSize;
    options.node.hot_objects = {
        .min_read_size_bytes = 100, .bytes_per_cache_node = 1, .cache_bytes = kCacheSize};
    return options;
  }

  explicit HotObjectTest(FeatureLevel feature_level = kMaxFeatureLevel)
      : cluster(GTEST_FLAG_GET(random_seed), make_options(feature_level)) {}

  std::string put_data(size_t size, const std::string& key = kKey) {
    std::string data(size, 0);
    for (char& byte : data) byte = static_cast<char>(cluster.get_random().draw_bits());
    const Future<Result<Version>> version;
    writer.put("default", key, Bytes::copy_from(data), {.metadata = metadata},
               version.get_callback());
    EXPECT_TRUE(cluster.wait_for(version));
    return data;
  }

  // Returns the content, or the name of the error.
  std::string get_data(const SimulatedClient& client, const GetOptions& options = {}) {
    const Future<Result<Object>> result;
    client.get_core().get("default", kKey, options, result.get_callback());
    const Result<Object> object = cluster.wait_for(result);
    if (object) EXPECT_EQ(object->stat.metadata, metadata);
    return std::string(object ? object->data.view() : get_outcome(object));
  }

  // Each of `client_count` new clients reads kKey once.
  void expect_viewers_read(const std::string& expected, int client_count = 40) {
    for (int count = 0; count < client_count; ++count) {
      ASSERT_EQ(get_data(cluster.add_client()), expected);
    }
  }

  Result<ReadResult> call_node(SimulatedNode& node, ReadRequest request,
                               const AccessKey& key = make_test_key(Role::Client)) {
    request.header.map_stamp = node.get_map()->get_stamp();
    request.pool = pg.pool;
    SimulatedProcess& process = cluster.add_machine("script").start_process(key);
    const Result<ReadRequest::Reply> reply =
        cluster.wait_for(process.get_messenger().call(node.get_destination(), request, {5s}));
    RECKON_RETURN_IF_ERROR(reply);
    if (reply->header.error) return tl::unexpected(*reply->header.error);
    return reply->body;
  }

  // Returns the request to a cache node for the current version of the inline object `key`.
  ReadRequest make_cached_read(const std::string& key = kKey) {
    ReadRequest request{.key = make_object_key(key)};
    SimulatedNode& member = cluster.get_node(cluster.get_replica_set(cluster.locate_key(key))[0]);
    request.cached_version = CachedVersion::from_info(call_node(member, request).value().info);
    return request;
  }

  bool is_member(const SimulatedNode& node) const {
    return std::ranges::count(cluster.get_replica_set(pg), node.get_id()) > 0;
  }

  SimulatedNode& get_other_node() {
    return *std::ranges::find_if_not(cluster.get_nodes(),
                                     [this](const SimulatedNode& node) { return is_member(node); });
  }

  uint64_t count_events(const std::string& name) {
    return get_event_counts()[name] - initial_event_counts_[name];
  }

  const Metadata metadata{{"content-type", "video/mp2t"}};
  CheckedCluster cluster;
  const PgId pg = cluster.locate_key(kKey);
  ClientCore& writer = cluster.add_client().get_core();

 private:
  std::map<std::string, uint64_t> initial_event_counts_ = get_event_counts();
};

// The parameter is the size of an inline or a chunked object.
class HotObjectOfSize : public HotObjectTest, public testing::WithParamInterface<size_t> {
 protected:
  const uint64_t chunk_count = (GetParam() + kChunkSize - 1) / kChunkSize;
};

TEST_P(HotObjectOfSize, EachCacheNodeFetchesItOnce) {
  expect_viewers_read(put_data(GetParam()), 100);
  EXPECT_GE(count_events("client_read_cache_node"), 85 * chunk_count);
  EXPECT_GE(count_events("node_hot_object_cache_filled"), 6 * chunk_count);
  EXPECT_LE(count_events("node_hot_object_cache_filled"), 12 * chunk_count);
  EXPECT_EQ(count_events("client_cache_node_failed"), 0U);
}

TEST_P(HotObjectOfSize, NoMemberIsACacheNode) {
  const auto request_counts = std::make_shared<std::array<int, 2>>();
  cluster.get_network().add_frame_observer([this, request_counts](const SentFrame& sent) {
    const auto request = decode_message<ReadRequest>(sent);
    if (request && request->cached_version)
      ++request_counts->at(is_member(*cluster.find_node(sent.destination)));
  });
  expect_viewers_read(put_data(GetParam()), 100);
  EXPECT_GT((*request_counts)[false], 0);
  EXPECT_EQ((*request_counts)[true], 0);
}

TEST_P(HotObjectOfSize, CacheNodesServeRanges) {
  const std::string data = put_data(GetParam());
  expect_viewers_read(data);
  const uint64_t read_count = count_events("client_read_cache_node");
  EXPECT_EQ(get_data(cluster.add_client(), {.offset = GetParam() - 700, .length = 300}),
            data.substr(GetParam() - 700, 300));
  EXPECT_GT(count_events("client_read_cache_node"), read_count);
}

TEST_P(HotObjectOfSize, ReadsSeeAnOverwriteAndADeletionAtOnce) {
  expect_viewers_read(put_data(GetParam()));
  const SimulatedClient& viewer = cluster.get_clients().back();
  const std::string data = put_data(GetParam());
  EXPECT_EQ(get_data(viewer), data);
  expect_viewers_read(data);
  const Future<Result<Version>> version;
  writer.remove("default", kKey, {}, version.get_callback());
  ASSERT_TRUE(cluster.wait_for(version));
  EXPECT_EQ(get_data(viewer), "not_found");
}

TEST_P(HotObjectOfSize, MembersServeAClientThatReachesNoCacheNode) {
  const std::string data = put_data(GetParam());
  expect_viewers_read(data);
  cluster.get_network().set_frame_filter([](const SentFrame& sent) {
    const auto request = decode_message<ReadRequest>(sent);
    return request && request->cached_version ? FrameAction::Drop : FrameAction::Deliver;
  });
  const Duration start_time = cluster.get_time();
  EXPECT_EQ(get_data(cluster.add_client()), data);
  EXPECT_LT(cluster.get_time() - start_time, 2500ms);
  EXPECT_GT(count_events("client_cache_node_failed"), 0U);
}

// CLIENT-51.
TEST_P(HotObjectOfSize, SilentCacheNodesLeaveTheMembersMostOfAShortTimeout) {
  const std::string data = put_data(GetParam());
  expect_viewers_read(data);
  cluster.get_network().set_frame_filter([](const SentFrame& sent) {
    const auto request = decode_message<ReadRequest>(sent);
    return request && request->cached_version ? FrameAction::Drop : FrameAction::Deliver;
  });
  EXPECT_EQ(get_data(cluster.add_client(), {.timeout = 900ms}), data);
  EXPECT_GT(count_events("client_cache_node_failed"), 0U);
}

TEST_P(HotObjectOfSize, SurvivesTheFailureOfACacheNode) {
  const std::string data = put_data(GetParam());
  expect_viewers_read(data);
  const NodeId node = select_cache_node(*cluster.get_latest_map(), hash_object_name(kKey), 0, 6,
                                        cluster.get_replica_set(pg))
                          .value();
  cluster.get_node(node).crash();
  expect_viewers_read(data, 100);
}

INSTANTIATE_TEST_SUITE_P(, HotObjectOfSize, testing::Values(900, 2500));

TEST_F(HotObjectTest, OneClientDoesNotMakeAnObjectHot) {
  const std::string data = put_data(900);
  const SimulatedClient& client = cluster.add_client();
  for (int count = 0; count < 100; ++count) ASSERT_EQ(get_data(client), data);
  EXPECT_EQ(count_events("node_reader_referred_to_cache_nodes"), 0U);
}

TEST_F(HotObjectTest, ObjectCoolsDown) {
  const std::string data = put_data(900);
  expect_viewers_read(data);
  cluster.run_for(5s);
  const uint64_t referral_count = count_events("node_reader_referred_to_cache_nodes");
  expect_viewers_read(data, 3);
  EXPECT_EQ(count_events("node_reader_referred_to_cache_nodes"), referral_count);
}

TEST_F(HotObjectTest, CacheNodeRefusesAVersionThatWasReplacedBeforeItsFill) {
  put_data(900);
  const ReadRequest request = make_cached_read();
  put_data(900);
  EXPECT_EQ(get_outcome(call_node(get_other_node(), request)), "unavailable");
}

TEST(CachedRead, IsInvalidForTheKeysOfAnUploadThatChange) {
  const UploadKeys keys{1, UploadId{1}};
  ReadRequest request{.key = keys.make_chunk_key(ExtentId{4}, 0),
                      .cached_version = CachedVersion()};
  EXPECT_TRUE(request.is_valid());
  for (const std::string& key :
       {keys.make_part_key(1), keys.make_commit_record_key(ExtentId{4}), keys.make_marker_key()}) {
    request.key = key;
    EXPECT_FALSE(request.is_valid());
  }
}

TEST_F(HotObjectTest, CacheNodeChecksTheRightsOfTheKey) {
  const std::string data = put_data(900);
  const ReadRequest request = make_cached_read();
  AccessKey key = make_test_key(Role::Client);
  key.name = "other-pool";
  key.pool_rights = {{"other", true, true}};
  ASSERT_TRUE(cluster.wait_for(cluster.call_admin(CreateKeyRequest{key})));
  cluster.run_for(1s);
  EXPECT_EQ(call_node(get_other_node(), request).value().data.view(), data);
  EXPECT_EQ(get_outcome(call_node(get_other_node(), request, key)), "access_denied");
}

TEST_F(HotObjectTest, CacheNodeThatCannotLearnOfARevocationServesNothing) {
  put_data(900);
  const ReadRequest request = make_cached_read();
  SimulatedNode& node = get_other_node();
  ASSERT_TRUE(call_node(node, request));
  for (const SimulatedServer* const server : cluster.get_servers()) {
    cluster.get_network().block_link(node.get_machine(), server->get_machine());
  }
  cluster.run_for(1500ms);
  EXPECT_EQ(get_outcome(call_node(node, request)), "unavailable");
}

TEST_F(HotObjectTest, DeletedDataLeavesACacheThatIsInUse) {
  put_data(900);
  const ReadRequest request = make_cached_read();
  ASSERT_TRUE(call_node(get_other_node(), request));
  put_data(1);
  for (int second = 0; second < 10; ++second) {
    EXPECT_TRUE(call_node(get_other_node(), request)) << second;
    cluster.run_for(1s);
  }
  EXPECT_EQ(get_outcome(call_node(get_other_node(), request)), "unavailable");
}

TEST_F(HotObjectTest, CacheEvictsTheOldestEntry) {
  put_data(900);
  const ReadRequest request = make_cached_read();
  ASSERT_TRUE(call_node(get_other_node(), request));
  put_data(1);
  for (size_t index = 0; index < kCacheSize / 900; ++index) {
    put_data(900, fmt::to_string(index));
    ASSERT_TRUE(call_node(get_other_node(), make_cached_read(fmt::to_string(index))));
  }
  EXPECT_EQ(get_outcome(call_node(get_other_node(), request)), "unavailable");
}

class HotObjectBeforeFinalization : public HotObjectTest {
 protected:
  HotObjectBeforeFinalization() : HotObjectTest(kMinFeatureLevel) {}
};

TEST_F(HotObjectBeforeFinalization, GetsNoCacheNodes) {
  expect_viewers_read(put_data(900));
  EXPECT_EQ(count_events("node_reader_referred_to_cache_nodes"), 0U);
}

}  // namespace
}  // namespace reckon::simulation
