// Measures three monitors, each on its own thread with real sockets, TLS and disk. One more thread
// plays the storage nodes, each with its own connections, heartbeats and map watch.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "common/assertion.h"
#include "config/secret.h"
#include "disk/posix_file_system.h"
#include "map/placement.h"
#include "monitor/monitor.h"
#include "net/tls_transport.h"
#include "protocol/admin_messages.h"
#include "protocol/pg_record_messages.h"
#include "rpc/leader_connection.h"

namespace reckon {
namespace {

constexpr uint32_t kMonitorCount = 3;
constexpr uint32_t kRackSize = 40;
constexpr int kPeeringRoundCount = 5;
constexpr Duration kPhaseDuration = 3s;
constexpr LeaderCallOptions kCallOptions{.total_timeout = 1min, .attempt_timeout = 1min};

struct Arguments {
  std::filesystem::path directory;
  uint16_t base_port = 7100;
  uint32_t node_count = 1000;
  uint32_t pg_count = 32768;
  // About as many pgs as have a member in one rack of 25.
  uint32_t concurrency = 4096;
};

class MonitorThread {
 public:
  MonitorThread(const std::filesystem::path& directory, const MonitorOptions& options,
                const ClusterSeed& seed)
      : thread_([=, this] {
          const auto file_system = open_posix_file_system(loop_, directory).value();
          RECKON_ASSERT(create_monitor_state(*file_system, options.id, seed));
          TlsTransport transport(loop_, options.monitor_key);
          const auto monitor = Monitor::start(options, loop_, transport, *file_system);
          RECKON_ASSERT(monitor, "{}", monitor.error().message);
          RECKON_ASSERT(loop_.run());
        }) {}
  ~MonitorThread() { loop_.stop(); }

  Duration get_cpu_time() {
    clockid_t clock{};
    timespec time{};
    pthread_getcpuclockid(thread_.native_handle(), &clock);
    clock_gettime(clock, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }

 private:
  EventLoop loop_;
  std::jthread thread_;
};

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

class Benchmark {
 public:
  explicit Benchmark(const Arguments& arguments) : arguments_(arguments) {
    const AccessKey node_key{"node", generate_secret(), Role::Node};
    MonitorOptions options{.monitor_key = {"monitor", generate_secret(), Role::Monitor}};
    for (uint32_t id = 0; id < kMonitorCount; ++id) {
      addresses_.push_back(fmt::format("127.0.0.1:{}", arguments.base_port + id));
      options.monitors.push_back({MonitorId{id}, addresses_.back()});
    }
    const ClusterSeed seed{
        ClusterId{1}, options.monitors, {options.monitor_key, node_key, admin_key_}};
    for (const MonitorInfo& monitor : seed.monitors) {
      options.id = monitor.id;
      options.listen_address = monitor.address;
      monitors_.emplace_back(arguments.directory / std::to_string(monitor.id.value), options, seed);
    }
    admin_.emplace(loop_, admin_key_, addresses_);
    while (nodes_.size() < arguments.node_count) nodes_.emplace_back(loop_, node_key, addresses_);
  }

  void run_phases() {
    measure_phase("election", 1, [&](uint32_t) { return create_pool(); });
    measure_phase("registrations", nodes_.size(), [&](uint32_t id) { return start_node(id); });
    measure_phase("first maps", 1, [&](uint32_t) { return sleep_for(loop_, kPhaseDuration); });
    measure_phase("idle", 1, [&](uint32_t) { return fetch_map_and_sleep(); });
    measure_phase("pg requests", arguments_.concurrency,
                  [&](uint32_t index) { return peer_pgs(index); });
    measure_phase("status", 1, [&](uint32_t) { return repeat_status(); });
    measure_phase("epochs", 1, [&](uint32_t) { return commit_epochs_in_background(); });
  }

 private:
  // Runs `task_count` tasks concurrently, and prints one line.
  void measure_phase(std::string_view name, uint32_t task_count,
                     const std::function<Task<void>(uint32_t)>& make_task) {
    std::array<Duration, kMonitorCount> cpu_times{};
    std::ranges::transform(monitors_, cpu_times.begin(), &MonitorThread::get_cpu_time);
    const MonotonicTime start_time = loop_.get_time();
    operation_count_ = 0;
    max_heartbeat_latency_ = {};
    running_task_count_ = task_count;
    for (uint32_t index = 0; index < task_count; ++index) {
      tasks_.spawn(track_task(make_task(index)));
    }
    RECKON_ASSERT(loop_.run());

    const std::chrono::duration<double> elapsed = loop_.get_time() - start_time;
    for (uint32_t id = 0; id < kMonitorCount; ++id) {
      cpu_times[id] = monitors_[id].get_cpu_time() - cpu_times[id];
    }
    fmt::print(
        "{:14} {:5.2f} s {:7.0f}/s  monitor CPU {:4.1f}% to {:4.1f}%  slowest heartbeat {} ms\n",
        name, elapsed.count(), operation_count_ / elapsed.count(),
        100 * std::ranges::min(cpu_times) / elapsed, 100 * std::ranges::max(cpu_times) / elapsed,
        max_heartbeat_latency_ / 1ms);
  }

  Task<void> track_task(Task<void> task) {
    co_await task;
    if (--running_task_count_ == 0) loop_.stop();
  }

