#include "simulation/checks/quorum_checker.h"

#include "monitor/relay_messages.h"
#include "protocol/membership_messages.h"
#include "simulation/checks/call_observer.h"

namespace reckon::simulation {
namespace {

using Registration = LeaderRequest<RegisterNodeRequest>;
using PgActivation = LeaderRequest<ActivatePgRequest>;
using MonitorChange = LeaderRequest<ChangeMonitorsRequest>;

MonitorId get_id(SimulatedMonitor& monitor) { return monitor.get_options().id; }

}  // namespace

QuorumChecker::QuorumChecker(SimulatedCluster& cluster) : cluster_(cluster) {
  observe_membership();
  observe_grants();
}

void QuorumChecker::observe_membership() {
  cluster_.get_network().add_delivery_observer([this](const SentFrame& sent) {
    if (sent.frame.kind != FrameKind::Reply) return;
    SimulatedMonitor* const receiver = find_monitor(sent.destination);
    SimulatedMonitor* const sender = receiver != nullptr ? find_monitor(sent.source) : nullptr;
    if (sender == nullptr) return;
    histories_[get_id(*receiver)].reply_times[get_id(*sender)] = cluster_.get_time();
    record_members(*receiver);
  });
  cluster_.get_network().add_frame_observer([this](const SentFrame& sent) {
    if (const auto change = decode_message<MonitorChange>(sent)) {
      const ChangeMonitorsRequest& request = change->body;
      changes_.try_emplace(request.origin.id,
                           MembershipChange{request.id, request.address.has_value()});
    }
  });
  observe_calls<MonitorChange>(cluster_, [this](const auto& call) {
    Duration& end_time = changes_.at(call.request.body.origin.id).end_time;
    if (std::get_if<1>(&call.reply)) end_time = std::min(end_time, cluster_.get_time());
  });
}

void QuorumChecker::observe_grants() {
  cluster_.get_network().add_frame_observer([this](const SentFrame& sent) {
    if (const auto registration = decode_message<Registration>(sent)) {
      registration_times_.try_emplace(registration->body.process_nonce, cluster_.get_time());
    } else if (const auto activation = decode_message<PgActivation>(sent)) {
      activation_times_.try_emplace({activation->body.pg, activation->body.activation.id},
                                    cluster_.get_time());
    }
  });
  observe_calls<RelayRequest>(cluster_, [this](const auto& call) {
    if (call.reply.lease_holders.empty() && call.reply.confirmed_processes.empty()) return;
    SimulatedMonitor& leader = *find_monitor(call.server);
    record_members(leader);
    check_grant(get_id(leader), call.send_time, "a lease");
    histories_[get_id(*find_monitor(call.caller))].lease_sources[get_id(leader)] =
        cluster_.get_time();
  });
  observe_calls<HeartbeatRequest>(cluster_, [this](const auto& call) {
    if (!call.reply.lease) return;
    SimulatedMonitor& monitor = *find_monitor(call.server);
    record_members(monitor);
    for (const auto& [leader, time] : histories_[get_id(monitor)].lease_sources) {
      if (time >= call.send_time && has_received_from_majority(leader, call.send_time)) return;
    }
    check_grant(get_id(monitor), call.send_time, "a lease");
  });
  observe_calls<Registration>(cluster_, [this](const auto& call) {
    const auto* const reply = std::get_if<1>(&call.reply);
    if (!reply || !reply->body.is_registered) return;
    record_members(*find_monitor(call.server));
    check_grant(reply->commit_stamp.ballot.proposer,
                registration_times_.at(call.request.body.process_nonce), "a boot id");
  });
  observe_calls<PgActivation>(cluster_, [this](const auto& call) {
    const ActivatePgRequest& request = call.request.body;
    const auto* const reply = std::get_if<1>(&call.reply);
    if (!reply || reply->body.get_latest_activation().id != request.activation.id) return;
    record_members(*find_monitor(call.server));
    check_grant(reply->commit_stamp.ballot.proposer,
                activation_times_.at({request.pg, request.activation.id}), "an activation");
  });
}

SimulatedMonitor* QuorumChecker::find_monitor(const SimulatedMachine* machine) {
  for (SimulatedMonitor& monitor : cluster_.get_monitors()) {
    if (&monitor.get_machine() == machine) return &monitor;
  }
  return nullptr;
}

void QuorumChecker::record_members(SimulatedMonitor& monitor) {
  const MapPointer map = monitor.get_map();
  if (!map) return;
  Members members;
  for (const MonitorInfo& member : map->get_monitors()) members.insert(member.id);
  histories_[get_id(monitor)].member_times[std::move(members)] = cluster_.get_time();
}

std::vector<QuorumChecker::Members> QuorumChecker::list_possible_members(MonitorId leader,
                                                                         Duration time) {
  std::vector<Members> sets;
  for (const auto& [members, last_time] : histories_[leader].member_times) {
    if (last_time < time) continue;
    sets.push_back(members);
    for (const auto& [change_id, change] : changes_) {
      if (change.end_time < time) continue;
      Members& changed = sets.emplace_back(members);
      change.is_addition ? void(changed.insert(change.id)) : void(changed.erase(change.id));
    }
  }
  return sets;
}

bool QuorumChecker::has_received_from_majority(MonitorId leader, Duration time) {
  const std::map<MonitorId, Duration>& reply_times = histories_[leader].reply_times;
  const auto has_replied = [&](MonitorId id) {
    const auto reply_time = reply_times.find(id);
    return id == leader || (reply_time != reply_times.end() && reply_time->second >= time);
  };
  return std::ranges::any_of(list_possible_members(leader, time), [&](const Members& members) {
    return 2 * std::ranges::count_if(members, has_replied) > std::ssize(members);
  });
}

void QuorumChecker::check_grant(MonitorId leader, Duration request_time, std::string_view grant) {
  RECKON_ASSERT(has_received_from_majority(leader, request_time),
                "P5: monitor {} granted {} requested at {:.6f} s without a majority of its members",
                leader, grant, request_time / 1.0s);
}

}  // namespace reckon::simulation
