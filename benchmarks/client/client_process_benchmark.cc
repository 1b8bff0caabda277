// The load of `reckon bench`, from many processes that each have one reckon::Client and a
// descriptor limit of 1,024. The objects must be preloaded. `reckon bench merge` reports the
// result.

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <condition_variable>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "bench/object_value.h"
#include "bench/reply_verifier.h"
#include "bench/timed_phase.h"
#include "common/assertion.h"
#include "reckon/client.h"

namespace reckon::bench {
namespace {

constexpr rlim_t kDescriptorLimit = 1024;
constexpr size_t kMaxInFlightCount = 4096;

struct Options {
  std::string config_path;
  std::string pool = "default";
  std::string workload_name = "video";
  WorkloadOverrides overrides;
  std::string key_prefix;
  uint32_t process_count = 2000;
  double ops_per_s = 20'000;
  // Of each process. Set for a closed loop.
  std::optional<size_t> concurrency;
  uint32_t duration_s = 30;
  double start_time_unix_s = 0;
  std::filesystem::path output_directory;
};

MonotonicTime get_time() {
  return MonotonicTime(std::chrono::steady_clock::now().time_since_epoch());
}

// The load of one process. Its client has no map or connection before the first operation.
class ProcessLoad {
 public:
  ProcessLoad(const Options& options, const Workload& workload, WallTime start_time)
      : options_(options),
        key_states_(workload),
        key_space_(options.key_prefix, absl::Uniform<uint64_t>(RandomGenerator()) >> 16, workload,
                   key_states_),
        generator_(workload, key_space_),
        result_{.start_time = start_time, .duration = 1s * options.duration_s},
        start_time_(get_time() + (start_time - std::chrono::system_clock::now())),
        end_time_(start_time_ + result_.duration),
        phase_(generator_,
               {start_time_, end_time_,
                options.concurrency ? std::nullopt
                                    : std::optional(options.ops_per_s / options.process_count),
                options.concurrency.value_or(kMaxInFlightCount), RequestOptions().timeout},
               result_) {}

  BenchResult run_load() {
    const auto client = Client::open(options_.config_path);
    RECKON_ASSERT(client, "{}", client.error().message);
    std::unique_lock lock(mutex_);
    while (true) {
      while (auto operation = phase_.take_operation(get_time(), in_flight_count_)) {
        ++in_flight_count_;
        start_operation(**client, *operation);
      }
      if (const std::optional<MonotonicTime> time = phase_.get_wakeup_time()) {
        in_flight_count_fell_.wait_for(lock, *time - get_time());
      } else if (in_flight_count_ > 0) {
        in_flight_count_fell_.wait(lock);
      } else {
        break;
      }
    }
    result_.get_second(options_.duration_s - 1);
    result_.counters.client_count = 1;
    result_.counters.cpu_ns = std::clock() * (1'000'000'000 / CLOCKS_PER_SEC);
    return result_;
  }

 private:
  static Object make_object(Object object) { return object; }
  static Object make_object(ObjectStat stat) { return {.stat = std::move(stat)}; }
  static Object make_object(Version version) { return {.stat = {.version = version}}; }

  void start_operation(Client& client, const Operation& operation) {
    const auto on_done = [this, operation](auto result) {
      handle_reply(operation,
                   result ? Reply(make_object(std::move(*result))) : forward_error(result));
    };
    const std::string& pool = options_.pool;
    switch (operation.kind) {
      case OperationKind::Get:
        return client.get_async(pool, operation.key, {operation.offset, operation.length}, on_done);
      case OperationKind::Stat:
        return client.stat_async(pool, operation.key, {}, on_done);
      case OperationKind::Put:
        return client.put_async(
            pool, operation.key,
            make_content(operation.key, operation.value_id, operation.size_bytes),
            {.tag = format_value_id(operation.value_id),
             .if_absent = operation.if_absent,
             .if_version = operation.if_version},
            on_done);
      case OperationKind::Delete:
        return client.remove_async(pool, operation.key, {}, on_done);
    }
  }

  void handle_reply(const Operation& operation, const Reply& reply) {
    const std::lock_guard lock(mutex_);
    const Result<void> verdict = verify_reply(operation, reply, key_space_);
    RECKON_ASSERT(verdict, "wrong reply for key {}: {}", operation.key, verdict.error().message);
    phase_.handle_completion({operation, reply, verdict, get_time()});
    --in_flight_count_;
    if (!phase_.get_wakeup_time()) in_flight_count_fell_.notify_one();
  }

  const Options& options_;
  // Guards the members below.
  std::mutex mutex_;
  SharedKeyStates key_states_;
  KeySpace key_space_;
  OperationGenerator generator_;
  BenchResult result_;
  const MonotonicTime start_time_;
  const std::atomic<MonotonicTime> end_time_;
  TimedPhase phase_;
  size_t in_flight_count_ = 0;
  std::condition_variable in_flight_count_fell_;
};

void run_child_process(const Options& options, const Workload& workload, WallTime start_time) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = kDescriptorLimit;
  RECKON_ASSERT(::setrlimit(RLIMIT_NOFILE, &limit) == 0, "errno is {}", errno);

