#include "client/multipart.h"

#include "simulation/objects/object_cluster.h"

namespace reckon::simulation {
namespace {

class MultipartTest : public ObjectClusterTest {
 protected:
  explicit MultipartTest(uint64_t seed = 1) : ObjectClusterTest(seed) {}

  MultipartUpload start_upload(const std::string& key) {
    return cluster.wait_for(create_upload(router, {kPool, key}, {{{"type", "video"}}})).value();
  }

  // Uses a different client from the other calls.
  Result<Version> put_part(uint32_t number, const std::string& data, const std::string& tag = "") {
    StreamWriter writer(part_router, upload, number, 30s);
    RECKON_RETURN_IF_ERROR(write_data(writer, data));
    return cluster.wait_for(writer.finish({.tag = tag}));
  }

  std::string_view complete_parts(std::vector<SelectedPart> parts, PutOptions options = {}) {
    return get_outcome(
        cluster.wait_for(complete_upload(router, upload, std::move(parts), std::move(options))));
  }

  std::vector<std::string> list_upload_ids(const std::string& prefix) {
    const auto uploads = cluster.wait_for(list_uploads(router, kPool, prefix, 10s));
    std::vector<std::string> ids;
    for (const ListedUpload& listed : uploads.value()) ids.push_back(listed.upload.upload_id);
    return ids;
  }

