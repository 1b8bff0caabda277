// Tests of one reckon::Client on many threads. test_client_library.py runs them against the healthy
// cluster in RECKON_CONFIG, which has one monitor and kNodeCount nodes.

#include <gtest/gtest.h>

#include <filesystem>
#include <future>
#include <latch>

#include "sdk/dispatcher_pool.h"
#include "simulation/runtime/outcome_name.h"

namespace reckon {
namespace {

constexpr std::string_view kPool = "default";
constexpr size_t kNodeCount = 6;
constexpr size_t kThreadCount = 32;
constexpr Duration kTimeout = 60s;

std::string get_config_path() {
  const char* const path = std::getenv("RECKON_CONFIG");
  return path != nullptr ? path : "";
}

size_t count_sockets() {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"),
                               [](const auto& entry) { return entry.is_socket(); });
}

// Starts all threads at once, and waits for them.
void run_threads(const std::function<void(size_t)>& function) {
  std::latch start(kThreadCount);
  std::vector<std::jthread> threads(kThreadCount);
  for (size_t index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread([&, index] {
      start.arrive_and_wait();
      function(index);
    });
  }
}

// A call that finishes when the test says so.
struct ManualCall {
  auto bind_start() {
    return [this](ClientCore&, Callback<Result<void>> callback) {
      on_done = std::move(callback);
      started.count_down();
    };
  }

  void finish(CallDispatcher& dispatcher) {
    EXPECT_TRUE(dispatcher.run_call<void>([&](ClientCore&, Callback<Result<void>> callback) {
      std::exchange(on_done, nullptr)({});
      callback({});
    }));
  }

