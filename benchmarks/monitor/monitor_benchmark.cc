// Measures three monitors, each in its own process with real sockets, TLS and disk. Further
// processes play the storage nodes, each with its own connections, heartbeats and map watch. One
// process has too few descriptors, and one thread too little time, for over 4,000 nodes.

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>

#include "common/assertion.h"
#include "config/secret.h"
#include "disk/posix_file_system.h"
#include "map/placement.h"
#include "monitor/monitor.h"
#include "net/tls_transport.h"
#include "protocol/admin_messages.h"
#include "protocol/pg_record_messages.h"
#include "protocol/slot_messages.h"
#include "rpc/leader_connection.h"

namespace reckon {
namespace {

constexpr uint32_t kMonitorCount = 3;
constexpr uint32_t kRackSize = 40;
constexpr ErasureProfile kProfile{8, 3};
// Four racks.
constexpr uint32_t kMinCodingNodeCount = 4 * kRackSize;
constexpr uint32_t kNodesPerProcess = 1000;
// Each pg peers 1 to 5 times, to approach this total.
constexpr uint32_t kActivationCount = 5 * 32768;
constexpr Duration kPhaseDuration = 3s;
constexpr Duration kPollInterval = 5ms;
constexpr LeaderCallOptions kCallOptions{.total_timeout = 1min, .attempt_timeout = 1min};

struct Arguments {
  std::filesystem::path directory;
  uint16_t base_port = 7100;
  uint32_t node_count = 1000;
  uint32_t pg_count = 32768;
  // About as many pgs as have a member in one rack of 25.
  uint32_t concurrency = 4096;
};

struct Setup {
  uint32_t count_node_processes() const {
    return (arguments.node_count + kNodesPerProcess - 1) / kNodesPerProcess;
  }

  Arguments arguments;
  std::vector<Address> addresses;
  AccessKey monitor_key{"monitor", generate_secret(), Role::Monitor};
  AccessKey node_key{"node", generate_secret(), Role::Node};
  AccessKey admin_key{"admin", generate_secret(), Role::Admin};
};

// The phases in which the node processes have work, in order.
enum class NodePhase : uint8_t { Waiting, Registration, MapFetch, Peering, SlotUpdates };

// In memory that all processes share.
struct Progress {
  void record_heartbeat_latency(Duration latency) {
    Duration maximum = max_heartbeat_latency;
    while (latency > maximum && !max_heartbeat_latency.compare_exchange_weak(maximum, latency)) {
    }
  }

  std::atomic<NodePhase> phase = NodePhase::Waiting;
  // The node processes that have finished `phase`.
  std::atomic<uint32_t> finished_count = 0;
  std::atomic<uint64_t> operation_count = 0;
  // The slot tables that nodes have read after a notification.
  std::atomic<uint64_t> read_table_count = 0;
  std::atomic<Duration> max_heartbeat_latency;
};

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

  Duration get_cpu_time() const {
    clockid_t clock{};
    timespec time{};
    clock_getcpuclockid(pid_, &clock);
    clock_gettime(clock, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }

 private:
  pid_t pid_;
};

void run_monitor(const Setup& setup, MonitorId id) {
  MonitorOptions options{
      .id = id, .listen_address = setup.addresses[id.value], .monitor_key = setup.monitor_key};
  for (uint32_t index = 0; index < kMonitorCount; ++index) {
    options.monitors.push_back({MonitorId{index}, setup.addresses[index]});
  }
  // No node is marked down. The slowest heartbeat of each phase shows whether one would be.
  options.failure_detector.heartbeat_timeout = options.failure_detector.rack_timeout = 10min;
  const ClusterSeed seed{
      ClusterId{1}, options.monitors, {setup.monitor_key, setup.node_key, setup.admin_key}};
  EventLoop loop;
  const auto file_system =
      open_posix_file_system(loop, setup.arguments.directory / std::to_string(id.value)).value();
  RECKON_ASSERT(create_monitor_state(*file_system, id, seed));
  TlsTransport transport(loop, options.monitor_key);
  const auto monitor = Monitor::start(options, loop, transport, *file_system);
  RECKON_ASSERT(monitor, "{}", monitor.error().message);
  RECKON_ASSERT(loop.run());
}

struct Caller {
  Caller(EventLoop& loop, const AccessKey& key, const std::vector<Address>& addresses)
      : transport(loop, key), messenger(loop, transport), leader(loop, messenger, addresses) {}

