// The C++ side of compare.py. Prints the median duration of an operation, in seconds.
// Usage: time_cpp_calls CONFIG OPERATION SIZE_BYTES COUNT

#include <latch>
#include <random>

#include "common/assertion.h"
#include "common/units.h"
#include "reckon/client.h"

namespace reckon {
namespace {

constexpr std::string_view kPool = "default";
constexpr std::string_view kKey = "python-benchmark";
constexpr size_t kBatchSize = 256;

void put_object(Client& client, const Bytes& data) { RECKON_ASSERT(client.put(kPool, kKey, data)); }

void get_object(Client& client, const Bytes& data) {
  RECKON_ASSERT(client.get(kPool, kKey).value().data == data);
}

void write_stream(Client& client, const Bytes& data) {
  const auto writer = client.open_writer(kPool, kKey);
  for (size_t offset = 0; offset < data.size(); offset += kMiB) {
    RECKON_ASSERT(writer->write(data.slice(offset, kMiB)));
  }
  RECKON_ASSERT(writer->finish());
}

void read_stream(Client& client, const Bytes& data) {
  const auto reader = client.open_reader(kPool, kKey).value();
  for (size_t offset = 0; offset < data.size(); offset += kMiB) {
    RECKON_ASSERT(reader->read().value() == data.slice(offset, kMiB));
  }
}

template <size_t kCallCount>
void get_concurrently(Client& client, const Bytes& data) {
  const auto completed = std::make_shared<std::latch>(kCallCount);
  for (size_t index = 0; index < kCallCount; ++index) {
    client.get_async(kPool, kKey, {}, [completed, &data](const Result<Object>& object) {
      RECKON_ASSERT(object && object->data == data);
      completed->count_down();
    });
  }
  completed->wait();
}

double measure_median_duration(Client& client, const std::string& operation_name, size_t size_bytes,
                               size_t count) {
  const auto run_operation =
      std::map<std::string, void (*)(Client&, const Bytes&)>{
          {"put", put_object},
          {"get", get_object},
          {"write_stream", write_stream},
          {"read_stream", read_stream},
          {"async_get", get_concurrently<1>},
          {"async_get_batch", get_concurrently<kBatchSize>}}
          .at(operation_name);
  const Bytes data = Bytes::create(size_bytes, [&](char* begin) {
    std::generate_n(begin, size_bytes, std::minstd_rand(std::random_device()()));
  });
  put_object(client, data);
  std::vector<std::chrono::duration<double>> durations(count);
  for (auto& duration : durations) {
    const auto start_time = std::chrono::steady_clock::now();
    run_operation(client, data);
    duration = std::chrono::steady_clock::now() - start_time;
  }
  get_object(client, data);
  std::ranges::sort(durations);
  return durations[count / 2].count();
}

}  // namespace
}  // namespace reckon

int main(int argument_count, char** arguments) {
  RECKON_ASSERT(argument_count == 5, "usage: time_cpp_calls CONFIG OPERATION SIZE_BYTES COUNT");
  const auto client = reckon::Client::open(arguments[1]).value();
  fmt::print("{}\n",
             reckon::measure_median_duration(*client, arguments[2], std::stoul(arguments[3]),
                                             std::stoul(arguments[4])));
}
