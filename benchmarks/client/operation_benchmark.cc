// Prints, as JSON, the median time of each call of reckon::Client on an object of one size.

#include <nlohmann/json.hpp>

#include "bench/object_value.h"
#include "common/assertion.h"
#include "common/units.h"
#include "reckon/client.h"

namespace reckon {
namespace {

constexpr std::string_view kPool = "default";
constexpr std::string_view kKey = "object";
constexpr size_t kRangeSize = 4 * kKiB;

class Stopwatch {
 public:
  // Returns the value of `call`, which must succeed.
  auto time_call(const std::string& name, auto call) {
    const auto start_time = std::chrono::steady_clock::now();
    auto result = call();
    durations_[name].push_back(std::chrono::steady_clock::now() - start_time);
    RECKON_ASSERT(result, "{}: {}", name, result.error().message);
    return std::move(*result);
  }

  nlohmann::json get_medians() {
    nlohmann::json medians;
    for (auto& [name, durations] : durations_) {
      std::ranges::sort(durations);
      medians[name + "_ms"] = durations[durations.size() / 2] / 1.0ms;
    }
    return medians;
  }

 private:
  std::map<std::string, std::vector<Duration>> durations_;
};

Result<Version> write_stream(Client& client, const Bytes& data) {
  const auto writer = client.open_writer(kPool, kKey);
  for (size_t offset = 0; offset < data.size(); offset += kMiB) {
    RECKON_ASSERT(writer->write(data.slice(offset, kMiB)));
  }
  return writer->finish();
}

Result<ObjectStat> read_stream(Client& client, std::string_view expected) {
  return client.open_reader(kPool, kKey).map([&](const auto& reader) {
    while (!expected.empty()) {
      const Result<Bytes> part = reader->read();
      RECKON_ASSERT(part && !part->empty() && expected.starts_with(part->view()));
      expected.remove_prefix(part->size());
    }
    return reader->get_stat();
  });
}

void time_operations(Client& client, const Bytes& data, Stopwatch& stopwatch) {
  stopwatch.time_call("conditional_put",
                      [&] { return client.put(kPool, kKey, data, {.if_absent = true}); });
  stopwatch.time_call("stream_put", [&] { return write_stream(client, data); });
  stopwatch.time_call("put", [&] { return client.put(kPool, kKey, data); });
  for (const char* name : {"first_get", "get"}) {
    RECKON_ASSERT(stopwatch.time_call(name, [&] { return client.get(kPool, kKey); }).data == data);
  }
  stopwatch.time_call("stream_get", [&] { return read_stream(client, data.view()); });
  const GetOptions range{.offset = data.size() / 2, .length = kRangeSize};
  const Object part =
      stopwatch.time_call("range_get", [&] { return client.get(kPool, kKey, range); });
  RECKON_ASSERT(part.data == data.slice(range.offset, kRangeSize));
  stopwatch.time_call("stat", [&] { return client.stat(kPool, kKey); });
  stopwatch.time_call("list", [&] { return client.list(kPool, {.prefix = "listed/"}); });
  stopwatch.time_call("delete", [&] { return client.remove(kPool, kKey); });
}

}  // namespace
}  // namespace reckon

int main(int argc, char** argv) {
  using namespace reckon;
  if (argc != 4) {
    fmt::print(stderr, "usage: operation_benchmark CONFIG SIZE_BYTES REPETITIONS\n");
    return 2;
  }
  const auto client = Client::open(argv[1]);
  RECKON_ASSERT(client, "{}", client.error().message);
  const Bytes data = bench::make_content(kKey, std::time(nullptr), std::stoul(argv[2]));
  Stopwatch stopwatch;
  for (int count = std::stoi(argv[3]); count > 0; --count) {
    time_operations(**client, data, stopwatch);
  }
  fmt::print("{}\n", stopwatch.get_medians().dump());
}