  template <typename Request>
  Task<typename Request::Reply> call_leader(Request request) {
    auto reply = co_await leader.call_leader(std::move(request), kCallOptions);
    RECKON_ASSERT(reply, "{}", reply.error().message);
    co_return std::move(reply->body);
  }

  TlsTransport transport;
  Messenger messenger;
  LeaderConnection leader;
  MapStamp map_stamp;
};

// The nodes whose ids are `index` modulo the number of node processes.
class NodeGroup {
 public:
  NodeGroup(const Setup& setup, Progress& progress, uint32_t index)
      : setup_(setup), progress_(progress) {
    for (uint32_t id = index; id < setup.arguments.node_count; id += setup.count_node_processes()) {
      nodes_.try_emplace(id, loop_, setup.node_key, setup.addresses);
    }
  }

  void run_nodes() {
    tasks_.spawn(run_phases());
    RECKON_ASSERT(loop_.run());
  }

 private:
  Task<void> run_phases() {
    TaskScope phase_tasks;
    co_await wait_for_phase(NodePhase::Registration);
    for (const auto& [id, node] : nodes_) phase_tasks.spawn(start_node(id));
    co_await finish_phase(phase_tasks);

    co_await wait_for_phase(NodePhase::MapFetch);
    Caller admin(loop_, setup_.admin_key, setup_.addresses);
    map_ = apply_map_update(nullptr, co_await admin.call_leader(ReadMapRequest{})).value();
    std::vector<PgId> primary_pgs;
    for (const PgId pg : list_pg_ids(map_->get_pools().front())) {
      if (nodes_.contains(compute_replica_set(*map_, pg).front().value)) primary_pgs.push_back(pg);
    }
    ++progress_.finished_count;

    for (const NodePhase phase : {NodePhase::Peering, NodePhase::SlotUpdates}) {
      co_await wait_for_phase(phase);
      pending_pgs_ = primary_pgs;
      for (uint32_t index = 0; index < setup_.arguments.concurrency;
           index += setup_.count_node_processes()) {
        phase_tasks.spawn(visit_pending_pgs(phase));
      }
      co_await finish_phase(phase_tasks);
    }
  }

  Task<void> finish_phase(const TaskScope& phase_tasks) {
    while (phase_tasks.get_task_count() > 0) co_await sleep_for(loop_, kPollInterval);
    ++progress_.finished_count;
  }

  Task<void> wait_for_phase(NodePhase phase) {
    while (progress_.phase != phase) co_await sleep_for(loop_, kPollInterval);
  }

  Task<void> start_node(uint32_t id) {
    const NodeInfo node{
        NodeId{id},
        fmt::format("127.1.{}.{}:{}", id / 250, 1 + id % 250, setup_.arguments.base_port),
        fmt::format("rack{}", id / kRackSize),
        fmt::format("host{}", id),
        kUnitWeight,
        StoreId{loop_.generate_random()}};
    Caller& caller = nodes_.at(id);
    RECKON_ASSERT(
        caller.transport.listen({node.id, node.address}, [this](std::string_view /*name*/) {
          return std::make_shared<const AccessKey>(setup_.monitor_key);
        }));
    caller.messenger.register_handler<NotifySlotChangesRequest>(
        {Role::Monitor}, [this, id](NotifySlotChangesRequest request, const auto& responder) {
          responder.send_reply({});
          tasks_.spawn(read_changed_tables(id, std::move(request.versions)));
        });
    const auto reply =
        co_await caller.call_leader(RegisterNodeRequest{.node = node, .process_nonce = 1});
    tasks_.spawn(watch_map(id));
    tasks_.spawn(send_heartbeats(id, reply.boot_id));
    ++progress_.operation_count;
  }

  Task<void> send_heartbeats(uint32_t id, BootId boot_id) {
    constexpr Duration kInterval = 100ms;
    co_await sleep_for(loop_, Duration(loop_.generate_random() % kInterval.count()));
    HeartbeatRequest request{.node_id = NodeId{id}, .boot_id = boot_id, .access_key_version = 1};
    while (true) {
      const MonotonicTime send_time = loop_.get_time();
      request.map_stamp = nodes_.at(id).map_stamp;
      co_await call_monitor(id, request);
      const Duration latency = loop_.get_time() - send_time;
      progress_.record_heartbeat_latency(latency);
      co_await sleep_for(loop_, kInterval - std::min(latency, kInterval));
    }
  }

