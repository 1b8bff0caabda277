// Calls of reckon::Client against the running cluster that RECKON_CONFIG names.

#include <benchmark/benchmark.h>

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

void measure_gets(benchmark::State& state, Client& client) {
  const std::string key = fmt::format("client-benchmark/{}", state.thread_index());
  const Bytes data = Bytes::from_string(fmt::format("{:4096}", key));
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

void measure_gets_on_background_thread(benchmark::State& state) {
  static const std::unique_ptr<Client> client = open_client({.max_direct_call_count = 0});
  measure_gets(state, *client);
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

BENCHMARK(measure_gets_on_calling_thread)->Threads(1)->Threads(4)->Threads(8)->UseRealTime();
BENCHMARK(measure_gets_on_background_thread)->Threads(1)->Threads(4)->Threads(8)->UseRealTime();
BENCHMARK(measure_list_page)->UseRealTime();

}  // namespace
}  // namespace reckon
