#pragma once

#include "paxos/return_path.h"

namespace reckon::paxos {

// Answers other monitors' requests, and tracks whether this monitor votes and whom it follows.
class Acceptor {
 public:
  // `on_promise` runs whenever the promised ballot has risen, before the log changes.
  Acceptor(Context& context, Callback<> on_promise);

  void register_handlers();
  void handle_tick();

  void handle_request(const PreVoteRequest& request, Callback<StateReply> on_reply);
  void handle_request(const PrepareRequest& request, Callback<StateReply> on_reply);
  void handle_request(const RecoverRequest& request, Callback<StateReply> on_reply);
  void handle_request(AcceptRequest request, Callback<AcceptReply> on_reply);

  AcceptReply make_accept_reply() const;

  // Returns whether `vote` counts toward a quorum: its sender votes, in an incarnation that this
  // monitor does not know to be superseded.
  bool is_countable(const Vote& vote) const;
  bool is_voter() const { return is_current(context_.options.id, incarnation_); }
  void start_voting(const Incarnation& incarnation);

  void raise_promise(const Ballot& ballot);
  // Notes that the proposer of the promised ballot is leading.
  void record_leader_contact();
  std::optional<MonitorId> get_leader() const;
  // Returns whether the leader's last message announced no commit that this monitor lacks.
  bool has_announced_commits() const {
    return context_.storage.get_state().commit_index >= announced_commit_index_;
  }
  // Returns the number of ticks since the proposer of the promised ballot was last heard.
  uint64_t get_silent_tick_count() const { return silent_tick_count_; }

  uint64_t get_run_id() const { return run_id_; }
  void declare_member_lost(MonitorId id, bool waives_witnesses);
  // Returns whether another monitor has reached this process at `address`.
  bool is_own_address(const Address& address) const { return own_addresses_.contains(address); }

 private:
  template <typename Request>
  void register_handler();

  // Fails if the sender of `request` is in another cluster, if it leads or campaigns and this
  // monitor cannot call it, or if it campaigns and this monitor cannot write a promise.
  template <typename Request>
  Result<void> check_sender(const Request& request);

  // Fails if following the leader of `ballot` would discard a commit that `history` does not
  // account for.
  Result<void> check_leader_history(const Ballot& ballot, const CommitHistory& history) const;

  bool is_current(MonitorId id, const std::optional<Incarnation>& incarnation) const;
  bool is_proposer_active() const;
  Vote make_vote() const;
  StateReply make_state_reply(bool is_granted) const;
  void finish_cold_start_if_committed();
  void find_leader();
  Task<void> catch_up(Address leader_address, Ballot ballot);

  Context& context_;
  Callback<> on_promise_;
  const uint64_t run_id_;
  std::optional<Incarnation> incarnation_;
  // The member address at which `incarnation_` began.
  Address voting_address_;
  std::set<Address> own_addresses_;
  // The cold start that this process joined as a learner. It votes in phase 2 of that ballot only,
  // until the ballot's first entry is committed and on its disk.
  std::optional<Ballot> cold_start_ballot_;
  std::set<MonitorId> lost_members_;
  bool waives_witnesses_ = false;
  bool is_proposer_leading_ = false;
  uint64_t announced_commit_index_ = 0;
  uint64_t silent_tick_count_;
  uint32_t unsynced_promise_count_ = 0;
  ReturnPathChecker return_paths_{context_};
  LifetimeGuard guard_;
  TaskScope catch_up_scope_;
};

}  // namespace reckon::paxos
