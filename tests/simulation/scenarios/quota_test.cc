#include "client/multipart.h"
#include "client/stream_writer.h"
#include "common/event_counter.h"
#include "protocol/confirmation_messages.h"
#include "protocol/holder_usage_messages.h"
#include "protocol/scrub_messages.h"
#include "simulation/scenarios/gateway_scenario.h"

namespace reckon::simulation {
namespace {

constexpr size_t kQuotaChunkSize = 10 * kKiB;

bool is_pool_full(SimulatedCluster& cluster) {
  return cluster.get_latest_map()->get_pools().front().has_reached_quota;
}

void set_pool_quota(SimulatedCluster& cluster, uint64_t quota_bytes) {
  const UpdatePoolRequest request{.pool = cluster.get_latest_map()->get_pools().front().id,
                                  .quota_bytes = quota_bytes};
  ASSERT_TRUE(cluster.wait_for(cluster.call_admin(request)));
  cluster.run_for(5s);
}

class DegradedQuota : public testing::Test {
 protected:
  DegradedQuota()
      : cluster(1, {.node_count = 4,
                    .rack_count = 4,
                    .pool = {.name = "default", .pg_count = 16},
                    .client = {.chunk_size = kQuotaChunkSize}}) {}

  void SetUp() override {
    for (int index = 0; index < 100; ++index) ASSERT_TRUE(put_object(std::to_string(index), 20));
  }

  bool put_object(const std::string& key, size_t size) {
    return cluster.wait_for(cluster.get_history().put_object(client, {key}, size)).has_value();
  }

  // Crashes a node that is, or is not, a member of the pg of "large".
  SimulatedNode& crash_node(bool is_member) {
    const ReplicaSet members = cluster.get_replica_set(cluster.locate_key("large"));
    NodeId id = members.front();
    while (!is_member && std::ranges::count(members, id) > 0) id.value = (id.value + 1) % 4;
    cluster.get_node(id).crash();
    cluster.run_for(10s);
    return cluster.get_node(id);
  }

  uint64_t get_upload_bytes() {
    const PgId pg = cluster.locate_key("large");
    const NodeId primary = cluster.get_replica_set(pg).front();
    return cluster.get_node(primary).get_store()->get_contents(pg).upload_bytes;
  }

