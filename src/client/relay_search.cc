#include "client/relay_search.h"

#include "client/attempts/relayed_call.h"
#include "common/event_counter.h"

namespace reckon {

void RelaySearch::search_relay(NodeId target, MonotonicTime start_time, bool may_connect) {
  RelayTable& relays = context_.relays;
  const MonotonicTime time = context_.scheduler.get_time();
  const Duration poll_timeout = map_tracker_.get_poll_timeout();
  const Destination relay =
      relays.select_server(get_map(), {start_time, poll_timeout, target}, time);
  relays.delay_next_ping(target,
                         time + (may_connect ? durations::kFaultTimeout : durations::kMaxTimeout));
  if (!may_connect && !context_.messenger.get_transport().is_connected(relay, Channel::Data)) {
    if (map_tracker_.is_poll_due(time)) map_tracker_.poll_server(relay);
    return;
  }
  if (relays.has_recently_replied(relay, time)) {
    send_ping(relay, target);
  } else {
    map_tracker_.poll_server(relay,
                             guard_.bind([this, relay, target] { send_ping(relay, target); }));
  }

  // Pings may use up all credit, but only a poll shows that `target` is down, or that the map of a
  // relay is outdated.
  if (relays.get_last_poll_reply_time() > time - durations::kStep) return;
  const Destination server = relays.select_server(get_map(), {start_time, poll_timeout}, time);
  if (relays.get_last_poll_time() <= time - durations::kStep ||
      (context_.has_spare_capacity(time) && relays.has_recently_replied(server, time))) {
    map_tracker_.poll_server(server);
  }
}

void RelaySearch::test_direct_link(NodeId target) {
  const MonotonicTime time = context_.scheduler.get_time();
  context_.relays.record_relayed_send();
  context_.node_health.mark_silent(target, /*is_unreachable=*/true, time);
  if (context_.budget.is_available(time) && context_.node_health.try_select_node(target, time)) {
    map_tracker_.poll_server({target, get_map().find_node(target)->address});
  }
}

void RelaySearch::send_ping(const Destination& relay, NodeId target) {
  const MonotonicTime time = context_.scheduler.get_time();
  if (!context_.budget.has_credit(time) || !get_map().get_liveness(target).is_up) return;
  RECKON_COUNT_EVENT("client_target_pinged");
  context_.budget.record_send(1, time);
  context_.relays.record_ping(relay, target, time);
  call_through_relay(
      context_.messenger, relay, target, get_map().get_epoch(), PingRequest{},
      {context_.options.send_timeout},
      guard_.bind([this, relay, target, time](const Result<PingRequest::Reply>& reply) {
        handle_ping_reply(relay, target, time, reply);
      }));
}

void RelaySearch::handle_ping_reply(const Destination& relay, NodeId target,
                                    MonotonicTime send_time,
                                    const Result<PingRequest::Reply>& reply) {
  RelayTable& relays = context_.relays;
  const MonotonicTime time = context_.scheduler.get_time();
  if (context_.record_answer(send_time, time)) context_.budget.refund_credit(reply ? 2 : 0.5);
  if (reply) {
    context_.record_relayed_answer(send_time, time);
    relays.record_ping_reply(relay, time);
    if (!relays.add_relay(target, relay, send_time, time)) return;
    RECKON_COUNT_EVENT("client_relay_found");
    return on_relay_found_();
  }
  if (reply.error().code == ErrorCode::Unavailable) {
    // The relay has a newer map.
    relays.record_ping_reply(relay, time);
    if (get_map().get_liveness(target).is_up) map_tracker_.poll_server(relay);
    return;
  }
  relays.record_ping_failure(relay);
  // A node fails its waiting calls when it has found a relay of its own, so it is asked again.
  const std::optional<NodeId> node = relay.server_id.get_node_id();
  if (node && reply.error().code == ErrorCode::ConnectionLost &&
      context_.messenger.get_transport().is_connected(relay, Channel::Data)) {
    context_.node_health.record_reply(*node, time);
    relays.record_ping_reply(relay, time);
    if (time - send_time >= durations::kFaultTimeout && !relays.find_relay(target)) {
      send_ping(relay, target);
    }
  }
}

}  // namespace reckon
