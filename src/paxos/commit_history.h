#pragma once

#include "paxos/messages.h"

namespace reckon::paxos {

// Tells whether a log continues a commit, also one that precedes its snapshot. A higher position
// does not prove that, because monitors that all start on old disks keep raising theirs.
struct CommitHistory {
  // The last position of each lineage in the log, since the last cold start that was entitled to
  // lose commits, or since the first snapshot. Empty without state.
  std::vector<PaxosPosition> lineage_ends;

  // `entry` is the next one of the log.
  void record_entry(uint64_t index, const Entry& entry);

  // Returns whether the log has `commit`, or follows a cold start or rebuild that may have lost it.
  bool accounts_for_commit(const PaxosPosition& commit) const;
};

}  // namespace reckon::paxos
