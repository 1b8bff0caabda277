#include "monitor/liveness/heartbeat_service.h"

#include "common/event_counter.h"
#include "monitor/liveness/process_probe.h"
#include "monitor/liveness/registration_service.h"
#include "protocol/latency_limit.h"

namespace reckon {
namespace {

constexpr Duration kTimeExchangeInterval = 200ms;
constexpr Duration kMaxLinkDelay = 3s;
constexpr Duration kLinkDelayLifetime = 500ms;
// Limits the key sets for starting nodes to 25 MB/s. Idle time, up to the credit, permits a burst.
constexpr Duration kPausePerKeySetByte = 40ns;
constexpr Duration kMaxKeySetCredit = 200ms;

bool has_sender(const std::map<NodeId, BootId>& processes, const HeartbeatRequest& heartbeat) {
  const auto process = processes.find(heartbeat.node_id);
  return process != processes.end() && process->second == heartbeat.boot_id;
}

}  // namespace

HeartbeatService::HeartbeatService(const MonitorContext& context, LocalLeader local_leader)
    : context_(context),
      local_leader_(std::move(local_leader)),
      clock_(context.scheduler),
      batch_timer_(context.scheduler) {
  context.messenger.register_handler<HeartbeatRequest>(
      {Role::Node}, std::bind_front(&HeartbeatService::handle_heartbeat, this));
  context.messenger.register_handler<RelayRequest>(
      {Role::Monitor},
      [this](RelayRequest request, const Responder<RelayRequest::Reply>& responder) {
        handle_relay(std::move(request), responder.get_connection(),
                     [responder](const Result<RelayRequest::Reply>& reply) {
                       responder.send_result(reply);
                     });
      });
  context.messenger.add_disconnect_listener(
      [this](ConnectionId connection) { tasks_.spawn(handle_disconnect(connection)); });
  tasks_.spawn(exchange_time_with_leader());
}

// A follower to which no node sends heartbeats gives clients its time too, which must be neither
// behind nor ahead of the nodes' time.
Task<void> HeartbeatService::exchange_time_with_leader() {
  while (true) {
    co_await sleep_for(context_.scheduler, kTimeExchangeInterval);
    const Address leader = context_.get_remote_leader_address();
    if (leader.empty()) continue;
    const RelayRequest request{.cluster_time = clock_.get_time()};
    const auto reply =
        co_await context_.messenger.call(leader, request, {.channel = Channel::Control});
    if (reply) clock_.advance_time(reply->cluster_time);
  }
}

void HeartbeatService::handle_heartbeat(HeartbeatRequest request,
                                        Responder<HeartbeatReply> responder) {
  const Result<void> accepted = context_.check_recovered().and_then([&] {
    return check_cluster_id(*context_.state.get_map(), request.node_id, request.cluster_id);
  });
  if (!accepted) return responder.send_result(forward_error(accepted));

  clock_.advance_time(request.cluster_time);
  record_link_delay(request.report.latencies.link_delay);
  senders_[responder.get_connection()] = {request.node_id, request.boot_id};
  batch_.heartbeats.emplace(
      request.node_id,
      RelayedHeartbeat{request.boot_id, request.map_stamp.epoch, std::exchange(request.report, {}),
                       request.access_key_version});
  batch_heartbeats_.push_back({std::move(request), std::move(responder)});
  schedule_batch();
}

// A node whose heartbeats are late tries the monitors in turn, so each of them learns its delay.
void HeartbeatService::record_link_delay(Duration delay) {
  const MonotonicTime now = context_.scheduler.get_time();
  if (delay < max_link_delay_ && now < max_link_delay_expiry_time_) return;
  // An expired maximum is halved, because its node may be about to renew it.
  max_link_delay_ = std::clamp(delay, max_link_delay_ / 2, kMaxLinkDelay);
  max_link_delay_expiry_time_ = now + kLinkDelayLifetime + max_link_delay_;
}

void HeartbeatService::handle_relay(RelayRequest request, ConnectionId path,
                                    Callback<Result<RelayRequest::Reply>> on_done) {
  clock_.advance_time(request.cluster_time);
  const MapPointer& map = context_.state.get_map();
  for (const auto& [node_id, heartbeat] : request.heartbeats) {
    if (map && map->is_eligible(node_id, Eligibility::UpAndIn)) {
      congestion_.detect_outage(node_id, heartbeat.report.latencies, context_.scheduler.get_time());
      congestion_.record_heartbeat(node_id, path, heartbeat.report);
    } else {
      congestion_.record_returning_node(node_id, context_.scheduler.get_time());
    }
  }
  local_leader_(std::move(request),
                [this, on_done = std::move(on_done)](Result<RelayRequest::Reply> reply) mutable {
                  if (reply) {
                    reply->cluster_time = clock_.get_time();
                    reply->expiry_time = expiry_clock_.get_time();
                    reply->slow_nodes = congestion_.list_slow_nodes(context_.scheduler.get_time());
                  }
                  on_done(std::move(reply));
                });
}

Task<void> HeartbeatService::handle_disconnect(ConnectionId connection) {
  const auto sender = senders_.extract(connection);
  if (sender.empty()) co_return;
  const auto [node_id, boot_id] = sender.mapped();
  // The next heartbeat corrects a wrong result.
  const ProcessState state = co_await probe_process(context_, node_id, boot_id, /*is_direct=*/true,
                                                    compute_timeout_extension(max_link_delay_));
  if (state != ProcessState::Exited) co_return;
  RECKON_COUNT_EVENT("monitor_node_exit_detected");
  batch_.exited_processes[node_id] = boot_id;
  schedule_batch();
}

void HeartbeatService::schedule_batch() {
  if (batch_timer_.is_running()) return;
  batch_timer_.start(context_.options.heartbeat_batch_interval, [this] {
    batch_.cluster_time = clock_.get_time();
    tasks_.spawn(relay_batch(std::exchange(batch_, {}), std::exchange(batch_heartbeats_, {})));
  });
}

Task<void> HeartbeatService::relay_batch(RelayRequest request,
                                         std::vector<PendingHeartbeat> heartbeats) {
  const MonotonicTime deadline =
      context_.scheduler.get_time() + context_.options.lease_duration / 2;
  RelayRequest::Reply grant =
      (co_await send_to_leader(std::move(request))).value_or(RelayRequest::Reply{});
  clock_.advance_time(grant.cluster_time);

  // A lease is useless without its epoch, which a follower learns slightly after the leader. The
  // node also concludes from the leader's answer that its keys are current.
  while (context_.state.get_map()->get_epoch() < grant.lease.epoch ||
         context_.state.get_cluster_record().access_keys.version < grant.access_key_version) {
    co_await sleep_for(context_.scheduler, context_.options.heartbeat_batch_interval / 4);
    if (context_.scheduler.get_time() >= deadline) grant = {};
  }

  const Result<void> recovered = context_.check_recovered();
  for (const auto& [heartbeat, responder] : heartbeats) {
    responder.send_result(recovered.map([&] {
      HeartbeatReply reply = make_reply(heartbeat);
      reply.has_reached_leader = grant.lease.epoch != Epoch{};
      reply.absent_peers = grant.absent_peers;
      reply.slow_nodes = grant.slow_nodes;
      reply.expiry_time = grant.expiry_time;
      reply.suspects_partition = grant.suspects_partition;
      if (has_sender(grant.lease_holders, heartbeat)) {
        reply.lease = grant.lease;
      } else if (has_sender(grant.confirmed_processes, heartbeat)) {
        reply.lease = ReadLease{.epoch = grant.lease.epoch};
      }
      return reply;
    }));
  }
}

Future<Result<RelayRequest::Reply>> HeartbeatService::send_to_leader(RelayRequest request) {
  if (const Address leader = context_.get_remote_leader_address(); !leader.empty()) {
    return context_.messenger.call(leader, request,
                                   {context_.options.lease_duration / 2, Channel::Control});
  }
  Future<Result<RelayRequest::Reply>> reply;
  handle_relay(std::move(request), ConnectionId{}, reply.get_callback());
  return reply;
}

HeartbeatReply HeartbeatService::make_reply(const HeartbeatRequest& request) {
  const MapHistory& history = context_.state.get_history();
  HeartbeatReply reply{.commit_stamp = context_.replica.get_commit_stamp(),
                       .map_stamp = history.get_stamp(),
                       .map_update = history.make_node_update(request.map_stamp.epoch),
                       .cluster_time = clock_.get_time(),
                       .max_link_delay = max_link_delay_};
  add_access_keys(request, reply);
  return reply;
}

void HeartbeatService::add_access_keys(const HeartbeatRequest& request, HeartbeatReply& reply) {
  const AccessKeySet& keys = context_.state.get_cluster_record().access_keys;
  if (keys.version <= request.access_key_version) return;
  if (request.access_key_version == 0) {
    // Only a node without keys can wait, because it serves nobody.
    const MonotonicTime now = context_.scheduler.get_time();
    if (now < next_key_set_time_) return;
    next_key_set_time_ = std::max(next_key_set_time_, now - kMaxKeySetCredit) +
                         static_cast<int64_t>(get_encoded_size(keys)) * kPausePerKeySetByte;
  } else if (request.accepts_access_key_delta) {
    reply.access_key_delta =
        context_.state.get_key_changes().make_delta(request.access_key_version, keys);
  }
  if (!reply.access_key_delta) reply.access_keys = keys;
}

}  // namespace reckon
