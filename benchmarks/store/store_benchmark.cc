// Runs one closed-loop workload against a store on a real disk, and then exits without closing the
// store, so the next run's open time is that after SIGKILL.

#include <fcntl.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <random>

#include "common/assertion.h"
#include "common/file_descriptor.h"
#include "common/result.h"
#include "disk/posix_file_system.h"
#include "map/placement.h"
#include "net/event_loop.h"
#include "store/open_store.h"
#include "store/store_files.h"

namespace reckon {
namespace {

// Churn is a Load that deletes 9 of 10 objects after `lifetime_put_count` further puts.
enum class Workload : uint8_t { Load, Churn, Overwrite, Read };

struct BenchmarkOptions {
  Workload workload{};
  StoreOptions store;
  PosixFileSystemOptions file_system;
  uint64_t object_count = 100'000;
  uint64_t operation_count = 0;
  size_t object_size = 4 * kKiB;
  size_t depth = 256;
  uint64_t pause_us = 0;
  uint64_t lifetime_put_count = 500;
  uint32_t pg_count = 160;
  FeatureLevel feature_level = kMaxFeatureLevel;
  ByteRange range;
  bool evicts_page_cache = false;
};

struct ResourceUsage {
  Duration cpu_time;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t peak_resident_bytes = 0;
};

ResourceUsage measure_resources(int who) {
  rusage usage{};
  ::getrusage(who, &usage);
  const auto convert_time = [](timeval time) { return time.tv_sec * 1s + time.tv_usec * 1us; };
  constexpr uint64_t kBlockSize = 512;
  return {convert_time(usage.ru_utime) + convert_time(usage.ru_stime),
          usage.ru_inblock * kBlockSize, usage.ru_oublock * kBlockSize, usage.ru_maxrss * kKiB};
}

class Benchmark {
 public:
  Benchmark(EventLoop& loop, Store& store, const BenchmarkOptions& options)
      : loop_(loop), store_(store), options_(options), start_time_(loop.get_time()) {
    std::string contents(kDistinctValueCount + options.object_size, '\0');
    std::ranges::generate(contents, std::mt19937(options.object_size));
    contents_ = Bytes::from_string(std::move(contents));
    latencies_us_.reserve(options.operation_count);
    time_ = store.get_request_floor() + kRequestLifetime;
    advance_cluster_time();
    for (size_t index = 0; index < options.depth; ++index) start_operation();
  }

  void print_latencies() {
    const double seconds = (end_time_ - start_time_) / 1.0s;
    std::ranges::sort(latencies_us_);
    const size_t count = latencies_us_.size();
    fmt::print("ops_per_s={:.0f} p50_us={} p99_us={} max_us={} ", count / seconds,
               latencies_us_[count / 2], latencies_us_[count * 99 / 100], latencies_us_.back());
  }

 private:
  static constexpr size_t kDistinctValueCount = kMiB;

  void advance_cluster_time() {
    time_ += ClusterTime::duration(1);
    store_.raise_request_floor(time_ - kRequestLifetime);
    loop_.start_timer(1s, [this] { advance_cluster_time(); });
  }

  void start_operation() {
    if (started_count_ == options_.operation_count) return;
    const Workload workload = options_.workload;
    const uint64_t number = workload == Workload::Load || workload == Workload::Churn
                                ? started_count_
                                : loop_.generate_random() % options_.object_count;
    ++started_count_;
    auto [pg, object] = make_object(number);
    if (workload == Workload::Read) return start_read(pg, object.key, object.data);
    start_append(pg, std::move(object),
                 [this, start = loop_.get_time()] { finish_operation(start); });
    if (workload == Workload::Churn && number >= options_.lifetime_put_count && number % 10 != 0) {
      const auto [expired_pg, expired] = make_object(number - options_.lifetime_put_count);
      start_append(expired_pg, {expired.key}, [] {});
    }
  }

  std::pair<PgId, StoredObject> make_object(uint64_t number) const {
    const uint64_t hash = hash_object_name(fmt::format_int(number).c_str());
    std::string key = make_object_key(fmt::format("videos/{:016x}/part.ts", hash));
    const PgId pg{PoolId{1}, static_cast<uint32_t>(hash % options_.pg_count)};
    Bytes data = contents_.slice((hash >> 32) % kDistinctValueCount, options_.object_size);
    const ObjectInfo info{.kind = ObjectKind::Inline, .size_bytes = data.size()};
    return {pg, StoredObject{std::move(key), info, {}, std::move(data)}};
  }

  // Makes the calls of a primary.
  void start_append(PgId pg, StoredObject object, auto on_committed) {
    const RequestId id{loop_.generate_random(), started_count_, time_};
    RECKON_ASSERT(!store_.find_request(pg, id) && !store_.get_usage().is_full);
    const Sequence sequence = object.info.sequence = store_.get_replica(pg).get_end() + 1;
    object.info.modified_time = loop_.get_wall_time();
    store_.append_entry(pg, {.request_id = id, .object = std::move(object)});
    store_.sync_changes([this, pg, sequence, on_committed] {
      store_.commit_entries(pg, sequence);
      on_committed();
    });
  }

  void start_read(PgId pg, const std::string& key, const Bytes& data) {
    const MonotonicTime start = loop_.get_time();
    const auto expected = data.slice(options_.range.offset, options_.range.length).view();
    store_.prefetch_object(pg, key, [=, this] {
      store_.read_object(pg, key, options_.range, [=, this](Result<StoredObject> object) {
        RECKON_ASSERT(object && object->info.exists() && object->data.view() == expected);
        finish_operation(start);
      });
    });
  }

