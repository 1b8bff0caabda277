// Abandoned S3 requests, and the writes that must keep an object private.

#include "client/multipart.h"
#include "protocol/link_messages.h"
#include "simulation/scenarios/gateway_scenario.h"

namespace reckon::simulation::gateway_tests {
namespace {

TEST_F(GatewayWrites, AbandonedWriteNeverReplacesALaterPutOrDelete) {
  expect_success({.method = "PUT", .path = "/default/source", .body = kLargeContent});
  const std::function<S3Call()> make_calls[] = {
      [] { return S3Call{.method = "PUT", .path = kPath, .body = "abandoned"}; },
      [] { return S3Call{.method = "PUT", .path = kPath, .body = kLargeContent}; },
      [] { return S3Call{"PUT", kPath, {}, {{"x-amz-copy-source", "default/source"}}}; },
      [] { return kDelete; },
      [this] {
        const std::string upload_id = create_upload();
        return make_completion(upload_id, expect_success(make_part(upload_id, "part")).etag);
      }};
  for (const auto& make_call : make_calls) {
    for (const S3Call& earlier : {kPut, kDelete}) {
      for (const S3Call& later : {kPut, kDelete}) {
        SCOPED_TRACE(fmt::format("call {} between {} and {}", &make_call - make_calls,
                                 earlier.method, later.method));
        check_later_call_wins([&] {
          expect_success(earlier);
          return CallPair{make_call(), later};
        });
      }
    }
  }
  EXPECT_GT(count_events("gateway_fence_conflict"), 0);
}

TEST_F(StreamingUploads, NeverReplaceAWriteThatFollowsTheClose) {
  uint64_t connection_id = 0;
  for (const std::string& content : {std::string("abandoned"), kLargeContent}) {
    for (const S3Call& earlier : {kPut, kDelete}) {
      for (const S3Call& later : {kPut, kDelete}) {
        SCOPED_TRACE(fmt::format("{} bytes between {} and {}", content.size(), earlier.method,
                                 later.method));
        check_later_call_wins([&] {
          expect_success(earlier);
          cluster.run_for(100ms);
          return CallPair{make_upload(content, {++connection_id}), later};
        });
      }
    }
  }
}

TEST_F(StreamingUploads, AreOrderedAtTheirArrivalAfterAPause) {
  for (const S3Call& later : {kPut, kDelete}) {
    const Duration arrival_time = cluster.get_time();
    expect_success(later);
    const std::string expected = read_object();
    cluster.run_for(1s);
    // The end of the body waited in the client's kernel.
    EXPECT_EQ(send_upload(make_upload("abandoned", {1, cluster.get_time() - arrival_time})),
              "ServiceUnavailable");
    EXPECT_EQ(read_object(), expected);
    EXPECT_EQ(send_upload(make_upload("streamed", {2, 400ms, 400ms})), "");
    EXPECT_EQ(read_object(), "streamed");
  }
}

TEST_F(StreamingUploads, ReplaceOnlyTheEarlierUploadsOfAPause) {
  for (const auto& [connection_id, delay] : {std::pair(1, 3s), {2, 2s}, {2, 2s}, {3, 1s}}) {
    EXPECT_EQ(send_upload(make_upload(std::to_string(connection_id),
                                      {uint64_t(connection_id), delay, delay})),
              "");
  }
  EXPECT_EQ(send_upload(make_upload("earlier", {4, 2s, 2s})), "ServiceUnavailable");
  EXPECT_EQ(read_object(), "3");
}

TEST_F(StreamingUploads, ThatArriveInOneTickFollowTheOrderOfTheirConnections) {
  const Duration arrival_time = cluster.get_time();
  for (const uint64_t connection_id : {1, 3, 2}) {
    const Duration delay = cluster.get_time() - arrival_time;
    EXPECT_EQ(send_upload(make_upload(std::to_string(connection_id), {connection_id, delay, delay}))
                  .empty(),
              connection_id != 2);
  }
  EXPECT_EQ(read_object(), "3");
}

TEST_F(StreamingUploads, ReplaceAnAnsweredUploadOnlyOnItsConnection) {
  S3Call answered = make_upload("answered", {1, 1s, 1s});
  answered.is_connection_closed = [] { return false; };
  EXPECT_EQ(send_upload(answered), "");
  EXPECT_EQ(send_upload(make_upload("other", {2, 1s, 1s})), "ServiceUnavailable");
  EXPECT_EQ(send_upload(make_upload("pipelined", {1, 1s, 1s})), "");
  EXPECT_EQ(read_object(), "pipelined");
}

TEST_F(StreamingUploads, LongUploadSurvivesRestartsOfTheNodes) {
  expect_success(kPut);
  cluster.run_for(100ms);
  const Future<S3Reply> reply =
      gateways.front().send_call(make_upload("streamed", {.body_duration = 30s}));
  for (SimulatedNode& node : Nodes{a, b, c}) {
    cluster.run_for(5s);
    node.crash();
    node.start();
  }
  EXPECT_EQ(cluster.wait_for(reply).error_code, "");
  EXPECT_EQ(read_object(), "streamed");
}

TEST_F(StreamingUploads, FinishAlthoughLaterReadsOvertakeTheFirst) {
  for (Duration outage = 1200ms; outage < 5s; outage += 20ms) {
    expect_success(kPut);
    cluster.run_for(15s);
    cluster.get_network().set_frame_filter([](const SentFrame& sent) {
      const bool is_read = sent.frame.type == ReadRequest::kType;
      return is_read || sent.frame.type == ForwardRequest::kType ? FrameAction::Drop
                                                                 : FrameAction::Deliver;
    });
    const Future<S3Reply> reply =
        gateways.front().send_call(make_upload("streamed", {.body_duration = outage + 1ms}));
    cluster.run_for(outage);
    cluster.get_network().set_frame_filter(nullptr);
    cluster.run_for(60s);
    ASSERT_TRUE(reply.is_ready()) << "outage_ms=" << outage / 1ms;
  }
}

class PurgedDeletion : public StreamingUploads {
 protected:
  PurgedDeletion()
      : StreamingUploads([](ClusterOptions& options) {
          options.node.pg.purge_interval = 1s;
          options.node.monotonic_clock_id = "first boot";
        }) {}

