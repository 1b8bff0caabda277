#include "simulation/campaign/campaign.h"

#include <absl/strings/ascii.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include "common/assertion.h"
#include "common/codec.h"
#include "common/event_counter.h"

namespace reckon::simulation {
namespace {

constexpr rlim_t kCpuLimitSeconds = 120;

struct SeedResult {
  uint64_t fingerprint = 0;
  std::map<std::string, uint64_t> event_counts;
};

// A child process, and the memory files that receive its result and its standard error.
struct Job {
  uint64_t seed = 0;
  int result_descriptor = -1;
  int error_descriptor = -1;
};

struct Coverage {
  uint64_t event_count = 0;
  uint64_t seed_count = 0;
};

template <typename T>
T check_system_call(T result) {
  RECKON_ASSERT(result >= 0, "system call failed: {}", std::strerror(errno));
  return result;
}

std::string read_and_close(int descriptor) {
  std::string contents(check_system_call(lseek(descriptor, 0, SEEK_END)), '\0');
  check_system_call(pread(descriptor, contents.data(), contents.size(), 0));
  close(descriptor);
  return contents;
}

[[noreturn]] void run_child(const Job& job, const CampaignOptions& options) {
  const rlimit cpu_limit{kCpuLimitSeconds, kCpuLimitSeconds + 1};
  const rlimit core_limit{};
  check_system_call(setrlimit(RLIMIT_CPU, &cpu_limit));
  check_system_call(setrlimit(RLIMIT_CORE, &core_limit));
  check_system_call(dup2(job.error_descriptor, STDERR_FILENO));
  {
    const uint64_t fingerprint = run_seed(job.seed, options.seed_options);
    const Bytes result = encode(SeedResult{fingerprint, get_event_counts()});
    check_system_call(write(job.result_descriptor, result.data(), result.size()));
  }
  std::exit(EXIT_SUCCESS);
}

class Campaign {
 public:
  explicit Campaign(const CampaignOptions& options) : options_(options) {}

  bool run_seeds() {
    for (uint64_t index = 0;
         index < options_.seed_count && failure_count_ < options_.max_failure_count; ++index) {
      start_job(options_.first_seed + index);
      if (jobs_.size() == options_.job_count) finish_job();
    }
    while (!jobs_.empty()) finish_job();
    print_summary();
    return failure_count_ == 0;
  }

 private:
  void start_job(uint64_t seed) {
    const Job job{seed, check_system_call(memfd_create("result", 0)),
                  check_system_call(memfd_create("error", 0))};
    std::fflush(stdout);
    const pid_t pid = check_system_call(fork());
    if (pid == 0) run_child(job, options_);
    jobs_[pid] = job;
  }

  void finish_job() {
    int status = 0;
    const Job job = jobs_.extract(check_system_call(wait(&status))).mapped();
    const auto result = decode<SeedResult>(std::string_view(read_and_close(job.result_descriptor)));
    const std::string error_output = read_and_close(job.error_descriptor);
    if (status != 0 || !result) return report_failure(job.seed, status, error_output);
    ++pass_count_;
    fingerprint_ += result->fingerprint;
    for (const auto& [name, count] : result->event_counts) {
      coverage_[name].event_count += count;
      coverage_[name].seed_count += count > 0;
    }
  }

  void report_failure(uint64_t seed, int status, const std::string& error_output) {
    ++failure_count_;
    fmt::print(
        "seed {} failed: {}\n  reproduce with: {} --seed {} --lasting-faults {}{}{}{} --log "
        "debug\n",
        seed,
        error_output.empty() ? strsignal(WTERMSIG(status))
                             : std::string(absl::StripAsciiWhitespace(error_output)),
        options_.program_path, seed, options_.seed_options.min_lasting_fault_count,
        options_.seed_options.has_deployment_faults ? " --deployment-faults" : "",
        options_.seed_options.is_coded ? " --coded" : "",
        options_.seed_options.has_splits ? " --splits" : "");
  }

  void print_summary() const {
    if (options_.should_print_coverage) {
      fmt::print("{:48} {:>12} {:>8}\n", "event", "count", "seeds");
      for (const auto& [name, coverage] : coverage_) {
        fmt::print("{:48} {:12} {:8}\n", name, coverage.event_count, coverage.seed_count);
      }
    }
    fmt::print("{} seeds passed, {} failed, fingerprint {:016x}\n", pass_count_, failure_count_,
               fingerprint_);
  }

  const CampaignOptions& options_;
  std::map<pid_t, Job> jobs_;
  uint64_t pass_count_ = 0;
  uint64_t failure_count_ = 0;
  // The sum over the seeds, which does not depend on the order in which they finish.
  uint64_t fingerprint_ = 0;
  std::map<std::string, Coverage> coverage_;
};

}  // namespace

bool run_campaign(const CampaignOptions& options) { return Campaign(options).run_seeds(); }

}  // namespace reckon::simulation
