// Measures open-loop gets of `video-real` objects from replicas, shards per record and packed
// stripes. Each node is a process with the production transport, direct disk reads, codec and read
// planner, but without a store or a pg. journal/coded-reads.md has the results.

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <list>
#include <random>
#include <thread>

#include "bench/latency_histogram.h"
#include "bench/object_value.h"
#include "common/assertion.h"
#include "config/secret.h"
#include "erasure/profile.h"
#include "net/tls_transport.h"
#include "read_node.h"

namespace reckon::coded_reads {
namespace {

constexpr size_t kClientThreadCount = 6;
constexpr size_t kChunkWindowSize = 8;
// A slow node runs for this long, and is then stopped for a multiple of it.
constexpr Duration kTimeSlice = 4ms;
// Pairs of a node and its slowdown.
constexpr std::array<std::pair<size_t, int>, kNodeCount / 10> kSlowNodes{
    {{3, 3}, {13, 6}, {24, 10}}};

const std::vector<std::pair<std::string, ReadPolicy>> kPolicies{
    {"replicas", {Layout::Replicas}},
    {"shards", {Layout::Shards, true, 30ms}},
    {"shards-no-hedge", {Layout::Shards, true, 1s}},
    {"shards-hedge-30", {Layout::Shards, false, 30ms}},
    {"shards-hedge-5", {Layout::Shards, false, 5ms}},
    {"packed", {Layout::PackedStripes, true, 150ms}},
    {"packed-hedge-150", {Layout::PackedStripes, false, 150ms}},
};

struct Settings {
  DataSetOptions data_set;
  std::string profile = "8+3";
  size_t base_port = 13000;
  bool has_faults = false;
  std::vector<std::string> policy_names;
  std::vector<double> rates{800};
  // If not 0, each get reads at most this much of one record.
  size_t range_bytes = 0;
  double duration_s = 4;
};

struct Phase {
  ReadPolicy policy;
  // Of all clients.
  double rate = 0;
  Duration duration{};
  size_t range_bytes = 0;
};

struct PhaseResult {
  // A failed get counts with its timeout.
  bench::LatencyHistogram latencies;
  uint64_t error_count = 0;
  uint64_t received_bytes = 0;
};

class LoadClient {
 public:
  explicit LoadClient(const Cluster& cluster) : cluster_(cluster) {}

  // Returns once every get has ended.
  PhaseResult run_phase(const Phase& phase) {
    phase_ = phase;
    result_ = {};
    next_time_ = loop_.get_time();
    end_time_ = next_time_ + phase.duration;
    start_due_gets();
    loop_.run_until([&] { return next_time_ >= end_time_ && active_get_count_ == 0; });
    return result_;
  }

 private:
  struct Get {
    MonotonicTime scheduled_time;
    Object unread_records;
    size_t call_count = 0;
    bool has_failed = false;
  };

  void start_due_gets() {
    std::exponential_distribution<> gaps(phase_.rate / kClientThreadCount);
    while (next_time_ < end_time_ && next_time_ <= loop_.get_time()) {
      const std::vector<Object>& objects = cluster_.data_set.objects;
      Object object = objects[generator_() % objects.size()];
      const size_t chunk_count = object.end_record - object.first_record - 1;
      if (phase_.range_bytes > 0 && chunk_count > 0) {
        object.first_record += 1 + generator_() % chunk_count;
        object.end_record = object.first_record + 1;
      }
      ++active_get_count_;
      read_next_record(std::make_shared<Get>(Get{next_time_, object}));
      next_time_ += std::chrono::duration_cast<Duration>(gaps(generator_) * 1s);
    }
    if (next_time_ < end_time_) {
      loop_.start_timer(next_time_ - loop_.get_time(), [this] { start_due_gets(); });
    }
  }