  const BenchResult result = ProcessLoad(options, workload, start_time).run_load();
  ::getrlimit(RLIMIT_NOFILE, &limit);
  RECKON_ASSERT(limit.rlim_cur == kDescriptorLimit, "the descriptor limit is {}", limit.rlim_cur);
  std::ofstream file(options.output_directory / fmt::format("{}.result", ::getpid()));
  RECKON_ASSERT((file << encode_result(result) << std::flush).good(), "cannot write the result");
}

// Returns whether every process has succeeded.
bool run_processes(const Options& options) {
  const Result<Workload> workload = load_workload(options.workload_name, options.overrides);
  RECKON_ASSERT(workload, "{}", workload.error().message);
  const WallTime start_time =
      std::max(WallTime(std::chrono::round<Duration>(1.0s * options.start_time_unix_s)),
               WallTime(std::chrono::system_clock::now() + 1ms * options.process_count));
  std::filesystem::create_directories(options.output_directory);
  for (uint32_t index = 0; index < options.process_count; ++index) {
    const pid_t pid = ::fork();
    RECKON_ASSERT(pid >= 0, "fork: errno is {}", errno);
    if (pid > 0) continue;
    run_child_process(options, *workload, start_time);
    std::_Exit(0);
  }
  bool has_succeeded = true;
  for (int status = 0; ::wait(&status) > 0;) has_succeeded &= status == 0;
  return has_succeeded;
}

}  // namespace
}  // namespace reckon::bench

int main(int argc, char** argv) {
  reckon::bench::Options options;
  CLI::App app("Generate load from processes that each have one reckon::Client");
  app.add_option("--config", options.config_path)->required();
  app.add_option("--pool", options.pool);
  app.add_option("--workload", options.workload_name);
  app.add_option("--objects", options.overrides.object_count);
  app.add_option("--size-bytes", options.overrides.size_bytes);
  app.add_option("--prefix", options.key_prefix, "That of the preload")->required();
  app.add_option("--processes", options.process_count)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.ops_per_s, "Over all processes")->check(CLI::PositiveNumber);
  app.add_option("--concurrency", options.concurrency, "Of a closed loop in each process")
      ->check(CLI::Range(size_t{1}, reckon::bench::kMaxInFlightCount))
      ->excludes("--rate");
  app.add_option("--duration-s", options.duration_s)->check(CLI::PositiveNumber);
  app.add_option("--start-time", options.start_time_unix_s, "Unix time, in seconds");
  app.add_option("--output-directory", options.output_directory, "For one result of each process")
      ->required();
  CLI11_PARSE(app, argc, argv);
  return reckon::bench::run_processes(options) ? 0 : 1;
}
