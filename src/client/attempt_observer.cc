#include "client/attempt_observer.h"

namespace reckon {

Observations AttemptObserver::observe(const ReplicaSet& nodes, PgId pg) const {
  const ClusterMap& map = session_.get_map();
  const Transport& transport = context_.messenger.get_transport();
  Observations observations{
      .time = time_,
      .reply_timeout = window_.get_timeout(history_.kind, /*opens_connection=*/false),
      .connect_timeout = window_.get_connect_timeout(),
      .send_timeout = context_.options.send_timeout,
      .max_silence = window_.get_max_silence(history_.kind),
      .is_congested = !context_.has_spare_capacity(time_),
      .is_cut_off = context_.relays.is_cut_off(time_),
      .has_broken_link = context_.has_broken_link(time_),
      .uses_relays = context_.relays.has_relays(),
      .is_budget_overdrawn = context_.budget.is_overdrawn(),
      .is_poll_due = session_.map_tracker.is_poll_due(time_),
      .answered_send_time = health_.get_answered_send_time(),
      .last_send_time = health_.get_last_send_time(),
      .outage_end_time = health_.get_outage_end_time(),
      .poll_reply_time = context_.relays.get_last_poll_reply_time()};
  // In congestion no poll is refunded, and one for each waiter would take all their turns.
  if (observations.is_congested && context_.budget.has_waiters() &&
      session_.map_tracker.get_confirmation_time() > time_ - durations::kMaxTimeout) {
    observations.is_poll_due = false;
  }
  observations.is_monitor_due =
      observations.is_cut_off && context_.relays.find_due_monitor(map, time_).has_value();
  for (const NodeId node : nodes) {
    const RelayTable::Relay* const relay = context_.relays.find_relay(node);
    AttemptTarget& target = observations.targets.emplace_back(
        AttemptTarget{.path = {node, map.get_liveness(node).boot_id, relay ? relay->id : 0},
                      .medium = relay ? Medium::Connection : find_medium(*map.find_node(node)),
                      .queue_time = health_.get_timeout_extension(node),
                      .is_slow = health_.is_slow(node),
                      .has_failed = !relay && !observations.is_congested && health_.is_faulty(node),
                      .is_unreachable = health_.is_unreachable(node),
                      .accepts_repetition = health_.may_select_node(node, time_),
                      .last_reply_time = health_.get_last_reply_time(node),
                      .next_ping_time = context_.relays.get_next_ping_time(node)});
    target.rank = rank_target(target, pg, observations.is_congested);
    // Without the random offset, all clients would move a hot key to the same member.
    if (target.queue_time > 0s && context_.datagrams.expects_small_read()) {
      target.rank_offset =
          Duration(context_.scheduler.generate_random() % target.queue_time.count());
    }
    if (history_.attempts.empty() && target.rank == TargetRank::Ready && !target.has_failed) break;
    for (const Attempt& attempt : history_.attempts) {
      if (attempt.is_pending && attempt.path.node == node) {
        target.is_stalled = transport.is_stalled(attempt.connection);
      }
    }
  }
  return observations;
}

Medium AttemptObserver::find_medium(const NodeInfo& node) const {
  const DatagramPath& datagrams = context_.datagrams;
  // After a refused datagram, a mutation could no longer correct the time in its request id.
  const bool allows_datagram =
      history_.allows_datagrams && datagrams.is_usable(node.id, history_.kind, time_) &&
      (history_.kind == RequestKind::Read || session_.map_tracker.is_cluster_time_recent(time_)) &&
      (datagrams.has_received_reply() ||
       std::ranges::none_of(history_.attempts, &Attempt::is_datagram));
  // A recent reply saves a busy client the lookup of the connection.
  const bool is_connected =
      (!allows_datagram && history_.channel == Channel::Data && !datagrams.was_used_last(node.id) &&
       health_.get_last_reply_time(node.id) >= time_ - context_.options.hedge_delay) ||
      context_.messenger.get_transport().is_connected({node.id, node.address}, history_.channel);
  if (is_connected) return Medium::Connection;
  return allows_datagram ? Medium::Datagram : Medium::NewConnection;
}

TargetRank AttemptObserver::rank_target(const AttemptTarget& target, PgId pg,
                                        bool is_congested) const {
  const NodeId node = target.path.node;
  if (history_.kind == RequestKind::Mutation) return TargetRank::Ready;
  if (target.path.relay_id != 0) return TargetRank::Relayed;
  // A queue explains the silence of a node, which is therefore no worse than the others with one.
  // A few large reads fill another link long before a heartbeat reports its queue.
  const ClusterMap& map = session_.get_map();
  if (target.queue_time > 0s && context_.datagrams.expects_small_read() &&
      !health_.has_widespread_queues(map.get_nodes().size())) {
    return TargetRank::Slow;
  }
  if (!target.accepts_repetition) return TargetRank::Suspect;
  // A client that reads from each node less than once a second mostly finds its connections closed.
  // One costs as much as several reads, which outweighs caching a key on each member.
  if (!is_congested && context_.read_interval * std::ssize(map.get_nodes()) < 1s) {
    return TargetRank::Ready;
  }
  if (health_.is_diverted(node, session_.client_id + pg.index) ||
      health_.is_host_slow(*map.find_node(node), time_)) {
    return TargetRank::Slow;
  }
  if (session_.map_tracker.get_routing_map()->is_substitute(pg, node))
    return TargetRank::Substitute;
  return target.medium == Medium::NewConnection ? TargetRank::NeedsConnection : TargetRank::Ready;
}

bool AttemptObserver::record_fault(const Observations& observations, const AttemptTarget& target,
                                   AttemptFault fault) const {
  if (fault == AttemptFault::None) return false;
  const NodeId node = target.path.node;
  const Attempt& attempt = *find_pending_attempt(history_, observations, target);
  const bool was_silent = health_.is_silent(node);
  record_latency(attempt, time_ - attempt.send_time, /*is_answered=*/false);
  health_.mark_silent(node, fault == AttemptFault::Unreachable, time_);
  if (fault >= AttemptFault::PacketLost) {
    health_.mark_packet_lost(node, history_.kind == RequestKind::Mutation && attempt.is_datagram());
  }
  return !was_silent || health_.is_unreachable(node) != target.is_unreachable;
}

// The latency of a mutation depends on every member, and says nothing about the primary's host.
void AttemptObserver::record_latency(const Attempt& attempt, Duration latency,
                                     bool is_answered) const {
  if (history_.kind != RequestKind::Read || attempt.is_relayed()) return;
  const bool is_slow = window_.is_slow_read(latency, attempt.opens_connection());
  const NodeInfo* const node = session_.get_map().find_node(attempt.path.node);
  if (node != nullptr && (is_slow || is_answered)) health_.record_host_speed(*node, is_slow, time_);
}

void AttemptObserver::record_reply(const Attempt& attempt, const ReplyHeader& header) const {
  const NodeId node = attempt.path.node;
  const bool is_overloaded = header.error && header.error->code == ErrorCode::Overloaded;
  if (attempt.is_relayed()) {
    context_.record_relayed_answer(attempt.send_time, time_);
  } else {
    health_.refute_loss(node, attempt.send_time);
    // A node that refuses a mutation may have held the earlier attempts during a failover.
    if (history_.kind == RequestKind::Read || !header.error || is_overloaded) {
      health_.record_delivery(node, attempt.send_time, time_,
                              history_.kind == RequestKind::Mutation && attempt.number > 1);
    }
    health_.record_reply(node, time_);
    if (!attempt.is_datagram() && history_.channel == Channel::Data) {
      context_.datagrams.record_connection_reply(node, attempt.send_time);
    }
  }
  if (!header.error) {
    // A smaller window would not shorten a wait that the node reports, but serialize such waits.
    Duration latency = time_ - attempt.send_time;
    latency -= std::clamp(header.peering_delay, 0ms,
                          std::chrono::floor<std::chrono::milliseconds>(latency));
    record_latency(attempt, latency, /*is_answered=*/true);
    // A few slow machines would otherwise keep every client from hedging. The latency of a mutation
    // always counts, because no other node can take its load.
    const bool is_isolated_delay =
        history_.kind == RequestKind::Read && history_.channel == Channel::Data &&
        health_.is_overtaken(time_ - latency) &&
        latency > window_.get_timeout(history_.kind, attempt.opens_connection());
    if (!is_isolated_delay) {
      window_.record_reply(history_.kind, latency, attempt.opens_connection(), time_,
                           header.sync_latency);
    }
  } else if (is_overloaded) {
    window_.record_overload(history_.kind, time_);
  } else if ((header.error->code == ErrorCode::Unavailable ||
              header.error->code == ErrorCode::Sealed) &&
             context_.has_spare_capacity(time_)) {
    // A failover explains the recent delays, and refusals alone would never open the window.
    window_.restore_initial_limits();
  }
  context_.record_answer(attempt.send_time, time_);
}

void AttemptObserver::record_call_error(const Attempt& attempt, ErrorCode code) const {
  const NodePath& path = attempt.path;
  if (attempt.is_relayed()) return context_.relays.remove_relay(path.node, path.relay_id);
  const bool is_refused_datagram = attempt.is_datagram() && code != ErrorCode::Timeout;
  if (!is_refused_datagram && path.boot_id == session_.get_map().get_liveness(path.node).boot_id) {
    health_.mark_silent(
        path.node, code == ErrorCode::ConnectFailed || code == ErrorCode::ConnectionLost, time_);
  }
}

void AttemptObserver::record_success(const Attempt& attempt, size_t size_bytes) const {
  const bool has_spare_capacity = context_.has_spare_capacity(time_);
  // In congestion, a pending attempt will be answered too.
  if (attempt.payer == Payer::Budget && (has_spare_capacity || !history_.has_pending_attempt())) {
    context_.budget.record_useful_send(
        AttemptBudget::get_cost(history_.size_bytes, attempt.opens_connection()));
  }
  context_.budget.record_success(
      size_bytes, has_spare_capacity && window_.has_low_queue_delay(history_.kind, time_));
}

}  // namespace reckon