  CheckedCluster cluster;
  SimulatedClient& client = cluster.add_client();
};

TEST_F(DegradedQuota, PoolBelowItsQuotaTakesPuts) {
  ASSERT_TRUE(put_object("large", 90 * kQuotaChunkSize));
  set_pool_quota(cluster, 100 * kQuotaChunkSize);
  crash_node(/*is_member=*/false);
  EXPECT_TRUE(put_object("key", 20));
}

TEST_F(DegradedQuota, PoolAboveItsQuotaStaysFull) {
  ASSERT_TRUE(put_object("large", 102 * kQuotaChunkSize));
  set_pool_quota(cluster, 100 * kQuotaChunkSize);
  crash_node(/*is_member=*/true);
  EXPECT_TRUE(is_pool_full(cluster));
}

TEST_F(DegradedQuota, ChunksWhoseCollectionWaitsDoNotCount) {
  set_pool_quota(cluster, 40 * kQuotaChunkSize);
  SimulatedNode& primary = crash_node(/*is_member=*/true);
  for (int count = 0; count < 60; ++count) {
    ASSERT_TRUE(put_object("large", 2 * kQuotaChunkSize)) << count;
    if (count == 30) primary.start();
    cluster.run_for(1s);
  }
}

TEST_F(DegradedQuota, ChunksWhoseCollectionWaitsAreLimited) {
  set_pool_quota(cluster, 10 * kQuotaChunkSize);
  crash_node(/*is_member=*/true);
  FrameHolds holds(cluster.get_network());
  holds.hold_messages<ConfirmVersionsRequest>();
  for (int count = 0; put_object("large", 2 * kQuotaChunkSize); ++count) {
    ASSERT_LT(count, 10);
    cluster.run_for(1s);
  }
  EXPECT_TRUE(is_pool_full(cluster));
}

TEST_F(DegradedQuota, PutsDuringAnOutageAreRefusedAtTheLimit) {
  set_pool_quota(cluster, 10 * kQuotaChunkSize);
  crash_node(/*is_member=*/true);
  for (int count = 0; put_object("large", 2 * kQuotaChunkSize); ++count) {
    ASSERT_LT(count, 20);
    cluster.run_for(1s);
  }
}

TEST_F(DegradedQuota, ChunksFromDuringAnOutageAreLimited) {
  set_pool_quota(cluster, 10 * kQuotaChunkSize);
  crash_node(/*is_member=*/true);
  for (int count = 0; count < 60; ++count) {
    put_object("large", 2 * kQuotaChunkSize);
    ASSERT_LT(get_upload_bytes(), 40 * kQuotaChunkSize);
    cluster.run_for(1s);
  }
}

TEST_F(DegradedQuota, TurnoverOfALongOutageDoesNotFillThePool) {
  set_pool_quota(cluster, 10 * kQuotaChunkSize);
  crash_node(/*is_member=*/true);
  for (int count = 0; count < 30; ++count) {
    ASSERT_TRUE(put_object("large", 2 * kQuotaChunkSize)) << count;
    cluster.run_for(6s);
  }
  EXPECT_LE(get_upload_bytes(), 4 * kQuotaChunkSize);
}

TEST_F(DegradedQuota, DeletedObjectOfAnySizeDoesNotCount) {
  ASSERT_TRUE(put_object("large", 90 * kQuotaChunkSize));
  set_pool_quota(cluster, 10 * kQuotaChunkSize);
  crash_node(/*is_member=*/true);
  ASSERT_TRUE(cluster.wait_for(cluster.get_history().remove_object(client, {"large"})));
  cluster.run_for(20s);
  ASSERT_EQ(get_upload_bytes(), 90 * kQuotaChunkSize);
  EXPECT_FALSE(is_pool_full(cluster));
}

// Each activation exempts the chunks that it finds.
TEST_F(DegradedQuota, ChunksWhoseCollectionWaitsAreLimitedAcrossActivations) {
  set_pool_quota(cluster, 10 * kQuotaChunkSize);
  FrameHolds holds(cluster.get_network());
  holds.hold_messages<ConfirmVersionsRequest>();
  SimulatedNode& member = cluster.get_node(cluster.get_replica_set(cluster.locate_key("large"))[1]);
  for (int count = 1; count <= 60; ++count) {
    if (count % 5 == 0) {
      member.crash();
      member.start();
    }
    put_object("large", 2 * kQuotaChunkSize);
    ASSERT_LT(get_upload_bytes(), 40 * kQuotaChunkSize);
    cluster.run_for(1s);
  }
  EXPECT_TRUE(is_pool_full(cluster));
}

TEST_F(DegradedQuota, ReceiptsAreNoOverhead) {
  const PgId pg = cluster.locate_key("large");
  const Store& store = *cluster.get_node(cluster.get_replica_set(pg).front()).get_store();
  const uint64_t initial_bytes = store.get_contents(pg).overhead_bytes;
  RequestRouter& router = client.get_core().get_router();
  const auto upload = cluster.wait_for(create_upload(router, {"default", "large"}, {}));
  ASSERT_TRUE(cluster.wait_for(abort_upload(router, upload.value(), 10s)));
  EXPECT_EQ(store.get_contents(pg).overhead_bytes, initial_bytes);
}

TEST_F(DegradedQuota, CompletionWithMetadataLeavesNoOverhead) {
  const PgId pg = cluster.locate_key("large");
  const Store& store = *cluster.get_node(cluster.get_replica_set(pg).front()).get_store();
  const uint64_t initial_bytes = store.get_contents(pg).overhead_bytes;
  RequestRouter& router = client.get_core().get_router();
  const auto upload = cluster.wait_for(create_upload(router, {"default", "large"}, {})).value();
  StreamWriter writer(router, upload, 1, 30s);
  ASSERT_TRUE(cluster.wait_for(writer.finish({})));
  const PutOptions options{.metadata = {{"name", std::string(2000, 'x')}},
                           .tag = std::string(kMaxTagSize, 't')};
  ASSERT_TRUE(cluster.wait_for(complete_upload(router, upload, {{1}}, options)));
  ASSERT_TRUE(
      cluster.wait_for(router.mutate_key("default", {.object = {make_object_key("large")}}, 10s)));
  cluster.run_for(15s);
  EXPECT_EQ(store.get_contents(pg).overhead_bytes, initial_bytes);
}

TEST_F(DegradedQuota, OpenUploadCounts) {
  set_pool_quota(cluster, 20 * kQuotaChunkSize);
  crash_node(/*is_member=*/true);
  RequestRouter& router = client.get_core().get_router();
  StreamWriter writer(
      router, cluster.wait_for(create_upload(router, {"default", "large"}, {})).value(), 1, 30s);
  ASSERT_TRUE(
      cluster.wait_for(writer.write(Bytes::from_string(std::string(20 * kQuotaChunkSize, 'x')))));
  std::ignore = cluster.wait_for(writer.finish({}));
  cluster.run_for(10s);
  EXPECT_TRUE(is_pool_full(cluster));
}

TEST_F(DegradedQuota, HolderScansOnlyTheUploadsOfTheRequestedPg) {
  constexpr size_t kUploadCount = 40;
  RequestRouter& router = client.get_core().get_router();
  for (size_t index = 0; index < kUploadCount; ++index) {
    ASSERT_TRUE(cluster.wait_for(create_upload(router, {"default", std::to_string(index)}, {})));
  }
  cluster.run_for(1s);
  const PoolInfo pool = cluster.get_latest_map()->get_pools().front();
  const uint64_t initial_count = get_event_counter("pg_open_upload_measured");
  std::vector<Future<Result<ReadHolderUsageRequest::Reply>>> replies;
  for (PgId pg{pool.id, 0}; pg.index < pool.pg_count; ++pg.index) {
    const ReplicaSet members = cluster.get_replica_set(pg);
    replies.push_back(cluster.get_node(members[0])
                          .get_storage_node()
                          ->get_messenger()
                          .call(cluster.get_node(members[1]).get_destination(),
                                ReadHolderUsageRequest{{pg}}, {10s}));
  }
  for (const auto& reply : replies) ASSERT_TRUE(cluster.wait_for(reply));
  EXPECT_EQ(get_event_counter("pg_open_upload_measured") - initial_count, kUploadCount);
}

// No member has the history.
class MovingQuota : public Scenario {
 protected:
  void SetUp() override {
    for (int index = 0; index < 8; ++index) put_value(a, std::to_string(index), value);
    set_pool_quota(cluster, 10 * value.size());
  }

