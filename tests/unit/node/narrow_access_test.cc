#include "common/stored_value.h"
#include "map/placement.h"
#include "protocol/large_object.h"
#include "protocol/link_messages.h"
#include "simulation/runtime/outcome_name.h"
#include "unit/node/node_fixture.h"

namespace reckon {
namespace {

// The middle bytes cancel a word of XXH3's secret, so the first 8 bytes do not affect the hash.
const std::string kCollidingSuffix = "\x7c\x01\x81\x2c\xf7\x21\xad\x1c-sixteen-bytes--";
const std::string kOwnName = "own/name" + kCollidingSuffix;
const std::string kForeignName = "foreign/" + kCollidingSuffix;
constexpr ExtentId kTestExtentId{1};

// Builds the mutations of one upload.
struct TestUpload {
  std::string name;
  UploadId id;
  UploadKeys keys{hash_object_name(name), id};

  std::string make_chunk_key() const { return keys.make_chunk_key(kTestExtentId, 0); }
  Mutation make_marker() const {
    return {.object = {keys.make_marker_key(),
                       {.kind = ObjectKind::Manifest},
                       {},
                       encode_stored(UploadMarker{.object_name = name})}};
  }
  Mutation make_chunk(const std::string& data) const {
    return {.object = {make_chunk_key(),
                       {.kind = ObjectKind::Inline, .size_bytes = data.size(), .tag = "digest"},
                       Bytes::copy_from(name),
                       Bytes::copy_from(data)}};
  }
  Mutation make_commit() const {
    const Manifest manifest{.upload_id = id, .extents = {{kTestExtentId, 4, kMaxInlineSize}}};
    return {.object = {make_object_key(name),
                       {.kind = ObjectKind::Manifest, .size_bytes = 4},
                       {},
                       encode_stored(manifest)},
            .companions = {{keys.make_marker_key()}}};
  }
};

Mutation make_inline_put(const std::string& name) {
  return {.object = {make_object_key(name), {.kind = ObjectKind::Inline}}};
}

class NarrowAccessTest : public NodeFixture {
 protected:
  NarrowAccessTest() {
    keys_.keys.insert(keys_.keys.end(), {tenant_, archiver_, make_test_key(Role::Gateway)});
    options_.pg.max_pending_count = 1;
    start_node_and_wait_for_lease();
  }

  static AccessKey make_narrow_key(std::string name, bool can_delete) {
    AccessKey key = make_test_key(Role::Client);
    key.name = std::move(name);
    key.pool_rights.clear();
    key.narrow_rights = {{"videos", "own/", true, true, can_delete}};
    return key;
  }

  template <typename Request>
  Result<decltype(Request::Reply::body)> call_for_body(const Request& request) {
    typename Request::Reply reply = call_node(request).value();
    if (reply.header.error) return tl::unexpected(*reply.header.error);
    return std::move(reply.body);
  }

  MutateRequest make_request(Mutation mutation) {
    MutateRequest request = make_put_request("");
    mutation.request_id = request.mutation.request_id;
    request.mutation = std::move(mutation);
    return request;
  }

  std::string send_mutation(const MutateRequest& request) {
    const Result<MutationResult> result = call_for_body(request);
    if (result && result->outcome != MutationOutcome::Applied) return "not_applied";
    return std::string(get_outcome(result));
  }
  std::string mutate_key(Mutation mutation) { return send_mutation(make_request(mutation)); }

  Result<ReadResult> read_key(std::string key, ReadRequest request = {}) {
    request.header.map_stamp = history_.get_stamp();
    request.pool = kPoolId;
    request.key = std::move(key);
    return call_for_body(request);
  }

  Result<ListResult> list_keys(const std::string& prefix, uint32_t max_entry_count = 100) {
    return call_for_body(ListRequest{
        make_read_request().header, kPoolId, {0, 1}, {prefix, prefix}, max_entry_count});
  }

  void open_upload(const TestUpload& upload) {
    ASSERT_EQ(mutate_key(upload.make_marker()), "ok");
    ASSERT_EQ(mutate_key(upload.make_chunk("data")), "ok");
  }
  void store_large_object(const TestUpload& upload) {
    open_upload(upload);
    ASSERT_EQ(mutate_key(upload.make_commit()), "ok");
  }

  // Later mutations in the pg of `name` wait for a slow one, which changes nothing.
  void block_mutations(const std::string& name) {
    SimulatedDiskOptions& disk = machine_.get_disk().get_options();
    disk.min_latency = disk.max_latency = 1s;
    Mutation put = make_inline_put(name);
    put.conditions = {{.kind = ConditionKind::Absent}, {.kind = ConditionKind::Present}};
    std::ignore = send_request(make_request(put));
    simulation_.run_for(10ms);
  }

