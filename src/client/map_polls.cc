// The single polls of a MapTracker.

#include "client/attempts/relayed_call.h"
#include "client/map_tracker.h"
#include "common/event_counter.h"
#include "protocol/cluster_clock.h"
#include "protocol/map_age.h"

namespace reckon {
namespace {

// Exceeds the transport's timeouts, so that no call abandons a handshake that may yet complete.
constexpr Duration kPollCallTimeout = 15s;
// After this many seeds, the next monitor is asked to relay the poll.
constexpr ptrdiff_t kMaxSeedCount = 3;

bool has_current_map(const ReplyHeader& reply, Epoch request_epoch) {
  return is_current_map_age(reply.max_map_age) &&
         (reply.map_stamp.epoch <= request_epoch || !reply.map_update.encoded.empty());
}

}  // namespace

bool MapTracker::is_poll_due(MonotonicTime time) const {
  return last_poll_time_ <= time - durations::kMinPollInterval;
}

Duration MapTracker::get_poll_timeout() const {
  return std::min(context_.data_window.get_timeout(RequestKind::Read, /*opens_connection=*/true),
                  durations::kStep);
}

void MapTracker::poll_server(const Destination& server, Callback<> on_reply) {
  send_poll(server, /*is_paid=*/true, std::move(on_reply));
}

void MapTracker::poll_next_server(MonotonicTime start_time) {
  const ClusterMap& map = *routing_map_->get_map();
  if (map.get_nodes().empty()) return;
  poll_server(context_.relays.select_server(map, {start_time, get_poll_timeout()},
                                            context_.scheduler.get_time()));
}

void MapTracker::poll_once(MonotonicTime start_time) {
  const MonotonicTime time = context_.scheduler.get_time();
  if (is_poll_due(time) && context_.budget.is_available(time)) poll_next_server(start_time);
}

void MapTracker::send_poll(const Destination& server, bool is_paid, Callback<> on_reply) {
  Poll poll{server, context_.scheduler.get_time(), stamp_.epoch, 0, std::move(on_reply)};
  last_poll_time_ = poll.send_time;
  if (is_paid) {
    poll.cost = AttemptBudget::get_cost(
        0, !context_.messenger.get_transport().is_connected(server, Channel::Data));
    context_.budget.record_send(poll.cost, poll.send_time);
  }
  context_.relays.record_poll(server, poll.send_time);
  if (server.server_id.get_node_id()) return poll_node(std::move(poll));
  poll_monitor(std::move(poll));
}

void MapTracker::poll_node(Poll poll) {
  ++context_.counters.map_poll_count;
  const MonotonicTime time = poll.send_time;
  context_.node_health.record_send(time);
  const NodeId node = *poll.server.server_id.get_node_id();
  if (has_received_seeds_ && !routing_map_) {
    context_.datagrams.replace_ticket_request(poll.server, time);
  }
  const ClusterMap* const map = routing_map_ ? routing_map_->get_map().get() : nullptr;
  // Only a datagram can show that a stalled connection is dead, rather than its link.
  Transport& transport = context_.messenger.get_transport();
  const bool is_connected = transport.is_connected(poll.server, Channel::Data);
  const ConnectionId connection =
      is_connected ? transport.connect(poll.server, Channel::Data) : ConnectionId();
  const auto is_dead = [&transport, connection] {
    return transport.get_stall_duration(connection) > durations::kFaultTimeout;
  };
  if (map == nullptr || map->find_node(node) == nullptr ||
      !context_.datagrams.is_usable_for_poll(node, time) || (is_connected && !is_dead())) {
    return poll_on_connection(std::move(poll));
  }
  context_.datagrams.call(
      *map, node, get_cluster_time(time), GetMapRequest{stamp_}, kPollCallTimeout,
      guard_.bind([this, poll = std::move(poll), node, connection,
                   is_dead](const Result<ReplyHeader>& reply) mutable {
        if (reply) {
          if (is_dead() && context_.record_answer(poll.send_time, context_.scheduler.get_time())) {
            context_.close_dead_connection(connection, routing_map_->get_map()->find_node(node));
          }
          return handle_node_reply(poll, reply);
        }
        // The map update may be too large. After a timeout, other polls have long followed.
        if (reply.error().code != ErrorCode::Timeout) poll_on_connection(std::move(poll));
      }));
}

void MapTracker::poll_on_connection(Poll poll) {
  const Destination server = poll.server;
  context_.messenger.call(
      server, GetMapRequest{stamp_}, {kPollCallTimeout},
      guard_.bind([this, poll = std::move(poll)](const Result<ReplyHeader>& reply) mutable {
        handle_node_reply(poll, reply);
      }));
}

void MapTracker::handle_node_reply(Poll& poll, const Result<ReplyHeader>& reply) {
  const NodeId node = *poll.server.server_id.get_node_id();
  const MonotonicTime time = context_.scheduler.get_time();
  if (!reply) {
    context_.node_health.mark_silent(node, /*is_unreachable=*/false, time);
    return handle_poll_error(poll, reply.error());
  }
  if (!routing_map_) context_.record_round_trip(time - poll.send_time);
  context_.node_health.record_reply(node, time);
  context_.relays.record_poll_reply(poll.server, has_current_map(*reply, poll.epoch), time);
  handle_poll_reply(poll, *reply);
}

MapTracker::MonitorCall& MapTracker::create_monitor_call(const Destination& monitor) {
  std::unique_ptr<MonitorCall>& call = monitor_calls_[monitor.address];
  call = std::make_unique<MonitorCall>(context_.scheduler, monitor);
  return *call;
}

void MapTracker::open_connection(MonitorCall& call) {
  call.connection.emplace(context_.messenger.get_transport(), context_.monitor_use_counts,
                          call.monitor);
}

void MapTracker::poll_monitor(Poll poll) {
  if (routing_map_) RECKON_COUNT_EVENT("client_monitor_fallback");
  // A new connection notices the end of an outage sooner than one whose retransmissions back off.
  if (const auto entry = monitor_calls_.find(poll.server.address); entry != monitor_calls_.end()) {
    const MonitorCall& call = *entry->second;
    if (poll.send_time - call.start_time < context_.options.send_timeout || !call.connection ||
        !call.connection->is_stalled()) {
      return;
    }
  }
  MonitorCall& call = create_monitor_call(poll.server);
  call.poll = std::move(poll);
  // A connection costs a monitor's machine about seven times the packets of a datagram exchange.
  if (!routing_map_ && !has_received_seeds_ &&
      !context_.messenger.get_transport().is_connected(call.monitor, Channel::Data)) {
    call.seed_sources.push_back(call.monitor.address);
    if (const std::vector<Address>& contacts = context_.options.contact_addresses;
        !contacts.empty()) {
      call.seed_sources.push_back(contacts[context_.scheduler.generate_random() % contacts.size()]);
    }
  }
  continue_monitor_call(call);
}

void MapTracker::continue_monitor_call(MonitorCall& call) {
  const MonotonicTime time = context_.scheduler.get_time();
  call.seed_timer.cancel();
  if (call.seed_sources.size() <= 1 && !std::exchange(call.has_asked_monitor, true)) {
    ++context_.counters.monitor_request_count;
  }
  if (!call.seed_sources.empty()) {
    const Address source = std::move(call.seed_sources.back());
    call.seed_sources.pop_back();
    const auto handle_reply = [this, &call, remaining_count = call.seed_sources.size()](
                                  const datagram::SeedRequest::Reply& reply) {
      if (!reply.seeds.empty()) return handle_seeds(call, reply.seeds);
      if (call.poll && call.seed_sources.size() == remaining_count) continue_monitor_call(call);
    };
    if (context_.datagrams.request_seeds(source, time, call.guard.bind(handle_reply))) {
      return call.seed_timer.start(durations::kSeedTimeout,
                                   [this, &call] { handle_seed_timeout(call); });
    }
  }
  open_connection(call);
  Poll poll = *std::exchange(call.poll, std::nullopt);
  poll.send_time = time;
  context_.messenger.call(
      call.monitor, BootstrapRequest{stamp_, context_.datagrams.is_ticket_due(time)},
      {kPollCallTimeout},
      call.guard.bind(
          [this, poll = std::move(poll)](Result<BootstrapRequest::Reply> reply) mutable {
            // The connection stays open for any call that follows from the reply. A failed
            // allocation leaks it with the loop, whose hash tables may then be corrupt.
            MonitorCall* const finished_call =
                monitor_calls_.extract(poll.server.address).mapped().release();
            handle_monitor_reply(poll, std::move(reply));
            delete finished_call;
          }));
}

// A connection would wait in the same queue as the datagram, and delay those of other clients.
void MapTracker::handle_seed_timeout(MonitorCall& call) {
  if (!call.seed_sources.empty()) return continue_monitor_call(call);
  call.seed_timer.start(durations::kMonitorSeedTimeout - durations::kSeedTimeout,
                        [this, &call] { continue_monitor_call(call); });
  // Nothing reports that the process of the first monitor has exited.
  if (!routing_map_ && !waiters_.empty() && !std::exchange(has_asked_second_monitor_, true)) {
    send_poll(select_server(context_.scheduler.get_time()), /*is_paid=*/false);
  }
}

// A monitor skips the handshake of a connection that has been closed.
void MapTracker::handle_seeds(MonitorCall& call, const std::vector<BootstrapRequest::Seed>& seeds) {
  if (routing_map_ || (call.connection && context_.messenger.get_transport().is_connected(
                                              call.monitor, Channel::Data))) {
    return;
  }
  RECKON_COUNT_EVENT("client_started_through_seed");
  has_received_seeds_ = true;
  monitor_calls_.clear();
  poll_seeds(seeds);
}

void MapTracker::poll_seeds(const std::vector<BootstrapRequest::Seed>& seeds) {
  seeds_.assign(seeds.begin() + 1, seeds.begin() + std::min(std::ssize(seeds), kMaxSeedCount));
  send_poll({seeds.front().id, seeds.front().address}, /*is_paid=*/false);
  if (!routing_map_) bootstrap_backoff_.reset();
  schedule_poll(bootstrap_backoff_.get_next_delay(context_.scheduler), /*is_paid=*/true);
}

void MapTracker::handle_monitor_reply(Poll& poll, Result<BootstrapRequest::Reply> reply) {
  key_denials_.record_result(poll.server.address, poll.send_time, reply);
  if (has_error_code(reply, ErrorCode::AccessDenied) &&
      !key_denials_.is_denied_by_majority(get_monitor_addresses())) {
    reply.error().code = ErrorCode::Unavailable;
  }
  if (!reply) return handle_poll_error(poll, reply.error());
  if (reply->ticket) context_.datagrams.store_ticket(*reply->ticket);
  if (reply->seeds.empty()) {
    return handle_poll_error(poll, {ErrorCode::Unavailable, "the cluster has no storage nodes"});
  }
  const MonotonicTime time = context_.scheduler.get_time();
  if (!routing_map_) context_.record_round_trip(time - poll.send_time);
  context_.relays.record_poll_reply(poll.server, /*is_current=*/!reply->has_no_leader, time);
  monitor_calls_.clear();
  const bool had_map = routing_map_ != nullptr;
  const BootstrapRequest::Seed seed = reply->seeds.front();
  if (reply->header) {
    // A monitor's time may lag, but replaces an old estimate, which is ahead after an outage.
    ClusterTime& monitor_time = reply->header->cluster_time;
    // Without a leader, it may have run through an outage after which the others count on from
    // their stored time.
    if (reply->has_no_leader) monitor_time = {};
    if (is_known_time(monitor_time) && is_cluster_time_recent(time)) {
      monitor_time = std::max(monitor_time, get_cluster_time(time));
    }
    handle_poll_reply(poll, *reply->header);
  } else {
    context_.budget.record_useful_send(poll.cost);
    poll_seeds(reply->seeds);
    if (poll.on_reply) poll.on_reply();
  }
  // Only a storage node can confirm a map, and none has answered directly.
  const bool needs_node = !reply->header || !waiters_.empty();
  if (needs_node && (had_map || monitor_reply_count_++ > 0)) {
    poll_through_monitor(poll.server, seed.id);
  }
}

void MapTracker::poll_through_monitor(const Destination& monitor, NodeId node) {
  RECKON_COUNT_EVENT("client_poll_relayed");
  ++context_.counters.map_poll_count;
  // The previous call may be the only user of the connection.
  const MonitorConnection connection(context_.messenger.get_transport(),
                                     context_.monitor_use_counts, monitor);
  MonitorCall& call = create_monitor_call(monitor);
  open_connection(call);
  call_through_relay(
      context_.messenger, monitor, node, stamp_.epoch, GetMapRequest{stamp_}, {kPollCallTimeout},
      call.guard.bind([this, poll = Poll{monitor, context_.scheduler.get_time(), stamp_.epoch}](
                          const Result<ReplyHeader>& reply) mutable {
        monitor_calls_.erase(poll.server.address);
        if (reply) return handle_poll_reply(poll, *reply);
        handle_poll_error(poll, reply.error());
      }));
}

void MapTracker::handle_poll_reply(Poll& poll, const ReplyHeader& header) {
  const MonotonicTime time = context_.scheduler.get_time();
  // The full map of a hedged start-up request is redundant once another has arrived.
  if (poll.epoch == Epoch{} && routing_map_) {
    RECKON_COUNT_EVENT("client_duplicate_first_map");
    return;
  }
  handle_header(header, time);
  if (header.error && !fatal_error_) return handle_poll_error(poll, *header.error);
  if (context_.record_answer(poll.send_time, time)) {
    context_.budget.refund_credit(poll.cost);
    if (stamp_.epoch > poll.epoch) context_.budget.refund_credit(poll.cost);
  }
  if (routing_map_ && header.map_stamp.epoch <= stamp_.epoch) {
    refresh_time_ = std::max(refresh_time_, poll.send_time);
    // A lower epoch confirms nothing, since this map may be from monitors on outdated directories.
    if (header.max_map_age && header.map_stamp.epoch >= poll.epoch) {
      confirmation_time_ = std::max(confirmation_time_, poll.send_time - *header.max_map_age);
    }
  }
  if (poll.on_reply) poll.on_reply();
  resume_waiters();
  schedule_poll(poll_backoff_.get_next_delay(context_.scheduler), /*is_paid=*/false);
}

void MapTracker::handle_poll_error(const Poll& poll, const Error& error) {
  poll_error_ = {error.code, fmt::format("cannot get the cluster map through {}: {}",
                                         poll.server.address, error.message)};
  if (context_.record_answer(poll.send_time, context_.scheduler.get_time())) {
    context_.budget.refund_credit(poll.cost);
  }
  if (error.code == ErrorCode::AccessDenied || error.code == ErrorCode::InvalidArgument) {
    resume_waiters();
  }
  schedule_poll(poll_backoff_.get_next_delay(context_.scheduler), /*is_paid=*/true);
}

std::vector<Address> MapTracker::get_monitor_addresses() const {
  if (!routing_map_) return context_.options.monitor_addresses;
  std::vector<Address> addresses;
  for (const MonitorInfo& monitor : routing_map_->get_map()->get_monitors()) {
    addresses.push_back(monitor.address);
  }
  return addresses;
}

}  // namespace reckon
