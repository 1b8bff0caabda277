#include "paxos/commit_history.h"

namespace reckon::paxos {

void CommitHistory::record_entry(uint64_t index, const Entry& entry) {
  const auto* const start = std::get_if<LeaderStart>(&entry.payload);
  if (start != nullptr && start->may_have_lost_commits && !start->is_complete) lineage_ends.clear();
  if (!lineage_ends.empty() && have_same_lineage(lineage_ends.back().ballot, entry.ballot)) {
    lineage_ends.pop_back();
  }
  lineage_ends.push_back({entry.ballot, index});
}

bool CommitHistory::accounts_for_commit(const PaxosPosition& commit) const {
  if (commit.index == 0) return true;
  return std::ranges::any_of(lineage_ends, [&](const PaxosPosition& end) {
    return commit.ballot < lineage_ends.front().ballot ||
           (have_same_lineage(commit.ballot, end.ballot) && commit <= end);
  });
}

}  // namespace reckon::paxos