  Task<void> watch_map(uint32_t id) {
    while (true) {
      const auto reply = co_await call_monitor(id, WatchMapRequest{nodes_.at(id).map_stamp});
      const MapUpdateContent content = decode_map_update(reply.map_update).value();
      if (!content.deltas.empty()) nodes_.at(id).map_stamp = content.deltas.back().stamp;
    }
  }

  // Repeats the call as a node does, because some of thousands of simultaneous handshakes time out.
  template <typename Request>
  Task<typename Request::Reply> call_monitor(uint32_t id, Request request) {
    const MonotonicTime deadline = loop_.get_time() + kCallOptions.total_timeout;
    while (true) {
      auto reply = co_await nodes_.at(id).messenger.call(setup_.addresses[id % kMonitorCount],
                                                         request, {1min, Channel::Control});
      if (reply) co_return std::move(*reply);
      RECKON_ASSERT(loop_.get_time() < deadline, "node {}: {}", id, reply.error().message);
      co_await sleep_for(loop_, 100ms);
    }
  }

  Task<void> read_changed_tables(uint32_t id, std::map<PgId, uint64_t> versions) {
    while (!versions.empty()) {
      ReadSlotTablesRequest request;
      while (!versions.empty() &&
             request.known_versions.size() < ReadSlotTablesRequest::kMaxPgCount) {
        request.known_versions[versions.extract(versions.begin()).key()] = 0;
      }
      const auto tables = co_await nodes_.at(id).call_leader(std::move(request));
      progress_.read_table_count += tables.size();
    }
  }

  Task<void> visit_pending_pgs(NodePhase phase) {
    while (!pending_pgs_.empty()) {
      const PgId pg = pending_pgs_.back();
      pending_pgs_.pop_back();
      co_await (phase == NodePhase::Peering ? peer_pg(pg) : verify_slot(pg));
    }
  }

  Task<void> verify_slot(PgId pg) {
    Caller& primary = nodes_.at(compute_replica_set(*map_, pg).front().value);
    const PgRecord record = co_await primary.call_leader(ReadPgRecordRequest{pg});
    UpdateSlotTableRequest request{pg, {record.writable.id, 1, {0}}};
    const SlotTable table = co_await primary.call_leader(std::move(request));
    RECKON_ASSERT(table.version == 2);
    ++progress_.operation_count;
  }

  Task<void> peer_pg(PgId pg) {
    const std::vector<Member> members = get_members(*map_, compute_replica_set(*map_, pg));
    Caller& primary = nodes_.at(members.front().node_id.value);
    const uint64_t round_count = std::clamp(kActivationCount / setup_.arguments.pg_count, 1U, 5U);
    for (uint64_t round = 1; round <= round_count; ++round) {
      const PgRecord record = co_await primary.call_leader(ReadPgRecordRequest{pg});
      const Activation activation{{map_->get_epoch(), round}, members, round * 100'000};
      const RangeSet history{{{0, activation.start_after}}};
      const PgRecord swapped = co_await primary.call_leader(
          ActivatePgRequest{.pg = pg,
                            .expected_activation = record.writable.id,
                            .activation = activation,
                            .member_ranges = std::vector(members.size(), history),
                            .sealed_members = members,
                            .expected_purge_floor = record.purge_floor});
      RECKON_ASSERT(swapped.writable == activation, "the swap of pg {} failed", pg);
      co_await primary.call_leader(
          UpdateHolderRequest{pg, activation.id, members[0].store_id, history});
      progress_.operation_count += 3;
    }
  }

  const Setup& setup_;
  Progress& progress_;
  EventLoop loop_;
  std::map<uint32_t, Caller> nodes_;
  MapPointer map_;
  // The pgs whose primary is in this group, and that the phase has not visited.
  std::vector<PgId> pending_pgs_;
  TaskScope tasks_;
};

// Plays the operator, and prints one line for each phase.
class Benchmark {
 public:
  Benchmark(const Setup& setup, Progress& progress, const std::deque<ChildProcess>& monitors)
      : setup_(setup), progress_(progress), monitors_(monitors) {}

  void run_phases() {
    measure_phase("election", read_map());
    measure_phase("registrations", run_node_phase(NodePhase::Registration));
    measure_phase("first maps", create_pool());
    measure_phase("idle", sleep_for(loop_, kPhaseDuration));
    measure_phase("pg requests", run_node_phase(NodePhase::Peering));
    measure_phase("status", repeat_status());
    measure_phase("epochs", commit_epochs());
    if (setup_.arguments.node_count < kMinCodingNodeCount) return;
    measure_phase("slot tables", enable_coding());
    measure_phase("slot updates", run_node_phase(NodePhase::SlotUpdates));
    measure_phase("coded status", repeat_status());
  }

