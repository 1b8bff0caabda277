// The order of overlapping writes of one key, where the gateway may never see a client's close.

#include "client/pool_name.h"
#include "protocol/link_messages.h"
#include "simulation/scenarios/gateway_scenario.h"
#include "unit/known_bug.h"

namespace reckon::simulation::gateway_tests {
namespace {

class OverlappingWrites : public StreamingUploads {
 protected:
  // Returns once the first gateway has read the key's version and sent a mutation, which is held.
  Future<S3Reply> start_stalled_call(const S3Call& call) {
    network.set_frame_filter([this](const SentFrame& sent) {
      return sent.source == &gateways.front().get_machine() &&
                     sent.frame.type == MutateRequest::kType
                 ? FrameAction::Hold
                 : FrameAction::Deliver;
    });
    const Future<S3Reply> reply = gateways.front().send_call(call);
    wait_until([&] { return network.get_held_frame_count() > 0; });
    // A large put sends its marker before that read is answered.
    cluster.run_for(10ms);
    return reply;
  }

  // Sends kPut through the second gateway while the first read of `call` is in the network.
  std::string send_overtaken_call(const S3Call& call) {
    // Opens the first gateway's connections.
    EXPECT_EQ(send_upload(kPut), "");
    expect_success(kDelete);
    cluster.run_for(100ms);
    hold_requests_after(0);
    const Future<S3Reply> reply = gateways.front().send_call(call);
    wait_until([&] { return network.get_held_frame_count() > 0; });
    cluster.run_for(30ms);
    later_put_time = cluster.get_time();
    expect_success(kPut);
    return finish_stalled_call(reply);
  }

  // The put arrives now, and waits for a restart of all members.
  std::string send_put_across_restart() {
    S3Call call = earlier_put;
    const Duration arrival_time = cluster.get_time();
    crash_nodes({a, b, c});
    cluster.run_for(1s);
    start_nodes({a, b, c});
    wait_for_activation({a, b, c});
    call.kernel_delay = cluster.get_time() - arrival_time;
    return send_upload(call);
  }

  // Returns while the first gateway waits for the body, whose content is new.
  Future<S3Reply> start_slow_put(Duration remaining_time = 250ms) {
    ++slow_put_count;
    const Future<S3Reply> reply = gateways.front().send_call(
        {.method = "PUT",
         .path = kPath,
         .body = std::to_string(slow_put_count),
         .stream = {{.connection_id = slow_put_count, .body_duration = 50ms + remaining_time}}});
    cluster.run_for(50ms);
    return reply;
  }

  // Returns the S3 error code, or no text.
  std::string finish_stalled_call(const Future<S3Reply>& reply) {
    network.set_frame_filter(nullptr);
    network.release_held_frames();
    return cluster.wait_for(reply).error_code;
  }

  // Sends each put without waiting for the previous one, so the key always has a pending version.
  Task<void> overwrite_continuously(SimulatedClient& client) {
    while (true) {
      client.get_core().put("default", "object", Bytes::copy_from("library"), {},
                            [](const Result<Version>& version) { EXPECT_TRUE(version); });
      co_await sleep_for(client.get_process(), 200us);
    }
  }

  Task<void> repeat_put() {
    while (true) std::ignore = co_await gateways.back().send_call(kPut);
  }

  void set_capacity(uint64_t capacity_bytes) {
    b.crash();
    b.get_store_options().capacity_bytes = capacity_bytes;
    b.start();
    wait_for_activation({a, b, c});
  }

  void fill_store() {
    set_capacity(kMiB);
    const std::string value(16 * kKiB, 'x');
    // Compaction frees the padding of the puts, so the store is refilled until it stays full.
    for (int index = 0; !b.get_store()->get_usage().is_full; cluster.run_for(3s)) {
      while (run_mutation(a, make_put(std::to_string(index), value)) == "applied") ++index;
    }
    // The first put renews the report of the full store at the primary.
    run_mutation(a, make_put("report", value));
    ASSERT_EQ(run_mutation(a, make_put("report", value)), "no_space");
  }

