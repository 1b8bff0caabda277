#include "paxos/leader.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"

namespace reckon::paxos {
namespace {

// On a busy host a follower has fewer stalls than the leader only because it has less work.
constexpr uint32_t kMinStallRatio = 4;

}  // namespace

Leader::Leader(Context& context, Acceptor& acceptor, const Ballot& ballot, LeaderStart start)
    : context_(context),
      acceptor_(acceptor),
      ballot_(ballot),
      first_index_(context.get_log().get_last_index() + 1) {
  for (const auto& [id, address] : context_.applier.get_members()) {
    peers_[id].sent_index = first_index_ - 1;
  }
  acceptor_.record_leader_contact();
  context_.storage.append({ballot_, start});
  schedule_flush();
}

bool Leader::is_responsive_member(MonitorId id) const {
  return context_.is_member(id) &&
         peers_.at(id).silent_tick_count <= context_.options.election_timeout_ticks;
}

std::vector<MonitorId> Leader::list_voters() const {
  std::vector<MonitorId> ids;
  for (const auto& [id, peer] : peers_) {
    if (is_responsive_member(id) && acceptor_.is_countable(peer.acknowledged.vote)) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<MonitorId> Leader::get_quorum() const {
  std::vector<MonitorId> ids = list_voters();
  std::erase_if(ids, [this](MonitorId id) { return peers_.at(id).is_disk_stalled; });
  return ids;
}

// A voter that cannot write still confirms leases, but no learner can recover through it. If the
// learners complete a majority that can write, the leader makes way for their cold start.
bool Leader::can_keep_leading() const {
  const size_t majority_size = context_.applier.get_majority_size();
  const size_t writable_count = std::ranges::count_if(peers_, [this](const auto& entry) {
    return is_responsive_member(entry.first) && !entry.second.is_disk_stalled;
  });
  if (writable_count < majority_size) return list_voters().size() >= majority_size;
  return get_quorum().size() >= majority_size && !context_.is_disk_stalled();
}

std::vector<MonitorId> Leader::list_lagging_members(uint64_t index) const {
  std::vector<MonitorId> ids;
  for (const auto& [id, peer] : peers_) {
    if (context_.is_member(id) && peer.acknowledged.durable_index < index) ids.push_back(id);
  }
  return ids;
}

std::vector<MonitorId> Leader::list_current_members() const {
  std::vector<MonitorId> ids = get_quorum();
  for (const MonitorId id : list_lagging_members(membership_index_)) std::erase(ids, id);
  return ids;
}

bool Leader::replicate_to_observer(MonitorId id, const Address& address) {
  Peer& peer = peers_[id];
  if (!observer_ || observer_->id != id || observer_->address != address) {
    observer_ = {id, address, context_.storage.get_state().commit_index};
    peer.acknowledged = {};
    peer.is_reachable = false;
  }
  observer_->end_time = context_.scheduler.get_time() + context_.options.call_timeout;
  return peer.is_reachable && peer.acknowledged.durable_index >= observer_->required_index;
}

const Address* Leader::find_address(MonitorId id) const {
  const Members& members = context_.applier.get_members();
  if (const auto member = members.find(id); member != members.end()) return &member->second;
  return observer_ && observer_->id == id ? &observer_->address : nullptr;
}

void Leader::propose(Payload payload, Callback<Result<Bytes>> on_done) {
  if (std::holds_alternative<Membership>(payload)) {
    membership_index_ = context_.get_log().get_last_index() + 1;
    observer_.reset();
  }
  const size_t size_bytes = sizeof(Entry) + get_encoded_size(payload);
  uncommitted_bytes_ += size_bytes;
  proposals_.push_back({size_bytes, std::move(on_done)});
  context_.storage.append({ballot_, std::move(payload)});
  schedule_flush();
}

void Leader::confirm_leadership(Callback<Result<void>> on_done) {
  confirmations_.push_back({round_ + 1, std::move(on_done)});
  schedule_flush();
}

void Leader::wait_for_full_replication(Callback<bool> on_done) {
  full_replication_.wait_for_index(context_.storage.get_state().commit_index, std::move(on_done));
}

void Leader::handle_tick() {
  if (has_resigned()) return;
  tick_count_without_quorum_ = can_keep_leading() ? 0 : tick_count_without_quorum_ + 1;
  if (tick_count_without_quorum_ > context_.options.election_timeout_ticks) {
    RECKON_COUNT_EVENT("paxos_quorum_lost");
    return resign();
  }
  acceptor_.record_leader_contact();
  if (observer_ && context_.scheduler.get_time() >= observer_->end_time) observer_.reset();
  for (auto& [id, peer] : peers_) {
    ++peer.silent_tick_count;
    if (id != context_.options.id) send_accept(id, peer, {});
  }
  handle_reply(acceptor_.make_accept_reply(), round_);
  hand_over_if_slow();
}

// Every lease and every change of members waits for the leader's event loop.
void Leader::hand_over_if_slow() {
  const uint32_t own_percent = context_.stalls.get_stalled_percent();
  const MonotonicTime now = context_.scheduler.get_time();
  if (!is_ready() || own_percent < context_.options.handover_stalled_percent ||
      now < context_.next_handover_time) {
    return;
  }
  const auto get_percent = [this](MonitorId id) {
    return peers_.at(id).stalled_percent.value_or(100);
  };
  const std::vector<MonitorId> ids = list_current_members();
  const auto successor = std::ranges::min_element(ids, {}, get_percent);
  if (successor == ids.end() || kMinStallRatio * get_percent(*successor) > own_percent) return;
  RECKON_COUNT_EVENT("paxos_handover_requested");
  spdlog::warn("handing the leadership to monitor {}: stalled_percent={} its_stalled_percent={}",
               *successor, own_percent, get_percent(*successor));
  context_.next_handover_time = now + context_.handover_backoff.get_next_delay(context_.scheduler);
  context_.messenger.send_notice({*successor, *find_address(*successor)}, CampaignNotice{ballot_},
                                 {.channel = Channel::Control});
}

void Leader::resign() {
  if (std::exchange(phase_, Phase::Resigned) != Phase::Ready) return;
  const MonitorId id = context_.options.id;
  spdlog::info("monitor {} is no longer the leader", id);
  context_.state_machine.stop_leading();
  full_replication_.fail_waiters();
  for (Proposal& proposal : std::exchange(proposals_, {})) {
    proposal.on_done(make_error(ErrorCode::OutcomeUnknown,
                                "monitor {} lost its leadership before the command committed", id));
  }
  for (Confirmation& confirmation : std::exchange(confirmations_, {})) {
    confirmation.on_done(make_error(ErrorCode::NotLeader, "monitor {} lost its leadership", id));
  }
}

void Leader::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  context_.scheduler.defer(guard_.bind([this] { flush(); }));
}

void Leader::flush() {
  is_flush_scheduled_ = false;
  if (has_resigned()) return;
  // One round is outstanding at a time, so that the calls made meanwhile share the next one.
  const bool starts_round = !confirmations_.empty() && confirmations_.front().round > round_;
  if (starts_round) ++round_;
  for (auto& [id, peer] : peers_) {
    if (id != context_.options.id && peer.is_reachable && find_address(id) != nullptr)
      send_updates(id, peer);
  }

  const uint64_t last_index = context_.get_log().get_last_index();
  if (std::exchange(peers_[context_.options.id].sent_index, last_index) < last_index) {
    context_.storage.sync(
        guard_.bind([this] { handle_reply(acceptor_.make_accept_reply(), round_); }));
  }
  if (starts_round) handle_reply(acceptor_.make_accept_reply(), round_);
}

void Leader::send_updates(MonitorId id, Peer& peer) {
  const Log& log = context_.get_log();
  const Options& options = context_.options;
  while (peer.sent_index >= log.get_base_index() && peer.sent_index < log.get_last_index() &&
         peer.pending_batch_count < options.max_pipeline_depth) {
    send_accept(id, peer, log.read_after(peer.sent_index, options.max_batch_bytes));
  }
  const bool needs_heartbeat = peer.sent_round < round_ ||
                               peer.sent_commit_index < context_.storage.get_state().commit_index;
  if (needs_heartbeat && peer.pending_heartbeat_count < options.max_pipeline_depth) {
    send_accept(id, peer, {});
  }
}

void Leader::send_accept(MonitorId id, Peer& peer, std::vector<Entry> entries) {
  const Address* const address = find_address(id);
  if (address == nullptr) return;
  const Log& log = context_.get_log();
  const Members& members = context_.applier.get_members();
  const AcceptorState& state = context_.storage.get_state();
  // Entries are never sent twice. A peer that has missed some fetches them.
  if (!peer.is_reachable || peer.sent_index < log.get_base_index()) {
    peer.sent_index = log.get_last_index();
  }
  AcceptRequest request{ballot_,
                        members.at(context_.options.id),
                        log.get_position(peer.sent_index),
                        std::move(entries),
                        state.commit_stamp,
                        context_.state_machine.get_cluster_id()};
  if (!acceptor_.is_countable(peer.acknowledged.vote) || !peer.is_reachable) {
    request.lineages = context_.applier.build_history().lineages;
    request.incarnations = state.incarnations;
  }
  peer.sent_index += request.entries.size();
  peer.sent_round = round_;
  peer.sent_commit_index = state.commit_index;
  uint32_t& pending_count =
      request.entries.empty() ? peer.pending_heartbeat_count : peer.pending_batch_count;
  ++pending_count;
  context_.messenger.call(
      {id, *address}, request, {context_.options.call_timeout, Channel::Control},
      guard_.bind([this, id, &peer, &pending_count, round = round_](Result<AcceptReply> reply) {
        --pending_count;
        peer.is_reachable = reply && reply->vote.id == id;
        if (peer.is_reachable) handle_reply(*reply, round);
      }));
}

void Leader::handle_reply(const AcceptReply& reply, uint64_t round) {
  context_.storage.merge_incarnations(reply.vote.incarnations);
  if (has_resigned()) return;
  if (reply.vote.promised_ballot > ballot_) {
    RECKON_COUNT_EVENT("paxos_leader_superseded");
    return acceptor_.raise_promise(reply.vote.promised_ballot);
  }
  Peer& peer = peers_.at(reply.vote.id);
  peer.silent_tick_count = 0;
  peer.is_disk_stalled = reply.is_disk_stalled;
  peer.stalled_percent = reply.stalled_percent;
  Acknowledgement& acknowledged = peer.acknowledged;
  if (acknowledged.vote.incarnation != reply.vote.incarnation) acknowledged = {reply.vote};
  acknowledged.round = std::max(acknowledged.round, round);
  // Only a position of this ballot shows that the peer's log matches. An entry of an earlier ballot
  // can be overwritten even after a majority has stored it.
  if (reply.durable_position.ballot == ballot_) {
    acknowledged.durable_index = std::max(acknowledged.durable_index, reply.durable_position.index);
  }
  advance_full_replication();
  advance_commit();
  finish_confirmations();
  schedule_flush();
}

uint64_t Leader::get_majority_value(uint64_t Acknowledgement::* field) const {
  std::vector<uint64_t> values;
  values.reserve(peers_.size());
  for (const auto& [id, peer] : peers_) {
    if (!context_.is_member(id)) continue;
    values.push_back(acceptor_.is_countable(peer.acknowledged.vote) ? peer.acknowledged.*field : 0);
  }
  std::ranges::sort(values, std::greater());
  return values[context_.applier.get_majority_size() - 1];
}

void Leader::advance_commit() {
  const uint64_t index = std::min(get_majority_value(&Acknowledgement::durable_index),
                                  context_.get_log().get_last_index());
  if (index <= context_.storage.get_state().commit_index) return;
  context_.applier.commit(index, {ballot_, index}, [this](uint64_t applied_index, Bytes result) {
    finish_proposal(applied_index, std::move(result));
  });
}

void Leader::advance_full_replication() {
  uint64_t index = context_.get_log().get_last_index();
  for (const auto& [id, peer] : peers_) {
    if (!context_.is_member(id)) continue;
    const Acknowledgement& acknowledged = peer.acknowledged;
    index =
        std::min(index, acceptor_.is_countable(acknowledged.vote) ? acknowledged.durable_index : 0);
  }
  full_replication_.record_index(index);
}

void Leader::finish_proposal(uint64_t index, Bytes result) {
  if (index < first_index_) return;
  if (index == first_index_) {
    RECKON_COUNT_EVENT("paxos_leader_elected");
    spdlog::info("monitor {} leads in ballot {}.{} from index {}", context_.options.id,
                 ballot_.generation, ballot_.round, index);
    phase_ = Phase::Ready;
    return context_.state_machine.start_leading();
  }
  Proposal proposal = std::move(proposals_.front());
  proposals_.pop_front();
  uncommitted_bytes_ -= proposal.size_bytes;
  proposal.on_done(std::move(result));
}

void Leader::finish_confirmations() {
  const uint64_t round = get_majority_value(&Acknowledgement::round);
  while (!confirmations_.empty() && confirmations_.front().round <= round) {
    Confirmation confirmation = std::move(confirmations_.front());
    confirmations_.pop_front();
    confirmation.on_done({});
  }
}

}  // namespace reckon::paxos