 private:
  void measure_phase(std::string_view name, Task<void> task) {
    std::array<Duration, kMonitorCount> cpu_times{};
    std::ranges::transform(monitors_, cpu_times.begin(), &ChildProcess::get_cpu_time);
    const MonotonicTime start_time = loop_.get_time();
    progress_.operation_count = 0;
    progress_.max_heartbeat_latency = Duration();
    TaskScope scope;
    scope.spawn(stop_loop_after(std::move(task)));
    RECKON_ASSERT(loop_.run());

    const std::chrono::duration<double> elapsed = loop_.get_time() - start_time;
    for (uint32_t id = 0; id < kMonitorCount; ++id) {
      cpu_times[id] = monitors_[id].get_cpu_time() - cpu_times[id];
    }
    fmt::print(
        "{:14} {:5.2f} s {:7.0f}/s  monitor CPU {:4.1f}% to {:4.1f}%  slowest heartbeat {} ms\n",
        name, elapsed.count(), progress_.operation_count / elapsed.count(),
        100 * std::ranges::min(cpu_times) / elapsed, 100 * std::ranges::max(cpu_times) / elapsed,
        progress_.max_heartbeat_latency.load() / 1ms);
    std::fflush(stdout);
  }

  Task<void> stop_loop_after(Task<void> task) {
    co_await task;
    loop_.stop();
  }

  Task<void> run_node_phase(NodePhase phase) {
    progress_.finished_count = 0;
    progress_.phase = phase;
    while (progress_.finished_count < setup_.count_node_processes()) {
      RECKON_ASSERT(waitpid(-1, nullptr, WNOHANG) == 0, "a monitor or node process has exited");
      co_await sleep_for(loop_, kPollInterval);
    }
  }

  Task<void> read_map() { co_await admin_.call_leader(ReadMapRequest{}); }

  // The limit on the pgs of one node applies, so the nodes must have registered.
  Task<void> create_pool() {
    co_await admin_.call_leader(
        CreatePoolRequest{.name = "default", .pg_count = setup_.arguments.pg_count});
    co_await run_node_phase(NodePhase::MapFetch);
    co_await sleep_for(loop_, kPhaseDuration);
  }

  // Ends when every member has read its tables.
  Task<void> enable_coding() {
    ChangeNodesRequest cancellation{NodeAction::CancelDrain, {NodeId{0}}};
    co_await admin_.call_leader(std::move(cancellation));
    co_await admin_.call_leader(
        UpdatePoolRequest{.pool = PoolId{1}, .coding = CodingChange{kProfile}});
    while (progress_.read_table_count <
           uint64_t{PoolInfo{}.replica_count} * setup_.arguments.pg_count) {
      co_await sleep_for(loop_, kPollInterval);
    }
    progress_.operation_count = setup_.arguments.pg_count;
  }

  Task<void> repeat_status() {
    for (const auto end = loop_.get_time() + kPhaseDuration; loop_.get_time() < end;) {
      const ClusterStatus status = co_await admin_.call_leader(GetStatusRequest{});
      RECKON_ASSERT(status.pgs.get_count(PgState::Healthy) == setup_.arguments.pg_count);
      ++progress_.operation_count;
    }
  }

  // Alternately marks node 0 out and in. Each change waits for the previous one, so none are
  // batched.
  Task<void> commit_epochs() {
    Epoch previous_epoch;
    for (const auto end = loop_.get_time() + kPhaseDuration; loop_.get_time() < end;) {
      const NodeAction action =
          progress_.operation_count++ % 2 == 0 ? NodeAction::Drain : NodeAction::CancelDrain;
      const Epoch epoch = co_await admin_.call_leader(ChangeNodesRequest{action, {NodeId{0}}});
      RECKON_ASSERT(std::exchange(previous_epoch, epoch) < epoch);
    }
  }

  const Setup& setup_;
  Progress& progress_;
  const std::deque<ChildProcess>& monitors_;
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
    monitors.emplace_back([&] { run_monitor(setup, id); });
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
  app.add_option("--nodes", arguments.node_count)->check(CLI::Range(3, 10'000));
  app.add_option("--pgs", arguments.pg_count)->check(CLI::PositiveNumber);
  app.add_option("--concurrency", arguments.concurrency, "Pgs that peer at once")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, argument_values);

  spdlog::set_level(spdlog::level::warn);
  reckon::run_benchmark(arguments);
  std::filesystem::remove_all(arguments.directory);
}
