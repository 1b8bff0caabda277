#pragma once

#include "paxos/acceptor.h"
#include "paxos/cold_start.h"

namespace reckon::paxos {

// What a monitor initiates while it does not lead:
//
//   election     a voter without a leader runs the pre-vote and phase 1 with a majority of voters
//   recovery     a learner with a leader becomes a voter, through a majority of voters
//   cold start   without a majority of voters, the monitor with the most recent log runs phase 1
//                with voters and learners, under the conditions in cold_start.h
class Candidate {
 public:
  // `on_elected` runs when phase 1 of the promised ballot is complete.
  Candidate(Context& context, Acceptor& acceptor, Callback<LeaderStart> on_elected);

  void register_handlers();
  void handle_tick();
  // Leaves the next election to the other monitors.
  void postpone_attempts();

  // Returns why the last attempt failed, or an empty string if none is needed.
  const std::string& get_waiting_reason() const { return waiting_reason_; }
  // Fails unless the storage nodes show that the reachable monitors have every confirmed commit.
  Result<void> check_witnesses() const;

 private:
  using Replies = std::vector<StateReply>;
  using RepliesPredicate = std::function<bool(const Replies&)>;

  Task<void> run_attempt();
  Task<Result<void>> campaign();
  // Campaigns although the leader of `ballot` is active, which has asked for that.
  Task<void> replace_leader(Ballot ballot);
  Ballot choose_ballot(const Ballot& highest_ballot);
  Task<Result<void>> run_election(Ballot ballot);
  // Fetches the log of `source`, which has promised `ballot`, if it is more recent.
  Task<Result<void>> adopt_log(const StateReply& source, Ballot ballot);
  Task<Result<void>> run_recovery();
  Task<Result<void>> run_cold_start(Replies pre_votes);
  Result<ColdStartPlan> check_cold_start(const Replies& pre_votes);
  Task<Result<void>> fence_witnesses(uint64_t generation);
  Result<void> start_leading(const Ballot& ballot, LeaderStart start);
  // A majority of `members_` proves nothing about a log that has other members.
  Result<void> check_members_unchanged() const;

  // Fails unless this process is the one at its id's address. A replaced process has the same id.
  Result<void> check_own_address(const Replies& pre_votes) const;

  // Sends `request` to every monitor, including this one. Returns the replies once `is_complete`
  // accepts them or every call has ended.
  template <typename Request>
  Future<Replies> broadcast(const Request& request, Duration timeout, RepliesPredicate is_complete);

  PreVoteRequest make_pre_vote() const;
  bool has_voter_majority(const Replies& replies) const;
  bool has_granting_majority(const Replies& replies) const;
  uint32_t draw_delay_ticks();

  Context& context_;
  Acceptor& acceptor_;
  Callback<LeaderStart> on_elected_;
  WitnessRegistry witnesses_;
  // As they were when the current attempt began.
  Members members_;
  // The end of the most recent log among the last pre-votes of a cold start.
  PaxosPosition latest_position_;
  MonotonicTime next_attempt_time_ = MonotonicTime::min();
  uint32_t remaining_delay_ticks_ = 0;
  // Since when enough monitors for a cold start have been present.
  std::optional<MonotonicTime> cold_start_possible_time_;
  // Since when only the monitor with the most recent log has been missing for a cold start.
  std::optional<MonotonicTime> coordinator_wait_time_;
  std::string waiting_reason_;
  LifetimeGuard guard_;
  TaskScope scope_;
};

}  // namespace reckon::paxos
