#include "paxos/commit_history.h"

#include <gtest/gtest.h>

namespace reckon::paxos {
namespace {

Ballot make_lineage_ballot(uint64_t generation, uint64_t lineage) {
  return {generation, lineage << kLineageShift};
}

TEST(PaxosCommitHistory, OnlyAnIncompleteColdStartAccountsForALoss) {
  const Ballot first = make_lineage_ballot(1, 7);
  CommitHistory history{{{Ballot{}, kFirstIndex}}};
  history.record_entry(2, {first, LeaderStart{}});
  history.record_entry(3, {make_lineage_ballot(6, 3),
                           LeaderStart{.may_have_lost_commits = true, .is_complete = true}});
  EXPECT_TRUE(history.accounts_for_commit({first, 2}));
  EXPECT_FALSE(history.accounts_for_commit({first, 3}));
  EXPECT_FALSE(history.accounts_for_commit({make_lineage_ballot(1, 5), 2}));

  history.record_entry(4, {make_lineage_ballot(11, 9), LeaderStart{.may_have_lost_commits = true}});
  EXPECT_TRUE(history.accounts_for_commit({first, 3}));
  EXPECT_FALSE(history.accounts_for_commit({make_lineage_ballot(12, 1), 3}));
}

// A snapshot of release 0.3 has only its own position.
TEST(PaxosCommitHistory, AcceptsEveryLineageBeforeItsFirst) {
  const CommitHistory history{{{make_lineage_ballot(6, 9), 50}}};
  EXPECT_TRUE(history.accounts_for_commit({make_lineage_ballot(1, 20), 10}));
  EXPECT_TRUE(history.accounts_for_commit({make_lineage_ballot(6, 8), 40}));
  EXPECT_FALSE(history.accounts_for_commit({make_lineage_ballot(6, 9), 51}));
}

}  // namespace
}  // namespace reckon::paxos