  void expect_intact_chunk(const TestUpload& upload) {
    restart_client(make_test_key(Role::Client));
    EXPECT_EQ(read_key(upload.make_chunk_key()).value().data.view(), "data");
  }

  const AccessKey tenant_ = make_narrow_key("tenant", /*can_delete=*/true);
  const AccessKey archiver_ = make_narrow_key("archiver", /*can_delete=*/false);
  const TestUpload own_{kOwnName, UploadId{11}};
  const TestUpload foreign_{kForeignName, UploadId{10}};
  // Has the keys of `foreign_`, and a name for which the narrow keys have rights.
  const TestUpload forged_{kOwnName, foreign_.id};
};

TEST_F(NarrowAccessTest, ObjectsOutsideThePrefixAreDenied) {
  ASSERT_EQ(mutate_key(make_inline_put("owner")), "ok");
  restart_client(tenant_);
  EXPECT_EQ(mutate_key(make_inline_put("own/a")), "ok");
  EXPECT_EQ(mutate_key(make_inline_put("own/a")), "ok");
  EXPECT_EQ(get_outcome(read_key("oown/a")), "ok");
  EXPECT_EQ(list_keys("oown/").value().batch.entries.size(), 1);
  EXPECT_EQ(mutate_key({.object = {"oown/a"}}), "ok");

  EXPECT_EQ(mutate_key(make_inline_put("owner")), "access_denied");
  EXPECT_EQ(mutate_key(make_inline_put("absent")), "access_denied");
  EXPECT_EQ(mutate_key({.object = {"oowner"}}), "access_denied");
  EXPECT_EQ(get_outcome(read_key("oowner")), "access_denied");
  EXPECT_EQ(get_outcome(read_key("oowner", {.cached_version = CachedVersion()})), "access_denied");
  EXPECT_EQ(get_outcome(list_keys("oown")), "access_denied");
  EXPECT_EQ(get_outcome(list_keys("o")), "access_denied");
}

TEST_F(NarrowAccessTest, ConditionsAndCompanionsStayWithinThePrefix) {
  ASSERT_EQ(hash_object_name(kOwnName), hash_object_name(kForeignName));
  ASSERT_EQ(mutate_key(make_inline_put(kForeignName)), "ok");
  restart_client(tenant_);
  Mutation mutation = make_inline_put(kOwnName);
  mutation.conditions = {{make_object_key(kForeignName), ConditionKind::Present}};
  EXPECT_EQ(mutate_key(mutation), "access_denied");
  mutation.conditions.clear();
  mutation.companions = {{make_object_key(kForeignName)}};
  EXPECT_EQ(mutate_key(mutation), "access_denied");
}

TEST_F(NarrowAccessTest, ReadsOnlyItsOwnChunksAndMarkers) {
  open_upload(foreign_);
  restart_client(tenant_);
  open_upload(own_);
  EXPECT_EQ(read_key(own_.make_chunk_key()).value().data.view(), "data");
  EXPECT_EQ(get_outcome(read_key(own_.keys.make_marker_key())), "ok");

  for (const ReadRequest& request :
       {ReadRequest{.header = {.object_name = kOwnName}}, ReadRequest{.range = {1, 2}},
        ReadRequest{.range = {.length = 0}}}) {
    EXPECT_EQ(get_outcome(read_key(foreign_.make_chunk_key(), request)), "access_denied");
    EXPECT_EQ(get_outcome(read_key(foreign_.keys.make_marker_key(), request)), "access_denied");
  }
  const Result<ReadResult> omitted =
      read_key(foreign_.make_chunk_key(), {.range = {.length_limit = 1}});
  EXPECT_TRUE(!omitted || (omitted->data.empty() && omitted->info.tag.empty()));
}

TEST_F(NarrowAccessTest, CacheNodeServesOnlyItsOwnChunks) {
  open_upload(foreign_);
  open_upload(own_);
  restart_client(tenant_);
  const ReadRequest request{.cached_version = CachedVersion()};
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(read_key(own_.make_chunk_key(), request).value().data.view(), "data");
    EXPECT_EQ(get_outcome(read_key(foreign_.make_chunk_key(), request)), "access_denied");
  }
}

TEST_F(NarrowAccessTest, RelayedRequestHasTheRightsOfItsSender) {
  restart_client(make_test_key(Role::Node));
  const auto relay_put = [&](const std::string& name) {
    const EnclosedMessage message{MutateRequest::kType,
                                  encode(make_request(make_inline_put(name)))};
    const Future<Result<Bytes>> reply;
    client_.get_process().get_messenger().call_for_encoded_reply(
        {kNodeId, machine_.get_address()},
        ForwardedRequest{archiver_.name, archiver_.secret, message}, {10s}, reply.get_callback());
    return decode<MutateRequest::Reply>(simulation_.wait_for(reply).value()).value().header.error;
  };
  EXPECT_FALSE(relay_put("own/a"));
  EXPECT_EQ(relay_put("own/a").value().code, ErrorCode::AccessDenied);
  EXPECT_EQ(relay_put("other").value().code, ErrorCode::AccessDenied);
}

TEST_F(NarrowAccessTest, PartCannotReferenceForeignChunks) {
  store_large_object(foreign_);
  restart_client(tenant_);
  open_upload(own_);
  Mutation part{.object = foreign_.make_commit().object};
  part.object.key = own_.keys.make_part_key(1);
  part.object.metadata = Bytes::copy_from(kOwnName);
  ASSERT_EQ(mutate_key(part), "ok");
  EXPECT_TRUE(read_key(part.object.key, {.content_range = ByteRange()}).value().content.empty());
}

TEST_F(NarrowAccessTest, ReceiptHasNoDigestOfTheContent) {
  open_upload(foreign_);
  Mutation commit = foreign_.make_commit();
  commit.companions.push_back({foreign_.keys.make_receipt_key(),
                               {.kind = ObjectKind::Manifest, .tag = "digest"},
                               Bytes::copy_from("checksum"),
                               encode_stored(UploadMarker())});
  ASSERT_EQ(mutate_key(commit), "ok");
  restart_client(tenant_);
  const ReadResult receipt = read_key(foreign_.keys.make_receipt_key()).value();
  EXPECT_EQ(receipt.info.tag, "");
  EXPECT_TRUE(receipt.metadata.empty());
}

TEST_F(NarrowAccessTest, ListsOnlyItsOwnUploads) {
  open_upload(foreign_);
  open_upload({kForeignName, UploadId{12}});
  restart_client(tenant_);
  const KeyBatch empty_batch = list_keys("u", 1).value().batch;
  EXPECT_TRUE(empty_batch.entries.empty());
  EXPECT_EQ(empty_batch.next_key, std::nullopt);

  open_upload(own_);
  const KeyBatch batch = list_keys("u", 1).value().batch;
  ASSERT_EQ(batch.entries.size(), 1);
  EXPECT_EQ(batch.entries[0].key, own_.keys.make_marker_key());
  EXPECT_EQ(batch.next_key, get_key_successor(batch.entries[0].key));
  EXPECT_EQ(list_keys(own_.keys.make_chunk_prefix()).value().batch.entries.size(), 1);
  EXPECT_TRUE(list_keys(foreign_.keys.make_chunk_prefix()).value().batch.entries.empty());
  EXPECT_EQ(get_outcome(list_keys("c")), "access_denied");
}

TEST_F(NarrowAccessTest, LeasesOnlyUploadsThatItMayRead) {
  restart_client(tenant_);
  const auto renew_lease = [&](const std::string& marker_name, std::string claimed_name) {
    return get_outcome(read_key(
        TestUpload{marker_name, UploadId{1}}.keys.make_marker_key(),
        {.header = {.object_name = std::move(claimed_name)}, .renews_reader_lease = true}));
  };
  EXPECT_EQ(renew_lease("own/a", "own/a"), "ok");
  EXPECT_EQ(renew_lease("other", "other"), "access_denied");
  EXPECT_EQ(renew_lease("other", "own/a"), "access_denied");
}

TEST_F(NarrowAccessTest, CannotChangeAForeignUpload) {
  open_upload(foreign_);
  restart_client(tenant_);
  for (const TestUpload& upload : {foreign_, forged_}) {
    EXPECT_EQ(mutate_key(upload.make_marker()), "access_denied");
    EXPECT_EQ(mutate_key(upload.make_chunk("evil")), "access_denied");
    EXPECT_EQ(mutate_key(upload.make_commit()), "access_denied");
  }
  EXPECT_EQ(mutate_key({.object = {foreign_.make_chunk_key()}}), "access_denied");
  EXPECT_EQ(mutate_key({.object = {foreign_.keys.make_marker_key()}}), "access_denied");

  open_upload(own_);
  Mutation mixed = foreign_.make_chunk("evil");
  mixed.object.metadata = Bytes::copy_from(kOwnName);
  mixed.companions = {own_.make_marker().object};
  EXPECT_EQ(mutate_key(mixed), "access_denied");
  expect_intact_chunk(foreign_);
}

TEST_F(NarrowAccessTest, CreatorLosesItsUploadWithItsPrefix) {
  Mutation marker = foreign_.make_marker();
  marker.object.data =
      encode_stored(UploadMarker{.object_name = kForeignName, .creator_name = tenant_.name});
  ASSERT_EQ(mutate_key(marker), "ok");
  restart_client(tenant_);
  EXPECT_EQ(mutate_key({.object = {foreign_.make_chunk_key()}}), "access_denied");
}

TEST_F(NarrowAccessTest, RecordsHaveTheNameOfTheirMarker) {
  restart_client(tenant_);
  open_upload(own_);
  EXPECT_EQ(mutate_key(TestUpload{"own/a", own_.id, own_.keys}.make_chunk("")), "access_denied");
  const UploadKeys other_keys{hash_object_name("other"), UploadId{1}};
  EXPECT_EQ(mutate_key(TestUpload{"own/a", UploadId{1}, other_keys}.make_marker()),
            "access_denied");
}

TEST_F(NarrowAccessTest, CannotReopenACommittedUpload) {
  store_large_object(foreign_);
  restart_client(tenant_);
  EXPECT_EQ(mutate_key(forged_.make_marker()), "not_applied");
  EXPECT_EQ(mutate_key(forged_.make_chunk("evil")), "not_applied");
  EXPECT_EQ(mutate_key({.object = {forged_.make_chunk_key()}}), "not_applied");
  EXPECT_EQ(mutate_key(forged_.make_commit()), "not_applied");
  expect_intact_chunk(foreign_);
}

TEST_F(NarrowAccessTest, MutationsInFlightDoNotOutliveTheirUpload) {
  restart_client(archiver_);
  open_upload(own_);
  block_mutations(kOwnName);
  const auto commit = send_request(make_request(own_.make_commit()));
  simulation_.run_for(10ms);
  const auto deletion = send_request(make_request({.object = {own_.make_chunk_key()}}));
  ASSERT_EQ(simulation_.wait_for(commit)->body.outcome, MutationOutcome::Applied);
  EXPECT_EQ(simulation_.wait_for(deletion)->body.outcome, MutationOutcome::ConditionFailed);
  expect_intact_chunk(own_);
}

TEST_F(NarrowAccessTest, DelayedCreationDoesNotReopenItsUpload) {
  restart_client(archiver_);
  block_mutations(kOwnName);
  const auto first = send_request(make_request(own_.make_marker()));
  simulation_.run_for(10ms);
  const auto second = send_request(make_request(own_.make_marker()));
  EXPECT_EQ(simulation_.wait_for(first)->body.outcome, MutationOutcome::Applied);
  EXPECT_EQ(simulation_.wait_for(second)->body.outcome, MutationOutcome::ConditionFailed);
}

TEST_F(NarrowAccessTest, NoDeleteKeyOnlyCreatesObjects) {
  restart_client(archiver_);
  const MutateRequest first_put = make_request(make_inline_put("own/a"));
  const Sequence version = call_for_body(first_put).value().sequence;
  EXPECT_EQ(mutate_key(make_inline_put("own/a")), "access_denied");
  EXPECT_EQ(mutate_key({.object = {"oown/a"}}), "access_denied");
  EXPECT_EQ(mutate_key({.object = {"oown/a"}, .conditions = {{.kind = ConditionKind::Absent}}}),
            "access_denied");

  Mutation conditional = make_inline_put("own/a");
  conditional.conditions = {{.kind = ConditionKind::HasVersion, .version = ObjectVersion{version}}};
  EXPECT_EQ(mutate_key(conditional), "access_denied");
  conditional.conditions = {{.kind = ConditionKind::Absent}};
  EXPECT_EQ(mutate_key(conditional), "not_applied");

  EXPECT_EQ(send_mutation(first_put), "ok");
  EXPECT_EQ(read_key("oown/a").value().info.sequence, version);
}

TEST_F(NarrowAccessTest, NoDeleteKeyCannotOverwriteThroughAFence) {
  restart_client(archiver_);
  ASSERT_EQ(mutate_key(make_inline_put("own/a")), "ok");
  simulation_.run_for(1s);
  Mutation put = make_inline_put("own/a");
  put.fence = {.read_stamp = read_key("oown/a", {.is_for_fence = true}).value().stamp,
               .is_unconditional = true,
               .overwrites_earlier_writes = true};
  EXPECT_EQ(mutate_key(put), "access_denied");
}

TEST_F(NarrowAccessTest, NoDeleteKeySetsNoLifetimeOrTime) {
  restart_client(archiver_);
  std::vector puts(4, make_inline_put("own/a"));
  puts[0].lifetime = Lifetime(1);
  puts[1].object.info.expiry_time = WallTime(1s);
  puts[2].object.info.modified_time = WallTime(1s);
  puts[3].object.info.write_time = ClusterTime();
  for (const Mutation& put : puts) EXPECT_EQ(mutate_key(put), "access_denied");
}

TEST_F(NarrowAccessTest, NoDeleteKeyCommitsALargeObjectOnce) {
  restart_client(archiver_);
  open_upload(own_);
  Mutation keeps_marker = own_.make_commit();
  keeps_marker.companions.push_back(own_.make_marker().object);
  EXPECT_EQ(mutate_key(keeps_marker), "access_denied");
  keeps_marker.companions.clear();
  EXPECT_EQ(mutate_key(keeps_marker), "access_denied");

  const MutateRequest commit = make_request(own_.make_commit());
  EXPECT_EQ(send_mutation(commit), "ok");
  EXPECT_EQ(send_mutation(commit), "ok");
  EXPECT_EQ(mutate_key(own_.make_commit()), "not_applied");
  EXPECT_EQ(mutate_key(own_.make_marker()), "not_applied");

  const TestUpload replacement{kOwnName, UploadId{12}};
  open_upload(replacement);
  EXPECT_EQ(mutate_key(replacement.make_commit()), "access_denied");
  EXPECT_EQ(mutate_key({.object = {replacement.keys.make_marker_key()}}), "ok");
  expect_intact_chunk(own_);
}

TEST_F(NarrowAccessTest, NoDeleteKeyChangesOnlyUploadsThatItCreated) {
  open_upload(own_);
  restart_client(archiver_);
  EXPECT_EQ(mutate_key(own_.make_chunk("evil")), "access_denied");
  EXPECT_EQ(mutate_key(own_.make_marker()), "access_denied");
  EXPECT_EQ(mutate_key({.object = {own_.keys.make_marker_key()}}), "access_denied");
  expect_intact_chunk(own_);
}

TEST_F(NarrowAccessTest, WaitingDeleteIsRefusedAfterItsKeyIsNarrowed) {
  restart_client(tenant_);
  ASSERT_EQ(mutate_key(make_inline_put("own/a")), "ok");
  block_mutations("own/a");
  std::ignore = send_request(make_request({.object = {"oown/a"}}));
  simulation_.run_for(10ms);
  std::ranges::find(keys_.keys, tenant_)->narrow_rights = archiver_.narrow_rights;
  ++keys_.version;
  simulation_.run_for(5s);
  EXPECT_TRUE(read_key("oown/a").value().info.exists());
}

TEST_F(NarrowAccessTest, NodeChecksTheUserOfAGateway) {
  restart_client(make_test_key(Role::Gateway));
  const auto put_as_user = [&](const AccessKey& user, const std::string& name, bool if_absent) {
    MutateRequest request = make_request(make_inline_put(name));
    request.header.user_name = user.name;
    request.mutation.fence.emplace();
    if (if_absent) request.mutation.conditions = {{.kind = ConditionKind::Absent}};
    return send_mutation(request);
  };
  EXPECT_EQ(put_as_user(archiver_, "own/a", /*if_absent=*/true), "ok");
  EXPECT_EQ(put_as_user(archiver_, "own/a", /*if_absent=*/false), "unavailable");
  EXPECT_EQ(put_as_user(tenant_, "own/a", /*if_absent=*/false), "ok");
  EXPECT_EQ(put_as_user(tenant_, "other", /*if_absent=*/true), "unavailable");
}

TEST(NarrowRights, GrantNothingInRelease04) {
  struct Release04Key {
    std::string name;
    std::string secret;
    Role role = Role::Client;
    std::vector<PoolRights> pool_rights;
  };
  const AccessKey key{.narrow_rights = {{"*", "", true, true, false}}};
  EXPECT_TRUE(key.has_pool_access("videos", PoolAccess::Write));
  EXPECT_TRUE(decode<Release04Key>(encode(key)).value().pool_rights.empty());
}

TEST(NarrowRights, PoolNameWithAPrefixStillGrantsNothing) {
  const AccessKey key{.pool_rights = {{"videos/own/", true, true}}};
  EXPECT_FALSE(key.has_access_to_any_prefix("videos", PoolAccess::Read));
  EXPECT_FALSE(key.has_access("videos", "own/a", PoolAccess::Write));
}

}  // namespace
}  // namespace reckon
