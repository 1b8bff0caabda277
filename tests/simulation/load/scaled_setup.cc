#include "simulation/load/scaled_setup.h"

#include <ostream>

#include "protocol/link_messages.h"
#include "protocol/peer_messages.h"

namespace reckon::simulation {
namespace {

constexpr uint32_t kNodesPerRealMachine = 4;
constexpr Duration kFlapInterval = 10s;

// Returns whether the number of such frames between servers is proportional to the clients' load.
bool is_load_frame(const Frame& frame) {
  constexpr size_t kMaxRelayedPingSize = 128;
  if (frame.type == ForwardRequest::kType || frame.type == ForwardedRequest::kType)
    return frame.body.size() > kMaxRelayedPingSize;
  return frame.type == AppendRequest::kType || frame.type == CommitNotice::kType ||
         frame.type == ConfirmRequest::kType || frame.type == LookupRequest::kType;
}

double get_packet_rate(const ScaledSetup& setup) {
  return setup.capacity * ScaledSetup::kPacketsPerOperation;
}

std::shared_ptr<SimulatedLink> make_link(const ScaledSetup& setup, double packets_per_second) {
  return std::make_shared<SimulatedLink>(
      SimulatedLinkOptions{packets_per_second, setup.bytes_per_second, setup.max_queue_delay});
}

ClusterOptions make_cluster_options(const ScaledSetup& setup) {
  const SimulatedLinkOptions client_link{
      setup.client_link_factor * get_packet_rate(setup) / setup.rack_count,
      setup.client_link_factor * setup.bytes_per_second, setup.max_queue_delay};
  const double background_weight =
      setup.capacity / setup.real_capacity * setup.real_node_count / setup.node_count;
  return {.monitor_count = setup.monitor_count,
          .node_count = setup.node_count,
          .rack_count = setup.rack_count,
          .nodes_per_host = kNodesPerRealMachine,
          .pool = {.name = "default", .pg_count = 2048},
          .is_damping_enabled = false,
          .network = {.min_latency = 500us,
                      .max_latency = 1ms,
                      .tcp = SimulatedTcpOptions{.background_packet_weight = background_weight,
                                                 .is_load_frame = is_load_frame}},
          .client_links = {setup.rack_count, client_link},
          .store = kLoadStoreOptions};
}

double divide(double dividend, double divisor) { return divisor > 0 ? dividend / divisor : 0; }

}  // namespace

ScaledRun::ScaledRun(const ScaledSetup& setup, uint64_t seed)
    : setup_(setup), cluster_(seed, make_cluster_options(setup)) {
  cluster_.start();
  RECKON_ASSERT(measure_convergence_time(cluster_, 2min), "the new cluster did not converge");
  load_.emplace(cluster_, setup.client_count, setup.write_fraction);
  load_->set_zipf_exponent(setup.zipf_exponent);
  if (setup.preloaded_key_count > 0)
    load_->preload_objects(setup.preloaded_key_count, setup.object_size);
  // The servers get their links only now, because a cluster's first peering is not scaled down.
  const double packet_rate = get_packet_rate(setup);
  std::map<std::string, std::shared_ptr<SimulatedLink>> rack_links;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    std::shared_ptr<SimulatedLink>& link = rack_links[node.get_options().rack];
    if (!link) link = make_link(setup, packet_rate / setup.rack_count);
    node.get_machine().set_link(link);
  }
  rack_links.at(cluster_.get_node(NodeId{setup.rack_count - 1}).get_options().rack)
      ->get_options()
      .packets_per_second *= setup.slow_link_factor;
  for (SimulatedMonitor& monitor : cluster_.get_monitors()) {
    const auto link = make_link(setup, packet_rate * kNodesPerRealMachine / setup.real_node_count);
    // At this rate, the few packets of one request would otherwise take up to 100 ms.
    link->get_options().burst_duration = 100ms;
    monitor.get_machine().set_link(link);
  }
  if (setup.mean_client_lifetime > 0s) load_->start_replacing_clients(setup.mean_client_lifetime);
  cluster_.get_network().add_frame_observer([this](const SentFrame& sent) {
    if (sent.source->get_name().starts_with("client") &&
        sent.destination->get_name().starts_with("monitor")) {
      ++totals_.monitor_request_count;
    }
  });
  checked_map_ = cluster_.get_latest_map();
  count_nodes_marked_down();
  record_counters();
}

