// Random pipelines of puts and deletes of one key, whose clients may have abandoned them unnoticed,
// as behind a proxy. Each test uses --gtest_random_seed.

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "http/http_message.h"
#include "simulation/s3/bucket_model.h"
#include "simulation/scenarios/gateway_scenario.h"

namespace reckon::simulation::gateway_tests {
namespace {

class RandomPipelines : public StreamingUploads, public testing::WithParamInterface<int> {
 protected:
  struct RecordedRequest {
    // `md5_hex` and `output` are the content itself, which is empty for an absent key.
    S3Operation operation;
    // It must not replace a write that begins later.
    Duration deadline = Duration::max();
    // False for a read, and for a library's delete of an absent key.
    bool is_write = true;
  };

  // The first gateway stalls while other clients write the key.
  void run_round() {
    key_ = fmt::format("key{}", ++last_id_);
    requests_.clear();
    TaskScope tasks;
    if (random_.draw_bool(0.8)) tasks.spawn(send_pipeline(gateways.back(), 0s));
    wait_for_tasks(tasks);
    cluster.run_for(random_.draw_log_uniform_duration(1ms, 200ms));

    const Duration stall_duration = random_.draw_element<Duration>({20ms, 200ms, 1s, 1s});
    const bool is_paused = random_.draw_bool(0.3);
    if (!is_paused) hold_requests_after(random_.draw_integer(0, 3));
    for (uint64_t count = random_.draw_integer(1, 2); count > 0; --count) {
      tasks.spawn(send_pipeline(gateways.front(), is_paused ? stall_duration : 0s));
    }
    for (uint64_t count = random_.draw_integer(1, 3); count > 0; --count) {
      tasks.spawn(send_other_write(random_.draw_duration(0s, stall_duration)));
    }
    cluster.run_for(stall_duration);
    if (random_.draw_bool(0.05)) {
      const Nodes nodes = random_.draw_bool() ? Nodes{a} : Nodes{a, b, c};
      crash_nodes(nodes);
      start_nodes(nodes);
    }
    finish_round(tasks);
  }

  // No write commits for a while, so each finds the earlier ones pending.
  void run_round_with_stalled_replicas() {
    key_ = fmt::format("key{}", ++last_id_);
    requests_.clear();
    network.set_frame_filter([](const SentFrame& sent) {
      return sent.frame.type == AppendRequest::kType ? FrameAction::Hold : FrameAction::Deliver;
    });
    TaskScope tasks;
    for (uint64_t count = random_.draw_integer(3, 5); count > 0; --count) {
      tasks.spawn(random_.draw_bool(0.3) ? send_library_write()
                                         : send_pipeline(gateways[random_.draw_integer(0, 1)], 0s,
                                                         /*max_write_count=*/1));
      cluster.run_for(random_.draw_element<Duration>({1ms, 20ms, 110ms, 110ms}));
    }
    finish_round(tasks);
  }

  // Requests have slow bodies, and are closed at any time. The held messages change at each step.
  void run_round_with_slow_clients() {
    key_ = fmt::format("key{}", ++last_id_);
    requests_.clear();
    TaskScope tasks;
    for (uint64_t count = random_.draw_integer(3, 6); count > 0; --count) {
      if (random_.draw_bool(0.4)) hold_random_messages();
      tasks.spawn(random_.draw_bool(0.25) ? send_library_write() : run_slow_client());
      cluster.run_for(random_.draw_element<Duration>({1ms, 15ms, 40ms, 110ms, 300ms}));
    }
    finish_round(tasks);
  }

  void hold_random_messages() {
    const MessageType type = random_.draw_element(
        {AppendRequest::kType, AppendRequest::kType, MutateRequest::kType, ReadRequest::kType});
    const SimulatedMachine* const source =
        type == AppendRequest::kType ? &a.get_machine()
                                     : &gateways[random_.draw_integer(0, 1)].get_machine();
    network.set_frame_filter(nullptr);
    network.release_held_frames();
    network.set_frame_filter([type, source](const SentFrame& sent) {
      return sent.frame.type == type && sent.source == source ? FrameAction::Hold
                                                              : FrameAction::Deliver;
    });
  }

  void finish_round(TaskScope& tasks) {
    tasks.spawn(record_read());
    network.set_frame_filter(nullptr);
    network.release_held_frames();
    wait_for_tasks(tasks);
    tasks.spawn(record_read());
    wait_for_tasks(tasks);
    wait_for_activation({a, b, c});
  }

