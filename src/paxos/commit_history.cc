#include "paxos/commit_history.h"

#include "paxos/options.h"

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

// Every node witnesses the fourth member before a fifth is added. Three members can therefore have
// lost that only on two old disks, with nodes that were declared lost as their witnesses.
bool has_dropped_growth(const Lineage& lineage, std::span<const Lineage> ancestors) {
  return !ancestors.empty() && ancestors.back().last_member_count == kMaxMemberCount &&
         lineage.first_member_count > 0 && lineage.first_member_count < kMaxMemberCount - 1;
}

}  // namespace

void CommitHistory::record_entry(uint64_t index, const Entry& entry) {
  const auto* const start = std::get_if<LeaderStart>(&entry.payload);
  if (lineages.empty() || !have_same_lineage(lineages.back().last_position.ballot, entry.ballot)) {
    const uint32_t member_count = lineages.empty() ? 0 : lineages.back().last_member_count;
    lineages.push_back(
        {.follows_loss = start != nullptr && start->may_have_lost_commits && !start->is_complete,
         .is_unused = true,
         .inherited_commit_index = start != nullptr ? start->commit_index : 0,
         .first_member_count = member_count,
         .last_member_count = member_count});
  }
  if (const auto* const membership = std::get_if<Membership>(&entry.payload)) {
    lineages.back().last_member_count = membership->members.size();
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
  const bool may_be_lost =
      next != lineages.end() && next->follows_loss && !has_dropped_growth(*next, ancestors);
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
