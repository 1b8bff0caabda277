// Tests of reckon::Client against the cluster in RECKON_CONFIG. test_client_library.py runs them.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <thread>

#include "reckon/client.h"
#include "simulation/runtime/outcome_name.h"

namespace reckon {
namespace {

constexpr std::string_view kPool = "default";
constexpr std::chrono::seconds kTimeout{60};

std::unique_ptr<Client> open_client(ClientOptions options = {}) {
  const char* const config_path = std::getenv("RECKON_CONFIG");
  return Client::open(config_path != nullptr ? config_path : "", options).value();
}

Bytes generate_data(size_t size) {
  std::string data;
  while (data.size() < size) data += fmt::format("{} ", data.size());
  return Bytes::from_string(std::move(data)).slice(0, size);
}

// Calls an asynchronous `method` with `arguments` and a completion, and waits for that.
template <typename T, typename Method, typename... Arguments>
Result<T> run_async_call(Method method, Client& client, Arguments... arguments) {
  const auto promise = std::make_shared<std::promise<Result<T>>>();
  (client.*method)(arguments...,
                   [promise](Result<T> result) { promise->set_value(std::move(result)); });
  return promise->get_future().get();
}

void increment_counter(Client& client, const std::string& key) {
  while (true) {
    const Object counter = client.get(kPool, key, {.timeout = kTimeout}).value();
    const std::string next_value = fmt::to_string(std::stoi(std::string(counter.data.view())) + 1);
    const Result<Version> version =
        client.put(kPool, key, Bytes::from_string(next_value),
                   {.if_version = counter.stat.version, .timeout = kTimeout});
    if (version) return;
    ASSERT_EQ(get_outcome(version), "condition_failed");
  }
}

TEST(ClientLibrary, ThreadsIncrementACounterExactlyOnceEach) {
  const auto client = open_client({.thread_count = 2, .max_direct_call_count = 3});
  ASSERT_TRUE(client->put(kPool, "counter", Bytes::copy_from("0")));
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < 25; ++index) {
        increment_counter(*client, "counter");
        // test_client_library.py detects a hang by the absence of output.
        std::putchar('.');
        std::fflush(stdout);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(client->get(kPool, "counter").value().data.view(), "200");
  EXPECT_GT(client->get_epoch(), 0);
}

TEST(ClientLibrary, CloseCompletesCallsInFlightAndRefusesLaterOnes) {
  const auto client = open_client();
  std::atomic<int> completed_count = 0;
  for (int index = 0; index < 100; ++index) {
    client->put_async(kPool, "closed", generate_data(100), {.timeout = kTimeout},
                      [&](const Result<Version>&) { ++completed_count; });
  }
  client->close();
  EXPECT_EQ(completed_count, 100);
  EXPECT_EQ(get_outcome(client->put(kPool, "after-close", {})), "unavailable");
  EXPECT_EQ(get_outcome(client->open_writer(kPool, "after-close")->finish()), "unavailable");
  EXPECT_EQ(get_outcome(open_client()->stat(kPool, "after-close", {kTimeout})), "not_found");
}

TEST(ClientLibrary, DestructorWaitsForChainedAsynchronousCalls) {
  std::atomic<int> verified_count = 0;
  auto owner = open_client({.thread_count = 3});
  Client& client = *owner;
  for (int index = 0; index < 500; ++index) {
    const std::string key = fmt::format("chained/{}", index);
    client.put_async(kPool, key, Bytes::copy_from(key), {}, [&, key](Result<Version> version) {
      client.get_async(kPool, key, {}, [&, key, version](Result<Object> object) {
        if (object && object->stat.version == version && object->data.view() == key) {
          ++verified_count;
        }
      });
    });
  }
  owner.reset();
  EXPECT_EQ(verified_count, 500);
}

TEST(ClientLibrary, RefusesAsynchronousCallsBeyondTheLimit) {
  std::latch refusal(1);
  const auto client = open_client({.max_pending_call_count = 1});
  client->stat_async(kPool, "key", {}, [&](const auto&) { refusal.wait(); });
  std::string_view outcome;
  client->stat_async(kPool, "key", {}, [&](const auto& stat) { outcome = get_outcome(stat); });
  EXPECT_EQ(outcome, "unavailable");
  refusal.count_down();
}

TEST(ClientLibrary, LargestKeyAndMetadataRoundTripAtEachSize) {
  const auto client = open_client();
  const std::string key(1024, '\xff');
  const Metadata metadata = {{"name", std::string(8188, 'v')}};
  for (const size_t size : {0, 1 << 20, (1 << 20) + 1, 12'345'678}) {
    const Bytes data = generate_data(size);
    ASSERT_TRUE(client->put(kPool, key, data, {metadata}));
    const Object object = client->get(kPool, key).value();
    EXPECT_TRUE(object.data == data);
    EXPECT_EQ(object.stat.metadata, metadata);
    EXPECT_EQ(client->list(kPool, {key}).value().objects.at(0).stat.size_bytes, size);
  }
  EXPECT_TRUE(client->list(kPool, {.start_after = key}).value().objects.empty());
}

TEST(ClientLibrary, DestroyedWriterCommitsOnlyIfItWasFinishing) {
  const Bytes data = generate_data(3'000'000);
  const auto client = open_client();
  ASSERT_TRUE(client->open_writer(kPool, "discarded")->write(data));

  auto writer = client->open_writer(kPool, "finished");
  ASSERT_TRUE(writer->write(data));
  const auto version = std::make_shared<std::promise<Result<Version>>>();
  writer->finish_async({}, [version](Result<Version> result) { version->set_value(result); });
  writer.reset();
  ASSERT_TRUE(version->get_future().get());

  EXPECT_EQ(get_outcome(client->open_reader(kPool, "discarded")), "not_found");
  // This reader is destroyed with chunks in flight.
  EXPECT_TRUE(client->open_reader(kPool, "finished").value()->read() == data.slice(0, 1 << 20));
}

TEST(ClientLibrary, SeparateClientsUploadPartsAtOnce) {
  constexpr size_t kPartSize = 1'500'000;
  const Bytes data = generate_data(3 * kPartSize);
  const auto client = open_client();
  const MultipartUpload upload = client->create_upload(kPool, "parts").value();
  std::vector<std::jthread> threads;
  for (const uint32_t number : {1, 2, 3}) {
    threads.emplace_back([&, number] {
      const auto part_client = open_client();
      const auto writer = part_client->open_part_writer(upload, number);
      EXPECT_TRUE(writer->write(data.slice((number - 1) * kPartSize, kPartSize)));
      EXPECT_TRUE(writer->finish());
    });
  }
  threads.clear();
  EXPECT_EQ(client->list_parts(upload).value().size(), 3);
  EXPECT_EQ(client->list_uploads(kPool, "parts").value().at(0).upload.upload_id, upload.upload_id);
  ASSERT_TRUE(client->complete_upload(upload, {{1}, {2}, {3}}));
  EXPECT_TRUE(client->get(kPool, "parts").value().data == data);
  EXPECT_EQ(get_outcome(client->abort_upload(upload)), "not_found");
  EXPECT_EQ(client->list_pools().value(), std::vector<std::string>{"default"});
}

TEST(ClientLibrary, AsynchronousCallsCompleteAndAbortUploads) {
  const auto client = open_client();
  const RequestOptions options{kTimeout};
  const auto create_upload = [&](std::string_view key) {
    return run_async_call<MultipartUpload>(
               &Client::create_upload_async, *client, kPool, key,
               CreateUploadOptions{.metadata = {{"name", "value"}}, .timeout = kTimeout})
        .value();
  };
  const auto list_uploads = [&] {
    return run_async_call<std::vector<ListedUpload>>(&Client::list_uploads_async, *client, kPool,
                                                     "async/", options)
        .value();
  };
  const MultipartUpload aborted = create_upload("async/aborted");
  const MultipartUpload completed = create_upload("async/completed");
  EXPECT_EQ(list_uploads().size(), 2);
  EXPECT_TRUE(run_async_call<void>(&Client::abort_upload_async, *client, aborted, options));
  EXPECT_TRUE(client->abort_upload(aborted));
  const MultipartUpload unknown{aborted.pool, aborted.key, "1"};
  EXPECT_EQ(
      get_outcome(run_async_call<void>(&Client::abort_upload_async, *client, unknown, options)),
      "not_found");
  EXPECT_EQ(list_uploads().at(0).upload.upload_id, completed.upload_id);

  const auto writer = client->open_part_writer(completed, 7, options);
  ASSERT_TRUE(writer->write(Bytes::copy_from("part")) && writer->finish());
  const auto parts = run_async_call<std::vector<ListedPart>>(&Client::list_parts_async, *client,
                                                             completed, options)
                         .value();
  ASSERT_EQ(parts.size(), 1);
  EXPECT_EQ(parts[0].number, 7);
  EXPECT_EQ(parts[0].stat.size_bytes, 4);
  const Result<Version> version =
      run_async_call<Version>(&Client::complete_upload_async, *client, completed,
                              std::vector<SelectedPart>{{7}}, PutOptions{.timeout = kTimeout});

  const Object object = client->get(kPool, "async/completed", {.timeout = kTimeout}).value();
  EXPECT_EQ(object.stat.version, version.value());
  EXPECT_EQ(object.stat.metadata, (Metadata{{"name", "value"}}));
  EXPECT_EQ(object.data.view(), "part");
  EXPECT_TRUE(list_uploads().empty());
}

TEST(ClientLibrary, AsynchronousCallsListReadAndRemoveAnObject) {
  const auto client = open_client();
  const std::string key = "async-object";
  const Version version =
      client->put(kPool, key, Bytes::copy_from("content"), {.timeout = kTimeout}).value();

  const auto pools = run_async_call<std::vector<std::string>>(&Client::list_pools_async, *client,
                                                              RequestOptions{kTimeout});
  EXPECT_EQ(pools.value(), std::vector<std::string>{"default"});
  const auto page = run_async_call<ListPage>(&Client::list_async, *client, kPool,
                                             ListOptions{.prefix = key, .timeout = kTimeout});
  EXPECT_EQ(page.value().objects.at(0).stat.version, version);
  const auto reader =
      run_async_call<std::unique_ptr<ObjectReader>>(&Client::open_reader_async, *client, kPool, key,
                                                    GetOptions{.offset = 3, .timeout = kTimeout});
  EXPECT_EQ(reader.value()->read().value().view(), "tent");

  const auto remove_object = [&] {
    return run_async_call<Version>(&Client::remove_async, *client, kPool, key,
                                   RemoveOptions{.timeout = kTimeout});
  };
  EXPECT_GT(remove_object().value(), version);
  EXPECT_EQ(get_outcome(remove_object()), "not_found");
}

}  // namespace
}  // namespace reckon
