#pragma once

#include <map>
#include <optional>
#include <set>
#include <variant>
#include <vector>

#include "paxos/options.h"
#include "protocol/witness.h"

namespace reckon::paxos {

// The first entry of each ballot. Committing it commits the entries of earlier ballots.
struct LeaderStart {
  static constexpr size_t kVersion1FieldCount = 1;
  // The ballot was won by a cold start that could not read every monitor's state.
  bool may_have_lost_commits = false;
  // Every monitor took part, and a majority had state. A commit that the log lacks was then lost
  // outside the fault model.
  bool is_complete = false;
  // The leader knew the log to be committed up to here. 0 from release 0.3.
  uint64_t commit_index = 0;
};

// Only release 0.1 wrote this.
struct MemberReplacement {
  static constexpr size_t kVersion1FieldCount = 2;
  MonitorId id;
  Address address;
};

// Takes effect on each monitor when it enters the log, before it commits.
struct Membership {
  Members members;
};

// Bytes is a command of the state machine.
using Payload = std::variant<Bytes, LeaderStart, MemberReplacement, Membership>;

struct Entry {
  static constexpr size_t kVersion1FieldCount = 2;
  Ballot ballot;
  Payload payload;
};

// The result of applying the log through `position`.
struct Snapshot {
  static constexpr size_t kVersion1FieldCount = 4;
  PaxosPosition position;
  Members members;
  // The generation of the last LeaderStart with `may_have_lost_commits`.
  uint64_t skipped_generation = 0;
  Bytes state;
  // See CommitHistory. Empty in a first snapshot, and in one that release 0.3 wrote.
  std::vector<Lineage> lineages;
};

// One period in which a monitor votes. A restart ends it.
struct Incarnation {
  static constexpr size_t kVersion1FieldCount = 3;
  uint64_t generation = 0;
  uint64_t number = 0;
  // Distinguishes two processes that recover under one monitor id.
  uint64_t run_id = 0;

  friend auto operator<=>(const Incarnation&, const Incarnation&) = default;
};

// The highest known incarnation of each monitor.
using IncarnationTable = std::map<MonitorId, Incarnation>;

// Part of every reply that can count toward a quorum.
struct Vote {
  MonitorId id;
  // Absent if the sender is a learner.
  std::optional<Incarnation> incarnation;
  IncarnationTable incarnations;
  Ballot promised_ballot;
};

struct StateReply {
  Vote vote;
  bool is_granted = false;
  // The index is 0 if the sender has no state.
  PaxosPosition last_position;
  uint64_t commit_index = 0;
  // Random for each start of the process.
  uint64_t run_id = 0;
  // The monitors that the operator has declared lost to the sender.
  std::set<MonitorId> lost_members;
  // The operator has accepted the loss of what only those monitors and absent witnesses have.
  bool waives_witnesses = false;
  // The position of entry `commit_index`.
  PaxosPosition commit_position;
  // The sender answers a pre-vote with a ConfirmAddressRequest too. Release 0.3 does not.
  bool confirms_address = false;
  // The CommitHistory of the sender's log.
  std::vector<Lineage> lineages;
};

// A request's `cluster_id` is that of its sender's state, and 0 without state or from release 0.3.
// A receiver with another cluster's state refuses the request.

// The pre-vote. Changes nothing. Granted unless the receiver follows a monitor other than `sender`.
struct PreVoteRequest {
  static constexpr MessageType kType{600};
  using Reply = StateReply;

  MonitorId sender;
  // The members of the receiver may be outdated.
  Address sender_address;
  ClusterId cluster_id;
};

// Sent to `address`. Tells the receiver that it is the process which other monitors reach there.
struct ConfirmAddressRequest {
  static constexpr MessageType kType{711};
  struct Reply {};

  Address address;
};

// From a learner that hears no leader. Only a leader whose calls to `sender` fail answers, with its
// ballot. The sender then fetches the log, which may have a key that it needs to accept those
// calls.
struct FindLeaderRequest {
  static constexpr MessageType kType{712};
  struct Reply {
    Ballot ballot;
    // The CommitHistory of the leader's log.
    std::vector<Lineage> lineages;
  };

  MonitorId sender;
  ClusterId cluster_id;
};

// Phase 1. Granted if the receiver has durably promised `ballot`.
struct PrepareRequest {
  static constexpr MessageType kType{601};
  using Reply = StateReply;

  Ballot ballot;
  // Not empty in a cold start: the processes that take part in it.
  std::set<uint64_t> cold_start_run_ids;
  ClusterId cluster_id;
};

// Has the receiver durably record a new incarnation of `sender`.
struct RecoverRequest {
  static constexpr MessageType kType{602};
  using Reply = StateReply;

  MonitorId sender;
  Incarnation incarnation;
  ClusterId cluster_id;
};

struct AcceptReply {
  Vote vote;
  PaxosPosition durable_position;
  // See Context::is_disk_stalled().
  bool is_disk_stalled = false;
  // See StallSampler. Absent from release 0.4, which does not know CampaignNotice either.
  std::optional<uint32_t> stalled_percent;
};

// The leader of `ballot` asks the receiver to replace it, and leads until that has happened.
struct CampaignNotice {
  static constexpr MessageType kType{870};

  Ballot ballot;
};

// Phase 2. Without entries it is a heartbeat, which is answered without waiting for the disk.
struct AcceptRequest {
  static constexpr MessageType kType{603};
  using Reply = AcceptReply;

  Ballot ballot;
  // A follower that lags may not know the address of a replaced monitor.
  Address leader_address;
  // The position before `entries`. A receiver whose log lacks it fetches the leader's log.
  PaxosPosition previous;
  std::vector<Entry> entries;
  CommitStamp commit_stamp;
  ClusterId cluster_id;
  // These two are empty for a receiver whose vote counts. The CommitHistory of the leader's log.
  std::vector<Lineage> lineages;
  // Shows the receiver that another process under its id has superseded it, so it recovers again.
  IncarnationTable incarnations;
};

struct LogBatch {
  std::vector<Entry> entries;
  bool is_end_of_log = false;
  uint64_t commit_index = 0;
  // The position before `entries`. Set only for FetchRequest::skipped_batch_count.
  std::optional<PaxosPosition> previous;
};

struct SnapshotPart {
  PaxosPosition position;
  uint64_t total_size = 0;
  uint64_t offset = 0;
  Bytes data;
};

struct FetchReply {
  CommitStamp commit_stamp;
  std::variant<LogBatch, SnapshotPart> content;
};

// Asks for the entries after `previous` or, if the receiver's log lacks that position, for part of
// its encoded snapshot. Fails with NotLeader unless `ballot` is the receiver's promise.
struct FetchRequest {
  static constexpr MessageType kType{604};
  using Reply = FetchReply;

  MonitorId sender;
  Ballot ballot;
  PaxosPosition previous;
  // The sender has `snapshot_offset` bytes of the snapshot at `snapshot_position`.
  PaxosPosition snapshot_position;
  uint64_t snapshot_offset = 0;
  // Other calls fetch this many batches after `previous`. Release 0.3 ignores it.
  std::optional<uint32_t> skipped_batch_count;
};

}  // namespace reckon::paxos
