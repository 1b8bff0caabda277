#include "monitor/state/map_publisher.h"

#include <spdlog/spdlog.h>

#include "datagram/ticket_service.h"

namespace reckon {
namespace {

constexpr size_t kBootstrapAddressCount = 8;
// A watch ends after one to two of these.
constexpr Duration kWatchInterval = WatchMapRequest::kMaxWait / 2;
// A reply and the next watch cost about a tenth of this, which bounds the share of the loop that
// publication takes at any epoch rate (journal/monitor-load.md).
constexpr Duration kPauseAfterEachReply = 300us;
// Idle time, up to this much, counts toward later pauses, so a short burst of epochs has none.
constexpr Duration kMaxPauseCredit = 500ms;

}  // namespace

MapPublisher::MapPublisher(const MonitorContext& context,
                           std::function<ClusterTime()> get_cluster_time)
    : context_(context), get_cluster_time_(std::move(get_cluster_time)), timer_(context.scheduler) {
  context.messenger.register_handler<WatchMapRequest>(
      {Role::Node}, std::bind_front(&MapPublisher::handle_watch, this));
  context.messenger.register_handler<BootstrapRequest>(
      {Role::Client, Role::Admin, Role::Gateway},
      [this](const BootstrapRequest& request, const Responder<BootstrapRequest::Reply>& responder) {
        Result<BootstrapRequest::Reply> reply = make_bootstrap_reply(request);
        if (reply && request.needs_ticket) {
          const auto ticket = datagram::issue_ticket(context_.messenger, responder);
          if (ticket) reply->ticket = *ticket;
        }
        responder.send_result(reply);
      });
  // A client below feature level 5 asks a monitor for its first ticket separately.
  datagram::serve_ticket_requests(context.messenger);
  schedule_publication();
}

void MapPublisher::schedule_publication() {
  const MonotonicTime now = context_.scheduler.get_time();
  timer_.start(std::max(now, earliest_publication_time_) - now, [this] { answer_watches(); });
}

void MapPublisher::handle_watch(WatchMapRequest request,
                                Responder<WatchMapRequest::Reply> responder) {
  const Watch watch{request.map_stamp.epoch, context_.scheduler.get_time() + kWatchInterval,
                    responder};
  watches_.insert_or_assign(responder.get_connection(), watch);
  if (watch.epoch < context_.state.get_history().get_stamp().epoch) schedule_publication();
}

void MapPublisher::answer_watches() {
  const MapHistory& history = context_.state.get_history();
  const Result<void> recovered = context_.check_recovered();
  const MonotonicTime now = context_.scheduler.get_time();
  if (recovered && std::exchange(logged_stamp_, history.get_stamp()) != history.get_stamp()) {
    spdlog::info("applied map epoch={} hash={:016x}", logged_stamp_.epoch, logged_stamp_.hash);
  }
  const size_t reply_count = std::erase_if(watches_, [&](const auto& entry) {
    const Watch& watch = entry.second;
    if (history.get_stamp().epoch <= watch.epoch && now < watch.deadline) return false;
    watch.responder.send_result(recovered.map([&] {
      return WatchMapRequest::Reply{context_.replica.get_commit_stamp(),
                                    history.make_node_update(watch.epoch)};
    }));
    return true;
  });
  earliest_publication_time_ = std::max(earliest_publication_time_, now - kMaxPauseCredit) +
                               static_cast<int64_t>(reply_count) * kPauseAfterEachReply;
  timer_.start(kWatchInterval, [this] { answer_watches(); });
}

Result<BootstrapRequest::Reply> MapPublisher::make_bootstrap_reply(
    const BootstrapRequest& request) const {
  const MapPointer& map = context_.state.get_map();
  if (!map) {
    return make_error(ErrorCode::Unavailable, "monitor {} has no map yet", context_.options.id);
  }
  std::vector<const NodeInfo*> up_nodes;
  std::vector<const NodeInfo*> down_nodes;
  for (const NodeInfo& node : map->get_nodes()) {
    (map->get_liveness(node.id).is_up ? up_nodes : down_nodes).push_back(&node);
  }
  BootstrapRequest::Reply reply{.cluster_id = map->get_cluster_id(),
                                .has_no_leader = !context_.replica.get_leader_hint()};
  for (auto* const nodes : {&up_nodes, &down_nodes}) {
    while (!nodes->empty() && reply.seeds.size() < kBootstrapAddressCount) {
      std::swap(nodes->at(context_.scheduler.generate_random() % nodes->size()), nodes->back());
      reply.seeds.push_back({nodes->back()->id, nodes->back()->address});
      nodes->pop_back();
    }
  }
  // The disk of a monitor that has not recovered may be arbitrarily old.
  if (request.map_stamp && context_.check_recovered()) {
    const MapHistory& history = context_.state.get_history();
    reply.header = {history.get_stamp(), history.make_client_update(request.map_stamp->epoch),
                    get_cluster_time_()};
  }
  return reply;
}

}  // namespace reckon
