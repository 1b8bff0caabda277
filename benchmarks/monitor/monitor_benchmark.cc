// Measures three monitors with their default timeouts, each in its own process with real sockets,
// TLS and disk. Further processes play the storage nodes, in three zones.

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "disk/posix_file_system.h"
#include "map/map_update.h"
#include "monitor/monitor.h"
#include "node_group.h"
#include "protocol/admin_messages.h"

namespace reckon {
namespace {

constexpr ErasureProfile kProfile{7, 5};
// Twice MonitorOptions::statistics_interval, so that it includes the leader's periodic scans.
constexpr Duration kIdleDuration = 20s;
constexpr Duration kRepetitionDuration = 3s;
constexpr Duration kStatusTimeout = 1min;

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Runs a function that does not return. The parent must have no other thread yet.
class ChildProcess {
 public:
  explicit ChildProcess(const std::function<void()>& run) : pid_(fork()) {
    RECKON_ASSERT(pid_ >= 0, "fork failed: {}", std::strerror(errno));
    if (pid_ > 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    run();
    std::abort();
  }
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  void send_signal(int number) const { kill(pid_, number); }

  Duration get_cpu_time() const {
    clockid_t clock{};
    clock_getcpuclockid(pid_, &clock);
    return read_clock(clock);
  }

 private:
  pid_t pid_;
};

// CPU time shows a long loop iteration even on a busy machine.
Task<void> observe_monitor(EventLoop& loop, const Monitor& monitor, MonitorId id,
                           Progress& progress) {
  for (bool was_leader = false;;) {
    const Duration start_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
    co_await sleep_for(loop, kPollInterval);
    const Duration end_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
    raise_maximum(progress.max_stall, end_time - start_time);
    progress.loop_cpu_times[id.value] = end_time;
    if (!std::exchange(was_leader, monitor.is_leader()) && was_leader) {
      ++progress.election_count;
      progress.leader_index = id.value;
    }
  }
}

void run_monitor(const Setup& setup, Progress& progress, MonitorId id) {
  MonitorOptions options{
      .id = id, .listen_address = setup.addresses[id.value], .monitor_key = setup.monitor_key};
  for (uint32_t index = 0; index < kMonitorCount; ++index) {
    options.monitors.push_back({MonitorId{index}, setup.addresses[index]});
  }
  const ClusterSeed seed{
      ClusterId{1}, options.monitors, {setup.monitor_key, setup.node_key, setup.admin_key}};
  EventLoop loop;
  // As in run_monitor_daemon().
  loop.disable_spinning();
  const auto file_system =
      open_posix_file_system(loop, setup.arguments.directory / std::to_string(id.value)).value();
  RECKON_ASSERT(create_monitor_state(*file_system, id, seed));
  TlsTransport transport(loop, options.monitor_key);
  const auto monitor = Monitor::start(options, loop, transport, *file_system);
  RECKON_ASSERT(monitor, "{}", monitor.error().message);
  TaskScope tasks;
  tasks.spawn(observe_monitor(loop, **monitor, id, progress));
  RECKON_ASSERT(loop.run());
}

// Plays the operator, and prints one line for each phase.
class Benchmark {
 public:
  Benchmark(const Setup& setup, Progress& progress, const std::deque<ChildProcess>& monitors)
      : setup_(setup), progress_(progress), monitors_(monitors) {}

  void run_phases() {
    fmt::print("{:15}{:>7}{:>8}{:>7}{:>5}{:>9}{:>5}{:>7}{:>10}{:>6}{:>10}{:>7}\n", "phase", "s",
               "calls/s", "leader", "loop", "follower", "loop", "epochs", "elections", "stall",
               "heartbeat", "late");
    std::fflush(stdout);
    run_task(wait_for_leader());
    measure_phase("registrations", register_nodes());
    measure_phase("pool creation", create_pool());
    measure_phase("idle", sleep_for(loop_, kIdleDuration));
    measure_phase("status", repeat_status());
    measure_phase("zone detection", fail_zone());
    measure_phase("zone peering", wait_for_peering());
    measure_phase("zone down", sleep_for(loop_, kRepetitionDuration));
    measure_phase("zone return", restore_zone());
    measure_phase("epochs", commit_epochs());
    if (!setup_.arguments.is_coded) return;
    measure_phase("slot tables", enable_coding());
    measure_phase("slot updates", verify_slots());
    measure_phase("coded status", repeat_status());
  }

 private:
  void run_task(Task<void> task) {
    TaskScope scope;
    scope.spawn(stop_loop_after(std::move(task)));
    RECKON_ASSERT(loop_.run());
  }

