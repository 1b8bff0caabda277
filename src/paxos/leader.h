#pragma once

#include <deque>

#include "paxos/acceptor.h"
#include "paxos/full_replication.h"

namespace reckon::paxos {

// Phase 2 of one ballot: replicates and commits entries, and confirms the ballot for leases.
class Leader {
 public:
  // A majority has promised `ballot`, and the local log is at least as recent as each of theirs.
  Leader(Context& context, Acceptor& acceptor, const Ballot& ballot, LeaderStart start);

  // The ballot's first entry is applied, and the leader has not resigned.
  bool is_ready() const { return phase_ == Phase::Ready; }
  bool has_resigned() const { return phase_ == Phase::Resigned; }
  // Returns the voting monitors that have answered recently.
  std::vector<MonitorId> list_voters() const;
  // Returns those of list_voters() that can write.
  std::vector<MonitorId> get_quorum() const;
  // Returns whether the last call to monitor `id`, a member or the observer, has failed.
  bool is_unreachable(MonitorId id) const {
    return find_address(id) != nullptr && !peers_.at(id).is_reachable;
  }
  // Returns the monitors that have not acknowledged entry `index` as durable in this ballot.
  std::vector<MonitorId> list_lagging_members(uint64_t index) const;
  // Returns those of get_quorum() that have the last Membership entry on disk.
  std::vector<MonitorId> list_current_members() const;
  size_t get_uncommitted_bytes() const { return uncommitted_bytes_; }

  // These require is_ready().
  void propose(Payload payload, Callback<Result<Bytes>> on_done);
  // Replicates the log, for `call_timeout` from now, to one monitor that is not a member. Returns
  // whether it has what was committed when that began.
  bool replicate_to_observer(MonitorId id, const Address& address);
  void confirm_leadership(Callback<Result<void>> on_done);
  void wait_for_full_replication(Callback<bool> on_done);

  void handle_tick();
  // Fails the pending proposals and confirmations. Idempotent.
  void resign();

 private:
  enum class Phase : uint8_t { Starting, Ready, Resigned };

  // What one incarnation of a monitor has acknowledged in this ballot.
  struct Acknowledgement {
    Vote vote;
    uint64_t durable_index = 0;
    uint64_t round = 0;
  };

  struct Peer {
    Acknowledgement acknowledged;
    uint64_t sent_index = 0;
    uint64_t sent_round = 0;
    uint64_t sent_commit_index = 0;
    uint32_t pending_batch_count = 0;
    uint32_t pending_heartbeat_count = 0;
    uint64_t silent_tick_count = 0;
    // After a failed call, the peer gets only one heartbeat per tick until it answers.
    bool is_reachable = true;
    bool is_disk_stalled = false;
    std::optional<uint32_t> stalled_percent;
  };

  struct Observer {
    MonitorId id;
    Address address;
    uint64_t required_index = 0;
    MonotonicTime end_time;
  };

  struct Proposal {
    size_t size_bytes = 0;
    Callback<Result<Bytes>> on_done;
  };

  struct Confirmation {
    uint64_t round = 0;
    Callback<Result<void>> on_done;
  };

  // Returns null unless monitor `id` is a member or the observer.
  const Address* find_address(MonitorId id) const;
  bool is_responsive_member(MonitorId id) const;
  bool can_keep_leading() const;
  void hand_over_if_slow();
  void schedule_flush();
  void flush();
  void send_updates(MonitorId id, Peer& peer);
  void send_accept(MonitorId id, Peer& peer, std::vector<Entry> entries);
  void handle_reply(const AcceptReply& reply, uint64_t round);
  // Returns the highest value of `field` that a majority of countable votes has reached.
  uint64_t get_majority_value(uint64_t Acknowledgement::* field) const;
  void advance_commit();
  void advance_full_replication();
  void finish_proposal(uint64_t index, Bytes result);
  void finish_confirmations();

  Context& context_;
  Acceptor& acceptor_;
  const Ballot ballot_;
  const uint64_t first_index_;
  Phase phase_ = Phase::Starting;
  // Includes this monitor, and every former member or observer of this ballot.
  std::map<MonitorId, Peer> peers_;
  std::optional<Observer> observer_;
  // No Membership entry has a higher index.
  uint64_t membership_index_ = first_index_;
  uint64_t tick_count_without_quorum_ = 0;
  // One for each uncommitted entry after `first_index_`.
  std::deque<Proposal> proposals_;
  size_t uncommitted_bytes_ = 0;
  // The last confirmation round begun. Every request belongs to the round current when it is sent.
  uint64_t round_ = 0;
  std::deque<Confirmation> confirmations_;
  FullReplication full_replication_{context_.scheduler, context_.options.full_replication_timeout};
  bool is_flush_scheduled_ = false;
  LifetimeGuard guard_;
};

}  // namespace reckon::paxos
