#include "rpc/link_prober.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"

namespace reckon {
namespace {

constexpr Duration kPingTimeout = CallRouter::kStallCheckDelay;
// A search asks nodes to which a connection is open, then any nodes, and then the monitors.
constexpr size_t kConnectedCandidateCount = 3;
constexpr size_t kCandidateCount = 12;
constexpr Duration kSearchStepInterval = kPingTimeout / 5;
// For a node that is down, only one in this many rounds has a search.
constexpr uint64_t kRoundsPerSearchWhileDown = 4;
// A failed probe reveals a further broken link before a request needs it. This bound keeps an
// isolated node from probing the whole cluster.
constexpr size_t kMaxSpeculativeLinkCount = 16;
// A prime above any node count, so that its multiples visit every node, in distant racks.
constexpr uint64_t kCandidateStride = 1'000'003;
// The interval between the rounds of one link doubles, up to this much for each node of the
// cluster, since all of them may be probing the same peer. P9 sets the upper limit.
constexpr Duration kRoundIntervalPerNode = 20ms;
constexpr Duration kMaxRoundInterval = 3s;
// All links together repeat one round in this interval, on average over kBudgetPeriod.
constexpr Duration kRoundCost = 25ms;
constexpr Duration kBudgetPeriod = 1s;
// A search beyond the connected nodes opens connections, and calls every monitor. When a zone
// fails, every node has dozens of broken links, so all nodes together start one in this interval.
constexpr Duration kWideSearchInterval = 500us;
// A node may be this far ahead of its share of that rate, or half as far for a peer that is down.
constexpr Duration kWideSearchCredit = 200ms;

Bytes join_body(const Frame& frame) {
  if (frame.continuation.empty()) return frame.body;
  return Bytes::create(frame.get_body_size(), [&](char* data) {
    data = std::ranges::copy(frame.body.view(), data).out;
    for (const Bytes& part : frame.continuation) data = std::ranges::copy(part.view(), data).out;
  });
}

}  // namespace

LinkProber::LinkProber(Scheduler& scheduler, Messenger& messenger)
    : scheduler_(scheduler), messenger_(messenger), budget_time_(scheduler.get_time()) {
  messenger_.set_router(this);
}

LinkProber::~LinkProber() { messenger_.set_router(nullptr); }

void LinkProber::advance_map(const MapPointer& map) {
  if (map_ && map->get_epoch() <= map_->get_epoch()) return;
  map_ = map;
  for (auto entry = links_.begin(); entry != links_.end();) {
    const auto& [id, link] = *entry++;
    if (!needs_probes(id, link)) remove_link(id);
  }
}

std::map<NodeId, LinkFault> LinkProber::list_faults() const {
  std::map<NodeId, LinkFault> faults;
  for (const auto& [id, link] : links_) {
    if (link.fault) faults[id] = *link.fault;
  }
  return faults;
}

// NOLINTBEGIN(bugprone-return-const-ref-from-parameter): the caller passes an lvalue.
const Destination& LinkProber::route_frame(const Destination& destination, Frame& frame,
                                           const CallOptions& options) {
  const auto entry = links_.find(*destination.server_id.get_node_id());
  if (entry == links_.end()) return destination;
  auto& [id, link] = *entry;
  const bool is_notice = frame.kind == FrameKind::Notice;
  if (!link.relay || frame.get_body_size() > ForwardRequest::kMaxBodySize ||
      (is_notice && frame.type == ForwardedRequest::kType)) {
    return destination;
  }
  const ForwardRequest request{
      id, map_->get_epoch(), options.channel, is_notice, {frame.type, join_body(frame)}};
  frame = build_frame(frame.kind, ForwardRequest::kType, frame.call_id, request);
  return *link.relay;
}
// NOLINTEND(bugprone-return-const-ref-from-parameter)

void LinkProber::handle_failed_call(const FailedCall& call) {
  const NodeId id = call.node_id;
  if (const auto link = links_.find(id); link != links_.end()) {
    if (call.is_blocked || call.connection == link->second.connection) {
      link->second.is_blocked = call.is_blocked;
    }
    return;
  }
  const bool is_relevant = !call.is_direct || links_.size() < kMaxSpeculativeLinkCount;
  if (!is_relevant || !map_ || !map_->get_liveness(id).is_up) return;
  if (!first_candidate_index_) first_candidate_index_ = scheduler_.generate_random();
  Link& link = links_[id];
  link.boot_id = map_->get_liveness(id).boot_id;
  link.is_blocked = call.is_blocked;
  link.candidate_index = *first_candidate_index_;
  // A connection usually closes because its process has exited, which the map soon shows.
  link.task.spawn(probe_link(id, call.is_overdue ? 0s : kStallCheckDelay));
}

void LinkProber::handle_reply(ConnectionId connection) {
  if (pinged_nodes_.empty()) return;
  const auto entry = pinged_nodes_.find(connection);
  if (entry == pinged_nodes_.end()) return;
  // Each repaired link pays for two rounds, so a node regains its links at an exponential rate.
  budget_time_ -= 2 * kRoundCost;
  remove_link(entry->second);
}

void LinkProber::watch_connection(NodeId id, Link& link, ConnectionId connection) {
  pinged_nodes_.erase(std::exchange(link.connection, connection));
  pinged_nodes_[connection] = id;
}

bool LinkProber::needs_probes(NodeId id, const Link& link) const {
  const NodeLiveness liveness = map_->get_liveness(id);
  if (liveness.boot_id != link.boot_id) return false;
  // The monitors keep a node down until its links work.
  return liveness.is_up || link.has_searched || link.fault;
}

Task<void> LinkProber::probe_link(NodeId id, Duration delay) {
  co_await sleep_for(scheduler_, delay);
  Link& link = links_.at(id);
  Duration interval = kSearchStepInterval + kPingTimeout;
  for (uint64_t round = 0; needs_probes(id, link); ++round) {
    const MonotonicTime round_start_time = scheduler_.get_time();
    const auto reply = ping_directly(id, link);
    // An overdue call has just waited for the extension, so a short one is not repeated.
    const Duration waived_extension = round == 0 && delay == 0s ? kStallCheckDelay : 0s;
    do {
      co_await sleep_for(scheduler_, kSearchStepInterval);
    } while (scheduler_.get_time() - round_start_time <
             messenger_.get_timeout_extension() - waived_extension);
    if (!reply.is_ready()) link.is_blocked = messenger_.get_transport().is_stalled(link.connection);
    if (link.is_blocked &&
        (map_->get_liveness(id).is_up || round % kRoundsPerSearchWhileDown == 0)) {
      co_await search_relay(id);
    }
    const MonotonicTime end_time = round_start_time + kSearchStepInterval + kPingTimeout;
    co_await sleep_for(scheduler_, std::max<Duration>(end_time - scheduler_.get_time(), 0s));
    if (link.is_blocked) {
      interval = std::min(
          {2 * interval, kRoundIntervalPerNode * std::ssize(map_->get_nodes()), kMaxRoundInterval});
      co_await wait_for_next_round(id, round_start_time + interval);
      // A new connection notices a repaired link sooner than TCP's retransmissions do.
      messenger_.get_transport().close_stalled_connections(get_destination(id));
    } else {
      link.fault = LinkFault::PeerSilent;
      link.relay.reset();
    }
  }
  remove_link(id);
}

// Meanwhile the connection of the last ping can finish its handshake, and the relay stays checked.
Task<void> LinkProber::wait_for_next_round(NodeId id, MonotonicTime earliest_time) {
  while (!try_start_round(earliest_time)) {
    if (links_.at(id).relay) {
      co_await search_relay(id);
    } else {
      // The jitter keeps one link from always following another.
      co_await sleep_for(scheduler_, kRoundCost * (1 + scheduler_.generate_random() % 8));
    }
  }
}

bool LinkProber::try_start_round(MonotonicTime earliest_time) {
  const MonotonicTime now = scheduler_.get_time();
  if (now < earliest_time || now + kBudgetPeriod < budget_time_) return false;
  budget_time_ = std::max(budget_time_, now) + kRoundCost;
  return true;
}

Future<Result<PingRequest::Reply>> LinkProber::ping_directly(NodeId id, Link& link) {
  RECKON_COUNT_EVENT("rpc_link_probed");
  watch_connection(id, link,
                   messenger_.get_transport().connect(get_destination(id), Channel::Data));
  // handle_reply() or handle_failed_call() gets the result.
  return messenger_.call(get_destination(id), PingRequest{},
                         {.timeout = kPingTimeout, .is_direct = true});
}

Task<void> LinkProber::search_relay(NodeId id) {
  Link& link = links_.at(id);
  link.probes.cancel_all();
  link.has_searched = true;
  link.has_relay_answered = false;
  link.answered_monitor_count = 0;
  if (link.relay) {
    link.probes.spawn(ping_through_relay(id, *link.relay));
    if (link.fault == LinkFault::RelayedByMonitor) ping_through_nodes(id, link, 1);
    co_await sleep_for(scheduler_, kPingTimeout);
    if (link.has_relay_answered) co_return;
  }
  co_await ask_relay_candidates(id);
  if (link.has_relay_answered) co_return;
  RECKON_COUNT_EVENT("rpc_no_relay_found");
  link.relay.reset();
  link.fault = classify_isolation(link);
}

Task<void> LinkProber::ask_relay_candidates(NodeId id) {
  Link& link = links_.at(id);
  ping_through_connected_servers(id, link);
  if (co_await wait_for_relay(id, kSearchStepInterval)) co_return;
  for (MonotonicTime probe_time = scheduler_.get_time(); !try_start_wide_search(id);) {
    if (co_await wait_for_relay(id, kSearchStepInterval)) co_return;
    // With hundreds of broken links this wait is long, and must not hide their repair.
    if (!try_start_round(probe_time + kMaxRoundInterval)) continue;
    probe_time = scheduler_.get_time();
    messenger_.get_transport().close_stalled_connections(get_destination(id));
    std::ignore = ping_directly(id, link);
  }
  ping_through_nodes(id, link, kCandidateCount);
  if (co_await wait_for_relay(id, kSearchStepInterval)) co_return;
  for (const MonitorInfo& monitor : map_->get_monitors()) {
    link.probes.spawn(ping_monitor(id, {monitor.id, monitor.address}));
    link.probes.spawn(ping_through_relay(id, {monitor.id, monitor.address}));
  }
  co_await wait_for_relay(id, kPingTimeout);
}

bool LinkProber::try_start_wide_search(NodeId id) {
  const MonotonicTime now = scheduler_.get_time();
  const Duration credit = map_->get_liveness(id).is_up ? kWideSearchCredit : kWideSearchCredit / 2;
  if (now + credit < wide_search_time_) return false;
  wide_search_time_ =
      std::max(wide_search_time_, now) + kWideSearchInterval * std::ssize(map_->get_nodes());
  return true;
}

Task<bool> LinkProber::wait_for_relay(NodeId id, Duration timeout) {
  const MonotonicTime deadline = scheduler_.get_time() + timeout;
  const Link& link = links_.at(id);
  while (!link.has_relay_answered && scheduler_.get_time() < deadline) {
    co_await sleep_for(scheduler_, kSearchStepInterval / 4);
  }
  co_return link.has_relay_answered;
}

std::optional<LinkFault> LinkProber::classify_isolation(const Link& link) const {
  // A report could reach the monitors only after this process's own outage has ended.
  if (link.answered_monitor_count == 0) return std::nullopt;
  return 2 * link.answered_monitor_count > map_->get_monitors().size() ? LinkFault::PeerIsolated
                                                                       : LinkFault::SenderIsolated;
}

void LinkProber::ping_through_connected_servers(NodeId id, Link& link) {
  const Transport& transport = messenger_.get_transport();
  size_t count = 0;
  const auto ping_if_connected = [&](const Destination& relay) {
    if (count == kConnectedCandidateCount || !transport.is_connected(relay, Channel::Data)) return;
    ++count;
    link.probes.spawn(ping_through_relay(id, relay));
  };
  for (size_t offset = 0; offset < map_->get_nodes().size(); ++offset) {
    const NodeInfo& node = get_candidate(link.candidate_index + offset);
    if (!links_.contains(node.id)) ping_if_connected({node.id, node.address});
  }
  // One partition usually breaks several links, and the same relay bridges them.
  const auto relayed_link = std::ranges::find_if(
      links_, [id](const auto& entry) { return entry.first != id && entry.second.relay; });
  if (relayed_link != links_.end())
    link.probes.spawn(ping_through_relay(id, *relayed_link->second.relay));
}

const NodeInfo& LinkProber::get_candidate(uint64_t index) const {
  return map_->get_nodes()[index * kCandidateStride % map_->get_nodes().size()];
}

// A node that is down may be running, and may be the only one that this process reaches.
void LinkProber::ping_through_nodes(NodeId id, Link& link, size_t count) {
  for (size_t index = 0; index < std::min(count, map_->get_nodes().size()); ++index) {
    const NodeInfo& node = get_candidate(link.candidate_index++);
    if (node.id != id) link.probes.spawn(ping_through_relay(id, {node.id, node.address}));
  }
}

Task<void> LinkProber::ping_through_relay(NodeId id, Destination relay) {
  const ForwardRequest request{.node_id = id,
                               .epoch = map_->get_epoch(),
                               .message = {PingRequest::kType, encode(PingRequest{})}};
  const auto reply =
      co_await messenger_.call(relay, request, {.timeout = 2 * kPingTimeout, .is_direct = true});
  Link& link = links_.at(id);
  // The node is down in a later epoch.
  if (has_error_code(reply, ErrorCode::Unavailable) && !link.fault) co_return remove_link(id);
  if (!reply) co_return;

  const LinkFault fault =
      relay.server_id.get_node_id() ? LinkFault::RelayedByNode : LinkFault::RelayedByMonitor;
  const bool is_first = !std::exchange(link.has_relay_answered, true);
  const bool replaces_monitor =
      fault == LinkFault::RelayedByNode && link.fault == LinkFault::RelayedByMonitor;
  if (link.relay == relay || !(is_first || replaces_monitor)) co_return;
  RECKON_COUNT_EVENT("rpc_relay_selected");
  spdlog::warn("no direct link to peer={}; using relay={}", id, relay.server_id.format_name());
  link.fault = fault;
  link.relay = std::move(relay);
  // Fails the calls that wait on the link, so that their callers repeat them.
  messenger_.get_transport().close_stalled_connections(get_destination(id));
}

Task<void> LinkProber::ping_monitor(NodeId id, Destination monitor) {
  if (co_await messenger_.call(monitor, PingRequest{}, {kPingTimeout})) {
    ++links_.at(id).answered_monitor_count;
  }
}

void LinkProber::remove_link(NodeId id) {
  const auto link = links_.find(id);
  if (link == links_.end()) return;
  pinged_nodes_.erase(link->second.connection);
  links_.erase(link);
}

}  // namespace reckon