  Task<void> stop_loop_after(Task<void> task) {
    co_await task;
    co_await sleep_for(loop_, 0s);
    loop_.stop();
  }

  struct CpuTimes {
    Duration process{};
    Duration loop{};
  };

  std::array<CpuTimes, kMonitorCount> read_cpu_times() const {
    std::array<CpuTimes, kMonitorCount> times;
    for (uint32_t id = 0; id < kMonitorCount; ++id) {
      times[id] = {monitors_[id].get_cpu_time(), progress_.loop_cpu_times[id]};
    }
    return times;
  }

  // Prints the CPU use of the final leader and of the busier follower, each with that of its event
  // loop alone; the longest loop iteration of any monitor and the slowest heartbeat, both in ms;
  // and the share of the heartbeats that did not renew a lease in time.
  void measure_phase(std::string_view name, Task<void> task) {
    const std::array start_cpu_times = read_cpu_times();
    const MonotonicTime start_time = loop_.get_time();
    const Epoch start_epoch = get_latest_epoch();
    progress_.operation_count = progress_.heartbeat_count = progress_.renewal_count = 0;
    progress_.election_count = 0;
    progress_.max_heartbeat_latency = progress_.max_stall = Duration();
    run_task(std::move(task));

    const std::chrono::duration<double> elapsed = loop_.get_time() - start_time;
    std::array cpu_times = read_cpu_times();
    for (uint32_t id = 0; id < kMonitorCount; ++id) {
      cpu_times[id].process -= start_cpu_times[id].process;
      cpu_times[id].loop -= start_cpu_times[id].loop;
    }
    const CpuTimes leader = std::exchange(cpu_times[progress_.leader_index], {});
    const CpuTimes follower = std::ranges::max(cpu_times, {}, &CpuTimes::process);
    const uint64_t renewal_count = progress_.renewal_count;
    const uint64_t heartbeat_count = std::max<uint64_t>(progress_.heartbeat_count, 1);
    fmt::print("{:15}{:7.2f}{:8.0f}{:6.0f}%{:4.0f}%{:8.0f}%{:4.0f}%{:7}{:10}{:6}{:10}{:6.1f}%\n",
               name, elapsed.count(), progress_.operation_count / elapsed.count(),
               100 * leader.process / elapsed, 100 * leader.loop / elapsed,
               100 * follower.process / elapsed, 100 * follower.loop / elapsed,
               get_latest_epoch().value - start_epoch.value, progress_.election_count.load(),
               progress_.max_stall.load() / 1ms, progress_.max_heartbeat_latency.load() / 1ms,
               100 - 100.0 * renewal_count / heartbeat_count);
    std::fflush(stdout);
  }

  std::span<const NodeProcessProgress> get_node_processes() const {
    return std::span(progress_.node_processes).first(setup_.count_node_processes());
  }

  Epoch get_latest_epoch() const {
    Epoch epoch;
    for (const NodeProcessProgress& process : get_node_processes()) {
      epoch = std::max(epoch, process.epoch.load());
    }
    return epoch;
  }

  // Waits until exactly the nodes that send heartbeats are up in the map of each node process, and
  // `is_done(const NodeProcessProgress&)` holds for each. A request for the map would also measure
  // the operator's search for the leader.
  template <typename Predicate>
  Task<void> wait_for_nodes(Predicate is_done) {
    while (!std::ranges::all_of(get_node_processes(), [&](const NodeProcessProgress& process) {
      return process.down_zone_index == progress_.silent_zone_index && is_done(process);
    })) {
      RECKON_ASSERT(waitpid(-1, nullptr, WNOHANG) == 0, "a monitor or node process has exited");
      co_await sleep_for(loop_, kPollInterval);
    }
  }

  Task<void> wait_for_peering(Epoch min_epoch = {}) {
    return wait_for_nodes([this, min_epoch](const NodeProcessProgress& process) {
      return process.peered_epoch.load() >= std::max(min_epoch, get_latest_epoch());
    });
  }

  Task<void> wait_for_leader() { co_await admin_.call_leader(ReadMapRequest{}); }

  Task<void> register_nodes() {
    progress_.may_register = true;
    co_await wait_for_peering();
  }

  Task<void> create_pool() {
    co_await admin_.call_leader(CreatePoolRequest{.name = "default",
                                                  .pg_count = setup_.arguments.pg_count,
                                                  .failure_domain = FailureDomain::Zone});
    const MapUpdate update = co_await admin_.call_leader(ReadMapRequest{});
    co_await wait_for_peering(apply_map_update(nullptr, update).value()->get_epoch());
  }