  void read_next_record(const std::shared_ptr<Get>& get) {
    const size_t index = get->unread_records.first_record++;
    const Record& record = cluster_.data_set.records[index];
    const auto member = std::ranges::min_element(record.replicas, {}, [&](const DiskRange& range) {
      return cluster_.health.at(range.node);
    });
    const size_t length =
        std::min(record.size_bytes, phase_.range_bytes > 0 ? phase_.range_bytes : kMaxInlineSize);
    const ByteRange range{generator_() % (record.size_bytes - length + 1), length};
    const size_t member_index = member - record.replicas.begin();
    ++get->call_count;
    messenger_.call(cluster_.get_address(member->node),
                    ReadRecordRequest{index, member_index, range, phase_.policy},
                    make_call_options(length), [=, this](const Result<Bytes>& data) {
                      RECKON_ASSERT(!data || (data->size() == length &&
                                              bench::matches_content(kContentKey, index,
                                                                     range.offset, data->view())));
                      if (data) result_.received_bytes += length;
                      get->has_failed |= !data;
                      --get->call_count;
                      continue_get(get);
                    });
  }

  void continue_get(const std::shared_ptr<Get>& get) {
    while (!get->has_failed && get->call_count < kChunkWindowSize &&
           get->unread_records.first_record < get->unread_records.end_record) {
      read_next_record(get);
    }
    if (get->call_count > 0) return;
    const Duration latency = loop_.get_time() - get->scheduled_time;
    result_.latencies.record_latency(
        get->has_failed ? std::max(latency, make_call_options(0).timeout) : latency);
    if (get->has_failed) ++result_.error_count;
    --active_get_count_;
  }

