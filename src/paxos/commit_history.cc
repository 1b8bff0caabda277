#include "paxos/commit_history.h"

namespace reckon::paxos {
namespace {

// Returns whether `ancestors` left `lineages` before a commit, without being entitled to lose it.
bool has_dropped_commit(std::span<const Lineage> lineages, std::span<const Lineage> ancestors) {
  for (size_t index = 1; index < ancestors.size(); ++index) {
    const PaxosPosition& end = ancestors[index - 1].last_position;
    const auto shared = std::ranges::find_if(lineages, [&](const Lineage& lineage) {
      return have_same_lineage(lineage.last_position.ballot, end.ballot);
    });
    if (!ancestors[index].follows_loss && lineages.end() - shared > 1 &&
        end.index < std::next(shared)->inherited_commit_index) {
      return true;
    }
  }
  return false;
}

}  // namespace

void CommitHistory::record_entry(uint64_t index, const Entry& entry) {
  const auto* const start = std::get_if<LeaderStart>(&entry.payload);
  if (lineages.empty() || !have_same_lineage(lineages.back().last_position.ballot, entry.ballot)) {
    lineages.push_back(
        {.follows_loss = start != nullptr && start->may_have_lost_commits && !start->is_complete,
         .is_unused = true,
         .inherited_commit_index = start != nullptr ? start->commit_index : 0});
  }
  lineages.back().last_position = {entry.ballot, index};
  lineages.back().is_unused &= start != nullptr;
}

bool CommitHistory::accounts_for_commit(const PaxosPosition& commit,
                                        std::span<const Lineage> ancestors) const {
  const auto next = std::ranges::find_if(lineages, [&](const Lineage& lineage) {
    const Ballot& ballot = lineage.last_position.ballot;
    return ballot > commit.ballot && !have_same_lineage(ballot, commit.ballot);
  });
  if (commit.index == 0 || next == lineages.begin()) return true;
  const bool may_be_lost = next != lineages.end() && next->follows_loss;
  const PaxosPosition& previous = std::prev(next)->last_position;
  if (have_same_lineage(previous.ballot, commit.ballot)) return commit <= previous || may_be_lost;
  // A cold start does not account for a fork that precedes it.
  return may_be_lost && !CommitHistory{{lineages.begin(), next}}.find_fork(ancestors) &&
         !has_dropped_commit(lineages, ancestors);
}

std::optional<Ballot> CommitHistory::find_fork(std::span<const Lineage> ancestors) const {
  std::optional<Ballot> fork;
  for (auto lineage = lineages.rbegin(); lineage != lineages.rend() && !ancestors.empty();
       ++lineage) {
    const Ballot& ballot = lineage->last_position.ballot;
    const bool is_shared = std::ranges::any_of(ancestors, [&](const Lineage& ancestor) {
      return have_same_lineage(ancestor.last_position.ballot, ballot);
    });
    if (is_shared) break;
    if (!lineage->is_unused) fork = ballot;
  }
  return fork;
}

}  // namespace reckon::paxos