  void wait_for_tasks(const TaskScope& tasks) {
    wait_until([&] { return tasks.get_task_count() == 0; });
  }

  void check_round() const {
    std::vector<S3Operation> history;
    std::string description;
    for (const auto& [operation, deadline, is_write] : requests_) {
      if (is_write || operation.action == S3Action::GetObject) history.push_back(operation);
      description +=
          fmt::format("\n{}..{} us deadline={} is_write={} content={:?} -> {} {}",
                      operation.start_time / 1us, operation.end_time / 1us, deadline / 1us,
                      is_write, operation.md5_hex, operation.error_code, operation.output);
    }
    const Result<void> result = check_bucket_history(history, /*exists_initially=*/true);
    ASSERT_TRUE(result) << "P4: " << result.error().message;
    for (const S3Operation& operation : history) {
      if (operation.action != S3Action::GetObject) continue;
      ASSERT_TRUE(has_timely_write(operation))
          << "G10: the read at " << operation.start_time / 1us << " us" << description;
    }
  }

 private:
  // Returns whether the result of `read` is from a write that may replace each acknowledged one.
  bool has_timely_write(const S3Operation& read) const {
    if (!read.error_code.empty() && read.error_code != "NoSuchKey") return true;
    Duration max_start_time{};
    for (const auto& [operation, deadline, is_write] : requests_) {
      if (is_write && operation.error_code.empty() && operation.end_time < read.start_time) {
        max_start_time = std::max(max_start_time, operation.start_time);
      }
    }
    return max_start_time == 0s ||
           std::ranges::any_of(requests_, [&](const RecordedRequest& write) {
             return write.is_write && write.operation.md5_hex == read.output &&
                    write.operation.error_code != "ServiceUnavailable" &&
                    write.deadline >= max_start_time;
           });
  }

  RecordedRequest& add_write() {
    const bool is_put = random_.draw_bool();
    return requests_.emplace_back(
        S3Operation{.action = is_put ? S3Action::PutObject : S3Action::DeleteObject,
                    .md5_hex = is_put ? std::to_string(++last_id_) : "",
                    .start_time = cluster.get_time()});
  }

  void record_result(RecordedRequest& request, const std::string& error_code) const {
    request.operation.error_code = error_code;
    request.operation.end_time = cluster.get_time();
  }

  // All requests reach the gateway's host at once, and the gateway is paused for `pause_duration`.
  Task<void> send_pipeline(SimulatedGateway& gateway, Duration pause_duration,
                           uint64_t max_write_count = 3) {
    using enum S3Call::NextInput;
    const uint64_t connection_id = ++last_id_;
    const Duration arrival_time = cluster.get_time();
    const bool is_closed = random_.draw_bool(0.25);
    const S3Call::NextInput next_input = random_.draw_element({Buffered, Buffered, Unread});
    const bool uses_tls = random_.draw_bool();
    std::vector<RecordedRequest*> pipeline(random_.draw_integer(1, max_write_count));
    const bool ends_with_read = max_write_count == 1 && random_.draw_bool(0.3);
    for (RecordedRequest*& request : pipeline) request = &add_write();
    co_await sleep_for(cluster.get_admin_process(), pause_duration);
    for (RecordedRequest* const request : pipeline) {
      const Duration delay = cluster.get_time() - arrival_time;
      S3Call call{.method = request->operation.md5_hex.empty() ? "DELETE" : "PUT",
                  .path = "/default/" + key_,
                  .body = request->operation.md5_hex,
                  .is_connection_closed = [is_closed] { return is_closed; },
                  .stream = {{connection_id, delay, delay}},
                  .next_input = request == pipeline.back() && !ends_with_read ? None : next_input};
      call.has_unread_tls_input = uses_tls && call.next_input == Unread;
      // The connection may have received further input meanwhile.
      if (call.next_input == Unread && random_.draw_bool()) call.stream->end_delay = 0s;
      const bool is_streaming = random_.draw_bool();
      if (!is_streaming) call.headers["expect"] = "100-continue";
      const bool may_be_closed = is_closed || (is_streaming && call.next_input == Unread);
      request->deadline =
          arrival_time + (may_be_closed ? kInputTimeError : WriteIntent::kMaxStartTimeError);
      const S3Reply reply = co_await gateway.send_call(std::move(call));
      record_result(*request, reply.error_code);
    }
  }

