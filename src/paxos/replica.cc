#include "paxos/replica.h"

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "paxos/candidate.h"
#include "paxos/leader.h"

namespace reckon::paxos {

Result<void> create_replica_directory(FileSystem& file_system, const Members& members,
                                      const Bytes& snapshot) {
  if (members.size() != 1 && members.size() != 3 && members.size() != 5) {
    return make_error(ErrorCode::InvalidArgument, "a cluster has 1, 3 or 5 monitors, not {}",
                      members.size());
  }
  const auto names = file_system.list_files();
  RECKON_RETURN_IF_ERROR(names);
  if (std::ranges::count(*names, kSnapshotFileName) > 0) {
    return make_error(ErrorCode::AlreadyExists, "the monitor directory already has a file {}",
                      kSnapshotFileName);
  }
  return write_first_snapshot(file_system, {}, members, snapshot);
}

Result<void> write_first_snapshot(FileSystem& file_system, const Ballot& ballot,
                                  const Members& members, const Bytes& snapshot) {
  const Snapshot first_snapshot{{ballot, kFirstIndex}, members, ballot.generation, snapshot};
  return replace_file(file_system, kSnapshotFileName,
                      make_record(encode_stored(first_snapshot)).view());
}

Replica::Replica(Scheduler& scheduler, Messenger& messenger, FileSystem& file_system,
                 StateMachine& state_machine, Options options)
    : context_(new Context{scheduler, messenger, file_system, state_machine, std::move(options)}),
      tick_timer_(scheduler) {
  acceptor_ = std::make_unique<Acceptor>(*context_, [this] {
    if (leader_) leader_->resign();
  });
  candidate_ = std::make_unique<Candidate>(*context_, *acceptor_, [this](LeaderStart start) {
    leader_ =
        std::make_unique<Leader>(*context_, *acceptor_, context_->get_promised_ballot(), start);
  });
}

Replica::~Replica() = default;

Result<void> Replica::start() {
  RECKON_RETURN_IF_ERROR(context_->storage.load());
  RECKON_RETURN_IF_ERROR(context_->applier.load());
  acceptor_->register_handlers();
  candidate_->register_handlers();
  context_->messenger.register_handler<FindLeaderRequest>(
      {Role::Monitor}, [this](const FindLeaderRequest& request, const auto& responder) {
        if (is_leader() && leader_->is_unreachable(request.sender) &&
            !context_->is_other_cluster(request.cluster_id)) {
          return responder.send_reply(
              {context_->get_promised_ballot(), context_->applier.build_history().lineages});
        }
        responder.send_result(make_error(ErrorCode::NotLeader,
                                         "monitor {} offers no log to monitor {}",
                                         context_->options.id, request.sender));
      });
  tick_timer_.start(0ms, [this] { handle_tick(); });
  return {};
}

void Replica::handle_tick() {
  tick_timer_.start(context_->options.tick_interval, [this] { handle_tick(); });
  context_->storage.handle_tick();
  // The rule is the same in every role, so that the monitors' results are comparable.
  context_->stalls.set_active(context_->stalls.get_stalled_percent() > 0);
  acceptor_->handle_tick();
  if (leader_) leader_->handle_tick();
  if (!leader_ || leader_->has_resigned()) candidate_->handle_tick();
  // Persists the commit index of an idle monitor, which selects the witnesses after a restart.
  context_->storage.sync();
}

template <typename T>
void Replica::defer_error(const Error& error, Callback<Result<T>> on_done) {
  context_->scheduler.defer(guard_.bind(
      [error, on_done = std::move(on_done)]() mutable { on_done(tl::unexpected(error)); }));
}

void Replica::propose(Bytes command, Callback<Result<Bytes>> on_done) {
  const Result<void> checked = check_proposal(command.size());
  if (!checked) return defer_error(checked.error(), std::move(on_done));
  leader_->propose(std::move(command), std::move(on_done));
}

void Replica::confirm_leadership(Callback<Result<void>> on_done) {
  const Result<void> checked = check_leader();
  if (!checked) return defer_error(checked.error(), std::move(on_done));
  leader_->confirm_leadership(std::move(on_done));
}

void Replica::wait_for_full_replication(Callback<bool> on_done) {
  if (!is_leader()) return on_done(false);
  leader_->wait_for_full_replication(std::move(on_done));
}

void Replica::replace_member(MonitorId id, Address address, Callback<Result<void>> on_done) {
  const Result<void> checked = check_replacement(id, address);
  if (!checked) return defer_error(checked.error(), std::move(on_done));
  Members members = get_members();
  members[id] = std::move(address);
  propose_members(std::move(members), std::move(on_done));
}

Result<Members> Replica::prepare_member_change(const MemberChange& change) {
  RECKON_RETURN_IF_ERROR(check_proposal(0));
  Result<Members> members = apply_member_change(get_members(), change);
  RECKON_RETURN_IF_ERROR(members);
  RECKON_RETURN_IF_ERROR(
      check_remaining_members(get_members(), *members, leader_->list_current_members()));
  if (change.address && !leader_->replicate_to_observer(change.id, *change.address)) {
    return make_error(ErrorCode::Unavailable,
                      "monitor {} has not caught up; start it at {} on an empty directory",
                      change.id, *change.address);
  }
  if (change.id == context_->options.id) {
    candidate_->postpone_attempts();
    context_->scheduler.defer(guard_.bind([this] { leader_->resign(); }));
    return make_error(ErrorCode::Unavailable, "monitor {} is handing over its leadership",
                      change.id);
  }
  return members;
}

void Replica::change_members(const MemberChange& change, Callback<Result<void>> on_done) {
  Result<Members> members = prepare_member_change(change);
  if (!members) return defer_error(members.error(), std::move(on_done));
  RECKON_COUNT_EVENT("paxos_members_changed");
  if (change.address) return propose_members(std::move(*members), std::move(on_done));
  // A removed monitor never leads a cold start, so it must not be the only one with the entry.
  propose_members(std::move(*members), [this, id = change.id, address = get_members().at(change.id),
                                        on_done = std::move(on_done)](Result<void> result) mutable {
    if (result) leader_->replicate_to_observer(id, address);
    on_done(std::move(result));
  });
}

Result<void> Replica::check_members_current() const {
  return check_remaining_members(get_members(), get_members(), leader_->list_current_members());
}

void Replica::propose_members(Members members, Callback<Result<void>> on_done) {
  leader_->propose(Membership{std::move(members)},
                   [on_done = std::move(on_done)](const Result<Bytes>& result) mutable {
                     on_done(result ? Result<void>() : forward_error(result));
                   });
}

Result<void> Replica::declare_member_lost(MonitorId id, bool waives_witnesses) {
  RECKON_RETURN_IF_ERROR(check_member(id));
  if (const std::optional<MonitorId> leader = get_leader_hint()) {
    return make_error(ErrorCode::InvalidArgument,
                      "the monitors have a quorum led by monitor {} and do not wait for monitor "
                      "{}; use `reckon monitor replace`",
                      *leader, id);
  }
  if (!waives_witnesses) RECKON_RETURN_IF_ERROR(candidate_->check_witnesses());
  acceptor_->declare_member_lost(id, waives_witnesses);
  return {};
}

CommitHistory Replica::build_history() const { return context_->applier.build_history(); }

Result<void> Replica::check_leader() const {
  if (is_leader()) return {};
  return make_error(ErrorCode::NotLeader, "monitor {} is not the leader", context_->options.id);
}

Result<void> Replica::check_member(MonitorId id) const {
  if (get_members().contains(id)) return {};
  return make_error(ErrorCode::NotFound, "the cluster has no monitor {}", id);
}

Result<void> Replica::check_proposal(size_t size_bytes) const {
  RECKON_RETURN_IF_ERROR(check_leader());
  if (size_bytes > kMaxCommandSize) {
    return make_error(ErrorCode::InvalidArgument, "a command of {} bytes exceeds the limit of {}",
                      size_bytes, kMaxCommandSize);
  }
  if (leader_->get_uncommitted_bytes() >= context_->options.max_uncommitted_bytes) {
    return make_error(ErrorCode::Overloaded, "{} bytes of commands await a majority; retry later",
                      leader_->get_uncommitted_bytes());
  }
  return {};
}

Result<void> Replica::check_replacement(MonitorId id, const Address& address) const {
  RECKON_RETURN_IF_ERROR(check_proposal(address.size()));
  RECKON_RETURN_IF_ERROR(check_member(id));
  // A retry of a replacement that has taken effect succeeds.
  if (get_members().at(id) == address) return {};
  for (const auto& [other_id, other_address] : get_members()) {
    if (other_address != address) continue;
    return make_error(ErrorCode::InvalidArgument, "{} is the address of monitor {}", address,
                      other_id);
  }
  if (std::ranges::count(leader_->list_voters(), id) > 0) {
    return make_error(ErrorCode::Unsafe, "monitor {} still votes; stop it before replacing it", id);
  }
  return {};
}

bool Replica::is_leader() const { return leader_ && leader_->is_ready(); }

std::optional<MonitorId> Replica::get_leader_hint() const {
  const std::optional<MonitorId> leader = acceptor_->get_leader();
  return leader == context_->options.id && !is_leader() ? std::nullopt : leader;
}

const Members& Replica::get_members() const { return context_->applier.get_members(); }

std::vector<MonitorId> Replica::list_lagging_members(uint64_t index) const {
  return leader_->list_lagging_members(index);
}

CommitStamp Replica::get_commit_stamp() const { return context_->storage.get_state().commit_stamp; }

Result<DiskSpace> Replica::get_disk_space() const { return context_->file_system.get_space(); }

Status Replica::get_status() const {
  Status status{.role = acceptor_->is_voter() ? ReplicaRole::Follower : ReplicaRole::Learner,
                .leader = get_leader_hint(),
                .promised_ballot = context_->get_promised_ballot(),
                .applied_index = context_->storage.get_state().commit_index,
                .waiting_for = candidate_->get_waiting_reason(),
                .is_disk_stalled = context_->is_disk_stalled()};
  status.is_current =
      is_leader() || (acceptor_->is_voter() && status.leader && acceptor_->has_announced_commits());
  if (status.is_disk_stalled) status.waiting_for = "waiting for its disk, which is full or stalled";
  if (is_leader()) {
    status.role = ReplicaRole::Leader;
    status.quorum = leader_->get_quorum();
  }
  return status;
}

}  // namespace reckon::paxos