  void finish_operation(MonotonicTime start) {
    end_time_ = loop_.get_time();
    latencies_us_.push_back((end_time_ - start) / 1us);
    if (latencies_us_.size() == options_.operation_count) {
      store_.sync_changes([this] { loop_.stop(); });
    }
    if (options_.pause_us == 0) return loop_.defer([this] { start_operation(); });
    loop_.start_timer(options_.pause_us * 1us, [this] { start_operation(); });
  }

  EventLoop& loop_;
  Store& store_;
  const BenchmarkOptions& options_;
  Bytes contents_;
  ClusterTime time_;
  MonotonicTime start_time_;
  MonotonicTime end_time_;
  uint64_t started_count_ = 0;
  std::vector<uint32_t> latencies_us_;
};

void evict_page_cache(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    const FileDescriptor file(::open(entry.path().c_str(), O_RDONLY));
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

Result<void> run_benchmark(const BenchmarkOptions& options) {
  EventLoop loop;
  const MonotonicTime start = loop.get_time();
  const auto file_system =
      open_posix_file_system(loop, options.store.directory, options.file_system);
  RECKON_RETURN_IF_ERROR(file_system);
  RECKON_RETURN_IF_ERROR(record_feature_level(**file_system, options.feature_level));
  const auto store = open_store(loop, **file_system, options.store);
  RECKON_RETURN_IF_ERROR(store);
  fmt::print("open_ms={} ", (loop.get_time() - start) / 1ms);
  // After opening, because replay fills the page cache.
  if (options.evicts_page_cache) evict_page_cache(options.store.directory);

  const ResourceUsage initial = measure_resources(RUSAGE_SELF);
  const Duration initial_loop_time = measure_resources(RUSAGE_THREAD).cpu_time;
  Benchmark benchmark(loop, **store, options);
  RECKON_RETURN_IF_ERROR(loop.run());
  const Duration loop_time = measure_resources(RUSAGE_THREAD).cpu_time - initial_loop_time;
  const ResourceUsage total = measure_resources(RUSAGE_SELF);

  benchmark.print_latencies();
  const uint64_t count = options.operation_count;
  const StoreUsage usage = (*store)->get_usage();
  fmt::print("loop_cpu_us={:.2f} cpu_us={:.2f} read_bytes={} written_bytes={} ",
             loop_time / 1.0us / count, (total.cpu_time - initial.cpu_time) / 1.0us / count,
             (total.read_bytes - initial.read_bytes) / count,
             (total.written_bytes - initial.written_bytes) / count);
  fmt::print("peak_resident_mib={} disk_mib={} disk_per_data={:.2f}\n",
             total.peak_resident_bytes / kMiB, usage.used_bytes / kMiB,
             1.0 * usage.used_bytes / usage.object_count / options.object_size);
  std::fflush(stdout);
  std::_Exit(EXIT_SUCCESS);
}

template <typename Enum>
CLI::Validator make_enum_parser(std::map<std::string, Enum> values) {
  return CLI::CheckedTransformer(std::move(values));
}

void add_options(CLI::App& app, BenchmarkOptions& options) {
  app.add_option("workload", options.workload, "Run load before overwrite or read")
      ->required()
      ->transform(make_enum_parser<Workload>({{"load", Workload::Load},
                                              {"churn", Workload::Churn},
                                              {"overwrite", Workload::Overwrite},
                                              {"read", Workload::Read}}));
  app.add_option("directory", options.store.directory, "Data directory")->required();
  app.add_option("--index", options.store.index_kind)
      ->transform(make_enum_parser<IndexKind>(
          {{"rocksdb", IndexKind::RocksDb}, {"memory", IndexKind::Memory}}));
  app.add_option("--backend", options.file_system.backend)
      ->transform(make_enum_parser<DiskBackend>(
          {{"io_uring", DiskBackend::IoUring}, {"threads", DiskBackend::Threads}}));
  app.add_option("--direct-write-size", options.store.direct_write_bytes);
  app.add_option("--feature-level", options.feature_level, "Level 2 has no relocation segments");
  app.add_option("--objects", options.object_count)->check(CLI::PositiveNumber);
  app.add_option("--operations", options.operation_count, "Default: one for each object");
  app.add_option("--size", options.object_size)->check(CLI::Range(kMaxInlineSize));
  app.add_option("--depth", options.depth, "Operations in flight")->check(CLI::PositiveNumber);
  app.add_option("--pause-us", options.pause_us, "Pause after each operation");
  app.add_option("--lifetime", options.lifetime_put_count, "For churn, as a number of puts");
  app.add_option("--offset", options.range.offset, "Start of each read");
  app.add_option("--length", options.range.length, "Length of each read");
  app.add_flag("--uncached", options.evicts_page_cache,
               "First evict the files from the page cache");
}

}  // namespace
}  // namespace reckon

int main(int argc, char** argv) {
  reckon::BenchmarkOptions options;
  CLI::App app("Store benchmark. CPU times and byte counts are per operation.");
  reckon::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  if (options.operation_count == 0) options.operation_count = options.object_count;
  fmt::print(stderr, "{}\n", reckon::run_benchmark(options).error().message);
  return EXIT_FAILURE;
}
