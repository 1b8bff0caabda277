// Measures the passes over an object's bytes that no S3 gateway can omit, each by itself on as many
// threads as a gateway has. Prints CSV: the CPU time for one object of 667 kB, in microseconds.
//
// A get from the cache needs `send_cached`. A put needs the other passes.

#include <fmt/format.h>

#include <boost/asio.hpp>
#include <ctime>
#include <future>
#include <numeric>

#include "bench/zipf_distribution.h"
#include "gateway/s3/md5.h"
#include "net/aes_gcm.h"
#include "net/socket.h"

namespace reckon::gateway {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// As in the load "get-667k" of compare.py.
constexpr size_t kObjectSize = 667'000;
constexpr size_t kCachedObjectCount = 2000;
constexpr double kZipfExponent = 0.8;
constexpr size_t kThreadCount = 16;
// A multiple of kMd5LaneCount.
constexpr size_t kObjectsPerThread = 1600;
constexpr size_t kRecordSize = 16384;

double get_thread_time_us() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

// Returns the CPU time for each object, of which `process_objects` handles kObjectsPerThread.
double measure_thread(const auto& process_objects) {
  const double start_us = get_thread_time_us();
  process_objects();
  return (get_thread_time_us() - start_us) / kObjectsPerThread;
}

void print_mean_cost(std::string_view pass_name, const auto& measure_cost) {
  std::vector<std::future<double>> costs(kThreadCount);
  for (auto& cost : costs) cost = std::async(std::launch::async, measure_cost);
  double total_us = 0;
  for (auto& cost : costs) total_us += cost.get();
  fmt::print("{},{:.0f}\n", pass_name, total_us / kThreadCount);
}

struct TransferCosts {
  double send_us;
  double receive_us;
};

// On loopback, either thread can run the TCP code of both ends.
TransferCosts measure_transfers(const auto& send_object) {
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  tcp::socket sender(context);
  sender.connect(acceptor.local_endpoint());
  sender.set_option(tcp::no_delay(true));
  tcp::socket receiver = acceptor.accept();
  std::string buffer(kObjectSize, '\0');
  auto receive_us = std::async(std::launch::async, [&] {
    return measure_thread([&] {
      for (size_t index = 0; index < kObjectsPerThread; ++index) {
        receiver.receive(asio::buffer(buffer), MSG_WAITALL);
      }
    });
  });
  const double send_us = measure_thread([&] {
    for (size_t index = 0; index < kObjectsPerThread; ++index) send_object(sender);
  });
  return {send_us, receive_us.get()};
}

// With `is_reused`, `data` is one buffer of kMaxSendSize bytes, as the cipher's output is.
void send_packets(tcp::socket& socket, const char* data, bool is_reused) {
  for (size_t offset = 0; offset < kObjectSize; offset += net::kMaxSendSize) {
    const size_t size = std::min(net::kMaxSendSize, kObjectSize - offset);
    asio::write(socket, asio::buffer(is_reused ? data : data + offset, size));
  }
}

double measure_receive_and_send() {
  const std::string buffer(net::kMaxSendSize, 'x');
  const TransferCosts costs = measure_transfers(
      [&](tcp::socket& socket) { send_packets(socket, buffer.data(), /*is_reused=*/true); });
  return costs.send_us + costs.receive_us;
}

double measure_cached_sends(const std::string& cache) {
  const bench::ZipfDistribution popularity(kCachedObjectCount, kZipfExponent);
  bench::RandomGenerator random;
  const auto send_object = [&](tcp::socket& socket) {
    send_packets(socket, &cache[popularity.draw_index(random) * kObjectSize], /*is_reused=*/false);
  };
  return measure_transfers(send_object).send_us;
}

double measure_md5() {
  const std::string objects(kMd5LaneCount * kObjectSize, 'x');
  std::array<Md5Input, kMd5LaneCount> inputs;
  std::array<Md5Input*, kMd5LaneCount> lanes{};
  std::iota(lanes.begin(), lanes.end(), inputs.data());
  return measure_thread([&] {
    for (size_t index = 0; index < kObjectsPerThread; index += kMd5LaneCount) {
      for (size_t lane = 0; lane < kMd5LaneCount; ++lane) {
        inputs[lane].data = &objects[lane * kObjectSize];
        inputs[lane].block_count = kObjectSize / kMd5BlockSize;
      }
      hash_md5_blocks(lanes, kObjectSize / kMd5BlockSize);
    }
  });
}

double measure_encryption() {
  net::AesGcm cipher({});
  std::string record(kRecordSize + net::AesGcm::kTagSize, 'x');
  return measure_thread([&] {
    for (size_t size = 0; size < kObjectsPerThread * kObjectSize; size += kRecordSize) {
      cipher.encrypt({}, "", record);
    }
  });
}

}  // namespace
}  // namespace reckon::gateway

int main() {
  using namespace reckon::gateway;
  const std::string cache(kCachedObjectCount * kObjectSize, 'x');
  fmt::print("pass,cpu_us\n");
  print_mean_cost("send_cached", [&] { return measure_cached_sends(cache); });
  print_mean_cost("receive_and_send", measure_receive_and_send);
  print_mean_cost("md5", measure_md5);
  print_mean_cost("encrypt", measure_encryption);
}