  RequestRouter& part_router = cluster.add_client().get_core().get_router();
  MultipartUpload upload = start_upload(kKey);
};

TEST_F(MultipartTest, CompletionJoinsTheSelectedPartsAndReleasesTheRest) {
  const std::string first = generate_data(250);
  const std::string last = generate_data(30);
  ASSERT_TRUE(put_part(10'000, last));
  ASSERT_TRUE(put_part(1, generate_data(900), "replaced"));
  ASSERT_TRUE(put_part(1, first, "first"));
  ASSERT_TRUE(put_part(2, ""));
  ASSERT_TRUE(put_part(3, generate_data(400)));
  EXPECT_EQ(get_data(kKey), "not_found");

  const std::vector<ListedPart> parts = cluster.wait_for(list_parts(router, upload, 10s)).value();
  ASSERT_EQ(parts.size(), 4);
  EXPECT_EQ(parts[0].stat.tag, "first");
  EXPECT_EQ(parts[0].stat.size_bytes, 250);
  EXPECT_EQ(parts[3].number, 10'000);

  ASSERT_EQ(complete_parts({{1, "first"}, {2}, {10'000}}, {.tag = "whole"}), "ok");
  cluster.run_for(kGracePeriod + 200ms);
  EXPECT_EQ(count_chunks(), 4);
  EXPECT_EQ(get_data(kKey), first + last);
  EXPECT_EQ(get_data(kKey, {245, 10}), (first + last).substr(245, 10));
  EXPECT_EQ(get_object(kKey)->stat.metadata, (Metadata{{"type", "video"}}));
  EXPECT_EQ(get_object(kKey)->stat.tag, "whole");
  EXPECT_EQ(complete_parts({{1}}), "not_found");
}

TEST_F(MultipartTest, FailedCompletionLeavesTheUploadOpen) {
  ASSERT_TRUE(put_part(1, "one", "a"));
  ASSERT_TRUE(put_part(2, "two", "b"));
  EXPECT_EQ(complete_parts({}), "invalid_argument");
  EXPECT_EQ(complete_parts({{2}, {1}}), "invalid_argument");
  EXPECT_EQ(complete_parts({{1}, {3}}), "invalid_argument");
  EXPECT_EQ(complete_parts({{1, "b"}}), "invalid_argument");
  EXPECT_EQ(complete_parts({{1}}, {.if_version = 1}), "condition_failed");
  EXPECT_EQ(complete_parts({{1}, {2}}, {.if_absent = true}), "ok");
  EXPECT_EQ(get_data(kKey), "onetwo");
}

TEST_F(MultipartTest, RepeatedCompletionGetsItsVersionAndRestoresNothing) {
  ASSERT_TRUE(put_part(1, "one"));
  const auto send_completion = [&] {
    return cluster.wait_for(complete_upload(router, upload, {{1}}, {.if_absent = true}));
  };
  const Version version = send_completion().value();
  EXPECT_EQ(get_object(kKey)->stat.version, version);
  EXPECT_EQ(send_completion().value_or(0), version);
  ASSERT_TRUE(remove_key(kKey));
  EXPECT_EQ(send_completion().value_or(0), version);
  EXPECT_EQ(complete_parts({{1}}, {.tag = "different"}), "not_found");
  EXPECT_EQ(get_outcome(cluster.wait_for(abort_upload(router, upload, 10s))), "not_found");
  cluster.run_for(kMultipartLifetime + 2 * kScanInterval);
  EXPECT_EQ(get_outcome(send_completion()), "not_found");
  EXPECT_EQ(get_data(kKey), "not_found");
}

TEST_F(MultipartTest, MarkerThatTheFirstReleaseLeftAfterACompletionCountsAsClosed) {
  ASSERT_TRUE(put_part(1, "one"));
  ASSERT_TRUE(put_part(2, "two"));
  const UploadKeys keys = cluster.wait_for(Upload::open(router, upload, 10s))->get_keys();
  ASSERT_EQ(complete_parts({{1}}), "ok");
  const Mutation version_1_marker{.object = {keys.make_marker_key(),
                                             {.kind = ObjectKind::Manifest, .tag = "multipart"},
                                             {},
                                             Bytes::copy_from("\1\4film\1\xff\xff\xff\xff\x0f")}};
  ASSERT_TRUE(cluster.wait_for(router.mutate_key(kPool, version_1_marker, 10s)));
  ASSERT_EQ(list_upload_ids(""), std::vector{upload.upload_id});

  EXPECT_EQ(complete_parts({{2}}), "not_found");
  EXPECT_TRUE(list_upload_ids("").empty());
  ASSERT_TRUE(cluster.wait_for(router.mutate_key(kPool, version_1_marker, 10s)));
  EXPECT_EQ(get_outcome(cluster.wait_for(abort_upload(router, upload, 10s))), "not_found");
  cluster.run_for(2 * kScanInterval);
  EXPECT_EQ(get_data(kKey), "one");
}

TEST_F(MultipartTest, RepeatedAbortSucceeds) {
  ASSERT_TRUE(put_part(1, "one"));
  EXPECT_TRUE(cluster.wait_for(abort_upload(router, upload, 10s)));
  EXPECT_TRUE(cluster.wait_for(abort_upload(router, upload, 10s)));
  EXPECT_EQ(complete_parts({{1}}), "not_found");
}

TEST_F(MultipartTest, RefusesInvalidPartNumbersAndForeignIds) {
  EXPECT_EQ(get_outcome(put_part(0, "data")), "invalid_argument");
  EXPECT_EQ(get_outcome(put_part(10'001, "data")), "invalid_argument");
  for (const std::string& id : {start_upload("other").upload_id, std::string("../x")}) {
    upload.upload_id = id;
    EXPECT_EQ(get_outcome(put_part(1, "data")), "not_found");
  }
}

TEST_F(MultipartTest, AbortStopsAPartInProgress) {
  StreamWriter writer(part_router, upload, 1, 10s);
  ASSERT_TRUE(write_data(writer, generate_data(2000)));
  ASSERT_TRUE(cluster.wait_for(abort_upload(router, upload, 10s)));
  EXPECT_EQ(get_outcome(cluster.wait_for(writer.finish({}))), "not_found");
  cluster.run_for(kGracePeriod + 200ms);
  EXPECT_EQ(count_chunks(), 0);
}

TEST_F(MultipartTest, ListsOnlyOpenMultipartUploads) {
  StreamWriter stream(router, {kPool, "film-stream"}, {});
  ASSERT_TRUE(write_data(stream, generate_data(500)));
  const std::string second_id = start_upload(kKey).upload_id;
  const std::string clip_id = start_upload("clip").upload_id;
  ASSERT_TRUE(cluster.wait_for(abort_upload(router, start_upload("film-aborted"), 10s)));
  EXPECT_EQ(list_upload_ids(""), (std::vector{clip_id, upload.upload_id, second_id}));
  EXPECT_EQ(list_upload_ids("f"), (std::vector{upload.upload_id, second_id}));
}

TEST_F(MultipartTest, IdleUploadKeepsItsPartsUntilItExpires) {
  ASSERT_TRUE(put_part(1, generate_data(300)));
  cluster.run_for(kMultipartLifetime - 5s);
  // Three chunks, the part and its commit record.
  EXPECT_EQ(count_chunks(), 5);
  cluster.run_for(2 * kScanInterval);
  EXPECT_EQ(count_chunks(), 0);
  EXPECT_EQ(complete_parts({{1}}), "not_found");
}

class MultipartFaultTest : public testing::WithParamInterface<uint64_t>, public MultipartTest {
 protected:
  MultipartFaultTest() : MultipartTest(GetParam()) {}

  void schedule_member_crash() {
    SeededRandom& random = cluster.get_random();
    const ReplicaSet members = cluster.get_replica_set(cluster.locate_key(kKey));
    SimulatedNode& node = cluster.get_node(members[random.draw_integer(0, members.size() - 1)]);
    cluster.schedule_event(random.draw_duration(0ms, 10ms), [&] {
      if (!node.is_running()) return;
      node.crash(random.draw_bool() ? CrashMode::Kill : CrashMode::PowerLoss);
      cluster.schedule_event(random.draw_duration(1ms, 4s), [&] { node.start(); });
    });
  }
};

// A completion races with an abort and with a replacement of its last part, while members crash.
TEST_P(MultipartFaultTest, ObjectIsWholeOrAbsentAndNothingLeaks) {
  const std::string first = generate_data(450);
  const std::string second = generate_data(150);
  const std::string replacement = generate_data(50);
  schedule_member_crash();
  ASSERT_TRUE(put_part(1, first));
  ASSERT_TRUE(put_part(2, second));
  StreamWriter writer(part_router, upload, 2, 30s);
  ASSERT_TRUE(write_data(writer, replacement));

  const auto start_soon = [&](RequestRouter& client_router, auto task, auto on_done) {
    cluster.schedule_event(cluster.get_random().draw_duration(0ms, 15ms),
                           [&client_router, task = std::move(task), on_done]() mutable {
                             client_router.run_task(std::move(task), on_done);
                           });
  };
  const Future<Result<Version>> completion;
  const Future<Result<Version>> part;
  const Future<Result<void>> abort_result;
  schedule_member_crash();
  start_soon(part_router, writer.finish({}), part.get_callback());
  start_soon(part_router, abort_upload(part_router, upload, 30s), abort_result.get_callback());
  start_soon(router, complete_upload(router, upload, {{1}, {2}}, {.timeout = 30s}),
             completion.get_callback());
  const Result<Version> version = cluster.wait_for(completion);
  cluster.run_for(3 * kScanInterval);

  const std::string data = get_data(kKey);
  EXPECT_NE(version.has_value(), cluster.wait_for(abort_result).has_value());
  if (version) {
    EXPECT_EQ(data, first + (cluster.wait_for(part) ? replacement : second));
    EXPECT_EQ(count_chunks(), data == first + second ? 7 : 6);
  } else {
    EXPECT_EQ(data, "not_found");
    EXPECT_EQ(count_chunks(), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MultipartFaultTest, testing::Range<uint64_t>(1, 41));

}  // namespace
}  // namespace reckon::simulation