  Task<void> create_pool() {
    co_await admin_->call_leader(
        CreatePoolRequest{.name = "default", .pg_count = arguments_.pg_count});
  }

  Task<void> start_node(uint32_t id) {
    // The address is never probed, because no node disconnects or registers twice.
    const NodeInfo node{NodeId{id},
                        addresses_[0],
                        fmt::format("rack{}", id / kRackSize),
                        fmt::format("host{}", id),
                        kUnitWeight,
                        StoreId{loop_.generate_random()}};
    const auto reply =
        co_await nodes_[id].call_leader(RegisterNodeRequest{.node = node, .process_nonce = 1});
    tasks_.spawn(watch_map(id));
    tasks_.spawn(send_heartbeats(id, reply.boot_id));
    ++operation_count_;
  }

  Task<void> send_heartbeats(uint32_t id, BootId boot_id) {
    constexpr Duration kInterval = 100ms;
    co_await sleep_for(loop_, Duration(loop_.generate_random() % kInterval.count()));
    HeartbeatRequest request{.node_id = NodeId{id}, .boot_id = boot_id, .access_key_version = 1};
    while (true) {
      const MonotonicTime send_time = loop_.get_time();
      request.map_stamp = nodes_[id].map_stamp;
      RECKON_ASSERT(co_await call_monitor(id, request));
      const Duration latency = loop_.get_time() - send_time;
      max_heartbeat_latency_ = std::max(max_heartbeat_latency_, latency);
      co_await sleep_for(loop_, kInterval - std::min(latency, kInterval));
    }
  }

  Task<void> watch_map(uint32_t id) {
    while (true) {
      const auto reply = co_await call_monitor(id, WatchMapRequest{nodes_[id].map_stamp});
      const MapUpdateContent content = decode_map_update(reply.value().map_update).value();
      if (!content.deltas.empty()) nodes_[id].map_stamp = content.deltas.back().stamp;
    }
  }

  template <typename Request>
  Future<Result<typename Request::Reply>> call_monitor(uint32_t id, const Request& request) {
    return nodes_[id].messenger.call(addresses_[id % kMonitorCount], request,
                                     {1min, Channel::Control});
  }

  Task<void> fetch_map_and_sleep() {
    map_ = apply_map_update(nullptr, co_await admin_->call_leader(ReadMapRequest{})).value();
    co_await sleep_for(loop_, kPhaseDuration);
  }

  Task<void> peer_pgs(uint32_t first_index) {
    for (uint32_t index = first_index; index < arguments_.pg_count;
         index += arguments_.concurrency) {
      co_await peer_pg(index);
    }
  }

  Task<void> peer_pg(uint32_t index) {
    const PgId pg{map_->get_pools().front().id, index};
    const std::vector<Member> members = get_members(*map_, compute_replica_set(*map_, pg));
    Caller& primary = nodes_[members.front().node_id.value];
    for (uint64_t round = 1; round <= kPeeringRoundCount; ++round) {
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
      RECKON_ASSERT(swapped.writable == activation, "a node was marked down");
      co_await primary.call_leader(
          UpdateHolderRequest{pg, activation.id, members[0].store_id, history});
      operation_count_ += 3;
    }
  }

  Task<void> repeat_status() {
    for (const auto end = loop_.get_time() + kPhaseDuration; loop_.get_time() < end;) {
      const ClusterStatus status = co_await admin_->call_leader(GetStatusRequest{});
      RECKON_ASSERT(status.pgs.get_count(PgState::Healthy) == arguments_.pg_count);
      ++operation_count_;
    }
  }

  // Uses a separate loop, so that the simulated nodes do not add to each request's latency.
  Task<void> commit_epochs_in_background() {
    const auto run_loop = [this] {
      EventLoop loop;
      Caller admin(loop, admin_key_, addresses_);
      TaskScope tasks;
      tasks.spawn(commit_epochs(loop, admin));
      RECKON_ASSERT(loop.run());
    };
    const Future<> completion;
    loop_.run_in_background(run_loop, completion.get_callback());
    co_await completion;
  }

  // Alternately marks node 0 out and in. Each change waits for the previous one, so none are
  // batched.
  Task<void> commit_epochs(EventLoop& loop, Caller& admin) {
    for (const auto end = loop_.get_time() + kPhaseDuration; loop_.get_time() < end;) {
      const NodeAction action =
          operation_count_++ % 2 == 0 ? NodeAction::Drain : NodeAction::CancelDrain;
      const Epoch epoch = co_await admin.call_leader(ChangeNodesRequest{action, {NodeId{0}}});
      RECKON_ASSERT(epoch.value == map_->get_epoch().value + operation_count_);
    }
    loop.stop();
  }

  Arguments arguments_;
  AccessKey admin_key_{"admin", generate_secret(), Role::Admin};
  std::vector<Address> addresses_;
  EventLoop loop_;
  std::optional<Caller> admin_;
  std::deque<Caller> nodes_;
  std::deque<MonitorThread> monitors_;
  MapPointer map_;
  uint32_t running_task_count_ = 0;
  uint64_t operation_count_ = 0;
  Duration max_heartbeat_latency_{};
  TaskScope tasks_;
};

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
  reckon::Benchmark(arguments).run_phases();
  std::filesystem::remove_all(arguments.directory);
}
