// Fails each system call of the production store once, in turn, those of RocksDB included. The
// store may stop, but it never answers wrongly, and it then opens whole.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/statfs.h>
#include <sys/wait.h>

#include <fstream>
#include <set>

#include "common/assertion.h"
#include "common/checksummed_record.h"
#include "common/event_counter.h"
#include "common/stored_value.h"
#include "store/index/rocksdb_disk_files.h"
#include "store/store_identity.h"
#include "unit/store_system_calls/fault_injector.h"
#include "unit/store_system_calls/reference_workload.h"

namespace reckon {
namespace {

// Most of a trial is spent waiting.
constexpr size_t kConcurrentTrialCount = 8;
// The faults of one activity and kind are divided among this many tests.
constexpr size_t kPartCount = 6;

enum class Activity : uint8_t { Creation, Merge, Rebuild, Migration };
enum class FaultKind : uint8_t { IoError, NoDescriptor, NoSpace, FullDisk };

constexpr std::array kActivityNames{"Creation", "Merge", "Rebuild", "Migration"};
constexpr std::array kFaultKindNames{"IoError", "NoDescriptor", "NoSpace", "FullDisk"};

// The child process exits with status 1 after a test failure.
pid_t start_child(const std::function<void()>& run_child) {
  std::fflush(nullptr);
  const pid_t child = ::fork();
  RECKON_ASSERT(child >= 0, "fork failed with errno {}", errno);
  if (child > 0) return child;
  const testing::TestResult& result =
      *testing::UnitTest::GetInstance()->current_test_info()->result();
  const int initial_failure_count = result.total_part_count();
  try {
    run_child();
  } catch (const ReferenceWorkload::StoreStopped& stopped) {
    ADD_FAILURE() << "the store stopped without a fault: " << stopped.error.message;
  }
  std::fflush(nullptr);
  ::_exit(result.total_part_count() > initial_failure_count ? 1 : 0);
}

void run_in_child(const std::function<void()>& run_child) {
  int status = 0;
  ::waitpid(start_child(run_child), &status, 0);
  EXPECT_EQ(status, 0);
}

// A copy of a store's directory, which several processes open in turn.
class Trial {
 public:
  Trial(const StoreOptions& options, const WorkloadProgress& progress)
      : options_(options),
        progress_(new(::mmap(nullptr, sizeof(progress), PROT_READ | PROT_WRITE,
                             MAP_SHARED | MAP_ANONYMOUS, -1, 0)) WorkloadProgress(progress)) {
    options_.directory = root_.get_path() / "store";
    if (!options.directory.empty()) {
      copy(options.directory, options_.directory, std::filesystem::copy_options::recursive);
    }
  }

  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  ~Trial() { ::munmap(progress_, sizeof(*progress_)); }

  StoreOptions& get_options() { return options_; }
  WorkloadProgress& get_progress() { return *progress_; }
  std::filesystem::path get_path(std::string_view name) const { return root_.get_path() / name; }

  using Steps = std::function<void(ReferenceWorkload&, const FaultInjector&)>;

  // Opens the store in a new process and runs `steps`. If `may_stop`, a fault may end them early.
  void run_process(const Fault& fault, bool may_stop, const Steps& steps) {
    run_in_child([&] {
      // Never destroyed, because its thread runs until the process exits.
      static const auto& injector = *new FaultInjector(options_.directory, fault);
      try {
        ReferenceWorkload workload(options_, *progress_);
        workload.waits_for_space = !fault.fills_disk || !may_stop;
        workload.may_have_corrupt_object = may_have_corrupt_object;
        workload.open_store();
        // An index in memory would wait for the free space of the real file system to grow.
        ASSERT_TRUE(fault.fills_disk || get_event_counter("store_index_rebuilt_in_memory") == 0)
            << "a single failed call left the rebuilt index in memory";
        steps(workload, injector);
      } catch (const ReferenceWorkload::StoreStopped& stopped) {
        if (!may_stop || !injector.has_injected_fault()) throw;
        std::printf("stopped: %s\n", stopped.error.message.c_str());
      }
      std::ofstream calls(get_path("calls"));
      for (const auto& [kind, count] : injector.get_call_counts()) {
        calls << count.count << ' ' << count.needs_space << ' ' << kind << '\n';
      }
    });
  }

  // Returns the calls of the last process.
  CallCounts read_call_counts() const {
    CallCounts counts;
    std::ifstream calls(get_path("calls"));
    CallCount count;
    for (std::string kind;
         std::getline(calls >> count.count >> count.needs_space >> std::ws, kind);) {
      counts[kind] = count;
    }
    return counts;
  }

  bool may_have_corrupt_object = false;

 private:
  TemporaryDirectory root_;
  StoreOptions options_;
  WorkloadProgress* progress_;
};

class SystemCallTest : public testing::TestWithParam<std::tuple<Activity, FaultKind, size_t>> {
 protected:
  static StoreOptions make_options() {
    return {.cluster_id = {7},
            .node_id = {3},
            .rocksdb = {.table_file_bytes = 2 * kKiB, .block_bytes = 512},
            .min_segment_bytes = 32 * kKiB,
            .checkpoint_interval_bytes = 8 * kKiB};
  }

