// Calls of reckon::Client against the running cluster that RECKON_CONFIG names.

#include <benchmark/benchmark.h>

#include <semaphore>

#include "common/assertion.h"
#include "reckon/client.h"

namespace reckon {
namespace {

constexpr std::string_view kPool = "default";

std::unique_ptr<Client> open_client(const ClientOptions& options) {
  const char* const config_path = std::getenv("RECKON_CONFIG");
  RECKON_ASSERT(config_path != nullptr, "set RECKON_CONFIG to the admin.toml of a cluster");
  Result<std::unique_ptr<Client>> client = Client::open(config_path, options);
  RECKON_ASSERT(client, "{}", client.error().message);
  return std::move(*client);
}

// The argument is the size of the object in bytes.
void measure_gets(benchmark::State& state, Client& client) {
  const std::string key = fmt::format("client-benchmark/{}", state.thread_index());
  const Bytes data = Bytes::from_string(fmt::format("{:{}}", key, state.range(0)));
  RECKON_ASSERT(client.put(kPool, key, data));
  for ([[maybe_unused]] auto iteration : state) {
    const Result<Object> object = client.get(kPool, key);
    RECKON_ASSERT(object && object->data == data);
  }
  state.SetItemsProcessed(state.iterations());
  RECKON_ASSERT(client.remove(kPool, key));
}

void measure_gets_on_calling_thread(benchmark::State& state) {
  static const std::unique_ptr<Client> client = open_client({});
  measure_gets(state, *client);
}

template <size_t kMaxDirectCallCount>
void measure_gets_with_limit(benchmark::State& state) {
  static const std::unique_ptr<Client> client =
      open_client({.max_direct_call_count = kMaxDirectCallCount});
  measure_gets(state, *client);
}

// Keeps as many gets of 4 KiB in flight as the argument says. Each completion submits the next.
void measure_asynchronous_gets(benchmark::State& state) {
  constexpr int64_t kBatchSize = 10'000;
  const std::string key = "client-benchmark/asynchronous";
  const Bytes data = Bytes::from_string(fmt::format("{:4096}", key));
  std::atomic<int64_t> unsent_count = 0;
  std::counting_semaphore finished_chains(0);
  const std::unique_ptr<Client> client = open_client({});
  RECKON_ASSERT(client->put(kPool, key, data));
  const std::function<void()> submit_get = [&] {
    if (--unsent_count < 0) return finished_chains.release();
    client->get_async(kPool, key, {}, [&](const Result<Object>& object) {
      RECKON_ASSERT(object && object->data == data);
      submit_get();
    });
  };
  while (state.KeepRunningBatch(kBatchSize)) {
    unsent_count = kBatchSize;
    for (int64_t count = 0; count < state.range(0); ++count) submit_get();
    for (int64_t count = 0; count < state.range(0); ++count) finished_chains.acquire();
  }
  state.SetItemsProcessed(state.iterations());
  RECKON_ASSERT(client->remove(kPool, key));
  client->close();
}

void configure_gets(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(4096)->Arg(1 << 20)->Threads(1)->Threads(2)->Threads(8)->Threads(32);
  benchmark->MeasureProcessCPUTime()->UseRealTime();
}

// Pages through whatever the pool holds.
void measure_list_page(benchmark::State& state) {
  const std::unique_ptr<Client> client = open_client({});
  ListOptions options;
  for ([[maybe_unused]] auto iteration : state) {
    const Result<ListPage> page = client->list(kPool, options);
    RECKON_ASSERT(page && (page->objects.size() == options.limit || !page->next_start_after));
    options.start_after = page->next_start_after.value_or("");
  }
}

BENCHMARK(measure_gets_on_calling_thread)->Apply(configure_gets);
BENCHMARK(measure_gets_with_limit<0>)->Apply(configure_gets);
BENCHMARK(measure_gets_with_limit<1>)->Apply(configure_gets);
BENCHMARK(measure_gets_with_limit<8>)->Apply(configure_gets);
BENCHMARK(measure_asynchronous_gets)->Arg(1)->Arg(256)->MeasureProcessCPUTime()->UseRealTime();
BENCHMARK(measure_list_page)->UseRealTime();

}  // namespace
}  // namespace reckon
