#include <absl/strings/ascii.h>

#include <fstream>
#include <thread>

#include "bench/bench_report.h"
#include "bench/bench_runner.h"
#include "cli/command_groups.h"
#include "cli/output.h"
#include "client/pool_name.h"

namespace reckon {
namespace {

using bench::BenchOptions;
using bench::BenchResult;

struct ReportArguments {
  bench::ReportWindow window;
  bool prints_json = false;
};

struct BenchArguments {
  ConnectionArguments connection;
  // make_bench_options() completes this from the fields below.
  BenchOptions options;
  std::string workload_name = "video";
  bench::WorkloadOverrides overrides;
  std::optional<std::string> key_prefix;
  std::optional<uint32_t> thread_count;
  std::vector<std::string> rate_changes;
  double start_time_unix_s = 0;
  bool has_final_read = false;
  std::optional<std::string> history_path;
  std::optional<std::string> result_path;
  ReportArguments report;
};

struct MergeArguments {
  std::vector<std::string> result_paths;
  std::optional<std::string> output_path;
  ReportArguments report;
};

std::string format_latencies(const Json& latencies) {
  return fmt::format("p50 {} ms, p99 {} ms, p99.9 {} ms, max {} ms ({} operations)",
                     latencies["p50_ms"].dump(), latencies["p99_ms"].dump(),
                     latencies["p999_ms"].dump(), latencies["max_ms"].dump(),
                     latencies["count"].dump());
}

std::vector<TableRow> make_interval_rows(const Json& interval) {
  const auto get_verdict = [&](const char* field) { return interval[field] ? "met" : "missed"; };
  const std::string verdicts = fmt::format(
      "steady {}, flapping {}", get_verdict("meets_steady_slo"), get_verdict("meets_flapping_slo"));
  return {{"throughput",
           fmt::format("{:.0f} ops/s, {:.1f} MiB/s, for {} s", interval["ops_per_s"].get<double>(),
                       interval["mib_per_s"].get<double>(), interval["duration_s"].dump())},
          {"read", format_latencies(interval["read"])},
          {"write", format_latencies(interval["write"])},
          {"SLO", interval["duration_s"] > 0 ? verdicts : "not evaluated"},
          {"errors", interval["error_count"].dump()}};
}

void print_summary(const Json& report) {
  std::vector<TableRow> rows = make_interval_rows(report);
  for (const auto& [name, count] : report["errors"].items()) {
    rows.push_back({"  " + name, count.dump()});
  }
  rows.push_back({"wrong replies", report["wrong_count"].dump()});
  rows.push_back(
      {"clients", fmt::format("{} on {} connections, {} us of CPU per operation",
                              report["client_count"].dump(), report["connection_count"].dump(),
                              report["bench_cpu_us_per_op"].dump())});
  rows.push_back(
      {"map", fmt::format("{} epochs, {} bytes/s per client, {} full maps",
                          report["epoch_count"].dump(), report["map_bytes_per_client_per_s"].dump(),
                          report["full_map_fetch_count"].dump())});
  if (report["final_read_count"] > 0) {
    rows.push_back({"final read", report["final_read_count"].dump() + " keys"});
  }
  print_table(rows);
  if (report.contains("window")) {
    fmt::print("\nIn the window:\n");
    print_table(make_interval_rows(report["window"]));
  }
}

// Fails if the result has a wrong reply.
Result<void> print_report(const BenchResult& result, const ReportArguments& arguments) {
  const Json report = bench::build_report(result, arguments.window);
  if (arguments.prints_json) {
    print_json(report);
  } else {
    print_summary(report);
  }
  if (result.counters.wrong_count == 0) return {};
  return make_error(ErrorCode::Corrupt, "{} replies were wrong", result.counters.wrong_count);
}

uint32_t choose_thread_count(const BenchOptions& options, std::optional<uint32_t> requested_count) {
  constexpr double kOpsPerThread = 25'000;
  constexpr double kClientsPerThread = 5000;
  constexpr double kPoolsPerThread = 250;
  constexpr double kConcurrencyPerThread = 64;
  double max_ops_per_s = options.ops_per_s.value_or(0);
  for (const bench::RateChange& change : options.rate_changes) {
    max_ops_per_s = std::max(max_ops_per_s, change.ops_per_s);
  }
  const double needed_count = std::max(
      {options.ops_per_s ? max_ops_per_s / kOpsPerThread
                         : options.concurrency / kConcurrencyPerThread,
       options.client_count / kClientsPerThread, options.connection_pool_count / kPoolsPerThread});
  const double available_count = std::max(std::thread::hardware_concurrency() / 2, 1U);
  const uint32_t default_count = std::ceil(std::min(needed_count, available_count));
  return std::min(requested_count.value_or(default_count), options.client_count);
}

Result<std::string> choose_key_prefix(const BenchArguments& arguments) {
  constexpr size_t kMaxPrefixSize = 900;
  if (!arguments.key_prefix) {
    if (!arguments.options.skips_preload) {
      return fmt::format("bench-{:08x}", std::random_device()());
    }
    return make_error(ErrorCode::InvalidArgument,
                      "--skip-preload needs the --prefix of the run that preloaded the objects");
  }
  const std::string& prefix = *arguments.key_prefix;
  const auto is_allowed = [](char character) {
    return absl::ascii_isgraph(character) && character != '"' && character != '\\';
  };
  if (prefix.size() <= kMaxPrefixSize && std::ranges::all_of(prefix, is_allowed)) return prefix;
  return make_error(ErrorCode::InvalidArgument,
                    "--prefix {:?} must be at most {} printable ASCII characters, without spaces, "
                    "double quotes or backslashes",
                    prefix, kMaxPrefixSize);
}

// Returns null without a `path`.
Result<std::shared_ptr<OutputFile>> create_optional_file(const std::optional<std::string>& path) {
  if (!path) return nullptr;
  auto file = std::make_shared<OutputFile>(*path);
  RECKON_RETURN_IF_ERROR(file->open_in_place());
  return file;
}

Result<BenchOptions> make_bench_options(const BenchArguments& arguments) {
  const auto workload = bench::load_workload(arguments.workload_name, arguments.overrides);
  RECKON_RETURN_IF_ERROR(workload);
  const auto key_prefix = choose_key_prefix(arguments);
  RECKON_RETURN_IF_ERROR(key_prefix);
  const auto rate_changes = bench::parse_rate_changes(arguments.rate_changes);
  RECKON_RETURN_IF_ERROR(rate_changes);
  if (!rate_changes->empty() && !arguments.options.ops_per_s) {
    return make_error(ErrorCode::InvalidArgument, "--rate-change needs an initial --rate");
  }
  const auto cluster = load_client_config(arguments.connection.config_path);
  RECKON_RETURN_IF_ERROR(cluster);

  BenchOptions options = arguments.options;
  options.cluster = *cluster;
  options.pool = quote_pool_name(options.pool);
  options.key_prefix = *key_prefix;
  options.workload = *workload;
  options.rate_changes = *rate_changes;
  options.thread_count = choose_thread_count(options, arguments.thread_count);
  if (options.starts_cold || options.client_lifetime > 0s)
    options.connection_pool_count = options.client_count;
  options.connection_pool_count =
      std::clamp(options.connection_pool_count, options.thread_count, options.client_count);
  options.timeout = arguments.connection.timeout;
  options.start_time = WallTime(std::chrono::round<Duration>(1.0s * arguments.start_time_unix_s));
  if (const size_t limit = get_process_connection_limit(); options.connection_pool_count > limit) {
    return make_error(ErrorCode::InvalidArgument,
                      "--connection-pools is {}, but the descriptor limit allows {} connections; "
                      "raise `ulimit -n`",
                      options.connection_pool_count, limit);
  }
  if (options.preload_shard >= options.preload_shard_count ||
      (options.preload_shard_count > 1 && options.duration > 0s)) {
    return make_error(ErrorCode::InvalidArgument,
                      "--preload-shard must be below --preload-shards, and a partial preload needs "
                      "--duration 0s");
  }
  const auto history_file = create_optional_file(arguments.history_path);
  RECKON_RETURN_IF_ERROR(history_file);
  options.history_file = *history_file;
  return options;
}

Result<void> run_bench(const BenchArguments& arguments) {
  const Result<BenchOptions> options = make_bench_options(arguments);
  RECKON_RETURN_IF_ERROR(options);
  const auto result_file = create_optional_file(arguments.result_path);
  RECKON_RETURN_IF_ERROR(result_file);

  ProgressLine progress;
  bench::BenchRunner runner(*options, [&](std::string_view phase_name, uint64_t operation_count) {
    progress.show_text(fmt::format("{}: {} operations", phase_name, operation_count));
  });
  RECKON_RETURN_IF_ERROR(runner.run_load());
  const Result<void> final_read =
      arguments.has_final_read ? runner.run_final_read() : Result<void>();
  progress.erase_line();

  // The measurements are saved and printed even if another of these steps fails.
  const BenchResult result = runner.get_result();
  Result<void> saved = *result_file ? (*result_file)->write(encode_result(result)) : Result<void>();
  RECKON_RETURN_IF_ERROR(print_report(result, arguments.report));
  RECKON_RETURN_IF_ERROR(final_read);
  return saved;
}

Result<BenchResult> read_result_file(const std::string& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) {
    return make_error(ErrorCode::IoError, "cannot open {:?}: {}", path, std::strerror(errno));
  }
  std::ostringstream content;
  content << file.rdbuf();
  Result<BenchResult> result = bench::decode_result(content.view());
  if (result) return result;
  return make_error(ErrorCode::InvalidArgument, "cannot merge {:?}: {}", path,
                    result.error().message);
}

Result<void> run_bench_merge(const MergeArguments& arguments) {
  std::vector<BenchResult> results;
  for (const std::string& path : arguments.result_paths) {
    Result<BenchResult> result = read_result_file(path);
    RECKON_RETURN_IF_ERROR(result);
    results.push_back(std::move(*result));
  }
  const Result<BenchResult> total = merge_results(std::move(results));
  RECKON_RETURN_IF_ERROR(total);
  const auto output_file = create_optional_file(arguments.output_path);
  RECKON_RETURN_IF_ERROR(output_file);
  if (*output_file) RECKON_RETURN_IF_ERROR((*output_file)->write(encode_result(*total)));
  return print_report(*total, arguments.report);
}

void add_report_options(Command command, ReportArguments& arguments) {
  command.add_duration_option("--window-start", arguments.window.start,
                              "Also report the part of the run from this time on, such as a fault");
  command.add_duration_option("--window-end", arguments.window.end,
                              "End of that part; 0 is the end of the run");
  command.add_json_flag(arguments.prints_json);
}

void add_workload_options(Command command, BenchArguments& arguments) {
  command.add_option("--workload", arguments.workload_name,
                     "video, video-real, get, put, contended or FILE.toml");
  command.add_option("--objects", arguments.overrides.object_count,
                     "Number of preloaded objects (default: from the workload)");
  command.add_size_option("--size", arguments.overrides.size_bytes,
                          "Size of every object (default: from the workload)");
  command.add_option("--pool", arguments.options.pool, "Pool to use");
  command.add_option("--prefix", arguments.key_prefix,
                     "Key prefix; processes with the same one share keys (default: random)");
  command.add_flag("--skip-preload", arguments.options.skips_preload,
                   "Use the objects of an earlier run with the same --prefix");
  command.add_option("--preload-shards", arguments.options.preload_shard_count,
                     "Number of processes that share the preload");
  command.add_option("--preload-shard", arguments.options.preload_shard,
                     "Index of this process among them; requires --duration 0s");
  command.add_flag("--primary-reads", arguments.options.reads_only_from_primary,
                   "Read only from primaries, for comparison with the default");
  command.add_option("--datagrams", arguments.options.uses_datagrams,
                     "Whether small requests may be datagrams: on or off");
  command.add_flag("--final-read", arguments.has_final_read,
                   "Afterwards, read back every written key");
}

void add_load_options(Command command, BenchArguments& arguments) {
  BenchOptions& options = arguments.options;
  command
      .add_option("--clients", options.client_count,
                  "Number of clients, each with its own id and epoch")
      .set_range(1, 1e6);
  const Option rate = command
                          .add_option("--rate", options.ops_per_s,
                                      "Open loop: operations per second, over all clients")
                          .set_range(bench::kMinOpsPerS, bench::kMaxOpsPerS);
  command
      .add_option("--rate-change", arguments.rate_changes,
                  "Open loop: the rate from that time on, such as 30s:40000")
      .set_value_name("TIME:RATE");
  command
      .add_option("--concurrency", options.concurrency,
                  "Closed loop: operations in flight, over all clients")
      .set_range(1, 1e6)
      .exclude_option(rate);
  command.add_duration_option("--duration", options.duration,
                              "Length of the timed phase; 0s only preloads");
  command
      .add_option("--threads", arguments.thread_count, "Number of threads (default: from the load)")
      .set_range(1, 256);
  command.add_option("--connection-pools", options.connection_pool_count,
                     "Number of connection pools; at least one per thread and at most one per "
                     "client, which makes the clients independent");
  command.add_flag("--cold-start", options.starts_cold,
                   "Start the timed phase with new, independent clients that have no map");
  command.add_duration_option(
      "--client-lifetime", options.client_lifetime,
      "Make the clients independent, and replace each after this mean time");
  command
      .add_option("--start-time", arguments.start_time_unix_s,
                  "Unix time, in seconds, at which the timed phase starts")
      .set_range(0, 4e9);
}

}  // namespace