  void SetUp() override {
    create_directory(original_.get_options().directory);
    if (activity_ == Activity::Creation) return;
    if (activity_ == Activity::Migration) return copy_version_1_store();
    original_.run_process({}, /*may_stop=*/false, [](ReferenceWorkload& workload, const auto&) {
      for (int count = 0; count < 3; ++count) workload.write_checkpoint();
    });
    if (activity_ == Activity::Rebuild) damage_index();
  }

  // The first block of the oldest table file has object rows, which a rebuild finds in the log.
  void damage_index() {
    const std::filesystem::path directory = original_.get_options().directory;
    std::set<std::filesystem::path> table_paths;
    for (const auto& entry : std::filesystem::directory_iterator(directory / "index")) {
      if (entry.path().extension() == ".sst") table_paths.insert(entry.path());
    }
    std::fstream(*table_paths.begin(), std::ios::in | std::ios::out) << "damage";
    std::ofstream(directory / "index-damaged").flush();
  }

  void copy_version_1_store() {
    StoreOptions& options = original_.get_options();
    copy(VERSION_1_DIRECTORY, options.directory, std::filesystem::copy_options::recursive);
    std::ifstream file(options.directory / "store-identity");
    Bytes record = Bytes::from_string(std::string(std::istreambuf_iterator(file), {}));
    const auto identity =
        decode_stored<StoreIdentity>(take_checksummed_record(record, 1, "identity").value())
            .value();
    options.cluster_id = identity.cluster_id;
    options.node_id = identity.node_id;
  }

  void run_activity(ReferenceWorkload& workload, const FaultInjector& injector) const {
    workload.write_checkpoint();
    if (activity_ == Activity::Merge) {
      while (!injector.has_injected_fault() &&
             !injector.get_call_counts().contains("unlink ./index/N.sst")) {
        workload.write_checkpoint();
      }
      // Reports the error of a failed merge.
      workload.write_checkpoint();
      workload.run_scrub();
    }
    if (activity_ != Activity::Migration) workload.check_store();
  }

  Trial::Steps make_activity_steps() const {
    return std::bind_front(&SystemCallTest::run_activity, this);
  }

  std::vector<Fault> list_faults(const CallCounts& counts) const {
    std::vector<Fault> faults;
    for (const auto& [kind, calls] : counts) {
      // The part of a call does not depend on the counts, which vary with the order of threads.
      const uint32_t first_index = (std::hash<std::string>()(kind) + part_index_) % kPartCount;
      for (uint32_t index = first_index; index < calls.count; index += kPartCount) {
        if (fault_kind_ == FaultKind::IoError) {
          faults.push_back({kind, index, EIO});
        } else if (fault_kind_ == FaultKind::NoDescriptor) {
          if (kind.starts_with("open") || kind.starts_with("create"))
            faults.push_back({kind, index, EMFILE});
        } else if (calls.needs_space) {
          faults.push_back({kind, index, ENOSPC, fault_kind_ == FaultKind::FullDisk});
        }
      }
    }
    return faults;
  }

  void run_trial(Trial& trial, const Fault& fault) const {
    trial.may_have_corrupt_object = fault.call_kind == "read ./segment-N";
    // The store writes such a checkpoint again.
    const bool may_stop = fault.call_kind != "read ./index/checkpoint.tmp";
    trial.run_process(fault, may_stop, make_activity_steps());
    // A new store needs free space to start. A migration needs what a daemon's reserve file frees.
    if (fault.fills_disk && exists(trial.get_options().directory / "store-identity")) {
      trial.run_process({.error_number = ENOSPC,
                         .fills_disk = true,
                         .has_room_for_identity = activity_ == Activity::Migration},
                        /*may_stop=*/false,
                        [](ReferenceWorkload& workload, const auto&) { workload.check_store(); });
    }
    run_in_child([&] {
      ReferenceWorkload workload(trial.get_options(), trial.get_progress());
      workload.may_have_corrupt_object = trial.may_have_corrupt_object;
      workload.open_store();
      workload.write_checkpoint();
      workload.open_store();
      workload.check_store();
    });
  }

  // Runs in a process of its own, and prints the output of the trial only if it fails.
  void run_quiet_trial(const Fault& fault) {
    Trial trial(original_.get_options(), original_.get_progress());
    int status = 0;
    ::waitpid(start_child([&] {
                const rlimit no_core_dump{};
                ::setrlimit(RLIMIT_CORE, &no_core_dump);
                ::setenv("TMPDIR", trial.get_path("").c_str(), 1);
                const int output = ::creat(trial.get_path("output").c_str(), S_IRWXU);
                RECKON_ASSERT(output >= 0, "cannot create the output file: errno is {}", errno);
                ::dup2(output, STDOUT_FILENO);
                ::dup2(output, STDERR_FILENO);
                run_trial(trial, fault);
              }),
              &status, 0);
    EXPECT_EQ(status, 0) << "call " << fault.call_index << " of \"" << fault.call_kind << "\":\n"
                         << std::ifstream(trial.get_path("output")).rdbuf();
  }

