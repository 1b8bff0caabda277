#pragma once

// Storage nodes witness the monitors' commits, so that monitors that restart without a voting
// majority can tell whether their disks are current. See journal/monitor-cold-start.md.

#include <algorithm>
#include <vector>

#include "common/ids.h"
#include "runtime/transport.h"

namespace reckon {

// One attempt of one monitor to become the Paxos leader.
struct Ballot {
  static constexpr size_t kVersion1FieldCount = 3;
  // Increases with each cold start, so that the new ballot exceeds ballots that no disk remembers.
  uint64_t generation = 0;
  // The bits from kLineageShift up are random for each lineage, and each election within it adds 1.
  uint64_t round = 0;
  MonitorId proposer;

  friend auto operator<=>(const Ballot&, const Ballot&) = default;
};

inline constexpr int kLineageShift = 32;

// Returns whether both ballots descend from one first leader, usually that of a cold start. Their
// commits then lie on one log. Monitors that all start on old disks can repeat a generation, but
// not a lineage.
inline bool have_same_lineage(const Ballot& left, const Ballot& right) {
  return left.generation == right.generation &&
         left.round >> kLineageShift == right.round >> kLineageShift;
}

// Identifies one entry of the monitors' log, and thereby every entry before it.
struct PaxosPosition {
  static constexpr size_t kVersion1FieldCount = 2;
  // The ballot in which the entry was first proposed.
  Ballot ballot;
  uint64_t index = 0;

  friend auto operator<=>(const PaxosPosition&, const PaxosPosition&) = default;
};

// The position of the last entry that a monitor knew to be committed when it sent a reply.
using CommitStamp = PaxosPosition;

// The entries of one lineage in a log.
struct Lineage {
  PaxosPosition last_position;
  // It began with a cold start that was entitled to lose commits.
  bool follows_loss = false;
  // It has only the first entries of its ballots, which may never have committed.
  bool is_unused = false;
  // The earlier lineages had committed at least up to here when it began.
  uint64_t inherited_commit_index = 0;
  // The number of monitors at its first and at its last entry; 0 if unknown.
  uint32_t first_member_count = 0;
  uint32_t last_member_count = 0;

  friend bool operator==(const Lineage&, const Lineage&) = default;
};

// What a storage node persists about the monitors.
struct WitnessState {
  static constexpr size_t kVersion1FieldCount = 2;
  CommitStamp highest_commit;
  uint64_t min_generation = 0;

  // Records the `stamp` of a monitor's reply. Returns false if a cold start has superseded the
  // sender; the node must then ignore the reply.
  [[nodiscard]] bool admit_stamp(const CommitStamp& stamp) {
    if (stamp.ballot.generation < min_generation) return false;
    min_generation = stamp.ballot.generation;
    highest_commit = std::max(highest_commit, stamp);
    return true;
  }

  friend bool operator==(const WitnessState&, const WitnessState&) = default;
};

struct WitnessReply {
  // If this exceeds the node's `min_generation`, the node adopts it, persists it and reports again.
  uint64_t min_generation = 0;
};

// A storage node, registered or not, sends this to every monitor about twice a second for as long
// as it gets no answer from a leader.
struct WitnessReport {
  static constexpr MessageType kType{690};
  using Reply = WitnessReply;

  NodeId node_id;
  StoreId store_id;
  // `state.min_generation` is durable.
  WitnessState state;
};

// From a storage node to the leader, before the node admits a stamp of another lineage. Fails with
// Unsafe if the monitors lack `highest_commit`, and no cold start or rebuild accounts for its loss.
struct CheckCommitRequest {
  static constexpr MessageType kType{710};
  static constexpr size_t kMaxLineageCount = 64;
  // The last lineages of the leader's log.
  using Reply = std::vector<Lineage>;

  NodeId node_id;
  CommitStamp highest_commit;
  // The node's last reply, if that was from the lineage of `highest_commit`.
  std::vector<Lineage> ancestors;
};

// From a primary to the other members of an activation that has just been committed, or from the
// monitor leader after an admin change. The reply means that `stamp` is durable.
struct PersistCommitStampRequest {
  static constexpr MessageType kType{280};
  struct Reply {
    bool is_admitted = false;
  };

  CommitStamp stamp;
};

}  // namespace reckon
