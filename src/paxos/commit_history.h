#pragma once

#include <span>

#include "paxos/messages.h"

namespace reckon::paxos {

// Tells whether a log continues a commit, also one that precedes its snapshot. A higher position
// does not prove that, because monitors that all start on old disks keep raising theirs.
//
// `ancestors` are the lineages of the log that has the commit, or empty if they are unknown.
struct CommitHistory {
  // Since the first snapshot, the last rebuild or a snapshot of release 0.3. Empty without state,
  // and from release 0.3; it then accounts for every commit.
  std::vector<Lineage> lineages;

  // `entry` is the next one of the log.
  void record_entry(uint64_t index, const Entry& entry);

  // Returns whether the log has `commit`, or left the log of `commit` by a rebuild or by a cold
  // start that was entitled to lose it.
  bool accounts_for_commit(const PaxosPosition& commit,
                           std::span<const Lineage> ancestors = {}) const;

  // Returns the ballot of the first used lineage after the last one that `ancestors` have too.
  std::optional<Ballot> find_fork(std::span<const Lineage> ancestors) const;
};

}  // namespace reckon::paxos
