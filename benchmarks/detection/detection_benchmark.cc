// Measures failure detection on a simulated noisy network: how often healthy nodes are marked down,
// and how long a failed node or rack stalls writes. Processing takes no simulated time, so the
// figures are those of the protocol alone.

#include <CLI/CLI.hpp>

#include "common/event_counter.h"
#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {
namespace {

constexpr uint32_t kRackCount = 6;
constexpr uint32_t kRackSize = 20;
// The put rate of a node when 600 nodes serve 400,000 `video` operations a second.
constexpr int kPutsPerNodePerSecond = 67;

struct Arguments {
  std::string fault;
  uint32_t failed_node_count = kRackSize;
  uint64_t seed = 1;
  int duration_s = 2;
  double stall_probability = 0;
  int pauses_per_s = 0;
};

ClusterOptions make_cluster_options() {
  return {.monitor_count = 5,
          .node_count = kRackCount * kRackSize,
          .rack_count = kRackCount,
          .pool = {.name = "default", .pg_count = 8192},
          .network = {.min_latency = 1ms, .max_latency = 2500us}};
}

class DetectionBenchmark {
 public:
  explicit DetectionBenchmark(const Arguments& arguments)
      : arguments_(arguments), cluster_(arguments.seed, make_cluster_options()) {}

  void run() {
    cluster_.start();
    cluster_.run_for(5s);
    SimulatedClient& client = cluster_.add_client();
    client.get_tasks().spawn(send_puts(client));
    cluster_.run_for(1s);
    cluster_.get_network().get_options().stall_probability = arguments_.stall_probability;
    if (arguments_.pauses_per_s > 0) client.get_tasks().spawn(inject_pauses(client));
    cluster_.run_for(cluster_.get_random().draw_duration(0ms, 100ms));

    max_put_latency_ = {};
    const Epoch first_epoch = cluster_.get_latest_map()->get_epoch();
    if (arguments_.fault != "none") fmt::print("down_after_ms={} ", fail_nodes() / 1ms);
    cluster_.run_for(arguments_.duration_s * 1s);
    fmt::print("longest_put_ms={} epochs={} nodes_marked_down={} slow_peer_reports={}\n",
               max_put_latency_ / 1ms,
               cluster_.get_latest_map()->get_epoch().value - first_epoch.value,
               get_event_counter("monitor_node_marked_down").load(),
               get_event_counter("node_slow_peer").load());
  }

 private:
  Task<void> send_puts(SimulatedClient& client) {
    const Duration interval = Duration(1s) / (kPutsPerNodePerSecond * kRackCount * kRackSize);
    for (uint64_t index = 0;; ++index) {
      client.get_core().put(
          "default", fmt::to_string(index), Bytes::copy_from("value"), {},
          [this, start_time = cluster_.get_time()](const Result<Version>& result) {
            RECKON_ASSERT(result, "{}", result.error().message);
            max_put_latency_ = std::max(max_put_latency_, cluster_.get_time() - start_time);
          });
      co_await sleep_for(client.get_process(), interval);
    }
  }

  Task<void> inject_pauses(SimulatedClient& client) {
    while (true) {
      const uint32_t id = cluster_.get_random().draw_integer(0, kRackCount * kRackSize - 1);
      client.get_tasks().spawn(pause_link(cluster_.get_node(NodeId{id}).get_machine()));
      co_await sleep_for(client.get_process(), Duration(1s) / arguments_.pauses_per_s);
    }
  }

  // A machine on a busy host pauses several times in a row.
  Task<void> pause_link(const SimulatedMachine& machine) {
    SeededRandom& random = cluster_.get_random();
    for (uint64_t count = random.draw_integer(1, 3); count > 0; --count) {
      cluster_.get_network().isolate_machine(machine);
      co_await sleep_for(cluster_.get_admin_process(), random.draw_duration(100ms, 500ms));
      cluster_.get_network().rejoin_machine(machine);
      co_await sleep_for(cluster_.get_admin_process(), random.draw_duration(100ms, 500ms));
    }
  }

  // Fails nodes of the first rack, and returns the time until all of them are down.
  Duration fail_nodes() {
    const Duration start_time = cluster_.get_time();
    std::vector<NodeId> ids;
    for (uint32_t index = 0; index < arguments_.failed_node_count; ++index) {
      SimulatedNode& node = cluster_.get_node(ids.emplace_back(index * kRackCount));
      if (arguments_.fault == "kill") {
        node.crash();
      } else {
        node.get_process().pause();
      }
    }
    RECKON_ASSERT(cluster_.run_until([&] {
      const MapPointer map = cluster_.get_latest_map();
      return std::ranges::none_of(ids, [&](NodeId id) { return map->get_liveness(id).is_up; });
    }));
    return cluster_.get_time() - start_time;
  }

  Arguments arguments_;
  Duration max_put_latency_{};
  SimulatedCluster cluster_;
};

}  // namespace
}  // namespace reckon::simulation

int main(int argc, char** argv) {
  reckon::simulation::Arguments arguments;
  CLI::App app("Measures failure detection among 120 simulated nodes under a load of puts.");
  app.option_defaults()->always_capture_default();
  app.add_option("fault", arguments.fault)
      ->required()
      ->check(CLI::IsMember({"none", "kill", "pause"}));
  app.add_option("--failed-nodes", arguments.failed_node_count, "How many nodes of one rack fail")
      ->check(CLI::Range(1U, reckon::simulation::kRackSize));
  app.add_option("--seed", arguments.seed, "The seed of the simulation");
  app.add_option("--duration", arguments.duration_s, "Simulated seconds after the fault");
  app.add_option("--stalls", arguments.stall_probability,
                 "The probability that a frame is delayed by up to 300 ms");
  app.add_option("--pauses", arguments.pauses_per_s,
                 "Nodes per second whose link pauses one to three times for 100 to 500 ms");
  CLI11_PARSE(app, argc, argv);
  reckon::simulation::DetectionBenchmark(arguments).run();
}