  Duration later_put_time{};
  uint64_t slow_put_count = 0;
  const S3Call earlier_put{.method = "PUT", .path = kPath, .body = "earlier"};
  const S3Call earlier_large_put{.method = "PUT", .path = kPath, .body = kLargeContent};
};

TEST_F(OverlappingWrites, EarlierWriteSucceedsWithoutReplacingALaterOne) {
  for (const S3Call& earlier : {earlier_put, earlier_large_put, kDelete}) {
    for (const S3Call& later : {kPut, kDelete}) {
      const Future<S3Reply> reply = start_stalled_call(earlier);
      expect_success(later);
      const std::string expected = read_object();
      EXPECT_EQ(finish_stalled_call(reply), "");
      EXPECT_EQ(read_object(), expected);
    }
  }
}

TEST_F(OverlappingWrites, LaterPutReplacesAnEarlierOneThatCommitsDuringIt) {
  const Future<S3Reply> earlier_reply = start_stalled_call(earlier_put);
  // Its chunks take longer than the commit of the earlier put.
  const Future<S3Reply> later_reply =
      gateways.back().send_call({"PUT", kPath, {}, {}, kLargeContent});
  const Sequence initial_end = get_replica(a).get_end();
  wait_until([&] { return get_replica(a).get_end() > initial_end + 1; });
  EXPECT_EQ(finish_stalled_call(earlier_reply), "");
  EXPECT_EQ(cluster.wait_for(later_reply).error_code, "");
  EXPECT_EQ(count_events("pg_earlier_write_replaced"), 1);
  EXPECT_EQ(count_events("gateway_write_overwritten"), 0);
  EXPECT_EQ(read_object(), kLargeContent);
}

TEST_F(OverlappingWrites, PutIsNotOrderedBeforeAConditionalOne) {
  const std::string etag = expect_success({"PUT", kPath, {}, {}, "initial"}).etag;
  const Future<S3Reply> reply = start_stalled_call(earlier_put);
  expect_success({"PUT", kPath, {}, {{"if-match", etag}}, "conditional"});
  EXPECT_EQ(finish_stalled_call(reply), "ServiceUnavailable");
  EXPECT_EQ(read_object(), "conditional");
}

TEST_F(OverlappingWrites, NoKindOfWriteReplacesOneThatBeganAfterItsFirstRead) {
  const std::function<S3Call()> make_calls[] = {
      [this] { return earlier_put; }, [] { return kDelete; },
      [] { return S3Call{"PUT", kPath, kAclQuery, kPublic}; },
      [this] {
        const std::string upload_id = create_upload();
        return make_completion(upload_id, expect_success(make_part(upload_id, "part")).etag);
      }};
  const S3Call later_calls[] = {
      {"PUT", kPath, {}, kPrivate, "private"},
      {"PUT", kPath, {}, {{"if-match", "*"}}, "conditional"},
      {"PUT", kPath, kAclQuery, kPrivate},
      {.method = "PUT", .path = kPath, .body = "stream", .stream = {{1}}}};
  for (const auto& make_call : make_calls) {
    for (const S3Call& later : later_calls) {
      SCOPED_TRACE(fmt::format("calls {} and {}", &make_call - make_calls, &later - later_calls));
      expect_success(kPut);
      const Future<S3Reply> reply = start_stalled_call(make_call());
      expect_success(later);
      const std::pair expected(read_object(), read_anonymously(kPath));
      finish_stalled_call(reply);
      cluster.run_for(1s);
      EXPECT_EQ(std::pair(read_object(), read_anonymously(kPath)), expected);
    }
  }
}

TEST_F(OverlappingWrites, PutDoesNotReplaceALaterOneAcrossAFailover) {
  const Duration arrival_time = cluster.get_time() - 1s;
  expect_success(kPut);
  a.crash();
  wait_for_activation({b, c, d});
  S3Call call = earlier_put;
  call.kernel_delay = cluster.get_time() - arrival_time;
  EXPECT_EQ(send_upload(call), "ServiceUnavailable");
  EXPECT_EQ(read_object(), "later");
}

TEST_F(OverlappingWrites, FailoversRefuseNoPutThatFollowsAnother) {
  AccessKey key = make_test_key(Role::Gateway);
  key.pool_rights.clear();
  gateways.emplace_front(cluster, "third", key, /*cluster_timeout=*/10s);
  gateways.emplace_back(cluster, "fourth", key, /*cluster_timeout=*/10s);
  cluster.run_for(1s);
  for (SimulatedNode& node : Nodes{a, b, c}) {
    expect_success(kPut);
    node.crash();
    EXPECT_EQ(send_upload(earlier_put), "") << node.get_name();
    expect_success(kPut);
    const Duration arrival_time = cluster.get_time();
    node.start();
    wait_for_activation({a, b, c});
    S3Call call = earlier_put;
    call.kernel_delay = cluster.get_time() - arrival_time;
    EXPECT_EQ(send_upload(call), "") << node.get_name();
    cluster.run_for(5s);
  }
}

TEST_F(OverlappingWrites, ClosedUploadOfAnUnchangedKeySurvivesARestartOfAllMembers) {
  expect_success(kPut);
  cluster.run_for(10s);
  const Duration arrival_time = cluster.get_time();
  crash_nodes({a, b, c});
  cluster.run_for(1s);
  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  const Duration delay = cluster.get_time() - arrival_time;
  send_upload(make_upload("streamed", {1, delay, delay}));
  EXPECT_EQ(read_object(), "streamed");
}

TEST_F(OverlappingWrites, PutOfAnUnchangedKeySurvivesARestartOfAllMembers) {
  expect_success(kPut);
  cluster.run_for(10s);
  EXPECT_EQ(send_put_across_restart(), "");
  EXPECT_EQ(read_object(), "earlier");
}

TEST_F(OverlappingWrites, PutOfARecentKeySurvivesARestartOfAllMembers) {
  expect_success(kPut);
  cluster.run_for(1s);
  EXPECT_EQ(send_put_across_restart(), "");
  EXPECT_EQ(read_object(), "earlier");
}

TEST_F(OverlappingWrites, ClosedUploadOfARecentKeyInABusyPgSurvivesTwoRestartsOfAllMembers) {
  expect_success(kPut);
  for (int index = 0; index < 40; ++index) {
    put_value(a, std::to_string(index), "value");
    cluster.run_for(50ms);
  }
  const Duration arrival_time = cluster.get_time();
  for (int count = 0; count < 2; ++count) {
    crash_nodes({a, b, c});
    cluster.run_for(1s);
    start_nodes({a, b, c});
    wait_for_activation({a, b, c});
    cluster.run_for(300ms);
  }
  const Duration delay = cluster.get_time() - arrival_time;
  EXPECT_EQ(send_upload(make_upload("streamed", {1, delay, delay})), "");
  EXPECT_EQ(read_object(), "streamed");
}

TEST_F(OverlappingWrites, ClosedUploadDoesNotReplaceALaterWriteThatTheNodesSaved) {
  for (const Duration outage : {1s, 20s}) {
    for (const bool reboots : {false, true}) {
      expect_success({"PUT", kPath, {}, {}, "initial"});
      cluster.run_for(10s);
      const Duration arrival_time = cluster.get_time();
      cluster.run_for(30ms);
      put_value(a, "object", "later");
      cluster.run_for(2s);
      crash_nodes({a, b, c});
      cluster.run_for(outage);
      for (SimulatedNode& node : reboots ? Nodes{a, b, c} : Nodes{}) {
        node.get_options().monotonic_clock_id += "+";
        // The next boot's clock may be far ahead of the saved time.
        node.get_machine().get_clock().advance_time(1h);
      }
      start_nodes({a, b, c});
      wait_for_activation({a, b, c});
      const Duration delay = cluster.get_time() - arrival_time;
      EXPECT_EQ(send_upload(make_upload("abandoned", {1, delay, delay})), "ServiceUnavailable");
      EXPECT_EQ(read_object(), "later");
    }
  }
}

TEST_F(OverlappingWrites, PutOfAKeyThatWasWrittenDirectlyBeforeTheCrashOfAllMembersSurvives) {
  expect_success(kPut);
  const Duration arrival_time = cluster.get_time() + 500ms;
  crash_nodes({a, b, c}, CrashMode::PowerLoss);
  cluster.run_for(1s);
  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  const Duration delay = cluster.get_time() - arrival_time;
  const std::string error_code = send_upload(make_upload("streamed", {1, delay, delay}));
  EXPECT_EQ(send_upload(earlier_put), "") << "a retry";
  expect_known_bug("S3-25", [&] { EXPECT_EQ(error_code, ""); });
}

TEST_F(OverlappingWrites, PutDoesNotReplaceALaterWriteAcrossARestartOfAllMembers) {
  for (const S3Call& later : {kPut, kDelete, S3Call{"PUT", kPath, kAclQuery, kPrivate}}) {
    expect_success({"PUT", kPath, {}, {}, "initial"});
    cluster.run_for(30s);
    const Duration arrival_time = cluster.get_time();
    cluster.run_for(200ms);
    expect_success(later);
    const std::pair expected(read_object(), read_anonymously(kPath));
    crash_nodes({a, b, c});
    cluster.run_for(10s);
    start_nodes({a, b, c});
    wait_for_activation({a, b, c});
    S3Call call = earlier_put;
    call.kernel_delay = cluster.get_time() - arrival_time;
    EXPECT_EQ(send_upload(call), "ServiceUnavailable") << later.method;
    EXPECT_EQ(std::pair(read_object(), read_anonymously(kPath)), expected);
  }
}

TEST_F(OverlappingWrites, PutReplacesAVersionThatANodeRewritesDuringIt) {
  for (const bool is_forgotten : {false, true}) {
    expect_success(kPut);
    const Future<S3Reply> reply = start_slow_put(/*remaining_time=*/3s);
    cluster.run_for(1s);
    rewrite_record(a, make_object_key("object"));
    for (int index = 0; is_forgotten && index < 64; ++index) {
      put_value(a, std::to_string(index), "value");
    }
    ASSERT_FALSE(reply.is_ready());
    EXPECT_EQ(cluster.wait_for(reply).error_code, "");
    EXPECT_EQ(read_object(), std::to_string(slow_put_count));
  }
}

TEST_F(OverlappingWrites, ClosedUploadReplacesAVersionThatWasRewrittenAfterItsArrival) {
  put_value(a, "object", "library");
  cluster.run_for(3s);
  rewrite_record(a, make_object_key("object"));
  EXPECT_EQ(send_upload(make_upload("streamed", {1, 500ms, 500ms})), "");
  EXPECT_EQ(read_object(), "streamed");
}

TEST_F(OverlappingWrites, RewriteHidesNoLaterWriteFromAClosedUpload) {
  put_value(a, "object", "library");
  rewrite_record(a, make_object_key("object"));
  EXPECT_EQ(send_upload(make_upload("abandoned", {1, 500ms, 500ms})), "ServiceUnavailable");
  EXPECT_EQ(read_object(), "library");
}

TEST_F(OverlappingWrites, AbortSucceedsBesideParts) {
  const std::string upload_id = create_upload();
  std::vector<Future<S3Reply>> replies;
  for (int number = 1; number <= 20; ++number) {
    S3Call call = make_part(upload_id, "part");
    call.query["partNumber"] = std::to_string(number);
    if (number == 10) call = {"DELETE", kPath, {{"uploadId", upload_id}}};
    replies.push_back(gateways[number % 2].send_call(call));
    cluster.run_for(100us);
  }
  EXPECT_EQ(cluster.wait_for(replies[9]).error_code, "");
  cluster.run_for(1s);
}

TEST_F(OverlappingWrites, PutInAPausedGatewayReplacesTheOneDirectlyBeforeIt) {
  S3Call call = earlier_put;
  for (const Duration delay : {0ms, 15ms, 60ms, 200ms, 900ms}) {
    expect_success(kPut);
    cluster.run_for(delay);
    call.kernel_delay = delay;
    EXPECT_EQ(send_upload(call), "") << delay / 1ms;
    EXPECT_EQ(read_object(), "earlier");
  }
}

TEST_F(OverlappingWrites, PauseDuringTheQueryOfAnArrivalDoesNotBackdateAPut) {
  expect_success(kPut);
  cluster.run_for(1s);
  const Future<S3Reply> reply = start_stalled_call(earlier_put);
  cluster.run_for(50ms);
  S3Call retry{.method = "PUT", .path = kPath, .body = "retry"};
  retry.before_input_age_query = [this] {
    gateways.back().get_machine().get_clock().advance_time(300ms);
    a.get_machine().get_clock().advance_time(300ms);
  };
  expect_success(retry);
  finish_stalled_call(reply);
  EXPECT_EQ(read_object(), "retry");
}

TEST_F(OverlappingWrites, PutWhoseFirstReadIsOvertakenDoesNotReplaceALaterOne) {
  send_overtaken_call(earlier_put);
  expect_known_bug("S3-4", [&] { EXPECT_EQ(read_object(), "later"); });
}

TEST_F(OverlappingWrites, PutBeforeUnreadTlsInputDoesNotReplaceALaterOne) {
  S3Call call = earlier_put;
  call.has_unread_tls_input = true;
  EXPECT_EQ(send_overtaken_call(call), "ServiceUnavailable");
  EXPECT_EQ(read_object(), "later");
  cluster.run_for(50ms);
  EXPECT_EQ(send_upload(call), "");
  EXPECT_EQ(read_object(), "earlier");
}

TEST_F(OverlappingWrites, WriteBeforeLateTlsInputDoesNotReplaceALaterPut) {
  for (S3Call call : {earlier_put, kDelete}) {
    expect_success(kPut);
    cluster.run_for(500ms);
    call.headers["expect"] = "100-continue";
    // It arrived before that put, and the input behind it has just arrived.
    call.stream = {1, 1500ms};
    call.has_unread_tls_input = true;
    EXPECT_EQ(send_upload(call), "ServiceUnavailable");
    EXPECT_EQ(read_object(), "later");
  }
}

TEST_F(OverlappingWrites, OvertakenWriteDoesNotHideALaterPutFromAClosedUpload) {
  for (S3Call call : {earlier_put, S3Call{"DELETE", kPath, {{"tagging", ""}}}}) {
    for (const uint64_t connection_id : {1, 2}) {
      call.stream = {1};
      call.next_input = connection_id == 1 ? S3Call::NextInput::Buffered : S3Call::NextInput::None;
      const std::string error_code = send_overtaken_call(call);
      const std::string content = read_object();
      ASSERT_TRUE(error_code.empty() || error_code == "ServiceUnavailable") << error_code;
      // The first alternative is S3-4.
      const bool is_replaced = call.method == "PUT" && error_code.empty() && content == "earlier";
      ASSERT_TRUE(is_replaced || content == "later") << error_code << " " << content;
      const Duration delay = cluster.get_time() - later_put_time + 5ms;
      EXPECT_EQ(send_upload(make_upload("abandoned", {connection_id, delay, delay})),
                "ServiceUnavailable");
      EXPECT_EQ(read_object(), content);
    }
  }
}

TEST_F(OverlappingWrites, WriteDoesNotHideAConcurrentPutFromAClosedUpload) {
  for (S3Call call : {earlier_put, S3Call{"DELETE", kPath, {{"tagging", ""}}}}) {
    for (const uint64_t connection_id : {1, 2}) {
      expect_success(kPut);
      cluster.run_for(1s);
      const Duration arrival_time = cluster.get_time();
      put_value(a, "object", "library");
      // Its arrival is known only to 50 ms. In fact it follows the library's put.
      call.stream = {1, 50ms};
      call.next_input = connection_id == 1 ? S3Call::NextInput::Buffered : S3Call::NextInput::None;
      ASSERT_EQ(send_upload(call), "");
      const Duration delay = cluster.get_time() - arrival_time + 5ms;
      EXPECT_EQ(send_upload(make_upload("abandoned", {connection_id, delay, delay})),
                "ServiceUnavailable");
      EXPECT_EQ(read_object(), call.method == "PUT" ? "earlier" : "library");
    }
  }
}

TEST_F(OverlappingWrites, ClosedUploadReplacesThePlainPutBeforeItOnItsConnection) {
  using enum S3Call::NextInput;
  for (const S3Call::NextInput next_input : {None, Buffered, Unread}) {
    expect_success(kPut);
    cluster.run_for(1s);
    const Duration arrival_time = cluster.get_time();
    S3Call put = earlier_put;
    put.headers["expect"] = "100-continue";
    put.stream = {1};
    put.next_input = next_input;
    ASSERT_EQ(send_upload(put), "");
    const Duration delay = next_input == None ? 0s : cluster.get_time() - arrival_time;
    EXPECT_EQ(send_upload(make_upload("streamed", {1, delay, delay})), "");
    EXPECT_EQ(read_object(), "streamed");
  }
}

TEST_F(OverlappingWrites, DeleteWithALateLastChunkIsOrderedByItsArrival) {
  expect_success(kPut);
  const Future<S3Reply> reply =
      gateways.front().send_call({.method = "DELETE",
                                  .path = kPath,
                                  .stream = {{.connection_id = 1, .body_duration = 300ms}}});
  cluster.run_for(200ms);
  expect_success(kPut);
  EXPECT_EQ(cluster.wait_for(reply).error_code, "");
  EXPECT_EQ(read_object(), "later");
}

TEST_F(OverlappingWrites, PutWithoutAStartTimeIsNotOverwrittenByAnEarlierOne) {
  expect_success(kPut);
  const Future<S3Reply> earlier_reply = start_stalled_call(earlier_put);
  cluster.run_for(300ms);
  // Its arrival is known only to 200 ms.
  const Future<S3Reply> later_reply = gateways.back().send_call(
      {.method = "PUT",
       .path = kPath,
       .headers = {{"expect", "100-continue"}},
       .body = "last",
       .stream = {{.connection_id = 1, .start_delay = 200ms, .body_duration = 100ms}}});
  cluster.run_for(20ms);
  EXPECT_EQ(finish_stalled_call(earlier_reply), "");
  const bool is_acknowledged = cluster.wait_for(later_reply).error_code.empty();
  EXPECT_EQ(read_object(), is_acknowledged ? "last" : "earlier");
}

TEST_F(OverlappingWrites, PendingLibraryPutDoesNotLetAnAbandonedPutOutlastItsRetry) {
  EXPECT_EQ(send_upload(kPut), "");
  expect_success(kPut);
  cluster.run_for(1s);
  // The first commits before the retry, and the second would commit after it.
  for (const S3Call& abandoned : {earlier_put, make_upload("abandoned", {.body_duration = 1s})}) {
    network.set_frame_filter([](const SentFrame& sent) {
      return sent.frame.type == AppendRequest::kType ? FrameAction::Hold : FrameAction::Deliver;
    });
    const MutateFuture library_put = start_mutation(a, make_put("object", "library"));
    cluster.run_for(abandoned.stream ? 100ms : 30ms);
    const Future<S3Reply> abandoned_reply = gateways.front().send_call(abandoned);
    cluster.run_for(150ms);
    S3Call retry = kPut;
    retry.next_input = S3Call::NextInput::Buffered;
    const Future<S3Reply> retry_reply = gateways.back().send_call(retry);
    cluster.run_for(30ms);
    EXPECT_EQ(finish_stalled_call(retry_reply), "");
    cluster.wait_for(abandoned_reply);
    EXPECT_EQ(wait_for_outcome(library_put), "applied");
    EXPECT_EQ(read_object(), "later") << abandoned.body;
    cluster.run_for(1s);
  }
}

TEST_F(OverlappingWrites, PutSucceedsAlthoughThePreviousVersionExpiresDuringIt) {
  Mutation put = make_put("object", "expiring");
  put.lifetime = Lifetime(1);
  ASSERT_EQ(run_mutation(a, put), "applied");
  cluster.run_for(500ms);
  S3Call call = kPut;
  call.stream = {.connection_id = 1, .body_duration = 30s};
  const Future<S3Reply> reply = gateways.front().send_call(call);
  cluster.run_for(29s);
  ASSERT_EQ(read_value(a, "object"), "not_found");
  ASSERT_FALSE(reply.is_ready());
  EXPECT_EQ(cluster.wait_for(reply).error_code, "");
  EXPECT_EQ(read_object(), "later");
}

TEST_F(OverlappingWrites, ExpiryHidesNoLaterWriteFromAClosedUpload) {
  expect_success(kPut);
  cluster.run_for(1s);
  const Future<S3Reply> reply =
      gateways.front().send_call(make_upload("abandoned", {.body_duration = 30s}));
  cluster.run_for(1s);
  Mutation put = make_put("object", "expiring");
  put.lifetime = Lifetime(1);
  put.conditions = {{.kind = ConditionKind::Present}};
  ASSERT_EQ(run_mutation(a, put), "applied");
  cluster.run_for(28s);
  ASSERT_EQ(read_value(a, "object"), "not_found");
  EXPECT_EQ(cluster.wait_for(reply).error_code, "ServiceUnavailable");
  EXPECT_EQ(read_object(), "NoSuchKey");
}

TEST_F(OverlappingWrites, PutWithoutAStartTimeDoesNotStarveInTheQueueOfItsKey) {
  expect_success(kPut);
  cluster.run_for(1s);
  TaskScope writers;
  for (int index = 0; index < 8; ++index) writers.spawn(repeat_put());
  cluster.run_for(20ms);
  S3Call call = earlier_put;
  call.headers["expect"] = "100-continue";
  call.stream = {.connection_id = 1, .start_delay = 200ms};
  const Future<S3Reply> reply = gateways.back().send_call(call);
  cluster.run_for(400ms);
  EXPECT_TRUE(reply.is_ready());
  writers.cancel_all();
  cluster.run_for(1s);
}

TEST_F(OverlappingWrites, PutWhoseFirstReadIsLateDoesNotReplaceALaterOne) {
  network.set_frame_filter([this](const SentFrame& sent) {
    const bool is_read =
        sent.frame.type == ReadRequest::kType || sent.frame.type == ForwardRequest::kType;
    return is_read && sent.source == &gateways.front().get_machine() ? FrameAction::Hold
                                                                     : FrameAction::Deliver;
  });
  const Future<S3Reply> reply = gateways.front().send_call(earlier_put);
  wait_until([&] { return network.get_held_frame_count() > 0; });
  cluster.run_for(110ms);
  expect_success(kPut);
  ASSERT_FALSE(reply.is_ready());
  EXPECT_EQ(finish_stalled_call(reply), "ServiceUnavailable");
  EXPECT_EQ(read_object(), "later");
}

TEST_F(OverlappingWrites, NeitherASlowNorARefusedWriteDelaysAPut) {
  expect_success(kPut);
  const Future<S3Reply> reply = gateways.front().send_call(
      {.method = "PUT", .path = kPath, .stream = {{.connection_id = 1, .body_duration = 1s}}});
  EXPECT_EQ(send_upload({"PUT", kPath, {}, {{"if-none-match", "*"}}}), "PreconditionFailed");
  const Duration start_time = cluster.get_time();
  expect_success(kPut);
  put_value(a, "object", "library");
  EXPECT_LT(cluster.get_time() - start_time, 100ms);
  EXPECT_EQ(cluster.wait_for(reply).error_code, "");
  EXPECT_EQ(read_object(), "library");
}

TEST_F(OverlappingWrites, NoPutOvertakesALibraryDeleteThatWaits) {
  for (const bool is_library_put : {true, false}) {
    expect_success(kPut);
    const Future<S3Reply> slow_reply = gateways.front().send_call(
        {.method = "PUT", .path = kPath, .stream = {{.connection_id = 1, .body_duration = 1s}}});
    cluster.run_for(50ms);
    const MutateFuture deletion = start_mutation(a, make_delete("object"));
    cluster.run_for(50ms);
    if (is_library_put) {
      put_value(a, "object", "later");
    } else {
      expect_success(kPut);
    }
    EXPECT_EQ(wait_for_outcome(deletion), "applied");
    EXPECT_EQ(cluster.wait_for(slow_reply).error_code, "") << is_library_put;
    EXPECT_EQ(read_object(), "later") << is_library_put;
  }
}

TEST_F(OverlappingWrites, DeleteSucceedsAfterALaterOneWhoseOrderIsForgotten) {
  expect_success(kPut);
  const Future<S3Reply> reply = start_stalled_call(kDelete);
  // The repeated deletion must not hide the later one from this put.
  const Future<S3Reply> put_reply =
      gateways.back().send_call({.method = "PUT",
                                 .path = kPath,
                                 .headers = {{"expect", "100-continue"}},
                                 .stream = {{.connection_id = 1, .body_duration = 800ms}}});
  cluster.run_for(50ms);
  expect_success(kDelete);
  for (int index = 0; index < 64; ++index) put_value(a, std::to_string(index), "value");
  EXPECT_EQ(finish_stalled_call(reply), "");
  ASSERT_FALSE(put_reply.is_ready());
  cluster.wait_for(put_reply);
  EXPECT_EQ(read_object(), "NoSuchKey");
}

TEST_F(OverlappingWrites, PutBehindARepeatedDeleteDoesNotReplaceALaterDelete) {
  expect_success(kPut);
  const Duration arrival_time = cluster.get_time();
  const Future<S3Reply> reply = start_stalled_call({.method = "DELETE",
                                                    .path = kPath,
                                                    .stream = {{1}},
                                                    .next_input = S3Call::NextInput::Buffered});
  // Within this second, a relay could deliver the delete.
  network.set_frame_filter([this](const SentFrame& sent) {
    const bool is_mutation =
        sent.frame.type == MutateRequest::kType || sent.frame.type == ForwardRequest::kType;
    return is_mutation && sent.source == &gateways.front().get_machine() ? FrameAction::Hold
                                                                         : FrameAction::Deliver;
  });
  cluster.run_for(1s);
  ASSERT_EQ(run_mutation(a, make_delete("object")), "applied");
  finish_stalled_call(reply);
  // It arrived with the delete, on the same connection.
  const Duration delay = cluster.get_time() - arrival_time;
  const S3Call put{
      .method = "PUT", .path = kPath, .body = "abandoned", .stream = {{1, delay, delay}}};
  EXPECT_EQ(cluster.wait_for(gateways.front().send_call(put)).error_code, "ServiceUnavailable");
  EXPECT_EQ(read_object(), "NoSuchKey");
}

TEST_F(OverlappingWrites, RetryOfAConditionalLibraryPutDoesNotWaitAgain) {
  expect_success(kPut);
  RequestRouter* router = &cluster.add_client().get_core().get_router();
  // Each run of `reckon put` is a new client.
  for (const bool has_new_clients : {false, true}) {
    for (const bool is_retry : {false, true, false}) {
      if (has_new_clients) {
        router = &cluster.add_client().get_core().get_router();
        cluster.run_for(1s);
      }
      const Future<S3Reply> reply = start_slow_put();
      Mutation put = make_put("object", "library");
      put.request_id = {};
      put.conditions = {{.kind = ConditionKind::HasVersion,
                         .version = ObjectVersion{get_stored_version(a, "object")}}};
      EXPECT_EQ(cluster.wait_for(router->mutate_key("default", put, 10s)).value().outcome,
                is_retry ? MutationOutcome::Applied : MutationOutcome::ConditionFailed);
      EXPECT_EQ(cluster.wait_for(reply).error_code, is_retry ? "ServiceUnavailable" : "");
    }
    // The priority of the last failure expires.
    cluster.run_for(5s);
  }
}

TEST_F(OverlappingWrites, WaitForASlowPutDoesNotShrinkTheWindowOfAClient) {
  expect_success(kPut);
  RequestRouter& router = cluster.add_client().get_core().get_router();
  const auto start_delete = [&](const std::string& key) {
    Mutation mutation = make_delete(key);
    mutation.request_id = {};
    return router.mutate_key("default", std::move(mutation), 10s);
  };
  ASSERT_TRUE(cluster.wait_for(start_delete("other")));
  for (int round = 0; round < 20; ++round) {
    const Future<S3Reply> reply = start_slow_put();
    std::vector<Future<Result<MutationResult>>> deletions;
    while (deletions.size() < 8) deletions.push_back(start_delete("object"));
    const Duration start_time = cluster.get_time();
    ASSERT_TRUE(cluster.wait_for(start_delete("other")));
    ASSERT_LT(cluster.get_time() - start_time, 100ms) << "round " << round;
    EXPECT_EQ(cluster.wait_for(reply).error_code, "");
    for (const auto& deletion : deletions) ASSERT_TRUE(cluster.wait_for(deletion));
  }
}

// A gateway of 0.3 sends each put like this.
TEST_F(OverlappingWrites, ShortWaitsOfAConditionalPutAddUp) {
  expect_success(kPut);
  cluster.run_for(1s);
  for (const bool has_priority : {false, false, true}) {
    const Future<S3Reply> reply = start_slow_put(/*remaining_time=*/30ms);
    Mutation put = make_put("object", "library");
    put.conditions = {{.kind = ConditionKind::HasVersion,
                       .version = ObjectVersion{get_stored_version(a, "object")}}};
    EXPECT_EQ(run_mutation(a, put), has_priority ? "applied" : "condition_failed");
    cluster.wait_for(reply);
  }
}

TEST_F(OverlappingWrites, RetryOfAConditionalS3PutDoesNotWaitAgain) {
  expect_success(kPut);
  for (SimulatedGateway& gateway : gateways) {
    for (const bool is_retry : {false, true}) {
      cluster.run_for(1s);
      const Future<S3Reply> reply = start_slow_put();
      const std::string etag = expect_success({"GET", kPath}).etag;
      const S3Call put{"PUT", kPath, {}, {{"if-match", etag}}, "conditional"};
      EXPECT_EQ(cluster.wait_for(gateway.send_call(put)).error_code,
                is_retry ? "" : "PreconditionFailed");
      EXPECT_EQ(cluster.wait_for(reply).error_code, is_retry ? "ServiceUnavailable" : "");
      EXPECT_EQ(read_object(), is_retry ? "conditional" : std::to_string(slow_put_count));
    }
  }
}

TEST_F(OverlappingWrites, ConcurrentPutsAndEditsAllSucceed) {
  expect_success(kPut);
  const S3Call calls[] = {
      earlier_large_put,
      {"PUT", kPath, kAclQuery, kPrivate},
      kPut,
      {"PUT", kPath, {}, {{"x-amz-copy-source", kPath}, {"x-amz-metadata-directive", "REPLACE"}}},
      {.method = "PUT", .path = kPath, .stream = {{.body_duration = 20ms}}}};
  std::vector<Future<S3Reply>> replies;
  for (size_t index = 0; index < 20; ++index) {
    S3Call call = calls[index % std::size(calls)];
    if (call.stream) call.stream->connection_id = index;
    replies.push_back(gateways[index % 2].send_call(call));
  }
  for (const Future<S3Reply>& reply : replies) {
    const S3Reply result = cluster.wait_for(reply);
    EXPECT_EQ(result.error_code, "") << &reply - replies.data() << ": " << result.body;
  }
}

TEST_F(OverlappingWrites, ReadsOfTwoMembersAreNotOrdered) {
  SimulatedProcess& client =
      cluster.add_machine("reader").start_process(make_test_key(Role::Client));
  const auto read_stamp = [&](const SimulatedNode& node) {
    const ReadRequest request{{cluster.get_latest_map()->get_stamp()},
                              pg.pool,
                              make_object_key("object"),
                              {},
                              /*is_for_fence=*/true};
    return cluster.wait_for(client.get_messenger().call(node.get_destination(), request, {30s}))
        .value()
        .body.stamp.value();
  };
  const ReadStamp first = read_stamp(a);
  const ReadStamp other = read_stamp(b);
  EXPECT_FALSE(first.is_after(other) || other.is_after(first));
  EXPECT_TRUE(read_stamp(a).is_after(first));
}

TEST_F(OverlappingWrites, AgeOfAWriteIncludesItsWaitForAFailover) {
  RequestRouter& router = cluster.add_client().get_core().get_router();
  Mutation mutation = make_put("object", "value");
  mutation.request_id = {};
  mutation.fence = WriteFence();
  ASSERT_TRUE(cluster.wait_for(router.mutate_key("default", mutation, 30s)));
  a.crash();
  const Duration start_time = cluster.get_time();
  ASSERT_TRUE(cluster.wait_for(router.mutate_key("default", mutation, 30s)));
  const Duration failover_duration = cluster.get_time() - start_time;

  mutation.conditions = {{.kind = ConditionKind::Absent}};
  const Result<MutationResult> result =
      cluster.wait_for(router.mutate_key("default", mutation, 30s));
  EXPECT_GT(result.value().conflict.value().min_age, failover_duration * 9 / 10);
}

TEST_F(OverlappingWrites, SlowPutIsRefusedAfterALaterChangeOfTheAcl) {
  expect_success(kPut);
  const Future<S3Reply> reply =
      gateways.front().send_call({.method = "PUT",
                                  .path = kPath,
                                  .body = "earlier",
                                  .stream = {{.connection_id = 1, .body_duration = 5s}}});
  cluster.run_for(1s);
  expect_success({"PUT", kPath, kAclQuery, kPrivate});
  EXPECT_EQ(cluster.wait_for(reply).error_code, "ServiceUnavailable");
  EXPECT_EQ(read_anonymously(kPath), "AccessDenied");
}

TEST_F(OverlappingWrites, PutThatWaitedInAPausedGatewayReplacesOnlyAnOlderVersion) {
  expect_success(kPut);
  cluster.run_for(2s);
  S3Call call = earlier_put;
  call.stream = {1, 3s, 3s};
  EXPECT_EQ(send_upload(call), "ServiceUnavailable");
  EXPECT_EQ(read_object(), "later");
  call.stream = {2, 2s, 2s};
  EXPECT_EQ(send_upload(call), "");
  EXPECT_EQ(read_object(), "earlier");
}

TEST_F(OverlappingWrites, PutThatWaitedOnlyBrieflyDoesNotReplaceALaterOne) {
  expect_success(kPut);
  S3Call call = earlier_put;
  call.stream = {1, 200ms, 200ms};
  send_upload(call);
  EXPECT_EQ(read_object(), "later");
}

TEST_F(OverlappingWrites, EditDoesNotHideALaterPutFromAClosedUpload) {
  for (const uint64_t connection_id : {1, 2}) {
    expect_success(kPut);
    EXPECT_EQ(send_upload({.method = "DELETE",
                           .path = kPath,
                           .query = {{"tagging", ""}},
                           .stream = {{1, 300ms, 300ms}}}),
              "ServiceUnavailable");
    EXPECT_EQ(send_upload(make_upload("abandoned", {connection_id, 150ms, 150ms})),
              "ServiceUnavailable");
    EXPECT_EQ(read_object(), "later");
  }
}

TEST_F(OverlappingWrites, PutDoesNotHideALaterPutFromAClosedUpload) {
  expect_success(kPut);
  S3Call call = earlier_put;
  call.stream = {1, 300ms, 300ms};
  EXPECT_EQ(send_upload(call), "ServiceUnavailable");
  EXPECT_EQ(send_upload(make_upload("abandoned", {2, 150ms, 150ms})), "ServiceUnavailable");
}

TEST_F(OverlappingWrites, ClosedUploadDoesNotFollowALaterPutThatCountsAsOverwritten) {
  const Future<S3Reply> later_reply = start_stalled_call(kPut);
  S3Call call = earlier_put;
  call.kernel_delay = 300ms;
  expect_success(call);
  send_call(make_upload("abandoned", {1, 150ms, 150ms}));
  EXPECT_EQ(finish_stalled_call(later_reply), "");
  EXPECT_NE(read_object(), "abandoned");
}

TEST_F(OverlappingWrites, PipelinedPutReplacesItsPredecessor) {
  S3Call call = earlier_put;
  call.headers["expect"] = "100-continue";
  // The backlog of the connection is old, and its last input is new.
  call.stream = {1, 2s};
  for (int index = 0; index < 2; ++index) EXPECT_EQ(send_upload(call), "");
}

TEST_F(OverlappingWrites, ClosedStreamingUploadObeysItsCondition) {
  const std::string etag = expect_success(kPut).etag;
  for (const uint64_t connection_id : {1, 2}) {
    cluster.run_for(1s);
    S3Call call = make_upload(std::to_string(connection_id), {connection_id});
    call.headers["if-match"] = etag;
    EXPECT_EQ(send_upload(call), connection_id == 1 ? "" : "PreconditionFailed");
    EXPECT_EQ(read_object(), "1");
  }
}

TEST_F(OverlappingWrites, NoneStarvesBesideALibraryClient) {
  const std::string upload_id = create_upload();
  const S3Call completion =
      make_completion(upload_id, expect_success(make_part(upload_id, "part")).etag);
  SimulatedClient& client = cluster.add_client();
  client.get_tasks().spawn(overwrite_continuously(client));
  for (const S3Call& call :
       {kPut, earlier_large_put, kDelete, completion, S3Call{"PUT", kPath, kAclQuery, kPrivate}}) {
    cluster.run_for(20ms);
    expect_success(call);
  }
  client.get_tasks().cancel_all();
  cluster.run_for(1s);
}

TEST_F(OverlappingWrites, EditDoesNotStarveInTheQueueOfItsKey) {
  expect_success(kPut);
  TaskScope writers;
  for (int index = 0; index < 4; ++index) writers.spawn(repeat_put());
  cluster.run_for(20ms);
  expect_success({"PUT", kPath, kAclQuery, kPrivate});
  expect_success({"DELETE", kPath, {{"tagging", ""}}});
  expect_success(
      {"PUT", kPath, {}, {{"x-amz-copy-source", kPath}, {"x-amz-metadata-directive", "REPLACE"}}});
  writers.cancel_all();
  cluster.run_for(1s);
}

TEST_F(OverlappingWrites, EditSucceedsAfterALongWaitOnABusyKey) {
  AccessKey key = make_test_key(Role::Gateway);
  key.pool_rights.clear();
  gateways.emplace_back(cluster, "third", key, /*cluster_timeout=*/30s);
  cluster.run_for(1s);
  expect_success(kPut);
  const std::string upload_id = create_upload();
  const S3Call completion =
      make_completion(upload_id, expect_success(make_part(upload_id, "part")).etag);
  std::vector<Future<S3Reply>> replies;
  while (replies.size() < 8) replies.push_back(gateways.back().send_call(kPut));
  // Each commit takes 100 ms.
  network.set_frame_filter([](const SentFrame& sent) {
    return sent.frame.type == AppendRequest::kType ? FrameAction::Hold : FrameAction::Deliver;
  });
  for (const S3Call& call : {S3Call{"PUT", kPath, kAclQuery, kPrivate},
                             {"DELETE", kPath, {{"tagging", ""}}},
                             {"PUT", kPath, kAclQuery, kPublic},
                             completion}) {
    replies.push_back(gateways.back().send_call(call));
  }
  const Duration start_time = cluster.get_time();
  std::vector<MutateFuture> library_puts;
  while (!std::ranges::all_of(replies, &Future<S3Reply>::is_ready)) {
    library_puts.push_back(start_mutation(a, make_put("object", "library")));
    cluster.run_for(100ms);
    network.release_held_frames();
  }
  EXPECT_GT(cluster.get_time() - start_time, 600ms);
  network.set_frame_filter(nullptr);
  network.release_held_frames();
  for (const Future<S3Reply>& reply : replies) {
    const S3Reply result = cluster.wait_for(reply);
    EXPECT_EQ(result.error_code, "") << &reply - replies.data() << ": " << result.body;
  }
  for (const MutateFuture& put : library_puts) EXPECT_EQ(wait_for_outcome(put), "applied");
}

TEST_F(OverlappingWrites, EditThatWaitedInAPausedGatewayDoesNotChangeALaterPut) {
  put_value(a, "object", "library");
  const Sequence version = get_stored_version(a, "object");
  const S3Call edit{
      .method = "DELETE", .path = kPath, .query = {{"tagging", ""}}, .stream = {{1, 1s, 1s}}};
  EXPECT_EQ(send_upload(edit), "ServiceUnavailable");
  EXPECT_EQ(get_stored_version(a, "object"), version);
}

TEST_F(OverlappingWrites, PeeringAnswersTheMutationsBehindAReservation) {
  Mutation conflicting = make_put("object", "gateway");
  conflicting.conditions = {{.kind = ConditionKind::Present}};
  conflicting.fence = {.reserves_key = true};
  ASSERT_EQ(run_mutation(a, conflicting), "condition_failed");
  const MutateFuture waiting = start_mutation(a, make_put("object", "library"));
  cluster.run_for(10ms);
  change_nodes(NodeAction::Drain, {c});
  EXPECT_EQ(wait_for_outcome(waiting), "unavailable");
}

TEST_F(OverlappingWrites, FullStoreRecordsTheWritesThatChangeNothing) {
  expect_success({"PUT", kPath, {}, kPrivate, "data"});
  fill_store();
  for (const auto& [key, call] : {std::pair("absent", S3Call{"DELETE", "/default/absent"}),
                                  {"object", {"PUT", kPath, kAclQuery, kPrivate}},
                                  {"object", {"DELETE", kPath, {{"tagging", ""}}}}}) {
    const Sequence initial_version = get_stored_version(a, key);
    expect_success(call);
    EXPECT_GT(get_stored_version(a, key), initial_version) << call.method << " " << key;
  }
  set_capacity(0);
}

TEST_F(OverlappingWrites, FullStoreLimitsTheTombstonesOfAbsentKeys) {
  expect_success(kPut);
  fill_store();
  std::vector<Future<S3Reply>> replies;
  while (replies.size() < 100) {
    replies.push_back(
        gateways.back().send_call({"DELETE", fmt::format("/default/absent{}", replies.size())}));
  }
  std::map<std::string, int> counts;
  for (const Future<S3Reply>& reply : replies) ++counts[cluster.wait_for(reply).error_code];
  EXPECT_EQ(counts, (std::map<std::string, int>{{"", 64}, {"InsufficientCapacity", 36}}));
  expect_success(kDelete);
  set_capacity(0);
}

TEST_F(OverlappingWrites, AbandonedRepairOfACorruptObjectIsFenced) {
  const std::string title = "the metadata that is corrupt";
  expect_success({"PUT", kPath, {}, {{"x-amz-meta-title", title}}, "data"});
  put_value(a, "newer", "intact");
  cluster.run_for(3s);
  crash_nodes({a, b, c});
  for (SimulatedNode& node : Nodes{a, b, c}) {
    for (const auto& [name, contents] : node.get_disk().take_snapshot()) {
      if (const size_t offset = contents.find(title); offset != std::string::npos) {
        node.corrupt_disk(name, offset);
      }
    }
  }
  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  cluster.run_for(5s);
  ASSERT_EQ(read_object(), "InternalError");

  // The put stalls directly after the gateway has found its connection open.
  bool is_closed = false;
  S3Call call = earlier_put;
  call.is_connection_closed = [&] {
    if (!is_closed) hold_requests_after(0);
    return is_closed;
  };
  const Future<S3Reply> reply = gateways.front().send_call(call);
  wait_until([&] { return network.get_held_frame_count() > 0; });
  is_closed = true;
  expect_success(kPut);
  finish_stalled_call(reply);
  cluster.run_for(1s);
  EXPECT_EQ(read_object(), "later");
}

TEST_F(OverlappingWrites, ConditionOfFeatureLevel2FencesAnAbsentKey) {
  Mutation put = make_put("object", "abandoned");
  Mutation deletion = make_put("object", "");
  deletion.object = {.key = put.object.key};
  for (Mutation* mutation : {&put, &deletion}) {
    mutation->conditions = {{.kind = ConditionKind::Absent}};
    mutation->fence = {.is_unconditional = true};
  }
  run_mutation(a, deletion);
  EXPECT_EQ(run_mutation(a, put), "condition_failed");
}

using PinnedNames = Scenario;

TEST_F(PinnedNames, StayPinnedWhileTheClientFetchesItsFirstMap) {
  SimulatedClient& client = cluster.add_client();
  cluster.get_network().set_frame_filter([&](const SentFrame& sent) {
    const bool is_read =
        sent.frame.type == ReadRequest::kType || sent.frame.type == ForwardRequest::kType;
    return is_read && sent.source == &client.get_machine() ? FrameAction::Drop
                                                           : FrameAction::Deliver;
  });
  const Future<Result<ReadResult>> read = client.get_core().get_router().read_key(
      pin_pool_name("default", pg.pool), {.key = make_object_key("key")}, {40s});
  wait_until([&] { return client.get_core().get_map() != nullptr; });
  client.get_process().pause();

  History& history = cluster.get_history();
  const PoolInfo pool = *cluster.get_latest_map()->find_pool("default");
  ASSERT_TRUE(cluster.wait_for(history.delete_pool(cluster, pool, /*deletes_objects=*/true)));
  ASSERT_TRUE(cluster.wait_for(history.create_pool(cluster, cluster.get_options().pool)));
  cluster.get_network().set_frame_filter(nullptr);
  client.get_process().resume();
  EXPECT_FALSE(cluster.wait_for(read));
}

class ObjectTimes : public Scenario {
 protected:
  WallTime get_modified_time() {
    cluster.run_for(3s);
    return b.get_store()->find_object(pg, make_object_key("key")).modified_time;
  }

