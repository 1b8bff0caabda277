#include "node/peer_datagram_sender.h"

#include "common/event_counter.h"
#include "map/feature_level.h"

namespace reckon {
namespace {

// An entry with the most data that a client sends as a datagram, and its key and metadata.
constexpr size_t kMaxPeerDatagramSize = datagram::kMaxDataSize + 4 * kKiB;

}  // namespace

void PeerDatagramSender::Peer::count_request(MonotonicTime time) {
  if (time - period_start_time >= 1s) {
    is_busy = request_count > kMaxRequestRate * ((time - period_start_time) / 1s);
    period_start_time = time;
    request_count = 0;
  }
  is_busy |= ++request_count > kMaxRequestRate;
}

PeerDatagramSender::PeerDatagramSender(Messenger& messenger, const MapFollower& maps,
                                       const ClusterClock& clock)
    : messenger_(messenger),
      scheduler_(messenger.get_scheduler()),
      maps_(maps),
      clock_(clock),
      client_(scheduler_, messenger) {
  messenger_.set_datagram_sender(this);
}

bool PeerDatagramSender::try_send_request(NodeId node_id, const Frame& request,
                                          Callback<const Result<Bytes>&> on_reply) {
  const MonotonicTime time = scheduler_.get_time();
  Peer& peer = peers_[node_id];
  peer.count_request(time);
  const bool is_trial = !peer.has_passed_trial;
  if (peer.is_busy || request.get_body_size() > kMaxPeerDatagramSize ||
      (is_trial && time < peer.next_trial_time)) {
    return false;
  }
  const auto target = prepare_target(node_id, time);
  if (!target) return false;
  if (is_trial) {
    peer.next_trial_time = time + kTrialInterval;
    on_reply = nullptr;
  }
  // On a congested link, the connection would only add a duplicate and acknowledgements.
  client_.call_with_frame(
      *target, request, kReplyTimeout + messenger_.get_timeout_extension(),
      [this, node_id, on_reply = std::move(on_reply)](const Result<Bytes>& reply) mutable {
        record_reply(node_id, reply);
        if (on_reply) on_reply(reply);
      });
  return !is_trial;
}

bool PeerDatagramSender::try_send_notice(NodeId node_id, const Frame& notice) {
  const Peer& peer = peers_[node_id];
  if (!peer.has_passed_trial || peer.is_busy) return false;
  const auto target = prepare_target(node_id, scheduler_.get_time());
  if (target) client_.send_notice(*target, notice);
  return target.has_value();
}

std::optional<datagram::DatagramClient::Target> PeerDatagramSender::prepare_target(
    NodeId node_id, MonotonicTime time) {
  const MapPointer& map = maps_.get_map();
  const NodeInfo* const node = map ? map->find_node(node_id) : nullptr;
  if (node == nullptr || map->get_feature_level() < kRelease05FeatureLevel) return std::nullopt;
  if (client_.is_ticket_due(time)) client_.request_ticket({node_id, node->address});
  if (!client_.has_ticket(time)) return std::nullopt;
  return {{node_id, map->get_liveness(node_id).boot_id, node->address, clock_.get_time()}};
}

void PeerDatagramSender::record_reply(NodeId node_id, const Result<Bytes>& reply) {
  Peer& peer = peers_[node_id];
  peer.has_passed_trial = !needs_connection(reply);
  if (peer.has_passed_trial) return;
  RECKON_COUNT_EVENT("node_peer_datagram_unanswered");
  peer.next_trial_time = scheduler_.get_time() + kTrialInterval;
}

}  // namespace reckon
