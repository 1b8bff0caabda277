#include "client/attempts/datagram_path.h"

#include "common/event_counter.h"

namespace reckon {
namespace {

constexpr Duration kPingTimeout = 1s;
constexpr int kMaxAveragedReadCount = 8;

uint16_t get_second(MonotonicTime time) { return time.time_since_epoch() / 1s; }

}  // namespace

DatagramPath::DatagramPath(Scheduler& scheduler, Messenger& messenger, NodeHealth& health,
                           uint16_t max_rate)
    : scheduler_(scheduler), health_(health), max_rate_(max_rate) {
  if (max_rate > 0) client_.emplace(scheduler, messenger);
}

bool DatagramPath::is_usable(NodeId node, RequestKind kind, MonotonicTime time) const {
  if (!client_ || !client_->has_ticket(time)) {
    return false;
  }
  if (!client_->has_received_reply() && is_blocked_) return false;
  // A datagram without a reply would turn any later error of the mutation into OutcomeUnknown.
  if (kind == RequestKind::Mutation && !client_->is_ticket_accepted()) return false;
  if (node.value >= nodes_.size()) return true;
  const NodeState& state = nodes_[node.value];
  return state.unanswered_count < kMaxUnansweredCount &&
         (state.second != get_second(time) || state.send_count < max_rate_);
}

bool DatagramPath::is_usable_for_poll(NodeId node, MonotonicTime time) const {
  return is_usable(node, RequestKind::Read, time) && client_->is_ticket_accepted() &&
         !(first_send_time_ && health_.is_overtaken(*first_send_time_));
}

DatagramPath::NodeState& DatagramPath::get_state(NodeId node) {
  if (node.value >= nodes_.size()) nodes_.resize(node.value + 1);
  return nodes_[node.value];
}

void DatagramPath::record_send(NodeId node) {
  const MonotonicTime time = scheduler_.get_time();
  first_send_time_ = first_send_time_.value_or(time);
  NodeState& state = get_state(node);
  state.was_used_last = true;
  if (std::exchange(state.second, get_second(time)) != get_second(time)) state.send_count = 0;
  ++state.send_count;
  if (state.unanswered_count < kMaxUnansweredCount && health_.is_faulty(node) &&
      !health_.is_slow(node)) {
    ++state.unanswered_count;
  }
}

void DatagramPath::record_reply(NodeId node) {
  first_send_time_.reset();
  get_state(node).unanswered_count = 0;
}

void DatagramPath::renew_ticket(const Destination& server, MonotonicTime time) {
  if (is_ticket_due(time)) client_->request_ticket(server);
}

bool DatagramPath::request_seeds(const Address& server, MonotonicTime time,
                                 Callback<datagram::SeedRequest::Reply> on_seeds) {
  if (!client_ || seed_request_time_ > time - durations::kSeedTimeout) return false;
  seed_request_time_ = time;
  client_->request_seeds(
      server, [this, on_seeds = std::move(on_seeds)](datagram::SeedRequest::Reply reply) mutable {
        seed_request_time_ = MonotonicTime::min();
        on_seeds(std::move(reply));
      });
  return true;
}

void DatagramPath::replace_ticket_request(const Destination& server, MonotonicTime time) {
  if (client_ && !client_->has_ticket(time)) client_->request_ticket(server);
}

void DatagramPath::prepare_datagrams(const ClusterMap& map, NodeId node, ClusterTime cluster_time,
                                     MonotonicTime time) {
  if (!client_) return;
  if (client_->is_ticket_due(time))
    return client_->request_ticket({node, map.find_node(node)->address});
  if (client_->is_ticket_accepted() || time < next_ping_time_ || !client_->has_ticket(time)) {
    return;
  }
  next_ping_time_ = time + ping_backoff_.get_next_delay(scheduler_);
  call(map, node, cluster_time, PingRequest{}, kPingTimeout,
       [this](const Result<PingRequest::Reply>& reply) {
         if (reply) ping_backoff_.reset();
       });
}

// Once any datagram has been answered, a loss shows congestion, and clients that all moved to
// connections would add to it.
void DatagramPath::record_connection_reply(NodeId node, MonotonicTime send_time) {
  if (!client_) return;
  // The count saves a busy client the lookup of its connection for each request.
  get_state(node) = {get_second(send_time), max_rate_};
  if (!first_send_time_ || send_time < *first_send_time_ || client_->has_received_reply()) return;
  RECKON_COUNT_EVENT("client_datagrams_blocked");
  first_send_time_.reset();
  is_blocked_ = true;
}

void DatagramPath::record_read_size(uint64_t size_bytes) {
  averaged_read_count_ = std::min(averaged_read_count_ + 1, kMaxAveragedReadCount);
  const double sample = size_bytes > datagram::kMaxDataSize ? 1 : 0;
  large_read_share_ += (sample - large_read_share_) / averaged_read_count_;
}

}  // namespace reckon
