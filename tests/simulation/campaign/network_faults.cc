// Partitions, and loss, delay, duplication and reordering of frames.

#include <spdlog/spdlog.h>

#include "simulation/campaign/fault_context.h"

namespace reckon::simulation {
namespace {

using Link = std::pair<const SimulatedMachine*, const SimulatedMachine*>;

Task<void> block_links(FaultContext& context, std::vector<Link> links, bool is_one_way) {
  for (size_t index = 0, count = links.size(); index < count && !is_one_way; ++index) {
    links.push_back({links[index].second, links[index].first});
  }
  for (const auto& [source, destination] : links) {
    spdlog::info("block the link from {} to {}", source->get_name(), destination->get_name());
    context.network.block_link(*source, *destination);
  }
  co_await context.sleep_for_fault_duration();
  spdlog::info("unblock {} links", links.size());
  for (const auto& [source, destination] : links) {
    context.network.unblock_link(*source, *destination);
  }
}

// Clients are on both sides, so that a minority side has requests to answer wrongly.
Task<void> separate_sides(FaultContext& context, std::array<SimulatedNetwork::Machines, 2> sides) {
  for (const SimulatedClient& client : context.cluster.get_clients()) {
    sides.at(context.random.draw_bool()).push_back(&client.get_machine());
  }
  std::vector<Link> links;
  for (const SimulatedMachine* source : sides[0]) {
    for (const SimulatedMachine* destination : sides[1]) links.emplace_back(source, destination);
  }
  return block_links(context, std::move(links), context.random.draw_bool(0.25));
}

Task<void> partition_cluster(FaultContext& context) {
  std::array<SimulatedNetwork::Machines, 2> sides;
  const double fraction = context.random.draw_element({0.2, 0.5});
  for (const SimulatedServer* server : context.cluster.get_servers()) {
    sides.at(context.random.draw_bool(fraction)).push_back(&server->get_machine());
  }
  return separate_sides(context, std::move(sides));
}

// The zone keeps its inner links, and some clients.
Task<void> partition_zone(FaultContext& context) {
  std::array<SimulatedNetwork::Machines, 2> sides;
  const std::vector<SimulatedServer*> zone_servers = context.draw_zone_servers();
  for (const SimulatedServer* server : context.cluster.get_servers()) {
    sides.at(std::ranges::count(zone_servers, server)).push_back(&server->get_machine());
  }
  return separate_sides(context, std::move(sides));
}

// Cuts one server off from most other servers, but not from the clients.
Task<void> partition_server(FaultContext& context) {
  const SimulatedMachine* const machine = &context.draw_server().get_machine();
  const double fraction = context.random.draw_element({0.5, 1.0, 1.0});
  const bool is_outbound = context.random.draw_bool();
  std::vector<Link> links;
  for (const SimulatedServer* server : context.cluster.get_servers()) {
    if (!context.random.draw_bool(fraction)) continue;
    const SimulatedMachine* const peer = &server->get_machine();
    links.push_back(is_outbound ? Link(machine, peer) : Link(peer, machine));
  }
  return block_links(context, std::move(links), context.random.draw_bool());
}

Task<void> break_link(FaultContext& context) {
  const Link link{&context.draw_machine(), &context.draw_machine()};
  return block_links(context, {link}, context.random.draw_bool());
}

Task<void> reset_connections(FaultContext& context) {
  context.draw_machine().get_process().get_transport().reset_connections();
  co_return;
}

template <double SimulatedNetworkOptions::* kProbability>
Task<void> degrade_network(FaultContext& context) {
  context.network.get_options().*kProbability = context.random.draw_element({0.002, 0.02, 0.1});
  co_await context.sleep_for_fault_duration();
  context.network.get_options().*kProbability = 0;
}

Task<void> lose_datagrams(FaultContext& context) {
  double& probability = context.network.get_options().datagrams.loss_probability;
  probability = context.random.draw_element({0.02, 0.2, 1.0});
  co_await context.sleep_for_fault_duration();
  probability = 0;
}

// Applies `kAction` to some frames of one type, or to some frames of one machine.
template <FrameAction kAction>
Task<void> filter_frames(FaultContext& context) {
  const MessageType type = context.draw_message_type();
  const SimulatedMachine* const machine =
      context.random.draw_bool(0.3) ? &context.draw_machine() : nullptr;
  const double probability = context.random.draw_element({0.1, 0.5});
  spdlog::info("filter frames of {}", machine ? machine->get_name() : fmt::format("type {}", type));
  context.network.set_frame_filter([=, &random = context.random](const SentFrame& sent) {
    const bool is_selected =
        machine ? sent.source == machine || sent.destination == machine : sent.frame.type == type;
    return is_selected && random.draw_bool(probability) ? kAction : FrameAction::Deliver;
  });
  co_await context.sleep_for_fault_duration();
  context.network.set_frame_filter(nullptr);
  co_await context.sleep_for_fault_duration();
  spdlog::info("release {} held frames", context.network.get_held_frame_count());
  context.network.release_held_frames(
      [&](const SentFrame& sent) { return sent.frame.type != context.retained_type; });
}

// Delivers frames after the request table has forgotten the retries that overtook them.
Task<void> delay_beyond_request_lifetime(FaultContext& context) {
  if (context.retained_type ||
      context.end_time - context.cluster.get_time() < kRequestLifetime / 2) {
    co_return;
  }
  const MessageType type =
      context.random.draw_bool() ? MutateRequest::kType : context.draw_message_type();
  context.retained_type = type;
  context.network.set_frame_filter([type, &random = context.random](const SentFrame& sent) {
    return sent.frame.type == type && random.draw_bool() ? FrameAction::Hold : FrameAction::Deliver;
  });
  co_await context.sleep_for(5s);
  context.network.set_frame_filter(nullptr);
  co_await context.sleep_for(kRequestLifetime + context.random.draw_duration(-3s, 3s));
  context.retained_type.reset();
  context.network.release_held_frames();
}

}  // namespace

std::vector<Fault> list_network_faults() {
  return {{"cluster_partition", partition_cluster},
          {"zone_partition", partition_zone},
          {"server_partition", partition_server},
          {"broken_link", break_link},
          {"machine_connection_reset", reset_connections},
          {"random_stalls", degrade_network<&SimulatedNetworkOptions::stall_probability>},
          {"random_resets", degrade_network<&SimulatedNetworkOptions::reset_probability>},
          {"frame_duplication", degrade_network<&SimulatedNetworkOptions::duplicate_probability>},
          {"datagram_loss", lose_datagrams},
          {"long_frame_delay", delay_beyond_request_lifetime},
          {"frame_loss", filter_frames<FrameAction::Drop>},
          {"frame_reordering", filter_frames<FrameAction::Hold>}};
}

}  // namespace reckon::simulation
