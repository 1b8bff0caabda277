#pragma once

#include <absl/functional/any_invocable.h>

#include <span>
#include <vector>

#include "common/ids.h"
#include "reckon/bytes.h"
#include "reckon/error.h"

namespace reckon::paxos {

struct Witness {
  NodeId node_id;
  StoreId store_id;
  bool is_up = false;
  // Absent nodes with the same value count as one toward `max_absent_count`.
  uint64_t host_key = node_id.value;
};

// The storage nodes that a cold start consults.
struct WitnessSet {
  // Every node that is up or in, and not lost.
  std::vector<Witness> nodes;
  // On how many hosts the nodes that are up may fail to report.
  uint32_t max_absent_count = 0;
};

using SnapshotEncoder = absl::AnyInvocable<Bytes()>;

// The replicated state. The replica never calls these methods from inside propose(),
// replace_member() or confirm_leadership(), and they may call those three.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies the next committed command, deterministically, and returns the result for its
  // proposer. The commands of one leadership that commit are a prefix of those proposed.
  virtual Bytes apply_command(const Bytes& command) = 0;

  // Applied in log order, like a command, after a cold start that could not read every monitor's
  // disk. Commits that no reporting witness saw may then be lost, although an absent node or a
  // client has seen them. Advances the epoch, and every other counter whose values must never be
  // reused, by `count`.
  virtual void skip_identifiers(uint64_t count) = 0;

  // Captures the current state quickly. The replica calls the result once, on another thread.
  virtual SnapshotEncoder capture_snapshot() const = 0;
  // Replaces the whole state. After a cold start it need not descend from the current state.
  virtual Result<void> load_snapshot(const Bytes& snapshot) = 0;

  virtual WitnessSet get_witnesses() const = 0;
  // Returns the witnesses of each further state that applying `commands` would pass through.
  virtual std::vector<WitnessSet> predict_witnesses(std::span<const Bytes> /*commands*/) const {
    return {};
  }
  // 0 without state.
  virtual ClusterId get_cluster_id() const { return {}; }

  // This monitor leads, and has applied the entries of all earlier ballots.
  virtual void start_leading() = 0;
  // Follows start_leading(), and precedes the failure of the pending proposals and confirmations.
  virtual void stop_leading() = 0;
};

}  // namespace reckon::paxos