  void start_move() {
    holds.hold_messages<CopyRequest>();
    change_nodes(NodeAction::Drain, {a, b, c});
    wait_for_activation({d, e, f});
  }

  bool is_full_after_samples() {
    cluster.run_for(3s);
    return is_pool_full(cluster);
  }

  const std::string value = std::string(kKiB, 'x');
};

TEST_F(MovingQuota, CountsOpenUploads) {
  RequestRouter& router = cluster.add_client().get_core().get_router();
  const auto upload = cluster.wait_for(create_upload(router, {"default", "large"}, {})).value();
  StreamWriter writer(router, upload, 1, 30s);
  ASSERT_TRUE(cluster.wait_for(writer.write(Bytes::copy_from(value))));
  ASSERT_TRUE(cluster.wait_for(writer.finish({})));
  start_move();
  EXPECT_FALSE(is_full_after_samples());
  put_value(d, "8", value);
  EXPECT_TRUE(is_full_after_samples());
}

TEST_F(MovingQuota, CountsTheNewChunksOfAnEarlierStreamUntilItIsAborted) {
  constexpr size_t kChunkSize = kMiB;
  const auto write_chunks = [&](StreamWriter& writer, size_t count) {
    const Bytes data = Bytes::from_string(std::string(count * kChunkSize, 'x'));
    ASSERT_TRUE(cluster.wait_for(writer.write(data)));
  };
  // A chunk that overtakes its marker is stored only by a later call of the writer.
  cluster.get_network().get_options().bulk_latency = 2ms;
  set_pool_quota(cluster, 0);
  SimulatedClient& client = cluster.add_client();
  ASSERT_TRUE(cluster.wait_for(cluster.get_history().put_object(client, {"old"}, 2 * kChunkSize)));
  StreamWriter writer(client.get_core().get_router(), {"default", "large"}, {});
  // The writer retains its last chunk.
  write_chunks(writer, 2);
  set_pool_quota(cluster, 4 * kChunkSize);
  start_move();
  EXPECT_FALSE(is_full_after_samples());
  write_chunks(writer, 1);
  cluster.run_for(3s);
  EXPECT_TRUE(is_full_after_samples());
  TaskScope tasks;
  tasks.spawn(writer.abort());
  EXPECT_FALSE(is_full_after_samples());
}

TEST_F(MovingQuota, OmitsAnObjectThatWasDeletedJustBeforeTheMove) {
  set_pool_quota(cluster, 0);
  SimulatedClient& client = cluster.add_client();
  ASSERT_TRUE(cluster.wait_for(cluster.get_history().put_object(client, {"large"}, kMiB + 1)));
  set_pool_quota(cluster, kMiB);
  ASSERT_TRUE(cluster.wait_for(cluster.get_history().remove_object(client, {"large"})));
  start_move();
  cluster.run_for(3s);
  EXPECT_FALSE(is_full_after_samples());
}

TEST_F(MovingQuota, CountsPutsOverwritesAndDeletes) {
  start_move();
  for (const char* const key : {"0", "1", "2", "8"}) put_value(d, key, value);
  EXPECT_FALSE(is_full_after_samples());
  for (const char* const key : {"0", "8"}) put_value(d, key, value);
  EXPECT_FALSE(is_full_after_samples());
  put_value(d, "9", value);
  EXPECT_TRUE(is_full_after_samples());
  crash_nodes({a, b});
  ASSERT_EQ(run_mutation(d, make_delete("5")), "applied");
  wait_until([&] { return !is_pool_full(cluster); });
}

// The parameter tells whether the former members answer at first.
class QuotaWithoutFormerMembers : public MovingQuota, public testing::WithParamInterface<bool> {};

TEST_P(QuotaWithoutFormerMembers, LimitsTheNewWrites) {
  if (!GetParam()) holds.hold_messages<ReadHolderUsageRequest>();
  start_move();
  EXPECT_FALSE(is_full_after_samples());
  crash_nodes({a, b, c});
  cluster.run_for(3s);
  put_value(d, "8", value);
  cluster.run_for(10s);
  EXPECT_FALSE(is_pool_full(cluster));
  put_value(d, "9", value);
  EXPECT_TRUE(is_full_after_samples());
  ASSERT_EQ(run_mutation(d, make_delete("9")), "applied");
  EXPECT_FALSE(is_full_after_samples());
}

TEST_P(QuotaWithoutFormerMembers, CountsOverwritesAsNewKeysOnlyUntilAHolderAnswers) {
  if (!GetParam()) holds.hold_messages<ReadHolderUsageRequest>();
  start_move();
  cluster.run_for(3s);
  crash_nodes({a, b, c});
  cluster.run_for(3s);
  for (const char* const key : {"0", "1"}) put_value(d, key, value);
  cluster.run_for(10s);
  EXPECT_TRUE(is_pool_full(cluster));
  holds.stop_all_holds();
  holds.hold_messages<CopyRequest>();
  a.start();
  wait_until([&] { return !is_pool_full(cluster); });
}

INSTANTIATE_TEST_SUITE_P(, QuotaWithoutFormerMembers, testing::Bool());

TEST_F(MovingQuota, AddsNewKeysToThoseOfFormerMembersThatAreDown) {
  start_move();
  crash_nodes({a, b, c});
  cluster.run_for(3s);
  for (const char* const key : {"8", "9"}) put_value(d, key, value);
  cluster.run_for(10s);
  EXPECT_TRUE(is_pool_full(cluster));
}

// `reckon pool list` shows the replica that claims the most.
TEST_F(MovingQuota, SomeReplicaReportsTheCurrentObjectCount) {
  start_move();
  put_value(d, "8", value);
  cluster.run_for(3s);
  uint64_t object_count = 0;
  for (const SimulatedNode& node : cluster.get_nodes()) {
    const auto reply = cluster.get_admin_process().get_messenger().call(
        node.get_destination(), ListReplicaUsageRequest{}, {10s});
    object_count =
        std::max<uint64_t>(object_count, cluster.wait_for(reply).value().at(pg).usage.object_count);
  }
  EXPECT_EQ(object_count, 9);
}

class MovingUsage : public MovingQuota {
 protected:
  ReplicaUsage fetch_usage(const SimulatedNode& node) {
    const auto reply = cluster.get_admin_process().get_messenger().call(
        node.get_destination(), ListReplicaUsageRequest{}, {2s});
    return cluster.wait_for(reply).value().at(pg);
  }
};

TEST_F(MovingUsage, CountsPutsOverwritesAndDeletesWithoutAQuota) {
  set_pool_quota(cluster, 0);
  start_move();
  for (const char* const key : {"0", "8", "9"}) put_value(d, key, "x");
  ASSERT_EQ(run_mutation(d, make_delete("1")), "applied");
  const ReplicaUsage usage = fetch_usage(d);
  EXPECT_FALSE(usage.may_be_incomplete);
  EXPECT_EQ(usage.claimed_count, usage.committed);
  EXPECT_EQ(usage.usage.object_count, 9);
  EXPECT_EQ(usage.usage.size_bytes, 6 * value.size() + 3);
}

TEST_F(MovingUsage, IsIncompleteIfNoFormerMemberAnswers) {
  start_move();
  put_value(d, "8", value);
  holds.hold_messages<ReadHolderUsageRequest>();
  const ReplicaUsage usage = fetch_usage(d);
  EXPECT_TRUE(usage.may_be_incomplete);
  EXPECT_LT(fetch_usage(a).claimed_count, usage.committed);
}

class QuotaAfterElection : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(put_object("large")); }