  void delete_and_purge(const std::string& key = "object") {
    expect_success({.method = "DELETE", .path = "/default/" + key});
    const Sequence committed = get_replica(a).committed;
    wait_until([&] {
      return std::ranges::all_of(Nodes{a, b, c}, [&](const SimulatedNode& node) {
        return get_replica(node).purge_floor >= committed && get_stored_version(node, key) == 0;
      });
    });
  }
};

TEST_F(PurgedDeletion, CancelsOnlyAnEarlierStreamingUpload) {
  const Duration arrival_time = cluster.get_time();
  delete_and_purge();
  const Duration delay = cluster.get_time() - arrival_time;
  EXPECT_EQ(send_upload(make_upload("abandoned", {1, delay, delay})), "ServiceUnavailable");
  EXPECT_EQ(send_upload(make_upload("streamed", {2})), "");
}

TEST_F(PurgedDeletion, CancelsAnUploadWhoseEndWaitedInTheClientDuringAPause) {
  const Duration arrival_time = cluster.get_time();
  delete_and_purge();
  EXPECT_EQ(send_upload(make_upload("abandoned", {1, cluster.get_time() - arrival_time})),
            "ServiceUnavailable");
  EXPECT_EQ(read_object(), "NoSuchKey");
}

TEST_F(PurgedDeletion, CancelsALongUploadThatWasInProgress) {
  for (const bool is_paused : {false, true}) {
    const Future<S3Reply> reply =
        gateways.front().send_call(make_upload("abandoned", {.body_duration = 30s}));
    cluster.run_for(3s);
    if (is_paused) gateways.front().get_machine().get_process().pause();
    delete_and_purge();
    if (is_paused) gateways.front().get_machine().get_process().resume();
    ASSERT_FALSE(reply.is_ready());
    EXPECT_EQ(cluster.wait_for(reply).error_code, "ServiceUnavailable") << is_paused;
    EXPECT_EQ(read_object(), "NoSuchKey") << is_paused;
  }
}

TEST_F(PurgedDeletion, DirectlyBeforeALongUploadCancelsItOnlyIfItIsClosed) {
  for (const bool is_closed : {false, true}) {
    expect_success(kDelete);
    // The deletion may have followed its arrival.
    S3Call call = make_upload("streamed", {.start_delay = 5ms, .body_duration = 30s});
    call.is_connection_closed = [is_closed] { return is_closed; };
    const Future<S3Reply> reply = gateways.front().send_call(call);
    delete_and_purge("other");
    ASSERT_EQ(get_stored_version(a, "object"), 0);
    ASSERT_FALSE(reply.is_ready());
    EXPECT_EQ(cluster.wait_for(reply).error_code, is_closed ? "ServiceUnavailable" : "");
  }
}

TEST_F(PurgedDeletion, OfAnotherKeyDoesNotCancelALongUpload) {
  const Future<S3Reply> reply =
      gateways.front().send_call(make_upload("streamed", {.body_duration = 50s}));
  for (int round = 0; round < 3; ++round) {
    delete_and_purge("other");
    for (SimulatedNode& node : Nodes{a, b, c}) {
      node.crash();
      node.start();
    }
  }
  ASSERT_FALSE(reply.is_ready());
  EXPECT_EQ(cluster.wait_for(reply).error_code, "");
  EXPECT_EQ(read_object(), "streamed");
}

TEST_F(PurgedDeletion, DuringALongUploadOnAnOpenConnectionIsKept) {
  expect_success(kDelete);
  const Future<S3Reply> reply = gateways.front().send_call(
      {.method = "PUT", .path = kPath, .body = "earlier", .stream = {{.body_duration = 30s}}});
  cluster.run_for(3s);
  delete_and_purge();
  ASSERT_FALSE(reply.is_ready());
  cluster.wait_for(reply);
  EXPECT_EQ(read_object(), "NoSuchKey");
}

TEST_F(PurgedDeletion, DoesNotCancelAnUploadThatArrivesDuringARestartOfTheNodes) {
  delete_and_purge();
  for (SimulatedNode& node : Nodes{a, b, c}) {
    node.crash();
    node.start();
  }
  EXPECT_EQ(send_upload(make_upload("streamed", {1, 3s, 3s})), "");
}

TEST_F(PurgedDeletion, OfAnotherKeyDoesNotCancelAnUploadThatWaitsForALongOutage) {
  for (const bool reboots : {false, true}) {
    delete_and_purge("other");
    crash_nodes({a, b, c});
    cluster.run_for(20s);
    for (SimulatedNode& node : Nodes{a, b, c})
      node.get_options().monotonic_clock_id += reboots ? "+" : "";
    start_nodes({a, b, c});
    wait_for_activation({a, b, c});
    EXPECT_EQ(send_upload(make_upload("streamed", {1, 9s, 9s})), "") << "reboots=" << reboots;
    expect_success(kDelete);
  }
}

TEST_F(PurgedDeletion, BeforeARestartOfTheNodesCancelsAnEarlierUpload) {
  const Duration arrival_time = cluster.get_time();
  cluster.run_for(30ms);
  delete_and_purge();
  crash_nodes({a, b, c});
  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  const Duration delay = cluster.get_time() - arrival_time;
  EXPECT_EQ(send_upload(make_upload("abandoned", {1, delay, delay})), "ServiceUnavailable");
  EXPECT_EQ(read_object(), "NoSuchKey");
}

TEST_F(PurgedDeletion, FailsAnEarlierFence) {
  Mutation mutation = make_put("object", "abandoned");
  mutation.conditions = {{.kind = ConditionKind::AbsentSince}};
  delete_and_purge();
  EXPECT_EQ(run_mutation(a, mutation), "condition_failed");
  expect_success(kPut);
}

TEST_F(GatewayWrites, AbandonedPartNeverReplacesALaterOne) {
  check_later_call_wins([&] {
    const std::string upload_id = create_upload();
    return CallPair{make_part(upload_id, "abandoned"),
                    make_part(upload_id, "later"),
                    {"GET", kPath, {{"uploadId", upload_id}}}};
  });
}

TEST_F(GatewayWrites, AbandonedAclNeverReplacesALaterOneThatChangedNothing) {
  expect_success(kPut);
  for (const std::string path : {"/default/object", "/default"}) {
    const S3Call make_private{"PUT", path, kAclQuery, kPrivate, "", make_test_key(Role::Admin)};
    const S3Call publish{"PUT", path, kAclQuery, kPublic, "", make_test_key(Role::Admin)};
    check_later_call_wins([&] {
      expect_success(make_private);
      return CallPair{publish, make_private, {"GET", path, kAclQuery}};
    });
  }
}

TEST_F(GatewayWrites, ConcurrentWritesOfConnectedClientsAllSucceed) {
  constexpr size_t kWriteCount = 20;
  std::vector<Future<S3Reply>> replies;
  replies.reserve(kWriteCount + gateways.size());
  for (size_t index = 0; index < kWriteCount; ++index) {
    replies.push_back(gateways[index % 2].send_call(index % 3 == 0 ? kDelete : kPut));
  }
  for (SimulatedGateway& gateway : gateways) {
    replies.push_back(gateway.send_call({"PUT", "/default", kAclQuery, kPrivate}));
  }
  for (const Future<S3Reply>& reply : replies) EXPECT_EQ(cluster.wait_for(reply).error_code, "");
  EXPECT_GT(count_events("gateway_fence_conflict"), 0);
}

TEST_F(GatewayWrites, PartOfAPrivateObjectMakesEveryClientsCompletionPrivate) {
  expect_success({"PUT", "/default/source", {}, kPrivate, kLargeContent});
  const auto copy_part = [&](const std::string& upload_id) {
    S3Call call = make_part(upload_id, "");
    call.headers["x-amz-copy-source"] = "default/source";
    return get_element(expect_success(call).body, "ETag");
  };
  for (const Fields& headers : {Fields(), kPublic}) {
    const std::string upload_id = create_upload(headers);
    expect_success(make_completion(upload_id, copy_part(upload_id)));
    EXPECT_EQ(read_anonymously(kPath), headers.empty() ? "AccessDenied" : "");
  }

  const std::string upload_id = create_upload();
  copy_part(upload_id);
  RequestRouter& router = cluster.add_client().get_core().get_router();
  ASSERT_TRUE(
      cluster.wait_for(complete_upload(router, {"default", "object", upload_id}, {{1}}, {})));
  EXPECT_EQ(read_anonymously(kPath), "AccessDenied");
}

TEST_F(GatewayWrites, CopyOntoItselfWritesOneEntryAndKeepsTheChunks) {
  const std::string etag = expect_success({"PUT", kPath, {}, {}, kLargeContent}).etag;
  for (const std::string color : {"red", "blue"}) {
    cluster.run_for(15s);
    const Sequence initial_end = get_replica(a).get_end();
    const Fields headers{{"x-amz-copy-source", kPath},
                         {"x-amz-metadata-directive", "REPLACE"},
                         {"x-amz-tagging-directive", "REPLACE"},
                         {"x-amz-tagging", "color=" + color}};
    expect_success({"PUT", kPath, {}, headers});
    // Longer than `chunk_grace_period`.
    cluster.run_for(15s);
    EXPECT_EQ(get_replica(a).get_end(), initial_end + 1);
    const S3Reply object = expect_success({"GET", kPath});
    EXPECT_EQ(object.body, kLargeContent);
    EXPECT_EQ(object.etag, etag);
    EXPECT_EQ(get_element(expect_success({"GET", kPath, {{"tagging", ""}}}).body, "Value"), color);

    // The next copy is of a multipart object, whose ETag is not the MD5 of its content.
    const std::string upload_id = create_upload();
    expect_success(
        make_completion(upload_id, expect_success(make_part(upload_id, kLargeContent)).etag));
  }
}

TEST_F(GatewayWrites, CopyHasOnlyTagsThatItsSenderMayRead) {
  expect_success({"PUT", kPath, {}, {{"x-amz-tagging", "contract=secret"}}, "data"});
  AccessKey writer = make_test_key(Role::Client);
  writer.name = "writer";
  writer.pool_rights = {{.pool_name = "default", .can_write = true}};
  ASSERT_TRUE(cluster.wait_for(cluster.call_admin(CreateKeyRequest{writer})));
  cluster.run_for(1s);
  for (const AccessKey& key : {make_test_key(Role::Client), writer}) {
    expect_success({"PUT", "/default/copy", {}, {{"x-amz-copy-source", kPath}}, "", key});
    const std::string tags = expect_success({"GET", "/default/copy", {{"tagging", ""}}}).body;
    EXPECT_EQ(tags.find("secret") == std::string::npos, key == writer);
  }
}

TEST_F(GatewayWrites, FullStoreAdmitsOnlyTheRewriteThatMakesAnObjectPrivate) {
  b.crash();
  b.get_store_options().capacity_bytes = kMiB;
  b.start();
  wait_for_activation({a, b, c});
  put_value(a, "object", "data");
  const std::string value(16 * kKiB, 'x');
  // Compaction frees the padding of the puts, so the store is refilled until it stays full.
  for (int index = 0; !b.get_store()->get_usage().is_full; cluster.run_for(3s)) {
    while (run_mutation(a, make_put(std::to_string(index), value)) == "applied") ++index;
  }
  // Renews the report of the full store at the primary.
  run_mutation(a, make_put("report", value));
  const auto rewrite_object = [&](const std::string& content, const Metadata& metadata) {
    Mutation mutation = make_put("object", content);
    mutation.object.metadata = encode(metadata);
    mutation.conditions = {{.kind = ConditionKind::HasVersion,
                            .version = ObjectVersion{get_stored_version(a, "object")}}};
    return run_mutation(a, mutation);
  };
  EXPECT_EQ(rewrite_object("DATA", kPrivate), "no_space");
  EXPECT_EQ(rewrite_object("data", {{kAclName, "private"}, {"padding", value}}), "no_space");
  for (int repetition = 0; repetition < 2; ++repetition) {
    expect_success({"PUT", kPath, kAclQuery, kPrivate});
    EXPECT_EQ(read_anonymously(kPath), "AccessDenied");
  }
  EXPECT_EQ(rewrite_object("data", kPrivate), "no_space");
  b.crash();
  b.get_store_options().capacity_bytes = 0;
  b.start();
}

}  // namespace
}  // namespace reckon::simulation::gateway_tests