  const Activity activity_ = std::get<Activity>(GetParam());
  const FaultKind fault_kind_ = std::get<FaultKind>(GetParam());
  const size_t part_index_ = std::get<size_t>(GetParam());
  Trial original_{make_options(), {}};
};

TEST_P(SystemCallTest, StoreMatchesTheReferenceMapAfterEachFailedCall) {
  Trial fault_free(original_.get_options(), original_.get_progress());
  fault_free.run_process({}, /*may_stop=*/false, make_activity_steps());
  const CallCounts counts = fault_free.read_call_counts();
  fault_free.run_process({}, /*may_stop=*/false,
                         [](ReferenceWorkload& workload, const auto&) { workload.check_store(); });
  original_.get_progress().other_objects_hash = fault_free.get_progress().other_objects_hash;
  ASSERT_FALSE(HasFailure());
  ASSERT_TRUE(counts.contains("link ./index/checkpoint.tmp"));
  ASSERT_TRUE(counts.contains("write ./index/N.sst") || activity_ != Activity::Merge);
  ASSERT_TRUE(counts.contains("rename ./index-rebuilt") || activity_ != Activity::Rebuild);

  const std::vector<Fault> faults = list_faults(counts);
  std::printf("failing %zu calls\n", faults.size());
  int status = 0;
  for (size_t index = 0; index < faults.size() && status == 0; ++index) {
    start_child([&] { run_quiet_trial(faults[index]); });
    if (index + 1 >= kConcurrentTrialCount) ::wait(&status);
  }
  EXPECT_EQ(status, 0);
  while (::wait(&status) > 0) EXPECT_EQ(status, 0);
}

// RocksDB's own writable files make this call, and assert that it succeeds.
TEST(IndexFileFault, CheckpointCompletesWhileStatfsFails) {
  Trial trial({.min_segment_bytes = 32 * kKiB, .checkpoint_interval_bytes = 8 * kKiB}, {});
  create_directory(trial.get_options().directory);
  const auto write_checkpoint = [](ReferenceWorkload& workload, const auto&) {
    const rlimit no_core_dump{};
    ::setrlimit(RLIMIT_CORE, &no_core_dump);
    workload.write_checkpoint();
  };
  trial.run_process({}, /*may_stop=*/false, write_checkpoint);
  const auto check_fault = [&](ReferenceWorkload& workload, const FaultInjector& injector) {
    write_checkpoint(workload, injector);
    EXPECT_FALSE(injector.has_injected_fault()) << "the checkpoint called statfs";
    // The same call as RocksDB's shows that the fault was armed.
    const std::filesystem::path path = trial.get_options().directory / "index/checkpoint.tmp";
    const int number = ::open(path.c_str(), O_CREAT | O_WRONLY | O_CLOEXEC, S_IWUSR);
    struct statfs volume{};
    EXPECT_EQ(::fstatfs(number, &volume), -1);
    EXPECT_TRUE(injector.has_injected_fault());
  };
  trial.run_process({"statfs ./index/checkpoint.tmp", 0, EIO}, /*may_stop=*/false, check_fault);
}

// An index file makes this call after each MiB.
TEST(IndexFileFault, FailedSyncFileRangeIsReturned) {
  const TemporaryDirectory directory;
  run_in_child([&] {
    const rlimit no_core_dump{};
    ::setrlimit(RLIMIT_CORE, &no_core_dump);
    static const auto& injector =
        *new FaultInjector(directory.get_path(), {"sync_file_range ./table", 0, EIO});
    std::unique_ptr<rocksdb::FSWritableFile> file;
    ASSERT_TRUE(RocksDbDiskFiles()
                    .NewWritableFile(directory.get_path() / "table", {}, &file, nullptr)
                    .ok());
    EXPECT_TRUE(file->Append(std::string(kMiB, 'x'), rocksdb::IOOptions(), nullptr).IsIOError());
    EXPECT_TRUE(injector.has_injected_fault());
  });
}

INSTANTIATE_TEST_SUITE_P(Activities, SystemCallTest,
                         testing::Combine(testing::Values(Activity::Creation, Activity::Merge,
                                                          Activity::Rebuild, Activity::Migration),
                                          testing::Values(FaultKind::IoError,
                                                          FaultKind::NoDescriptor,
                                                          FaultKind::NoSpace, FaultKind::FullDisk),
                                          testing::Range<size_t>(0, kPartCount)),
                         [](const auto& test) {
                           return fmt::format(
                               "Part{}{}{}", std::get<2>(test.param),
                               kActivityNames.at(static_cast<size_t>(std::get<0>(test.param))),
                               kFaultKindNames.at(static_cast<size_t>(std::get<1>(test.param))));
                         });

}  // namespace
}  // namespace reckon