  bool put_object(const std::string& key) {
    return cluster.wait_for(cluster.get_history().put_object(client, {key}, 6 * kQuotaChunkSize))
        .has_value();
  }

  // Returns a key of a pg that stays writable.
  std::string crash_members() {
    const ReplicaSet members = cluster.get_replica_set(cluster.locate_key("large"));
    std::string key = "key";
    while (std::ranges::is_permutation(cluster.get_replica_set(cluster.locate_key(key)), members)) {
      key += 'x';
    }
    for (const NodeId id : members) cluster.get_node(id).crash();
    return key;
  }

  void restart_leader() {
    SimulatedMonitor& leader = *cluster.find_leader();
    leader.crash();
    leader.start();
    cluster.run_for(10s);
  }

  bool is_full_after_put(const std::string& key) {
    EXPECT_TRUE(put_object(key));
    cluster.run_for(5s);
    return is_pool_full(cluster);
  }

  CheckedCluster cluster{1,
                         {.node_count = 6,
                          .rack_count = 6,
                          .pool = {.name = "default", .pg_count = 64},
                          .client = {.chunk_size = kQuotaChunkSize}}};
  SimulatedClient& client = cluster.add_client();
};

TEST_F(QuotaAfterElection, CountsAPgWhoseMembersAreDown) {
  set_pool_quota(cluster, 10 * kQuotaChunkSize);
  const std::string key = crash_members();
  restart_leader();
  EXPECT_TRUE(is_full_after_put(key));
}