  std::latch started{1};
  Callback<Result<void>> on_done;
};

class ClientThreads : public testing::TestWithParam<ClientOptions> {
 protected:
  const ClientConfig config = load_client_config(get_config_path()).value();
};

INSTANTIATE_TEST_SUITE_P(Options, ClientThreads,
                         testing::Values(ClientOptions{}, ClientOptions{.thread_count = 4},
                                         ClientOptions{.max_direct_call_count = 0}));

TEST_P(ClientThreads, MakeOneKeyExchangeAndFetchOneMap) {
  CallDispatcher dispatcher(config, GetParam());
  run_threads([&](size_t index) {
    const auto stat_object = [&](ClientCore& core, Callback<Result<ObjectStat>> on_done) {
      core.stat(kPool, fmt::format("absent/{}", index), {kTimeout}, std::move(on_done));
    };
    EXPECT_EQ(get_outcome(dispatcher.run_call<ObjectStat>(stat_object)), "not_found");
    // Unlike the stat, this needs a connection.
    const auto put_object = [&](ClientCore& core, Callback<Result<Version>> on_done) {
      core.put(kPool, fmt::format("resumed/{}", index),
               Bytes::from_string(std::string(2 * datagram::kMaxDataSize, 'x')),
               {.timeout = kTimeout}, std::move(on_done));
    };
    EXPECT_TRUE(dispatcher.run_call<Version>(put_object));
  });
  EXPECT_TRUE(dispatcher.run_call<void>([](ClientCore& core, Callback<Result<void>> on_done) {
    const ClientContext& context = core.get_router().get_context();
    const TransportStatistics statistics =
        dynamic_cast<TlsTransport&>(context.messenger.get_transport()).get_statistics();
    EXPECT_EQ(statistics.handshake_count - statistics.resumption_count, 1);
    EXPECT_GT(statistics.resumption_count, 0);
    EXPECT_EQ(context.get_counters().full_map_fetch_count, 0);
    on_done({});
  }));
}

TEST_P(ClientThreads, EveryKindOfCallSharesTwoConnectionsToEachNode) {
  const size_t initial_count = count_sockets();
  const auto client = Client::open(get_config_path(), GetParam()).value();
  run_threads([&](size_t index) {
    for (const size_t size : {size_t{100}, size_t{1000}, kMinBulkSize}) {
      const std::string key = fmt::format("threads/{}/{}", index, size);
      const Bytes data = Bytes::from_string(fmt::format("{:{}}", key, size));
      const auto writer = client->open_writer(kPool, key, {.timeout = kTimeout});
      ASSERT_TRUE(index % 2 == 0 ? client->put(kPool, key, data, {.timeout = kTimeout}).has_value()
                                 : writer->write(data) && writer->finish());
      const auto object = std::make_shared<std::promise<Result<Object>>>();
      client->get_async(kPool, key, {.timeout = kTimeout},
                        [object](Result<Object> result) { object->set_value(std::move(result)); });
      EXPECT_TRUE(client->get(kPool, key, {.timeout = kTimeout}).value().data == data);
      EXPECT_TRUE(object->get_future().get().value().data == data);
    }
  });
  const size_t socket_count = count_sockets() - initial_count;
  EXPECT_GT(socket_count, 0);
  EXPECT_LE(socket_count, 2 * kNodeCount + 1);
}

TEST(LoopCountEstimator, FollowsTheThroughputAndReturnsToOneLoopWhenCallsStopFinishing) {
  for (const auto& [interval, size_bytes, expected_count] :
       {std::tuple{200us, size_t{0}, 1}, {40us, 0, 3}, {10us, 0, 11}, {500us, kMiB, 4}}) {
    LoopCountEstimator estimator;
    auto time = LoopCountEstimator::Clock::time_point(1h);
    for (const auto end_time = time + 1s; time < end_time; time += interval) {
      estimator.record_call(size_bytes, time);
    }
    EXPECT_EQ(estimator.get_loop_count(time), expected_count);
    EXPECT_EQ(estimator.get_loop_count(time + 100ms), 1);
  }
}

TEST(DispatcherPool, LoopsShareOneKeyExchangeMapAndBudget) {
  constexpr size_t kLoopCount = 4;
  // Justifies every loop, however slow the machine is.
  constexpr size_t kReportedSize = 1 * kGiB;
  const size_t initial_count = count_sockets();
  DispatcherPool pool(load_client_config(get_config_path()).value(),
                      {.max_direct_call_count = kLoopCount});
  std::mutex mutex;
  std::set<ClientContext*> contexts;
  const auto count_loops = [&] {
    const std::lock_guard lock(mutex);
    return contexts.size();
  };
  const auto put_object = [&](ClientCore& core, Callback<Result<Version>> on_done) {
    const std::lock_guard lock(mutex);
    contexts.insert(&core.get_router().get_context());
    core.put(kPool, "loops", Bytes::from_string(std::string(2 * datagram::kMaxDataSize, 'x')),
             {.timeout = kTimeout}, std::move(on_done));
  };
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  run_threads([&](size_t /*index*/) {
    while (count_loops() < kLoopCount && std::chrono::steady_clock::now() < deadline) {
      ASSERT_TRUE(pool.run_object_call<Version>(put_object, kReportedSize));
    }
  });
  pool.close();

  ASSERT_EQ(contexts.size(), kLoopCount);
  EXPECT_LE(count_sockets() - initial_count, kLoopCount * (2 * kNodeCount + 1));
  (*contexts.begin())->budget.record_duplicate_reply(kGiB);
  size_t key_exchange_count = 0;
  size_t bootstrapped_loop_count = 0;
  for (const ClientContext* const context : contexts) {
    const TransportStatistics statistics =
        dynamic_cast<TlsTransport&>(context->messenger.get_transport()).get_statistics();
    key_exchange_count += statistics.handshake_count - statistics.resumption_count;
    bootstrapped_loop_count += context->get_counters().monitor_request_count > 0 ? 1 : 0;
    EXPECT_TRUE(context->budget.is_overdrawn());
  }
  EXPECT_EQ(key_exchange_count, 1);
  EXPECT_EQ(bootstrapped_loop_count, 1);
}

TEST_P(ClientThreads, AnyCallerCanOutlastTheOneThatRunsTheLoop) {
  CallDispatcher dispatcher(config, GetParam());
  std::array<ManualCall, 4> calls;
  std::vector<std::jthread> threads;
  for (ManualCall& call : calls) {
    threads.emplace_back([&] { EXPECT_TRUE(dispatcher.run_call<void>(call.bind_start())); });
    call.started.wait();
  }
  for (const size_t index : {0, 3, 1, 2}) {
    calls[index].finish(dispatcher);
    threads[index].join();
  }
}

TEST_P(ClientThreads, AnInterruptionLeavesOtherCallsRunning) {
  ClientOptions options = GetParam();
  options.is_interrupted = [id = std::this_thread::get_id()] {
    return std::this_thread::get_id() == id;
  };
  CallDispatcher dispatcher(config, options);
  ManualCall other_call;
  ManualCall interrupted_call;
  std::jthread other_thread(
      [&] { EXPECT_TRUE(dispatcher.run_call<void>(other_call.bind_start())); });
  other_call.started.wait();
  EXPECT_EQ(get_outcome(dispatcher.run_call<void>(interrupted_call.bind_start())),
            "outcome_unknown");
  interrupted_call.started.wait();
  std::jthread([&] {
    other_call.finish(dispatcher);
    other_thread.join();
    interrupted_call.finish(dispatcher);
  }).join();
}

TEST_P(ClientThreads, CloseDoesNotWaitForLaterCalls) {
  std::atomic<bool> has_closed = false;
  std::atomic<bool> has_timed_out = false;
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  std::function<void(const Result<ObjectStat>&)> repeat_call;
  const auto owner = Client::open(get_config_path(), GetParam()).value();
  Client& client = *owner;
  const auto should_continue = [&] {
    if (std::chrono::steady_clock::now() > deadline) has_timed_out = true;
    return !has_closed && !has_timed_out;
  };
  repeat_call = [&, should_continue](const Result<ObjectStat>& /*result*/) {
    if (should_continue()) client.stat_async(kPool, "absent", {}, repeat_call);
  };
  repeat_call({});
  run_threads([&](size_t index) {
    while (index > 0 && should_continue()) EXPECT_FALSE(client.stat(kPool, "absent"));
    if (index > 0) return;
    client.close();
    has_closed = true;
  });
  EXPECT_FALSE(has_timed_out);
  EXPECT_EQ(get_outcome(client.stat(kPool, "absent")), "unavailable");
}

// Returns the outcome of a call that starts while an open stream keeps a thread blocked in the
// loop.
std::string submit_to_idle_loop(CallDispatcher& dispatcher, const RequestRouter& router) {
  std::this_thread::sleep_for(200ms);
  const auto outcome = std::make_shared<std::promise<std::string>>();
  dispatcher.submit_call<void>([](ClientCore&, Callback<Result<void>> on_done) { on_done({}); },
                               [outcome](const Result<void>& result) {
                                 outcome->set_value(std::string(get_outcome(result)));
                               },
                               &router);
  std::future<std::string> future = outcome->get_future();
  if (future.wait_for(kTimeout) == std::future_status::ready) return future.get();
  // Lets the destructor return.
  dispatcher.fail_calls();
  return "no completion";
}

TEST_P(ClientThreads, CallOfAStreamCompletesAfterClose) {
  CallDispatcher dispatcher(config, GetParam());
  const RequestRouter& router = dispatcher.add_stream();
  dispatcher.post_to_loop(router, [](ClientCore&) {});
  dispatcher.close();
  EXPECT_EQ(submit_to_idle_loop(dispatcher, router), "unavailable");
}

TEST_P(ClientThreads, CallOfAnotherLoopCompletesBesideAStream) {
  CallDispatcher dispatcher(config, GetParam());
  dispatcher.post_to_loop(dispatcher.add_stream(), [](ClientCore&) {});
  // The dispatcher takes any router but that of its loop for an abandoned one.
  CallDispatcher other_dispatcher(config, GetParam());
  EXPECT_EQ(submit_to_idle_loop(dispatcher, other_dispatcher.add_stream()), "outcome_unknown");
}

TEST(ClientInterruption, CancelsTheOnlyCall) {
  CallDispatcher dispatcher(load_client_config(get_config_path()).value(),
                            {.is_interrupted = [] { return true; }});
  const auto resource = std::make_shared<int>();
  const Result<void> result =
      dispatcher.run_call<void>([&](ClientCore& core, Callback<Result<void>> on_done) {
        core.get_router().get_context().scheduler.start_timer(
            1h, [resource, on_done = std::move(on_done)]() mutable { on_done({}); });
      });
  EXPECT_EQ(get_outcome(result), "outcome_unknown");
  EXPECT_EQ(resource.use_count(), 1);
}

TEST(ClientCompletion, MayWaitForALockThatABlockedCallerHolds) {
  std::mutex mutex;
  std::latch completion_started(1);
  const auto client = Client::open(get_config_path()).value();
  const std::lock_guard lock(mutex);
  client->stat_async(kPool, "absent", {kTimeout}, [&](const Result<ObjectStat>&) {
    completion_started.count_down();
    const std::lock_guard completion_lock(mutex);
  });
  do {
    EXPECT_EQ(get_outcome(client->stat(kPool, "absent", {kTimeout})), "not_found");
  } while (!completion_started.try_wait());
  EXPECT_EQ(get_outcome(client->stat(kPool, "absent", {kTimeout})), "not_found");
}

}  // namespace
}  // namespace reckon
