// A closed-loop load generator for Ceph. Its options, and the fields of its JSON report, are a
// subset of those of `reckon bench`. It checks the size of each reply but not the content.

#include <fmt/format.h>
#include <rados/librados.h>

#include <deque>
#include <latch>
#include <random>
#include <thread>

#include "../data_path/load_program.h"
#include "common/assertion.h"

namespace reckon {
namespace {

using Clock = std::chrono::system_clock;

struct Options : LoadOptions {
  std::string config_path;
  std::string pool = "default";
  size_t handle_count = 1;
};

// What the workers do until `end_time`, or until they have written `put_count` objects.
struct Phase {
  bool is_put = true;
  uint64_t put_count = UINT64_MAX;
  Clock::time_point window_start = Clock::time_point::max();
  Clock::time_point end_time = Clock::time_point::max();
  std::latch finished_workers;
  std::atomic<uint64_t> next_put_index = 0;
};

void check_status(int status) { RECKON_ASSERT(status >= 0, "librados: {}", strerror(-status)); }

// Each handle has its own threads and connections.
rados_ioctx_t open_handle(const Options& options) {
  rados_t cluster = nullptr;
  rados_ioctx_t handle = nullptr;
  check_status(rados_create(&cluster, nullptr));
  check_status(rados_conf_read_file(cluster, options.config_path.c_str()));
  check_status(rados_connect(cluster));
  check_status(rados_ioctx_create(cluster, options.pool.c_str(), &handle));
  return handle;
}

// Keeps one operation in flight.
class Worker {
 public:
  Worker(const Options& options, rados_ioctx_t handle)
      : options_(options), handle_(handle), buffer_(options.size_bytes) {
    std::ranges::generate(buffer_, std::ref(random_generator_));
  }

  void start_phase(Phase& phase) {
    phase_ = &phase;
    if (options_.concurrency > 1) return submit_operation();
    // The blocking calls avoid a handoff to the callback thread.
    while (const auto key = start_operation()) {
      finish_operation(phase.is_put
                           ? rados_write_full(handle_, key->c_str(), buffer_.data(), buffer_.size())
                           : rados_read(handle_, key->c_str(), buffer_.data(), buffer_.size(), 0));
    }
  }

  const bench::LatencyHistogram& get_latencies() const { return latencies_; }

 private:
  // Returns the next key, or nothing at the end of the phase.
  std::optional<std::string> start_operation() {
    const uint64_t index =
        phase_->is_put ? phase_->next_put_index++ : random_generator_() % options_.object_count;
    start_time_ = Clock::now();
    if (index < phase_->put_count && start_time_ < phase_->end_time) {
      return fmt::format("{}/{}", options_.prefix, index);
    }
    phase_->finished_workers.count_down();
    return std::nullopt;
  }

  void finish_operation(int status) {
    check_status(status);
    RECKON_ASSERT(phase_->is_put || status == std::ssize(buffer_), "read {} bytes", status);
    if (start_time_ >= phase_->window_start) latencies_.record_latency(Clock::now() - start_time_);
  }

  void submit_operation() {
    const auto key = start_operation();
    if (!key) return;
    rados_completion_t completion = nullptr;
    check_status(rados_aio_create_completion2(this, handle_completion, &completion));
    char* const data = buffer_.data();
    check_status(phase_->is_put
                     ? rados_aio_write_full(handle_, key->c_str(), completion, data, buffer_.size())
                     : rados_aio_read(handle_, key->c_str(), completion, data, buffer_.size(), 0));
  }

  static void handle_completion(rados_completion_t completion, void* argument) {
    Worker& worker = *static_cast<Worker*>(argument);
    worker.finish_operation(rados_aio_get_return_value(completion));
    rados_aio_release(completion);
    worker.submit_operation();
  }

  const Options& options_;
  rados_ioctx_t handle_;
  std::vector<char> buffer_;
  std::mt19937_64 random_generator_{std::random_device()()};
  Phase* phase_ = nullptr;
  Clock::time_point start_time_;
  bench::LatencyHistogram latencies_;
};

void run_phase(std::deque<Worker>& workers, Phase& phase) {
  for (Worker& worker : workers) worker.start_phase(phase);
  phase.finished_workers.wait();
}

bench::LatencyHistogram run_load(const Options& options) {
  std::vector<rados_ioctx_t> handles(options.handle_count);
  std::ranges::generate(handles, [&] { return open_handle(options); });
  std::deque<Worker> workers;
  for (size_t index = 0; index < options.concurrency; ++index) {
    workers.emplace_back(options, handles[index % handles.size()]);
  }
  Phase preload{.put_count = options.object_count, .finished_workers = std::latch(workers.size())};
  if (!options.skips_preload) run_phase(workers, preload);

  const auto get_time_after = [&](double offset_s) {
    return Clock::time_point(round<Duration>((options.start_time_unix_s + offset_s) * 1s));
  };
  Phase timed{.is_put = options.workload == "put",
              .window_start = get_time_after(options.window_start_s),
              .end_time = get_time_after(options.duration_s),
              .finished_workers = std::latch(workers.size())};
  std::this_thread::sleep_until(get_time_after(0));
  run_phase(workers, timed);

  bench::LatencyHistogram latencies;
  for (const Worker& worker : workers) latencies.merge_from(worker.get_latencies());
  return latencies;
}

}  // namespace
}  // namespace reckon

int main(int argc, char** argv) {
  reckon::Options options;
  CLI::App app("Generate load on a Ceph pool");
  app.add_option("--config", options.config_path)->required();
  app.add_option("--pool", options.pool);
  app.add_option("--threads", options.handle_count, "Cluster handles")->check(CLI::PositiveNumber);
  reckon::add_load_options(app, options);
  CLI11_PARSE(app, argc, argv);
  reckon::print_report(options, reckon::run_load(options));
}