TEST_F(QuotaAfterElection, OmitsAnObjectThatWasDeletedBeforeTheFailure) {
  set_pool_quota(cluster, 10 * kQuotaChunkSize);
  ASSERT_TRUE(cluster.wait_for(cluster.get_history().remove_object(client, {"large"})));
  cluster.run_for(20s);
  const std::string key = crash_members();
  restart_leader();
  EXPECT_FALSE(is_full_after_put(key));
}

using QuotaSetDuringAnOutage = QuotaAfterElection;

TEST_F(QuotaSetDuringAnOutage, IsRefusedUntilEveryPgIsMeasured) {
  const std::string key = crash_members();
  const UpdatePoolRequest request{.pool = cluster.get_latest_map()->get_pools().front().id,
                                  .quota_bytes = 10 * kQuotaChunkSize};
  const Result<PoolInfo> pool = cluster.wait_for(cluster.call_admin(request));
  ASSERT_FALSE(pool);
  EXPECT_NE(pool.error().message.find("no node reports the size of pg"), std::string::npos)
      << pool.error().message;
  EXPECT_EQ(cluster.get_latest_map()->get_pools().front().quota_bytes, 0);
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (!node.is_running()) node.start();
  }
  cluster.run_for(10s);
  set_pool_quota(cluster, 10 * kQuotaChunkSize);
  EXPECT_TRUE(is_full_after_put(key));
}