  // The leader is in that zone.
  Task<void> fail_zone() {
    paused_monitor_index_ = progress_.leader_index;
    monitors_[paused_monitor_index_].send_signal(SIGSTOP);
    progress_.silent_zone_index = paused_monitor_index_;
    admin_.leader.set_monitor(setup_.addresses[(paused_monitor_index_ + 1) % kMonitorCount]);
    co_await wait_for_nodes([](const NodeProcessProgress& /*process*/) { return true; });
  }

  Task<void> restore_zone() {
    monitors_[paused_monitor_index_].send_signal(SIGCONT);
    progress_.silent_zone_index = kZoneCount;
    co_await wait_for_peering();
  }

  // Ends when every member has read its tables.
  Task<void> enable_coding() {
    const uint32_t pg_count = setup_.arguments.pg_count;
    co_await admin_.call_leader(
        UpdatePoolRequest{.pool = PoolId{1}, .coding = CodingChange{kProfile}});
    while (progress_.read_table_count < uint64_t{PoolInfo{}.replica_count} * pg_count) {
      co_await sleep_for(loop_, kPollInterval);
    }
    progress_.operation_count = pg_count;
  }

  Task<void> verify_slots() {
    progress_.may_verify_slots = true;
    while (progress_.operation_count < setup_.arguments.pg_count) {
      co_await sleep_for(loop_, kPollInterval);
    }
  }

  Task<void> repeat_status() {
    for (const auto end = loop_.get_time() + kRepetitionDuration; loop_.get_time() < end;) {
      const ClusterStatus status = co_await admin_.call_leader(GetStatusRequest{}, kStatusTimeout);
      RECKON_ASSERT(status.pgs.get_total_count() == setup_.arguments.pg_count);
      ++progress_.operation_count;
    }
  }

  // Each change waits for the previous one, so none are batched.
  Task<void> commit_epochs() {
    for (const auto end = loop_.get_time() + kRepetitionDuration; loop_.get_time() < end;) {
      const NodeAction action =
          progress_.operation_count++ % 2 == 0 ? NodeAction::Drain : NodeAction::CancelDrain;
      co_await admin_.call_leader(ChangeNodesRequest{action, {NodeId{0}}}, kStatusTimeout);
    }
    co_await admin_.call_leader(ChangeNodesRequest{NodeAction::CancelDrain, {NodeId{0}}});
  }

  const Setup& setup_;
  Progress& progress_;
  const std::deque<ChildProcess>& monitors_;
  uint32_t paused_monitor_index_ = 0;
  EventLoop loop_;
  Caller admin_{loop_, setup_.admin_key, setup_.addresses};
};

void run_benchmark(const Arguments& arguments) {
  Setup setup{arguments};
  for (uint32_t id = 0; id < kMonitorCount; ++id) {
    setup.addresses.push_back(fmt::format("127.0.0.1:{}", arguments.base_port + id));
  }
  void* const memory =
      mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  RECKON_ASSERT(memory != MAP_FAILED, "mmap failed: {}", std::strerror(errno));
  Progress& progress = *new (memory) Progress();
  std::deque<ChildProcess> node_processes;
  // Destroyed first, so that they do not log the exit of every node.
  std::deque<ChildProcess> monitors;
  for (MonitorId id; id.value < kMonitorCount; ++id.value) {
    monitors.emplace_back([&] { run_monitor(setup, progress, id); });
  }
  for (uint32_t index = 0; index < setup.count_node_processes(); ++index) {
    node_processes.emplace_back([&] { NodeGroup(setup, progress, index).run_nodes(); });
  }
  Benchmark(setup, progress, monitors).run_phases();
}

}  // namespace
}  // namespace reckon

int main(int argument_count, char** argument_values) {
  reckon::raise_descriptor_limit();
  reckon::Arguments arguments;
  CLI::App app("Measures the monitors' request rates and CPU use");
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", arguments.directory, "Created, and deleted afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--base-port", arguments.base_port);
  app.add_option("--nodes", arguments.node_count)
      ->check(CLI::Range(reckon::kZoneCount * reckon::kRackSize, reckon::kMaxNodeCount));
  app.add_option("--pgs", arguments.pg_count)->check(CLI::PositiveNumber);
  app.add_option("--concurrency", arguments.concurrency, "Pgs that peer at once")
      ->check(CLI::Range(reckon::kMaxNodeCount / reckon::kNodesPerProcess, 1U << 20));
  app.add_flag("--coded", arguments.is_coded, "Also give the pool an erasure code");
  CLI11_PARSE(app, argument_count, argument_values);

  spdlog::set_level(spdlog::level::err);
  reckon::run_benchmark(arguments);
  std::filesystem::remove_all(arguments.directory);
}
