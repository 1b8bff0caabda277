// Prints, as JSON, the latency of 4 KiB requests while six clients saturate the cluster with large
// ones. The small requests come from one of those clients, and from a client of their own.

#include <deque>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "bench/latency_histogram.h"
#include "bench/object_value.h"
#include "common/assertion.h"
#include "reckon/client.h"

namespace reckon {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::string_view kPool = "default";
constexpr size_t kLoadedClientCount = 6;
constexpr size_t kSmallSize = 4 * kKiB;
constexpr size_t kSmallKeyCount = 64;
constexpr Duration kSmallRequestInterval = 1ms;
// The size of the large objects that each client has in flight, unless one object is larger.
constexpr size_t kBytesInFlight = 16 * kMiB;
constexpr Duration kWarmUpDuration = 500ms;

// Keeps one asynchronous request in flight, so that all the requests of a client share connections.
class Requester {
 public:
  Requester(Client& client, std::string name, bool is_put, size_t size_bytes, size_t key_count)
      : client_(client),
        name_(std::move(name)),
        is_put_(is_put),
        key_count_(key_count),
        data_(bench::make_content(name_, std::time(nullptr), size_bytes)) {}

  void preload_objects() {
    for (size_t index = 0; !is_put_ && index < key_count_; ++index) {
      put_object(index);
      get_object(index);
    }
  }

  void send_requests(Clock::time_point window_start, Duration duration, Duration interval) {
    for (size_t index = 0;; ++index) {
      const Clock::time_point start_time = Clock::now();
      is_put_ ? put_object(index) : get_object(index % key_count_);
      const Clock::time_point end_time = Clock::now();
      if (end_time >= window_start) latencies_.record_latency(end_time - start_time);
      // A request counts toward the rate by the fraction of it that is inside the window.
      const Duration overlap =
          std::min(end_time, window_start + duration) - std::max(start_time, window_start);
      if (overlap > 0s) {
        transferred_bytes_ += 1.0 * data_.size() * overlap / (end_time - start_time);
      }
      if (end_time >= window_start + duration) return;
      std::this_thread::sleep_for(interval);
    }
  }

  void report_latencies(nlohmann::ordered_json& report) const {
    report[name_ + "_p50_ms"] = latencies_.get_quantile(0.5) / 1.0ms;
    report[name_ + "_p99_ms"] = latencies_.get_quantile(0.99) / 1.0ms;
  }

  double get_transferred_bytes() const { return transferred_bytes_; }

 private:
  template <typename T>
  static T wait_for_call(auto start_call) {
    const auto promise = std::make_shared<std::promise<T>>();
    std::future<T> future = promise->get_future();
    start_call([promise](Result<T> result) {
      RECKON_ASSERT(result, "{}", result.error().message);
      promise->set_value(std::move(*result));
    });
    return future.get();
  }

  std::string make_key(size_t index) const { return fmt::format("{}/{}", name_, index); }

  void put_object(size_t index) {
    wait_for_call<Version>([&](auto on_done) {
      client_.put_async(kPool, make_key(index), data_, {}, std::move(on_done));
    });
  }

  void get_object(size_t index) {
    const auto object = wait_for_call<Object>(
        [&](auto on_done) { client_.get_async(kPool, make_key(index), {}, std::move(on_done)); });
    RECKON_ASSERT(object.data == data_);
  }

  Client& client_;
  std::string name_;
  bool is_put_;
  size_t key_count_;
  Bytes data_;
  bench::LatencyHistogram latencies_;
  double transferred_bytes_ = 0;
};

std::unique_ptr<Client> open_client(const std::string& config_path) {
  auto client = Client::open(config_path);
  RECKON_ASSERT(client, "{}", client.error().message);
  return std::move(*client);
}

// Calls `method` of each requester on a thread of its own.
std::vector<std::jthread> start_threads(std::deque<Requester>& requesters, auto method,
                                        auto... arguments) {
  std::vector<std::jthread> threads;
  threads.reserve(requesters.size());
  for (Requester& requester : requesters) threads.emplace_back(method, &requester, arguments...);
  return threads;
}

nlohmann::ordered_json measure_interference(const std::string& config_path, bool is_put,
                                            size_t size_bytes, Duration duration) {
  std::vector<std::unique_ptr<Client>> clients;
  std::deque<Requester> large;
  while (clients.size() < kLoadedClientCount) {
    Client& client = *clients.emplace_back(open_client(config_path));
    for (size_t total = 0; size_bytes > 0 && total < kBytesInFlight; total += size_bytes) {
      large.emplace_back(client, fmt::format("large-{}", large.size()), is_put, size_bytes,
                         std::max<size_t>(1, 4 * kMiB / size_bytes));
    }
  }
  Client& other_client = *clients.emplace_back(open_client(config_path));
  std::deque<Requester> small;
  small.emplace_back(other_client, "other_get", /*is_put=*/false, kSmallSize, kSmallKeyCount);
  small.emplace_back(other_client, "other_put", /*is_put=*/true, kSmallSize, kSmallKeyCount);
  small.emplace_back(*clients.front(), "same_get", /*is_put=*/false, kSmallSize, kSmallKeyCount);
  small.emplace_back(*clients.front(), "same_put", /*is_put=*/true, kSmallSize, kSmallKeyCount);

  start_threads(small, &Requester::preload_objects);
  start_threads(large, &Requester::preload_objects);
  {
    const Clock::time_point window_start = Clock::now() + kWarmUpDuration;
    const auto threads =
        start_threads(large, &Requester::send_requests, window_start, duration, 0s);
    start_threads(small, &Requester::send_requests, window_start, duration, kSmallRequestInterval);
  }

  double transferred_bytes = 0;
  for (const Requester& requester : large) transferred_bytes += requester.get_transferred_bytes();
  nlohmann::ordered_json report{{"large_mib_per_s", transferred_bytes / kMiB / (duration / 1.0s)}};
  for (const Requester& requester : small) requester.report_latencies(report);
  return report;
}

}  // namespace
}  // namespace reckon

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (arguments.size() != 4 || (arguments[1] != "get" && arguments[1] != "put")) {
    fmt::print(stderr, "usage: interference_benchmark CONFIG get|put SIZE_BYTES SECONDS\n");
    return 2;
  }
  const std::chrono::seconds duration(std::stoi(arguments[3]));
  fmt::print("{}\n", reckon::measure_interference(arguments[0], arguments[1] == "put",
                                                  std::stoul(arguments[2]), duration)
                         .dump());
}