TEST_F(QuotaSetDuringAnOutage, CountsAPgWhoseMembersFailDirectlyAfterIt) {
  const UpdatePoolRequest request{.pool = cluster.get_latest_map()->get_pools().front().id,
                                  .quota_bytes = 10 * kQuotaChunkSize};
  ASSERT_TRUE(cluster.wait_for(cluster.call_admin(request)));
  const std::string key = crash_members();
  cluster.run_for(5s);
  EXPECT_TRUE(is_full_after_put(key));
}

class ReachedQuota : public Scenario {
 protected:
  void SetUp() override {
    put_value(a, "key", "value");
    set_pool_quota(cluster, 1);
    ASSERT_EQ(run_mutation(a, make_put("key", "value")), "no_space");
  }
};

TEST_F(ReachedQuota, ReplacedPrimaryDoesNotReportARemovedQuota) {
  isolate_from_servers(a);
  wait_for_activation({b, c, d});
  set_pool_quota(cluster, 0);
  EXPECT_EQ(run_mutation(a, make_put("key", "value")), "unavailable");
}

TEST_F(ReachedQuota, IsReportedWithoutMonitors) {
  for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.crash();
  cluster.run_for(2s);
  EXPECT_EQ(run_mutation(a, make_put("key", "value")), "no_space");
}

using GatewayQuota = gateway_tests::GatewayWrites;

TEST_F(GatewayQuota, CompletionWithMetadataAndAChecksumLeavesNoOverhead) {
  // The SHA-256 of "part".
  const std::string checksum = "N6aAEzvQk0L5NK+43Sx9nhtiTaXzXjo4rbED43wFXtE=";
  const std::string upload_id = create_upload(
      {{"x-amz-checksum-algorithm", "SHA256"}, {"x-amz-meta-name", std::string(2000, 'x')}});
  S3Call part = make_part(upload_id, "part");
  part.headers["x-amz-checksum-sha256"] = checksum;
  expect_success(part);
  S3Call completion = make_completion(upload_id, "f4c9385f1902f7334b00b9b4ecd164de");
  completion.body.insert(completion.body.find("</Part>"),
                         "<ChecksumSHA256>" + checksum + "</ChecksumSHA256>");
  const std::string result = expect_success(completion).body;
  EXPECT_NE(result.find("<ChecksumSHA256>"), std::string::npos);
  expect_success(gateway_tests::kDelete);
  cluster.run_for(15s);
  EXPECT_EQ(a.get_store()->get_contents(pg).overhead_bytes, 0);
  EXPECT_EQ(expect_success(completion).body, result);
}

using QuotaOverhead = Scenario;

TEST_F(QuotaOverhead, ManifestsThatDeclareNoContentCount) {
  set_pool_quota(cluster, kMiB);
  int object_count = 0;
  for (; !is_pool_full(cluster); ++object_count) {
    ASSERT_LT(object_count, 20);
    Mutation mutation = make_put(std::to_string(object_count), std::string(kMiB, 'x'));
    mutation.object.info = {.kind = ObjectKind::Manifest};
    run_mutation(a, mutation);
    cluster.run_for(2s);
  }
  ASSERT_EQ(run_mutation(a, make_delete("0")), "applied");
  wait_until([&] { return !is_pool_full(cluster); });
}

}  // namespace
}  // namespace reckon::simulation
