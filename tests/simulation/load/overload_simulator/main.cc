// Prints how a scaled-down cluster behaves before, during and after an overload or a cut-off.

#include <CLI/CLI.hpp>
#include <iostream>

#include "common/event_counter.h"
#include "simulation/load/scaled_setup.h"

namespace reckon::simulation {
namespace {

// Prints the events and requests of each `interval` from now on.
void print_events(SimulatedCluster& cluster, Duration interval,
                  std::map<std::string, uint64_t> previous_counts, Duration time = 0s) {
  std::cout << time / 1s << " s:";
  for (const auto& [name, count] : get_event_counts()) {
    const uint64_t increase = count - std::exchange(previous_counts[name], count);
    if (increase > 0 && time > 0s) std::cout << ' ' << name << '=' << increase;
  }
  std::cout << '\n';
  cluster.schedule_event(interval, [=, &cluster] {
    print_events(cluster, interval, previous_counts, time + interval);
  });
}

void count_request(const SentFrame& sent) {
  if (sent.frame.kind != FrameKind::Request) return;
  ++get_event_counter(fmt::format("{}_sent_{}", sent.source->get_name().front(), sent.frame.type));
}

int run_program(int argument_count, char** arguments) {
  CLI::App app(
      "Runs independent clients on a simulated cluster whose links have a finite packet rate.");
  app.option_defaults()->always_capture_default();
  ScaledSetup setup = kSetupA;
  uint64_t seed = 1;
  double load_factor = 2;
  size_t closed_loop_count = 0;
  unsigned warmup_seconds = 5;
  unsigned overload_seconds = 15;
  unsigned cut_off_seconds = 0;
  unsigned recovery_seconds = 15;
  unsigned interval_seconds = 1;
  bool is_steady = false;
  bool prints_events = false;
  app.add_option_function<std::string>(
         "--setup", [&](const std::string& name) { setup = name == "A" ? kSetupA : kSetupF; },
         "A (default): 450 quiet clients, 60 nodes. F: 75 clients with 20 requests a second, 300 "
         "nodes.")
      ->check(CLI::IsMember({"A", "F"}));
  app.add_option("--seed", seed);
  app.add_option("--warmup", warmup_seconds, "Seconds at the normal rate");
  app.add_option("--overload", overload_seconds, "Then, seconds at --load times the capacity");
  app.add_option("--load", load_factor)->check(CLI::PositiveNumber);
  app.add_option("--closed-loop", closed_loop_count, "Operations in flight, instead of --load");
  app.add_option("--cut-off", cut_off_seconds, "Then, seconds in which no client reaches anything");
  app.add_option("--recovery", recovery_seconds, "Then, seconds at the normal rate");
  app.add_option("--interval", interval_seconds, "Seconds for each row")
      ->check(CLI::PositiveNumber);
  app.add_flag("--steady", is_steady, "Does not kill a rack every 10 s");
  app.add_flag("--events", prints_events,
               "Also prints event counts, and requests by role and type");
  app.option_defaults()->always_capture_default(false)->group("Changes to the setup");
  app.add_option("--nodes", setup.node_count)->check(CLI::Range(setup.rack_count, 1000U));
  app.add_option("--machines", setup.rack_count, "Storage machines, each of which is one rack")
      ->check(CLI::Range(3U, 1000U));
  app.add_option("--clients", setup.client_count)->check(CLI::PositiveNumber);
  app.add_option_function<unsigned>(
      "--lifetime", [&](unsigned seconds) { setup.mean_client_lifetime = seconds * 1s; },
      "Mean seconds until a client is replaced; 0 for never");
  app.add_option("--capacity", setup.capacity, "Operations per second that the links carry")
      ->check(CLI::PositiveNumber);
  app.add_option("--normal-rate", setup.normal_rate, "Operations per second")
      ->check(CLI::PositiveNumber);
  app.add_option("--client-link-factor", setup.client_link_factor,
                 "The clients' packet rate over the nodes'")
      ->check(CLI::PositiveNumber);
  app.add_option_function<unsigned>(
      "--queue-ms", [&](unsigned delay) { setup.max_queue_delay = delay * 1ms; },
      "The longest wait at a link");
  app.add_option("--slow-link-factor", setup.slow_link_factor,
                 "One storage machine's packet rate over the others'")
      ->check(CLI::PositiveNumber);
  app.add_option("--write-fraction", setup.write_fraction)->check(CLI::Range(0.0, 1.0));
  app.add_option("--zipf-exponent", setup.zipf_exponent, "Of the keys' popularity")
      ->check(CLI::Range(0.0, 0.99));
  app.add_option("--objects", setup.preloaded_key_count, "Objects to write first");
  app.add_option("--size", setup.object_size, "Bytes in each of them");
  app.add_option("--link-bytes", setup.bytes_per_second, "Bytes per second of a storage machine")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);

  ScaledRun run(setup, seed);
  OpenLoopLoad& load = run.get_load();
  if (prints_events) {
    run.get_cluster().get_network().add_frame_observer(count_request);
    print_events(run.get_cluster(), interval_seconds * 1s, {});
  }
  if (!is_steady) run.get_cluster().schedule_event(3s, [&run] { run.start_flapping_rack(); });
  load.run_at_rate(setup.normal_rate, warmup_seconds * 1s);
  if (closed_loop_count > 0) {
    load.measure_closed_loop_rate(closed_loop_count, overload_seconds * 1s);
  } else {
    load.run_at_rate(load_factor * setup.capacity, overload_seconds * 1s);
  }
  run.run_with_clients_cut_off(setup.normal_rate, cut_off_seconds * 1s);
  load.run_at_rate(setup.normal_rate, recovery_seconds * 1s);
  const Duration end_time = load.get_time();
  load.finish_operations();
  run.print_table(std::cout, interval_seconds * 1s);
  std::cout << load.summarize_interval(0s, end_time)
            << " sends_per_success=" << load.get_sends_per_success() << '\n';
  return 0;
}

}  // namespace
}  // namespace reckon::simulation

int main(int argument_count, char** arguments) {
  return reckon::simulation::run_program(argument_count, arguments);
}