void add_bench_commands(Command root) {
  const Command command = root.add_subcommand(
      "bench", "Generate load, verify every reply and report latencies",
      "reckon bench --workload video --clients 2000 --rate 20000 --duration 30s\n"
      "reckon bench --workload get --size 4KiB --concurrency 256 --json");
  BenchArguments& arguments = command.set_action(run_bench);
  command.add_connection_options(arguments.connection);
  add_workload_options(command, arguments);
  add_load_options(command, arguments);
  command.add_option("--history", arguments.history_path, "Write every operation, as JSON Lines")
      .set_value_name("FILE");
  command.add_option("--save", arguments.result_path, "Write the histograms, for `bench merge`")
      .set_value_name("FILE");
  command
      .add_option("--ready-file", arguments.options.ready_path,
                  "Create this file when the preload is complete")
      .set_value_name("FILE");
  add_report_options(command, arguments.report);

  const Command merge = command.add_subcommand(
      "merge", "Combine the saved results of concurrent runs",
      "reckon bench merge host1.result host2.result --window-start 10s --window-end 40s");
  MergeArguments& merge_arguments = merge.set_action(run_bench_merge);
  merge.add_option("FILE", merge_arguments.result_paths, "Files written by --save").set_required();
  merge.add_option("--save", merge_arguments.output_path, "Write the combined histograms")
      .set_value_name("FILE");
  add_report_options(merge, merge_arguments.report);
}

}  // namespace reckon