  // Sends each request after the previous response, until it closes its connection.
  Task<void> run_slow_client() {
    SimulatedGateway& gateway = gateways[random_.draw_integer(0, 1)];
    const uint64_t connection_id = ++last_id_;
    const Duration close_time =
        cluster.get_time() + random_.draw_element<Duration>({0s, 5ms, 30ms, 200ms, 1h, 1h});
    do {
      const Duration body_duration = random_.draw_element<Duration>({0s, 0s, 30ms, 200ms, 700ms});
      S3Call call{
          .method = "DELETE",
          .path = "/default/" + key_,
          .is_connection_closed = [this, close_time] { return cluster.get_time() >= close_time; },
          .stream = {{.connection_id = connection_id, .body_duration = body_duration}},
          .next_input =
              random_.draw_bool(0.2) ? S3Call::NextInput::Buffered : S3Call::NextInput::None};
      if (random_.draw_bool()) call.headers["expect"] = "100-continue";
      // An edit changes the version, but not the content.
      if (random_.draw_bool(0.15)) {
        call.query["tagging"];
        std::ignore = co_await gateway.send_call(std::move(call));
        continue;
      }
      RecordedRequest& request = add_write();
      call.body = request.operation.md5_hex;
      if (!call.body.empty()) call.method = "PUT";
      request.deadline = std::min(close_time + kInputTimeError,
                                  cluster.get_time() + WriteIntent::kMaxStartTimeError);
      const S3Reply reply = co_await gateway.send_call(std::move(call));
      record_result(request, reply.error_code);
    } while (cluster.get_time() < close_time && random_.draw_bool(0.3));
  }

  Task<void> send_other_write(Duration delay) {
    co_await sleep_for(cluster.get_admin_process(), delay);
    if (random_.draw_bool()) co_return co_await send_pipeline(gateways.back(), 0s);
    co_await send_library_write();
  }

  Task<void> send_library_write() {
    RecordedRequest& request = add_write();
    const std::string& content = request.operation.md5_hex;
    Mutation mutation = content.empty() ? make_delete(key_) : make_put(key_, content);
    mutation.request_id = {};
    const Result<MutationResult> result =
        co_await router_.mutate_key("default", std::move(mutation), 30s);
    request.is_write = result.value().outcome == MutationOutcome::Applied;
    record_result(request, "");
  }

  Task<void> record_read() {
    RecordedRequest& request = requests_.emplace_back(
        RecordedRequest{.operation = {.start_time = cluster.get_time()}, .is_write = false});
    S3Call call{.method = "GET", .path = "/default/" + key_};
    const S3Reply reply = co_await gateways.back().send_call(std::move(call));
    if (reply.error_code.empty()) request.operation.output = reply.body;
    record_result(request, reply.error_code);
  }

  SeededRandom random_{cluster.get_random().draw_bits() + GetParam()};
  RequestRouter& router_ = cluster.add_client().get_core().get_router();
  uint64_t last_id_ = 0;
  std::string key_;
  std::deque<RecordedRequest> requests_;
};

TEST_P(RandomPipelines, ReplaceNoLaterWrite) {
  for (int round = 0; round < 100; ++round) {
    run_round();
    ASSERT_NO_FATAL_FAILURE(check_round()) << "round " << round;
  }
  EXPECT_GT(count_events("gateway_later_write_kept"), 0);
  EXPECT_GT(count_events("gateway_write_overwritten"), 0);
}

TEST_P(RandomPipelines, ReplaceNoLaterWriteWhileReplicasStall) {
  for (int round = 0; round < 200; ++round) {
    run_round_with_stalled_replicas();
    ASSERT_NO_FATAL_FAILURE(check_round()) << "round " << round;
  }
  EXPECT_GT(count_events("pg_earlier_write_replaced"), 0);
}

TEST_P(RandomPipelines, ReplaceNoLaterWriteBesideSlowClients) {
  for (int round = 0; round < 100; ++round) {
    run_round_with_slow_clients();
    ASSERT_NO_FATAL_FAILURE(check_round()) << "round " << round;
  }
  EXPECT_GT(count_events("gateway_request_abandoned"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomPipelines, testing::Range(0, 4));

}  // namespace
}  // namespace reckon::simulation::gateway_tests
