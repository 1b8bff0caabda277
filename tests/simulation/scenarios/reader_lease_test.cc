// A large object is replaced or deleted while it is being read.

#include "protocol/reader_lease.h"

#include "client/stream_reader.h"
#include "simulation/checks/store_inspection.h"
#include "simulation/runtime/outcome_name.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class ReaderLease : public Scenario {
 protected:
  static constexpr size_t kChunkSize = 16 * kKiB;
  static constexpr size_t kChunkCount = 24;

  using Scenario::Scenario;
  ReaderLease()
      : Scenario([](ClusterOptions& options) { options.client.chunk_size = kChunkSize; }) {}

  StreamReader open_deleted_object() {
    History& history = cluster.get_history();
    EXPECT_TRUE(cluster.wait_for(history.put_object(client, {"key"}, kChunkCount * kChunkSize)));
    content = cluster.wait_for(history.get_object(client, {"key"})).value().data;
    RequestRouter& router = client.get_core().get_router();
    auto reader = cluster.wait_for(StreamReader::open(router, {"default", "key"}, {})).value();
    EXPECT_TRUE(cluster.wait_for(history.remove_object(client, {"key"})));
    return reader;
  }

  // Returns "ok", or the name of the first error.
  std::string read_slowly(StreamReader& reader, Duration chunk_interval) {
    std::string data;
    while (data.size() < content.size()) {
      cluster.run_for(chunk_interval);
      const Result<Bytes> piece = cluster.wait_for(reader.read());
      if (!piece) return std::string(get_outcome(piece));
      data += piece->view();
    }
    return data == content.view() ? "ok" : "wrong content";
  }

  size_t count_chunks(const SimulatedNode& node) {
    return std::ranges::count_if(list_all_objects(*node.get_store(), pg), [](const auto& object) {
      return object.info.exists() && get_key_space(object.key) == KeySpace::Chunk;
    });
  }

  SimulatedClient& client = cluster.add_client();
  Bytes content;
};

TEST_F(ReaderLease, KeepsTheVersionUntilTheReaderIsClosed) {
  {
    StreamReader reader = open_deleted_object();
    EXPECT_EQ(read_slowly(reader, 1min), "ok");
  }
  cluster.run_for(kReaderLeaseDuration + 15s);
  EXPECT_EQ(count_chunks(a), 0);
}

TEST_F(ReaderLease, KeepsTheVersionAcrossSplits) {
  {
    StreamReader reader = open_deleted_object();
    cluster.run_for(5s);
    ASSERT_TRUE(
        cluster.wait_for(cluster.call_admin(UpdatePoolRequest{.pool = pg.pool, .pg_count = 4})));
    EXPECT_EQ(read_slowly(reader, 10s), "ok");
  }
  cluster.wait_until(check_chunk_collection);
}

class ReaderLeaseWithoutGracePeriod : public ReaderLease {
 protected:
  ReaderLeaseWithoutGracePeriod()
      : ReaderLease([](ClusterOptions& options) {
          options.client.chunk_size = kChunkSize;
          options.node.pg.chunk_grace_period = 0s;
        }) {}
};

// The collector must not check the lease in an endless loop.
TEST_F(ReaderLeaseWithoutGracePeriod, KeepsTheVersion) {
  History& history = cluster.get_history();
  ASSERT_TRUE(cluster.wait_for(history.put_object(client, {"key"}, kChunkCount * kChunkSize)));
  content = cluster.wait_for(history.get_object(client, {"key"})).value().data;
  RequestRouter& router = client.get_core().get_router();
  auto reader = cluster.wait_for(StreamReader::open(router, {"default", "key"}, {})).value();
  cluster.run_for(kReaderLeaseDuration);
  ASSERT_TRUE(cluster.wait_for(history.remove_object(client, {"key"})));
  EXPECT_EQ(read_slowly(reader, 1s), "ok");
}

TEST_F(ReaderLease, SurvivesAFailoverAndARestartOfThePrimary) {
  StreamReader reader = open_deleted_object();
  cluster.run_for(18s);
  a.crash();
  cluster.run_for(1min);
  a.start();
  EXPECT_EQ(read_slowly(reader, 20s), "ok");
}

TEST_F(ReaderLease, EndsOnceTheReaderIsIdle) {
  StreamReader reader = open_deleted_object();
  cluster.run_for(kMaxReaderIdleTime + 1min);
  EXPECT_EQ(count_chunks(a), 0);
  EXPECT_EQ(read_slowly(reader, 0s), "object_changed");
}

TEST_F(ReaderLease, EndsWithTheReadersProcess) {
  const StreamReader reader = open_deleted_object();
  cluster.run_for(1min);
  ASSERT_EQ(count_chunks(a), kChunkCount);
  client.get_process().pause();
  cluster.run_for(kReaderLeaseDuration + 15s);
  EXPECT_EQ(count_chunks(a), 0);
  client.get_process().resume();
}

TEST_F(ReaderLease, RetainsOnlyASmallPartOfADisk) {
  a.crash();
  a.get_store_options().capacity_bytes = 40 * kChunkCount * kChunkSize;
  a.start();
  wait_for_activation({a, b, c});
  StreamReader reader = open_deleted_object();
  EXPECT_EQ(read_slowly(reader, 20s), "object_changed");
  EXPECT_EQ(count_events("pg_reader_lease_exceeded_limit"), 1);
}

TEST_F(ReaderLease, TakesNoPartOfTheQuota) {
  // Until then, an activation exempts all chunks that await their collection.
  cluster.run_for(10min);
  StreamReader reader = open_deleted_object();
  cluster.run_for(15s);
  const UpdatePoolRequest request{.pool = pg.pool, .quota_bytes = 3 * content.size() / 2};
  ASSERT_TRUE(cluster.wait_for(cluster.call_admin(request)));
  ASSERT_TRUE(cluster.wait_for(cluster.get_history().put_object(client, {"key"}, content.size())));
  cluster.run_for(30s);
  put_value(a, "other", "value");
  EXPECT_EQ(read_slowly(reader, 1s), "ok");
}

}  // namespace
}  // namespace reckon::simulation