  // Returns once the nodes follow them.
  void step_monitor_clocks(Duration step) {
    for (SimulatedMonitor& monitor : cluster.get_monitors()) {
      monitor.get_machine().get_clock().step_wall_time(step);
    }
    cluster.run_for(6s);
  }

  // Returns the times of a put through `b`, whose clock is fast, and of the next one through `a`,
  // which lacks the first version.
  std::pair<WallTime, WallTime> overwrite_during_recovery(bool do_holders_answer) {
    a.crash();
    wait_for_activation({b, c, d});
    b.get_machine().get_clock().step_wall_time(2min);
    // With holders, the previous version keeps the order even if the monitors' clocks go back.
    if (do_holders_answer) step_monitor_clocks(2min);
    put_value(b, "key", "first");
    const WallTime first_time = get_modified_time();
    if (do_holders_answer) step_monitor_clocks(-2min);
    holds.hold_messages<CopyRequest>();
    if (!do_holders_answer) holds.hold_messages<LookupRequest>();
    a.start();
    wait_for_activation({a, b, c});
    put_value(a, "key", "second");
    const WallTime second_time = get_modified_time();
    EXPECT_NE(second_time, first_time);
    return {first_time, second_time};
  }
};

TEST_F(ObjectTimes, IncreaseAfterAPrimaryWithAFastClockStops) {
  a.get_machine().get_clock().step_wall_time(2min);
  step_monitor_clocks(2min);
  put_value(a, "key", "first");
  const WallTime first_time = get_modified_time();
  step_monitor_clocks(-2min);
  a.crash();
  wait_for_activation({b, c, d});
  put_value(b, "key", "second");
  const WallTime second_time = get_modified_time();
  EXPECT_GE(second_time, first_time + 1s);

  const Duration start_time = cluster.get_time();
  for (int index = 0; index < 100; ++index) put_value(b, "key", std::to_string(index));
  const Duration increase = get_modified_time() - second_time;
  EXPECT_GE(increase, 1s);
  EXPECT_LE(increase, cluster.get_time() - start_time);
}

TEST_F(ObjectTimes, IncreaseOnAPrimaryThatLacksThePreviousVersion) {
  const auto [first_time, second_time] = overwrite_during_recovery(/*do_holders_answer=*/true);
  EXPECT_GT(second_time, first_time);
}

TEST_F(ObjectTimes, IncreaseWhileNoHolderOfThePreviousVersionAnswers) {
  const std::pair times = overwrite_during_recovery(/*do_holders_answer=*/false);
  EXPECT_GT(times.second, times.first);
}

TEST_F(ObjectTimes, IncreaseAfterAClockThatIsDaysAhead) {
  a.get_machine().get_clock().step_wall_time(100h);
  put_value(a, "key", "first");
  const WallTime first_time = get_modified_time();
  a.crash();
  wait_for_activation({b, c, d});
  put_value(b, "key", "second");
  EXPECT_GT(get_modified_time(), first_time);
}

TEST_F(ObjectTimes, IncreaseAcrossAPurgedDeletionAndASlowClock) {
  put_value(a, "key", "first");
  const WallTime first_time = get_modified_time();
  ASSERT_EQ(run_mutation(a, make_delete("key")), "applied");
  ASSERT_TRUE(cluster.run_until(
      [&] { return get_stored_version(a, "key") == 0 && get_stored_version(b, "key") == 0; }, 1h));
  a.get_machine().get_clock().step_wall_time(-2h);
  put_value(a, "key", "second");
  EXPECT_GT(get_modified_time(), first_time);
}

TEST_F(ObjectTimes, IgnoreTheClockOfAnyOneMonitor) {
  for (SimulatedMonitor& monitor : cluster.get_monitors()) {
    for (const Duration step : {1h, -2h}) {
      monitor.get_machine().get_clock().step_wall_time(step);
      cluster.run_for(10s);
      const WallTime start_time = b.get_machine().get_clock().get_wall_time();
      put_value(a, "key", "value");
      EXPECT_LT(std::chrono::abs(get_modified_time() - start_time), 1min);
    }
    monitor.get_machine().get_clock().step_wall_time(1h);
  }
}

}  // namespace
}  // namespace reckon::simulation::gateway_tests
