#include "paxos/acceptor.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "paxos/log_transfer.h"
#include "protocol/rebuild.h"

namespace reckon::paxos {
namespace {

constexpr uint64_t kFindLeaderIntervalTicks = 20;

}  // namespace

Acceptor::Acceptor(Context& context, Callback<> on_promise)
    : context_(context),
      on_promise_(std::move(on_promise)),
      run_id_(context.scheduler.generate_random()),
      silent_tick_count_(context.options.election_timeout_ticks) {}

template <typename Request>
Result<void> Acceptor::check_sender(const Request& request) {
  if (context_.is_other_cluster(request.cluster_id)) {
    const auto error = make_error(
        ErrorCode::InvalidArgument,
        "the directory of monitor {} belongs to cluster {:016x}, but the other monitors serve "
        "cluster {:016x}; start it on its own directory, or on an empty one",
        context_.options.id, context_.state_machine.get_cluster_id(), request.cluster_id);
    // Only a leader speaks for a majority.
    if (std::is_same_v<Request, AcceptRequest> && !is_voter()) {
      context_.scheduler.stop_with_error(error.value());
    }
    return error;
  }
  if constexpr (std::is_same_v<Request, AcceptRequest>) {
    return return_paths_.check_return_path(request.ballot.proposer, request.leader_address);
  } else if constexpr (std::is_same_v<Request, PreVoteRequest>) {
    if (context_.is_disk_stalled()) {
      RECKON_COUNT_EVENT("paxos_disk_stalled");
      return make_error(ErrorCode::Unavailable, "the disk of monitor {} is full or stalled",
                        context_.options.id);
    }
    context_.messenger.call({request.sender, request.sender_address},
                            ConfirmAddressRequest{request.sender_address},
                            {context_.options.probe_timeout, Channel::Control}, [](const auto&) {});
    return return_paths_.check_return_path(request.sender, request.sender_address);
  }
  return {};
}

template <typename Request>
void Acceptor::register_handler() {
  using Reply = typename Request::Reply;
  context_.messenger.register_handler<Request>(
      {Role::Monitor}, [this](Request request, Responder<Reply> responder) {
        if (const Result<void> checked = check_sender(request); !checked) {
          return responder.send_result(forward_error(checked));
        }
        handle_request(std::move(request),
                       [responder](const Reply& reply) { responder.send_reply(reply); });
      });
}

void Acceptor::register_handlers() {
  register_handler<PreVoteRequest>();
  register_handler<PrepareRequest>();
  register_handler<RecoverRequest>();
  register_handler<AcceptRequest>();
  context_.messenger.register_handler<ConfirmAddressRequest>(
      {Role::Monitor}, [this](const ConfirmAddressRequest& request, const auto& responder) {
        own_addresses_.insert(request.address);
        responder.send_reply({});
      });
  context_.messenger.register_handler<FetchRequest>(
      {Role::Monitor}, [this](const FetchRequest& request, Responder<FetchReply> responder) {
        const Result<FetchReply> reply = make_fetch_reply(context_, request);
        if (reply && request.sender == request.ballot.proposer) silent_tick_count_ = 0;
        responder.send_result(reply);
      });
}

void Acceptor::handle_tick() {
  // A candidate that waits for this monitor's disk is not silent.
  if (unsynced_promise_count_ == 0) ++silent_tick_count_;
  finish_cold_start_if_committed();
  // A removed or replaced monitor gets no further commits, so it must stop publishing its state.
  if (voting_address_.empty() || context_.get_member_address() != voting_address_) {
    incarnation_.reset();
  }
  if (!is_voter() && unsynced_promise_count_ == 0 &&
      silent_tick_count_ % kFindLeaderIntervalTicks == 0) {
    find_leader();
  }
}

void Acceptor::find_leader() {
  const FindLeaderRequest request{context_.options.id, context_.state_machine.get_cluster_id()};
  for (const auto& [id, address] : context_.applier.get_members()) {
    if (id == request.sender) continue;
    context_.messenger.call(
        {id, address}, request, {context_.options.probe_timeout, Channel::Control},
        guard_.bind(
            [this, leader_address = address](const Result<FindLeaderRequest::Reply>& reply) {
              if (!reply || reply->ballot < context_.get_promised_ballot()) return;
              const Result<void> checked = check_leader_history(reply->ballot, {reply->lineages});
              if (!checked) return context_.scheduler.stop_with_error(checked.error());
              raise_promise(reply->ballot);
              if (catch_up_scope_.get_task_count() > 0) return;
              catch_up_scope_.spawn(catch_up(leader_address, reply->ballot));
            }));
  }
}

void Acceptor::declare_member_lost(MonitorId id, bool waives_witnesses) {
  lost_members_.insert(id);
  waives_witnesses_ |= waives_witnesses;
}

void Acceptor::handle_request(const PreVoteRequest& request, Callback<StateReply> on_reply) {
  on_reply(make_state_reply(!is_proposer_active() ||
                            context_.get_promised_ballot().proposer == request.sender));
}

void Acceptor::handle_request(const PrepareRequest& request, Callback<StateReply> on_reply) {
  const Ballot& promised_ballot = context_.get_promised_ballot();
  const bool is_cold_start = !request.cold_start_run_ids.empty();
  const bool is_granted = is_cold_start ? request.cold_start_run_ids.contains(run_id_) &&
                                              request.ballot.generation > promised_ballot.generation
                                        : request.ballot > promised_ballot;
  if (!is_granted) return on_reply(make_state_reply(false));

  raise_promise(request.ballot);
  if (is_cold_start && !is_voter()) cold_start_ballot_ = request.ballot;
  silent_tick_count_ = 0;
  ++unsynced_promise_count_;
  context_.storage.sync([this, ballot = request.ballot, on_reply = std::move(on_reply)]() mutable {
    --unsynced_promise_count_;
    on_reply(make_state_reply(context_.get_promised_ballot() == ballot));
  });
}

void Acceptor::handle_request(const RecoverRequest& request, Callback<StateReply> on_reply) {
  context_.storage.merge_incarnations({{request.sender, request.incarnation}});
  context_.storage.sync(
      [this, on_reply = std::move(on_reply)]() mutable { on_reply(make_state_reply(true)); });
}

void Acceptor::handle_request(AcceptRequest request, Callback<AcceptReply> on_reply) {
  if (request.ballot < context_.get_promised_ballot()) return on_reply(make_accept_reply());
  if (const Result<void> checked = check_leader_history(request.ballot, {request.lineages});
      !checked) {
    return context_.scheduler.stop_with_error(checked.error());
  }
  raise_promise(request.ballot);
  record_leader_contact();
  announced_commit_index_ = request.commit_stamp.index;
  context_.storage.merge_incarnations(request.incarnations);
  // A fetch must be the only writer of the log: its snapshot would discard accepted entries.
  if (catch_up_scope_.get_task_count() > 0) return on_reply(make_accept_reply());

  const bool is_heartbeat = request.entries.empty();
  if (!context_.storage.merge_entries(request.previous, std::move(request.entries))) {
    catch_up_scope_.spawn(catch_up(request.leader_address, request.ballot));
    return on_reply(make_accept_reply());
  }
  if (context_.get_log().contains(request.commit_stamp)) {
    context_.applier.commit(request.commit_stamp.index, request.commit_stamp);
    finish_cold_start_if_committed();
  }
  if (is_heartbeat) return on_reply(make_accept_reply());
  context_.storage.sync(
      [this, on_reply = std::move(on_reply)]() mutable { on_reply(make_accept_reply()); });
}

Result<void> Acceptor::check_leader_history(const Ballot& ballot,
                                            const CommitHistory& history) const {
  const PaxosPosition commit =
      context_.get_log().get_position(context_.storage.get_state().commit_index);
  if (have_same_lineage(ballot, commit.ballot) ||
      history.accounts_for_commit(commit, context_.applier.build_history().lineages)) {
    return {};
  }
  return make_error(
      ErrorCode::Unsafe,
      "the directory of monitor {} has commit {}, which the leader lacks, so one side has run on "
      "outdated copies; if the other monitors have, stop them before starting all on their current "
      "directories; otherwise start this one on an empty directory",
      context_.options.id, commit.index);
}

Task<void> Acceptor::catch_up(Address leader_address, Ballot ballot) {
  RECKON_COUNT_EVENT("paxos_catch_up");
  const Destination source{ballot.proposer, leader_address};
  const Result<void> result = co_await fetch_log(context_, source, ballot);
  if (!result) {
    spdlog::debug("fetching the log from {} failed: {}", leader_address, result.error().message);
  }
}

AcceptReply Acceptor::make_accept_reply() const {
  AcceptReply reply{make_vote(), context_.storage.get_durable_position(),
                    context_.is_disk_stalled(), context_.stalls.get_stalled_percent()};
  if (cold_start_ballot_ == context_.get_promised_ballot()) {
    reply.vote.incarnation = Incarnation{cold_start_ballot_->generation};
  }
  return reply;
}

Vote Acceptor::make_vote() const {
  const AcceptorState& state = context_.storage.get_state();
  return {context_.options.id, incarnation_, state.incarnations, state.promised_ballot};
}

StateReply Acceptor::make_state_reply(bool is_granted) const {
  const uint64_t commit_index = context_.storage.get_state().commit_index;
  return {.vote = make_vote(),
          .is_granted = is_granted,
          .last_position = context_.get_log().get_last_position(),
          .commit_index = commit_index,
          .run_id = run_id_,
          .lost_members = lost_members_,
          .waives_witnesses = waives_witnesses_,
          .commit_position = context_.get_log().get_position(commit_index),
          .confirms_address = true,
          .lineages = context_.applier.build_history().lineages};
}

bool Acceptor::is_countable(const Vote& vote) const {
  return is_current(vote.id, vote.incarnation);
}

bool Acceptor::is_current(MonitorId id, const std::optional<Incarnation>& incarnation) const {
  const IncarnationTable& incarnations = context_.storage.get_state().incarnations;
  const auto known = incarnations.find(id);
  return incarnation && (known == incarnations.end() || *incarnation >= known->second);
}

void Acceptor::start_voting(const Incarnation& incarnation) {
  spdlog::info("monitor {} has recovered and votes as incarnation {}.{}", context_.options.id,
               incarnation.generation, incarnation.number);
  incarnation_ = incarnation;
  voting_address_ = context_.get_member_address();
  cold_start_ballot_.reset();
}

void Acceptor::finish_cold_start_if_committed() {
  const uint64_t commit_index = context_.storage.get_state().commit_index;
  if (cold_start_ballot_ == context_.get_log().get_position(commit_index).ballot &&
      cold_start_ballot_ == context_.storage.get_durable_position().ballot) {
    start_voting({cold_start_ballot_->generation});
  }
}

void Acceptor::raise_promise(const Ballot& ballot) {
  if (ballot <= context_.get_promised_ballot()) return;
  // The log is obsolete, and must not be elected under a ballot that the storage nodes accept.
  if (follows_rebuild(ballot, context_.get_promised_ballot())) incarnation_.reset();
  context_.storage.set_promised_ballot(ballot);
  is_proposer_leading_ = false;
  catch_up_scope_.cancel_all();
  on_promise_();
}

void Acceptor::record_leader_contact() {
  is_proposer_leading_ = true;
  silent_tick_count_ = 0;
  lost_members_.clear();
  waives_witnesses_ = false;
}

// Ends one tick before the election timeout, because the monitors' ticks are not aligned.
bool Acceptor::is_proposer_active() const {
  return silent_tick_count_ + 1 < context_.options.election_timeout_ticks;
}

std::optional<MonitorId> Acceptor::get_leader() const {
  if (!is_proposer_leading_ || !is_proposer_active()) return std::nullopt;
  return context_.get_promised_ballot().proposer;
}

}  // namespace reckon::paxos
