#include "paxos/candidate.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "paxos/log_transfer.h"
#include "protocol/rebuild.h"

namespace reckon::paxos {
namespace {

std::vector<StateReply> select_granted(std::vector<StateReply> replies) {
  std::erase_if(replies, [](const StateReply& reply) { return !reply.is_granted; });
  return replies;
}

Ballot find_highest_promise(std::span<const StateReply> replies) {
  Ballot ballot;
  for (const StateReply& reply : replies) ballot = std::max(ballot, reply.vote.promised_ballot);
  return ballot;
}

// Among equal logs, prefers the highest commit index and then the lowest monitor id.
const StateReply& find_most_recent(std::span<const StateReply> replies) {
  return *std::ranges::max_element(replies, {}, [](const StateReply& reply) {
    return std::tuple(reply.last_position, reply.commit_index, -int64_t{reply.vote.id.value});
  });
}

// Returns the first round of a new lineage above `round`.
uint64_t draw_lineage_round(Scheduler& scheduler, uint64_t round) {
  // Failed elections repeat the smaller step, which must not exhaust the rounds.
  const uint64_t max_step = round == 0 ? uint64_t{1} << 31 : 4096;
  return ((round >> kLineageShift) + 1 + scheduler.generate_random() % max_step) << kLineageShift;
}

}  // namespace

Candidate::Candidate(Context& context, Acceptor& acceptor, Callback<LeaderStart> on_elected)
    : context_(context),
      acceptor_(acceptor),
      on_elected_(std::move(on_elected)),
      witnesses_(context) {}

template <typename Request>
Future<Candidate::Replies> Candidate::broadcast(const Request& request, Duration timeout,
                                                RepliesPredicate is_complete) {
  struct Round {
    size_t pending_count;
    RepliesPredicate is_complete;
    Replies replies;
    Future<Replies> result;
  };
  const auto round = std::make_shared<Round>(members_.size(), std::move(is_complete));
  for (const auto& [id, address] : members_) {
    auto on_reply = guard_.bind([this, id, round](Result<StateReply> reply) {
      if (reply && reply->vote.id == id) {
        if (context_.has_state()) context_.storage.merge_incarnations(reply->vote.incarnations);
        round->replies.push_back(std::move(*reply));
      }
      if (--round->pending_count == 0 || round->is_complete(round->replies)) {
        round->result.get_callback()(round->replies);
      }
    });
    if (id == context_.options.id) {
      acceptor_.handle_request(request, std::move(on_reply));
    } else {
      context_.messenger.call({id, address}, request, {timeout, Channel::Control},
                              std::move(on_reply));
    }
  }
  return round->result;
}

void Candidate::register_handlers() {
  witnesses_.register_handler();
  context_.messenger.register_handler<CampaignNotice>(
      {Role::Monitor}, [this](const CampaignNotice& notice) {
        if (notice.ballot == context_.get_promised_ballot() && scope_.get_task_count() == 0 &&
            acceptor_.is_voter() && context_.is_member(context_.options.id) &&
            context_.scheduler.get_time() >= next_attempt_time_) {
          scope_.spawn(replace_leader(notice.ballot));
        }
      });
}

void Candidate::handle_tick() {
  witnesses_.discard_expired_reports();
  if (scope_.get_task_count() > 0 || context_.scheduler.get_time() < next_attempt_time_) return;
  if (!context_.is_member(context_.options.id)) {
    waiting_reason_ = "not a member; stop this process, or run `reckon monitor add`";
  } else if (context_.is_disk_stalled()) {
    waiting_reason_.clear();
  } else if (acceptor_.is_voter() &&
             acceptor_.get_silent_tick_count() < context_.options.election_timeout_ticks) {
    remaining_delay_ticks_ = draw_delay_ticks();
    cold_start_possible_time_.reset();
    coordinator_wait_time_.reset();
    waiting_reason_.clear();
  } else if (remaining_delay_ticks_ > 0) {
    --remaining_delay_ticks_;
  } else {
    remaining_delay_ticks_ = draw_delay_ticks();
    scope_.spawn(run_attempt());
  }
}

void Candidate::postpone_attempts() {
  next_attempt_time_ = context_.scheduler.get_time() + context_.options.call_timeout;
}

uint32_t Candidate::draw_delay_ticks() {
  return context_.scheduler.generate_random() % (context_.options.election_timeout_ticks / 2 + 1);
}

Task<void> Candidate::run_attempt() {
  members_ = context_.applier.get_members();
  // The leader contacts only a member's current address, so a replaced process never recovers.
  const Result<void> result = co_await (acceptor_.get_leader() ? run_recovery() : campaign());
  std::string reason = result ? "" : result.error().message;
  if (!result && reason != waiting_reason_) {
    spdlog::info("monitor {}: {}", context_.options.id, reason);
  }
  waiting_reason_ = std::move(reason);
}

Task<Result<void>> Candidate::campaign() {
  const Replies pre_votes = co_await broadcast(
      make_pre_vote(), context_.options.probe_timeout, [this](const Replies& replies) {
        return acceptor_.is_voter() ? has_granting_majority(replies) : has_voter_majority(replies);
      });
  if (acceptor_.get_leader()) co_return {};
  const Ballot highest_ballot = find_highest_promise(pre_votes);
  if (context_.has_state() && follows_rebuild(highest_ballot, context_.get_promised_ballot())) {
    acceptor_.raise_promise(highest_ballot);
  }
  if (!has_voter_majority(pre_votes)) co_return co_await run_cold_start(pre_votes);
  if (!acceptor_.is_voter() || !has_granting_majority(pre_votes)) {
    co_return make_error(ErrorCode::Unavailable, "waiting for a message from the leader");
  }
  co_return co_await run_election(choose_ballot(highest_ballot));
}

Task<void> Candidate::replace_leader(Ballot ballot) {
  members_ = context_.applier.get_members();
  // Without a path to a majority, its ballot would only depose the leader.
  const Replies pre_votes =
      co_await broadcast(make_pre_vote(), context_.options.probe_timeout,
                         std::bind_front(&Candidate::has_voter_majority, this));
  if (!has_voter_majority(pre_votes) || !acceptor_.is_voter() ||
      std::max(find_highest_promise(pre_votes), context_.get_promised_ballot()) != ballot) {
    co_return;
  }
  // The timeout of the election covers a failure.
  std::ignore = co_await run_election(choose_ballot(ballot));
}

Ballot Candidate::choose_ballot(const Ballot& highest_ballot) {
  // The highest promise can be that of a learner whose log no voter continues.
  const uint64_t round =
      have_same_lineage(highest_ballot, context_.get_log().get_last_position().ballot)
          ? highest_ballot.round + 1
          : draw_lineage_round(context_.scheduler, highest_ballot.round);
  return {highest_ballot.generation, round, context_.options.id};
}

Task<Result<void>> Candidate::run_election(Ballot ballot) {
  const PrepareRequest request{.ballot = ballot,
                               .cluster_id = context_.state_machine.get_cluster_id()};
  Replies promises = select_granted(co_await broadcast(
      request, context_.options.call_timeout, [this, ballot](const Replies& replies) {
        return has_granting_majority(replies) || find_highest_promise(replies) > ballot;
      }));
  if (!has_granting_majority(promises)) {
    co_return make_error(ErrorCode::Unavailable, "waiting for a majority to elect a leader");
  }
  // The most recent log of a majority of voters contains every entry that can have been chosen.
  std::erase_if(promises,
                [this](const StateReply& reply) { return !acceptor_.is_countable(reply.vote); });
  const StateReply& source = find_most_recent(promises);
  RECKON_CO_RETURN_IF_ERROR(check_common_history(source, promises));
  RECKON_CO_RETURN_IF_ERROR(co_await adopt_log(source, ballot));
  co_return start_leading(ballot, {});
}

Task<Result<void>> Candidate::adopt_log(const StateReply& source, Ballot ballot) {
  if (source.last_position <= context_.get_log().get_last_position()) co_return {};
  RECKON_COUNT_EVENT("paxos_candidate_adopted_log");
  const Result<void> fetched =
      co_await fetch_log(context_, {source.vote.id, members_.at(source.vote.id)}, ballot);
  if (!fetched) {
    co_return make_error(ErrorCode::Unavailable, "waiting for the log of monitor {}: {}",
                         source.vote.id, fetched.error().message);
  }
  // The source may have restarted from an old disk since its promise.
  if (context_.get_log().get_last_position() < source.last_position) {
    co_return make_error(ErrorCode::Unavailable, "monitor {} sent an older log than it promised",
                         source.vote.id);
  }
  co_return {};
}

Task<Result<void>> Candidate::run_recovery() {
  const Options& options = context_.options;
  const auto is_complete = std::bind_front(&Candidate::has_voter_majority, this);
  const auto no_majority = make_error(ErrorCode::Unavailable,
                                      "waiting for a majority of voting monitors to recover from");

  if (!context_.has_state())
    co_return make_error(ErrorCode::Unavailable, "waiting for the leader's log");
  Replies replies = co_await broadcast(make_pre_vote(), options.probe_timeout, is_complete);
  if (!is_complete(replies)) co_return no_majority;
  RECKON_CO_RETURN_IF_ERROR(check_own_address(replies));
  const Incarnation previous =
      IncarnationTable(context_.storage.get_state().incarnations)[options.id];
  const Incarnation incarnation{
      std::max(previous.generation, find_highest_promise(replies).generation), previous.number + 1,
      acceptor_.get_run_id()};

  // Take any quorum that includes a vote of an earlier incarnation. One of its other members is in
  // this majority. Either that member voted before it replied, and its reply covers the vote, or
  // its vote carries the new incarnation and invalidates the earlier one's.
  replies = co_await broadcast(
      RecoverRequest{options.id, incarnation, context_.state_machine.get_cluster_id()},
      options.call_timeout, is_complete);
  if (!is_complete(replies)) co_return no_majority;
  acceptor_.raise_promise(find_highest_promise(replies));

  const PaxosPosition target = find_most_recent(replies).last_position;
  waiting_reason_ = fmt::format("waiting for the leader's log through index {}", target.index);
  // The commit index is not durable. Without the wait for it, this process could publish an older
  // state than its predecessor did.
  while (context_.storage.get_durable_position() < target ||
         context_.get_log().get_position(context_.storage.get_state().commit_index) < target) {
    if (!acceptor_.get_leader()) {
      co_return make_error(ErrorCode::Unavailable, "{}", waiting_reason_);
    }
    co_await sleep_for(context_.scheduler, options.tick_interval);
  }
  RECKON_CO_RETURN_IF_ERROR(check_members_unchanged());
  RECKON_COUNT_EVENT("paxos_recovered");
  acceptor_.start_voting(incarnation);
  co_return {};
}

Result<ColdStartPlan> Candidate::check_cold_start(const Replies& pre_votes) {
  const MonotonicTime now = context_.scheduler.get_time();
  const MonotonicTime possible_time =
      std::exchange(cold_start_possible_time_, std::nullopt).value_or(now);
  const MonotonicTime wait_start_time =
      std::exchange(coordinator_wait_time_, std::nullopt).value_or(now);
  const StateReply& coordinator = find_most_recent(pre_votes);
  latest_position_ = coordinator.last_position;
  const Result<ColdStartPlan> plan = plan_cold_start(members_, pre_votes);
  RECKON_RETURN_IF_ERROR(plan);
  if (!std::ranges::all_of(pre_votes, &StateReply::is_granted)) {
    return make_error(ErrorCode::Unavailable, "waiting for a message from the leader");
  }
  cold_start_possible_time_ = possible_time;
  if (plan->may_have_lost_commits &&
      now < possible_time + context_.options.absent_monitor_timeout) {
    return make_error(ErrorCode::Unavailable, "waiting for more monitors and witness reports");
  }
  // Every monitor makes these checks, so that each can tell the operator what is awaited.
  RECKON_RETURN_IF_ERROR(check_common_history(coordinator, pre_votes));
  RECKON_RETURN_IF_ERROR(witnesses_.check_no_later_commit(coordinator.last_position));
  if (plan->needs_witnesses) RECKON_RETURN_IF_ERROR(witnesses_.check_enough_reports());
  // A coordinator that is no member by its own log never leads, so another monitor takes that
  // log. One without state must not, or a later cold start would count its disk as intact.
  const PaxosPosition last_position = context_.get_log().get_last_position();
  const bool replaces_coordinator =
      now - wait_start_time >= 2 * context_.options.call_timeout && last_position.index > 0 &&
      !follows_rebuild(find_highest_promise(pre_votes), last_position.ballot);
  if (coordinator.vote.id != context_.options.id && !replaces_coordinator) {
    coordinator_wait_time_ = wait_start_time;
    return make_error(ErrorCode::Unavailable, "waiting for monitor {} to lead the cold start",
                      coordinator.vote.id);
  }
  RECKON_RETURN_IF_ERROR(check_own_address(pre_votes));
  if (!plan->is_complete && last_position >= coordinator.last_position) {
    RECKON_RETURN_IF_ERROR(witnesses_.check_commits_accounted_for());
  }
  return *plan;
}

Result<void> Candidate::check_witnesses() const {
  RECKON_RETURN_IF_ERROR(witnesses_.check_no_later_commit(
      std::max(latest_position_, context_.get_log().get_last_position())));
  return witnesses_.check_enough_reports();
}

Result<void> Candidate::check_own_address(const Replies& pre_votes) const {
  const MonitorId id = context_.options.id;
  const bool can_be_confirmed = std::ranges::any_of(pre_votes, [&](const StateReply& reply) {
    return reply.vote.id != id && reply.confirms_address;
  });
  if (!can_be_confirmed || acceptor_.is_own_address(members_.at(id))) return {};
  return make_error(
      ErrorCode::Unavailable,
      "waiting for another monitor to reach this process at {}, the address of monitor {}; if that "
      "monitor was replaced, stop this process and delete its directory",
      members_.at(id), id);
}

Task<Result<void>> Candidate::run_cold_start(Replies pre_votes) {
  const Result<ColdStartPlan> plan = check_cold_start(pre_votes);
  RECKON_CO_RETURN_IF_ERROR(plan);

  const uint64_t generation = choose_generation(
      context_.options.id,
      std::max(find_highest_promise(pre_votes).generation, witnesses_.get_highest_generation()));
  const uint64_t round = draw_lineage_round(context_.scheduler, 0);
  PrepareRequest request{.ballot = {generation, round, context_.options.id},
                         .cluster_id = context_.state_machine.get_cluster_id()};
  for (const StateReply& reply : pre_votes) request.cold_start_run_ids.insert(reply.run_id);
  const auto is_complete = [count = pre_votes.size()](const Replies& replies) {
    return select_granted(replies).size() == count;
  };
  const Replies promises = co_await broadcast(request, context_.options.call_timeout, is_complete);
  const PaxosPosition last_position = context_.get_log().get_last_position();
  if (!is_complete(promises)) {
    co_return make_error(ErrorCode::Unavailable, "waiting for the monitors to join the cold start");
  }
  if (const StateReply& source = find_most_recent(promises); source.last_position > last_position) {
    // The plan was for this monitor's own log and members, so the next attempt makes another.
    RECKON_CO_RETURN_IF_ERROR(co_await adopt_log(source, request.ballot));
    co_return make_error(ErrorCode::Unavailable, "waiting for a cold start with the latest log");
  }

  if (plan->needs_witnesses) {
    RECKON_CO_RETURN_IF_ERROR(co_await fence_witnesses(generation));
    RECKON_COUNT_EVENT("paxos_witnesses_fenced");
  }
  RECKON_CO_RETURN_IF_ERROR(witnesses_.check_no_later_commit(last_position));
  // A complete cold start accounts for no loss, so the leader still refuses a node that has seen
  // one.
  if (!plan->is_complete) RECKON_CO_RETURN_IF_ERROR(witnesses_.check_commits_accounted_for());
  RECKON_COUNT_EVENT("paxos_cold_start");
  co_return start_leading(request.ballot, {plan->may_have_lost_commits, plan->is_complete});
}

// A report is final only once its node refuses earlier generations: until then the node can still
// receive a delayed reply with a later commit.
Task<Result<void>> Candidate::fence_witnesses(uint64_t generation) {
  witnesses_.raise_min_generation(generation);
  Scheduler& scheduler = context_.scheduler;
  const MonotonicTime deadline = scheduler.get_time() + context_.options.witness_report_lifetime;
  while (true) {
    Result<void> checked = witnesses_.check_enough_reports(generation);
    if (checked || scheduler.get_time() >= deadline) co_return checked;
    co_await sleep_for(scheduler, context_.options.tick_interval);
  }
}

Result<void> Candidate::start_leading(const Ballot& ballot, LeaderStart start) {
  if (context_.get_promised_ballot() != ballot) {
    return make_error(ErrorCode::Unavailable, "waiting for monitor {}, which has a higher ballot",
                      context_.get_promised_ballot().proposer);
  }
  RECKON_RETURN_IF_ERROR(check_members_unchanged());
  cold_start_possible_time_.reset();
  coordinator_wait_time_.reset();
  start.commit_index = context_.storage.get_state().commit_index;
  on_elected_(start);
  return {};
}

Result<void> Candidate::check_members_unchanged() const {
  if (context_.applier.get_members() == members_) return {};
  RECKON_COUNT_EVENT("paxos_members_changed_in_attempt");
  return make_error(ErrorCode::Unavailable, "waiting for a majority of the changed members");
}

PreVoteRequest Candidate::make_pre_vote() const {
  return {context_.options.id, members_.at(context_.options.id),
          context_.state_machine.get_cluster_id()};
}

bool Candidate::has_voter_majority(const Replies& replies) const {
  const size_t voter_count = std::ranges::count_if(
      replies, [this](const StateReply& reply) { return acceptor_.is_countable(reply.vote); });
  return voter_count >= members_.size() / 2 + 1;
}

bool Candidate::has_granting_majority(const Replies& replies) const {
  return has_voter_majority(select_granted(replies));
}

}  // namespace reckon::paxos
