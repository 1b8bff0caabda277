#pragma once

// The conditions under which monitors recover together when no majority of them votes. A failed
// check returns Unavailable, with a message that tells the operator what is awaited. See
// journal/monitor-cold-start.md.

#include <span>

#include "paxos/context.h"

namespace reckon::paxos {

struct ColdStartPlan {
  // Some monitor's state cannot be read, so a rolled-back disk could hide a commit.
  bool may_have_lost_commits = false;
  // The cold start is not complete, and the operator has not waived the witnesses.
  bool needs_witnesses = false;
  // As in LeaderStart.
  bool is_complete = false;
};

// Decides whether the senders of `replies` suffice for a cold start.
Result<ColdStartPlan> plan_cold_start(const Members& members, std::span<const StateReply> replies);

// Fails if the sender of one of `replies` has a commit that the log of `source` does not account
// for.
Result<void> check_common_history(const StateReply& source, std::span<const StateReply> replies);

// Returns the lowest generation above `highest_generation` that belongs to monitor `id`. No two
// monitors share one, because a rolled-back monitor can join two concurrent cold starts.
uint64_t choose_generation(MonitorId id, uint64_t highest_generation);

// Collects the storage nodes' recent witness reports.
class WitnessRegistry {
 public:
  explicit WitnessRegistry(Context& context) : context_(context) {}

  void register_handler();
  void discard_expired_reports();

  // Returns the highest `min_generation` of any report.
  uint64_t get_highest_generation() const;
  // Tells the nodes that report from now on to refuse the replies of lower generations.
  void raise_min_generation(uint64_t generation) { min_generation_ = generation; }

  // Fails if any node has seen a commit that a log ending at `last_position` lacks.
  Result<void> check_no_later_commit(const PaxosPosition& last_position) const;
  // Fails if any node has seen a commit that this monitor's log does not account for.
  Result<void> check_commits_accounted_for() const;
  // Fails unless enough nodes of each map from the applied one to the end of the log have reported,
  // with exactly `min_generation` if that is given.
  Result<void> check_enough_reports(std::optional<uint64_t> min_generation = std::nullopt) const;

 private:
  struct ReceivedReport {
    WitnessReport report;
    MonotonicTime time;
  };

  Result<void> check_witness_set(const WitnessSet& witnesses,
                                 std::optional<uint64_t> min_generation) const;
  Result<void> check_commits(absl::FunctionRef<bool(const CommitStamp&)> is_known,
                             uint64_t last_index) const;

  Context& context_;
  uint64_t min_generation_ = 0;
  std::map<NodeId, ReceivedReport> reports_;
};

}  // namespace reckon::paxos
