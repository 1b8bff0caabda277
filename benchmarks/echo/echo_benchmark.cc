// Measures Messenger over TlsTransport between two processes on loopback: first opening all
// connections at once, then a closed loop of 64-byte requests.

#include <sys/prctl.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <list>

#include "common/assertion.h"
#include "config/secret.h"
#include "net/tls_transport.h"
#include "rpc/messenger.h"

namespace reckon {
namespace {

constexpr CallOptions kCallOptions{.timeout = 60s};

struct Settings {
  Address address = "127.0.0.1:12000";
  AccessKey key{"benchmark", generate_secret()};
  size_t connection_count = 16;
  size_t depth = 16;
  size_t reply_size = 4 * kKiB;
  unsigned duration_s = 3;
};

struct Usage {
  Duration user_time;
  Duration system_time;
  int64_t peak_resident_kib;
};

struct UsageRequest {
  static constexpr MessageType kType{1};
  using Reply = Usage;
};

struct EchoRequest {
  static constexpr MessageType kType{2};
  using Reply = Bytes;
  Bytes padding;
};

Usage get_usage() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  const auto convert = [](timeval time) { return time.tv_sec * 1s + time.tv_usec * 1us; };
  return {convert(usage.ru_utime), convert(usage.ru_stime), usage.ru_maxrss};
}

void print_cpu_time(std::string_view side, const Usage& start, const Usage& end, size_t count) {
  fmt::print("  {} CPU each: {:.2f} us user + {:.2f} us system\n", side,
             (end.user_time - start.user_time) / 1.0us / count,
             (end.system_time - start.system_time) / 1.0us / count);
}

struct Peer {
  Peer(EventLoop& loop, const AccessKey& key) : transport(loop, key), messenger(loop, transport) {}

  TlsTransport transport;
  Messenger messenger;
};

void run_server(const Settings& settings, const Bytes& payload) {
  EventLoop loop;
  Peer server(loop, settings.key);
  const auto key = std::make_shared<const AccessKey>(settings.key);
  const auto result = server.transport.listen(settings.address, [&](auto) -> auto& { return key; });
  RECKON_ASSERT(result, "{}", result.error().message);
  server.messenger.register_handler<EchoRequest>(
      {Role::Client}, [&](auto, auto responder) { responder.send_reply(payload); });
  server.messenger.register_handler<UsageRequest>(
      {Role::Client}, [](auto, auto responder) { responder.send_reply(get_usage()); });
  std::ignore = loop.run();
}

// A blocking client on its own loop and connection.
class Probe {
 public:
  explicit Probe(const Settings& settings) : settings_(settings), peer_(loop_, settings.key) {}

  // Retries until the server is listening.
  Usage fetch_server_usage() {
    const MonotonicTime deadline = loop_.get_time() + 10s;
    Result<Usage> usage;
    do {
      peer_.messenger.call(settings_.address, UsageRequest{}, kCallOptions, [&](auto reply) {
        usage = reply;
        loop_.stop();
      });
      RECKON_ASSERT(loop_.run() && loop_.get_time() < deadline, "the server does not answer");
    } while (!usage);
    return *usage;
  }

  void print_latency_until_stopped(const std::stop_token& stop_token) {
    std::vector<Duration> latencies;
    do {
      const MonotonicTime start_time = loop_.get_time();
      fetch_server_usage();
      latencies.push_back(loop_.get_time() - start_time);
      std::this_thread::sleep_for(5ms);
    } while (!stop_token.stop_requested());
    std::ranges::sort(latencies);
    fmt::print("  latency of an established connection: p50 {:.1f} ms, max {:.1f} ms\n",
               latencies[latencies.size() / 2] / 1.0ms, latencies.back() / 1.0ms);
  }

 private:
  const Settings& settings_;
  EventLoop loop_;
  Peer peer_;
};

class LoadGenerator {
 public:
  LoadGenerator(const Settings& settings, Bytes payload)
      : settings_(settings), payload_(std::move(payload)), probe_(settings) {
    while (peers_.size() < settings.connection_count) peers_.emplace_back(loop_, settings.key);
  }

  void measure_connecting() {
    fmt::print("first request on {} connections\n", peers_.size());
    const Usage server_start = probe_.fetch_server_usage();
    {
      const std::jthread thread(std::bind_front(&Probe::print_latency_until_stopped, &probe_));
      run_calls(1, 0s);
    }
    const Usage server_end = probe_.fetch_server_usage();
    print_cpu_time("server", server_start, server_end, reply_count_);
    fmt::print("  server memory each: {} KiB\n",
               (server_end.peak_resident_kib - server_start.peak_resident_kib) / peers_.size());
  }

  void measure_steady_state() {
    fmt::print("closed loop at depth {}\n", settings_.depth);
    const Usage server_start = probe_.fetch_server_usage();
    run_calls(settings_.depth, settings_.duration_s * 1s);
    print_cpu_time("server", server_start, probe_.fetch_server_usage(), reply_count_);
  }

 private:
  void run_calls(size_t depth, Duration duration) {
    const Usage start_usage = get_usage();
    const MonotonicTime start_time = loop_.get_time();
    end_time_ = start_time + duration;
    reply_count_ = 0;
    retry_count_ = 0;
    in_flight_count_ = peers_.size() * depth;
    for (Peer& peer : peers_) {
      for (size_t index = 0; index < depth; ++index) start_call(peer);
    }
    RECKON_ASSERT(loop_.run());
    fmt::print("  {:.0f} requests/s, {} retries\n",
               reply_count_ / ((loop_.get_time() - start_time) / 1.0s), retry_count_);
    print_cpu_time("client", start_usage, get_usage(), reply_count_);
  }

  void start_call(Peer& peer) {
    peer.messenger.call(settings_.address, request_, kCallOptions,
                        [this, &peer](const Result<Bytes>& reply) { handle_reply(peer, reply); });
  }

  void handle_reply(Peer& peer, const Result<Bytes>& reply) {
    RECKON_ASSERT(!reply || *reply == payload_);
    ++(reply ? reply_count_ : retry_count_);
    RECKON_ASSERT(retry_count_ <= 20 * peers_.size(), "{}", reply.error().message);
    if (!reply || loop_.get_time() < end_time_) return start_call(peer);
    if (--in_flight_count_ == 0) loop_.stop();
  }

  const Settings& settings_;
  const Bytes payload_;
  const EchoRequest request_{Bytes::from_string(std::string(64, 'q'))};
  Probe probe_;
  EventLoop loop_;
  std::list<Peer> peers_;
  MonotonicTime end_time_;
  size_t in_flight_count_ = 0;
  size_t reply_count_ = 0;
  size_t retry_count_ = 0;
};

}  // namespace
}  // namespace reckon

int main(int argc, char** argv) {
  reckon::raise_descriptor_limit();
  reckon::Settings settings;
  CLI::App app("Measures the cost of a request and of a connection.");
  app.add_option("--address", settings.address, "Address for the server to listen on");
  app.add_option("--connections", settings.connection_count)->check(CLI::PositiveNumber);
  app.add_option("--depth", settings.depth, "Requests per connection")->check(CLI::PositiveNumber);
  app.add_option("--reply-bytes", settings.reply_size);
  app.add_option("--seconds", settings.duration_s);
  CLI11_PARSE(app, argc, argv);

  const auto payload = reckon::Bytes::from_string(std::string(settings.reply_size, 'r'));
  if (::fork() == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    reckon::run_server(settings, payload);
    return 0;
  }
  reckon::LoadGenerator generator(settings, payload);
  generator.measure_connecting();
  generator.measure_steady_state();
}
