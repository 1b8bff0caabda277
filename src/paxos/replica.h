#pragma once

#include <memory>
#include <optional>

#include "paxos/membership_change.h"
#include "paxos/state_machine.h"
#include "paxos/status.h"
#include "rpc/messenger.h"
#include "runtime/file_system.h"

namespace reckon::paxos {

class Acceptor;
class Candidate;
class Leader;
struct CommitHistory;
struct Context;

// Writes the first state of a new cluster. Every monitor's directory must get the same `members`
// (1, 3 or 5) and the same `snapshot`, and the first election needs all of them running. Returns
// AlreadyExists if the directory has Paxos state. Blocks.
Result<void> create_replica_directory(FileSystem& file_system, const Members& members,
                                      const Bytes& snapshot);

// Atomically replaces the directory's state by `snapshot`, at kFirstIndex of `ballot`. Blocks.
Result<void> write_first_snapshot(FileSystem& file_system, const Ballot& ballot,
                                  const Members& members, const Bytes& snapshot);

// One monitor's part in Multi-Paxos. Not thread-safe. No callback runs inside the call that
// registers it, or after destruction. The messenger must deliver no frame after destruction.
class Replica {
 public:
  Replica(Scheduler& scheduler, Messenger& messenger, FileSystem& file_system,
          StateMachine& state_machine, Options options);
  ~Replica();

  // Loads the snapshot and the committed entries into the state machine, blocking, and starts as a
  // learner. With an empty or corrupt directory the state machine is first loaded from a peer. A
  // later disk error stops the process.
  Result<void> start();

  // Replicates `command`. Commands proposed in one loop iteration share a message and a disk write.
  // `on_done` runs directly after apply_command(), with its result. NotLeader, Overloaded and
  // InvalidArgument mean that the command was not proposed; OutcomeUnknown that the leadership
  // ended first.
  void propose(Bytes command, Callback<Result<Bytes>> on_done);

  // Succeeds once a majority has confirmed this leader's ballot in a round begun after this call,
  // or fails with NotLeader. Concurrent calls share a round. Waits for no disk.
  void confirm_leadership(Callback<Result<void>> on_done);

  // Passes whether every monitor has get_commit_stamp() on disk, so that no cold start can lose it.
  // Waits at most `full_replication_timeout`. `on_done` may run inside the call.
  void wait_for_full_replication(Callback<bool> on_done);

  // Moves monitor `id` to `address`, where it starts with an empty directory and recovers. Fails
  // as propose() does, with NotFound, or with Unsafe while monitor `id` still votes.
  void replace_member(MonitorId id, Address address, Callback<Result<void>> on_done);

  // Succeeds if change_members() would now propose `change`, which is not yet in effect. Otherwise
  // fails as propose() does, or with Unavailable if a later call may succeed. To that end, it sends
  // the log to a monitor that is to be added, and resigns if this monitor is to be removed.
  Result<Members> prepare_member_change(const MemberChange& change);
  // Requires that enough storage nodes have witnessed the previous change for any cold start to
  // hear of it. Fails as prepare_member_change() does.
  void change_members(const MemberChange& change, Callback<Result<void>> on_done);
  // Fails with Unavailable unless every member votes and has the last change. Requires is_leader().
  Result<void> check_members_current() const;

  // Records the operator's statement that the state of monitor `id` is gone for good, so that the
  // current cold start stops waiting for it. Any running monitor may be told; it needs no quorum.
  // Fails with NotFound, or with InvalidArgument if a leader exists. Without `waives_witnesses`, it
  // fails with Unavailable until the storage nodes show that no confirmed commit is lost.
  Result<void> declare_member_lost(MonitorId id, bool waives_witnesses = false);
  CommitHistory build_history() const;

  // True between StateMachine::start_leading() and stop_leading().
  bool is_leader() const;
  // Returns the monitor, possibly this one, that has recently acted as the leader.
  std::optional<MonitorId> get_leader_hint() const;
  const Members& get_members() const;
  // Returns the monitors that may not have entry `index` on disk. Requires is_leader().
  std::vector<MonitorId> list_lagging_members(uint64_t index) const;
  // Covers everything applied so far. Every reply to a storage node carries it.
  CommitStamp get_commit_stamp() const;
  Status get_status() const;
  Result<DiskSpace> get_disk_space() const;

 private:
  void handle_tick();
  Result<void> check_leader() const;
  Result<void> check_member(MonitorId id) const;
  Result<void> check_proposal(size_t size_bytes) const;
  Result<void> check_replacement(MonitorId id, const Address& address) const;
  void propose_members(Members members, Callback<Result<void>> on_done);
  template <typename T>
  void defer_error(const Error& error, Callback<Result<T>> on_done);

  std::unique_ptr<Context> context_;
  std::unique_ptr<Acceptor> acceptor_;
  std::unique_ptr<Candidate> candidate_;
  // Null before this monitor first wins an election.
  std::unique_ptr<Leader> leader_;
  Timer tick_timer_;
  LifetimeGuard guard_;
};

}  // namespace reckon::paxos