void ScaledRun::start_flapping_rack() {
  is_rack_flapping_ = true;
  for (uint32_t id = 0; id < setup_.node_count; id += setup_.rack_count) {
    SimulatedNode& node = cluster_.get_node(NodeId{id});
    node.crash();
    cluster_.schedule_event(kFlapInterval / 2, [&node] { node.start(); });
  }
  cluster_.schedule_event(kFlapInterval, [this] { start_flapping_rack(); });
}

void ScaledRun::run_with_clients_cut_off(double operations_per_second, Duration duration) {
  // A client that starts meanwhile shares one of these links.
  const auto set_links_up = [this](bool is_up) {
    for (const SimulatedClient& client : cluster_.get_clients())
      client.get_machine().get_link()->get_options().is_up = is_up;
  };
  set_links_up(false);
  load_->run_at_rate(operations_per_second, duration);
  set_links_up(true);
}

void ScaledRun::count_nodes_marked_down() {
  cluster_.schedule_event(10ms, [this] { count_nodes_marked_down(); });
  const MapPointer map = cluster_.get_latest_map();
  if (map->get_epoch() == checked_map_->get_epoch()) return;
  for (const NodeInfo& node : map->get_nodes()) {
    if (is_rack_flapping_ && node.id.value % setup_.rack_count == 0) continue;
    const NodeLiveness before = checked_map_->get_liveness(node.id);
    const NodeLiveness after = map->get_liveness(node.id);
    if (before.is_up && (!after.is_up || after.boot_id != before.boot_id))
      ++totals_.marked_down_count;
  }
  checked_map_ = map;
}

void ScaledRun::record_counters() {
  cluster_.schedule_event(1s, [this] { record_counters(); });
  TrafficCounters& counters = counters_.emplace_back(totals_);
  counters.success_count = load_->get_success_count();
  counters.send_count = load_->get_send_count();
  counters.connection_count = cluster_.get_network().get_connection_count();
  for (uint32_t id = 0; id < setup_.rack_count; ++id) {
    const SimulatedLink::Counters& link =
        cluster_.get_node(NodeId{id}).get_machine().get_link()->get_counters();
    counters.packet_count += link.packet_count;
    counters.drop_count += link.drop_count;
  }
}

void ScaledRun::print_table(std::ostream& stream, Duration interval) const {
  constexpr std::string_view kFormat =
      "{:>6} {:>7} {:>7} {:>8} {:>9} {:>6} {:>8.2f} {:>8.2f} {:>8} {:>5} {:>8.0f}% {:>4.0f}%\n";
  stream << "second offered goodput read_p99 write_p99 failed sends/ok conns/ok monitors  down "
            "link_load drops\n";
  const size_t step = interval / 1s;
  for (size_t second = 0; second + step < counters_.size(); second += step) {
    const LoadSummary summary = load_->summarize_interval(second * 1s, second * 1s + interval);
    const auto get_increase = [&](auto member) {
      return static_cast<double>(counters_[second + step].*member - counters_[second].*member);
    };
    const double success_count = get_increase(&TrafficCounters::success_count);
    const double packet_count = get_increase(&TrafficCounters::packet_count);
    const double packet_limit = 2 * get_packet_rate(setup_) * static_cast<double>(step);
    stream << fmt::format(
        kFormat, second, summary.operation_count / step, std::lround(summary.successes_per_second),
        format_latency(summary.read_p99), format_latency(summary.write_p99), summary.failure_count,
        divide(get_increase(&TrafficCounters::send_count), success_count),
        divide(get_increase(&TrafficCounters::connection_count), success_count),
        get_increase(&TrafficCounters::monitor_request_count),
        get_increase(&TrafficCounters::marked_down_count), 100 * packet_count / packet_limit,
        100 * divide(get_increase(&TrafficCounters::drop_count), packet_count));
  }
}

}  // namespace reckon::simulation