  const Cluster& cluster_;
  EventLoop loop_;
  TlsTransport transport_{loop_, cluster_.key};
  Messenger messenger_{loop_, transport_};
  std::mt19937_64 generator_{std::random_device()()};
  Phase phase_;
  PhaseResult result_;
  MonotonicTime next_time_;
  MonotonicTime end_time_;
  size_t active_get_count_ = 0;
};

PhaseResult run_clients(std::list<LoadClient>& clients, const Phase& phase) {
  PhaseResult total;
  std::mutex mutex;
  std::vector<std::jthread> threads;
  threads.reserve(clients.size());
  for (LoadClient& client : clients) {
    threads.emplace_back([&] {
      const PhaseResult result = client.run_phase(phase);
      const std::scoped_lock lock(mutex);
      total.latencies.merge_from(result.latencies);
      total.error_count += result.error_count;
      total.received_bytes += result.received_bytes;
    });
  }
  threads.clear();
  return total;
}

using NodeProcesses = std::map<size_t, pid_t>;

Duration sum_cpu_time(const NodeProcesses& processes) {
  Duration total{};
  for (const auto& [node, pid] : processes) {
    clockid_t clock{};
    timespec time{};
    RECKON_ASSERT(::clock_getcpuclockid(pid, &clock) == 0 && ::clock_gettime(clock, &time) == 0,
                  "node {} has exited", node);
    total += time.tv_sec * 1s + time.tv_nsec * 1ns;
  }
  return total;
}

void throttle_process(const std::stop_token& stop_token, pid_t pid, int slowdown) {
  while (!stop_token.stop_requested()) {
    ::kill(pid, SIGSTOP);
    std::this_thread::sleep_for((slowdown - 1) * kTimeSlice);
    ::kill(pid, SIGCONT);
    std::this_thread::sleep_for(kTimeSlice);
  }
}

void measure_policies(const Settings& settings, const Cluster& cluster,
                      const NodeProcesses& processes) {
  std::vector<std::jthread> throttles;
  for (const auto& [node, slowdown] : kSlowNodes) {
    if (settings.has_faults) throttles.emplace_back(throttle_process, processes.at(node), slowdown);
  }
  std::list<LoadClient> clients;
  while (clients.size() < kClientThreadCount) clients.emplace_back(cluster);
  // Opens the connections of both channels.
  for (const Layout layout : {Layout::PackedStripes, Layout::Shards}) {
    run_clients(clients, {{layout, false, 150ms}, 800, 2s});
  }
  fmt::print("policy gets/s p50_ms p99_ms errors node_cpu_us/get disk_reads/get sent/byte\n");
  for (const double rate : settings.rates) {
    for (const auto& [name, policy] : kPolicies) {
      const auto& names = settings.policy_names;
      if (!names.empty() && std::ranges::count(names, name) == 0) continue;
      // Lets the abandoned requests of the previous phase end.
      std::this_thread::sleep_for(300ms);
      const Duration start_cpu_time = sum_cpu_time(processes);
      Counters& counters = *std::construct_at(cluster.counters);
      const auto duration = std::chrono::duration_cast<Duration>(settings.duration_s * 1s);
      const PhaseResult result =
          run_clients(clients, {policy, rate, duration, settings.range_bytes});
      const double get_count = result.latencies.get_count();
      fmt::print(
          "{:16} {:.0f} {:.1f} {:.1f} {} {:.0f} {:.1f} {:.2f}\n", name, rate,
          result.latencies.get_quantile(0.5) / 1.0ms, result.latencies.get_quantile(0.99) / 1.0ms,
          result.error_count, (sum_cpu_time(processes) - start_cpu_time) / 1.0us / get_count,
          counters.disk_read_count / get_count, 1.0 * counters.sent_bytes / result.received_bytes);
    }
  }
}

void run_benchmark(const Settings& settings) {
  void* const shared_memory =
      ::mmap(nullptr, sizeof(Counters), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  RECKON_ASSERT(shared_memory != MAP_FAILED);
  Cluster cluster{.data_set = write_data_set(settings.data_set),
                  .key = {"benchmark", generate_secret()},
                  .base_port = settings.base_port,
                  .counters = std::construct_at(static_cast<Counters*>(shared_memory))};
  if (settings.has_faults) {
    for (size_t node = 0; node < kNodeCount; node += kRackCount) {
      cluster.health.at(node) = HolderHealth::Down;
    }
    for (const auto& [node, slowdown] : kSlowNodes) cluster.health.at(node) = HolderHealth::Slow;
  }
  NodeProcesses processes;
  for (size_t node = 0; node < kNodeCount; ++node) {
    if (cluster.health.at(node) == HolderHealth::Down) continue;
    const pid_t pid = ::fork();
    RECKON_ASSERT(pid >= 0);
    if (pid == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      run_node(cluster, node);
      std::_Exit(1);
    }
    processes[node] = pid;
  }
  measure_policies(settings, cluster, processes);
  for (const auto& [node, pid] : processes) {
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
  }
  std::filesystem::remove_all(settings.data_set.directory);
}

}  // namespace
}  // namespace reckon::coded_reads

int main(int argc, char** argv) {
  reckon::raise_descriptor_limit();
  reckon::coded_reads::Settings settings;
  CLI::App app("Compares reads of replicas, shards per record and packed stripes on 30 processes.");
  app.add_option("directory", settings.data_set.directory, "Gets 4 MB per object; deleted at exit")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--objects", settings.data_set.object_count)->check(CLI::Range(100, 1'000'000));
  app.add_option("--erasure-code", settings.profile);
  app.add_option("--min-coded-bytes", settings.data_set.min_coded_bytes);
  app.add_option("--base-port", settings.base_port);
  app.add_flag("--faults", settings.has_faults, "One rack is down, and three nodes are slow");
  app.add_option("--policies", settings.policy_names, "Default: all")
      ->transform(CLI::IsMember(&reckon::coded_reads::kPolicies));
  app.add_option("--rates", settings.rates, "Gets per second")->check(CLI::PositiveNumber);
  app.add_option("--range-bytes", settings.range_bytes, "Reads ranges instead of whole objects");
  app.add_option("--seconds", settings.duration_s)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const auto profile = reckon::parse_erasure_profile(settings.profile);
  if (!profile) return app.exit(CLI::ValidationError(profile.error().message));
  settings.data_set.profile = *profile;
  reckon::coded_reads::run_benchmark(settings);
}
