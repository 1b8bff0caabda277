#include "simulation/checks/quorum_checker.h"

#include "simulation/checks/call_observer.h"

namespace reckon::simulation {
namespace {

using Registration = LeaderRequest<RegisterNodeRequest>;
using PgActivation = LeaderRequest<ActivatePgRequest>;

constexpr MessageType kFirstMonitorToMonitorType{500};

}  // namespace

QuorumChecker::QuorumChecker(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.get_network().add_delivery_observer([this](const SentFrame& sent) {
    if (sent.frame.type >= kFirstMonitorToMonitorType) {
      last_delivery_times_[{sent.source, sent.destination}] = cluster_.get_time();
    }
  });
  cluster.get_network().add_frame_observer([this](const SentFrame& sent) {
    if (const auto registration = decode_message<Registration>(sent)) {
      registration_times_.try_emplace(registration->body.process_nonce, cluster_.get_time());
    } else if (const auto activation = decode_message<PgActivation>(sent)) {
      activation_times_.try_emplace({activation->body.pg, activation->body.activation.id},
                                    cluster_.get_time());
    }
  });
  observe_calls<HeartbeatRequest>(cluster, [this](const auto& call) {
    if (call.reply.lease) check_majority_since(call.send_time, "a lease");
  });
  observe_calls<Registration>(cluster, [this](const auto& call) {
    const auto* const reply = std::get_if<1>(&call.reply);
    if (reply && reply->body.is_registered) {
      check_majority_since(registration_times_.at(call.request.body.process_nonce), "a boot id");
    }
  });
  observe_calls<PgActivation>(cluster, [this](const auto& call) {
    const ActivatePgRequest& request = call.request.body;
    const auto* const reply = std::get_if<1>(&call.reply);
    if (reply && reply->body.get_latest_activation().id == request.activation.id) {
      check_majority_since(activation_times_.at({request.pg, request.activation.id}),
                           "an activation");
    }
  });
}

void QuorumChecker::check_majority_since(Duration time, std::string_view grant) {
  const auto& monitors = cluster_.get_monitors();
  size_t member_count = monitors.size();
  const auto has_heard_majority = [&](const SimulatedMonitor& receiver) {
    return 2 * std::ranges::count_if(monitors,
                                     [&](const SimulatedMonitor& sender) {
                                       return &sender == &receiver ||
                                              last_delivery_times_[{&sender.get_machine(),
                                                                    &receiver.get_machine()}] >=
                                                  time;
                                     }) >
           static_cast<ptrdiff_t>(member_count);
  };
  if (std::ranges::any_of(monitors, has_heard_majority)) return;
  // Some of the monitors may not be members. An addition may be later than the commit, and the map
  // shows it only once it has committed too.
  for (const SimulatedMonitor& monitor : monitors) {
    if (!monitor.get_map()) continue;
    member_count = std::min({member_count, monitor.get_monitor()->get_statistics().monitor_count,
                             monitor.get_map()->get_monitors().size()});
  }
  RECKON_ASSERT(std::ranges::any_of(monitors, has_heard_majority),
                "P5: the monitors granted {} requested at {:.6f} s without a majority", grant,
                time / 1.0s);
}

}  // namespace reckon::simulation
