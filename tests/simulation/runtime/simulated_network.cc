#include "simulation/runtime/simulated_network.h"

#include <spdlog/spdlog.h>

#include "simulation/runtime/simulated_machine.h"

namespace reckon {

void SimulatedNetwork::block_link(const SimulatedMachine& source,
                                  const SimulatedMachine& destination) {
  blocked_links_.emplace(&source, &destination);
}

void SimulatedNetwork::unblock_link(const SimulatedMachine& source,
                                    const SimulatedMachine& destination) {
  blocked_links_.erase(std::pair(&source, &destination));
}

void SimulatedNetwork::partition_machines(const Machines& first_side, const Machines& second_side) {
  for (const SimulatedMachine* first : first_side) {
    for (const SimulatedMachine* second : second_side) {
      block_link(*first, *second);
      block_link(*second, *first);
    }
  }
}

void SimulatedNetwork::heal_partitions() {
  blocked_links_.clear();
  blocked_ports_.clear();
  isolated_machines_.clear();
}

bool SimulatedNetwork::is_reachable(const SimulatedMachine& source,
                                    const SimulatedMachine& destination) const {
  if (&source == &destination) return true;
  if (&source == exempt_machine_ || &destination == exempt_machine_) return destination.has_power();
  return destination.has_power() && !isolated_machines_.contains(&source) &&
         !isolated_machines_.contains(&destination) &&
         !blocked_links_.contains(std::pair(&source, &destination));
}

void SimulatedNetwork::release_held_frames(const std::function<bool(const SentFrame&)>& predicate) {
  for (HeldFrame& held : std::exchange(held_frames_, {})) {
    if (!predicate || predicate(held.sent)) {
      held.transmit(std::move(held.sent.frame));
    } else {
      held_frames_.push_back(std::move(held));
    }
  }
}

FrameAction SimulatedNetwork::inspect_frame(const SentFrame& sent) {
  const Frame& frame = sent.frame;
  if (spdlog::should_log(spdlog::level::trace)) {
    constexpr std::array kKindNames = {"request", "reply", "error reply", "notice"};
    spdlog::trace("sends {} to {}: type={} call_id={} size={}",
                  kKindNames.at(static_cast<size_t>(frame.kind)),
                  sent.destination ? sent.destination->get_name() : "an unused address", frame.type,
                  frame.call_id, frame.body.size());
  }
  events_.add_to_fingerprint(std::hash<std::string_view>()(frame.body.view()));
  for (const FrameObserver& observer : observers_) observer(sent);
  return filter_ ? filter_(sent) : FrameAction::Deliver;
}

Duration SimulatedNetwork::draw_latency() {
  SeededRandom& random = events_.get_random();
  Duration latency = random.draw_duration(options_.min_latency,
                                          std::max(options_.min_latency, options_.max_latency));
  if (random.draw_bool(options_.stall_probability)) {
    latency += random.draw_duration(0ms, options_.max_stall);
  }
  // Rounding the arrival time lets frames from several connections share a loop iteration.
  constexpr Duration kResolution = 50us;
  return latency + kResolution - (events_.get_time() + latency) % kResolution;
}

SimulatedTransport* SimulatedNetwork::find_listener(const Address& address) const {
  const auto rule = forwarded_addresses_.find(address);
  const auto listener =
      listeners_.find(rule == forwarded_addresses_.end() ? address : rule->second);
  return listener == listeners_.end() ? nullptr : listener->second;
}

}  // namespace reckon
